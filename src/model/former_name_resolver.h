// Resolves the names of one event as each earlier schema did, from the oldest to the current one.
#pragma once

#include <algorithm>
#include <limits>
#include <utility>

#include "model/schema.h"

namespace epochgraph {

class FormerNameResolver {
 public:
  template <typename Id, typename Definition>
  std::optional<Id> find_id(const std::vector<Definition>& definitions, std::string_view name) {
    // A name that was added again has a greater id.
    for (Id id; id.value < definitions.size() && !name.empty(); ++id) {
      if (definitions[id.value].name == name) return id;
      const FormerName& former = definitions[id.value].former_name;
      if (former.drop_number <= last_drop_number_ || former.name != name) continue;
      next_drop_number_ = std::min(next_drop_number_, former.drop_number);
      return id;
    }
    return std::nullopt;
  }

  // The drop that the current schema follows, or 0.
  std::uint32_t get_last_drop_number() const { return last_drop_number_; }

  // Skips to the first schema in which a result of find_id changes. Returns false if there is none.
  bool advance_schema() {
    last_drop_number_ = std::exchange(next_drop_number_, kNoDrop);
    return last_drop_number_ != kNoDrop;
  }

 private:
  static constexpr std::uint32_t kNoDrop = std::numeric_limits<std::uint32_t>::max();

  std::uint32_t last_drop_number_ = 0;
  std::uint32_t next_drop_number_ = kNoDrop;
};

}  // namespace epochgraph
