// Asks the graph what the edges of a type hold, for an import that has no record of them.
// Errors are thrown as ErrorException.
#pragma once

#include <map>

#include "tools/api_client.h"

namespace epochgraph {

class EdgeProbe {
 public:
  EdgeProbe(const ClientOptions& options, Duration retry_duration)
      : client_(options), retry_duration_(retry_duration) {}

  // Whether an edge of `type` exists and, unless `property` is empty, has a value of it.
  // Returns nullopt if the token may not query.
  std::optional<bool> has_edge(const std::string& type, const std::string& property = "");

 private:
  ApiClient client_;
  const Duration retry_duration_;
  std::map<std::string, std::optional<bool>> results_;  // By query.
};

}  // namespace epochgraph
