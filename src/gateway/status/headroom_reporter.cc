#include "gateway/status/headroom_reporter.h"

#include "gateway/gateway.h"
#include "resources/resource_sampler.h"
#include "rpc/gateway_headroom.h"

namespace epochgraph {

HeadroomReporter::HeadroomReporter(const ServerContext& context, const Gateway& gateway)
    : context_(context), gateway_(gateway) {
  start_sample();
}

void HeadroomReporter::start_sample() {
  const auto sample = std::make_shared<MemoryUsage>();
  context_.loop.run_on_worker(
      WorkerQueue::kCompute,
      [sample, &memory = context_.memory] { *sample = memory.measure_usage(); },
      [this, sample] {
        send_report(compute_memory_headroom(*sample, {}));
        context_.loop.start_timer(kResourceSampleInterval, [this] { start_sample(); });
      });
}

void HeadroomReporter::send_report(const Headroom& memory) {
  const CatalogPtr catalog = gateway_.get_catalog();
  // The catalog of epoch 0 is the configuration file's, which does not know the cluster's version.
  if (catalog->version == Epoch() || catalog->cluster_version < kFourthClusterVersion) return;
  for (const ServerId sequencer : catalog->topology.get_sequencers())
    context_.messenger.send_message(sequencer, GatewayHeadroom{memory});
}

}  // namespace epochgraph
