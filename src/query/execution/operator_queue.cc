#include "query/execution/operator_queue.h"

#include <algorithm>

#include "base/codec.h"
#include "query/subrequest/local_partitions.h"

namespace epochgraph {
namespace {

// The edges of a row are prefetched this many rows before its scan.
constexpr std::size_t kEdgePrefetchDistance = 2;

using ScanPosition = std::pair<PartitionId, OperatorCursor>;

// A DegreeOperator counts too: its list is usually expanded next.
const AdjacencyKey* find_first_list(const OperatorAction& action) {
  const std::vector<AdjacencyAccess>* lists = nullptr;
  if (const auto* expand = std::get_if<ExpandOperator>(&action)) lists = &expand->lists;
  if (const auto* degree = std::get_if<DegreeOperator>(&action)) lists = &degree->lists;
  return lists == nullptr || lists->empty() ? nullptr : &lists->front().key;
}

ScanPosition decode_position(const Value& position) {
  return *decode_from_string<ScanPosition>(position.get_string());
}

PartitionId get_partition(const Value& position) {
  return position.is_int() ? PartitionId(static_cast<std::uint32_t>(position.get_int()))
                           : decode_position(position).first;
}

}  // namespace

Slot get_source_slot(const OperatorAction& action) {
  if (const auto* expand = std::get_if<ExpandOperator>(&action)) return expand->source;
  if (const auto* load = std::get_if<LoadNodeOperator>(&action)) return load->node;
  if (const auto* degree = std::get_if<DegreeOperator>(&action)) return degree->source;
  return kNoSlot;
}

void OperatorQueue::start(const Stage& stage, std::uint32_t operator_index) {
  operator_ = &stage.operators[operator_index];
  operator_index_ = operator_index;
  source_ = get_source_slot(operator_->action);
  slots_ = stage.row_slots[operator_index];
  rows_.reset(slots_.size() + 1);
}

void OperatorQueue::clear() {
  for (RowBuffer* rows : {&rows_, &active_row_, &suspended_rows_}) {
    if (rows->is_used()) rows->reset();
  }
  dequeued_count_ = prefetched_count_ = 0;
  progress_.unwound_list = {};
}

Value OperatorQueue::encode_position(PartitionId partition, const OperatorCursor& cursor) {
  return Value::make_string(encode_to_string(ScanPosition(partition, cursor)));
}

void OperatorQueue::suspend_row(const Frame& frame) {
  if (!suspended_rows_.is_used()) suspended_rows_.reset(rows_.get_width());
  suspended_rows_.append_row(frame, slots_, Value::make_int(0));
}

bool OperatorQueue::resume_rows() {
  if (suspended_rows_.get_row_count() == 0) return false;
  GRAPH_CHECK(!has_rows(), "operator {} retries its suspended rows before it has run its others",
              operator_index_);
  std::swap(rows_, suspended_rows_);
  return true;
}

void OperatorQueue::save_active_row(const Frame& frame) {
  if (has_active_row()) return;
  active_row_.reset(slots_.size());
  active_row_.append_row(frame, slots_);
}

PartitionId OperatorQueue::get_next_partition() const {
  if (has_active_row()) return progress_.partition;
  const std::size_t index = source_ == kNoSlot ? dequeued_count_ : rows_.get_row_count() - 1;
  return get_partition(rows_.get_row(index).back());
}

// Taking the newest row keeps loops depth-first.
void OperatorQueue::dequeue_row(Frame& frame) {
  GRAPH_CHECK(dequeued_count_ < rows_.get_row_count(), "operator {} has no queued row",
              operator_index_);
  if (prefetched_count_ > 0 && --prefetched_count_ >= kEdgePrefetchDistance)
    prefetch_nta(std::exchange(postponed_edges_[prefetched_count_ - kEdgePrefetchDistance], {}));
  const Value position =
      source_ == kNoSlot ? take_first_row(frame) : rows_.take_last_row(slots_, frame);
  if (position.is_int()) {
    progress_.partition = get_partition(position);
    progress_.cursor.restart_at(0);
  } else {
    std::tie(progress_.partition, progress_.cursor) = decode_position(position);
  }
  progress_.unwound_list = {};
}

Value OperatorQueue::take_first_row(Frame& frame) {
  rows_.load_row(dequeued_count_, slots_, frame);
  Value position = rows_.get_row(dequeued_count_).back();
  if (++dequeued_count_ == rows_.get_row_count()) {
    rows_.reset(rows_.get_width());
    dequeued_count_ = 0;
  }
  return position;
}

void OperatorQueue::append_prefetch_keys(LocalPartitions& partitions, const Frame& frame,
                                         std::vector<PrefetchKey>& keys) {
  const auto column = static_cast<std::size_t>(std::ranges::find(slots_, source_) - slots_.begin());
  const bool is_global = column == slots_.size();  // All rows read the same node.
  const AdjacencyKey* list = find_first_list(operator_->action);
  const auto* expand = std::get_if<ExpandOperator>(&operator_->action);
  const bool has_filters = expand != nullptr && !expand->ranges.empty();
  const std::size_t row_count = rows_.get_row_count();
  prefetched_count_ = std::min(row_count, kPrefetchCount);
  const std::size_t key_count = is_global ? 1 : prefetched_count_;
  for (std::size_t offset = 1; offset <= key_count; ++offset) {
    const std::span<const Value> row = rows_.get_row(row_count - offset);
    const Snapshot* const snapshot = partitions.try_find_snapshot(get_partition(row.back()));
    if (snapshot == nullptr) continue;
    PrefetchKey& key = keys.emplace_back();
    key.snapshot = snapshot;
    key.node = (is_global ? frame[source_] : row[column]).get_node_key();
    key.list = list;
    key.has_filters = has_filters;
    if (offset > kEdgePrefetchDistance)
      key.postponed_edges = &postponed_edges_[prefetched_count_ - offset];
  }
}

}  // namespace epochgraph
