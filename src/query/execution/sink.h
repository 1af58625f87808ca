// The end of a stage. A storage server fills a sink with its rows and encodes it as a partial
// result; the coordinator merges those with its own rows, and then drains it into the next stage.
#pragma once

#include <cstdint>
#include <memory>
#include <tuple>

#include "base/bytes.h"
#include "base/hash.h"
#include "query/execution/hash_index.h"

namespace epochgraph {

class ColumnBatch;
class PartialAggregate;

// A counter for each argument index of a subplan.
class ArgumentCounters {
 public:
  explicit ArgumentCounters(ExecutionContext& context) : context_(context) {}

  void reset(Slot argument_index) {
    argument_index_ = argument_index;
    first_counter_ = 0;
    if (const std::unique_ptr<OtherCounters> others = std::move(others_)) {
      others->index.reset();
      others->counters.reset(context_, 0);
    }
  }
  std::int64_t get_argument(const Frame& frame) const {
    return argument_index_ == kNoSlot ? 0 : frame[argument_index_].get_int();
  }
  // The reference is valid until the next call.
  std::uint64_t& get_counter(std::int64_t argument) {
    return argument == 0 ? first_counter_ : find_or_add_counter(argument);
  }
  std::uint64_t& get_counter(const Frame& frame) { return get_counter(get_argument(frame)); }

  template <typename Visitor>
  void visit_counters(Visitor visitor) const {
    visitor(0, first_counter_);
    for (std::size_t index = 0; others_ && index < others_->counters.get_row_count(); ++index) {
      std::apply(visitor, others_->counters.get_row(index)[0]);
    }
  }
  std::size_t get_byte_count() const {
    return others_ ? others_->counters.get_row_count() * 16 : 0;
  }

 private:
  struct OtherCounters {
    HashIndex index;
    SegmentedRows<std::pair<std::int64_t, std::uint64_t>> counters;
  };

  std::uint64_t& find_or_add_counter(std::int64_t argument) {
    if (!others_) {
      others_ = std::make_unique<OtherCounters>(HashIndex(context_));
      others_->counters.reset(context_, 1);
    }
    auto& counters = others_->counters;
    const auto [entry, is_new] = others_->index.find_or_add(
        mix_bits(argument),
        [&](std::uint32_t index) { return counters.get_row(index)[0].first == argument; });
    if (is_new) counters.begin_row().emplace_back(argument, 0);
    return counters.get_row(entry)[0].second;
  }

  ExecutionContext& context_;
  Slot argument_index_ = kNoSlot;
  std::uint64_t first_counter_ = 0;
  std::unique_ptr<OtherCounters> others_;
};

// The values of SKIP, and of SKIP plus LIMIT. Either slot may be kNoSlot.
inline std::pair<std::uint64_t, std::uint64_t> read_row_range(const Frame& frame, Slot skip,
                                                              Slot limit) {
  const std::uint64_t begin = skip == kNoSlot ? 0 : convert_to_row_count(frame[skip], "SKIP");
  return {begin, limit == kNoSlot ? std::numeric_limits<std::uint64_t>::max()
                                  : begin + convert_to_row_count(frame[limit], "LIMIT")};
}

enum class DrainState : std::uint8_t { kRow, kBusy, kDone };

class Sink {
 public:
  virtual ~Sink() = default;

  // Releases the rows and their memory account.
  virtual void clear() = 0;
  // A hint that about `row_count` rows or records follow; at most a few thousand.
  virtual void reserve_rows(std::size_t /*row_count*/) {}
  virtual void add_row(const Frame& frame) = 0;
  // As add_row for each row of `batch`, using `frame` as scratch space. Returns false, and adds no
  // row, if it would be no faster.
  virtual bool try_add_rows(const ColumnBatch& /*batch*/, Frame& /*frame*/) { return false; }
  // Adds the row once per edge of ExecutionContext::edge_batch. Only for a stage with
  // ExpandOperator::counts_edges.
  virtual void count_rows(const Frame& /*frame*/, std::uint64_t /*row_count*/) {}
  // Adds `row_count` rows with the frame's keys, and with one of `columns` per aggregate. Only for
  // a stage with an EdgeFold.
  virtual void add_partials(const Frame& frame, std::uint64_t row_count,
                            std::span<const PartialAggregate> /*columns*/) {
    count_rows(frame, row_count);
  }
  // If there is one, a row with the frame's arguments whose first sort key comes after this value
  // cannot change the result.
  virtual const Value* find_sort_bound(const Frame& /*frame*/) { return nullptr; }
  // The second sort key of the row that find_sort_bound refers to. Requires two sort keys.
  virtual const Value* find_tie_bound(const Frame& /*frame*/) { return nullptr; }
  // True if SortSink::keeps_ties holds so many rows that the next stage should reduce them now.
  virtual bool has_excess_ties() const { return false; }

  // True if some number of rows per argument is enough.
  bool can_stop_early() const { return can_stop_early_; }
  // True if no further row with the frame's arguments can change the result.
  virtual bool is_satisfied(const Frame& /*frame*/) { return false; }
  // True if is_satisfied also reads the row's ordinal, and answers for the rows from there on.
  bool stops_at_ordinal() const { return stop_ordinal_ != kNoSlot; }
  // True if no further row at all can.
  bool is_complete() const { return is_complete_; }

  virtual std::size_t get_byte_count() const = 0;
  // Appends records as far as the budget allows. Returns true after the last one.
  virtual bool encode_partial(ByteWriter& writer) = 0;
  // Merges one record of a partial result, using `frame` as scratch space.
  virtual void merge_record(ByteReader& reader, Frame& frame) = 0;

  // Performs one step of draining. After kRow, the frame holds the next row.
  virtual DrainState drain_row(Frame& /*frame*/) { return DrainState::kDone; }

 protected:
  // True if the frame's row is not needed once enough rows have ordinals up to `last_ordinal`.
  bool follows_ordinal(const Frame& frame, std::int64_t last_ordinal) const {
    const Value& ordinal = frame[stop_ordinal_];
    return ordinal.is_int() && (needs_ordinal_ties_ ? ordinal.get_int() > last_ordinal
                                                    : ordinal.get_int() >= last_ordinal);
  }

  Slot stop_ordinal_ = kNoSlot;
  bool needs_ordinal_ties_ = false;
  bool can_stop_early_ = false;
  bool is_complete_ = false;
};

}  // namespace epochgraph
