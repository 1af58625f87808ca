// Decodes the format of run_format.h. Throws kDataLoss if it is malformed.
#pragma once

#include <string>

#include "graph/bulk/run_format.h"
#include "model/record.h"
#include "model/uuid.h"

namespace epochgraph::graph_internal {

inline void require_valid_run(bool condition, std::string_view part) {
  if (!condition) throw_error(ErrorCode::kDataLoss, "bulk load run has a malformed {}", part);
}

// The result points into `bytes`.
RunHeader decode_run_header(std::string_view bytes, const Schema& schema);

struct BucketSegment {
  const RunHeader* header;
  RunSegment rows;
};

// For each row, call read_row and then read_update until it returns false.
// Ownership: the strings point into the header and the segment, except for the text of a UUID,
// which is valid until the next row.
class SegmentReader {
 public:
  struct Row {
    const RunShape* shape = nullptr;
    Scalar node_id;
    NodeKey neighbor;
  };

  SegmentReader(const Schema& schema, const RunHeader& header, const RunSegment& segment)
      : schema_(schema), header_(header), fields_(segment.fields), texts_(segment.texts) {}

  Row read_row();
  // Of the last row, which is an edge's.
  Scalar format_edge_id() {
    return uuid_ ? Scalar::make_string(format_uuid(*uuid_, uuid_text_)) : edge_id_;
  }
  bool read_update(PropertyUpdate& update);

 private:
  std::int64_t read_field(const RunColumn& column);
  Scalar read_value(std::size_t offset, ScalarType type);
  void read_edge_id(ScalarType type);

  const Schema& schema_;
  const RunHeader& header_;
  std::string_view fields_;
  __uint128_t buffered_bits_ = 0;
  std::size_t buffered_bit_count_ = 0;
  ByteReader texts_;
  // Of the current row.
  const RunColumn* columns_ = nullptr;
  const std::vector<PropertyDefinition>* definitions_ = nullptr;
  std::size_t tag_offset_ = 0;
  Scalar edge_id_;
  std::optional<Uuid> uuid_;
  UuidText uuid_text_{};
};

}  // namespace epochgraph::graph_internal
