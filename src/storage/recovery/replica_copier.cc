#include "storage/recovery/replica_copier.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <functional>

namespace epochgraph::storage {
namespace {

constexpr Duration kRequestTimeout = 500ms;
// A peer that has sent nothing is probably down; one that has is worth waiting for.
constexpr int kMaxUnansweredFirstRequests = 4;
constexpr int kMaxUnansweredRequests = 20;
// One batch is transferred while the previous one is stored.
constexpr int kMaxUnstoredBatches = 2;
constexpr Duration kBlockedStoreDuration = 30s;
// Without the indexes, which the loader charges.
constexpr std::uint64_t kGraphBytesPerBatchByte = 8;

}  // namespace

Result<std::unique_ptr<Partition>> ReplicaCopier::Sink::store_batch(std::string_view batch,
                                                                    bool is_last) {
  if (status) status = load_checkpoint_batch(loader, batch);
  if (status) status = file.append_batch(batch);
  RETURN_IF_ERROR(status);
  if (!is_last) return std::unique_ptr<Partition>();
  Result<std::unique_ptr<Partition>> partition = finish_checkpoint(loader, header);
  RETURN_IF_ERROR(partition);
  RETURN_IF_ERROR(file.commit_checkpoint());
  return partition;
}

ReplicaCopier::ReplicaCopier(StorageContext& context, const TransferRequest& request,
                             std::vector<ServerId> peers, Handlers handlers)
    : context_(context),
      request_(request),
      remaining_peers_(std::move(peers)),
      handlers_(std::move(handlers)),
      timer_(context.loop, [this] { handle_timer(); }) {
  timer_.start_if_idle({});
}

void ReplicaCopier::try_next_peer() {
  if (peer_) context_.messenger.send_message(*peer_, TransferEnd{request_.transfer_id});
  if (sink_) {
    // The next start removes the file if this fails.
    context_.loop.run_on_worker(
        WorkerQueue::kBulk,
        [sink = std::move(sink_)]() mutable {
          (void)std::exchange(sink, nullptr)->file.abandon_checkpoint();
        },
        [] {});
  }
  attempt_scope_.emplace();
  if (remaining_peers_.empty()) {
    auto on_finished = std::move(handlers_.on_finished);
    on_finished(nullptr, {});
    return;
  }
  const auto peer =
      remaining_peers_.begin() +
      static_cast<std::ptrdiff_t>(context_.loop.generate_random() % remaining_peers_.size());
  peer_ = *peer;
  remaining_peers_.erase(peer);
  request_.transfer_id = context_.loop.generate_random();
  request_.batch_number = 0;
  unanswered_request_count_ = 0;
  unstored_batch_count_ = 0;
  has_peer_answered_ = false;
  has_last_batch_ = false;
  send_request();
}

void ReplicaCopier::send_request(bool is_receiving) {
  ++unanswered_request_count_;
  request_.is_receiving = is_receiving;
  context_.messenger.send_message(*peer_, request_);
  timer_.restart_timer(kRequestTimeout);
}

void ReplicaCopier::handle_timer() {
  if (peer_ && context_.messenger.is_receiving<TransferBatch>(
                   *peer_, context_.loop.get_time() - kRequestTimeout)) {
    handle_pending({request_.transfer_id});
    return send_request(true);
  }
  const int max_count = has_peer_answered_ ? kMaxUnansweredRequests : kMaxUnansweredFirstRequests;
  if (!peer_ || unanswered_request_count_ >= max_count) return try_next_peer();
  send_request();
}

void ReplicaCopier::handle_pending(const TransferPending& pending) {
  if (pending.transfer_id != request_.transfer_id) return;
  has_peer_answered_ = true;
  unanswered_request_count_ = 0;
}

void ReplicaCopier::handle_refusal(const TransferRefusal& refusal) {
  if (peer_ && refusal.transfer_id == request_.transfer_id && !has_last_batch_) try_next_peer();
}

void ReplicaCopier::handle_batch(const TransferBatch& batch) {
  if (!peer_ || batch.transfer_id != request_.transfer_id ||
      batch.batch_number != request_.batch_number || has_last_batch_ ||
      batch.checksum != XXH3_64bits(batch.bytes.data(), batch.bytes.size())) {
    return;
  }
  if (!sink_) {
    spdlog::info("copying partition {} at epoch {} from server {}", request_.partition,
                 batch.position.epoch, *peer_);
    position_ = batch.position;
    const CheckpointHeader header{request_.partition, position_};
    sink_.reset(new Sink{
        header,
        {context_.file_system, context_.get_checkpoint_directory(), header, &context_.disk},
        CheckpointLoader({.may_extend_indexes = std::bind_front(
                              &MemoryGuard::try_charge_index_bytes, &context_.memory_guard)}),
        Status()});
    handlers_.on_first_batch(position_);
  }
  // The source restarted and took a repeated first request as a new transfer.
  if (batch.position != position_) return try_next_peer();
  // After on_first_batch, since the old state may hold the memory that the copy needs.
  // The timer requests the batch again, and gives up this attempt after some seconds.
  if (!context_.memory_guard.try_charge_bytes(kGraphBytesPerBatchByte * batch.bytes.size())) {
    has_peer_answered_ = true;
    return context_.waits.record_wait(WaitingWork::kReplicaCopy);
  }

  timer_.cancel_timer();
  has_peer_answered_ = true;
  unanswered_request_count_ = 0;
  has_last_batch_ = batch.is_last;
  ++request_.batch_number;
  run_for_result(
      context_.loop, WorkerQueue::kBulk,
      [sink = sink_, bytes = std::string(batch.bytes), is_last = batch.is_last] {
        return sink->store_batch(bytes, is_last);
      },
      attempt_scope_->wrap_task([this](Result<std::unique_ptr<Partition>> partition) {
        handle_stored(std::move(partition));
      }));
  if (unstored_batch_count_ == 0) store_start_time_ = context_.loop.get_time();
  if (++unstored_batch_count_ < kMaxUnstoredBatches && !has_last_batch_) send_request();
}

bool ReplicaCopier::is_blocked() const {
  return unstored_batch_count_ > 0 &&
         context_.loop.get_time() - store_start_time_ >= kBlockedStoreDuration;
}

void ReplicaCopier::handle_stored(Result<std::unique_ptr<Partition>> partition) {
  if (!partition) {
    const std::string message =
        fmt::format("copy of partition {} from server {} failed: {}", request_.partition, *peer_,
                    partition.get_error().message);
    if (partition.get_error().code != ErrorCode::kDataLoss &&
        !is_disk_full(partition.get_error())) {
      return context_.loop.stop_with_failure(message);
    }
    spdlog::error("{}", message);
    return try_next_peer();
  }
  --unstored_batch_count_;
  store_start_time_ = context_.loop.get_time();
  if (*partition == nullptr) {
    if (!has_last_batch_ && !timer_.is_running()) send_request();
    return;
  }
  ++context_.metrics.completed_copy_count;
  context_.messenger.send_message(*peer_, TransferEnd{request_.transfer_id});
  auto on_finished = std::move(handlers_.on_finished);
  on_finished(*std::move(partition), position_);
}

}  // namespace epochgraph::storage
