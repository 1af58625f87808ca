#include "model/record_summary.h"

#include "base/bytes.h"
#include "model/record.h"

namespace epochgraph {

RecordSummary summarize_records(std::string_view records) {
  RecordSummary summary;
  ByteReader reader(records);
  while (!reader.is_at_end()) {
    ++summary.record_count;
    const Operation operation = peek_operation(reader.read_string());
    if (is_upsert(operation) || operation == Operation::kSuppressNode) {
      summary.last_upsert_number = summary.record_count;
    }
  }
  summary.is_well_formed = reader.is_ok();
  return summary;
}

}  // namespace epochgraph
