#include "graph/memory/arena_cache.h"

#include <algorithm>

namespace epochgraph::graph_internal {
namespace {

constexpr std::size_t kMaxBatchBytes = 32 << 10;
constexpr std::size_t kMaxBatchSize = 32;
constexpr std::size_t kMaxBatchesPerList = 4;

// 0 for an object that is too large to be cached.
std::size_t compute_batch_size(std::size_t capacity) {
  return kMaxBatchBytes / std::max(capacity, kMaxBatchBytes / kMaxBatchSize);
}

}  // namespace

ArenaCache::~ArenaCache() {
  // The order of the table differs between processes, and the arena's state must not.
  std::vector<std::size_t> capacities;
  capacities.reserve(free_lists_.size());
  for (const auto& [capacity, objects] : free_lists_) capacities.push_back(capacity);
  std::ranges::sort(capacities);
  for (const std::size_t capacity : capacities) trim_list(capacity, 0);
}

void* ArenaCache::allocate_bytes(std::size_t capacity) {
  std::vector<void*>& objects = free_lists_[capacity];
  if (objects.empty()) {
    objects.resize(std::max<std::size_t>(compute_batch_size(capacity), 1));
    const std::scoped_lock lock(arena_mutex_);
    for (void*& object : objects) object = arena_.allocate_bytes(capacity);
  }
  void* address = objects.back();
  objects.pop_back();
  return address;
}

void ArenaCache::free_bytes(void* address, std::size_t capacity) {
  std::vector<void*>& objects = free_lists_[capacity];
  objects.push_back(address);
  const std::size_t max_count = kMaxBatchesPerList * compute_batch_size(capacity);
  if (objects.size() > max_count) trim_list(capacity, max_count / 2);
}

void ArenaCache::trim_list(std::size_t capacity, std::size_t kept_count) {
  std::vector<void*>& objects = free_lists_.at(capacity);
  for (std::size_t index = kept_count; index < objects.size(); ++index)
    prefetch_range(Arena::get_slab_header_range(objects[index]));
  const std::scoped_lock lock(arena_mutex_);
  for (; objects.size() > kept_count; objects.pop_back())
    arena_.free_bytes(objects.back(), capacity);
}

}  // namespace epochgraph::graph_internal
