#include "sequencer/admission/divided_batch.h"

#include <algorithm>

namespace epochgraph {

DividedBatch::DividedBatch(AdmittedBatch batch) : batch_(std::move(batch)) {
  if (batch_.priority != IngestPriority::kBackfill || batch_.kind != StreamKind::kSequence ||
      !batch_.metadata.empty() || batch_.condition) {
    return;
  }
  for (ByteReader reader(batch_.records); !reader.is_at_end(); reader.read_string())
    ++remaining_count_;
}

AdmittedBatch DividedBatch::take_part(std::uint64_t byte_count) {
  GRAPH_CHECK(!is_finished_, "the batch has no part left");
  const std::string_view records = std::string_view(batch_.records).substr(taken_bytes_);
  // A remainder below half a part would cost an epoch of its own.
  if (remaining_count_ > 0 &&
      records.size() - std::min(records.size(), kBackfillPartBytes / 2) > byte_count) {
    ByteReader reader(records);
    std::size_t part_bytes = 0;
    for (; part_bytes < byte_count; --remaining_count_) {
      reader.read_string();
      part_bytes = records.size() - reader.get_remaining().size();
    }
    if (remaining_count_ > 0) {
      taken_bytes_ += part_bytes;
      return {.stream = batch_.stream,
              .last_position = batch_.last_position - remaining_count_,
              .records = std::string(records.substr(0, part_bytes)),
              .priority = IngestPriority::kBackfill};
    }
  }
  is_finished_ = true;
  batch_.records.erase(0, taken_bytes_);
  return std::move(batch_);
}

BatchRoom DividedBatch::subtract_cost(BatchRoom room) const {
  return room.subtract_cost(batch_.cost);
}

}  // namespace epochgraph
