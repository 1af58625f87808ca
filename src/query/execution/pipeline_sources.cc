// The operators that take their rows from a queue: they read a partition or yield several rows.
#include "query/execution/pipeline_batches.h"
#include "query/subrequest/local_partitions.h"

namespace epochgraph {
namespace {

// An operator pauses after it has queued this many rows for later operators.
constexpr std::size_t kBatchSize = 256;
// Unless more follow, fewer rows pass the operators faster one by one.
constexpr std::size_t kMinColumnRowCount = 4;
// The nodes that a stage may load beyond those that its sink needs.
constexpr std::int64_t kSpeculativeLoadCount = 64;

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

bool Pipeline::run(std::uint32_t first_index) {
  scheduler_.end_stall();
  while (sink_ == nullptr || !sink_->is_complete()) {
    OperatorQueue* const queue = scheduler_.select_next_queue(first_index);
    if (batches_ && batches_->has_rows() &&
        (queue == nullptr || !batches_->accepts_rows(queue->get_operator_index()) ||
         (sink_ != nullptr && sink_->can_stop_early()))) {
      if (context_.budget <= 0) return false;
      batches_->run_batch();
      continue;
    }
    if (queue == nullptr) break;
    if (context_.budget <= 0 || !scheduler_.prefetch_rows(*queue)) return false;
    const ReadLatchScope latch_scope;
    if (pauses_at_latches_ && !context_.partitions->try_latch(queue->get_next_partition()))
      return false;
    context_.charge_work(kRowCost);
    queue->load_next_row(frame_);
    enqueued_count_ = 0;
    const Operator& entry = queue->get_operator();
    const auto* expand = std::get_if<ExpandOperator>(&entry.action);
    if (expand != nullptr && expand->is_in_loop) queue->save_active_row(frame_);
    if (entry.chunk_index != kNoSlot) {
      frame_[entry.chunk_index] = queue->get_progress().cursor.get_chunk_index();
    }
    if (is_row_obsolete() || run_active_row(*queue)) {
      queue->finish_active_row();
    } else {
      queue->save_active_row(frame_);
    }
  }
  return true;
}

bool Pipeline::is_row_obsolete() {
  if (sink_ == nullptr || !sink_->can_stop_early() || !sink_->is_satisfied(frame_)) return false;
  satisfied_edge_count_ = context_.edge_count;
  return true;
}

// Passes on a row that the operator `index` yielded. Returns false if that operator should pause.
[[gnu::always_inline]] inline bool Pipeline::emit_row(std::uint32_t index,
                                                      std::uint64_t row_count) {
  push_row(index + 1, row_count);
  return context_.budget > 0 && enqueued_count_ < context_.settings.scale_threshold(kBatchSize) &&
         !is_row_obsolete() && !(batches_ && batches_->is_full());
}

bool Pipeline::emit_scanned_row(std::uint32_t index, OperatorCursor& cursor) {
  if (const Slot chunk_index = stage_->operators[index].chunk_index; chunk_index != kNoSlot) {
    frame_[chunk_index] = cursor.get_chunk_index();
    ++cursor.row_count;
  }
  return emit_row(index);
}

// Returns true once the frame's row is exhausted.
inline bool Pipeline::run_active_row(OperatorQueue& queue) {
  const std::uint32_t index = queue.get_operator_index();
  const OperatorAction& action = queue.get_operator().action;
  OperatorQueue::Progress& progress = queue.get_progress();
  if (const auto* unwind = std::get_if<UnwindOperator>(&action))
    return run_unwind(*unwind, index, progress);
  if (context_.partitions == nullptr) {
    push_row(index);  // A suspended row.
    return true;
  }

  if (std::holds_alternative<ExpandOperator>(action)) {
    return run_expand(index, progress.partition, progress.cursor);
  }
  const Snapshot& snapshot = context_.partitions->get_snapshot(progress.partition);
  if (const auto* scan = std::get_if<ScanNodesOperator>(&action)) {
    return reader_.scan_nodes(
        *scan, snapshot, progress.cursor, get_sort_bound(scan->sort_key),
        [&](std::uint64_t /*row_count*/) { return emit_scanned_row(index, progress.cursor); });
  }
  if (const auto* load = std::get_if<LoadNodeOperator>(&action)) {
    const auto* access = find_label_access(*load, frame_[load->node].get_node_key().label);
    require_well_formed(access != nullptr);
    if (!reader_.load_node(*load, *access, &snapshot)) return true;
    const bool has_many_rows = batches_->has_rows() || queue.has_full_prefetch_group();
    if (has_many_rows && collect_loaded_row(index) == kRowEnded) return true;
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

inline GraphReader::BatchTarget Pipeline::find_batch_target(const ExpandOperator& expand,
                                                            std::uint32_t index) {
  if (!uses_batches_ || expand.counts_edges || expand.sort_key) return {};
  const QuerySettings& settings = context_.settings;
  const bool is_in_scan = reader_.is_scanning_nodes();
  if (sink_ == nullptr || !sink_->can_stop_early()) {
    const bool has_other_rows =
        scheduler_.has_queued_rows(index) || batches_->has_rows() || is_in_scan;
    return {.batch = batches_->find_open_batch(index),
            .min_block_rows = has_other_rows ? 1 : settings.scale_threshold(kMinColumnRowCount),
            .pause_row_count = settings.scale_threshold(ColumnBatch::kFullRowCount)};
  }
  // A label scan would have to pause after every node that has a row.
  if (is_in_scan) return {};
  // Loads overlap their cache misses only in a batch.
  const bool loads_next =
      index + 1 < stage_->get_sink_index() &&
      std::holds_alternative<LoadNodeOperator>(stage_->operators[index + 1].action);
  return {.batch = batches_->find_open_batch(index),
          .min_block_rows = settings.scale_threshold(kMinColumnRowCount),
          .first_needed_edge = static_cast<std::int64_t>(satisfied_edge_count_) -
                               (loads_next ? kSpeculativeLoadCount : 0),
          .pause_row_count = 1};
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
    return reader_.expand_edges(expand, snapshot, cursor, {}, {}, [&](std::uint64_t /*row_count*/) {
      return emit_scanned_row(index, cursor);
    });
  }
  const Value sort_bound = get_sort_bound(expand.sort_key);
  // A list that is read from its better end has then yielded all rows that the sink needs.
  const bool pauses_at_first_bound = expand.sort_key && sort_bound.is_null();
  const auto visit_row = [&](std::uint64_t row_count) {
    const bool continues = emit_row(index, row_count);
    if (expand.is_in_loop) scheduler_.get_queue(index).load_active_row(frame_);
    return continues && (!pauses_at_first_bound || get_sort_bound(expand.sort_key).is_null());
  };
  return reader_.expand_edges(expand, snapshot, cursor, sort_bound,
                              find_batch_target(expand, index), visit_row);
}

bool Pipeline::run_unwind(const UnwindOperator& unwind, std::uint32_t index,
                          OperatorQueue::Progress& progress) {
  if (progress.unwound_list.is_null()) {
    if (progress.cursor.is_started()) {
      progress.unwound_list = evaluator_.evaluate_root(unwind.list);
    } else if (!evaluate_in_operator(unwind.list, index, progress.unwound_list)) {
      forward_row(index, {Destination::kCoordinator});
      return true;
    }
  }
  const Value& list = progress.unwound_list;
  if (list.is_null()) return true;
  const std::span<const Value> elements =
      list.is_list() ? list.get_elements() : std::span(&list, 1);
  if (elements.empty() && unwind.optional_subplan) {
    for (const Slot slot : unwind.slots) frame_[slot] = {};
    push_row(index + 1);
  }
  while (progress.cursor.index < elements.size()) {
    const Value& element = elements[progress.cursor.index++];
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
  return progress.cursor.index >= elements.size();
}

void Pipeline::defer_rows() {
  GRAPH_CHECK(context_.partitions != nullptr && !scheduler_.has_suspended_rows(),
              "only a storage server defers rows, and it suspends none");
  batches_->defer_rows();
  for (OperatorQueue* queue : scheduler_.take_pending_queues()) {
    while (queue->has_rows()) {
      queue->load_next_row(frame_);
      queue->finish_active_row();
      context_.charge_work(kRowCost);
      const OperatorQueue::Progress& progress = queue->get_progress();
      forwarder_.defer_row(queue->get_operator_index(), progress.partition, progress.cursor);
    }
  }
}

}  // namespace epochgraph
