#include "sequencer/admission/relay_limits.h"

#include "resources/memory_budget.h"

namespace epochgraph {
namespace {

// The received message and the queued one.
constexpr std::uint64_t kCopiesPerBatch = 2;

}  // namespace

Status check_relay_capacity(const ServerContext& context, ServerId leader, std::size_t byte_count) {
  const std::size_t queued_bytes = context.messenger.get_network().get_queued_bytes(leader);
  if (queued_bytes >= kMaxRelayQueueBytes) {
    return make_error(ErrorCode::kThrottled,
                      "this gateway reaches the sequencer leader only through a follower, at "
                      "which {} bytes already wait",
                      queued_bytes);
  }
  if (byte_count < kMinReservedRequestBytes) return {};
  const Result<MemoryReservation> reservation = context.memory.reserve_bytes(
      MemoryPriority::kRequest, MemoryConsumer::kRelayedBatches, kCopiesPerBatch * byte_count);
  if (reservation) return {};
  Error error = make_error(
      ErrorCode::kThrottled,
      "a batch has {} bytes, but the follower that relays it is {}; send fewer events per request",
      byte_count, reservation.get_error().message);
  error.fields.push_back({"charged_bytes", static_cast<std::int64_t>(byte_count)});
  return error;
}

}  // namespace epochgraph
