#include "storage/recovery/transfer_source.h"

#include <xxhash.h>

#include <algorithm>

namespace epochgraph::storage {
namespace {

// Each session may buffer a window of batches and delays garbage collection.
constexpr std::size_t kMaxSessionsPerReplica = 8;

}  // namespace

TransferSource::TransferSource(StorageContext& context, const ReplicaSet& replica_set)
    : context_(context),
      replica_set_(replica_set),
      rate_limiter_(context.settings.transfer_bytes_per_second) {}

TransferSource::Session* TransferSource::start_session(ServerId sender,
                                                       const TransferRequest& request) {
  const auto entry = replica_set_.get_replicas().find(request.partition);
  if (request.section_count != 0 || entry == replica_set_.get_replicas().end() ||
      sessions_.size() >= kMaxSessionsPerReplica * replica_set_.get_replicas().size()) {
    return nullptr;
  }
  const ReplicaPtr& replica = entry->second;
  const Epoch preferred_epoch = request.kind == TransferKind::kCheckpointAtHorizon
                                    ? replica_set_.get_horizon()
                                    : replica_set_.get_closed_epoch();
  const EpochPosition position =
      replica->find_retained_epoch(std::max(preferred_epoch, request.min_epoch)).position;
  if (position.epoch < request.min_epoch) return nullptr;

  Session session{
      sender,
      EpochPin(replica, position.epoch),
      {request.transfer_id, position, replica->get_applied_epoch(), replica->get_graph_bytes()}};
  return &sessions_.emplace(request.transfer_id, std::move(session)).first->second;
}

bool TransferSource::start_section(Session& session, const TransferRequest& request) {
  const Replica& replica = session.pin.get_replica();
  const Epoch epoch = request.min_epoch;
  if (request.batch_number != 0 || request.section_index >= request.section_count ||
      request.section_count > CheckpointSection::kMaxCount ||
      epoch < session.offer.position.epoch || replica.is_dropped() ||
      replica.find_retained_epoch(epoch).position.epoch != epoch) {
    return false;
  }
  session.section_index = request.section_index;
  session.producer = std::make_unique<BatchProducer>(
      context_.loop, rate_limiter_,
      EpochPin(replica_set_.get_replicas().at(replica.get_id()), epoch),
      make_checkpoint_slice_writer(
          replica, epoch, CheckpointSection{request.section_index, request.section_count}));
  session.unacknowledged_batches.clear();
  session.produced_count = session.end_batch_number = 0;
  return true;
}

void TransferSource::handle_request(ServerId sender, const TransferRequest& request) {
  const auto entry = sessions_.find(request.transfer_id);
  Session* session = entry != sessions_.end() ? &entry->second : start_session(sender, request);
  const bool has_section = request.section_count != 0;
  if (session == nullptr || (has_section && session->section_index < request.section_index &&
                             !start_section(*session, request))) {
    context_.messenger.send_message(sender, TransferRefusal{request.transfer_id});
    return;
  }
  session->last_request_time = context_.loop.get_time();
  if (!has_section || request.is_batch_missing)
    context_.messenger.send_message(sender, session->offer);
  if (!has_section || session->section_index != request.section_index) return;
  std::map<std::uint64_t, std::string>& batches = session->unacknowledged_batches;
  batches.erase(batches.begin(), batches.lower_bound(request.batch_number));
  // On a slow link the batch may still be on its way.
  if (request.is_batch_missing && batches.contains(request.batch_number) &&
      context_.messenger.get_network().get_queued_bytes(sender) <=
          batches.begin()->second.size() / 2) {
    send_batch(*session, request.batch_number);
  }
  session->end_batch_number = std::max(session->end_batch_number, request.end_batch_number);
  fill_window(*session);
}

void TransferSource::fill_window(Session& session) {
  if (!session.producer || session.producer->is_producing() ||
      session.produced_count >= session.end_batch_number ||
      session.unacknowledged_batches.size() >= kTransferWindowSize) {
    return;
  }
  session.producer->produce_batch([this, &session](std::string batch, bool is_last) {
    session.unacknowledged_batches[session.produced_count++] = std::move(batch);
    if (is_last) session.producer.reset();
    send_batch(session, session.produced_count - 1);
    fill_window(session);
  });
}

void TransferSource::send_batch(const Session& session, std::uint64_t batch_number) {
  const std::string& bytes = session.unacknowledged_batches.at(batch_number);
  context_.metrics.transfer_sent_bytes += bytes.size();
  context_.messenger.send_message(
      session.receiver,
      TransferBatch{.transfer_id = session.offer.transfer_id,
                    .section_index = session.section_index.value(),
                    .batch_number = batch_number,
                    .is_last = !session.producer && batch_number + 1 == session.produced_count,
                    .checksum = XXH3_64bits(bytes.data(), bytes.size()),
                    .bytes = bytes});
}

void TransferSource::expire_sessions() {
  const MonotonicTime now = context_.loop.get_time();
  std::erase_if(sessions_, [&](const auto& entry) {
    return now - entry.second.last_request_time >= kTransferLease;
  });
}

}  // namespace epochgraph::storage
