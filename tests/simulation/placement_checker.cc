#include "tests/simulation/placement_checker.h"

#include "sequencer/membership/site_rules.h"

namespace epochgraph::simulation {

void PlacementChecker::start_checks() {
  for (const ServerId id : cluster_.get_gateway_ids()) {
    if (const Gateway* gateway = cluster_.find_gateway(id)) check_catalog(gateway->get_catalog());
  }
  simulator_.scheduler.schedule_task(100ms, [this] { start_checks(); });
}

void PlacementChecker::check_catalog(const CatalogPtr& catalog) {
  if (catalog_ && catalog->version <= catalog_->version) return;
  const CatalogPtr previous = std::exchange(catalog_, catalog);
  const Topology& topology = catalog->topology;
  for (const std::string& violation : describe_site_violations(topology))
    history_.report_violation(ViolationKind::kUnsafePlacement, violation);
  if (!previous) return;
  for (std::size_t index = 0; index < topology.partitions.size(); ++index) {
    const PartitionPlacement& placement = topology.partitions[index];
    const PartitionPlacement& old_placement = previous->topology.partitions[index];
    std::set<std::string_view> domains;
    for (const ServerId replica : placement.replicas)
      domains.insert(topology.find_server(replica)->failure_domain);
    if (domains.size() != old_placement.replicas.size()) {
      history_.report_violation(
          ViolationKind::kUnsafePlacement,
          fmt::format("partition {} is in {} failure domains", index, domains.size()));
    }
    if (placement.learners.empty() || placement.learners == old_placement.learners) continue;
    if (topology.find_server(*placement.leaving_replica)->awaits_replicas)
      ++counts_["started_rebuilds"];
    if (topology.find_server(placement.learners.front())->awaits_replicas)
      ++counts_["replicas_moved_back"];
  }
}

}  // namespace epochgraph::simulation
