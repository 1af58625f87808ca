// A test of the strings of one column of an edge list. It compares dictionary codes where it can.
// Ownership: valid while the arguments of the constructor are, and the partition does not change.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "graph/memory/text_coder.h"

namespace epochgraph::graph_internal {

class TextFilter {
 public:
  TextFilter(std::size_t column, const ValueRange& range)
      : column_(column),
        range_(range.lower.is_null() && range.upper.is_null() ? nullptr : &range) {}
  // Tests only filter.values, not filter.range.
  TextFilter(std::size_t column, const PropertyFilter& filter, const TextCoder& coder)
      : column_(column), values_(filter.values), excludes_values_(filter.excludes_values) {
    for (const Scalar& value : values_) {
      if (value.text.size() <= StringDictionary::kMaxTextBytes)
        codes_.push_back(
            static_cast<std::uint16_t>(coder.get_dictionary(column).find_code(value.text)));
    }
    record_work(std::ssize(values_));
  }

  std::size_t get_column() const { return column_; }

  // `get_value()` decodes `cell`.
  template <typename ValueGetter>
  bool accepts_cell(const Cell& cell, WorkBudget& budget, ValueGetter get_value) const {
    if (cell.is_null) return false;
    if (range_ == nullptr && is_dictionary_code(cell.value))
      return (std::ranges::count(codes_, cell.value) > 0) != excludes_values_;
    const Scalar value = get_value();
    if (range_ == nullptr) {
      charge_bytes(budget, value.text.size() * values_.size());
      return (std::ranges::find(values_, value.text, &Scalar::text) != values_.end()) !=
             excludes_values_;
    }
    charge_bytes(
        budget, std::min(value.text.size(), range_->lower.text.size() + range_->upper.text.size()));
    return is_in_range(value, *range_);
  }

 private:
  std::size_t column_;
  const ValueRange* range_ = nullptr;
  std::span<const Scalar> values_;
  bool excludes_values_ = true;
  absl::InlinedVector<std::uint16_t, 8> codes_;  // Of `values_`; no cell has kNoCode.
};

}  // namespace epochgraph::graph_internal
