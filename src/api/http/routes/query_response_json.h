// The JSON replies of POST /v1/query and POST /v1/queries.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "base/json_writer.h"
#include "gateway/query/query_types.h"

namespace epochgraph {

struct ReplyFormat {
  bool is_batch = false;
  bool includes_positions = false;
  std::vector<std::string> names;  // Of the inline queries; empty if none has one.
};

// Writes a reply in steps of bounded size, so that a large result does not block the event loop.
class QueryResponseWriter {
 public:
  // Appends to `output`. Without `format.is_batch`, `response` has one successful result. The
  // arguments outlive the writer.
  QueryResponseWriter(const QueryResponse& response, const ReplyFormat& format,
                      std::string& output);

  // Writes rows until it has appended about `byte_budget`. Returns true once the reply is whole.
  bool write_next_part(std::size_t byte_budget);

 private:
  void begin_batch_result();
  bool write_result(const StatementResult& result, std::size_t size_limit);
  void write_label();
  void write_receipt(const EventReceipt& receipt);

  const QueryResponse& response_;
  const ReplyFormat& format_;
  std::string& output_;
  JsonWriter writer_;
  std::size_t result_index_ = 0;
  std::size_t row_index_ = 0;
};

}  // namespace epochgraph
