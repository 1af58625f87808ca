// The JSON bodies of POST /v1/query and POST /v1/queries, and of query sets.
#pragma once

#include <memory>
#include <string>

#include "gateway/query/query_types.h"
#include "gateway/scorer/query_set.h"

namespace simdjson::dom {
class parser;
}

namespace epochgraph {

// The `timeout_ms` of an unparsed request, if a search of its text determines it.
std::optional<Duration> peek_timeout(std::string_view body);
// False only if an unparsed request has no field that makes it wait for an epoch.
bool may_have_epoch_wait_field(std::string_view body);

// Parses the body of PUT /v1/query-sets/{name}. Fails with kInvalidRequest.
Result<QuerySet> parse_query_set_json(std::string_view body);

// Keeps its buffers between requests.
class QueryRequestParser {
 public:
  QueryRequestParser();
  ~QueryRequestParser();

  // The statements' texts and names are valid until the next call. May enlarge the capacity of
  // `body`. Fails with kInvalidRequest, or with kLimitExceeded if the JSON is nested too deeply.
  Status parse_request(std::string& body, bool is_batch, QueryRequest& request);

 private:
  std::unique_ptr<simdjson::dom::parser> parser_;
};

}  // namespace epochgraph
