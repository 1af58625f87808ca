// What admission needs to know about a record sequence, computed in one pass.
#pragma once

#include <cstdint>
#include <string_view>

namespace epochgraph {

struct RecordSummary {
  bool is_well_formed = false;  // Every length prefix is followed by that many bytes.
  std::uint64_t record_count = 0;
  // The number of the last upsert or kSuppressNode, counted from 1; 0 if there are only deletes
  // and noops.
  std::uint64_t last_upsert_number = 0;
};

RecordSummary summarize_records(std::string_view records);

}  // namespace epochgraph
