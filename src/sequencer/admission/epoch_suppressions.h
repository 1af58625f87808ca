// The suppressions among the batches of one epoch, in the order of their admission.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <string_view>
#include <vector>

#include "model/node_key.h"

namespace epochgraph {

class EpochSuppressions {
 public:
  // Returns SuppressionReport::record_indexes of the record sequence `records`.
  std::vector<std::uint32_t> add_batch(std::string_view records);
  // True if is_suppression holds for an added record.
  bool has_suppressions() const { return has_suppressions_; }

 private:
  bool has_suppressions_ = false;
  absl::flat_hash_set<NodeKey> keys_;  // Of the deletes with suppress_for.
};

}  // namespace epochgraph
