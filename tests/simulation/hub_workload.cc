#include "tests/simulation/hub_workload.h"

#include "gateway/view/epoch_timeline.h"
#include "rpc/hub_messages.h"
#include "tests/simulation/reference_graph.h"

namespace epochgraph::simulation {

void HubWorkload::start_proposals() {
  simulator_.scheduler.schedule_task(100ms, [this] { start_proposals(); });
  const ServerId id = cluster_.get_gateway_ids()[0];
  cluster_.call_gateway(id, [this, id](Gateway& gateway) {
    record_catalog(gateway.get_catalog());
    if (!catalog_->schema.labels.empty() && simulator_.random.draw_bool(0.4))
      propose_node(id, gateway.get_timeline().get_closed_epoch());
  });
}

void HubWorkload::record_catalog(const CatalogPtr& catalog) {
  if (catalog->version <= catalog_->version) return;
  if (const std::optional<NodeKey> hub = catalog_->merging_node;
      hub && hub != catalog->merging_node)
    ++(catalog->is_split(*hub) ? abandoned_merge_count_ : merge_count_);
  catalog_ = catalog;
}

void HubWorkload::propose_node(ServerId sender, Epoch applied_epoch) {
  Random& random = simulator_.random;
  const bool is_ledger = random.draw_bool(0.25);
  const LabelId label = *catalog_->schema.find_label(is_ledger ? "Ledger" : "Account");
  const std::int64_t id = random.draw_integer(0, is_ledger ? 1 : kNodesPerStream - 1);
  const HubStatistics statistics{
      {{catalog_->make_key(label, Scalar::make_int(id)), applied_epoch}}};
  for (const ServerId sequencer : catalog_->topology.get_sequencers())
    simulator_.get_server(sender).get_context().messenger.send_message(sequencer, statistics);
}

void HubWorkload::add_coverage(std::map<std::string, std::uint64_t>& counts) const {
  counts["merged_hubs"] = merge_count_;
  counts["abandoned_merges"] = abandoned_merge_count_;
}

}  // namespace epochgraph::simulation
