#include "cypher/value/comparison.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <tuple>

#include "base/hash.h"
#include "cypher/value/decimal.h"
#include "cypher/value/duration.h"
#include "cypher/value/time_zone.h"

namespace epochgraph {
namespace {

constexpr std::size_t kComparedBytesPerUnit = 256;

// Two elements cost one unit of work.
void record_element_comparison(std::size_t index) {
  thread_comparison_work += static_cast<std::int64_t>(index % 2);
}

template <typename T>
int compare_totally(const T& left, const T& right) {
  return left < right ? -1 : (right < left ? 1 : 0);
}

// Exact also for integers that a double cannot represent.
std::partial_ordering compare_int_to_float(std::int64_t left, double right) {
  const auto rounded = static_cast<double>(left);
  if (rounded != right) return rounded <=> right;
  return static_cast<__int128>(left) <=> static_cast<__int128>(right);
}

std::partial_ordering compare_numbers(const Value& left, const Value& right) {
  if (left.is_int() && right.is_int()) return left.get_int() <=> right.get_int();
  if (is_decimal(left) || is_decimal(right)) [[unlikely]] {
    // Release 0.3.0 compared an integer with the decimal's float.
    const auto is_exact = [](const Value& number) {
      return number.is_int() ? has_exact_precision() : is_decimal(number);
    };
    if (is_exact(left) && is_exact(right)) {
      if (const auto ordering = compare_decimals(left, right)) return *ordering;
    }
  }
  if (left.is_int()) return compare_int_to_float(left.get_int(), right.get_float());
  if (right.is_int()) return 0 <=> compare_int_to_float(right.get_int(), left.get_float());
  return left.get_float() <=> right.get_float();
}

bool is_nan(const Value& value) { return value.is_float() && std::isnan(value.get_float()); }

int order_numbers(const Value& left, const Value& right) {
  const std::partial_ordering ordering = compare_numbers(left, right);
  if (ordering == std::partial_ordering::unordered) {
    return compare_totally(is_nan(left), is_nan(right));
  }
  return ordering < 0 ? -1 : (ordering > 0 ? 1 : 0);
}

int order_nodes(const NodeKey& left, const NodeKey& right) {
  const auto make_sort_key = [](const NodeKey& key) {
    return std::tuple(key.label, key.high, static_cast<std::int64_t>(key.low));
  };
  return compare_totally(make_sort_key(left), make_sort_key(right));
}

int order_edges(const EdgeData& left, const EdgeData& right) {
  if (const int order = compare_totally(left.type, right.type)) return order;
  if (const int order = compare_for_ordering(left.id, right.id)) return order;
  if (const int order = compare_for_ordering(left.from, right.from)) return order;
  return compare_for_ordering(left.to, right.to);
}

int order_sequences(std::span<const Value> left, std::span<const Value> right) {
  for (std::size_t index = 0; index < std::min(left.size(), right.size()); ++index) {
    record_element_comparison(index);
    if (const int order = compare_for_ordering(left[index], right[index])) return order;
  }
  return compare_totally(left.size(), right.size());
}

int order_map_keys(std::span<const MapEntry> left, std::span<const MapEntry> right) {
  if (left.size() != right.size()) return compare_totally(left.size(), right.size());
  for (std::size_t index = 0; index < left.size(); ++index) {
    ++thread_comparison_work;
    if (const int order = left[index].key.compare(right[index].key)) return order;
  }
  return 0;
}

int order_maps(std::span<const MapEntry> left, std::span<const MapEntry> right) {
  if (const int order = order_map_keys(left, right)) return order;
  for (std::size_t index = 0; index < left.size(); ++index) {
    if (const int order = compare_for_ordering(left[index].value, right[index].value)) return order;
  }
  return 0;
}

int order_durations(const DurationValue& left, const DurationValue& right) {
  if (const int order = compare_totally(get_average_nanos(left), get_average_nanos(right))) {
    return order;
  }
  return compare_totally(left, right);
}

template <typename Element, typename Projection>
std::optional<bool> test_pairwise_equality(std::span<const Element> left,
                                           std::span<const Element> right, Projection projection) {
  if (left.size() != right.size()) return false;
  std::optional<bool> result = true;
  for (std::size_t index = 0; index < left.size(); ++index) {
    record_element_comparison(index);
    const std::optional<bool> is_equal =
        test_equality(std::invoke(projection, left[index]), std::invoke(projection, right[index]));
    if (is_equal == false) return false;
    if (!is_equal) result = std::nullopt;
  }
  return result;
}

std::optional<std::partial_ordering> compare_lists(std::span<const Value> left,
                                                   std::span<const Value> right) {
  for (std::size_t index = 0; index < std::min(left.size(), right.size()); ++index) {
    record_element_comparison(index);
    const std::optional<std::partial_ordering> ordering = compare_values(left[index], right[index]);
    if (ordering != std::partial_ordering::equivalent) return ordering;
  }
  return left.size() <=> right.size();
}

std::uint64_t hash_text(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

std::uint64_t compute_hash(const Value& value) {
  auto hash = static_cast<std::uint64_t>(value.get_type());
  switch (value.get_type()) {
    case ValueType::kString:
      return hash_text(value.get_string());
    case ValueType::kNode:
    case ValueType::kInt:
      return hash_value(value);
    case ValueType::kDateTime:
    case ValueType::kLocalDateTime:
    case ValueType::kDate:
    case ValueType::kTime:
    case ValueType::kLocalTime:
      return combine_hashes(hash, value.get_datetime());
    case ValueType::kBool:
      return combine_hashes(hash, value.get_bool() ? 1 : 0);
    case ValueType::kFloat:
      if (const std::optional<Scalar> integer = convert_to_scalar(value, ScalarType::kInt)) {
        return hash_value(Value::from_scalar(*integer));
      }
      return combine_hashes(hash,
                            is_nan(value) ? 0 : std::bit_cast<std::uint64_t>(value.get_float()));
    case ValueType::kDuration:
      return combine_hashes(hash,
                            static_cast<std::uint64_t>(get_average_nanos(value.get_duration())));
    case ValueType::kList:
    case ValueType::kPath:
      return combine_hashes(hash, ValueHash()(value.get_elements()));
    case ValueType::kMap:
      for (const MapEntry& entry : value.get_entries()) {
        hash = combine_hashes(combine_hashes(hash, hash_text(entry.key)), hash_value(entry.value));
      }
      return hash;
    case ValueType::kEdge: {
      const EdgeData& edge = value.get_edge();
      hash = combine_hashes(edge.type.value, hash_value(edge.id));
      return combine_hashes(combine_hashes(hash, hash_value(edge.from)), hash_value(edge.to));
    }
    case ValueType::kNull:
      break;
  }
  return combine_hashes(hash, 0);
}

}  // namespace

std::optional<bool> test_equality(const Value& left, const Value& right) {
  if (left.is_null() || right.is_null()) return std::nullopt;
  if (left.is_number() && right.is_number()) return compare_numbers(left, right) == 0;
  if (left.get_type() != right.get_type()) return false;
  if (left.is_list()) {
    return test_pairwise_equality(left.get_elements(), right.get_elements(), std::identity());
  }
  if (left.is_map()) {
    if (order_map_keys(left.get_entries(), right.get_entries()) != 0) return false;
    return test_pairwise_equality(left.get_entries(), right.get_entries(), &MapEntry::value);
  }
  return are_equivalent(left, right);
}

std::optional<std::partial_ordering> compare_values(const Value& left, const Value& right) {
  if (left.is_number() && right.is_number()) return compare_numbers(left, right);
  if (left.get_type() != right.get_type()) return std::nullopt;
  switch (left.get_type()) {
    case ValueType::kDateTime:
    case ValueType::kLocalDateTime:
    case ValueType::kDate:
    case ValueType::kTime:
    case ValueType::kLocalTime:
      return left.get_datetime() <=> right.get_datetime();
    case ValueType::kString:
    case ValueType::kBool:
    case ValueType::kNode:
    case ValueType::kEdge:
    case ValueType::kPath:
      return compare_for_ordering(left, right) <=> 0;
    case ValueType::kList:
      return compare_lists(left.get_elements(), right.get_elements());
    case ValueType::kDuration:
      return compare_durations(left.get_duration(), right.get_duration());
    default:
      return std::nullopt;
  }
}

int compare_for_ordering(const Value& left, const Value& right) {
  if (left.has_same_bits(right)) return 0;
  if (left.is_number() && right.is_number()) return order_numbers(left, right);
  if (left.get_type() != right.get_type()) {
    return compare_totally(left.get_type(), right.get_type());
  }
  switch (left.get_type()) {
    case ValueType::kMap:
      return order_maps(left.get_entries(), right.get_entries());
    case ValueType::kNode:
      return order_nodes(left.get_node_key(), right.get_node_key());
    case ValueType::kEdge:
      return order_edges(left.get_edge(), right.get_edge());
    case ValueType::kList:
    case ValueType::kPath:
      return order_sequences(left.get_elements(), right.get_elements());
    case ValueType::kDateTime:
    case ValueType::kLocalDateTime:
    case ValueType::kDate:
    case ValueType::kTime:
    case ValueType::kLocalTime:
      return compare_totally(left.get_datetime(), right.get_datetime());
    case ValueType::kDuration:
      return order_durations(left.get_duration(), right.get_duration());
    case ValueType::kString:
      thread_comparison_work += static_cast<std::int64_t>(
          std::min(left.get_byte_size(), right.get_byte_size()) / kComparedBytesPerUnit);
      return left.get_string().compare(right.get_string());
    case ValueType::kBool:
      return compare_totally(left.get_bool(), right.get_bool());
    default:
      return 0;
  }
}

int compare_representations(const Value& left, const Value& right) {
  if (left.has_same_bits(right)) return 0;
  if (const int order = compare_totally(left.get_type(), right.get_type())) return order;
  switch (left.get_type()) {
    case ValueType::kFloat:
      return compare_totally(!std::signbit(left.get_float()), !std::signbit(right.get_float()));
    case ValueType::kDateTime:
    case ValueType::kTime: {
      // The id of a named zone differs between processes.
      const auto make_sort_key = [](TimeZone zone) {
        return std::pair(zone.offset_seconds, format_time_zone(zone));
      };
      return compare_totally(make_sort_key(left.get_time_zone()),
                             make_sort_key(right.get_time_zone()));
    }
    case ValueType::kList:
      for (std::size_t index = 0; index < left.get_elements().size(); ++index) {
        record_element_comparison(index);
        const int order =
            compare_representations(left.get_elements()[index], right.get_elements()[index]);
        if (order != 0) return order;
      }
      return 0;
    case ValueType::kMap:
      for (std::size_t index = 0; index < left.get_entries().size(); ++index) {
        const int order = compare_representations(left.get_entries()[index].value,
                                                  right.get_entries()[index].value);
        if (order != 0) return order;
      }
      return 0;
    default:
      return 0;
  }
}

// No heap value other than a node is equivalent to an inline value.
std::uint64_t hash_other_value(const Value& value) {
  std::uint32_t* const cache = value.find_hash_cache();
  if (cache == nullptr) return compute_hash(value);
  if (*cache == 0) *cache = static_cast<std::uint32_t>(compute_hash(value));
  return combine_hashes(0, *cache);
}

std::size_t ValueHash::operator()(std::span<const Value> values) const {
  std::uint64_t hash = values.size();
  for (const Value& value : values) hash = combine_hashes(hash, hash_value(value));
  return hash;
}

bool ValueEquivalence::operator()(std::span<const Value> left, std::span<const Value> right) const {
  return std::ranges::equal(left, right, are_equivalent);
}

}  // namespace epochgraph
