// One thread's free lists in front of an arena that several threads share. It locks the arena only
// to move a batch of objects. Its destructor returns all of them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <mutex>
#include <vector>

#include "graph/memory/arena.h"

namespace epochgraph::graph_internal {

class ArenaCache {
 public:
  ArenaCache(Arena& arena, std::mutex& arena_mutex) : arena_(arena), arena_mutex_(arena_mutex) {}
  ~ArenaCache();
  ArenaCache(const ArenaCache&) = delete;
  ArenaCache& operator=(const ArenaCache&) = delete;

  // `capacity` is a result of Arena::get_capacity.
  void* allocate_bytes(std::size_t capacity);
  void free_bytes(void* address, std::size_t capacity);

 private:
  // Returns the objects of `capacity` beyond the first `kept_count` to the arena.
  void trim_list(std::size_t capacity, std::size_t kept_count);

  Arena& arena_;
  std::mutex& arena_mutex_;
  absl::flat_hash_map<std::size_t, std::vector<void*>> free_lists_;  // By capacity.
};

}  // namespace epochgraph::graph_internal
