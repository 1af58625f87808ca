// An upper bound on the epoch of each node's last delete, in constant memory. A split would store
// the id of a deleted node in the catalog again.
#pragma once

#include <vector>

#include "base/ids.h"
#include "model/node_key.h"

namespace epochgraph {

class DeleteHistory {
 public:
  // Call for every epoch from the first call on. Any node may have been deleted before that.
  void begin_epoch(Epoch epoch) {
    if (delete_epochs_.empty()) delete_epochs_.assign(kSlotCount, epoch - 1);
    epoch_ = epoch;
  }
  void record_delete(const NodeKey& key) { delete_epochs_[get_slot_index(key)] = epoch_; }

  bool may_be_deleted_after(const NodeKey& key, Epoch epoch) const {
    return delete_epochs_.empty() || delete_epochs_[get_slot_index(key)] > epoch;
  }

 private:
  // With 100,000 deletes per second, 3% of the reports that are 20 ms old collide with one.
  static constexpr std::size_t kSlotCount = 1 << 16;

  static std::size_t get_slot_index(const NodeKey& key) { return key.get_hash() % kSlotCount; }

  Epoch epoch_;
  std::vector<Epoch> delete_epochs_;
};

}  // namespace epochgraph
