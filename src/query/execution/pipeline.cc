// The path of one row through the operators. pipeline_sources.cc runs the queued rows.
#include "query/execution/pipeline.h"

#include <algorithm>
#include <limits>

#include "query/execution/pipeline_batches.h"
#include "query/execution/simple_expressions.h"
#include "query/subrequest/local_partitions.h"

namespace epochgraph {
namespace {

constexpr std::size_t kLargeValueBytes = 64 << 10;

// The index of a load after which rows only pass filters and assignments, and are aggregated.
std::optional<std::uint32_t> find_last_load(const Stage& stage) {
  if (!std::holds_alternative<GroupSink>(stage.sink)) return std::nullopt;
  for (std::uint32_t index = stage.get_sink_index(); index-- > 0;) {
    const OperatorAction& action = stage.operators[index].action;
    if (std::holds_alternative<LoadNodeOperator>(action)) return index;
    if (!std::holds_alternative<FilterOperator>(action) &&
        !std::holds_alternative<AssignOperator>(action)) {
      break;
    }
  }
  return std::nullopt;
}

}  // namespace

Pipeline::Pipeline(ExecutionContext& context, Frame& frame, PipelineHost& host)
    : context_(context),
      frame_(frame),
      evaluator_(context, frame, host),
      reader_(context, frame, evaluator_),
      scheduler_(context, frame),
      forwarder_(context, frame, host) {}

Pipeline::~Pipeline() = default;

void Pipeline::start(const Stage& stage, Sink* sink) {
  GRAPH_CHECK(stage.row_slots.size() == stage.operators.size() + 1,
              "a stage of subplan {} has not been analyzed", stage.subplan);
  clear();
  stage_ = &stage;
  sink_ = sink;
  forwards_long_rows_ = false;
  long_expression_ = nullptr;
  satisfied_edge_count_ = context_.edge_count;
  if (context_.partitions != nullptr) {
    reader_.start(stage, sink);
    if (!batches_) batches_ = std::make_unique<BatchRunner>(*this);
    const QuerySettings& settings = context_.settings;
    // No row of a batch exceeds max_row_bytes.
    uses_batches_ = !contains_rule(settings.disabled_rules, PlannerRule::kColumnBatches) &&
                    std::cmp_greater_equal(settings.max_row_bytes, ColumnBatch::kMaxColumnCount *
                                                                       ColumnBatch::kMaxValueBytes);
    const bool collects_rows = uses_batches_ && sink != nullptr && !sink->can_stop_early();
    collected_load_ = collects_rows ? find_last_load(stage) : std::nullopt;
  }
  scheduler_.start(stage);
  forwarder_.start(stage);
}

void Pipeline::clear() {
  scheduler_.clear();
  evaluator_.reset();
  reader_.reset();
  forwarder_.clear();
  if (batches_) batches_->clear();
}

[[gnu::always_inline]] inline std::uint32_t Pipeline::apply_operator(const FilterOperator& filter,
                                                                     std::uint32_t index) {
  if (const std::optional<bool> is_true = try_comparison(frame_, filter.predicate)) {
    return *is_true ? index + 1 : kRowEnded;
  }
  return evaluate_filter(filter, index);
}

std::uint32_t Pipeline::evaluate_filter(const FilterOperator& filter, std::uint32_t index) {
  if (const std::optional<bool> is_true = try_membership(frame_, filter.predicate)) {
    return *is_true ? index + 1 : kRowEnded;
  }
  const std::uint64_t miss_count = evaluator_.get_miss_count();
  Value truth;
  if (!evaluate_in_operator(filter.predicate, index, truth) ||
      evaluator_.get_miss_count() != miss_count) {
    return suspend_row(index);
  }
  if (truth.is_bool()) return truth.get_bool() ? index + 1 : kRowEnded;
  return convert_to_truth(truth) == true ? index + 1 : kRowEnded;
}

[[gnu::always_inline]] inline std::uint32_t Pipeline::apply_operator(const AssignOperator& assign,
                                                                     std::uint32_t index) {
  for (const SlotAssignment& assignment : assign.assignments) {
    if (!try_simple_value(frame_, assignment.expression, frame_[assignment.slot])) {
      return evaluate_assignments(assign, &assignment - assign.assignments.data(), index);
    }
  }
  return index + 1;
}

std::uint32_t Pipeline::evaluate_assignments(const AssignOperator& assign,
                                             std::size_t assigned_count, std::uint32_t index) {
  const std::uint64_t miss_count = evaluator_.get_miss_count();
  for (const SlotAssignment& assignment : std::span(assign.assignments).subspan(assigned_count)) {
    Value& value = frame_[assignment.slot];
    if (!try_simple_value(frame_, assignment.expression, value) &&
        !evaluate_in_operator(assignment.expression, index, value,
                              {assign.assignments.data(), &assignment})) {
      return suspend_row(index);
    }
    if (value.get_byte_size() > kLargeValueBytes) {
      std::size_t frame_bytes = 0;
      for (const Value& slot_value : frame_) frame_bytes += slot_value.get_byte_size();
      context_.check_memory(frame_bytes);
    }
  }
  return evaluator_.get_miss_count() != miss_count ? suspend_row(index) : index + 1;
}

std::uint32_t Pipeline::apply_operator(const NumberOperator& number, std::uint32_t index) {
  frame_[number.slot] = Value::make_int(next_ordinal_++);
  return index + 1;
}

std::uint32_t Pipeline::apply_operator(const JumpOperator& jump, std::uint32_t index) {
  if (jump.condition) {
    std::optional<bool> is_true = try_comparison(frame_, *jump.condition);
    if (!is_true) is_true = convert_to_truth(evaluator_.evaluate_root(*jump.condition));
    if (is_true != true) return index + 1;
  }
  if (!jump.copies_row) return jump.target;
  push_row(jump.target);
  return index + 1;
}

std::uint32_t Pipeline::apply_operator(const UnwindOperator& /*unwind*/, std::uint32_t index) {
  return enqueue_row(
      index, context_.partitions != nullptr ? context_.partitions->get_target() : PartitionId());
}

std::uint32_t Pipeline::apply_operator(const ScanNodesOperator& scan, std::uint32_t index) {
  return scan.labels.empty() ? kRowEnded : broadcast_row(index);
}

// Reading the same copy in all sub-requests keeps it in the cache.
const Snapshot* Pipeline::find_copy_snapshot(LatchWait wait) {
  LocalPartitions& partitions = *context_.partitions;
  const PartitionId target = partitions.get_target();
  const auto& groups = context_.plan->partition_groups;
  const Snapshot* snapshot = partitions.try_find_snapshot(groups[target.value]);
  // Writers hold few latches at a time, and every partition has the copied values.
  for (std::uint32_t offset = 0; snapshot == nullptr && offset < groups.size(); ++offset) {
    snapshot = partitions.try_find_snapshot(
        PartitionId(static_cast<std::uint32_t>((target.value + offset) % groups.size())));
  }
  if (snapshot != nullptr || !partitions.try_latch(target, wait)) return snapshot;
  return partitions.find_snapshot(target);
}

std::uint32_t Pipeline::apply_operator(const LoadNodeOperator& load, std::uint32_t index) {
  const Value& node = frame_[load.node];
  const auto* access =
      node.is_node() ? find_label_access(load, node.get_node_key().label) : nullptr;
  if (access == nullptr) {
    for (const FieldLoad& field : load.loads) frame_[field.slot] = {};
    return load.verifies_existence ? kRowEnded : index + 1;
  }
  const Snapshot* snapshot = nullptr;
  if (access->location == DataLocation::kAnyPartition && context_.partitions != nullptr) {
    snapshot = find_copy_snapshot(LatchWait::kUnlimited);
  } else if (access->location != DataLocation::kNowhere &&
             !reader_.is_visiting(node.get_node_key())) {
    return route_row(index, context_.plan->catalog->get_owner(node.get_node_key()));
  }
  if (!reader_.load_node(load, *access, snapshot)) return kRowEnded;
  return reader_.is_scanning_nodes() ? collect_loaded_row(index) : index + 1;
}

std::uint32_t Pipeline::collect_loaded_row(std::uint32_t index) {
  return index == collected_load_ && !reader_.is_expanding() && batches_->try_collect_row(index)
             ? kRowEnded
             : index + 1;
}

std::uint32_t Pipeline::apply_operator(const ExpandOperator& expand, std::uint32_t index) {
  if (!frame_[expand.source].is_node()) return kRowEnded;
  const NodeKey key = frame_[expand.source].get_node_key();
  if (std::ranges::find(expand.lists, key.label, &AdjacencyAccess::source_label) ==
      expand.lists.end()) {
    return kRowEnded;
  }
  const Catalog& catalog = *context_.plan->catalog;
  if (!catalog.split_nodes.empty() && catalog.is_split(key)) return broadcast_row(index);
  return route_row(index, catalog.get_owner(key));
}

std::uint32_t Pipeline::apply_operator(const DegreeOperator& degree, std::uint32_t index) {
  if (!frame_[degree.source].is_node()) return kRowEnded;
  const NodeKey key = frame_[degree.source].get_node_key();
  const Catalog& catalog = *context_.plan->catalog;
  if (catalog.split_nodes.empty() || !catalog.is_split(key))
    return route_row(index, catalog.get_owner(key));
  frame_[degree.degree] = Value::make_int(std::numeric_limits<std::int64_t>::max());
  return index + 1;
}

void Pipeline::push_row(std::uint32_t index, std::uint64_t row_count) {
  context_.charge_work(kRowCost);
  const std::uint32_t sink_index = stage_->get_sink_index();
  GRAPH_CHECK(index <= sink_index, "operator {} is beyond the sink {}", index, sink_index);
  const Operator* operators = stage_->operators.data();
  while (index < sink_index) {
    index = std::visit([&](const auto& action) { return apply_operator(action, index); },
                       operators[index].action);
  }
  if (index == kRowEnded) return;
  if (sink_ != nullptr) {
    row_count == kPlainRow ? sink_->add_row(frame_) : sink_->count_rows(frame_, row_count);
  } else {
    forwarder_.forward_sink_row();
  }
}

bool Pipeline::can_restart_operator(std::uint32_t index,
                                    std::span<const SlotAssignment> assigned) const {
  // A forwarded row has no count, and needs the values with which it reached the operator.
  const auto counts_edges = [](const Operator& entry) {
    const auto* expand = std::get_if<ExpandOperator>(&entry.action);
    return expand != nullptr && expand->counts_edges;
  };
  const auto overwrites_input = [&](const SlotAssignment& assignment) {
    return std::ranges::count(stage_->row_slots[index], assignment.slot) > 0;
  };
  return std::ranges::none_of(assigned, overwrites_input) &&
         std::ranges::none_of(std::span(stage_->operators).first(index), counts_edges);
}

std::uint32_t Pipeline::suspend_row(std::uint32_t index) {
  if (context_.partitions != nullptr) return forward_row(index, {Destination::kCoordinator});
  if (evaluator_.take_yield()) return enqueue_row(index, PartitionId());
  scheduler_.suspend_row(index);
  return kRowEnded;
}

std::uint32_t Pipeline::route_row(std::uint32_t index, PartitionId partition) {
  const Deduplication deduplication = stage_->operators[index].deduplication;
  if (context_.partitions == nullptr || deduplication == Deduplication::kRequired ||
      !context_.partitions->has_snapshot(partition)) {
    return forward_row(index, Destination::make_partition(partition));
  }
  if (forwarder_.is_local_duplicate(index)) return kRowEnded;
  const auto* expand = std::get_if<ExpandOperator>(&stage_->operators[index].action);
  if (expand == nullptr || expand->is_in_loop ||
      !reader_.can_expand_now(frame_[expand->source].get_node_key())) {
    return enqueue_row(index, partition);
  }
  OperatorCursor cursor;
  return run_expand(index, partition, cursor) ? kRowEnded : enqueue_row(index, partition, &cursor);
}

std::uint32_t Pipeline::broadcast_row(std::uint32_t index) {
  if (context_.plan->catalog->get_partition_count() == 1) return route_row(index, PartitionId(0));
  return forward_row(index, {Destination::kAllPartitions});
}

std::uint32_t Pipeline::forward_row(std::uint32_t index, Destination destination) {
  forwarder_.forward_row(index, destination);
  return kRowEnded;
}

std::uint32_t Pipeline::enqueue_row(std::uint32_t index, PartitionId partition,
                                    const OperatorCursor* cursor) {
  scheduler_.enqueue_row(index, partition, cursor);
  ++enqueued_count_;
  return kRowEnded;
}

}  // namespace epochgraph
