#include "storage/recovery/transfer_source.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>

namespace epochgraph::storage {
namespace {

// Each session may buffer a batch and delays garbage collection.
constexpr std::size_t kMaxSessionsPerReplica = 16;
constexpr double kMaxGraphBytesAtDefaultRate = 10.0 * (1 << 30);

}  // namespace

std::int64_t compute_transfer_rate(const StorageSettings& settings, std::uint64_t graph_bytes) {
  const std::int64_t rate = settings.transfer_bytes_per_second;
  if (rate != StorageSettings().transfer_bytes_per_second) return rate;
  const double factor =
      std::max(static_cast<double>(graph_bytes) / kMaxGraphBytesAtDefaultRate, 1.0);
  return static_cast<std::int64_t>(static_cast<double>(rate) * factor);
}

TransferSource::TransferSource(StorageContext& context, const ReplicaSet& replica_set)
    : context_(context),
      replica_set_(replica_set),
      rate_limiter_(context.settings.transfer_bytes_per_second) {}

TransferSource::Session* TransferSource::start_session(ServerId sender,
                                                       const TransferRequest& request) {
  const auto entry = replica_set_.get_replicas().find(request.partition);
  if (request.batch_number != 0 || entry == replica_set_.get_replicas().end() ||
      sessions_.size() >= kMaxSessionsPerReplica * replica_set_.get_replicas().size()) {
    return nullptr;
  }
  const ReplicaPtr& replica = entry->second;
  if (replica->is_disputed()) return nullptr;
  const Epoch preferred_epoch = request.kind == TransferKind::kCheckpointAtHorizon
                                    ? replica_set_.get_horizon()
                                    : replica_set_.get_closed_epoch();
  std::optional<CheckpointSection> section;
  if (request.section.value && request.section.value->count > 0) {
    section = {request.section.value->index, request.section.value->count};
    if (section->index >= section->count || section->count > CheckpointSection::kMaxCount)
      return nullptr;
  }
  const EpochPosition position =
      replica
          ->find_retained_epoch(section ? request.min_epoch
                                        : std::max(preferred_epoch, request.min_epoch))
          .position;
  if (section ? position.epoch != request.min_epoch : position.epoch < request.min_epoch)
    return nullptr;

  std::uint64_t max_graph_bytes = 0;
  for (const auto& [partition, hosted] : replica_set_.get_replicas())
    max_graph_bytes = std::max(max_graph_bytes, hosted->get_graph_bytes());
  rate_limiter_.set_rate(compute_transfer_rate(context_.settings, max_graph_bytes));
  Session& session = sessions_[request.transfer_id];
  session.receiver = sender;
  session.position = position;
  if (request.section.value && !section) {
    session.offered_pin.emplace(replica, position.epoch);
    const TransferOffer offer{position, replica->get_applied_epoch(), replica->get_graph_bytes()};
    context_.messenger.send_message(sender, TransferPending{request.transfer_id, {offer}});
    return &session;
  }
  session.producer = std::make_unique<BatchProducer>(
      context_.loop, rate_limiter_, EpochPin(replica, position.epoch),
      make_checkpoint_slice_writer(*replica, position.epoch, section));
  session.is_paced = request.kind != TransferKind::kUnpacedCheckpointAtClosedEpoch;
  if (!session.is_paced) session.producer->stop_pacing();
  return &session;
}

void TransferSource::handle_request(ServerId sender, const TransferRequest& request) {
  const auto entry = sessions_.find(request.transfer_id);
  Session* session = entry != sessions_.end() ? &entry->second : start_session(sender, request);
  if (session == nullptr) {
    context_.messenger.send_message(sender, TransferRefusal{request.transfer_id});
    return;
  }
  session->last_request_time = context_.loop.get_time();
  if (session->is_batch_requested) {
    context_.messenger.send_message(sender, TransferPending{request.transfer_id});
    advance_session(request.transfer_id, *session);
  } else if (session->produced_count > 0 && request.batch_number == session->produced_count - 1) {
    // On a slow link the batch may still be on its way.
    if (request.is_receiving || context_.messenger.get_network().get_queued_bytes(sender) >
                                    session->last_batch.size() / 2) {
      context_.messenger.send_message(sender, TransferPending{request.transfer_id});
    } else {
      send_last_batch(request.transfer_id, *session);
    }
  } else if (request.batch_number == session->produced_count && session->has_more_batches()) {
    session->is_batch_requested = true;
    advance_session(request.transfer_id, *session);
  }
}

void TransferSource::advance_session(std::uint64_t transfer_id, Session& session) {
  std::optional<SpillQueue>& spilled = session.spilled_batches;
  // Without room on the disk, only the receiver's progress releases the pin.
  const bool is_paced = session.is_paced && !(spilled && session.producer && !spilled->can_write());
  if (spilled && session.is_batch_requested && !(is_paced && session.pacing_timer->is_running())) {
    if (std::optional<std::string> batch = spilled->try_pop_record()) {
      if (is_paced) {
        const MonotonicTime now = context_.loop.get_time();
        rate_limiter_.reserve_bytes(now, batch->size());
        session.pacing_timer->start_if_idle(rate_limiter_.reserve_bytes(now, 0));
      }
      send_next_batch(transfer_id, session, *std::move(batch));
    }
  }
  const bool needs_batch = spilled ? spilled->get_unwritten_bytes() < SpillQueue::kChunkBytes
                                   : session.is_batch_requested;
  if (!needs_batch || !session.producer || session.producer->is_producing()) return;
  session.producer->produce_batch([this, &session, transfer_id](std::string batch, bool is_last) {
    if (is_last) session.producer.reset();
    if (!session.spilled_batches) return send_next_batch(transfer_id, session, std::move(batch));
    session.spilled_batches->push_record(std::move(batch));
    advance_session(transfer_id, session);
  });
}

void TransferSource::send_next_batch(std::uint64_t transfer_id, Session& session,
                                     std::string batch) {
  session.is_batch_requested = false;
  ++session.produced_count;
  session.last_batch = std::move(batch);
  send_last_batch(transfer_id, session);
}

void TransferSource::send_last_batch(std::uint64_t transfer_id, const Session& session) {
  const std::string& bytes = session.last_batch;
  context_.metrics.transfer_sent_bytes += bytes.size();
  context_.messenger.send_message(session.receiver,
                                  TransferBatch{.transfer_id = transfer_id,
                                                .batch_number = session.produced_count - 1,
                                                .position = session.position,
                                                .is_last = !session.has_more_batches(),
                                                .checksum = XXH3_64bits(bytes.data(), bytes.size()),
                                                .bytes = bytes});
}

void TransferSource::expire_sessions() {
  const MonotonicTime now = context_.loop.get_time();
  std::erase_if(sessions_, [&](const auto& entry) {
    const Session& session = entry.second;
    return now - session.last_request_time >= kTransferLease ||
           (session.spilled_batches && session.spilled_batches->has_failed());
  });
}

void TransferSource::handle_memory_shortage() {
  if (context_.memory_guard.get_spare_bytes() > 0) return;
  for (auto& entry : sessions_) {
    Session& session = entry.second;
    if (!session.producer || session.spilled_batches) continue;
    spdlog::info("memory is short; writing the rest of the copy for server {} to the disk",
                 session.receiver);
    const auto advance = [this, &entry] { advance_session(entry.first, entry.second); };
    session.spilled_batches.emplace(context_, advance);
    // The receiver has no timeout for a pending batch, and the queue holds one read chunk at most.
    session.spilled_batches->disable_memory_check();
    session.pacing_timer.emplace(context_.loop, advance);
    session.producer->stop_pacing();
    advance();
  }
}

}  // namespace epochgraph::storage
