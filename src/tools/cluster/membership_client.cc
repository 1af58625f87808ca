#include "tools/cluster/membership_client.h"

#include <thread>

#include "rpc/server_descriptor.h"
#include "tools/command_client.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

constexpr Duration kRetryDuration = 30s;
// A sequencer can be removed once its replacement has copied the log.
constexpr Duration kRemovalDuration = 10min;
constexpr Duration kPollInterval = 200ms;

std::vector<std::uint64_t> read_numbers(simdjson::dom::array elements) {
  std::vector<std::uint64_t> numbers;
  for (const JsonElement element : elements) numbers.push_back(element.get_uint64().value());
  return numbers;
}

std::string get_node_path(const std::string& name) {
  get_or_throw(validate_id("node id", name));
  return "/v1/nodes/" + name;
}

}  // namespace

std::string MembershipClient::send_request(const ApiRequest& request) {
  return get_or_throw(client_.send_with_retries(request, kRetryDuration));
}

Result<std::string> MembershipClient::send_change(const ApiRequest& request,
                                                  Duration retry_duration) {
  const auto deadline = std::chrono::steady_clock::now() + retry_duration;
  while (true) {
    const JsonDocument document(send_request({"GET", "/v1/nodes"}));
    ApiRequest attempt = request;
    if (std::uint64_t version = 0; document["version"].get(version) == simdjson::SUCCESS) {
      attempt.target += fmt::format("?if_version={}", version);
    }
    // Each change is idempotent. A gateway of release 0.3.0 checks only if_version.
    Result<std::string> reply = send_command(client_, attempt, retry_duration);
    if (reply || reply.get_error().code != ErrorCode::kSequenceConflict ||
        std::chrono::steady_clock::now() >= deadline) {
      return reply;
    }
  }
}

Membership MembershipClient::fetch_membership() {
  const JsonDocument document(send_request({"GET", "/v1/nodes"}));
  Membership membership{.is_rebalancing = document["rebalancing"].get_bool().value()};
  for (const JsonElement node : get_array(document["nodes"])) {
    std::vector<std::string> roles;
    for (const JsonElement role : get_array(node["roles"])) {
      roles.emplace_back(role.get_string().value());
    }
    membership.nodes.push_back(
        {get_text(node["id"]), roles, get_text(node["address"]), get_text(node["failure_domain"]),
         node["draining"].get_bool().value(), read_numbers(get_array(node["partitions"])),
         read_numbers(get_array(node["incoming_partitions"])),
         node["voting"].is_bool() && node["voting"].get_bool().value(),
         node["site"].is_string() ? get_text(node["site"]) : ""});
  }
  return membership;
}

void MembershipClient::add_node(const ServerDescriptor& server) {
  std::string body;
  JsonWriter writer(body);
  write_server_fields(writer.begin_object(), server);
  writer.end_object();
  get_or_throw(send_change({"PUT", get_node_path(server.name), body}, kRetryDuration));
  fmt::print("Added {}.\n", server.name);
}

std::string MembershipClient::fetch_problem(std::string_view prefix) {
  const JsonDocument status(send_request({"GET", "/v1/status"}));
  for (const JsonElement problem : get_array(status["problems"])) {
    const std::string_view text = problem.get_string().value();
    if (text.starts_with(prefix)) return std::string(text);
  }
  return "";
}

// The gateway lists a replica for a bounded time.
void MembershipClient::wait_for_aggregates() {
  for (bool has_printed = false; !fetch_problem("building the aggregates").empty();
       std::this_thread::sleep_for(kPollInterval)) {
    if (!std::exchange(has_printed, true))
      fmt::print(stderr, "Waiting for the aggregates of the query sets\n");
  }
}

void MembershipClient::drain_node(const std::string& name, bool should_wait) {
  get_or_throw(send_change({"POST", get_node_path(name) + "/drain"}, kRetryDuration));
  bool has_printed_vote = false;
  std::string problem;
  auto problem_time = std::chrono::steady_clock::now();
  for (std::size_t printed_count = 0; should_wait; std::this_thread::sleep_for(kPollInterval)) {
    const std::vector<NodeListing> nodes = fetch_membership().nodes;
    const auto node = std::ranges::find(nodes, name, &NodeListing::name);
    if (node == nodes.end() || (node->partitions.empty() && !node->has_vote_to_move)) break;
    if (!node->is_draining)
      throw_error(ErrorCode::kUnavailable, "the drain of {} was cancelled", name);
    if (node->has_vote_to_move && !std::exchange(has_printed_vote, true)) {
      fmt::print(stderr, "Waiting for the vote of {} to move\n", name);
    }
    if (std::exchange(printed_count, node->partitions.size()) != node->partitions.size()) {
      fmt::print(stderr, "Replicas left on {}: {}\n", name, printed_count);
    }
    if (const auto now = std::chrono::steady_clock::now(); now - problem_time >= 2s) {
      problem_time = now;
      const std::string prefix = fmt::format("the drain of {} waits", name);
      if (std::exchange(problem, fetch_problem(prefix)).empty() && !problem.empty())
        fmt::print(stderr, "Warning: {}\n", problem);
    }
  }
  if (should_wait) wait_for_aggregates();
  fmt::print("{} {}.\n", should_wait ? "Drained" : "Draining", name);
}

void MembershipClient::rebalance_replicas(bool should_wait) {
  get_or_throw(send_change({"POST", "/v1/rebalance"}, kRetryDuration));
  while (should_wait && fetch_membership().is_rebalancing) {
    std::this_thread::sleep_for(kPollInterval);
  }
  if (should_wait) wait_for_aggregates();
  fmt::print("{}.\n", should_wait ? "Rebalanced" : "Rebalancing");
}

void MembershipClient::remove_node(const std::string& name) {
  drain_node(name, true);
  const Result<std::string> reply = send_change({"DELETE", get_node_path(name)}, kRemovalDuration);
  // An attempt whose reply was lost may have removed it.
  if (!reply && reply.get_error().code != ErrorCode::kNotFound) get_or_throw(reply);
  fmt::print("Removed {}.\n", name);
}

}  // namespace epochgraph
