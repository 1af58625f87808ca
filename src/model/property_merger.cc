#include "model/property_merger.h"

#include <algorithm>
#include <compare>
#include <limits>

namespace epochgraph {
namespace {

// A total order of the values of one type, in which null is lowest and -0.0 precedes 0.0.
std::strong_ordering compare_values(const Scalar& left, const Scalar& right) {
  if (left.is_null() || right.is_null()) return right.is_null() <=> left.is_null();
  if (left.type == ScalarType::kString) return left.text.compare(right.text) <=> 0;
  // The bits of two negative floats are in the reverse order of their values.
  if (left.type == ScalarType::kFloat && left.bits < 0 && right.bits < 0)
    return right.bits <=> left.bits;
  return left.bits <=> right.bits;
}

Scalar make_lowest_value(ScalarType type) {
  if (type == ScalarType::kInt) return Scalar::make_int(std::numeric_limits<std::int64_t>::min());
  if (type == ScalarType::kFloat)
    return Scalar::make_float(-std::numeric_limits<double>::infinity());
  return {type, type == ScalarType::kTimestamp ? kMinTimestampMs : 0, {}};
}

}  // namespace

bool needs_merger(std::span<const PropertyDefinition> definitions) {
  return std::ranges::any_of(definitions, [](const PropertyDefinition& definition) {
    return definition.is_dropped || definition.merge_rule != MergeRule::kNone;
  });
}

Scalar find_stored_version(std::span<const PropertyDefinition> definitions, PropertyId property,
                           StoredValueGetter get_stored) {
  const PropertyDefinition& definition = definitions[property.value];
  const Scalar version = get_stored(definition.version_property);
  if (!version.is_null() || get_stored(property).is_null()) return version;
  const Scalar order = get_stored(definition.order_property);
  return order.is_null() ? make_lowest_value(definitions[definition.order_property.value].type)
                         : order;
}

std::span<const PropertyUpdate> PropertyMerger::resolve_updates(
    std::span<const PropertyDefinition> definitions, std::span<const PropertyUpdate> updates,
    StoredValueGetter get_stored) {
  overwrites_.clear();
  version_texts_.clear();
  for (const auto& [property, value] : updates) {
    const PropertyDefinition& definition = definitions[property.value];
    const MergeRule rule = definition.merge_rule;
    if (definition.is_hidden() || rule == MergeRule::kLatestBy) continue;
    if (rule != MergeRule::kNone && value.is_null()) continue;
    const Scalar stored = rule == MergeRule::kNone ? Scalar() : get_stored(property);
    if (rule == MergeRule::kSum) {
      // Unlike saturation, arithmetic modulo 2^64 is associative.
      const std::uint64_t sum =
          static_cast<std::uint64_t>(stored.bits) + static_cast<std::uint64_t>(value.bits);
      overwrites_.push_back({property, Scalar::make_int(static_cast<std::int64_t>(sum))});
    } else if (stored.is_null() || (rule == MergeRule::kMin ? compare_values(value, stored) < 0
                                                            : compare_values(value, stored) > 0)) {
      overwrites_.push_back({property, value});
    }
  }
  const std::size_t sorted_count = overwrites_.size();
  for (PropertyId property; property.value < definitions.size(); ++property) {
    if (definitions[property.value].merge_rule == MergeRule::kLatestBy)
      resolve_latest_by(definitions, property, updates, get_stored);
  }
  if (overwrites_.size() > sorted_count)
    std::ranges::sort(overwrites_, {}, &PropertyUpdate::property);
  return overwrites_;
}

void PropertyMerger::resolve_latest_by(std::span<const PropertyDefinition> definitions,
                                       PropertyId property, std::span<const PropertyUpdate> updates,
                                       StoredValueGetter get_stored) {
  const PropertyDefinition& definition = definitions[property.value];
  const Scalar* update = find_update(updates, property);
  const Scalar* order = find_update(updates, definition.order_property);
  // Only an exported element carries it, and omits a null value.
  const Scalar* exported_version = find_update(updates, definition.version_property);
  if (update == nullptr && order == nullptr && exported_version == nullptr) return;

  Scalar stored_version = find_stored_version(definitions, property, get_stored);
  if (update != nullptr || exported_version != nullptr) {
    const Scalar value = update != nullptr ? *update : Scalar();
    const Scalar* carried = exported_version != nullptr ? exported_version : order;
    // An upsert that was validated before the rule was added may have no version.
    const Scalar version =
        carried != nullptr && !carried->is_null()
            ? *carried
            : make_lowest_value(definitions[definition.order_property.value].type);
    const std::strong_ordering version_order = compare_values(version, stored_version);
    if (version_order > 0 ||
        (version_order == 0 && compare_values(value, get_stored(property)) > 0)) {
      overwrites_.push_back({property, value});
      overwrites_.push_back({definition.version_property, version});
      return;
    }
  }
  if (stored_version.is_null() || !get_stored(definition.version_property).is_null()) return;
  // A value that is older than the rule gets its version before the order property changes.
  if (stored_version.type == ScalarType::kString)
    stored_version.text = version_texts_.emplace_back(stored_version.text);
  overwrites_.push_back({definition.version_property, stored_version});
}

}  // namespace epochgraph
