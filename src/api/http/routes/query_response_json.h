// The JSON replies of POST /v1/query and POST /v1/queries.
#pragma once

#include <cstddef>
#include <string>

#include "base/json_writer.h"
#include "gateway/query/query_types.h"

namespace epochgraph {

// Writes a reply in steps of bounded size, so that a large result does not block the event loop.
class QueryResponseWriter {
 public:
  // Appends to `output`. Without `is_batch`, `response` has one successful result.
  QueryResponseWriter(const QueryResponse& response, bool is_batch, bool includes_positions,
                      std::string& output);

  // Writes rows until it has appended about `byte_budget`. Returns true once the reply is whole.
  bool write_next_part(std::size_t byte_budget);

 private:
  bool write_result(const StatementResult& result, std::size_t size_limit);
  void write_label();

  const QueryResponse& response_;
  const bool is_batch_;
  const bool includes_positions_;
  std::string& output_;
  JsonWriter writer_;
  std::size_t result_index_ = 0;
  std::size_t row_index_ = 0;
};

}  // namespace epochgraph
