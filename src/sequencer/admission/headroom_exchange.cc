#include "sequencer/admission/headroom_exchange.h"

namespace epochgraph {
namespace {

struct MemberHeadroom {
  static constexpr MessageType kType = 39;
  HeadroomReport report;
};

// An entry is in the log's cache and in the output buffers.
constexpr std::uint64_t kMemoryAmplification = 2;

}  // namespace

HeadroomExchange::HeadroomExchange(const ServerContext& context, const EpochHistory& history,
                                   ProgressTable& progress)
    : context_(context),
      history_(history),
      progress_(progress),
      sampler_(context, context.data_directory + "/sequencer", [this] {
        return [this, epoch = history_.get_last_epoch()](const ResourceSample& sample) {
          publish_sample(sample, epoch);
        };
      }) {
  context_.messenger.register_handler<MemberHeadroom>(
      [this](ServerId member, const MemberHeadroom& headroom) {
        progress_.record_member_headroom(member, headroom.report, context_.loop.get_time());
      });
  sampler_.start_sampling();
}

void HeadroomExchange::publish_sample(const ResourceSample& sample, Epoch epoch) {
  const Topology& topology = history_.get_catalog().topology;
  const LogAmplification amplification{kMemoryAmplification, kMemoryAmplification,
                                       estimate_amplification(topology, context_.server_id).disk};
  const MemberHeadroom headroom{
      {compute_headroom(sample, amplification, history_.get_state().estimate_snapshot_bytes()),
       epoch}};
  progress_.record_member_headroom(context_.server_id, headroom.report, context_.loop.get_time());
  progress_.set_local_disk(sample.disk);
  const Headroom& memory = headroom.report.resources.memory;
  is_memory_short_ = memory.available_bytes < memory.reserve_bytes / 4 * 3;
  for (const ServerId member : topology.get_sequencers()) {
    if (member != context_.server_id) context_.messenger.send_message(member, headroom);
  }
}

}  // namespace epochgraph
