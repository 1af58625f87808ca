// The functions of GraphReader for an expansion whose sink keeps only its best rows. They choose
// the order in which the list is read, and turn the sink's worst row into filters. That choice
// comes from a sample, which differs between replicas, so the cursor keeps it. See
// journal/design/query-breadth.md.
#include <algorithm>

#include "query/subrequest/graph_reader.h"

namespace epochgraph {
namespace {

using Kind = FieldAccess::Kind;
using IdOrder = PushedSortKey::IdOrder;

// The bits of ScanCursor::caller_flags.
constexpr std::uint8_t kReversedFlag = 1;
// A list is read in two passes: the edges that have the best value of their filter, and the others.
constexpr std::uint8_t kFirstPassFlag = 2;
constexpr std::uint8_t kSecondPassFlag = 4;

// With fewer, the first pass would seldom fill the sink.
constexpr std::uint64_t kMinEdgesPerValue = 24;

// The value in `range` that sorts first. Nullopt if there is no such bound, or no other value.
std::optional<Scalar> find_best_value(const ValueRange& range, bool is_descending) {
  Scalar best = is_descending ? range.upper : range.lower;
  if ((best.type != ScalarType::kInt && best.type != ScalarType::kTimestamp) ||
      range.lower == range.upper) {
    return std::nullopt;
  }
  if (is_descending ? range.includes_upper : range.includes_lower) return best;
  if (__builtin_add_overflow(best.bits, is_descending ? -1 : 1, &best.bits)) return std::nullopt;
  return best;
}

// Values that increase along the list, such as times, are read from their better end, since each
// would otherwise replace the bound. Others are read from the end at which ties sort first.
std::uint8_t select_scan_flags(const PushedSortKey& key, const ValueDistribution& distribution,
                               bool has_best_value) {
  if (distribution.may_increase) return 0;
  const bool is_reversed = key.is_descending != (key.id_order == IdOrder::kDescending);
  const bool has_two_passes = has_best_value && distribution.edges_per_value >= kMinEdgesPerValue;
  return (is_reversed ? kReversedFlag : 0) | (has_two_passes ? kFirstPassFlag : 0);
}

}  // namespace

bool GraphReader::has_next_pass(const ScanCursor& cursor) {
  return (cursor.caller_flags & kFirstPassFlag) != 0;
}

void GraphReader::prepare_sorted_scan(const PushedSortKey& key, const AdjacencyAccess& list,
                                      const SortBound& bound, const Snapshot& snapshot,
                                      ScanCursor& cursor) {
  const FieldAccess& field = list.load_fields[key.load];
  if (key.id_order != IdOrder::kNone && field.kind == Kind::kProperty &&
      field.type != ScalarType::kString) {
    const auto filter = std::ranges::find(filters_, field.property, &PropertyFilter::property);
    const std::optional<Scalar> best =
        filter != filters_.end() ? find_best_value(filter->range, key.is_descending) : std::nullopt;
    if (cursor.state == ScanCursor::State::kStart) {
      cursor.caller_flags =
          select_scan_flags(key, snapshot.estimate_distribution(edge_scan_, field.property),
                            best && bound.value.is_null());
    } else if (cursor.is_done() && has_next_pass(cursor)) {
      cursor = {.caller_flags = static_cast<std::uint8_t>(cursor.caller_flags ^
                                                          (kFirstPassFlag | kSecondPassFlag))};
    }
    if ((cursor.caller_flags & (kFirstPassFlag | kSecondPassFlag)) != 0) {
      require_well_formed(best.has_value());
      const bool is_first_pass = has_next_pass(cursor);
      narrow_end(filter->range, is_first_pass == key.is_descending, *best, is_first_pass);
    }
  }
  edge_scan_.is_descending = key.is_descending != ((cursor.caller_flags & kReversedFlag) != 0);
  apply_sort_bound(key, field, bound);
}

void GraphReader::apply_sort_bound(const PushedSortKey& key, const FieldAccess& field,
                                   const SortBound& bound) {
  if (field.kind == Kind::kId)
    narrow_to_sort_bound(edge_scan_.edge_id, field.type, key.is_descending, bound.value);
  if (field.kind != Kind::kProperty) return;
  add_sort_bound(filters_, field.property, field.type, key.is_descending, bound.value);
  if (!bound.edge_id.is_int() || field.type == ScalarType::kString) return;
  const std::optional<Scalar> value = convert_to_scalar(bound.value, field.type);
  if (!value) return;
  tie_filter_ = {field.property, *value};
  narrow_to_sort_bound(tie_filter_.edge_id, ScalarType::kInt, key.id_order == IdOrder::kDescending,
                       bound.edge_id);
  edge_scan_.tie_filter = &tie_filter_;
}

}  // namespace epochgraph
