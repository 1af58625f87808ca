// Holds previewed epochs until they are known to be committed (rpc/preview_messages.h). Previews
// and commits come from different senders, so either may arrive first.
#pragma once

#include <deque>
#include <list>
#include <string>
#include <vector>

#include "rpc/preview_messages.h"

namespace epochgraph::storage {

class PreviewBuffer {
 public:
  struct Preview {
    DeliveredEpoch epoch;
    std::vector<std::string> slices;  // `epoch` points into them.
  };

  // Copies the slices of `epoch`. Discards the other previews unless it continues them.
  void add_preview(const DeliveredEpoch& epoch);
  void record_commit(const EpochPosition& position);
  // Removes the committed previews, and returns them in order.
  std::list<Preview> take_committed_previews();

 private:
  std::list<Preview> previews_;  // Each is the successor of the one before.
  std::deque<EpochPosition> recent_commits_;
};

}  // namespace epochgraph::storage
