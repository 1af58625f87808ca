// The functions of StageFolder that aggregate the edges of a whole block.
#include <algorithm>

#include "graph/adjacency/edge_rows.h"
#include "query/subrequest/grouped_aggregate.h"
#include "query/subrequest/stage_folder.h"

namespace epochgraph {
namespace {

using graph_internal::EdgeRows;

// Each group of a block costs about as much as ten rows.
constexpr std::size_t kMaxGroupCount = 16;
// After this many blocks in a row, the rest of a step does not try again.
constexpr int kMaxFailedBlockCount = 2;
constexpr WorkBudget kBlockCost = 10;
constexpr FieldAccess kTargetField{FieldAccess::Kind::kNeighbor};

bool have_equal_lanes(std::span<const ValueVector* const> keys, std::size_t left,
                      std::size_t right) {
  return std::ranges::all_of(keys, [&](const ValueVector* key) {
    return key->lane_types[left] == key->lane_types[right] &&
           (key->lane_types[left] == ValueVector::kNull || key->bits[left] == key->bits[right]);
  });
}

}  // namespace

bool GraphReader::StageFolder::try_run_vector_steps(const EdgeRows& rows) {
  const EdgeFold& fold = *reader_.fold_;
  if (reader_.skips_self_loop_ || !residual_ranges_.empty()) {
    context_.charge_work(2 * static_cast<WorkBudget>(rows.get_row_count()));
    for (std::size_t lane = 0; lane < rows.get_row_count(); ++lane)
      vectors_.active_lanes[lane] = passes_residual_tests(EdgeView(rows.get_row(lane))) ? 1 : 0;
  }
  if (fold.reads_target) vectors_.bind_field(expand_->target, kTargetField);
  for (std::size_t index = 0; index < expand_->loads.size(); ++index)
    vectors_.bind_field(expand_->loads[index].slot, list_->load_fields[index]);
  for (const auto& [slot, expression] : fold.edge_steps) {
    const ValueVector& result = vectors_.evaluate(expression);
    if (slot == kNoSlot) {
      if (!try_filter_lanes(result, vectors_.active_lanes)) return false;
      continue;
    }
    // The row's evaluation may fail here, even if a later filter rejects it.
    const bool may_fail = result.has_unsupported_lane();
    for (std::size_t lane = 0; may_fail && lane < result.size; ++lane) {
      if (vectors_.active_lanes[lane] != 0 && result.lane_types[lane] == ValueVector::kUnsupported)
        return false;
    }
    vectors_.bind_vector(slot, result);
  }
  return true;
}

bool GraphReader::StageFolder::try_add_groups(const EdgeRows& rows,
                                              std::span<const ValueVector* const> arguments,
                                              std::span<std::uint8_t> lanes,
                                              GroupedAggregate& aggregate) {
  absl::InlinedVector<const ValueVector*, 4> keys;
  for (const Slot slot : reader_.fold_->key_slots) keys.push_back(&vectors_.read_slot(slot));
  absl::InlinedVector<std::pair<std::string, std::span<std::uint8_t>>, 4> groups;
  while (!lanes.empty()) {
    const std::uint8_t first_lane = lanes[0];
    context_.charge_work(2 * kRowCost + std::ssize(lanes) / 4);
    // The evaluation of one row encodes the key of its group.
    if (groups.size() == kMaxGroupCount ||
        load_and_run_steps(EdgeView(rows.get_row(first_lane))) != Verdict::kAccepted) {
      return false;
    }
    const auto others = std::ranges::partition(
        lanes, [&](std::uint8_t lane) { return have_equal_lanes(keys, lane, first_lane); });
    groups.emplace_back(group_key_, lanes.first(lanes.size() - others.size()));
    lanes = others;
  }
  for (const auto& [key, group_lanes] : groups)
    aggregate.add_lanes(key, columns_, arguments, group_lanes);
  return true;
}

bool GraphReader::StageFolder::try_fold_rows(const EdgeRows& rows, GroupedAggregate& aggregate) {
  const auto read_field = [&](const EdgeView& edge, const FieldAccess& field) {
    Value value = reader_.read_edge_field(*expand_, reader_.edge_scan_, edge, field);
    reader_.charge_copy(value);
    return value;
  };
  const VectorEvaluator::FieldReader field_reader = read_field;
  vectors_.begin_rows(rows, field_reader);
  if (!try_run_vector_steps(rows)) return false;
  std::array<std::uint8_t, kMaxLaneCount> lane_buffer;
  std::size_t lane_count = 0;
  for (std::size_t lane = 0, end = rows.get_row_count(); lane < end; ++lane) {
    lane_buffer[lane_count] = static_cast<std::uint8_t>(lane);
    lane_count += vectors_.active_lanes[lane];
  }
  if (lane_count == 0) return true;
  const std::span lanes(lane_buffer.data(), lane_count);
  absl::InlinedVector<const ValueVector*, 8> arguments;
  for (const AggregateColumn& column : columns_) {
    const ValueVector* argument =
        column.argument != kNoSlot ? &vectors_.read_slot(column.argument) : nullptr;
    if (argument != nullptr && !GroupedAggregate::supports_lanes(column, *argument, lanes))
      return false;
    if (argument != nullptr) context_.charge_work(1 + static_cast<WorkBudget>(lane_count) / 8);
    arguments.push_back(argument);
  }
  if (!reader_.fold_->key_slots.empty()) return try_add_groups(rows, arguments, lanes, aggregate);
  aggregate.add_lanes({}, columns_, arguments, lanes);
  return true;
}

bool GraphReader::StageFolder::try_add_rows(const EdgeRows& rows, EdgeAggregate& aggregate,
                                            WorkBudget& budget) {
  if (failed_block_count_ == kMaxFailedBlockCount) return false;
  const WorkBudget initial_budget = context_.budget;
  context_.charge_work(kBlockCost);
  const bool is_added = try_vector_evaluation(
      [&] { return try_fold_rows(rows, static_cast<GroupedAggregate&>(aggregate)); });
  // The caller of the scan deducts the scan's work from the context.
  budget -= initial_budget - std::exchange(context_.budget, initial_budget);
  failed_block_count_ = is_added ? 0 : failed_block_count_ + 1;
  if (is_added) context_.edge_count += rows.get_row_count();
  return is_added;
}

}  // namespace epochgraph
