// The executable form of a query. Gateways and storage servers compile the same plan from the same
// text and catalog, so a sub-request names an operator by its index.
//
// A plan has one subplan for the query and one per subquery. A subplan is a sequence of stages. In
// a stage, each row flows on its own through the operators, moving to whichever server has the data
// that the next one reads, and ends in the stage's sink, which completes on the coordinator.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "cypher/binder/bound_query.h"
#include "graph/scan.h"
#include "model/catalog.h"
#include "query/plan/edge_fold.h"
#include "query/plan/plan_cache.h"
#include "query/plan/plan_expression.h"

namespace epochgraph {

// Where one value is found, for one label or edge type.
struct FieldAccess {
  enum class Kind : std::uint8_t {
    kAbsent,  // Always null.
    kId,
    kIdFromKey,  // The int id of a node.
    kProperty,
    kReplicatedProperty,
    kElement,       // The whole node or edge.
    kEdgeIdentity,  // The edge without its properties.
    kOrientation,   // See encode_orientation.
    kNeighbor,      // The other node of the edge.
    kTypeName,      // Only in a range.
    kUnused,        // The range does not apply to this list.
    // As a load, true only if the expansion has no other row. As a range, it tests nothing, and its
    // bound is such a load: unless that is true, no list may count its distinct neighbors.
    kIsSoleMatch,
  };
  Kind kind = Kind::kAbsent;
  PropertyId property;
  ScalarType type = ScalarType::kNull;
};

// Reads the property `name` into `slot`, or the field of any other `kind`.
struct FieldLoad {
  Slot slot = kNoSlot;
  FieldAccess::Kind kind = FieldAccess::Kind::kProperty;
  std::string name;
};

// `name` `comparison` `bound`, where the comparison is one of = < <= > >=; in a scan of nodes, also
// STARTS WITH; in an expansion, also <> and IN.
struct RangePredicate {
  std::string name;
  BinaryOperator comparison = BinaryOperator::kEqual;
  PlanExpression bound;
  FieldAccess::Kind kind = FieldAccess::Kind::kProperty;  // Or kTypeName.
  bool is_tested_later = false;  // A filter repeats it, so the scan may ignore it.
};

// True if a scan, which searches linearly, should test IN `value`.
inline bool is_short_list(const Value& value) {
  return value.is_list() && value.get_elements().size() <= 16;
}

struct SlotAssignment {
  Slot slot = kNoSlot;
  PlanExpression expression;
};

struct FilterOperator {
  PlanExpression predicate;
};

struct AssignOperator {
  std::vector<SlotAssignment> assignments;
  bool is_loop_update = false;  // Never removed as dead.
};

// Numbers the rows in their order of arrival, so that a sink can restore that order.
struct NumberOperator {
  Slot slot = kNoSlot;
};

struct JumpOperator {
  std::uint32_t target = 0;
  std::optional<PlanExpression> condition;
  bool copies_row = false;  // The row also continues with the next operator.
};

struct UnwindOperator {
  PlanExpression list;
  std::vector<Slot> slots;
  bool has_tuples = false;  // Each element is a list with one value per slot.
  // OPTIONAL MATCH: `slots` are the live results of this subplan; null if the list is empty.
  std::optional<std::uint32_t> optional_subplan;
};

// The stage keeps only its best rows, and one of an operator's loads is their first sort key, or
// the argument of the only aggregate, min() or max(). Once the sink is full, its worst row bounds
// the values that are worth reading.
struct PushedSortKey {
  enum class IdOrder : std::uint8_t { kNone, kAscending, kDescending };

  std::uint32_t load = 0;
  bool is_descending = false;
  // Only in an expansion whose edge's id is the second sort key.
  IdOrder id_order = IdOrder::kNone;
};

struct AdjacencyAccess {
  LabelId source_label;
  AdjacencyKey key;
  std::vector<FieldAccess> load_fields;   // One per load.
  std::vector<FieldAccess> range_fields;  // One per range.
  // With ExpandOperator::counts_edges: a row stands for distinct neighbors instead of edges, or for
  // the distinct values of the one property that the list loads.
  bool counts_neighbors = false;
  bool accepts_totals = false;  // Only for the plan hash, which release 0.2.1 compares.
};

// What the operators behind a label scan require of a node. All bounds are literals or global
// slots.
struct PrefilterPlan {
  std::vector<RangePredicate> ranges;
  std::vector<AdjacencyAccess> lists;  // Of the next expansion, with its `edge_ranges`.
  std::vector<RangePredicate> edge_ranges;
  // The node's property that is the scan's sort_key. Without it, that is a load of `lists`.
  std::optional<std::string> sorted_property;
};

// Runs on every partition.
struct ScanNodesOperator {
  Slot node = kNoSlot;
  std::vector<LabelId> labels;
  // If set, the scan reads this index. It may yield more nodes than `ranges` admit.
  std::optional<std::string> index_property;
  std::vector<RangePredicate> ranges;
  std::optional<PushedSortKey> sort_key;  // It is `index_property`, if that is set.
  PrefilterPlan prefilter;
  bool has_single_input = false;  // As in ExpandOperator.
};

enum class DataLocation : std::uint8_t { kNowhere, kAnyPartition, kOwner };

struct LoadNodeOperator {
  struct LabelAccess {
    LabelId label;
    DataLocation location = DataLocation::kNowhere;
    std::vector<FieldAccess> fields;  // One per load.
  };

  Slot node = kNoSlot;
  bool verifies_existence = false;
  std::vector<FieldLoad> loads;
  std::vector<LabelAccess> labels;  // Sorted.
};

// An edge type and whether the edge points from the pattern's left node to its right node.
inline std::int64_t encode_orientation(EdgeTypeId type, bool points_right) {
  return std::int64_t{type.value} * 2 + (points_right ? 1 : 0);
}

// Identifies a matched edge by slots that the row mostly holds anyway.
struct EdgeIdentity {
  Slot left = kNoSlot;
  Slot right = kNoSlot;
  Slot id = kNoSlot;           // kNoSlot if no candidate type has ids.
  Slot orientation = kNoSlot;  // kNoSlot if it is always `fixed_orientation`.
  std::int64_t fixed_orientation = 0;
};

// Runs on the owner of `source`, or on every partition if that node is split.
struct ExpandOperator {
  Slot source = kNoSlot;
  Slot target = kNoSlot;
  bool is_target_bound = false;
  bool is_reversed = false;       // `source` is the pattern's right node.
  bool is_undirected = false;     // A self-loop is in two lists and matches once.
  bool is_in_loop = false;        // Later operators overwrite the slots of its input row.
  bool has_single_input = false;  // At most one row per argument of the subplan enters it.
  std::vector<AdjacencyAccess> lists;
  std::optional<PlanExpression> required_neighbor;  // If this is a node, only edges to it match.
  std::vector<RangePredicate> ranges;
  std::vector<FieldLoad> loads;
  // Relationship uniqueness.
  std::vector<EdgeIdentity> excluded_edges;
  std::vector<Slot> excluded_values;  // Each holds an edge, a list of edges or null.
  // The stage only counts these rows or folds their numeric properties, so one row can stand for
  // many edges of a list; see query/subrequest/graph_reader_batches.cc.
  bool counts_edges = false;
  bool has_global_ranges = false;  // Their bounds are the same for all rows.
  std::optional<PushedSortKey> sort_key;
};

// Estimates how many edges an ExpandOperator with these lists would visit.
struct DegreeOperator {
  Slot source = kNoSlot;
  Slot degree = kNoSlot;
  std::vector<AdjacencyAccess> lists;
};

using OperatorAction =
    std::variant<FilterOperator, AssignOperator, NumberOperator, JumpOperator, UnwindOperator,
                 ScanNodesOperator, LoadNodeOperator, ExpandOperator, DegreeOperator>;

enum class Deduplication : std::uint8_t {
  kNone,
  kOptional,  // Equal input rows may be dropped.
  kRequired,  // The coordinator must drop them, or a loop would not end.
};

inline constexpr std::uint64_t kRowsPerChunk = 64;

struct Operator {
  OperatorAction action;
  Deduplication deduplication = Deduplication::kNone;
  // For a label scan or an expansion: gets each row's position in its partition's scan, divided by
  // kRowsPerChunk. All replicas agree on it, so it can order the pages of a SKIP.
  Slot chunk_index = kNoSlot;
};

struct SortColumn {
  Slot slot = kNoSlot;
  bool is_descending = false;
};

// Sorts by `keys`, then by the order of the input, then by `tie_breakers`.
struct SortSink {
  std::vector<SortColumn> keys;
  Slot ordinal = kNoSlot;
  // Values that tell the rows apart for the later clauses. Unlike `carried`, they follow from the
  // query text alone, so an index does not change the order.
  std::vector<Slot> tie_breakers;
  Slot skip = kNoSlot;
  Slot limit = kNoSlot;
  bool keeps_first_rows = false;  // Any rows satisfy the limit, so the stage can stop early.
  // Yields the first `skip` + `limit` rows and all that tie with the last, for a later sort.
  bool keeps_ties = false;
  // There are no keys, so rows whose ordinal follows those of enough others are not read. Without
  // `skip`, neither are those that tie with them.
  bool stops_at_ordinal = false;
  std::vector<Slot> carried;
};

struct AggregateColumn {
  Slot result = kNoSlot;
  AggregateFunction function = AggregateFunction::kCountRows;
  bool is_distinct = false;
  Slot argument = kNoSlot;
  Slot percentile = kNoSlot;
};

// Aggregation and DISTINCT.
struct GroupSink {
  std::vector<Slot> keys;
  std::vector<AggregateColumn> aggregates;
  Slot ordinal = kNoSlot;         // A group keeps the least.
  std::vector<Slot> carried;      // Functions of the keys, such as the properties of a key node.
  bool counts_neighbors = false;  // See AdjacencyAccess.
  // Of the SortSink that follows a DISTINCT. Rows are dropped as for SortSink::stops_at_ordinal.
  Slot skip = kNoSlot;
  Slot limit = kNoSlot;
};

// The last sink of each UNION branch.
struct OutputSink {
  std::vector<Slot> columns;
  bool sorts_rows = false;  // A subquery's rows arrive in no defined order.
};

struct Stage {
  std::uint32_t subplan = 0;
  bool starts_branch = false;  // Its input is the subplan's arguments, not the previous sink.
  std::vector<Operator> operators;
  std::variant<OutputSink, SortSink, GroupSink> sink;
  Deduplication sink_deduplication = Deduplication::kNone;
  // By operator index, with one more entry for the sink: the live slots of a row that enters it,
  // and the global slots that it or any later operator reads.
  std::vector<std::vector<Slot>> row_slots;
  std::vector<std::vector<Slot>> global_slots;
  // The next stage, if it only selects the best groups of this one. A sub-request that has all rows
  // of this stage runs it too.
  std::optional<std::uint32_t> local_next_stage;
  // The index of a scan that runs once, and whose node determines a grouping key. Then any next
  // stage that only filters, sorts or groups is a local_next_stage; see GroupSelector.
  std::optional<std::uint32_t> grouped_scan;

  std::uint32_t get_sink_index() const { return static_cast<std::uint32_t>(operators.size()); }
};

enum class SubplanResult : std::uint8_t {
  kRows,    // The query's result.
  kExists,  // A boolean.
  kCount,   // An integer.
  kValues,  // A list with the only column of each row.
  kTuples,  // A list with one list per row.
  // The subplan runs once, on the list of all its arguments, and yields rows (key, value). The
  // result for one argument is the list of the values whose key equals it.
  kJoin,
};

// A subquery runs once for all distinct arguments that the rows of its parent need.
struct Subplan {
  SubplanResult result = SubplanResult::kRows;
  bool is_distinct = false;
  bool can_run_on_storage = false;  // One stage, without a scan.
  std::vector<std::uint32_t> stages;
  std::vector<Slot> argument_slots;
  // Tells which arguments a row belongs to. kNoSlot if the subplan reads only global slots.
  Slot argument_index = kNoSlot;
  // For a subplan that calls rand(): an argument that differs between calls, so that none share a
  // result.
  Slot call_id = kNoSlot;
  Slot argument_list = kNoSlot;  // For kJoin: a global slot.
  // A constant. If it is a number, the subplan may stop once an argument has more rows than that.
  Slot row_bound = kNoSlot;
};

struct SlotInfo {
  std::string name;
  // The value is the same in all rows, so it travels once per sub-request.
  bool is_global = false;
};

// An expression of the parameters and the epoch, evaluated once per query.
struct PlanConstant {
  SlotAssignment assignment;
  bool is_conditional = false;  // An error leaves it null: see Opcode::kConditionalConstant.
};

inline constexpr std::uint32_t kMainSubplan = 0;
// Loads the node in its only argument slot, for Opcode::kLoadNode and Opcode::kMaterialize.
inline constexpr std::uint32_t kLoadNodeSubplan = 1;

struct QueryPlan {
  std::string text;
  PlanFingerprint fingerprint{};
  std::uint64_t plan_hash = 0;  // See compute_plan_hash.
  CatalogPtr catalog;
  BoundQuery query;
  std::vector<SlotInfo> slots;
  Slot first_parameter = 0;  // The parameters' slots are consecutive.
  std::vector<PlanConstant> constants;
  std::vector<Subplan> subplans;
  std::vector<Stage> stages;
  std::vector<EdgeFold> edge_folds;
  // By partition: the first partition with the same replicas. Such partitions share sub-requests.
  std::vector<PartitionId> partition_groups;
  bool has_pattern = false;  // Rows may arrive in any order.
  bool has_label_scan = false;
  // If a constant fails, the query runs with another plan: see query/optimizer/guarded_plan.h.
  bool has_guarded_plan = false;
  bool is_volatile = false;   // It calls rand().
  std::size_t byte_size = 0;  // An estimate.
  // The first executions send the text along, since no storage server has the plan yet.
  mutable std::uint64_t execution_count = 0;
};

// Helper for std::visit.
template <typename... Functions>
struct Overloaded : Functions... {
  using Functions::operator()...;
};
template <typename... Functions>
Overloaded(Functions...) -> Overloaded<Functions...>;

}  // namespace epochgraph
