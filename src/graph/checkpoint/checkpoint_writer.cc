#include <algorithm>
#include <optional>

#include "base/codec.h"
#include "base/defect.h"
#include "graph/adjacency/edge_scanner.h"
#include "graph/checkpoint/checkpoint.h"
#include "graph/checkpoint/checkpoint_format.h"
#include "graph/checkpoint/code_writer.h"
#include "graph/maintenance/graph_hasher.h"
#include "graph/memory/rope_buffer.h"
#include "graph/partition_components.h"

namespace epochgraph {

using namespace graph_internal;

// The arena never moves such a string, and frees none that a retained epoch can see.
static_assert(RopeBuffer::kMaxOwnedTextBytes >= kPageBytes);

namespace {

// Whole shards, since those also divide the replicated values.
NodeHashRange get_hash_range(const CheckpointSection& section) {
  static_assert(CheckpointSection::kMaxCount <= GraphSample::kShardCount);
  const auto get_first_hash = [&](std::uint64_t index) {
    return index * GraphSample::kShardCount / section.count << (64 - GraphSample::kShardBits);
  };
  return {get_first_hash(section.index), get_first_hash(section.index + 1) - 1};
}

}  // namespace

class CheckpointWriter::Implementation {
 public:
  Implementation(const Partition& partition, Epoch epoch, bool is_section, NodeHashRange range)
      : is_section_(is_section),
        partition_(partition),
        store_(partition.components_->store),
        state_(*std::ranges::lower_bound(store_.epochs, get_retained_epoch(partition, epoch), {},
                                         &EpochState::epoch)),
        walker_(store_, kNodeRoles, range),
        replicated_values_(store_.replicated, *state_.catalog, state_.epoch),
        hasher_(Snapshot(store_, state_), range.first, range.last),
        code_writer_(store_) {
    replicated_values_.select_hashes(range.first, range.last);
  }

  bool is_done() const { return has_end_ && chunk_.get_size() == 0; }

  std::string write_chunk(WorkBudget budget) {
    get_retained_epoch(partition_, state_.epoch);
    GRAPH_CHECK(!is_done(), "checkpoint of epoch {} is complete", state_.epoch);
    if (chunk_.get_size() == 0) {
      write_items(budget);
      is_oversized_ = chunk_.get_size() > kMaxChunkBytes;
    }
    if (is_section_ && code_writer_.has_unwritten_codes()) {
      std::string codes;
      ByteWriter writer(codes);
      code_writer_.write_codes(writer, budget);
      return codes;
    }
    return is_oversized_ ? take_part() : chunk_.take_bytes(kMaxChunkBytes);
  }

 private:
  void write_items(WorkBudget budget) {
    if (!std::exchange(has_header_, true)) write_header();
    do {
      if (write_replicated_value(budget)) continue;
      // The hasher shares no position with the writer, so it also counts what the writer skips.
      // It stays only a few nodes ahead, so that the writer finds their blocks in the CPU cache.
      if (!has_hash_ && (has_all_nodes_ || hasher_.get_node_count() <= node_count_)) {
        WorkBudget hash_budget = std::min(budget, kMaxHashStepWork);
        budget -= hash_budget;
        has_hash_ = hasher_.run_step(hash_budget);
        budget += hash_budget;
      } else {
        write_next_node(budget);
      }
    } while (!(has_all_nodes_ && has_hash_) && budget > 0);
    if (has_all_nodes_ && has_hash_ && chunk_.get_size() == 0 &&
        code_writer_.write_codes(writer_, budget)) {
      write_tag(CheckpointTag::kGraphHash);
      encode_value(writer_, CheckpointGraphHash{GraphHasher::kVersion, hasher_.get_hash()});
      write_tag(CheckpointTag::kEnd);
      has_end_ = true;
    }
    if (chunk_.get_size() == 0) write_tag(CheckpointTag::kPadding);
  }

  void write_next_node(WorkBudget& budget) {
    const NodeWalker::Item* item = walker_.peek_item(budget);
    has_all_nodes_ = item == nullptr;
    if (has_all_nodes_ || !write_node(item->role, item->key, budget)) return;
    walker_.pop_item();
    position_.reset();
    ++node_count_;
  }

  // Returns a chunk with the next bytes of the oversized `chunk_`.
  std::string take_part() {
    const std::string bytes = chunk_.take_bytes(kMaxChunkBytes);
    record_work(compute_byte_cost(bytes.size()));
    std::string part;
    ByteWriter writer(part);
    encode_value(writer, chunk_.get_size() == 0 ? CheckpointTag::kLastPart : CheckpointTag::kPart);
    writer.write_string(bytes);
    return part;
  }

  static Epoch get_retained_epoch(const Partition& partition, Epoch epoch) {
    return partition.get_snapshot(epoch)->get_epoch();
  }

  void write_tag(CheckpointTag tag) { encode_value(writer_, tag); }

  void write_header() {
    CheckpointHeader header{store_.id, state_.epoch, state_.timestamp, state_.digest.value,
                            *state_.catalog};
    for (const SplitNode& node : state_.catalog->split_nodes) {
      if (!store_.is_owner(node.key) && store_.is_fragment_ready(node.key, state_.end))
        ready_fragments_.push_back(node.key);
    }
    header.ready_fragments = ready_fragments_;
    write_tag(CheckpointTag::kHeader);
    encode_value(writer_, kCheckpointVersion);
    encode_value(writer_, header);
    write_tag(CheckpointTag::kDigestState);
    encode_value(writer_, CheckpointDigestState{state_.digest.version, state_.digest.ends_window});
  }

  void collect_properties(const NodeRecord& record, WorkBudget& budget) {
    ByteWriter writer = properties_.get_writer();
    if (record.undo.head < state_.end && !record.may_have_external_text()) {
      return writer.write_raw(record.get_properties());
    }
    store_.visit_properties(record, state_, budget, [&](const PropertyUpdate& stored) {
      if (write_property_head(writer, stored)) properties_.write_string(stored.value.text);
    });
  }

  // take_part charges the bytes beyond one chunk.
  void charge_output(std::size_t old_size, WorkBudget& budget) const {
    const std::size_t byte_count = std::min(chunk_.get_size() - old_size, kMaxChunkBytes);
    charge_work(budget, static_cast<WorkBudget>(byte_count) / kBytesPerUnit);
  }

  // Returns false if the budget ran out first.
  bool write_node(NodeRole role, const NodeKey& key, WorkBudget& budget) {
    charge_work(budget, 10);
    const NodeRecord* record = store_.find_node(role, key, state_);
    if (record == nullptr) return true;
    if (role == NodeRole::kFragment && !std::ranges::binary_search(ready_fragments_, key))
      return true;
    if (!position_) {
      collect_properties(*record, budget);
      write_tag(CheckpointTag::kNode);
      const std::size_t old_size = chunk_.get_size();
      encode_value(writer_,
                   CheckpointNode{role, key, record->get_id_text(), properties_.get_size()});
      chunk_.splice_buffer(properties_);
      charge_output(old_size, budget);
      position_.emplace();
      last_list_.reset();
    }
    while (position_->list_index < record->get_lists().size()) {
      const AdjacencyList& list = record->get_lists()[position_->list_index];
      const BlockSearchResult found = find_block(list.tree, position_->key, kMaxEdgeKey);
      const std::size_t old_size = chunk_.get_size();
      const bool is_block_done =
          found.block == nullptr || write_block(*record, list.get_key(), found, budget);
      charge_work(budget, 5);
      charge_output(old_size, budget);
      if (is_block_done) position_->advance_to(found.end_key);
      if (budget <= 0) return false;
    }
    return true;
  }

  // Returns false if there is none left.
  bool write_replicated_value(WorkBudget& budget) {
    const std::optional<ReplicatedCursor::Item> item = replicated_values_.read_item(budget);
    if (!item) return !replicated_values_.is_at_end();
    const std::size_t old_size = chunk_.get_size();
    write_tag(CheckpointTag::kReplicatedValue);
    writer_.write_fixed(item->key.low);
    writer_.write_varint(item->key.high);
    writer_.write_varint(item->key.label.value);
    if (write_property_head(writer_, item->update)) chunk_.write_string(item->update.value.text);
    charge_output(old_size, budget);
    return true;
  }

  // No checkpoint may contain the strings of an edge that has been removed.
  bool has_expired_text(const EdgeBlock& block, const RowLayout& layout) const {
    if (!layout.ttl || layout.text_columns.empty()) return false;
    const CellFilter filter = layout.make_ttl_filter(state_.timestamp);
    return block.compute_range(filter.column).min < filter.range.min;
  }

  void begin_block(const AdjacencyKey& list) {
    if (std::exchange(last_list_, list) != list) {
      write_tag(CheckpointTag::kList);
      encode_value(writer_, list);
    }
    write_tag(CheckpointTag::kBlock);
  }

  // Returns false if it wrote only the rows before the advanced position_->key.
  bool write_block(const NodeRecord& record, const AdjacencyKey& list,
                   const BlockSearchResult& found, WorkBudget& budget) {
    found.successor.prefetch_root();
    const EdgeBlock& block = *found.block;
    const Schema& schema = state_.catalog->schema;
    const EdgeScan scan{.node = record.key, .list = list, .includes_merge_copies = true};
    EdgeScanner scanner(store_, state_, record, scan);
    const RowLayout& layout = store_.layouts[list.edge_type.value];
    if (list.edge_type.value >= schema.edge_types.size()) return true;
    const std::size_t column_count =
        layout.first_property_column + schema.get_edge_type(list.edge_type).properties.size();
    if (block.get_column_count() <= column_count &&
        scanner.can_read_whole_block(block, position_->key) && !has_expired_text(block, layout)) {
      std::size_t row_count = scanner.find_end_index(block);
      if (row_count > 0 && is_defect_injected(Defect::kOmitCheckpointEdge)) --row_count;
      if (row_count == 0) return true;
      if (block.has_stale_base(row_count)) {
        rows_.reset_rows(block.get_column_count());
        block.append_rows_to(rows_);
        charge_work(budget, static_cast<WorkBudget>(row_count * block.get_column_count()) / 8);
        write_rows(list, row_count, budget);
        return true;
      }
      begin_block(list);
      code_writer_.collect_codes(list.edge_type, block, row_count, budget);
      block.write_block(row_count, writer_);
      return true;
    }
    rows_.reset_rows(column_count, layout.time_column);
    const bool is_done =
        scanner.scan_block(block, found.end_key, position_->key, budget, [&](const EdgeView& edge) {
          if (rows_.get_row_count() == kMaxBlockRowCount)
            write_rows(list, kMaxBlockRowCount, budget);
          add_row(edge.get_row());
          charge_work(budget, static_cast<WorkBudget>(column_count));
          return texts_.get_size() < kMaxBlockTextBytes;
        });
    if (rows_.get_row_count() > 0) write_rows(list, rows_.get_row_count(), budget);
    return is_done;
  }

  void add_row(const EdgeRowView& view) {
    const std::size_t index = rows_.get_row_count();
    rows_.insert_rows(index, 1);
    for (std::size_t column = 0; column < rows_.get_column_count(); ++column) {
      Cell cell = column == kInsertEpochColumn ? Cell{} : view.get_cell(column);
      if (!cell.is_null && view.layout->column_types[column] == ScalarType::kString &&
          is_text_address(cell.value)) {
        texts_.write_string(get_cell_text(std::exchange(cell.value, 0)));
      }
      rows_.set_cell(index, column, cell);
    }
  }

  // Writes the first `row_count` rows of `rows_`, and removes all.
  void write_rows(const AdjacencyKey& list, std::size_t row_count, WorkBudget& budget) {
    EdgeBlock* block = EdgeBlock::create_block(rows_, 0, row_count, scratch_arena_);
    begin_block(list);
    code_writer_.collect_codes(list.edge_type, *block, block->get_row_count(), budget);
    block->write_block(block->get_row_count(), writer_);
    chunk_.splice_buffer(texts_);
    EdgeBlock::free_block(block, scratch_arena_);
    rows_.reset_rows(rows_.get_column_count(), store_.layouts[list.edge_type.value].time_column);
  }

  static constexpr WorkBudget kBytesPerUnit = 20;
  static constexpr WorkBudget kMaxHashStepWork = 1000;
  // A block is divided after the row with which its strings reach this size.
  static constexpr std::size_t kMaxBlockTextBytes = 128 << 10;

  const bool is_section_;
  const Partition& partition_;
  const Store& store_;
  const EpochState state_;
  NodeWalker walker_;
  ReplicatedCursor replicated_values_;
  GraphHasher hasher_;
  CodeWriter code_writer_;
  std::vector<NodeKey> ready_fragments_;  // Sorted.
  std::optional<ListPosition> position_;  // Present once the current node's item is written.
  std::optional<AdjacencyKey> last_list_;
  std::uint64_t node_count_ = 0;
  bool has_header_ = false;
  bool has_hash_ = false;
  bool has_all_nodes_ = false;
  bool has_end_ = false;
  bool is_oversized_ = false;  // `chunk_` is returned in parts.
  RopeBuffer chunk_;
  ByteWriter writer_ = chunk_.get_writer();
  RopeBuffer properties_;
  RopeBuffer texts_;
  RowBuffer rows_;
  Arena scratch_arena_;
};

CheckpointWriter::CheckpointWriter(const Partition& partition, Epoch epoch,
                                   std::optional<CheckpointSection> section)
    : implementation_(std::make_unique<Implementation>(
          partition, epoch, section.has_value(),
          get_hash_range(section.value_or(CheckpointSection())))) {}

CheckpointWriter::~CheckpointWriter() = default;

bool CheckpointWriter::is_done() const { return implementation_->is_done(); }

std::string CheckpointWriter::write_chunk(WorkBudget budget) {
  return implementation_->write_chunk(budget);
}

}  // namespace epochgraph
