#include "server/heap_tuning.h"

#include <jemalloc/jemalloc.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <limits>
#include <mutex>

// Only the executable links jemalloc.
#pragma weak mallctl

namespace epochgraph {
namespace {

// jemalloc keeps a pointer to the hooks for the life of the process.
extent_hooks_t default_hooks;
extent_hooks_t huge_page_hooks;

void* allocate_extent(extent_hooks_t* /*hooks*/, void* address, std::size_t size,
                      std::size_t alignment, bool* is_zeroed, bool* is_committed, unsigned arena) {
  void* extent =
      default_hooks.alloc(&default_hooks, address, size, alignment, is_zeroed, is_committed, arena);
  if (extent != nullptr) madvise(extent, size, MADV_HUGEPAGE);
  return extent;
}

bool try_bind_huge_page_arena() {
  extent_hooks_t* hooks = nullptr;
  std::size_t size = sizeof(void*);
  if (mallctl("arena.0.extent_hooks", static_cast<void*>(&hooks), &size, nullptr, 0) != 0)
    return false;
  static std::once_flag initialization;
  std::call_once(initialization, [&] {
    default_hooks = huge_page_hooks = *hooks;
    huge_page_hooks.alloc = allocate_extent;
  });
  hooks = &huge_page_hooks;
  unsigned arena = 0;
  size = sizeof(arena);
  return mallctl("arenas.create", &arena, &size, static_cast<void*>(&hooks), sizeof(void*)) == 0 &&
         mallctl("thread.arena", nullptr, nullptr, &arena, sizeof(arena)) == 0;
}

}  // namespace

void allocate_from_huge_pages() {
  if (mallctl != nullptr && !try_bind_huge_page_arena()) {
    spdlog::warn("jemalloc refused an arena with huge pages; queries will use more CPU time");
  }
}

void retain_large_free_extents() {
  std::size_t threshold = std::numeric_limits<std::size_t>::max();
  // A version without this control does not release such extents early either.
  if (mallctl != nullptr)
    mallctl("arena.0.oversize_threshold", nullptr, nullptr, &threshold, sizeof(threshold));
}

void shorten_free_page_retention() {
  if (mallctl == nullptr) return;
  ssize_t decay_ms = 1000;
  // The first is the default of the arenas that worker threads will create.
  for (const char* name : {"arenas.dirty_decay_ms", "arena.0.dirty_decay_ms"}) {
    if (mallctl(name, nullptr, nullptr, &decay_ms, sizeof(decay_ms)) != 0)
      spdlog::warn("jemalloc refused {} = {}; free memory will stay resident longer", name,
                   decay_ms);
  }
}

}  // namespace epochgraph
