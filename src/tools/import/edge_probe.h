// Asks the graph what the edges of a type hold, for an import that has no record of them.
// Errors are thrown as ErrorException.
#pragma once

#include <map>

#include "tools/api_client.h"
#include "tools/csv/csv_header.h"

namespace epochgraph {

class EdgeProbe {
 public:
  EdgeProbe(const ClientOptions& options, Duration retry_duration)
      : client_(options), retry_duration_(retry_duration) {}

  // Whether an edge of `type` exists and, unless `property` is empty, has a value of it.
  // Returns nullopt if the token may not query.
  std::optional<bool> has_edge(const std::string& type, const std::string& property = "");
  // `keys_json` is an array of [from id, to id, edge id, number]. Returns the numbers of those that
  // are edges of `source`'s type and labels, or none if the token may not query.
  std::vector<std::uint64_t> find_edges(const ImportSource& source, std::string_view keys_json);

 private:
  // Returns the reply, or nullopt if the token may not query.
  std::optional<std::string> send_query(const std::string& query, std::string_view params_json);

  ApiClient client_;
  const Duration retry_duration_;
  std::map<std::string, std::optional<bool>> results_;  // By query.
};

}  // namespace epochgraph
