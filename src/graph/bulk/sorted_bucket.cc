#include "graph/bulk/sorted_bucket.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <tuple>

#include "graph/nodes/node_record.h"

namespace epochgraph::graph_internal {
namespace {

// `visitor(row, reader)` reads all updates of the row.
template <typename Visitor>
void visit_rows(std::span<const BucketSegment> segments, const Schema& schema, Visitor visitor) {
  for (const BucketSegment& segment : segments) {
    SegmentReader reader(schema, *segment.header, segment.rows);
    for (std::size_t index = 0; index < segment.rows.row_count; ++index)
      visitor(reader.read_row(), reader);
  }
}

bool has_id_text(const RunShape& shape, const Schema& schema) {
  return shape.list && schema.get_edge_type(shape.list->edge_type).id_type == ScalarType::kString;
}

}  // namespace

std::span<const RowGroup> SortedBucket::sort_rows(std::span<const BucketSegment> segments,
                                                  const Catalog& catalog) {
  groups_.clear();
  cursors_.clear();
  group_indexes_.clear();
  extra_memory_.release();
  count_rows(segments, catalog);
  allocate_groups();
  scatter_rows(segments, catalog);
  std::ranges::sort(groups_, {},
                    [](const RowGroup& group) { return std::tie(group.node, group.list); });
  return groups_;
}

std::span<CompactUpdate> SortedBucket::allocate_values(std::size_t count) {
  return {std::pmr::polymorphic_allocator<CompactUpdate>(&extra_memory_).allocate(count), count};
}

void SortedBucket::count_rows(std::span<const BucketSegment> segments, const Catalog& catalog) {
  absl::flat_hash_map<std::pair<NodeKey, std::uint32_t>, std::uint32_t> indexes;
  visit_rows(segments, catalog.schema, [&](const SegmentReader::Row& row, SegmentReader& reader) {
    const std::optional<AdjacencyKey>& list = row.shape->list;
    const NodeKey node = catalog.make_key(row.shape->label, row.node_id);
    const auto [entry, is_new] =
        indexes.try_emplace({node, list ? AdjacencyList::pack_key(*list) + 1 : 0}, groups_.size());
    if (is_new) {
      groups_.push_back({node, list, row.node_id.text});
      cursors_.emplace_back();
    }
    group_indexes_.push_back(entry->second);
    std::size_t value_count = has_id_text(*row.shape, catalog.schema) ? 1 : 0;
    for (PropertyUpdate update; reader.read_update(update);) ++value_count;
    ++cursors_[entry->second].row;
    cursors_[entry->second].value += value_count;
  });
}

void SortedBucket::allocate_groups() {
  const std::size_t row_bytes = group_indexes_.size() * sizeof(BulkRow);
  std::size_t size = row_bytes;
  for (const GroupCursor& counts : cursors_) size += counts.value * sizeof(CompactUpdate);
  // The buffer is reused, except after a bucket with a hub.
  constexpr std::size_t kMinPageCount = 16;
  const std::size_t capacity = ((size + size / 4) / kPageBytes + kMinPageCount) * kPageBytes;
  if (size > buffer_size_ || 2 * capacity < buffer_size_) {
    buffer_.reset();
    buffer_ = std::move(allocate_pages(1, capacity, kPageBytes)[0]);
    buffer_size_ = capacity;
  }
  rows_ = reinterpret_cast<BulkRow*>(buffer_.get());
  values_ = reinterpret_cast<CompactUpdate*>(buffer_.get() + row_bytes);
  GroupCursor next;
  for (std::size_t index = 0; index < groups_.size(); ++index) {
    const GroupCursor counts = std::exchange(cursors_[index], next);
    groups_[index].rows = {rows_ + next.row, counts.row};
    next = {next.row + counts.row, next.value + counts.value};
  }
}

void SortedBucket::scatter_rows(std::span<const BucketSegment> segments, const Catalog& catalog) {
  constexpr std::size_t kPrefetchDistance = 8;
  std::size_t index = 0;
  visit_rows(segments, catalog.schema, [&](const SegmentReader::Row& row, SegmentReader& reader) {
    if (index + 2 * kPrefetchDistance < group_indexes_.size()) {
      prefetch_bytes(&cursors_[group_indexes_[index + 2 * kPrefetchDistance]], 1);
      const GroupCursor& later = cursors_[group_indexes_[index + kPrefetchDistance]];
      prefetch_bytes(rows_ + later.row, sizeof(BulkRow));
      prefetch_bytes(values_ + later.value, 4 * sizeof(CompactUpdate));
    }
    GroupCursor& cursor = cursors_[group_indexes_[index++]];
    CompactUpdate* const first_value = values_ + cursor.value;
    const Scalar id = row.shape->list ? reader.format_edge_id() : Scalar{};
    if (id.type == ScalarType::kString) {
      auto* text = static_cast<char*>(extra_memory_.allocate(id.text.size(), 1));
      values_[cursor.value++] = CompactUpdate(
          {PropertyId(), Scalar::make_string({text, id.text.copy(text, id.text.size())})});
    }
    for (PropertyUpdate update; reader.read_update(update);)
      values_[cursor.value++] = CompactUpdate(update);
    rows_[cursor.row++] = {EdgeKey::make_key(encode_edge_id(id, catalog), row.neighbor),
                           {first_value, values_ + cursor.value}};
  });
}

}  // namespace epochgraph::graph_internal
