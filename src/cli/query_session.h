// Runs queries for `query` and `shell`. Epochs never decrease within a session, on any gateway.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cli/query_output.h"
#include "tools/api_client.h"

namespace epochgraph {

struct QuerySessionOptions {
  ClientOptions client;
  std::vector<std::string> parameter_assignments;
  std::string parameters_json = "{}";
  OutputFormat format = OutputFormat::kTable;
  std::uint32_t timeout_ms = 30'000;
  std::optional<std::uint64_t> max_staleness_ms;
  std::vector<std::string> fresh_sources;
  std::optional<std::uint64_t> min_epoch;
  std::optional<std::uint64_t> at_epoch;
  bool includes_positions = false;
};

// Methods throw an ErrorException whose message is ready to print.
class QuerySession {
 public:
  explicit QuerySession(const QuerySessionOptions& options);

  // `assignment` is NAME=VALUE. A value that is not JSON is a string.
  void set_parameter(std::string_view assignment);
  // Returns the formatted result.
  std::string execute_query(std::string_view query);

  QuerySessionOptions& get_options() { return options_; }
  // The values are JSON.
  const std::map<std::string, std::string>& get_parameters() const { return parameters_; }
  ApiClient& get_client() { return client_; }

 private:
  std::string format_request(std::string_view query, Duration timeout) const;

  QuerySessionOptions options_;
  ApiClient client_;
  std::map<std::string, std::string> parameters_;
};

}  // namespace epochgraph
