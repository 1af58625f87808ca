#include "graph/bulk/bucket_builder.h"

#include <algorithm>

#include "graph/adjacency/index_passes.h"
#include "graph/checkpoint/scratch_store.h"

namespace epochgraph::graph_internal {
namespace {

// The number of rows like those of `block` that fill the largest usable size class of the arena.
std::size_t compute_full_row_count(const EdgeBlock& block, std::size_t max_row_count) {
  static const std::vector<std::size_t> kCapacities = [] {
    std::vector<std::size_t> capacities{Arena::get_capacity(1)};
    while (Arena::get_capacity(capacities.back() + 1) < kPageBytes)
      capacities.push_back(Arena::get_capacity(capacities.back() + 1));
    return capacities;
  }();
  const auto end = std::ranges::partition_point(kCapacities, [&](std::size_t capacity) {
    return block.count_fitting_rows(capacity) <= max_row_count;
  });
  return std::max(block.count_fitting_rows(*std::prev(end)), kMinFullBlockRowCount);
}

}  // namespace

BucketBuilder::BucketBuilder(Store& target, std::mutex& target_mutex, const BuildMemory& memory)
    : target_(target),
      target_mutex_(target_mutex),
      memory_(memory),
      scratch_(create_scratch_store(target)),
      text_coder_(*scratch_, target, target_mutex),
      loader_(*scratch_, kCheckpointVersion),
      bucket_(*scratch_->catalog, memory),
      combiner_(target.catalog->schema, target.epochs.back().timestamp, bucket_),
      part_merger_(scratch_->arena) {}

void BucketBuilder::merge_store() { merge_scratch_store(scratch_, target_); }

void BucketBuilder::build_bucket(std::span<const BucketSegment> segments,
                                 const CheckpointLoader::Options& options) {
  std::optional<NodeKey> last_node;
  bucket_.visit_groups(segments, [&](const RowGroup& group) {
    // The upserts of a node precede its lists.
    if (std::exchange(last_node, group.node) != group.node) {
      add_node(group, combiner_.combine_node_rows(group.node.label,
                                                  group.list ? std::span<BulkRow>() : group.rows));
    }
    if (group.list) add_edges(group);
  });
  loader_.end_node();
  const std::scoped_lock lock(target_mutex_);
  loader_.insert_nodes(target_, options);
}

void BucketBuilder::add_node(const RowGroup& group, std::span<const PropertyUpdate> properties) {
  require_valid_run(scratch_->is_owner(group.node), "node");
  properties_.clear();
  ByteWriter writer(properties_);
  for (const PropertyUpdate& stored : properties) {
    if (write_property_head(writer, stored)) writer.write_string(stored.value.text);
  }
  loader_.begin_node({NodeRole::kOwned, group.node, group.id_text}, properties_);
  check_growth();
}

void BucketBuilder::check_growth() {
  const std::size_t arena_bytes = scratch_->arena.get_used_bytes();
  if (arena_bytes < checked_arena_bytes_ + MemoryRegion::kBytes / 2) return;
  checked_arena_bytes_ = arena_bytes;
  memory_.reserve_bytes(MemoryRegion::kBytes);
}

void BucketBuilder::add_edges(const RowGroup& group) {
  const EdgeTypeId type = group.list->edge_type;
  const RowLayout& layout = scratch_->layouts[type.value];
  const std::span<const BulkRow> rows = combiner_.combine_edge_rows(type, layout, group.rows);
  auto row = rows.begin();
  const auto write_next_row = [&] { write_row(type, layout, *row++); };
  if (group.part == RowGroup::Part::kWhole)
    return add_list(*group.list, rows.size(), write_next_row);
  std::deque<EdgeBlock*> blocks;
  encode_blocks(layout, rows.size(), write_next_row,
                [&](EdgeBlock* block) { blocks.push_back(block); });
  part_merger_.add_part(std::move(blocks));
  if (group.part == RowGroup::Part::kEarlier) return;
  row_.resize(layout.get_column_count());
  add_list(*group.list, part_merger_.get_row_count(), [&] { part_merger_.take_row(row_); });
}

void BucketBuilder::add_list(const AdjacencyKey& list, std::size_t row_count,
                             absl::FunctionRef<void()> write_next_row) {
  if (row_count == 0) return;
  const RowLayout& layout = scratch_->layouts[list.edge_type.value];
  loader_.begin_list(list);
  encode_blocks(layout, row_count, write_next_row,
                [&](EdgeBlock* block) { loader_.append_block(block); });
  const BuildMemory::Reservation reservation =
      memory_.reserve_bytes(layout.time_column != 0 ? estimate_index_build_bytes(row_count) : 0);
  loader_.end_list();
}

void BucketBuilder::encode_blocks(const RowLayout& layout, std::size_t remaining_count,
                                  absl::FunctionRef<void()> write_next_row,
                                  absl::FunctionRef<void(EdgeBlock*)> add_block) {
  const std::size_t max_row_count = get_max_row_count(layout.get_column_count());
  // Each block is sized by its predecessor, since the size of rows is known only once encoded.
  for (std::size_t row_count = max_row_count; remaining_count > 0; check_growth()) {
    rows_.reset_rows(layout.get_column_count(), layout.time_column);
    for (; remaining_count > 0 && rows_.get_row_count() < row_count; --remaining_count) {
      write_next_row();
      rows_.insert_row(rows_.get_row_count(), row_);
    }
    EdgeBlock* block = EdgeBlock::create_block(rows_, 0, rows_.get_row_count(), scratch_->arena);
    const bool is_oversized = Arena::get_capacity(block->get_size()) >= kPageBytes;
    if (is_oversized || remaining_count > 0)
      row_count = compute_full_row_count(*block, max_row_count);
    if (!is_oversized) {
      add_block(block);
      continue;
    }
    EdgeBlock::free_block(block, scratch_->arena);
    for (std::size_t begin = 0; begin < rows_.get_row_count(); begin += row_count) {
      const std::size_t end = std::min(begin + row_count, rows_.get_row_count());
      add_block(EdgeBlock::create_block(rows_, begin, end, scratch_->arena));
    }
  }
}

void BucketBuilder::write_row(EdgeTypeId edge_type, const RowLayout& layout, const BulkRow& row) {
  reset_row(row.key, layout.get_column_count(), row_);
  std::span<const CompactUpdate> updates = row.values;
  if (layout.id_type == ScalarType::kString) {
    row_[kEdgeIdTextColumn] = layout.text_coder->encode_id(updates.front().get_value().text);
    updates = updates.subspan(1);
  }
  for (const CompactUpdate& update : updates) {
    const std::size_t column = layout.get_column(update.get_property());
    const Scalar value = update.get_value();
    row_[column] = value.type == ScalarType::kString
                       ? text_coder_.encode_text(edge_type, column, value.text)
                       : encode_cell(value, scratch_->arena);
  }
}

}  // namespace epochgraph::graph_internal
