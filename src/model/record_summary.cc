#include "model/record_summary.h"

#include "base/bytes.h"
#include "model/record.h"

namespace epochgraph {

RecordSummary summarize_records(std::string_view records) {
  RecordSummary summary;
  ByteReader reader(records);
  while (!reader.is_at_end()) {
    ++summary.record_count;
    const auto operation = static_cast<Operation>(ByteReader(reader.read_string()).read_byte());
    if (operation == Operation::kUpsertNode || operation == Operation::kUpsertEdge) {
      summary.last_upsert_number = summary.record_count;
    }
  }
  summary.is_well_formed = reader.is_ok();
  return summary;
}

}  // namespace epochgraph
