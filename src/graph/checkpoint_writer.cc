#include <algorithm>
#include <optional>

#include "base/codec.h"
#include "graph/checkpoint.h"
#include "graph/checkpoint_format.h"
#include "graph/edge_scanner.h"
#include "graph/partition_components.h"

namespace epochgraph {

using namespace graph_internal;

class CheckpointWriter::Implementation {
 public:
  Implementation(const Partition& partition, Epoch epoch)
      : partition_(partition),
        store_(partition.components_->store),
        state_(*std::ranges::lower_bound(store_.epochs, get_retained_epoch(partition, epoch), {},
                                         &EpochState::epoch)),
        walker_(store_, kNodeRoles) {}

  bool is_done() const { return is_done_; }

  std::string write_chunk(WorkBudget budget) {
    get_retained_epoch(partition_, state_.epoch);
    GRAPH_CHECK(!is_done_, "checkpoint of epoch {} is complete", state_.epoch);
    chunk_.clear();
    if (!std::exchange(has_header_, true)) write_header();
    do {
      const NodeWalker::Item* item = walker_.peek_item(budget);
      if (item == nullptr) {
        write_tag(CheckpointTag::kEnd);
        is_done_ = true;
      } else if (write_node(item->role, item->key, budget)) {
        walker_.pop_item();
        position_.reset();
      }
    } while (!is_done_ && budget > 0);
    if (chunk_.empty()) write_tag(CheckpointTag::kPadding);
    return chunk_;
  }

 private:
  static Epoch get_retained_epoch(const Partition& partition, Epoch epoch) {
    return partition.get_snapshot(epoch)->get_epoch();
  }

  void write_tag(CheckpointTag tag) { encode_value(writer_, tag); }

  bool is_fragment_included(const NodeKey& key) const {
    return state_.catalog->find_split_node(key) != nullptr &&
           store_.is_fragment_ready(key, state_.end);
  }

  void write_header() {
    CheckpointHeader header{store_.id, state_.epoch, state_.timestamp, state_.digest,
                            *state_.catalog};
    for (const auto& [key, ready_position] : store_.fragment_ready_positions) {
      if (is_fragment_included(key)) ready_fragments_.push_back(key);
    }
    header.ready_fragments = ready_fragments_;
    write_tag(CheckpointTag::kHeader);
    encode_value(writer_, kCheckpointVersion);
    encode_value(writer_, header);
  }

  std::string_view get_properties(NodeRole role, const NodeRecord& record) {
    if (role == NodeRole::kOwned && record.undo_head < state_.end) return record.get_properties();
    properties_.clear();
    ByteWriter writer(properties_);
    const LabelId label = record.key.label;
    const std::size_t count = state_.catalog->schema.get_label(label).properties.size();
    for (PropertyId property; property.value < count; ++property) {
      if (role == NodeRole::kRemote && !state_.catalog->is_replicated(label, property)) continue;
      const Scalar value = record.get_property(property, store_.log, state_.end);
      if (!value.is_null()) write_property(writer, {property, value});
    }
    return properties_;
  }

  // Returns false if the budget ran out first.
  bool write_node(NodeRole role, const NodeKey& key, WorkBudget& budget) {
    budget -= 10;
    const NodeRecord* record = store_.find_node(role, key, state_);
    if (record == nullptr) return true;
    if (role == NodeRole::kFragment && !std::ranges::binary_search(ready_fragments_, key))
      return true;
    if (!position_) {
      const CheckpointNode node{role, key, record->get_id_text(), get_properties(role, *record)};
      if (role == NodeRole::kRemote && node.properties.empty()) return true;
      write_tag(CheckpointTag::kNode);
      encode_value(writer_, node);
      budget -= std::ssize(node.properties) / kBytesPerUnit;
      position_.emplace();
      last_list_.reset();
    }
    while (position_->list_index < record->get_lists().size()) {
      const AdjacencyList& list = record->get_lists()[position_->list_index];
      const BlockSearchResult found = find_block(list.tree, position_->key, kMaxEdgeKey);
      const std::size_t old_size = chunk_.size();
      if (found.block != nullptr) write_block(*record, list.get_key(), *found.block, budget);
      budget -= 5 + static_cast<WorkBudget>(chunk_.size() - old_size) / kBytesPerUnit;
      position_->advance_to(found.end_key);
      if (budget <= 0) return false;
    }
    return true;
  }

  void begin_block(const AdjacencyKey& list) {
    if (std::exchange(last_list_, list) != list) {
      write_tag(CheckpointTag::kList);
      encode_value(writer_, list);
    }
    write_tag(CheckpointTag::kBlock);
  }

  void write_block(const NodeRecord& record, const AdjacencyKey& list, const EdgeBlock& block,
                   WorkBudget& budget) {
    const Schema& schema = state_.catalog->schema;
    const EdgeScan scan{record.key, list};
    EdgeScanner scanner(store_, state_, record, scan);
    const RowLayout& layout = store_.layouts[list.edge_type.value];
    if (list.edge_type.value >= schema.edge_types.size()) return;
    const std::size_t column_count =
        layout.first_property_column + schema.get_edge_type(list.edge_type).properties.size();
    if (layout.text_columns.empty() && block.get_row_count() > 0 &&
        block.get_column_count() <= column_count && position_->key <= block.get_key(0) &&
        scanner.is_block_current(block)) {
      const std::size_t row_count = scanner.find_end_index(block);
      if (row_count == 0) return;
      begin_block(list);
      return block.write_block(row_count, writer_);
    }
    rows_.reset_rows(column_count);
    EdgeKey position = position_->key;
    scanner.scan_block(block, position, budget, [&](const EdgeView& edge) {
      if (rows_.get_row_count() == kMaxBlockRowCount) write_rows(list);
      add_row(edge.get_row());
      budget -= static_cast<WorkBudget>(column_count);
      return true;
    });
    if (rows_.get_row_count() > 0) write_rows(list);
  }

  void add_row(const EdgeRowView& view) {
    const std::size_t index = rows_.get_row_count();
    rows_.insert_rows(index, 1);
    for (std::size_t column = 0; column < rows_.get_column_count(); ++column) {
      Cell cell = column == kInsertEpochColumn ? Cell{} : view.get_cell(column);
      if (!cell.is_null && view.layout->column_types[column] == ScalarType::kString) {
        ByteWriter(texts_).write_string(get_cell_text(std::exchange(cell.value, 0)));
      }
      rows_.set_cell(index, column, cell);
    }
  }

  void write_rows(const AdjacencyKey& list) {
    EdgeBlock* block = EdgeBlock::create_block(rows_, 0, rows_.get_row_count(), scratch_arena_);
    begin_block(list);
    block->write_block(block->get_row_count(), writer_);
    writer_.write_raw(texts_);
    EdgeBlock::free_block(block, scratch_arena_);
    rows_.reset_rows(rows_.get_column_count());
    texts_.clear();
  }

  static constexpr WorkBudget kBytesPerUnit = 20;

  const Partition& partition_;
  const Store& store_;
  const EpochState state_;
  NodeWalker walker_;
  std::vector<NodeKey> ready_fragments_;  // Sorted.
  std::optional<ListPosition> position_;  // Present once the current node's item is written.
  std::optional<AdjacencyKey> last_list_;
  bool has_header_ = false;
  bool is_done_ = false;
  std::string chunk_;
  ByteWriter writer_{chunk_};
  std::string properties_;
  std::string texts_;
  RowBuffer rows_;
  Arena scratch_arena_;
};

CheckpointWriter::CheckpointWriter(const Partition& partition, Epoch epoch)
    : implementation_(std::make_unique<Implementation>(partition, epoch)) {}

CheckpointWriter::~CheckpointWriter() = default;

bool CheckpointWriter::is_done() const { return implementation_->is_done(); }

std::string CheckpointWriter::write_chunk(WorkBudget budget) {
  return implementation_->write_chunk(budget);
}

}  // namespace epochgraph
