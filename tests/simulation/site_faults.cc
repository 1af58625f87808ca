// The faults of FaultInjector that affect a whole site.
#include "simulator/site_layout.h"
#include "tests/simulation/fault_injector.h"

namespace epochgraph::simulation {

std::vector<ServerId> FaultInjector::draw_site() {
  const Topology& topology = cluster_.get_topology();
  return list_site_servers(topology, topology.get_site(draw_server()));
}

bool FaultInjector::isolate_site() {
  if (!begin_network_partition()) return false;
  simulator_.isolate_servers(draw_site());
  return true;
}

bool FaultInjector::cut_site_power() {
  const std::vector<ServerId> servers = draw_site();
  for (const ServerId id : servers) simulator_.get_server(id).cut_power();
  schedule_repair([this, servers] {
    for (const ServerId id : servers) {
      if (!cluster_.is_running(id)) cluster_.restart_server(id);
    }
  });
  return true;
}

}  // namespace epochgraph::simulation
