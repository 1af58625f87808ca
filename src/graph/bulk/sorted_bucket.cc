#include "graph/bulk/sorted_bucket.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <tuple>

#include "base/hash.h"
#include "graph/bulk/unique_edges.h"
#include "graph/nodes/node_record.h"

namespace epochgraph::graph_internal {
namespace {

// Also bounds the number of passes, each of which decodes all rows.
constexpr std::uint32_t kPartCount = 64;
// Of the tables of groups, while they double.
constexpr std::uint64_t kBytesPerGroup = 512;

// `visitor(row, reader)` reads all updates of the row.
template <typename Visitor>
void visit_rows(std::span<const BucketSegment> segments, const Schema& schema, Visitor visitor) {
  for (const BucketSegment& segment : segments) {
    SegmentReader reader(schema, *segment.header, segment.rows);
    for (std::size_t index = 0; index < segment.rows.row_count; ++index)
      visitor(reader.read_row(), reader);
  }
}

Scalar read_edge_id(const SegmentReader::Row& row, SegmentReader& reader) {
  return row.shape->list ? reader.format_edge_id() : Scalar{};
}

void skip_updates(SegmentReader& reader) {
  for (PropertyUpdate update; reader.read_update(update);) {
  }
}

}  // namespace

std::uint64_t SortedBucket::GroupSize::compute_bytes() const {
  return row_count * sizeof(BulkRow) + 2 * value_count * sizeof(CompactUpdate) + id_text_bytes;
}

void SortedBucket::GroupSize::add_row(const Scalar& edge_id, SegmentReader& reader) {
  ++row_count;
  value_count += edge_id.type == ScalarType::kString ? 1 : 0;
  id_text_bytes += edge_id.text.size();
  for (PropertyUpdate update; reader.read_update(update);) ++value_count;
}

void SortedBucket::visit_groups(std::span<const BucketSegment> segments,
                                absl::FunctionRef<void(const RowGroup&)> visitor) {
  segments_ = segments;
  const UniqueEdgeChecker checker(catalog_.schema, segments);
  count_rows();
  std::uint64_t total_bytes = 0;
  for (const GroupSize& size : sizes_) total_bytes += size.compute_bytes();
  const std::uint64_t max_pass_bytes = std::max(
      {memory_.get_max_pass_bytes(), total_bytes / kPartCount, BuildMemory::kMinReservedBytes});
  if (total_bytes > max_pass_bytes) divide_lists(max_pass_bytes);

  const std::vector<std::uint32_t> order = sort_groups();
  for (std::span<const std::uint32_t> remaining = order; !remaining.empty();) {
    std::uint64_t pass_bytes = sizes_[remaining[0]].compute_bytes();
    std::size_t count = 1;
    while (count < remaining.size() &&
           pass_bytes + sizes_[remaining[count]].compute_bytes() <= max_pass_bytes) {
      pass_bytes += sizes_[remaining[count++]].compute_bytes();
    }
    // `buffer_` and `extra_memory_` both allocate in advance.
    const BuildMemory::Reservation reservation = memory_.reserve_bytes(pass_bytes / 2 * 3);
    allocate_groups(remaining.first(count));
    scatter_rows();
    for (const std::uint32_t index : remaining.first(count)) {
      checker.check_group(groups_[index]);
      visitor(groups_[index]);
    }
    extra_memory_.release();
    remaining = remaining.subspan(count);
  }
}

std::span<CompactUpdate> SortedBucket::allocate_values(std::size_t count) {
  return {std::pmr::polymorphic_allocator<CompactUpdate>(&extra_memory_).allocate(count), count};
}

void SortedBucket::count_rows() {
  groups_.clear();
  sizes_.clear();
  std::size_t row_count = 0;
  for (const BucketSegment& segment : segments_) row_count += segment.rows.row_count;
  const BuildMemory::Reservation row_reservation =
      memory_.reserve_bytes(row_count * sizeof(std::uint32_t));
  group_indexes_ = std::vector<std::uint32_t>();
  group_indexes_.reserve(row_count);
  BuildMemory::Reservation group_reservation;
  absl::flat_hash_map<std::pair<NodeKey, std::uint32_t>, std::uint32_t> indexes;
  visit_rows(segments_, catalog_.schema, [&](const SegmentReader::Row& row, SegmentReader& reader) {
    const std::optional<AdjacencyKey>& list = row.shape->list;
    const NodeKey node = catalog_.make_key(row.shape->label, row.node_id);
    const auto [entry, is_new] =
        indexes.try_emplace({node, list ? AdjacencyList::pack_key(*list) + 1 : 0}, groups_.size());
    if (is_new) {
      if (std::has_single_bit(groups_.size()))
        group_reservation = memory_.reserve_bytes(groups_.size() * kBytesPerGroup);
      groups_.push_back({node, list, row.node_id.text});
      sizes_.emplace_back();
    }
    group_indexes_.push_back(entry->second);
    sizes_[entry->second].add_row(read_edge_id(row, reader), reader);
  });
}

void SortedBucket::divide_lists(std::uint64_t max_group_bytes) {
  absl::flat_hash_map<std::uint32_t, std::uint32_t> first_parts;  // By the index of the list.
  for (std::uint32_t index = 0, end = groups_.size(); index < end; ++index) {
    if (!groups_[index].list || sizes_[index].compute_bytes() <= max_group_bytes) continue;
    first_parts[index] = groups_.size();
    groups_[index].part = RowGroup::Part::kEarlier;  // It keeps no row.
    sizes_[index] = {};
    groups_.insert(groups_.end(), kPartCount, RowGroup(groups_[index]));
    groups_.back().part = RowGroup::Part::kLast;
  }
  if (first_parts.empty()) return;
  sizes_.resize(groups_.size());
  auto group_index = group_indexes_.begin();
  visit_rows(segments_, catalog_.schema, [&](const SegmentReader::Row& row, SegmentReader& reader) {
    std::uint32_t& index = *group_index++;
    const auto first_part = first_parts.find(index);
    if (first_part == first_parts.end()) return skip_updates(reader);
    const Scalar id = read_edge_id(row, reader);
    const auto id_bits = static_cast<std::uint64_t>(encode_edge_id(id, catalog_));
    index = first_part->second + mix_bits(id_bits ^ row.neighbor.get_hash()) % kPartCount;
    sizes_[index].add_row(id, reader);
  });
}

std::vector<std::uint32_t> SortedBucket::sort_groups() const {
  std::vector<std::uint32_t> order(groups_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [this](std::uint32_t index) {
    const RowGroup& group = groups_[index];
    return std::tie(group.node, group.list, group.part);
  });
  return order;
}

void SortedBucket::allocate_groups(std::span<const std::uint32_t> indexes) {
  cursors_.assign(groups_.size(), {});
  GroupCursor next{0, 0};
  for (const std::uint32_t index : indexes) {
    cursors_[index] = next;
    next = {next.row + sizes_[index].row_count, next.value + sizes_[index].value_count};
  }
  const std::size_t row_bytes = next.row * sizeof(BulkRow);
  const std::size_t size = row_bytes + next.value * sizeof(CompactUpdate);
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
  for (const std::uint32_t index : indexes)
    groups_[index].rows = {rows_ + cursors_[index].row, sizes_[index].row_count};
}

void SortedBucket::scatter_rows() {
  constexpr std::size_t kPrefetchDistance = 8;
  std::size_t index = 0;
  visit_rows(segments_, catalog_.schema, [&](const SegmentReader::Row& row, SegmentReader& reader) {
    if (index + 2 * kPrefetchDistance < group_indexes_.size()) {
      prefetch_bytes(&cursors_[group_indexes_[index + 2 * kPrefetchDistance]], 1);
      const GroupCursor& later = cursors_[group_indexes_[index + kPrefetchDistance]];
      if (later.row != kOtherPass) {
        prefetch_bytes(rows_ + later.row, sizeof(BulkRow));
        prefetch_bytes(values_ + later.value, 4 * sizeof(CompactUpdate));
      }
    }
    GroupCursor& cursor = cursors_[group_indexes_[index++]];
    if (cursor.row == kOtherPass) return skip_updates(reader);
    CompactUpdate* const first_value = values_ + cursor.value;
    const Scalar id = read_edge_id(row, reader);
    if (id.type == ScalarType::kString) {
      auto* text = static_cast<char*>(extra_memory_.allocate(id.text.size(), 1));
      values_[cursor.value++] = CompactUpdate(
          {PropertyId(), Scalar::make_string({text, id.text.copy(text, id.text.size())})});
    }
    for (PropertyUpdate update; reader.read_update(update);)
      values_[cursor.value++] = CompactUpdate(update);
    rows_[cursor.row++] = {EdgeKey::make_key(encode_edge_id(id, catalog_), row.neighbor),
                           {first_value, values_ + cursor.value}};
  });
}

}  // namespace epochgraph::graph_internal
