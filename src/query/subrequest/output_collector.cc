#include "query/subrequest/output_collector.h"

#include <algorithm>

#include "cypher/value/comparison.h"
#include "query/coordinator/resumable_task.h"
#include "query/subrequest/wire_format.h"

namespace epochgraph {
namespace {

constexpr std::size_t kSortRunLength = 512;
constexpr std::uint64_t kAllRows = std::numeric_limits<std::uint64_t>::max();

std::uint64_t get_sufficient_row_count(const Subplan& subplan, const Frame& frame) {
  if (subplan.row_bound == kNoSlot) return subplan.result == SubplanResult::kExists ? 1 : kAllRows;
  const Value& bound = frame[subplan.row_bound];
  if (bound.is_number() && bound.get_number() < 0x1p53) {
    return static_cast<std::uint64_t>(std::max(bound.get_number(), 0.0)) + 1;
  }
  return kAllRows;
}

// A merge sort that pauses whenever the budget is spent.
ResumableTask sort_values(std::vector<Value>& values, ExecutionContext& context) {
  const auto is_ordered_before = [&context](const Value& left, const Value& right) {
    return context.charge_comparisons([&] {
      const int order = compare_for_ordering(left, right);
      return order != 0 ? order : compare_representations(left, right);
    }) < 0;
  };
  const std::size_t size = values.size();
  const std::size_t run_length = context.settings.scale_threshold(kSortRunLength);
  for (std::size_t begin = 0; begin < size; begin += run_length) {
    const std::size_t count = std::min(run_length, size - begin);
    std::ranges::sort(std::span(values).subspan(begin, count), is_ordered_before);
    context.charge_work(static_cast<WorkBudget>(count) * 2 * kRowCost);
    if (context.budget <= 0) co_await std::suspend_always();
  }
  for (std::size_t length = run_length; length < size; length *= 2) {
    std::vector<Value> merged;
    merged.reserve(size);
    for (std::size_t begin = 0; begin < size; begin += 2 * length) {
      const std::size_t middle = std::min(begin + length, size);
      const std::size_t end = std::min(middle + length, size);
      for (std::size_t left = begin, right = middle; merged.size() < end;) {
        const bool takes_right =
            left == middle || (right < end && is_ordered_before(values[right], values[left]));
        merged.push_back(std::move(values[takes_right ? right++ : left++]));
        if (!context.charge_work(2)) co_await std::suspend_always();
      }
    }
    values = std::move(merged);
  }
}

}  // namespace

// Distributes the rows to one list per argument.
struct OutputCollector::ListBuilder {
  ListBuilder(OutputCollector& collector, RowBuffer& results, std::span<const Value> join_keys)
      : context(collector.context_),
        rows(collector.rows_.get_rows()),
        keys(context),
        task(join_keys.empty() ? build_lists(collector, results)
                               : build_join_lists(join_keys, results)) {
    keys.reset(1);
    lists.reset(context, 1);
  }
  ListBuilder(const ListBuilder&) = delete;
  ListBuilder& operator=(const ListBuilder&) = delete;
  ~ListBuilder() {
    keys.reset();
    lists.reset(context, 0);
  }

  bool must_pause() { return !context.charge_work(kCacheMissCost); }

  ResumableTask build_lists(const OutputCollector& collector, RowBuffer& results) {
    const bool is_correlated = collector.subplan_->argument_index != kNoSlot;
    while (lists.get_row_count() < collector.argument_count_) {
      lists.begin_row().emplace_back();
      if (must_pause()) co_await std::suspend_always();
    }
    for (std::size_t index = 0; index < rows.get_row_count(); ++index) {
      const std::span<const Value> row = rows.get_row(index);
      const auto argument = static_cast<std::size_t>(is_correlated ? row[0].get_int() : 0);
      require_well_formed(argument < lists.get_row_count());
      const std::span<const Value> columns = row.subspan(is_correlated ? 1 : 0);
      lists.get_row(argument)[0].push_back(
          collector.subplan_->result == SubplanResult::kValues
              ? columns[0]
              : Value::make_list({columns.begin(), columns.end()}));
      if (must_pause()) co_await std::suspend_always();
    }
    for (std::size_t argument = 0; argument < lists.get_row_count(); ++argument) {
      std::vector<Value>& list = lists.get_row(argument)[0];
      if (collector.sorts_rows_ && list.size() > 1) {
        for (auto sort = sort_values(list, context); !sort.resume_task();) {
          co_await std::suspend_always();
        }
      }
      results.append_row({}, {}, Value::make_list(std::move(list)));
      if (must_pause()) co_await std::suspend_always();
    }
  }

  std::vector<Value>& find_or_add_list(const Value& key) {
    constexpr std::array<Slot, 1> kKeySlots{0};
    key_frame.assign(1, key);
    const auto [index, is_new] = keys.find_or_add(key_frame, kKeySlots, 1);
    if (is_new) lists.begin_row().emplace_back();
    return lists.get_row(index)[0];
  }

  ResumableTask build_join_lists(std::span<const Value> join_keys, RowBuffer& results) {
    for (std::size_t index = 0; index < rows.get_row_count(); ++index) {
      find_or_add_list(rows.get_row(index)[0]).push_back(rows.get_row(index)[1]);
      if (must_pause()) co_await std::suspend_always();
    }
    for (const Value& key : join_keys) {
      results.append_row({}, {}, Value::make_list(find_or_add_list(key)));
      if (must_pause()) co_await std::suspend_always();
    }
  }

  ExecutionContext& context;
  const RowBuffer& rows;
  KeyedRows keys;
  Frame key_frame;
  SegmentedRows<std::vector<Value>> lists;
  ResumableTask task;
};

OutputCollector::OutputCollector(ExecutionContext& context) : context_(context), rows_(context) {}
OutputCollector::~OutputCollector() = default;

void OutputCollector::clear() {
  list_builder_.reset();
  counts_.reset(kNoSlot);
  rows_.reset();
}

void OutputCollector::start(const Subplan& subplan, std::size_t argument_count,
                            const Frame& frame) {
  argument_count_ = subplan.argument_index == kNoSlot ? 1 : argument_count;
  satisfied_count_ = result_count_ = 0;
  subplan_ = &subplan;
  sorts_rows_ = false;
  sufficient_row_count_ = get_sufficient_row_count(subplan, frame);
  can_stop_early_ = sufficient_row_count_ != kAllRows;
  is_complete_ = false;
  clear();
  counts_.reset(subplan.argument_index);
}

void OutputCollector::begin_branch(const OutputSink& sink) {
  sorts_rows_ |= sink.sorts_rows;
  slots_.clear();
  if (subplan_->argument_index != kNoSlot) slots_.push_back(subplan_->argument_index);
  slots_.insert(slots_.end(), sink.columns.begin(), sink.columns.end());
  if (rows_.get_rows().get_row_count() == 0) rows_.reset(slots_.size());
}

void OutputCollector::add_to_count(std::int64_t argument, std::uint64_t row_count) {
  std::uint64_t& count = counts_.get_counter(argument);
  if (count < sufficient_row_count_ && row_count >= sufficient_row_count_ - count) {
    is_complete_ = ++satisfied_count_ == argument_count_;
  }
  count += row_count;
}

void OutputCollector::add_row(const Frame& frame) {
  if (reduces_rows(*subplan_)) return add_to_count(counts_.get_argument(frame), 1);
  if (can_stop_early_) {
    if (is_satisfied(frame)) return;
    add_to_count(counts_.get_argument(frame), 1);
  }
  if (subplan_->is_distinct) {
    rows_.find_or_add(frame, slots_, slots_.size());
  } else {
    rows_.get_rows().append_row(frame, slots_);
  }
  const std::int64_t max_bytes = context_.settings.max_result_bytes;
  if (subplan_->result == SubplanResult::kRows &&
      rows_.get_rows().get_unshared_byte_count() > static_cast<std::size_t>(max_bytes)) {
    throw_error(ErrorCode::kLimitExceeded,
                "the result exceeds max_result_bytes ({}); add a LIMIT or an aggregation",
                max_bytes);
  }
}

bool OutputCollector::encode_partial(ByteWriter& writer) {
  counts_.visit_counters([&](std::int64_t argument, std::uint64_t row_count) {
    context_.charge_work(1);
    if (row_count == 0) return;
    begin_record(writer);
    writer.write_signed_varint(argument);
    writer.write_varint(row_count);
  });
  return true;
}

void OutputCollector::merge_record(ByteReader& reader, Frame& /*frame*/) {
  const std::int64_t argument = reader.read_signed_varint();
  add_to_count(argument, reader.read_varint());
}

bool OutputCollector::build_results(RowBuffer& results, std::span<const Value> join_keys) {
  if (!reduces_rows(*subplan_)) {
    if (!list_builder_) list_builder_ = std::make_unique<ListBuilder>(*this, results, join_keys);
    return list_builder_->task.resume_task();
  }
  do {
    const std::uint64_t count = counts_.get_counter(static_cast<std::int64_t>(result_count_++));
    results.append_row({}, {},
                       subplan_->result == SubplanResult::kExists
                           ? Value::make_bool(count > 0)
                           : Value::make_int(static_cast<std::int64_t>(count)));
  } while (result_count_ < argument_count_ && context_.charge_work(1));
  return result_count_ == argument_count_;
}

}  // namespace epochgraph
