#include "gateway/query/query_options.h"

#include <algorithm>

#include "base/text.h"
#include "gateway/deadline.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
constexpr std::size_t kMaxFreshSourceCount = 1024;

std::vector<std::string> parse_fresh_sources(const Value& value) {
  if (!value.is_list() || value.get_elements().empty() ||
      value.get_elements().size() > kMaxFreshSourceCount ||
      !std::ranges::all_of(value.get_elements(), &Value::is_string)) {
    throw_error(kInvalid, "\"fresh_sources\" must be a list of 1 to {} source names",
                kMaxFreshSourceCount);
  }
  std::vector<std::string> names;
  for (const Value& name : value.get_elements()) names.emplace_back(name.get_string());
  return names;
}

}  // namespace

void set_query_option(std::string_view name, const Value& value, QueryOptions& options) {
  if (value.is_null()) return;
  if (name == "timeout_ms") {
    options.timeout = convert_client_milliseconds(convert_to_unsigned(value, name));
    if (options.timeout == 0ms) throw_error(kInvalid, "\"timeout_ms\" must be at least 1");
  } else if (name == "max_staleness_ms") {
    options.max_staleness = convert_client_milliseconds(convert_to_unsigned(value, name));
  } else if (name == "fresh_sources") {
    options.fresh_sources = parse_fresh_sources(value);
  } else if (name == "min_epoch") {
    options.min_epoch = Epoch(convert_to_unsigned(value, name));
  } else if (name == "at_epoch") {
    options.at_epoch = Epoch(convert_to_unsigned(value, name));
  } else if (name == "include_positions") {
    if (!value.is_bool()) throw_error(kInvalid, "\"include_positions\" must be true or false");
    options.include_positions = value.get_bool();
  } else if (name == "min_positions") {
    if (!value.is_map()) {
      throw_error(kInvalid, "\"min_positions\" must map stream names to positions");
    }
    for (const MapEntry& entry : value.get_entries()) {
      const std::string description = "min_positions." + entry.key;
      options.min_positions.push_back({entry.key, convert_to_unsigned(entry.value, description)});
    }
  }
}

std::uint64_t convert_to_unsigned(const Value& value, std::string_view name) {
  const std::optional<Scalar> integer = convert_to_scalar(value, ScalarType::kInt);
  if (!integer || integer->bits < 0) {
    throw_error(kInvalid, "{} must be a non-negative integer", quote_text(name));
  }
  return static_cast<std::uint64_t>(integer->bits);
}

}  // namespace epochgraph
