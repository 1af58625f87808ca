#include "graph/maintenance/graph_hasher.h"

#include <optional>

#include "base/hash.h"
#include "graph/adjacency/edge_scanner.h"

namespace epochgraph {

using namespace graph_internal;

namespace {

// An element's hash is mix_bits of the sum of these terms over its non-null fields.
std::uint64_t hash_field(std::uint64_t field, std::uint64_t bits) {
  const __uint128_t product =
      __uint128_t{bits + (field + 1) * kGoldenRatioBits} * 0xbf58476d1ce4e5b9;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}

std::uint64_t hash_text(std::string_view text, WorkBudget& budget) {
  charge_work(budget, 1 + compute_byte_cost(text.size()));
  return hash_string(text);
}

std::uint64_t hash_key(const NodeKey& key) { return mix_bits(key.get_hash() + key.high); }

std::uint64_t hash_property(const PropertyUpdate& stored, WorkBudget& budget) {
  const Scalar& value = stored.value;
  return hash_field(stored.property.value, value.type == ScalarType::kString
                                               ? hash_text(value.text, budget)
                                               : static_cast<std::uint64_t>(value.bits));
}

// Replicas purge the cells of dropped properties at different times.
std::vector<std::size_t> list_hashed_columns(const EdgeTypeDefinition& type,
                                             const RowLayout& layout) {
  std::vector<std::size_t> columns;
  for (std::size_t column = 0; column < layout.first_property_column; ++column) {
    if (column != kInsertEpochColumn) columns.push_back(column);
  }
  for (PropertyId property; property.value < type.properties.size(); ++property) {
    if (!type.properties[property.value].is_dropped) columns.push_back(layout.get_column(property));
  }
  return columns;
}

static_assert(GraphSample::kShardBits <= ReplicatedColumn::kShardBits);

// With the round's bits reversed, consecutive rounds start in different halves of every range.
NodeHashRange get_first_shard(std::uint64_t round) {
  std::uint64_t first = 0;
  for (int bit = 0; bit < GraphSample::kShardBits; ++bit) first |= (round >> bit & 1) << (63 - bit);
  return {first, first | ~std::uint64_t{0} >> GraphSample::kShardBits};
}

}  // namespace

class GraphHasher::Implementation {
 public:
  Implementation(const Snapshot& snapshot, NodeHashRange range, std::uint64_t min_element_count)
      : store_(*snapshot.store_),
        state_(*snapshot.state_),
        min_element_count_(min_element_count),
        range_(range),
        walker_(store_, kNodeRoles, range),
        replicated_values_(store_.replicated, *state_.catalog, state_.epoch,
                           /*verifies_lookups=*/true) {
    replicated_values_.select_hashes(range.first, range.last);
    const std::vector<EdgeTypeDefinition>& types = state_.catalog->schema.edge_types;
    for (std::size_t type = 0; type < types.size(); ++type)
      hashed_columns_.push_back(list_hashed_columns(types[type], store_.layouts[type]));
  }

  std::uint64_t get_hash() const { return hash_; }
  std::uint64_t get_node_count() const { return node_count_; }

  bool run_step(WorkBudget& budget) {
    do {
      const NodeWalker::Item* item = walker_.peek_item(budget);
      if (item == nullptr) {
        if (!hash_replicated_value(budget) && !double_range()) return true;
      } else if (hash_node(item->role, item->key, budget)) {
        walker_.pop_item();
        position_.reset();
        ++node_count_;
      }
    } while (budget > 0);
    return false;
  }

 private:
  // Returns false if the sample is complete.
  bool double_range() {
    const std::uint64_t size = range_.last - range_.first + 1;  // 0 for all hashes.
    if (size == 0 || element_count_ >= min_element_count_) return false;
    walker_ = NodeWalker(store_, kNodeRoles, {range_.first ^ size, range_.last ^ size});
    replicated_values_.select_hashes(range_.first ^ size, range_.last ^ size);
    range_ = {range_.first & ~size, range_.last | size};
    return true;
  }

  void add_element(std::uint64_t field_sum) {
    hash_ += mix_bits(field_sum);
    ++element_count_;
  }

  // Returns false if the budget ran out first.
  bool hash_node(NodeRole role, const NodeKey& key, WorkBudget& budget) {
    charge_work(budget, 10);
    const NodeRecord* record = store_.find_node(role, key, state_);
    if (record == nullptr) return true;
    if (role == NodeRole::kFragment && (store_.is_owner(key) || !state_.catalog->is_split(key) ||
                                        !store_.is_fragment_ready(key, state_.end))) {
      return true;
    }
    if (!position_) {
      position_.emplace();
      if (role == NodeRole::kOwned) hash_properties(*record, budget);
    }
    while (position_->list_index < record->get_lists().size()) {
      hash_block(*record, record->get_lists()[position_->list_index], budget);
      if (budget <= 0) return false;
    }
    return true;
  }

  void hash_properties(const NodeRecord& record, WorkBudget& budget) {
    std::uint64_t sum = hash_key(record.key) + hash_text(record.get_id_text(), budget);
    store_.visit_properties(record, state_, budget, [&](const PropertyUpdate& stored) {
      sum += hash_property(stored, budget);
    });
    add_element(sum);
  }

  // Returns false if there is none left.
  bool hash_replicated_value(WorkBudget& budget) {
    const std::optional<ReplicatedCursor::Item> item = replicated_values_.read_item(budget);
    if (item) add_element(hash_key(item->key) + hash_property(item->update, budget));
    return item.has_value() || !replicated_values_.is_at_end();
  }

  // Hashes rows of the block at `position_`, and advances it.
  void hash_block(const NodeRecord& record, const AdjacencyList& list, WorkBudget& budget) {
    charge_work(budget, 5);
    const EdgeTypeId edge_type = list.get_key().edge_type;
    if (edge_type.value >= hashed_columns_.size()) return position_->advance_to(kMaxEdgeKey);
    const BlockSearchResult found = find_block(list.tree, position_->key, kMaxEdgeKey);
    if (found.block == nullptr) return position_->advance_to(found.end_key);
    found.successor.prefetch_root();
    const EdgeScan scan{.node = record.key, .list = list.get_key(), .includes_merge_copies = true};
    EdgeScanner scanner(store_, state_, record, scan);
    const RowLayout& layout = store_.layouts[edge_type.value];
    const std::uint64_t list_hash = mix_bits(hash_key(record.key) + list.packed_key);
    const auto hash_edge = [&](const EdgeView& edge) {
      add_element(list_hash + sum_row_fields(edge.get_row(), edge_type, budget));
      // Only strings make the cost of a block unbounded.
      return budget > 0 || layout.text_columns.empty();
    };
    if (scanner.can_read_whole_block(*found.block, position_->key)) {
      hash_current_rows(*found.block, scanner.find_end_index(*found.block), edge_type, list_hash,
                        budget);
    } else if (!scanner.scan_block(*found.block, found.end_key, position_->key, budget,
                                   hash_edge)) {
      return;
    }
    position_->advance_to(found.end_key);
  }

  std::uint64_t sum_row_fields(const EdgeRowView& row, EdgeTypeId edge_type,
                               WorkBudget& budget) const {
    const std::vector<ScalarType>& types = row.layout->column_types;
    charge_work(budget, std::ssize(types) / 2);
    std::uint64_t sum = 0;
    for (const std::size_t column : hashed_columns_[edge_type.value]) {
      const Cell cell = row.get_cell(column);
      if (cell.is_null) continue;
      sum += hash_field(column, types[column] == ScalarType::kString
                                    ? row.layout->text_coder->hash_text(column, cell.value, budget)
                                    : static_cast<std::uint64_t>(cell.value));
    }
    return sum;
  }

  // Equals sum_row_fields for each unexpired one of the first `row_count` rows, column by column.
  void hash_current_rows(const EdgeBlock& block, std::size_t row_count, EdgeTypeId edge_type,
                         std::uint64_t list_hash, WorkBudget& budget) {
    charge_work(budget, static_cast<WorkBudget>(row_count * block.get_column_count()) / 8);
    std::array<std::uint64_t, kMaxBlockRowCount> sums;
    std::fill_n(sums.begin(), row_count, list_hash);
    const RowLayout& layout = store_.layouts[edge_type.value];
    for (const std::size_t column : hashed_columns_[edge_type.value]) {
      if (column >= block.get_column_count()) break;
      if (layout.column_types[column] == ScalarType::kString) {
        block.visit_values(column, row_count, [&](std::size_t index, std::int64_t value) {
          sums[index] += hash_field(column, layout.text_coder->hash_text(column, value, budget));
        });
        continue;
      }
      block.visit_values(column, row_count, [&](std::size_t index, std::int64_t value) {
        sums[index] += hash_field(column, static_cast<std::uint64_t>(value));
      });
    }
    RowSelection selection(0, row_count);
    if (const auto filter = store_.make_ttl_filter(edge_type, state_))
      block.filter_rows(*filter, selection);
    for (const std::uint8_t index : selection.get_indexes()) add_element(sums[index]);
  }

  const Store& store_;
  const EpochState state_;
  const std::uint64_t min_element_count_;
  NodeHashRange range_;                                   // Includes that of `walker_`.
  std::vector<std::vector<std::size_t>> hashed_columns_;  // Indexed by EdgeTypeId.
  NodeWalker walker_;
  ReplicatedCursor replicated_values_;
  std::optional<ListPosition> position_;  // Present once the current node's properties are hashed.
  std::uint64_t hash_ = 0;
  std::uint64_t element_count_ = 0;
  std::uint64_t node_count_ = 0;
};

GraphHasher::GraphHasher(const Snapshot& snapshot)
    : implementation_(std::make_unique<Implementation>(snapshot, NodeHashRange(), 0)) {}

GraphHasher::GraphHasher(const Snapshot& snapshot, const GraphSample& sample)
    : implementation_(std::make_unique<Implementation>(snapshot, get_first_shard(sample.round),
                                                       sample.min_element_count)) {}

GraphHasher::GraphHasher(const Snapshot& snapshot, std::uint64_t first_hash,
                         std::uint64_t last_hash)
    : implementation_(
          std::make_unique<Implementation>(snapshot, NodeHashRange{first_hash, last_hash}, 0)) {}

GraphHasher::~GraphHasher() = default;

bool GraphHasher::run_step(WorkBudget& budget) { return implementation_->run_step(budget); }

std::uint64_t GraphHasher::get_hash() const { return implementation_->get_hash(); }

std::uint64_t GraphHasher::get_node_count() const { return implementation_->get_node_count(); }

}  // namespace epochgraph
