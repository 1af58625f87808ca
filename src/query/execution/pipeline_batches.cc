// The path of a ColumnBatch through the operators. It passes filters, assignments and loads of node
// properties as a whole. From the first operator that it cannot pass, its rows continue one by one,
// so only the code for single rows raises an evaluation error, suspends or routes a row.
#include "query/execution/pipeline_batches.h"

#include "query/subrequest/local_partitions.h"

namespace epochgraph {
namespace {

constexpr WorkBudget kOperatorCost = 5;
constexpr std::size_t kPrefetchCount = 32;
constexpr std::size_t kSingleSinkRowCount = 16;
// A deferred batch may run this long. It bounds the bytes by which its rows exceed the page.
constexpr WorkBudget kMaxDeferralWork = 8192;

}  // namespace

Pipeline::BatchRunner::BatchRunner(Pipeline& pipeline)
    : pipeline_(pipeline),
      context_(pipeline.context_),
      frame_(pipeline.frame_),
      evaluator_(context_, frame_, pipeline.evaluator_) {}

void Pipeline::BatchRunner::clear() {
  if (std::exchange(state_, State::kUnused) == State::kUnused) return;
  batch_.release_memory();
  failure_count_ = 0;
}

bool Pipeline::BatchRunner::try_open_batch(std::uint32_t source_index) {
  const std::vector<Slot>& slots = pipeline_.stage_->row_slots[source_index + 1];
  if (slots.size() > ColumnBatch::kMaxColumnCount) return false;
  batch_.clear();
  for (const Slot slot : slots) batch_.try_add_column(slot);
  state_ = State::kFilling;
  operator_index_ = source_index + 1;
  next_row_ = 0;
  return true;
}

bool Pipeline::BatchRunner::try_collect_row(std::uint32_t load_index) {
  if (find_open_batch(load_index) == nullptr) return false;
  const std::span<ColumnBatch::Column> columns = batch_.get_columns();
  for (const ColumnBatch::Column& column : columns) {
    if (!ColumnBatch::fits_value(frame_[column.slot])) return false;
  }
  for (auto& [slot, values] : columns) values.push_back(frame_[slot]);
  batch_.finish_row();
  return true;
}

bool Pipeline::BatchRunner::try_operator(const OperatorAction& action) {
  if (const auto* filter = std::get_if<FilterOperator>(&action))
    return evaluator_.try_filter(*filter, batch_);
  if (const auto* assign = std::get_if<AssignOperator>(&action))
    return evaluator_.try_assign(*assign, batch_);
  const std::size_t column_count = batch_.get_columns().size();
  if (try_load_nodes(std::get<LoadNodeOperator>(action))) return true;
  batch_.truncate_columns(column_count);
  return false;
}

bool Pipeline::BatchRunner::try_load_nodes(const LoadNodeOperator& load) {
  const ColumnBatch::Column* const column = batch_.find_column(load.node);
  if (column == nullptr || !column->values.front().is_node()) return false;
  const LabelId label = column->values.front().get_node_key().label;
  const auto* access = find_label_access(load, label);
  if (access == nullptr) return false;
  node_keys_.clear();
  for (const Value& node : column->values) {
    if (!node.is_node() || node.get_node_key().label != label) return false;
    node_keys_.push_back(node.get_node_key());
  }
  const std::size_t first_column = batch_.get_columns().size();
  for (const FieldLoad& field : load.loads) {
    if (batch_.try_add_column(field.slot) == nullptr) return false;
  }
  const std::span<ColumnBatch::Column> columns = batch_.get_columns().subspan(first_column);
  if (access->location == DataLocation::kOwner)
    return try_load_owned_nodes(load, *access, node_keys_, columns);
  const ReadLatchScope latch_scope;
  const Snapshot* snapshot = pipeline_.find_copy_snapshot(LatchWait::kLong);
  awaits_latch_ = snapshot == nullptr;
  return !awaits_latch_ &&
         pipeline_.reader_.try_load_copied_columns(*access, *snapshot, node_keys_, columns);
}

bool Pipeline::BatchRunner::try_load_owned_nodes(const LoadNodeOperator& load,
                                                 const LoadNodeOperator::LabelAccess& access,
                                                 std::span<const NodeKey> keys,
                                                 std::span<ColumnBatch::Column> columns) {
  if (pipeline_.stage_->operators[operator_index_].deduplication == Deduplication::kRequired)
    return false;
  const Catalog& catalog = *context_.plan->catalog;
  LocalPartitions& partitions = *context_.partitions;
  const std::uint64_t initial_node_count = context_.node_count;
  for (ColumnBatch::Column& column : columns) column.values.resize(keys.size());
  ColumnBatch::RowMask is_loaded{};
  std::array<std::uint16_t, ColumnBatch::kMaxRowCount> remote_rows;
  std::size_t remote_count = 0;
  std::array<PrefetchKey, kPrefetchCount> local_keys;
  std::array<std::size_t, kPrefetchCount> local_rows;
  for (std::size_t row = 0; row < keys.size();) {
    const ReadLatchScope latch_scope;
    std::size_t local_count = 0;
    for (; row < keys.size() && local_count < kPrefetchCount; ++row) {
      const PartitionId owner = catalog.get_owner(keys[row]);
      if (const Snapshot* snapshot = partitions.try_find_snapshot(owner)) {
        local_keys[local_count] = {snapshot, keys[row]};
        local_rows[local_count++] = row;
      } else if (partitions.has_snapshot(owner)) {
        // A writer has the latch. The rows then wait in their queue.
        context_.node_count = initial_node_count;
        return false;
      } else {
        remote_rows[remote_count++] = static_cast<std::uint16_t>(row);
      }
    }
    Snapshot::prefetch_keys(std::span(local_keys).first(local_count));
    for (std::size_t index = 0; index < local_count; ++index) {
      frame_[load.node] = Value::make_node(local_keys[index].node);
      if (!pipeline_.reader_.load_node(load, access, local_keys[index].snapshot)) continue;
      is_loaded[local_rows[index]] = 1;
      for (auto& [slot, values] : columns) {
        if (!ColumnBatch::fits_value(frame_[slot])) {
          context_.node_count = initial_node_count;
          return false;
        }
        values[local_rows[index]] = std::move(frame_[slot]);
      }
    }
  }
  for (const std::uint16_t row : std::span(remote_rows).first(remote_count)) {
    context_.charge_work(kRowCost);
    batch_.load_row(row, frame_);
    pipeline_.forward_row(operator_index_,
                          Destination::make_partition(catalog.get_owner(keys[row])));
  }
  batch_.keep_rows(is_loaded);
  return true;
}

void Pipeline::BatchRunner::run_operator() {
  const Stage& stage = *pipeline_.stage_;
  context_.charge_work(kOperatorCost + static_cast<WorkBudget>(batch_.get_row_count()) / 2);
  state_ = State::kInRows;
  if (operator_index_ == stage.get_sink_index()) {
    if (pipeline_.sink_ != nullptr && pipeline_.sink_->try_add_rows(batch_, frame_)) batch_.clear();
    return;
  }
  const OperatorAction& action = stage.operators[operator_index_].action;
  if (const auto* jump = std::get_if<JumpOperator>(&action)) {
    if (jump->condition || jump->copies_row) return;
    operator_index_ = jump->target;
  } else if (!std::holds_alternative<FilterOperator>(action) &&
             !std::holds_alternative<AssignOperator>(action) &&
             !std::holds_alternative<LoadNodeOperator>(action)) {
    return;
  } else if (operator_index_ == failed_index_ && failure_count_ >= kMaxFailureCount &&
             ++failure_count_ % kRetryInterval != 0) {
    return;
  } else if (try_operator(action)) {
    if (operator_index_++ == failed_index_) failure_count_ = 0;
  } else if (std::exchange(awaits_latch_, false)) {
    context_.budget = std::min<WorkBudget>(context_.budget, 0);
  } else {
    const bool is_repeated = std::exchange(failed_index_, operator_index_) == operator_index_;
    failure_count_ = is_repeated ? failure_count_ + 1 : 1;
    return;
  }
  state_ = State::kInColumns;
}

void Pipeline::BatchRunner::run_rows() {
  std::size_t end_row = batch_.get_row_count();
  const Sink* const sink = pipeline_.sink_;
  const bool can_stop_early = sink != nullptr && sink->can_stop_early();
  const ReadLatchScope latch_scope;
  const auto pass_rows = [&](auto pass_row) {
    do {
      batch_.load_row(next_row_++, frame_);
      if (!can_stop_early || !(sink->is_complete() || pipeline_.is_row_obsolete())) pass_row();
    } while (next_row_ < end_row && context_.budget > 0);
  };
  const Stage& stage = *pipeline_.stage_;
  const std::uint32_t index = operator_index_;
  const auto* expand = index < stage.get_sink_index()
                           ? std::get_if<ExpandOperator>(&stage.operators[index].action)
                           : nullptr;
  if (expand != nullptr) {
    pass_rows([&] {
      context_.charge_work(kRowCost);
      pipeline_.apply_operator(*expand, index);
    });
  } else if (index == stage.get_sink_index() && sink == nullptr) {
    // The forwarder takes most rows in bulk. After one that it does not take, a few follow singly.
    next_row_ += pipeline_.forwarder_.forward_sink_rows(batch_, next_row_);
    end_row = std::min(end_row, next_row_ + kSingleSinkRowCount);
    if (next_row_ < end_row) pass_rows([&] { pipeline_.push_row(index); });
  } else {
    pass_rows([&] { pipeline_.push_row(index); });
  }
  if (next_row_ == batch_.get_row_count()) batch_.clear();
}

void Pipeline::BatchRunner::run_batch() {
  do {
    state_ == State::kInRows ? run_rows() : run_operator();
  } while (has_rows() && context_.budget > 0);
}

void Pipeline::BatchRunner::defer_rows() {
  if (!has_rows()) return;
  const WorkBudget extra_budget =
      context_.settings.scale_threshold(kMaxDeferralWork) - context_.budget;
  context_.budget += extra_budget;
  run_batch();
  context_.budget -= extra_budget;
  state_ = State::kInRows;
  for (; next_row_ < batch_.get_row_count(); ++next_row_) {
    batch_.load_row(next_row_, frame_);
    if (operator_index_ == pipeline_.stage_->get_sink_index()) {
      pipeline_.push_row(operator_index_);
    } else {
      context_.charge_work(kRowCost);
      pipeline_.forward_row(operator_index_, {Destination::kCoordinator});
    }
  }
  batch_.clear();
}

}  // namespace epochgraph
