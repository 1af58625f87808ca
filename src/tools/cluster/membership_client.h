// Changes a running cluster's nodes through the HTTP API. Methods throw an ErrorException on
// failure, print their progress, and can be interrupted and run again.
#pragma once

#include <string>
#include <vector>

#include "model/catalog.h"
#include "tools/api_client.h"

namespace epochgraph {

struct NodeListing {
  std::string name;
  std::vector<std::string> roles;
  std::string address;
  std::string failure_domain;
  bool is_draining = false;
  std::vector<std::uint64_t> partitions;
  std::vector<std::uint64_t> incoming_partitions;
  bool has_vote_to_move = false;
  std::string site;
};

struct Membership {
  std::vector<NodeListing> nodes;
  bool is_rebalancing = false;
};

class MembershipClient {
 public:
  explicit MembershipClient(const ClientOptions& options) : client_(options) {}

  Membership fetch_membership();
  void add_node(const ServerDescriptor& server);
  // These return when the change is complete. The cluster completes it even if they do not wait.
  void drain_node(const std::string& name, bool should_wait);
  void rebalance_replicas(bool should_wait);
  // Drains the node first.
  void remove_node(const std::string& name);

 private:
  // The first problem of the status that starts with `prefix`, or an empty string.
  std::string fetch_problem(std::string_view prefix);
  // Otherwise, consecutive changes could leave a partition with only cold replicas.
  void wait_for_aggregates();
  std::string send_request(const ApiRequest& request);
  // Sends `request` with the current version of the nodes, so that no copy of it can run late.
  Result<std::string> send_change(const ApiRequest& request, Duration retry_duration);

  ApiClient client_;
};

}  // namespace epochgraph
