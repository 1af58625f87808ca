#include "storage/recovery/replica_copier.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "rpc/dispute_messages.h"

namespace epochgraph::storage {
namespace {

constexpr Duration kFirstOfferTimeout = 500ms;
// After an offer. The peer that this copy replaces may be down.
constexpr Duration kNextOfferTimeout = 100ms;
// Each section has one batch in flight, so several of them hide the round trip to a peer.
constexpr std::uint64_t kMaxSectionsPerPeer = 4;
constexpr std::uint64_t kMinGraphBytesPerSection = std::uint64_t{32} << 20;
constexpr Duration kBlockedStoreDuration = 30s;
// Without the indexes, which the loader charges.
constexpr std::uint64_t kGraphBytesPerBatchByte = 8;

}  // namespace

ReplicaCopier::ReplicaCopier(StorageContext& context, const TransferRequest& request,
                             std::vector<ServerId> peers, ClusterVersion cluster_version,
                             Handlers handlers)
    : context_(context),
      request_(request),
      remaining_peers_(std::move(peers)),
      handlers_(std::move(handlers)),
      offer_timer_(context.loop, [this] { start_sections(); }) {
  if (cluster_version >= kFourthClusterVersion) request_offers();
  offer_timer_.start_if_idle(offering_peers_.empty() ? Duration() : kFirstOfferTimeout);
}

std::optional<ServerId> ReplicaCopier::get_source() const {
  if (streams_.empty()) return std::nullopt;
  const ServerId peer = streams_.begin()->second.get_peer();
  const bool has_other_peer = std::ranges::any_of(
      streams_, [&](const auto& entry) { return entry.second.get_peer() != peer; });
  return has_other_peer ? kSeveralCopySources : peer;
}

void ReplicaCopier::request_offers() {
  for (const ServerId peer : remaining_peers_) {
    TransferRequest request = request_;
    request.transfer_id = context_.loop.generate_random();
    request.section.value = TransferSection();
    offering_peers_[request.transfer_id] = {peer};
    context_.messenger.send_message(peer, request);
  }
}

void ReplicaCopier::start_sections_if_ready() {
  if (std::ranges::all_of(offering_peers_,
                          [](const auto& entry) { return entry.second.offer.has_value(); }))
    start_sections();
}

void ReplicaCopier::start_sections() {
  offer_timer_.cancel_timer();
  const auto offering_peers = std::exchange(offering_peers_, {});
  // Horizons move with every epoch, so only the newest offer is pinned by all peers.
  TransferOffer newest;
  for (const auto& [id, peer] : offering_peers) {
    if (peer.offer && peer.offer->position.epoch >= newest.position.epoch) newest = *peer.offer;
  }
  offered_graph_bytes_ = newest.graph_bytes;
  std::vector<ServerId> peers;
  for (const auto& [id, peer] : offering_peers) {
    if (peer.offer && peer.offer->applied_epoch >= newest.position.epoch)
      peers.push_back(peer.server);
  }
  if (!peers.empty()) {
    const std::uint64_t sections_per_peer = std::clamp<std::uint64_t>(
        newest.graph_bytes / peers.size() / kMinGraphBytesPerSection, 1, kMaxSectionsPerPeer);
    const auto section_count = static_cast<std::uint32_t>(
        std::min<std::uint64_t>(sections_per_peer * peers.size(), CheckpointSection::kMaxCount));
    TransferRequest request = request_;
    request.min_epoch = newest.position.epoch;
    for (std::uint32_t index = 0; index < section_count; ++index) {
      request.section.value = {index, section_count};
      add_stream(peers[index % peers.size()], request);
    }
  }
  // These follow the requests on their channel, so the epoch stays pinned.
  for (const auto& [id, peer] : offering_peers)
    context_.messenger.send_message(peer.server, TransferEnd{id});
  if (peers.empty()) try_next_peer();
}

void ReplicaCopier::try_next_peer() {
  for (auto& [id, stream] : streams_) stream.end_transfer();
  streams_.clear();
  if (sink_) {
    context_.loop.run_on_worker(
        WorkerQueue::kBulk,
        [sink = std::move(sink_)]() mutable { std::exchange(sink, nullptr)->abandon_copy(); },
        [] {});
  }
  attempt_scope_.emplace();
  unstored_batch_count_ = 0;
  if (remaining_peers_.empty()) return std::exchange(handlers_.on_finished, nullptr)(nullptr, {});
  const ServerId peer = remaining_peers_[context_.loop.generate_random() % remaining_peers_.size()];
  std::erase(remaining_peers_, peer);
  add_stream(peer, request_);
}

void ReplicaCopier::add_stream(ServerId peer, TransferRequest request) {
  request.transfer_id = context_.loop.generate_random();
  streams_.try_emplace(request.transfer_id, context_, peer, request,
                       [this, peer] { exclude_peer(peer); });
}

void ReplicaCopier::exclude_peer(ServerId peer) {
  std::erase(remaining_peers_, peer);
  try_next_peer();
}

void ReplicaCopier::handle_pending(const TransferPending& pending) {
  if (const auto stream = streams_.find(pending.transfer_id); stream != streams_.end())
    return stream->second.handle_pending();
  const auto peer = offering_peers_.find(pending.transfer_id);
  if (peer == offering_peers_.end() || !pending.offer.value) return;
  peer->second.offer = pending.offer.value;
  offer_timer_.restart_timer(kNextOfferTimeout);
  start_sections_if_ready();
}

void ReplicaCopier::handle_refusal(const TransferRefusal& refusal) {
  if (offering_peers_.erase(refusal.transfer_id) > 0) return start_sections_if_ready();
  const auto stream = streams_.find(refusal.transfer_id);
  if (stream == streams_.end() || stream->second.has_last_batch()) return;
  // A peer that no longer has the epoch of a section may still send another one.
  try_next_peer();
}

void ReplicaCopier::handle_batch(const TransferBatch& batch) {
  const auto entry = streams_.find(batch.transfer_id);
  if (entry == streams_.end() || !entry->second.is_next_batch(batch)) return;
  TransferStream& stream = entry->second;
  const std::optional<TransferSection>& section = stream.get_request().section.value;
  if (!sink_) {
    const ServerId source = *get_source();
    spdlog::info(
        "copying partition {} at epoch {} from {}", request_.partition, batch.position.epoch,
        source == kSeveralCopySources ? "several servers" : fmt::format("server {}", source));
    position_ = batch.position;
    sink_ = std::make_shared<TransferSink>(
        context_, CheckpointHeader{request_.partition, position_},
        section ? std::optional(section->count) : std::nullopt, offered_graph_bytes_);
    handlers_.on_first_batch(position_);
  }
  // The source restarted and took a repeated first request as a new transfer.
  if (batch.position != position_) return try_next_peer();
  // After on_first_batch, since the old state may hold the memory that the copy needs.
  if (!context_.memory_guard.try_charge_bytes(kGraphBytesPerBatchByte * batch.bytes.size())) {
    stream.postpone_batch();
    return context_.waits.record_wait(WaitingWork::kReplicaCopy);
  }

  stream.accept_batch(batch.is_last);
  if (unstored_batch_count_++ == 0) store_start_time_ = context_.loop.get_time();
  const bool is_last = std::ranges::all_of(
      streams_, [](const auto& other) { return other.second.has_last_batch(); });
  run_for_result(
      context_.loop, WorkerQueue::kBulk,
      [sink = sink_, index = section ? section->index : 0, bytes = std::string(batch.bytes),
       is_last] { return sink->store_batch(index, bytes, is_last); },
      attempt_scope_->wrap_task([this, &stream](Result<std::unique_ptr<Partition>> partition) {
        handle_stored(stream, std::move(partition));
      }));
}

bool ReplicaCopier::is_blocked() const {
  return unstored_batch_count_ > 0 &&
         context_.loop.get_time() - store_start_time_ >= kBlockedStoreDuration;
}

void ReplicaCopier::handle_stored(TransferStream& stream,
                                  Result<std::unique_ptr<Partition>> partition) {
  if (!partition) {
    const std::string message =
        fmt::format("copy of partition {} from server {} failed: {}", request_.partition,
                    stream.get_peer(), partition.get_error().message);
    if (partition.get_error().code != ErrorCode::kDataLoss &&
        !is_disk_full(partition.get_error())) {
      return context_.loop.stop_with_failure(message);
    }
    // The valid sections of several peers are incompatible while only some have a hub's fragment.
    spdlog::log(get_source() == kSeveralCopySources ? spdlog::level::warn : spdlog::level::err,
                "{}", message);
    return try_next_peer();
  }
  --unstored_batch_count_;
  store_start_time_ = context_.loop.get_time();
  if (*partition == nullptr) return stream.release_batch();
  ++context_.metrics.completed_copy_count;
  for (auto& [id, other] : streams_) other.end_transfer();
  std::exchange(handlers_.on_finished, nullptr)(*std::move(partition), position_);
}

}  // namespace epochgraph::storage
