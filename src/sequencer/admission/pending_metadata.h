// The metadata as it will be once every update that the leader has admitted is committed.
// Ownership: `state` outlives this object, and includes every entry of earlier terms.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sequencer/log/replicated_state.h"

namespace epochgraph {

class PendingMetadata {
 public:
  explicit PendingMetadata(const ReplicatedState& state) : state_(state) {}

  // Fails with kSequenceConflict.
  Status check_condition(const std::optional<MetadataCondition>& condition) const;
  void admit_updates(const std::vector<MetadataUpdate>& updates);
  // Call after `state` has applied `updates`.
  void handle_commit(const std::vector<MetadataUpdate>& updates);

 private:
  struct Entry {
    std::optional<std::string> value;
    std::size_t uncommitted_count = 0;
  };

  const ReplicatedState& state_;
  std::map<std::string, Entry> entries_;
};

}  // namespace epochgraph
