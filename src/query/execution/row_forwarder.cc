#include "query/execution/row_forwarder.h"

namespace epochgraph {
namespace {

// Optional deduplication stops once fewer than one in kMinDuplicateRatio rows has been a duplicate,
// judged after kDeduplicationSample rows.
constexpr std::uint32_t kDeduplicationSample = 512;
constexpr std::uint32_t kMinDuplicateRatio = 16;
// The coordinator drops the duplicates among the first rows of a reply at no higher cost.
constexpr std::uint32_t kMinDeduplicatedRows = 32;
// That also holds up to kMaxUntestedRows, unless every fourth of the next few rows is a duplicate.
constexpr std::uint32_t kFirstSampleSize = 16;
constexpr std::uint32_t kMaxUntestedRows = 256;

}  // namespace

void RowForwarder::forward_row(std::uint32_t operator_index, Destination destination) {
  const std::string_view row = encoder_.encode_row(*stage_, operator_index, nullptr, frame_);
  // The coordinator's exchange deduplicates the rows of all servers.
  if (context_.partitions == nullptr ||
      stage_->operators[operator_index].deduplication == Deduplication::kNone ||
      !is_duplicate(operator_index, row)) {
    host_.forward_row(destination, row);
  }
}

void RowForwarder::forward_sink_row() {
  const std::string_view row = encoder_.encode_sink_row(*stage_, frame_);
  if (stage_->sink_deduplication == Deduplication::kNone ||
      !is_duplicate(stage_->get_sink_index(), row)) {
    host_.forward_row({Destination::kSink}, row);
  }
}

void RowForwarder::defer_row(std::uint32_t operator_index, PartitionId partition,
                             const OperatorCursor& cursor) {
  host_.forward_row(Destination::make_partition(partition, true),
                    encoder_.encode_row(*stage_, operator_index,
                                        cursor.is_started() ? &cursor : nullptr, frame_));
}

inline RowForwarder::DeduplicationCounts& RowForwarder::find_or_add_counts(
    std::uint32_t operator_index) {
  for (DeduplicationCounts& counts : counts_) {
    if (counts.operator_index == operator_index) return counts;
  }
  return counts_.emplace_back(DeduplicationCounts{operator_index});
}

inline bool RowForwarder::has_stopped_deduplication(const DeduplicationCounts& counts) const {
  return counts.tested_count >= context_.settings.scale_threshold(kDeduplicationSample) &&
         counts.duplicate_count < counts.tested_count / kMinDuplicateRatio;
}

inline std::uint64_t RowForwarder::count_untested_rows(const DeduplicationCounts& counts) const {
  if (has_stopped_deduplication(counts)) return UINT64_MAX;
  const bool has_few_duplicates =
      counts.tested_count >= kFirstSampleSize && counts.duplicate_count < counts.tested_count / 4;
  const std::uint64_t end_count = context_.settings.scale_threshold(
      has_few_duplicates ? kMaxUntestedRows : kMinDeduplicatedRows);
  return end_count - std::min(end_count, counts.forwarded_count);
}

std::size_t RowForwarder::forward_sink_rows(const ColumnBatch& batch, std::size_t first_row) {
  DeduplicationCounts& counts = find_or_add_counts(stage_->get_sink_index());
  std::size_t row_count = batch.get_row_count() - first_row;
  if (stage_->sink_deduplication != Deduplication::kNone)
    row_count = std::min(row_count, count_untested_rows(counts));
  if (row_count == 0) return 0;
  absl::InlinedVector<const Value*, 4> columns;
  for (const Slot slot : stage_->row_slots.back()) {
    const ColumnBatch::Column* column = batch.find_column(slot);
    if (column == nullptr) return 0;
    columns.push_back(&column->values[first_row]);
  }
  const std::string_view rows = encoder_.encode_sink_rows(columns, row_count);
  counts.forwarded_count += row_count;
  context_.charge_work(static_cast<WorkBudget>(row_count * (1 + columns.size() / 2)));
  if (row_count > 0) host_.forward_row({Destination::kSink}, rows);
  return row_count;
}

bool RowForwarder::is_duplicate(std::uint32_t operator_index, std::string_view forwarded_row) {
  DeduplicationCounts& counts = find_or_add_counts(operator_index);
  if (forwarded_row.empty()) {
    if (has_stopped_deduplication(counts)) return false;
  } else {
    const bool is_untested = count_untested_rows(counts) > 0;
    ++counts.forwarded_count;
    if (is_untested) return false;
  }
  const std::string_view row =
      !forwarded_row.empty() ? forwarded_row : encoder_.encode_key(*stage_, operator_index, frame_);
  const bool is_new = seen_rows_.find_or_add(row).second;
  ++counts.tested_count;
  counts.duplicate_count += is_new ? 0 : 1;
  return !is_new;
}

}  // namespace epochgraph
