// Applies merge rules: reduces the updates of an upsert to the values that it overwrites.
// Each rule is commutative and associative. See journal/design/merge-rules.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "model/record.h"

namespace epochgraph {

// False if resolve_updates would return its `updates` unchanged.
bool needs_merger(std::span<const PropertyDefinition> definitions);

// Reads a property of the stored element. Every property of a new element is null.
using StoredValueGetter = absl::FunctionRef<Scalar(PropertyId)>;

// The version of the stored value of the latest_by `property`, or null if any update replaces it. A
// value that is older than the rule has that of its order property, or else the lowest one.
Scalar find_stored_version(std::span<const PropertyDefinition> definitions, PropertyId property,
                           StoredValueGetter get_stored);

class PropertyMerger {
 public:
  // `updates` and the result are sorted by property. The result has no dropped property, and is
  // valid until the next call, while the strings of `updates` are. It refers to no stored string.
  std::span<const PropertyUpdate> resolve_updates(std::span<const PropertyDefinition> definitions,
                                                  std::span<const PropertyUpdate> updates,
                                                  StoredValueGetter get_stored);

 private:
  void resolve_latest_by(std::span<const PropertyDefinition> definitions, PropertyId property,
                         std::span<const PropertyUpdate> updates, StoredValueGetter get_stored);

  std::vector<PropertyUpdate> overwrites_;
  std::deque<std::string> version_texts_;
};

}  // namespace epochgraph
