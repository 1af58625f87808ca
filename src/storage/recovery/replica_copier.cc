#include "storage/recovery/replica_copier.h"

#include <spdlog/spdlog.h>

namespace epochgraph::storage {
namespace {

constexpr Duration kOfferTimeout = 100ms;  // After the first offer.
// A peer takes the next section when it has sent one, so a slow peer delays the copy by at most
// one.
constexpr std::uint64_t kSectionBytes = std::uint64_t{128} << 20;

}  // namespace

ReplicaCopier::ReplicaCopier(StorageContext& context, const TransferRequest& request,
                             std::vector<ServerId> peers, Handlers handlers)
    : context_(context),
      request_(request),
      usable_peers_(std::move(peers)),
      handlers_(std::move(handlers)),
      timer_(context.loop, [this] { streams_.empty() ? start_attempt() : start_copy(); }) {
  timer_.start_if_idle({});
}

void ReplicaCopier::start_attempt() {
  timer_.cancel_timer();
  remove_streams([](const TransferStream&) { return true; });
  if (sink_) std::exchange(sink_, nullptr)->abandon_copy();
  if (usable_peers_.empty()) return std::exchange(handlers_.on_finished, nullptr)(nullptr, {});
  std::span<const ServerId> peers = usable_peers_;
  if (uses_single_peer_) peers = peers.subspan(context_.loop.generate_random() % peers.size(), 1);
  for (const ServerId peer : peers) {
    request_.transfer_id = context_.loop.generate_random();
    streams_.try_emplace(request_.transfer_id, context_, peer, request_,
                         [this, id = request_.transfer_id] { exclude_peer(id); });
  }
}

void ReplicaCopier::remove_streams(absl::FunctionRef<bool(const TransferStream&)> predicate) {
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    const bool is_removed = predicate(entry->second);
    if (is_removed) entry->second.end_transfer();
    entry = is_removed ? streams_.erase(entry) : std::next(entry);
  }
}

void ReplicaCopier::exclude_peer(std::uint64_t transfer_id) {
  const ServerId peer = streams_.at(transfer_id).get_peer();
  std::erase(usable_peers_, peer);
  remove_streams([&](const TransferStream& stream) { return stream.get_peer() == peer; });
  sink_ || streams_.empty() ? start_attempt() : start_copy_if_ready();
}

void ReplicaCopier::handle_refusal(const TransferRefusal& refusal) {
  const auto entry = streams_.find(refusal.transfer_id);
  if (entry != streams_.end() && !entry->second.is_section_complete())
    exclude_peer(refusal.transfer_id);
}

void ReplicaCopier::handle_pending(const TransferPending& offer) {
  const auto entry = streams_.find(offer.transfer_id);
  if (entry == streams_.end()) return;
  entry->second.handle_offer(offer);
  if (sink_) return;
  timer_.start_if_idle(kOfferTimeout);
  start_copy_if_ready();
}

void ReplicaCopier::start_copy_if_ready() {
  if (std::ranges::all_of(streams_,
                          [](const auto& entry) { return entry.second.get_offer().has_value(); }))
    start_copy();
}

void ReplicaCopier::start_copy() {
  timer_.cancel_timer();
  remove_streams([](const TransferStream& stream) { return !stream.get_offer(); });
  const auto get_offered_epoch = [](const auto& entry) {
    return entry.second.get_offer()->position.epoch;
  };
  const TransferPending newest =
      *std::ranges::max_element(streams_, {}, get_offered_epoch)->second.get_offer();
  position_ = newest.position;
  remove_streams([&](const TransferStream& stream) {
    return stream.get_offer()->applied_epoch < position_.epoch;
  });
  section_count_ = static_cast<std::uint32_t>(std::min<std::uint64_t>(
      streams_.size() + newest.graph_bytes / kSectionBytes, CheckpointSection::kMaxCount));
  next_section_index_ = 0;
  spdlog::info("copying partition {} at epoch {} from {} of its replicas", request_.partition,
               position_.epoch, streams_.size());
  sink_ = std::make_unique<TransferSink>(context_, CheckpointHeader{request_.partition, position_},
                                         section_count_);
  for (auto& [transfer_id, stream] : streams_) assign_next_section(stream);
}

void ReplicaCopier::assign_next_section(TransferStream& stream) {
  if (next_section_index_ == section_count_) return stream.end_transfer();
  stream.request_section(position_.epoch, next_section_index_++, section_count_);
}

void ReplicaCopier::handle_batch(const TransferBatch& batch) {
  const auto entry = streams_.find(batch.transfer_id);
  if (entry == streams_.end() || !sink_) return;
  TransferStream& stream = entry->second;
  std::vector<std::string> batches = stream.receive_batch(batch);
  if (batches.empty()) return;
  if (handlers_.on_first_batch) std::exchange(handlers_.on_first_batch, nullptr)();
  for (std::string& bytes : batches) {
    sink_->store_batch(batch.section_index, std::move(bytes),
                       [this, &stream](Result<std::unique_ptr<Partition>> partition) {
                         handle_stored(stream, std::move(partition));
                       });
  }
  if (stream.is_section_complete()) assign_next_section(stream);
}

void ReplicaCopier::handle_stored(TransferStream& stream,
                                  Result<std::unique_ptr<Partition>> partition) {
  if (!partition) return handle_error(stream.get_peer(), partition.get_error());
  if (*partition == nullptr) return stream.release_batch();
  ++context_.metrics.completed_copy_count;
  std::exchange(handlers_.on_finished, nullptr)(*std::move(partition), position_);
}

void ReplicaCopier::handle_error(ServerId peer, const Error& error) {
  const std::string message = fmt::format("copy of partition {} from server {} failed: {}",
                                          request_.partition, peer, error.message);
  if (error.code != ErrorCode::kDataLoss && !is_disk_full(error))
    return context_.loop.stop_with_failure(message);
  // The sections of several peers may be incompatible, although each peer's checkpoint is valid.
  if (streams_.size() > 1) {
    spdlog::warn("{}; copying from one replica instead", message);
    uses_single_peer_ = true;
  } else {
    spdlog::error("{}", message);
    std::erase(usable_peers_, peer);
  }
  start_attempt();
}

}  // namespace epochgraph::storage
