#include "sequencer/admission/headroom_exchange.h"

#include <algorithm>

#include "base/trailing_field.h"
#include "rpc/gateway_headroom.h"
#include "rpc/message_types.h"
#include "sequencer/sequencer_disk.h"

namespace epochgraph {
namespace {

struct MemberHeadroom {
  static constexpr MessageType kType = MessageType::kMemberHeadroom;
  HeadroomReport report;
  TrailingField<LocationVote> location_vote;  // From kFifthClusterVersion on, unless it is empty.
};

// An entry is in the log's cache and in the output buffers.
constexpr std::uint64_t kMemoryAmplification = 2;
// An applied byte takes up to 2 bytes of hashes, and several more in the caches and in freed pages.
constexpr std::uint64_t kMemoryBytesPerAppliedByte = 4;
// Of the memory limit. The throttle would wait for memory that larger caches do not release.
constexpr std::uint64_t kCacheMemoryDivisor = 16;
constexpr std::uint64_t kShortMemoryCacheDivisor = 4;
// Writing or loading a snapshot holds several copies of one stream's state, of up to 4.5 MB each.
constexpr std::uint64_t kMaxSnapshotBufferBytes = std::uint64_t{32} << 20;

// Hashes never expire, so even deletes and noops must leave the memory for a snapshot's buffers.
void subtract_snapshot_buffers(std::uint64_t stream_bytes, Headroom& memory) {
  const std::uint64_t buffer_bytes =
      std::min({stream_bytes / 2, memory.reserve_bytes / 2, kMaxSnapshotBufferBytes});
  memory.total_log_bytes -= std::min(memory.total_log_bytes, buffer_bytes / kMemoryAmplification);
}

}  // namespace

std::uint64_t compute_cache_bytes(const SequencerSettings& settings, const MemoryBudget& memory,
                                  bool is_memory_short) {
  return std::min<std::uint64_t>(settings.cache_bytes,
                                 memory.get_limit_bytes() / kCacheMemoryDivisor) /
         (is_memory_short ? kShortMemoryCacheDivisor : 1);
}

HeadroomExchange::HeadroomExchange(const ServerContext& context, const EpochHistory& history,
                                   ProgressTable& progress)
    : context_(context),
      history_(history),
      progress_(progress),
      disk_(get_sequencer_disk(context)),
      sampler_(context.loop, context.memory, disk_, [this] {
        return [this, epoch = history_.get_last_epoch()](const MemoryUsage& usage) {
          publish_sample(usage, epoch);
        };
      }) {
  context_.messenger.register_handler<MemberHeadroom>(
      [this](ServerId member, const MemberHeadroom& headroom) {
        progress_.record_member_headroom(member, headroom.report, context_.loop.get_time());
        location_votes_.record_vote(member, headroom.location_vote.value.value_or(LocationVote()),
                                    context_.loop.get_time());
      });
  context_.messenger.register_handler<GatewayHeadroom>(
      [this](ServerId gateway, const GatewayHeadroom& headroom) {
        progress_.record_gateway_headroom(gateway, headroom.memory, context_.loop.get_time());
      });
  sampler_.start_sampling();
}

void HeadroomExchange::record_applied_bytes(std::uint64_t byte_count) {
  // A measurement also releases the heap's free pages.
  context_.memory.charge_bytes(MemoryPriority::kClosingEpoch,
                               kMemoryBytesPerAppliedByte * byte_count);
}

bool HeadroomExchange::is_memory_short() const {
  return context_.memory.get_spare_bytes(MemoryPriority::kLogCache) == 0;
}

void HeadroomExchange::update_disk_claims() {
  snapshot_claim_.set_bytes(history_.get_state().estimate_snapshot_bytes());
  const Catalog& catalog = history_.get_catalog();
  if (catalog.version == Epoch() || catalog.cluster_version < kFourthClusterVersion) return;
  const CapacityReport report{
      .is_sequencer = true,
      .file_system_id = disk_.get_space().value_or(DiskSpace()).file_system_id,
      .claimed_bytes = disk_.get_claimed_bytes()};
  for (const ServerId member : catalog.topology.get_sequencers()) {
    if (report.file_system_id != 0 && member != context_.server_id)
      context_.messenger.send_message(member, report);
  }
  CapacityTable& capacities = progress_.get_capacities();
  capacities.record_report(context_.server_id, report);
  const NeighborClaims neighbors =
      capacities.sum_neighbor_claims(catalog.topology, context_.server_id, report.file_system_id);
  disk_.set_neighbor_bytes(neighbors.claimed_bytes);
}

void HeadroomExchange::update_own_vote() {
  const Catalog& catalog = history_.get_catalog();
  if (catalog.version != own_vote_version_ && catalog.cluster_version >= kFifthClusterVersion) {
    own_vote_version_ = catalog.version;
    own_vote_ = make_location_vote(catalog.topology, context_.initial_catalog->topology);
  }
  location_votes_.record_vote(context_.server_id, own_vote_, context_.loop.get_time());
}

void HeadroomExchange::publish_sample(const MemoryUsage& usage, Epoch epoch) {
  const Topology& topology = history_.get_catalog().topology;
  update_disk_claims();
  MemberHeadroom headroom{
      {{compute_memory_headroom(usage, {kMemoryAmplification, kMemoryAmplification}),
        disk_.compute_headroom(estimate_amplification(topology, context_.server_id).disk)},
       epoch}};
  subtract_snapshot_buffers(history_.get_state().stream_bytes, headroom.report.resources.memory);
  progress_.record_member_headroom(context_.server_id, headroom.report, context_.loop.get_time());
  update_own_vote();
  if (!own_vote_.locations.empty()) headroom.location_vote.value = own_vote_;
  stream_states_.set_held_bytes(history_.get_state().stream_bytes);
  for (const ServerId member : topology.get_sequencers()) {
    if (member != context_.server_id) context_.messenger.send_message(member, headroom);
  }
}

}  // namespace epochgraph
