#include "graph/nodes/node_table.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <new>
#include <numeric>
#include <utility>

#include "base/check.h"

namespace epochgraph::graph_internal {
namespace {

constexpr std::size_t kMaxSegmentSize = 192;
constexpr std::size_t kMaxMergedSegmentSize = kMaxSegmentSize / 3;
// The header, and the lists and properties of a typical node.
constexpr std::size_t kRecordPrefetchBytes = 120;

// The hashes are uniform below their `depth` common bits, so a counting sort by the next 8 bits
// leaves little for an insertion sort. This is several times faster than std::sort.
void sort_entries(std::uint32_t depth, std::vector<NodeTable::Entry>& entries) {
  const auto get_bucket = [depth](const NodeTable::Entry& entry) {
    return entry.position.hash << depth >> 56;
  };
  std::array<std::uint8_t, 257> offsets{};
  for (const NodeTable::Entry& entry : entries) ++offsets[get_bucket(entry) + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::array<NodeTable::Entry, kMaxSegmentSize> bucketed;
  for (const NodeTable::Entry& entry : entries) bucketed[offsets[get_bucket(entry)]++] = entry;
  for (std::size_t count = 0; count < entries.size(); ++count) {
    std::size_t index = count;
    for (; index > 0 && bucketed[count].position < entries[index - 1].position; --index)
      entries[index] = entries[index - 1];
    entries[index] = bucketed[count];
  }
}

}  // namespace

NodeTable::NodeTable(Arena& arena, const IdHashKey& hash_key)
    : arena_(&arena), seed_(XXH3_64bits(hash_key.data(), hash_key.size())) {}

MemoryRange NodeTable::get_record_range(const NodeKey& key) const {
  if (directory_.empty()) return {};
  const std::uint64_t hash = compute_hash(key);
  const Segment& segment = get_segment(hash);
  for (std::size_t index = hash % kSlotCount; segment.slots[index] != 0;
       index = (index + 1) % kSlotCount) {
    if (has_tag(segment.slots[index], hash))
      return {get_record(segment.slots[index]), kRecordPrefetchBytes};
  }
  return {};
}

void NodeTable::prefetch_insertion(const NodeKey& key) const {
  if (directory_.empty()) return;
  prefetch_range(get_slot_range(key));
  __builtin_prefetch(&get_segment(compute_hash(key)).size);
}

NodeTable::Segment* NodeTable::create_segment(std::uint32_t depth) {
  return new (arena_->allocate_bytes(sizeof(Segment))) Segment{.depth = depth};
}

void NodeTable::insert_slot(Segment& segment, std::uint64_t slot) {
  std::size_t index = (slot >> kTagShift) % kSlotCount;
  while (segment.slots[index] != 0) index = (index + 1) % kSlotCount;
  segment.slots[index] = slot;
  ++segment.size;
}

void NodeTable::insert_record(NodeRecord* record) {
  if (directory_.empty()) directory_.push_back(create_segment(0));
  const std::uint64_t hash = compute_hash(record->key);
  while (get_segment(hash).size >= kMaxSegmentSize) split_segment(hash);
  insert_slot(get_segment(hash), hash << kTagShift | reinterpret_cast<std::uintptr_t>(record));
  ++size_;
}

void NodeTable::split_segment(std::uint64_t hash) {
  Segment& lower = get_segment(hash);
  if (lower.depth == depth_) {
    std::vector<Segment*> doubled(2 * directory_.size());
    for (std::size_t index = 0; index < doubled.size(); ++index)
      doubled[index] = directory_[index / 2];
    directory_ = std::move(doubled);
    ++depth_;
  }
  const Segment old = std::exchange(lower, Segment{.depth = lower.depth + 1});
  Segment& upper = *create_segment(lower.depth);
  for (const std::uint64_t slot : old.slots) __builtin_prefetch(get_record(slot));
  for (const std::uint64_t slot : old.slots) {
    if (slot == 0) continue;
    const bool is_upper = (compute_hash(get_record(slot)->key) >> (63 - old.depth) & 1) != 0;
    insert_slot(is_upper ? upper : lower, slot);
  }
  install_segment(hash | std::uint64_t{1} << (63 - old.depth), &upper);
}

void NodeTable::merge_segments(std::uint64_t hash) {
  for (Segment& segment = get_segment(hash);
       segment.depth > 0 && segment.size <= kMaxMergedSegmentSize;) {
    Segment& sibling = get_segment(hash ^ std::uint64_t{1} << (64 - segment.depth));
    if (sibling.depth != segment.depth || segment.size + sibling.size > kMaxMergedSegmentSize)
      return;
    for (const std::uint64_t slot : sibling.slots) {
      if (slot != 0) insert_slot(segment, slot);
    }
    --segment.depth;
    install_segment(hash, &segment);
    arena_->free_bytes(&sibling, sizeof(Segment));
  }
}

void NodeTable::install_segment(std::uint64_t hash, Segment* segment) {
  const std::size_t count = std::size_t{1} << (depth_ - segment->depth);
  std::fill_n(directory_.data() + (get_directory_index(hash) & ~(count - 1)), count, segment);
}

void NodeTable::free_segments() {
  GRAPH_CHECK(superseded_records_.empty(), "{} records are superseded", superseded_records_.size());
  // The entries of one segment are adjacent.
  directory_.erase(std::ranges::unique(directory_).begin(), directory_.end());
  for (Segment* segment : std::exchange(directory_, std::vector<Segment*>()))
    arena_->free_bytes(segment, sizeof(Segment));
  depth_ = 0;
  size_ = 0;
}

void NodeTable::compact_segment(const NodeKey& key) {
  const std::uint64_t hash = compute_hash(key);
  Segment* segment = &get_segment(hash);
  auto* moved = static_cast<Segment*>(arena_->compact_bytes(segment, sizeof(Segment)));
  if (moved != segment) install_segment(hash, moved);
}

void NodeTable::replace_record(const NodeRecord* old_record, NodeRecord* record) {
  if (record == old_record) return;
  const std::uint64_t hash = compute_hash(record->key);
  Segment& segment = get_segment(hash);
  std::size_t index = hash % kSlotCount;
  while (get_record(segment.slots[index]) != old_record) index = (index + 1) % kSlotCount;
  segment.slots[index] = hash << kTagShift | reinterpret_cast<std::uintptr_t>(record);
}

NodeRecord* NodeTable::find_superseded_record(const NodeKey& key, UndoPosition end) const {
  if (superseded_records_.empty()) return nullptr;
  const auto successor = superseded_records_.lower_bound({key, end});
  if (successor == superseded_records_.begin()) return nullptr;
  const auto& [identity, record] = *std::prev(successor);
  return identity.first == key ? record : nullptr;
}

void NodeTable::supersede_record(NodeRecord* newest, NodeRecord* record) {
  superseded_records_[{newest->key, newest->created_position}] = newest;
  replace_record(newest, record);
}

void NodeTable::erase_incarnation(const NodeRecord& record) {
  if (superseded_records_.erase({record.key, record.created_position}) != 0) return;
  NodeRecord* older = find_superseded_record(record.key, kNever);
  if (older == nullptr) return erase_record(record.key);
  superseded_records_.erase({older->key, older->created_position});
  replace_record(&record, older);
}

void NodeTable::erase_record(const NodeKey& key) {
  const std::uint64_t hash = compute_hash(key);
  Segment& segment = get_segment(hash);
  std::size_t index = find_slot(segment, key, hash);
  segment.slots[index] = 0;
  --segment.size;
  --size_;
  // Reinserting the rest of the cluster keeps every probe sequence unbroken.
  for (index = (index + 1) % kSlotCount; segment.slots[index] != 0;
       index = (index + 1) % kSlotCount) {
    --segment.size;
    insert_slot(segment, std::exchange(segment.slots[index], 0));
  }
  size_ == 0 ? free_segments() : merge_segments(hash);
}

bool NodeTable::read_segment(Position& position, std::vector<Entry>& entries,
                             RecordSelector selector) const {
  entries.clear();
  if (directory_.empty()) return false;
  const Segment& segment = get_segment(position.hash);
  std::array<NodeRecord*, kSlotCount> records;
  std::size_t count = 0;
  for (const std::uint64_t slot : segment.slots) {
    records[count] = get_record(slot);
    count += slot != 0 ? 1 : 0;
  }
  count = selector(std::span(records).first(count));
  for (NodeRecord* record : std::span(records).first(count)) __builtin_prefetch(record);
  entries.reserve(count);
  for (NodeRecord* record : std::span(records).first(count)) {
    prefetch_bytes(record, kRecordPrefetchBytes);
    const Position record_position{compute_hash(record->key), record->key.high};
    if (record_position >= position) entries.push_back({record_position, record});
  }
  sort_entries(segment.depth, entries);
  position = {(position.hash | ~std::uint64_t{0} >> segment.depth) + 1, 0};
  return position.hash != 0;
}

}  // namespace epochgraph::graph_internal
