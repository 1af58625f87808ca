// The functions of GroupTable that add a whole ColumnBatch: first all groups, then one aggregate
// after another.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "query/execution/column_batch.h"
#include "query/execution/group_table.h"

namespace epochgraph {
namespace {

// A table with more groups does not fit the CPU cache.
constexpr std::size_t kMinPrefetchedGroupCount = 2048;
// Up to this many groups, the rows of a batch are ordered by group.
constexpr std::size_t kMaxOrderedGroupCount = 32;
// Fewer values of one group are added one by one.
constexpr std::size_t kMinScalarCount = 8;

// Stores the Scalar::bits of the non-null values in `rows` of `column`, and shortens `scalars` to
// them. Returns their type, or kNull unless they all have the same one and none is NaN.
ScalarType gather_scalars(const ColumnView& column, std::span<const std::uint16_t> rows,
                          std::span<std::int64_t>& scalars) {
  const auto first =
      std::ranges::find_if(rows, [&](std::size_t row) { return !column[row].is_null(); });
  if (first == rows.end()) {
    scalars = {};
    return ScalarType::kInt;
  }
  const ScalarType type =
      ValueVector::Lane::get_scalar_type(ValueVector::Lane::from_value(column[*first]).type);
  const ValueType value_type = column[*first].get_type();
  std::size_t count = 0;
  for (const std::size_t row : std::span(first, rows.end())) {
    const Value& value = column[row];
    const bool has_type = value.get_type() == value_type &&
                          (type != ScalarType::kTimestamp ||
                           value.has_same_bits(Value::make_datetime(value.get_datetime())));
    if (!has_type && !value.is_null()) return ScalarType::kNull;
    scalars[count] = value.get_int();
    count += value.is_null() ? 0 : 1;
  }
  scalars = scalars.first(count);
  const auto is_nan = [](std::int64_t bits) { return std::isnan(std::bit_cast<double>(bits)); };
  return type == ScalarType::kFloat && std::ranges::any_of(scalars, is_nan) ? ScalarType::kNull
                                                                            : type;
}

}  // namespace

void GroupTable::find_or_add_groups(const ColumnBatch& batch, Frame& frame,
                                    std::span<std::uint32_t> groups) {
  absl::InlinedVector<std::pair<Value*, const Value*>, 6> columns;
  for (const Slot slot : slots_) {
    if (const ColumnBatch::Column* column = batch.find_column(slot))
      columns.emplace_back(&frame[slot], column->values.data());
  }
  if (columns.empty() || key_count_ == 0) {
    batch.load_row(0, frame);
    std::ranges::fill(groups, static_cast<std::uint32_t>(find_or_add_group(frame)));
    return;
  }

  if ((experiment_flags & 64) && get_group_count() == 0) reserve_rows(groups.size());
  std::array<std::uint64_t, ColumnBatch::kMaxRowCount> hashes;
  std::fill_n(hashes.begin(), groups.size(), 0);
  for (const Slot slot : std::span(slots_).first(key_count_)) {
    const ColumnView keys = batch.get_view(slot, frame);
    for (std::size_t row = 0; row < groups.size(); ++row)
      hashes[row] = KeyedRows::add_to_hash(hashes[row], keys[row]);
  }
  if (get_group_count() >= context_.settings.scale_threshold(kMinPrefetchedGroupCount))
    prefetch_groups(std::span(hashes).first(groups.size()));
  context_.charge_work(2 * std::ssize(groups));
  for (std::size_t row = 0; row < groups.size(); ++row) {
    bool is_repeated = row > 0;
    for (const auto& [target, values] : columns) {
      is_repeated = is_repeated && target->has_same_bits(values[row]);
      *target = values[row];
    }
    groups[row] = is_repeated ? groups[row - 1]
                              : static_cast<std::uint32_t>(find_or_add_group(frame, hashes[row]));
  }
}

void GroupTable::prefetch_groups(std::span<const std::uint64_t> hashes) const {
  const HashIndex& index = groups_.get_index();
  for (const std::uint64_t hash : hashes) index.prefetch_bucket(hash);
  for (const std::uint64_t hash : hashes) {
    if (const std::optional<std::uint32_t> group = index.find_first_entry(hash)) {
      __builtin_prefetch(groups_.get_rows().get_row(*group).data());
      const std::span<const AggregateState> states = states_.get_row(*group);
      if (!states.empty()) prefetch_object(states.front());
    }
  }
  // Otherwise g++ finds that a function which only prefetches has no effect, and drops its calls.
  asm volatile("");
}

bool GroupTable::try_add_scalars(AggregateState& state, const AggregateColumn& column,
                                 const ColumnView& arguments, const ColumnView& percentiles,
                                 std::span<const std::uint16_t> rows) {
  // Only the newer servers can merge the state in which add_scalars leaves a statistic.
  const bool is_statistic = column.function > AggregateFunction::kCollect;
  if (rows.size() < context_.settings.scale_threshold(kMinScalarCount) || column.is_distinct ||
      column.function == AggregateFunction::kCollect ||
      (is_statistic && context_.plan->catalog->cluster_version < kFourthClusterVersion)) {
    return false;
  }
  const Value& percentile = percentiles[rows[0]];
  const auto has_same_percentile = [&](std::size_t row) {
    return percentiles[row].has_same_bits(percentile);
  };
  if (!percentiles.is_constant() && !std::ranges::all_of(rows, has_same_percentile)) return false;
  std::array<std::int64_t, ColumnBatch::kMaxRowCount> buffer;
  std::span<std::int64_t> scalars = buffer;
  const ScalarType type = gather_scalars(arguments, rows, scalars);
  if (type == ScalarType::kNull) return false;
  update_state(state, [&] { state.add_scalars(type, scalars, percentile); });
  return true;
}

bool GroupTable::try_add_rows(const ColumnBatch& batch, Frame& frame) {
  const auto fits_batch = [&](Slot slot) {
    return slot == kNoSlot || ColumnBatch::fits_value(batch.get_view(slot, frame)[0]);
  };
  if (can_stop_early_ || !std::ranges::all_of(slots_, fits_batch) ||
      !std::ranges::all_of(sink_->aggregates, fits_batch, &AggregateColumn::argument) ||
      sink_->aggregates.size() > ColumnBatch::kMaxColumnCount) {
    return false;
  }
  std::array<std::uint32_t, ColumnBatch::kMaxRowCount> group_buffer;
  const std::span groups(group_buffer.data(), batch.get_row_count());
  find_or_add_groups(batch, frame, groups);
  if (sink_->aggregates.empty()) return true;

  // The rows of one group keep their order.
  std::array<std::uint16_t, ColumnBatch::kMaxRowCount> row_buffer;
  const std::span rows(row_buffer.data(), groups.size());
  if (get_group_count() > 1 && get_group_count() <= kMaxOrderedGroupCount) {
    std::array<std::uint16_t, kMaxOrderedGroupCount + 1> offsets{};
    for (const std::uint32_t group : groups) ++offsets[group + 1];
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    for (std::size_t row = 0; row < rows.size(); ++row)
      rows[offsets[groups[row]]++] = static_cast<std::uint16_t>(row);
  } else {
    std::iota(rows.begin(), rows.end(), std::uint16_t{0});
  }

  const Value null;
  for (std::size_t index = 0; index < sink_->aggregates.size(); ++index) {
    const AggregateColumn& column = sink_->aggregates[index];
    const auto get_view = [&](Slot slot) {
      return slot != kNoSlot ? batch.get_view(slot, frame) : ColumnView(null);
    };
    const ColumnView arguments = get_view(column.argument);
    const ColumnView percentiles = get_view(column.percentile);
    context_.charge_work(1 + std::ssize(rows) / 2);
    for (std::size_t begin = 0, end = 0; begin < rows.size(); begin = end) {
      const std::uint32_t group = groups[rows[begin]];
      while (end < rows.size() && groups[rows[end]] == group) ++end;
      const std::span<const std::uint16_t> group_rows = rows.subspan(begin, end - begin);
      AggregateState& state = states_.get_row(group)[index];
      if (column.argument == kNoSlot) {
        state.add_rows(std::ssize(group_rows));
      } else if (group_rows.size() == 1 ||
                 !try_add_scalars(state, column, arguments, percentiles, group_rows)) {
        for (const std::size_t row : group_rows)
          add_argument(state, group, index, arguments[row], percentiles[row]);
      }
    }
  }
  return true;
}

}  // namespace epochgraph
