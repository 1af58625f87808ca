#include "storage/load/run_repair.h"

#include <spdlog/spdlog.h>

namespace epochgraph::storage {
namespace {

// Also precedes the first request, since the last runs may still be arriving from the gateways.
constexpr Duration kPeerChangeDelay = 100ms;
constexpr Duration kMinRequestTimeout = 1s;
constexpr Duration kMaxRequestTimeout = 16s;
constexpr std::size_t kReplyBytes = std::size_t{8} << 20;
// The part, and its copy in a message whose buffer may double.
constexpr std::uint64_t kMemoryBytesPerPartByte = 4;
constexpr std::uint64_t kPartHeaderBytes =
    sizeof(OwnedRunPart) + kLoadBucketCount * sizeof(std::uint32_t);

}  // namespace

RunRepair::RunRepair(StorageContext& context, RunStore& store, Epoch begin_epoch,
                     PartitionId partition, std::vector<ServerId> peers)
    : context_(context),
      store_(store),
      request_{.begin_epoch = begin_epoch, .partition = partition},
      peers_(std::move(peers)),
      timeout_(kMinRequestTimeout),
      timer_(context.loop, [this] { handle_timer(); }) {
  if (peers_.empty()) return;
  peer_index_ = context.loop.generate_random() % peers_.size();
  timer_.start_if_idle(kPeerChangeDelay);
}

void RunRepair::send_request() {
  request_.request_id = context_.loop.generate_random();
  request_.stored_numbers.clear();
  for (const auto& [number, run] : store_.find_runs(request_.partition)->runs)
    request_.stored_numbers.push_back(number);
  context_.messenger.send_message(peers_[peer_index_], request_);
  is_awaiting_reply_ = true;
  timer_.restart_timer(timeout_);
}

void RunRepair::handle_timer() {
  if (is_awaiting_reply_) {
    if (context_.messenger.is_receiving<RunRepairReply>(peers_[peer_index_],
                                                        context_.loop.get_time() - timeout_)) {
      return timer_.restart_timer(timeout_);
    }
    empty_reply_count_ = 0;
    // The peer's disk may be slow.
    timeout_ = std::min(2 * timeout_, kMaxRequestTimeout);
  }
  peer_index_ = (peer_index_ + 1) % peers_.size();
  send_request();
}

void RunRepair::handle_reply(const RunRepairReply& reply) {
  if (!is_awaiting_reply_ || reply.request_id != request_.request_id) return;
  is_awaiting_reply_ = false;
  if (reply.parts.empty()) {
    ++empty_reply_count_;
    return timer_.restart_timer(is_exhausted() ? kMinRequestTimeout : kPeerChangeDelay);
  }
  empty_reply_count_ = 0;
  timer_.cancel_timer();
  store_.store_parts(reply.parts, scope_.wrap_task([this](const Status& status) {
    store_status_ = status;
    status ? send_request() : timer_.restart_timer(kMinRequestTimeout);
  }));
}

void serve_run_repair(StorageContext& context, std::shared_ptr<RunFile> file, ServerId sender,
                      RunRepairRequest request, Task on_corruption) {
  // Lasts until the reply is in the send queue.
  const auto reservation =
      std::make_shared<MemoryReservation>(context.memory, MemoryConsumer::kBulkLoads);
  run_for_result(
      context.loop, WorkerQueue::kBulk,
      [file = std::move(file), numbers = std::move(request.stored_numbers), reservation] {
        return file->read_parts(numbers, kReplyBytes, [&](std::uint64_t byte_count) {
          return reservation
              ->reserve_bytes(MemoryPriority::kClosingEpoch,
                              kMemoryBytesPerPartByte * (byte_count + kPartHeaderBytes))
              .is_ok();
        });
      },
      [&context, reservation, sender, id = request.request_id, partition = request.partition,
       on_corruption = std::move(on_corruption)](Result<std::vector<OwnedRunPart>> parts) mutable {
        if (!parts) {
          // The sender repeats its request. An empty reply would mean that there is no further run.
          if (parts.get_error().code == ErrorCode::kThrottled) return;
          if (parts.get_error().code != ErrorCode::kDataLoss)
            return context.loop.stop_with_failure(parts.get_error().message);
          spdlog::error("{}", parts.get_error().message);
          return on_corruption();
        }
        RunRepairReply reply{id};
        for (OwnedRunPart& part : *parts)
          reply.parts.push_back({partition, std::move(part.header), part.bytes});
        context.messenger.send_message(sender, reply);
      });
}

}  // namespace epochgraph::storage
