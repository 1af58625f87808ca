#include "sequencer/admission/relay_limits.h"

namespace epochgraph {
namespace {

// The reserves of the process cover a smaller batch.
constexpr std::size_t kMinCheckedBytes = std::size_t{256} << 10;
// The received message and the queued one.
constexpr std::uint64_t kCopiesPerBatch = 2;

}  // namespace

Status check_relay_capacity(const ServerContext& context, const ProgressTable& progress,
                            ServerId leader, std::size_t byte_count) {
  const std::size_t queued_bytes = context.messenger.get_network().get_queued_bytes(leader);
  if (queued_bytes >= kMaxRelayQueueBytes) {
    return make_error(ErrorCode::kThrottled,
                      "this gateway reaches the sequencer leader only through a follower, at "
                      "which {} bytes already wait",
                      queued_bytes);
  }
  const RecordedHeadroom* headroom = progress.find_member_headroom(context.server_id);
  if (byte_count < kMinCheckedBytes || headroom == nullptr) return {};
  const Headroom& memory = headroom->resources.memory;
  if (memory.limit_bytes == 0 || kCopiesPerBatch * byte_count <= memory.available_bytes) return {};
  Error error = make_error(ErrorCode::kThrottled,
                           "a batch of {} bytes needs {} times its size, but the follower that "
                           "relays it has {} bytes of memory available; send fewer events per "
                           "request",
                           byte_count, kCopiesPerBatch, memory.available_bytes);
  error.fields.push_back({"charged_bytes", static_cast<std::int64_t>(byte_count)});
  return error;
}

}  // namespace epochgraph
