// Adds the production HTTP routes and Kafka sources to the simulated gateways, and runs the
// production code of the command-line tools against them. Only HTTP's framing is left out.
#pragma once

#include "api/http/router.h"
#include "simulator/simulated_threads.h"
#include "tests/simulation/kafka/simulated_topic.h"
#include "tests/simulation/simulated_cluster.h"
#include "tools/api_client.h"

namespace epochgraph::simulation {

// A process with a correct clock outside the cluster. Destroying it kills it.
class ClientProcess {
 public:
  // `work` may block, and may throw an ErrorException.
  ClientProcess(Simulator& simulator, Task work);

  // Present once `work` has ended.
  const std::optional<Status>& get_exit_status() const { return exit_status_; }
  // For another process's thread. Fails with kCancelled after `timeout`.
  Status wait_for_exit(Duration timeout) const;

 private:
  MachineConditions conditions_;
  SimulatedLoop loop_;
  SimulatedThreads runtime_{loop_};
  std::optional<Status> exit_status_;
  std::unique_ptr<Thread> thread_;
};

// The arguments outlive it. No task runs and no gateway starts after its destruction.
class GatewayApis {
 public:
  GatewayApis(Simulator& simulator, SimulatedCluster& cluster, SimulatedTopic& topic)
      : simulator_(simulator), cluster_(cluster), topic_(topic) {}

  // Applies to the running gateways, and to each later process.
  void install_apis();
  ClientOptions make_client_options();
  // Of a running gateway.
  const std::vector<Route>& get_routes() const;
  // Delays requests and responses, and breaks some connections while a request is in flight.
  void start_faults();
  void stop_faults() { connection_faults_ = {}; }

 private:
  class GatewayRole;
  class Transport;
  struct ConnectionFaults {
    Duration max_latency = 1ms;
    double reset_probability = 0;
  };

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  SimulatedTopic& topic_;
  std::map<ServerId, GatewayRole*> roles_;
  std::uint64_t connection_count_ = 0;
  ConnectionFaults connection_faults_;
};

}  // namespace epochgraph::simulation
