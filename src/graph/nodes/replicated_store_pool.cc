#include "graph/nodes/replicated_store_pool.h"

#include <algorithm>

#include "graph/nodes/replicated_view.h"

namespace epochgraph {

using namespace graph_internal;

ReplicatedStorePool::Statistics ReplicatedStorePool::get_statistics() const {
  const std::lock_guard lock(mutex_);
  Statistics statistics;
  for (const std::weak_ptr<ReplicatedStore>& entry : stores_) {
    const std::shared_ptr<ReplicatedStore> store = entry.lock();
    if (store == nullptr) continue;
    ++statistics.copy_count;
    statistics.checkpoint_bytes =
        std::max(statistics.checkpoint_bytes, store->estimate_checkpoint_bytes());
    const std::uint64_t byte_count = store->get_memory_bytes();
    statistics.byte_count += byte_count;
    statistics.max_copy_bytes = std::max(statistics.max_copy_bytes, byte_count);
  }
  return statistics;
}

void ReplicatedStorePool::add_store(const std::shared_ptr<ReplicatedStore>& store) {
  const std::lock_guard lock(mutex_);
  std::erase_if(stores_, [](const auto& entry) { return entry.expired(); });
  stores_.push_back(store);
}

void ReplicatedStorePool::select_store(ReplicatedPin& pin, Epoch last_epoch) {
  const std::lock_guard lock(mutex_);
  for (const std::weak_ptr<ReplicatedStore>& entry : stores_) {
    const std::shared_ptr<ReplicatedStore> store = entry.lock();
    if (store == pin.get_store()) return;
    if (store != nullptr && pin.move_to(store, pin.get_epoch(), last_epoch)) return;
  }
}

}  // namespace epochgraph
