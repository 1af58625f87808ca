// The metadata as it will be once every update that the leader has admitted is committed.
// Ownership: `state` outlives this object, and includes every entry of earlier terms.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sequencer/log/replicated_state.h"

namespace epochgraph {

class PendingMetadata {
 public:
  explicit PendingMetadata(const ReplicatedState& state) : state_(state) {}

  // The view is valid until the next update or commit.
  std::optional<std::string_view> find_value(std::string_view key) const;
  // Returns a key that has `prefix` and a value for which `is_match` holds.
  std::optional<std::string> find_key_with_prefix(
      std::string_view prefix, absl::FunctionRef<bool(std::string_view)> is_match =
                                   [](std::string_view) { return true; }) const;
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
  std::map<std::string, Entry, std::less<>> entries_;
};

}  // namespace epochgraph
