// The scheduling of a Pipeline's queued rows.
#include <algorithm>

#include "base/codec.h"
#include "query/execution/pipeline.h"
#include "query/subrequest/local_partitions.h"

namespace epochgraph {
namespace {

// An operator pauses after it has queued this many rows for later operators.
constexpr std::size_t kBatchSize = 256;
constexpr std::size_t kPrefetchCount = 16;

// The slot of the node at which an operator runs, or kNoSlot.
Slot get_source_slot(const OperatorAction& action) {
  if (const auto* expand = std::get_if<ExpandOperator>(&action)) return expand->source;
  if (const auto* load = std::get_if<LoadNodeOperator>(&action)) return load->node;
  if (const auto* degree = std::get_if<DegreeOperator>(&action)) return degree->source;
  return kNoSlot;
}

// A DegreeOperator counts too: its list is usually expanded next.
const AdjacencyKey* find_first_list(const OperatorAction& action) {
  const std::vector<AdjacencyAccess>* lists = nullptr;
  if (const auto* expand = std::get_if<ExpandOperator>(&action)) lists = &expand->lists;
  if (const auto* degree = std::get_if<DegreeOperator>(&action)) lists = &degree->lists;
  return lists == nullptr || lists->empty() ? nullptr : &lists->front().key;
}

PartitionId get_partition(std::span<const Value> queued_row) {
  return PartitionId(static_cast<std::uint32_t>(queued_row[queued_row.size() - 2].get_int()));
}

}  // namespace

void Pipeline::accept_row(const DecodedRow& row, PartitionId partition) {
  const std::uint32_t index = row.operator_index;
  require_well_formed(index < stage_->get_sink_index());
  const OperatorAction& action = stage_->operators[index].action;
  const Slot source = get_source_slot(action);
  require_well_formed(source != kNoSlot ? frame_[source].is_node()
                                        : std::holds_alternative<ScanNodesOperator>(action) ||
                                              std::holds_alternative<UnwindOperator>(action));
  enqueue_row(index, partition, row.cursor ? &*row.cursor : nullptr);
}

void Pipeline::mark_pending(OperatorState& state) {
  GRAPH_CHECK(!state.is_pending, "operator {} is pending already", state.operator_index);
  state.is_pending = true;
  pending_indexes_.push_back(state.operator_index);
  for (std::size_t position = pending_indexes_.size() - 1;
       position > 0 && pending_indexes_[position - 1] > state.operator_index; --position) {
    std::swap(pending_indexes_[position - 1], pending_indexes_[position]);
  }
}

bool Pipeline::needs_prefetch(const OperatorState& state) const {
  return state.prefetched_count == 0 && context_.partitions != nullptr &&
         state.active_row.get_row_count() == 0 &&
         get_source_slot(stage_->operators[state.operator_index].action) != kNoSlot;
}

// Returns the state whose row runs next, or nullptr if no operator from `first_index` has one.
Pipeline::OperatorState* Pipeline::select_next_state(std::uint32_t first_index) {
  for (; !pending_indexes_.empty() && pending_indexes_.back() >= first_index;
       pending_indexes_.pop_back()) {
    OperatorState& last = get_state(pending_indexes_.back());
    if (last.queue.get_row_count() == 0 && last.active_row.get_row_count() == 0) {
      last.is_pending = false;
      continue;
    }
    if (pending_indexes_.size() == 1 || last.queue.get_row_count() >= kPrefetchCount ||
        !needs_prefetch(last)) {
      return &last;
    }
    OperatorState& earlier = get_state(pending_indexes_[pending_indexes_.size() - 2]);
    const bool is_earlier_ready = earlier.operator_index >= first_index &&
                                  earlier.prefetched_count > 0 &&
                                  earlier.active_row.get_row_count() == 0;
    return is_earlier_ready ? &earlier : &last;
  }
  return nullptr;
}

bool Pipeline::run(std::uint32_t first_index) {
  stalled_state_ = nullptr;
  while (sink_ == nullptr || !sink_->is_complete()) {
    OperatorState* const selected = select_next_state(first_index);
    if (selected == nullptr) break;
    if (context_.budget <= 0) return false;
    OperatorState& state = *selected;
    const std::uint32_t index = state.operator_index;
    if (needs_prefetch(state)) {
      if (shares_prefetching_ && state.queue.get_row_count() < kPrefetchCount) {
        stalled_state_ = &state;
        return false;
      }
      const ReadLatchScope prefetch_latch_scope;
      prefetch_keys_.clear();
      append_prefetch_keys(state, prefetch_keys_);
      if (prefetch_keys_.size() > 1) Snapshot::prefetch_keys(prefetch_keys_);
    }
    const ReadLatchScope row_latch_scope;
    context_.charge_work(kRowCost);
    if (state.active_row.get_row_count() > 0) {
      state.active_row.load_row(0, stage_->row_slots[index], frame_);
    } else {
      activate_next_row(state);
    }
    enqueued_count_ = 0;
    const auto* expand = std::get_if<ExpandOperator>(&stage_->operators[index].action);
    const auto save_row = [&] {
      if (state.active_row.get_row_count() > 0) return;
      state.active_row.reset(stage_->row_slots[index].size());
      state.active_row.append_row(frame_, stage_->row_slots[index]);
    };
    if (expand != nullptr && expand->is_in_loop) save_row();
    if (const Slot chunk_index = stage_->operators[index].chunk_index; chunk_index != kNoSlot) {
      frame_[chunk_index] = state.cursor.get_chunk_index();
    }
    if (!is_row_obsolete() && !run_active_row(index)) {
      save_row();
    } else if (state.active_row.get_row_count() > 0) {
      state.active_row.remove_last_row();
    }
  }
  return true;
}

// Moves a queued row into the frame. Taking the newest row keeps loops depth-first.
void Pipeline::activate_next_row(OperatorState& state) {
  const std::uint32_t index = state.operator_index;
  const OperatorAction& action = stage_->operators[index].action;
  const bool keeps_order = get_source_slot(action) == kNoSlot;
  GRAPH_CHECK(state.dequeued_count < state.queue.get_row_count(), "operator {} has no queued row",
              index);
  if (state.prefetched_count > 0) --state.prefetched_count;
  const std::size_t position =
      keeps_order ? state.dequeued_count++ : state.queue.get_row_count() - 1;
  const std::span<const Value> row = state.queue.get_row(position);
  state.queue.load_row(position, stage_->row_slots[index], frame_);
  state.active_partition = get_partition(row);
  state.cursor.restart_at(0);
  if (!row.back().is_null())
    state.cursor = *decode_from_string<OperatorCursor>(row.back().get_string());
  state.unwound_list = {};
  if (!keeps_order) {
    state.queue.remove_last_row();
  } else if (state.dequeued_count == state.queue.get_row_count()) {
    state.queue.reset();
    state.dequeued_count = 0;
  }
}

void Pipeline::take_prefetch_keys(std::vector<PrefetchKey>& keys) {
  OperatorState* const state =
      is_stalled() ? std::exchange(stalled_state_, nullptr) : select_next_state(0);
  if (state != nullptr && needs_prefetch(*state)) append_prefetch_keys(*state, keys);
}

void Pipeline::append_prefetch_keys(OperatorState& state, std::vector<PrefetchKey>& keys) {
  const OperatorAction& action = stage_->operators[state.operator_index].action;
  const Slot source = get_source_slot(action);
  const std::vector<Slot>& slots = stage_->row_slots[state.operator_index];
  const auto column = static_cast<std::size_t>(std::ranges::find(slots, source) - slots.begin());
  const AdjacencyKey* list = find_first_list(action);
  const auto* expand = std::get_if<ExpandOperator>(&action);
  const bool has_filters = expand != nullptr && !expand->ranges.empty();
  const std::size_t row_count = state.queue.get_row_count();
  state.prefetched_count = std::min(row_count, kPrefetchCount);
  for (std::size_t position = 0; position < state.prefetched_count; ++position) {
    const std::span<const Value> row = state.queue.get_row(row_count - 1 - position);
    const bool is_global = column == slots.size();  // All rows read the same node.
    PrefetchKey& key = keys.emplace_back();
    key.snapshot = context_.partitions->find_snapshot(get_partition(row));
    key.node = (is_global ? frame_[source] : row[column]).get_node_key();
    key.list = list;
    key.has_filters = has_filters;
    if (is_global) break;
  }
}

bool Pipeline::is_row_obsolete() const {
  return sink_ != nullptr && sink_->can_stop_early() && sink_->is_satisfied(frame_);
}

// Passes on a row that the operator `index` yielded. Returns false if that operator should pause.
bool Pipeline::emit_row(std::uint32_t index, std::uint64_t row_count) {
  push_row(index + 1, row_count);
  return context_.budget > 0 && enqueued_count_ < context_.settings.scale_threshold(kBatchSize) &&
         !is_row_obsolete();
}

bool Pipeline::emit_scanned_row(std::uint32_t index, OperatorCursor& cursor) {
  if (const Slot chunk_index = stage_->operators[index].chunk_index; chunk_index != kNoSlot) {
    frame_[chunk_index] = cursor.get_chunk_index();
    ++cursor.row_count;
  }
  return emit_row(index);
}

// Returns true once the frame's row is exhausted.
bool Pipeline::run_active_row(std::uint32_t index) {
  OperatorState& state = get_state(index);
  const OperatorAction& action = stage_->operators[index].action;
  if (const auto* unwind = std::get_if<UnwindOperator>(&action)) return run_unwind(*unwind, index);
  if (context_.partitions == nullptr) {
    push_row(index);  // A suspended row.
    return true;
  }

  if (std::holds_alternative<ExpandOperator>(action)) {
    return run_expand(index, state.active_partition, state.cursor);
  }
  const Snapshot& snapshot = context_.partitions->get_snapshot(state.active_partition);
  if (const auto* scan = std::get_if<ScanNodesOperator>(&action)) {
    return reader_.scan_nodes(
        *scan, snapshot, state.cursor, get_sort_bound(scan->sort_key),
        [&](std::uint64_t /*row_count*/) { return emit_scanned_row(index, state.cursor); });
  }
  if (const auto* load = std::get_if<LoadNodeOperator>(&action)) {
    const auto* access = find_label_access(*load, frame_[load->node].get_node_key().label);
    require_well_formed(access != nullptr);
    if (!reader_.load_node(*load, *access, &snapshot)) return true;
  } else {
    reader_.estimate_degree(std::get<DegreeOperator>(action), snapshot);
  }
  push_row(index + 1);
  return true;
}

Value Pipeline::get_sort_bound(const std::optional<PushedSortKey>& key) const {
  const Value* bound = key && sink_ != nullptr ? sink_->find_sort_bound(frame_) : nullptr;
  return bound != nullptr ? *bound : Value();
}

bool Pipeline::run_expand(std::uint32_t index, PartitionId partition, OperatorCursor& cursor) {
  const auto& expand = std::get<ExpandOperator>(stage_->operators[index].action);
  const Snapshot& snapshot = context_.partitions->get_snapshot(partition);
  if (!context_.plan->catalog->split_nodes.empty() &&
      !snapshot.can_scan_edges(frame_[expand.source].get_node_key())) {
    throw_error(ErrorCode::kUnavailable,
                "this replica of partition {} lacks its fragment of a split node", partition);
  }
  if (stage_->operators[index].chunk_index != kNoSlot) {
    return reader_.expand_edges(expand, snapshot, cursor, {}, [&](std::uint64_t /*row_count*/) {
      return emit_scanned_row(index, cursor);
    });
  }
  const Value sort_bound = get_sort_bound(expand.sort_key);
  // A list that is read from its better end has then yielded all rows that the sink needs.
  const bool pauses_at_first_bound = expand.sort_key && sort_bound.is_null();
  return reader_.expand_edges(expand, snapshot, cursor, sort_bound, [&](std::uint64_t row_count) {
    const bool continues = emit_row(index, row_count);
    if (expand.is_in_loop)
      get_state(index).active_row.load_row(0, stage_->row_slots[index], frame_);
    return continues && (!pauses_at_first_bound || get_sort_bound(expand.sort_key).is_null());
  });
}

bool Pipeline::run_unwind(const UnwindOperator& unwind, std::uint32_t index) {
  OperatorState& state = get_state(index);
  if (state.unwound_list.is_null()) {
    if (state.cursor.is_started()) {
      state.unwound_list = evaluator_.evaluate_root(unwind.list);
    } else if (!evaluate_in_operator(unwind.list, index, state.unwound_list)) {
      forward_row(index, {Destination::kCoordinator});
      return true;
    }
  }
  const Value& list = state.unwound_list;
  if (list.is_null()) return true;
  const std::span<const Value> elements =
      list.is_list() ? list.get_elements() : std::span(&list, 1);
  if (elements.empty() && unwind.optional_subplan) {
    for (const Slot slot : unwind.slots) frame_[slot] = {};
    push_row(index + 1);
  }
  while (state.cursor.index < elements.size()) {
    const Value& element = elements[state.cursor.index++];
    if (unwind.has_tuples) {
      require_well_formed(element.is_list() &&
                          element.get_elements().size() == unwind.slots.size());
      for (std::size_t column = 0; column < unwind.slots.size(); ++column) {
        frame_[unwind.slots[column]] = element.get_elements()[column];
      }
    } else {
      frame_[unwind.slots[0]] = element;
    }
    if (!emit_row(index)) break;
  }
  return state.cursor.index >= elements.size();
}

void Pipeline::defer_rows() {
  GRAPH_CHECK(context_.partitions != nullptr && suspended_row_count_ == 0,
              "only a storage server defers rows; {} are suspended", suspended_row_count_);
  for (const std::uint32_t index : pending_indexes_) {
    OperatorState& state = get_state(index);
    state.is_pending = false;
    const auto defer_row = [&] {
      context_.charge_work(kRowCost);
      const OperatorCursor* cursor = state.cursor.is_started() ? &state.cursor : nullptr;
      host_.forward_row(Destination::make_partition(state.active_partition, true),
                        encoder_.encode_row(*stage_, index, cursor, frame_));
    };
    if (state.active_row.get_row_count() > 0) {
      state.active_row.load_row(0, stage_->row_slots[index], frame_);
      state.active_row.remove_last_row();
      defer_row();
    }
    while (state.queue.get_row_count() > 0) {
      activate_next_row(state);
      defer_row();
    }
  }
  pending_indexes_.clear();
  stalled_state_ = nullptr;
}

void Pipeline::retry_suspended_rows() {
  for (OperatorState& state : std::span(states_).first(used_state_count_)) {
    if (state.suspended_rows.get_row_count() == 0) continue;
    GRAPH_CHECK(state.queue.get_row_count() == 0 && state.active_row.get_row_count() == 0,
                "operator {} retries its suspended rows before it has run its others",
                state.operator_index);
    std::swap(state.queue, state.suspended_rows);
    if (!state.is_pending) mark_pending(state);
  }
  suspended_row_count_ = 0;
}

}  // namespace epochgraph
