#include "query/execution/group_table.h"

#include <algorithm>

#include "base/hash.h"
#include "cypher/functions/partial_aggregate.h"
#include "cypher/value/comparison.h"
#include "query/subrequest/wire_format.h"

namespace epochgraph {

void KeyedRows::reset(std::size_t width) {
  rows_.reset(width);
  index_.reset();
  memory_.release_all();
}

[[gnu::noinline]] bool KeyedRows::try_merge_keys(std::uint32_t index, const Frame& frame,
                                                 std::span<const Slot> key_slots) {
  ExecutionContext& context = memory_.get_context();
  const std::span<const Value> row = rows_.get_row(index);
  const auto are_keys_equivalent = [&] {
    for (std::size_t column = 0; column < key_slots.size(); ++column) {
      if (!are_equivalent(row[column], frame[key_slots[column]])) return false;
    }
    return true;
  };
  if (!context.charge_comparisons(are_keys_equivalent)) return false;
  for (std::size_t column = 0; column < key_slots.size() && context.plan->has_pattern; ++column) {
    const Value& value = frame[key_slots[column]];
    const Value& kept = row[column];
    if (!value.has_same_bits(kept) &&
        context.charge_comparisons([&] { return compare_representations(value, kept); }) < 0) {
      rows_.replace_value(index, column, value);
    }
  }
  return true;
}

std::pair<std::uint32_t, bool> KeyedRows::find_or_add(const Frame& frame,
                                                      std::span<const Slot> slots,
                                                      std::size_t key_count, std::uint64_t hash) {
  std::pair<std::uint32_t, bool> result{0, rows_.get_row_count() == 0};
  if (key_count > 0) {
    result = index_.find_or_add(hash, [&](std::uint32_t index) {
      const Value* row = rows_.get_row(index).data();
      for (std::size_t column = 0; column < key_count; ++column) {
        if (!row[column].has_same_bits(frame[slots[column]]))
          return try_merge_keys(index, frame, slots.first(key_count));
      }
      return true;
    });
  }
  if (result.second) {
    rows_.append_row(frame, slots);
    memory_.add_bytes(HashIndex::kBytesPerEntry);
  }
  return result;
}

bool GroupTable::reduces_rows(const GroupSink& sink) {
  return sink.counts_neighbors || sink.limit != kNoSlot ||
         !std::ranges::all_of(sink.aggregates, &AggregateColumn::is_distinct);
}

void GroupTable::start(const GroupSink& sink, Slot argument_index, const Frame& frame) {
  clear();
  sink_ = &sink;
  if (argument_index != kNoSlot) slots_.push_back(argument_index);
  slots_.insert(slots_.end(), sink.keys.begin(), sink.keys.end());
  key_count_ = slots_.size();
  slots_.insert(slots_.end(), sink.carried.begin(), sink.carried.end());
  if (sink.ordinal != kNoSlot) slots_.push_back(sink.ordinal);
  groups_.reset(slots_.size());
  states_.reset(context_, sink.aggregates.size());
  can_stop_early_ = sink.limit != kNoSlot && (sink.ordinal == kNoSlot || argument_index == kNoSlot);
  stop_ordinal_ = can_stop_early_ ? sink.ordinal : kNoSlot;
  is_complete_ = false;
  if (!can_stop_early_) return;
  needs_ordinal_ties_ = sink.skip != kNoSlot;
  end_count_ = std::max<std::uint64_t>(read_row_range(frame, sink.skip, sink.limit).second, 1);
  group_counts_.reset(argument_index);
}

[[gnu::noinline]] void GroupTable::count_toward_limit(const Frame& frame) {
  if (!stops_at_ordinal()) {
    const bool is_correlated = key_count_ > sink_->keys.size();
    is_complete_ = ++group_counts_.get_counter(frame) >= end_count_ && !is_correlated;
    return;
  }
  require_well_formed(frame[stop_ordinal_].is_int());
  least_ordinals_.push_back(frame[stop_ordinal_].get_int());
  std::ranges::push_heap(least_ordinals_);
  if (least_ordinals_.size() <= end_count_) return;
  std::ranges::pop_heap(least_ordinals_);
  least_ordinals_.pop_back();
}

bool GroupTable::is_satisfied(const Frame& frame) {
  if (!stops_at_ordinal()) return group_counts_.get_counter(frame) >= end_count_;
  return least_ordinals_.size() == end_count_ && follows_ordinal(frame, least_ordinals_.front());
}

void GroupTable::clear() {
  slots_.clear();
  groups_.reset();
  states_.reset(context_, 0);
  if (const std::unique_ptr<CountedValues> values = std::move(counted_values_)) {
    values->rows.reset();
    values->index.reset();
  }
  memory_.release_all();
  drained_count_ = 0;
  if (!can_stop_early_) return;
  group_counts_.reset(kNoSlot);
  reset_buffer(least_ordinals_);
}

[[gnu::flatten]] std::size_t GroupTable::find_or_add_group(const Frame& frame, std::uint64_t hash) {
  const auto [group, is_new] = groups_.find_or_add(frame, slots_, key_count_, hash);
  if (is_new) {
    GRAPH_CHECK(group == states_.get_row_count() && drained_count_ == 0,
                "group {} joins a table of {} groups, of which {} are drained", group,
                states_.get_row_count(), drained_count_);
    std::vector<AggregateState>& states = states_.begin_row();
    for (const AggregateColumn& column : sink_->aggregates) {
      states.emplace_back(column.function, column.is_distinct && !is_counted_here(column));
    }
    memory_.add_bytes(sink_->aggregates.size() * sizeof(AggregateState));
    if (can_stop_early_) count_toward_limit(frame);
  } else if (sink_->ordinal != kNoSlot) {
    const Value& ordinal = frame[sink_->ordinal];
    const Value& least = groups_.get_rows().get_row(group).back();
    if (ordinal.is_int() && least.is_int() && ordinal.get_int() < least.get_int()) {
      groups_.get_rows().replace_value(group, slots_.size() - 1, ordinal);
    }
  }
  return group;
}

void GroupTable::reserve_rows(std::size_t row_count) {
  if (key_count_ > 0) {
    groups_.reserve_rows(row_count);
    states_.reserve_rows(row_count);
  }
  if (std::ranges::any_of(sink_->aggregates,
                          [&](const AggregateColumn& column) { return is_counted_here(column); })) {
    CountedValues& values = ensure_counted_values();
    values.rows.reserve_rows(row_count);
    values.index.reserve_entries(row_count);
  }
}

GroupTable::CountedValues& GroupTable::ensure_counted_values() {
  if (!counted_values_) {
    counted_values_ = std::make_unique<CountedValues>(context_);
    counted_values_->rows.reset(2);
  }
  return *counted_values_;
}

void GroupTable::count_distinct_value(std::size_t group, std::size_t column, const Value& value) {
  RowBuffer& rows = ensure_counted_values().rows;
  const auto state = static_cast<std::int64_t>(group * states_.get_width() + column);
  const auto is_equal = [&](std::uint32_t entry) {
    const std::span<const Value> row = rows.get_row(entry);
    return row[0].get_int() == state &&
           context_.charge_comparisons([&] { return are_equivalent(row[1], value); });
  };
  const std::uint64_t hash = hash_value(value) + state * kGoldenRatioBits;
  if (!counted_values_->index.find_or_add(hash, is_equal).second) return;
  rows.append_row({}, {}, Value::make_int(state), value);
  memory_.add_bytes(HashIndex::kBytesPerEntry);
  states_.get_row(group)[column].add_rows(1);
}

void GroupTable::add_value(AggregateState& state, const Value& argument, const Value& percentile) {
  update_state(state, [&] { state.add_value(argument, percentile); });
}

void GroupTable::add_row(const Frame& frame) {
  const std::size_t group = find_or_add_group(frame);
  const std::span<AggregateState> states = states_.get_row(group);
  const Value null;
  for (std::size_t index = 0; index < states.size(); ++index) {
    const AggregateColumn& column = sink_->aggregates[index];
    if (column.argument == kNoSlot) {
      states[index].add_rows(1);
    } else {
      add_argument(states[index], group, index, frame[column.argument],
                   column.percentile == kNoSlot ? null : frame[column.percentile]);
    }
  }
}

void GroupTable::count_rows(const Frame& frame, std::uint64_t row_count) {
  const AggregateColumn* column = sink_->aggregates.data();
  for (AggregateState& state : states_.get_row(find_or_add_group(frame))) {
    const Slot percentile = column->percentile;
    const Slot argument = column++->argument;
    const std::vector<Slot>& batch_slots = context_.edge_batch_slots;
    if (const auto slot = std::ranges::find(batch_slots, argument); slot != batch_slots.end()) {
      const EdgeBatch::Column& values = context_.edge_batch.columns[slot - batch_slots.begin()];
      update_state(state, [&] {
        state.add_scalars(values.type, values.values,
                          percentile == kNoSlot ? Value() : frame[percentile]);
      });
    } else if (argument == kNoSlot || !frame[argument].is_null()) {
      state.add_rows(static_cast<std::int64_t>(row_count));
    }
  }
}

void GroupTable::add_partials(const Frame& frame, std::uint64_t /*row_count*/,
                              std::span<const PartialAggregate> columns) {
  const PartialAggregate* column = columns.data();
  for (AggregateState& state : states_.get_row(find_or_add_group(frame)))
    update_state(state, [&] { column++->add_to_state(state); });
}

bool GroupTable::encode_partial(ByteWriter& writer) {
  for (; drained_count_ < states_.get_row_count(); ++drained_count_) {
    if (context_.budget <= 0) return false;
    context_.charge_work(kRowCost);
    begin_record(writer);
    encode_row_values(writer, groups_.get_rows().get_row(drained_count_), context_);
    for (const AggregateState& state : states_.get_row(drained_count_)) {
      context_.charge_bytes(state.get_byte_size() - sizeof(state));
      state.encode(writer);
    }
  }
  return true;
}

void GroupTable::merge_record(ByteReader& reader, Frame& frame) {
  decode_slots(reader, context_, slots_, frame);
  const std::size_t group = find_or_add_group(frame);
  const std::span<AggregateState> states = states_.get_row(group);
  for (std::size_t index = 0; index < states.size(); ++index) {
    if (!is_counted_here(sink_->aggregates[index])) {
      update_state(states[index], [&] { states[index].merge_encoded(reader); });
      continue;
    }
    states[index].merge_row_count(reader);
    Value value;
    for (std::uint64_t count = reader.read_varint(); count > 0 && reader.is_ok(); --count) {
      value.decode(reader);
      count_distinct_value(group, index, value);
    }
  }
}

DrainState GroupTable::drain_row(Frame& frame) {
  if (drained_count_ == groups_.get_rows().get_row_count()) return DrainState::kDone;
  groups_.get_rows().load_row(drained_count_, slots_, frame);
  const AggregateColumn* column = sink_->aggregates.data();
  for (const AggregateState& state : states_.get_row(drained_count_++)) {
    Value& result = frame[column++->result];
    context_.charge_bytes(state.get_byte_size() - sizeof(state));
    result = state.get_result();
    // It may stem from a reply.
    if (!result.is_number()) require_declared_elements(result, context_.get_schema());
  }
  return DrainState::kRow;
}

}  // namespace epochgraph
