#include "query/subrequest/graph_reader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "query/execution/graph_values.h"
#include "query/subrequest/batch_appender.h"
#include "query/subrequest/scan_prefilter.h"
#include "query/subrequest/stage_folder.h"
#include "query/subrequest/value_ranges.h"

namespace epochgraph {
namespace {

using Kind = FieldAccess::Kind;

// A scan with a PushedSortKey pauses after this many rows, to resume with a tighter bound.
constexpr int kRowsPerSortBound = 32;
// It also pauses at the first row after this much work, which is several blocks.
constexpr WorkBudget kWorkPerSortBound = 256;

Value read_scalar_field(const EdgeView& edge, const FieldAccess& field) {
  return Value::from_scalar(field.kind == Kind::kId ? edge.get_id()
                                                    : edge.get_property(field.property));
}

// Limits the strings that one row copies from one element, which happens in one step.
class RowSizeLimit {
 public:
  explicit RowSizeLimit(const QuerySettings& settings) : max_bytes_(settings.max_row_bytes) {}

  void add_value(const Value& value) {
    if (!value.is_string()) return;
    byte_count_ += std::ssize(value.get_string());
    if (byte_count_ <= max_bytes_) return;
    throw_error(ErrorCode::kLimitExceeded,
                "one row reads more than max_row_bytes ({}) from a node or an edge; read fewer of "
                "its properties in one query",
                max_bytes_);
  }

 private:
  const std::int64_t max_bytes_;
  std::int64_t byte_count_ = 0;
};

template <typename View>
std::vector<Value> read_properties(const View& element,
                                   const std::vector<PropertyDefinition>& definitions,
                                   const QuerySettings& settings) {
  RowSizeLimit size_limit(settings);
  std::vector<Value> properties;
  properties.reserve(definitions.size());
  for (PropertyId id; id.value < definitions.size(); ++id) {
    properties.push_back(
        definitions[id.value].is_hidden() ? Value() : Value::from_scalar(element.get_property(id)));
    size_limit.add_value(properties.back());
  }
  return properties;
}

}  // namespace

const LoadNodeOperator::LabelAccess* find_label_access(const LoadNodeOperator& load,
                                                       LabelId label) {
  const auto position =
      std::ranges::lower_bound(load.labels, label, {}, &LoadNodeOperator::LabelAccess::label);
  return position != load.labels.end() && position->label == label ? &*position : nullptr;
}

GraphReader::GraphReader(ExecutionContext& context, Frame& frame, Evaluator& evaluator)
    : context_(context),
      frame_(frame),
      evaluator_(evaluator),
      folder_(std::make_unique<StageFolder>(*this)) {}

GraphReader::~GraphReader() = default;

void GraphReader::evaluate_bounds(const std::vector<RangePredicate>& ranges,
                                  std::vector<Value>& bounds) {
  bounds.resize(ranges.size());
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    bounds[index] = evaluator_.evaluate_root(ranges[index].bound);
  }
}

// For <> and IN.
Narrowing GraphReader::add_string_set(const FieldAccess& field, BinaryOperator comparison,
                                      std::size_t range_index) {
  const Value& bound = bounds_[range_index];
  if (bound.is_null()) return Narrowing::kEmpty;
  const bool is_list = comparison == BinaryOperator::kIn;
  if (field.kind != Kind::kProperty || field.type != ScalarType::kString ||
      (is_list ? !is_short_list(bound) : !bound.is_string())) {
    return Narrowing::kInexact;
  }
  string_sets_.resize(bounds_.size());
  std::vector<Scalar>& strings = string_sets_[range_index];
  strings.clear();
  for (const Value& value : is_list ? bound.get_elements() : std::span(&bound, 1)) {
    if (value.is_string()) strings.push_back(Scalar::make_string(value.get_string()));
  }
  if (strings.empty()) return Narrowing::kEmpty;
  filters_.push_back({.property = field.property, .values = strings, .excludes_values = !is_list});
  return Narrowing::kExact;
}

// Returns false if no edge of the list can satisfy the operator's ranges.
bool GraphReader::prepare_filters(const ExpandOperator& expand, const AdjacencyAccess& list) {
  if (prepared_list_ == &list) return true;
  prepared_list_ = nullptr;
  evaluate_bounds(expand.ranges, bounds_);
  edge_id_range_ = {};
  filters_.clear();
  residual_ranges_.clear();
  for (std::size_t index = 0; index < expand.ranges.size(); ++index) {
    const FieldAccess& field = list.range_fields[index];
    if (field.kind == Kind::kAbsent) return false;
    if (field.kind == Kind::kUnused || field.kind == Kind::kIsSoleMatch) continue;
    const BinaryOperator comparison = expand.ranges[index].comparison;
    if (field.kind == Kind::kTypeName) {
      const Value name =
          Value::make_string(context_.get_schema().get_edge_type(list.key.edge_type).name);
      if (convert_to_truth(apply_operator(comparison, name, bounds_[index])) != true) return false;
      continue;
    }
    Narrowing narrowing = Narrowing::kInexact;
    if (comparison == BinaryOperator::kNotEqual || comparison == BinaryOperator::kIn) {
      narrowing = add_string_set(field, comparison, index);
    } else {
      narrowing =
          narrow_range(field.kind == Kind::kProperty ? find_or_add_range(filters_, field.property)
                                                     : edge_id_range_,
                       field.type, comparison, bounds_[index]);
    }
    if (narrowing == Narrowing::kEmpty) return false;
    if (narrowing == Narrowing::kInexact && !expand.ranges[index].is_tested_later) {
      residual_ranges_.push_back({&field, comparison, &bounds_[index]});
    }
  }
  if (expand.has_global_ranges && !expand.sort_key) prepared_list_ = &list;
  return true;
}

// Reduces the row's earlier edges to those that are in the scanned list: usually none or one.
void GraphReader::prepare_exclusions(const ExpandOperator& expand, const EdgeScan& scan) {
  excluded_edges_.clear();
  const bool is_outgoing = scan.list.direction == EdgeDirection::kOutgoing;
  skips_self_loop_ =
      expand.is_undirected && !is_outgoing && scan.list.neighbor_label == scan.node.label;
  const auto exclude_edge = [&](std::int64_t type, const Value& from, const Value& to,
                                const Value& id) {
    if (type != scan.list.edge_type.value || !from.is_node() || !to.is_node()) return;
    if ((is_outgoing ? from : to).get_node_key() != scan.node) return;
    excluded_edges_.push_back({(is_outgoing ? to : from).get_node_key(), id});
  };
  for (const EdgeIdentity& edge : expand.excluded_edges) {
    const std::int64_t orientation =
        edge.orientation == kNoSlot ? edge.fixed_orientation : frame_[edge.orientation].get_int();
    const bool points_right = orientation % 2 == 1;
    exclude_edge(orientation / 2, frame_[points_right ? edge.left : edge.right],
                 frame_[points_right ? edge.right : edge.left],
                 edge.id == kNoSlot ? Value() : frame_[edge.id]);
  }
  for (const Slot slot : expand.excluded_values) {
    const Value& edges = frame_[slot];
    for (const Value& edge : edges.is_list() ? edges.get_elements() : std::span(&edges, 1)) {
      if (!edge.is_edge()) continue;
      const EdgeData& data = edge.get_edge();
      exclude_edge(data.type.value, data.from, data.to, data.id);
    }
  }
}

bool GraphReader::is_rejected(const EdgeView& edge, const NodeKey& neighbor) const {
  if (skips_self_loop_ && neighbor == edge_scan_.node) return true;
  for (const ExcludedEdge& excluded : excluded_edges_) {
    if (excluded.neighbor == neighbor &&
        are_equivalent(excluded.id, Value::from_scalar(edge.get_id()))) {
      return true;
    }
  }
  return !std::ranges::all_of(residual_ranges_,
                              [&](const ResidualRange& range) { return range.accepts_edge(edge); });
}

bool GraphReader::ResidualRange::accepts_edge(const EdgeView& edge) const {
  return convert_to_truth(apply_operator(comparison, read_scalar_field(edge, *field), *bound)) ==
         true;
}

Value GraphReader::read_edge_field(const ExpandOperator& expand, const EdgeScan& scan,
                                   const EdgeView& edge, const FieldAccess& field) const {
  if (field.kind == Kind::kProperty || field.kind == Kind::kId) {
    return read_scalar_field(edge, field);
  }
  if (field.kind == Kind::kAbsent) return {};
  if (field.kind == Kind::kIsSoleMatch) return Value::make_bool(has_sole_match_);
  if (field.kind == Kind::kNeighbor) return Value::make_node(edge.get_neighbor());
  const EdgeTypeId type = scan.list.edge_type;
  const bool is_outgoing = scan.list.direction == EdgeDirection::kOutgoing;
  if (field.kind == Kind::kOrientation) {
    return Value::make_int(encode_orientation(type, is_outgoing != expand.is_reversed));
  }
  EdgeData data{type,
                Value::make_node(scan.node),
                Value::make_node(edge.get_neighbor()),
                Value::from_scalar(edge.get_id()),
                {}};
  if (!is_outgoing) std::swap(data.from, data.to);
  if (field.kind == Kind::kElement) {
    data.properties = read_properties(edge, context_.get_schema().get_edge_type(type).properties,
                                      context_.settings);
  }
  return Value::make_edge(std::move(data));
}

void GraphReader::load_edge_fields(const ExpandOperator& expand, const AdjacencyAccess& list,
                                   const EdgeScan& scan, const EdgeView& edge) {
  RowSizeLimit size_limit(context_.settings);
  for (std::size_t index = 0; index < expand.loads.size(); ++index) {
    Value& value = frame_[expand.loads[index].slot];
    value = read_edge_field(expand, scan, edge, list.load_fields[index]);
    size_limit.add_value(value);
    charge_copy(value);
  }
}

// Returns true if the list is exhausted.
bool GraphReader::scan_list(const ExpandOperator& expand, const AdjacencyAccess& list,
                            EdgeScan& scan, const Snapshot& snapshot, ScanCursor& cursor,
                            const BatchTarget& target, RowVisitor visitor) {
  const bool may_reject = may_reject_edges();
  scan.batch = nullptr;
  int row_count = 0;
  bool is_suspended = false;
  const WorkBudget initial_budget = std::max<WorkBudget>(context_.budget, 1);
  WorkBudget budget = initial_budget;
  std::size_t prefetched_count = 0;
  const auto visit_edge = [&](const EdgeView& edge) {
    if (expand.target == replicated_node_slot_ && prefetched_count == 0)
      prefetched_count = snapshot.prefetch_replicated_property(edge, replicated_property_);
    if (prefetched_count > 0) --prefetched_count;
    ++context_.edge_count;
    const NodeKey neighbor = edge.get_neighbor();
    if (may_reject && is_rejected(edge, neighbor)) return true;
    if (!expand.is_target_bound) frame_[expand.target] = Value::make_node(neighbor);
    load_edge_fields(expand, list, scan, edge);
    is_suspended =
        !visitor(kPlainRow) ||
        (expand.sort_key && (++row_count == context_.settings.scale_threshold(kRowsPerSortBound) ||
                             initial_budget - budget >= kWorkPerSortBound));
    return !is_suspended;
  };
  BatchAppender appender(*this, expand, list, target);
  snapshot.scan_edges(scan, cursor, budget, visit_edge,
                      target.batch != nullptr ? &appender : nullptr);
  context_.deduct_recorded_work(initial_budget - budget - appender.get_withheld_budget());
  context_.charge_work(kSeekCost);
  return !is_suspended && cursor.is_done();
}

bool GraphReader::expand_edges(const ExpandOperator& expand, const Snapshot& snapshot,
                               OperatorCursor& cursor, const SortBound& sort_bound,
                               const BatchTarget& target, RowVisitor visitor) {
  GRAPH_CHECK(!is_expanding_, "an expansion of slot {} interrupts another", expand.source);
  is_expanding_ = true;
  const absl::Cleanup end_expansion = [&] { is_expanding_ = false; };
  EdgeScan& scan = edge_scan_;
  scan.time_offset_ms = context_.time_offset_ms;
  scan.node = frame_[expand.source].get_node_key();
  scan.neighbor.reset();
  if (expand.is_target_bound) {
    if (!frame_[expand.target].is_node()) return true;
    scan.neighbor = frame_[expand.target].get_node_key();
  }
  if (expand.required_neighbor) {
    const Value neighbor = evaluator_.evaluate_root(*expand.required_neighbor);
    if (neighbor.is_node()) scan.neighbor = neighbor.get_node_key();
  }
  bool has_scanned_list = false;
  for (; cursor.index < expand.lists.size(); cursor.restart_at(cursor.index + 1)) {
    const AdjacencyAccess& list = expand.lists[cursor.index];
    if (list.source_label != scan.node.label) continue;
    if (scan.neighbor && scan.neighbor->label != list.key.neighbor_label) continue;
    if (std::exchange(has_scanned_list, true) &&
        (context_.budget <= 0 ||
         (target.batch != nullptr && target.batch->get_row_count() >= target.pause_row_count))) {
      return false;
    }
    scan.list = list.key;
    if (!prepare_filters(expand, list)) continue;
    scan.edge_id = edge_id_range_;
    scan.tie_filter = nullptr;
    scan.is_descending = false;
    if (expand.sort_key)
      prepare_sorted_scan(*expand.sort_key, list, sort_bound, snapshot, cursor.scan);
    scan.filters = filters_;
    prepare_exclusions(expand, scan);
    if (!expand.loads.empty() && expand.loads.back().kind == Kind::kIsSoleMatch)
      has_sole_match_ = has_sole_match(scan, snapshot);
    if (!context_.expanded_list) context_.expanded_list = list.key;
    scan.folder = &expand == folded_expansion_ && !list.counts_neighbors ? folder_.get() : nullptr;
    if (scan.folder != nullptr) folder_->start(expand, list);
    if (expand.counts_edges
            ? !count_list(expand, list, scan, snapshot, cursor.scan, visitor)
            : !scan_list(expand, list, scan, snapshot, cursor.scan, target, visitor)) {
      return false;
    }
    if (expand.sort_key && has_next_pass(cursor.scan)) return false;
  }
  return true;
}

// Returns nullopt if no node of `label` can satisfy the operator's ranges.
std::optional<PropertyFilter> GraphReader::prepare_index_filter(const ScanNodesOperator& scan,
                                                                LabelId label) {
  const auto& properties = context_.get_schema().get_label(label).properties;
  const std::optional<PropertyId> property = find_property(properties, *scan.index_property);
  if (!property) return std::nullopt;
  PropertyFilter filter{*property, {}};
  for (std::size_t index = 0; index < scan.ranges.size(); ++index) {
    if (narrow_range(filter.range, properties[property->value].type, scan.ranges[index].comparison,
                     index_bounds_[index], index_prefix_end_) == Narrowing::kEmpty) {
      return std::nullopt;
    }
  }
  return filter;
}

bool GraphReader::scan_nodes(const ScanNodesOperator& scan, const Snapshot& snapshot,
                             OperatorCursor& cursor, const Value& sort_bound, RowVisitor visitor) {
  const absl::Cleanup forget_node = [&] { visited_node_ = nullptr; };
  bool is_suspended = false;
  int row_count = 0;
  // An index yields the best rows first, so its first bound is final.
  const int rows_per_bound = context_.settings.scale_threshold(
      scan.index_property && sort_bound.is_null() ? kRowsPerSortBound / 3 : kRowsPerSortBound);
  const auto visit_node = [&](const NodeView& node) {
    ++context_.node_count;
    frame_[scan.node] = Value::make_node(node.get_key());
    visited_node_ = &node;
    is_suspended = !visitor(kPlainRow) || (scan.sort_key && ++row_count == rows_per_bound);
    prefetched_list_ = std::exchange(context_.expanded_list, std::nullopt);
    return !is_suspended;
  };
  evaluate_bounds(scan.ranges, index_bounds_);
  for (; cursor.index < scan.labels.size(); ++cursor.index, cursor.scan = {}) {
    if (cursor.scan.is_done()) continue;
    const LabelId label = scan.labels[cursor.index];
    const WorkBudget initial_budget = std::max<WorkBudget>(context_.budget, 1);
    WorkBudget budget = initial_budget;
    if (!scan.index_property) {
      const PreparedPrefilter prefilter(scan, context_.get_schema(), label, frame_, sort_bound);
      snapshot.scan_nodes(label, cursor.scan, budget, visit_node, &prefetched_list_,
                          prefilter.get_filter());
    } else if (std::optional<PropertyFilter> filter = prepare_index_filter(scan, label)) {
      if (!snapshot.can_scan_index(label, filter->property, cursor.scan)) {
        throw_error(ErrorCode::kUnavailable,
                    "this replica has not built the index of {} at epoch {}", *scan.index_property,
                    snapshot.get_epoch());
      }
      IndexOrder order = IndexOrder::kAny;
      if (scan.sort_key) {
        const bool is_descending = scan.sort_key->is_descending;
        order = is_descending ? IndexOrder::kDescending : IndexOrder::kAscending;
        const ScalarType type =
            context_.get_schema().get_label(label).properties[filter->property.value].type;
        narrow_to_sort_bound(filter->range, type, is_descending, sort_bound);
      }
      // A scan that stays in the index, as most do, needs no prefilter.
      std::optional<PreparedPrefilter> prefilter;
      const auto get_prefilter = [&] {
        return prefilter.emplace(scan, context_.get_schema(), label, frame_, sort_bound)
            .get_filter();
      };
      snapshot.scan_index(label, *filter, cursor.scan, budget, visit_node, order, get_prefilter);
    } else {
      continue;
    }
    context_.deduct_recorded_work(initial_budget - budget);
    context_.charge_work(kSeekCost);
    if (is_suspended || !cursor.scan.is_done()) return false;
  }
  return true;
}

Value GraphReader::read_whole_node(const NodeView& node) const {
  const LabelDefinition& label = context_.get_schema().get_label(node.get_key().label);
  return Value::make_node(NodeData{node.get_key(), Value::from_scalar(node.get_id()),
                                   read_properties(node, label.properties, context_.settings)});
}

bool GraphReader::load_node(const LoadNodeOperator& load,
                            const LoadNodeOperator::LabelAccess& access, const Snapshot* snapshot) {
  const NodeKey key = frame_[load.node].get_node_key();
  const WorkBudget initial_work = thread_charged_work;  // The store records its undo walks.
  const absl::Cleanup deduct_work = [&] {
    context_.deduct_recorded_work(thread_charged_work - initial_work);
  };
  NodeView node;
  if (is_visiting(key)) {
    node = *visited_node_;
  } else if (access.location == DataLocation::kOwner) {
    ++context_.node_count;
    record_work(kSeekCost);
    node = snapshot->find_node(key);
    if (!node) return false;
  }
  RowSizeLimit size_limit(context_.settings);
  for (std::size_t index = 0; index < load.loads.size(); ++index) {
    const FieldAccess& field = access.fields[index];
    Value& value = frame_[load.loads[index].slot];
    switch (field.kind) {
      case Kind::kIdFromKey:
        value = get_int_id(frame_[load.node]);
        break;
      case Kind::kId:
        value = Value::from_scalar(node.get_id());
        break;
      case Kind::kProperty:
      case Kind::kReplicatedProperty:
        if (!is_visiting(key)) snapshot->count_neighbor_read(key, field.property);
        if (!node) {
          replicated_node_slot_ = load.node;
          replicated_property_ = field.property;
        }
        value = Value::from_scalar(node ? node.get_property(field.property)
                                        : snapshot->get_replicated_property(key, field.property));
        break;
      case Kind::kElement:
        value = read_whole_node(node);
        break;
      default:
        value = {};
    }
    size_limit.add_value(value);
    record_work(compute_byte_cost(value.get_byte_size()));
  }
  return true;
}

void GraphReader::estimate_degree(const DegreeOperator& degree, const Snapshot& snapshot) {
  const NodeKey key = frame_[degree.source].get_node_key();
  std::uint64_t edge_count = 0;
  for (const AdjacencyAccess& list : degree.lists) {
    if (list.source_label == key.label) edge_count += snapshot.estimate_degree(key, list.key);
  }
  estimated_node_ = key;
  context_.charge_work(kSeekCost);
  frame_[degree.degree] = Value::make_int(static_cast<std::int64_t>(edge_count));
}

}  // namespace epochgraph
