#include "server/heap_tuning.h"

#include <fcntl.h>
#include <jemalloc/jemalloc.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <fstream>
#include <limits>
#include <mutex>
#include <span>
#include <string>
#include <utility>
#include <vector>

// Only the executable links jemalloc.
#pragma weak mallctl

namespace epochgraph {
namespace {

// Without `retain`, jemalloc would map each slab separately. With it, jemalloc assumes that nothing
// is ever unmapped, and would merge the extents of different arenas around a reused address range.
constexpr std::size_t kChunkBytes = std::size_t{2} << 20;
constexpr std::size_t kMaxChunkedExtentBytes = kChunkBytes / 8;
// Unmapping an extent may split a mapping, and mmap fails at vm.max_map_count, by default 65,530.
// So smaller extents stay mapped once the process has kMaxMappingCount mappings.
constexpr std::size_t kMinLargeExtentBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxMappingCount = 32'768;
constexpr std::uint64_t kExtentsPerMappingCount = 8192;

// jemalloc keeps a pointer to the hooks for the life of the process. It calls them with its locks
// held, so they must not allocate. Its default hooks `alloc` and `merge` do, on a thread that has
// only freed memory so far: they create that thread's cache.
extent_hooks_t unmapping_hooks;
extent_hooks_t huge_page_hooks;

bool has_process_limit() {
  return std::ranges::any_of(std::array{RLIMIT_DATA, RLIMIT_AS}, [](auto resource) {
    rlimit limit{};
    return getrlimit(resource, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
  });
}

// Runs inside the allocator, so it must not allocate.
std::size_t count_mappings() {
  const int descriptor = open("/proc/self/maps", O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return kMaxMappingCount;
  std::size_t count = 0;
  std::array<char, 4096> buffer{};
  for (ssize_t size = 0; (size = read(descriptor, buffer.data(), buffer.size())) > 0;)
    count += static_cast<std::size_t>(std::count(buffer.begin(), buffer.begin() + size, '\n'));
  close(descriptor);
  return count;
}

bool may_split_mapping() {
  static std::atomic<std::uint64_t> call_count = 0;
  static std::atomic<bool> is_allowed = true;
  if (++call_count % kExtentsPerMappingCount == 0) is_allowed = count_mappings() < kMaxMappingCount;
  return is_allowed;
}

// Returns true if the extent stays mapped.
bool unmap_extent(extent_hooks_t* /*hooks*/, void* address, std::size_t size, bool /*is_committed*/,
                  unsigned /*arena*/) {
  if (has_process_limit() && (size >= kMinLargeExtentBytes || may_split_mapping()))
    return munmap(address, size) != 0;
  return true;
}

// khugepaged makes a whole huge page resident if any part of it is, unless a part has
// MADV_NOHUGEPAGE. Returns true if the pages stay resident.
bool decommit_pages(extent_hooks_t* /*hooks*/, void* extent, std::size_t /*size*/,
                    std::size_t offset, std::size_t length, unsigned /*arena*/) {
  char* const address = static_cast<char*>(extent) + offset;
  // Whole chunks add few mappings, but then keep their small pages.
  const std::size_t alignment = may_split_mapping() ? 1 : kChunkBytes;
  const std::size_t head_bytes = reinterpret_cast<std::uintptr_t>(address) % alignment;
  madvise(address - head_bytes, (head_bytes + length + alignment - 1) / alignment * alignment,
          MADV_NOHUGEPAGE);
  return madvise(address, length, MADV_DONTNEED) != 0;
}

// Returns false: decommitted pages stay accessible.
bool commit_pages(extent_hooks_t* /*hooks*/, void* extent, std::size_t /*size*/, std::size_t offset,
                  std::size_t length, unsigned /*arena*/) {
  if (may_split_mapping()) madvise(static_cast<char*>(extent) + offset, length, MADV_HUGEPAGE);
  return false;
}

// Whether the kernel gives huge pages to mappings without MADV_HUGEPAGE.
bool are_huge_pages_default() {
  std::string mode;
  std::ifstream("/sys/kernel/mm/transparent_hugepage/enabled") >> mode;
  return mode == "[always]";
}

// Returns false: all extents are anonymous mappings, which can be merged.
bool merge_extents(extent_hooks_t* /*hooks*/, void* /*first*/, std::size_t /*first_size*/,
                   void* /*second*/, std::size_t /*second_size*/, bool /*is_committed*/,
                   unsigned /*arena*/) {
  return false;
}

// Returns null if the system refuses. `size` is a multiple of the page size.
char* map_memory(std::size_t size, std::size_t alignment, bool uses_huge_pages) {
  const auto page_size = static_cast<std::size_t>(getpagesize());
  const std::size_t padding = std::max(alignment, page_size) - page_size;
  void* mapping =
      mmap(nullptr, size + padding, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) return nullptr;
  const std::size_t head_size = -reinterpret_cast<std::uintptr_t>(mapping) % (padding + page_size);
  char* address = static_cast<char*>(mapping) + head_size;
  if (head_size > 0) munmap(mapping, head_size);
  if (padding > head_size) munmap(address + size, padding - head_size);
  if (uses_huge_pages) madvise(address, size, MADV_HUGEPAGE);
  return address;
}

template <bool kUsesHugePages>
void* allocate_extent(extent_hooks_t* /*hooks*/, void* address, std::size_t size,
                      std::size_t alignment, bool* is_zeroed, bool* is_committed, unsigned arena) {
  // jemalloc may ask to extend an extent in place, and moves it otherwise.
  if (address != nullptr) return nullptr;
  *is_zeroed = *is_committed = true;
  if (size > kMaxChunkedExtentBytes || alignment > static_cast<std::size_t>(getpagesize()))
    return map_memory(size, alignment, kUsesHugePages);
  static std::mutex mutex;
  static std::span<char> unused_bytes;  // The rest of the last chunk.
  const std::lock_guard lock(mutex);
  if (unused_bytes.size() < size) {
    char* chunk = map_memory(kChunkBytes, kUsesHugePages ? kChunkBytes : alignment, kUsesHugePages);
    if (chunk == nullptr) return map_memory(size, alignment, kUsesHugePages);
    if (!unused_bytes.empty())
      unmap_extent(nullptr, unused_bytes.data(), unused_bytes.size(), true, arena);
    unused_bytes = {chunk, kChunkBytes};
  }
  return std::exchange(unused_bytes, unused_bytes.subspan(size)).data();
}

bool try_install_extent_hooks() {
  extent_hooks_t* hooks = nullptr;
  std::size_t size = sizeof(void*);
  if (mallctl("arena.0.extent_hooks", static_cast<void*>(&hooks), &size, nullptr, 0) != 0)
    return false;
  unmapping_hooks = *hooks;
  unmapping_hooks.merge = merge_extents;
  bool retains_extents = true;
  size = sizeof(retains_extents);
  mallctl("opt.retain", &retains_extents, &size, nullptr, 0);
  // MALLOC_CONF may have set it.
  if (!retains_extents) unmapping_hooks.dalloc = unmap_extent;
  huge_page_hooks = unmapping_hooks;
  huge_page_hooks.commit = commit_pages;
  huge_page_hooks.decommit = decommit_pages;
  if (are_huge_pages_default()) unmapping_hooks = huge_page_hooks;
  unmapping_hooks.alloc = allocate_extent<false>;
  huge_page_hooks.alloc = allocate_extent<true>;
  unsigned arena_count = 0;
  size = sizeof(arena_count);
  if (mallctl("opt.narenas", &arena_count, &size, nullptr, 0) != 0) return false;
  hooks = &unmapping_hooks;
  for (unsigned arena = 0; arena < arena_count; ++arena) {
    if (mallctl(fmt::format("arena.{}.extent_hooks", arena).c_str(), nullptr, nullptr,
                static_cast<void*>(&hooks), sizeof(void*)) != 0) {
      return false;
    }
  }
  return true;
}

}  // namespace

void install_extent_hooks() {
  if (mallctl != nullptr && !try_install_extent_hooks())
    spdlog::warn("jemalloc refused extent hooks; free memory will count against RLIMIT_DATA");
}

std::optional<unsigned> create_huge_page_arena() {
  if (mallctl == nullptr) return std::nullopt;
  extent_hooks_t* hooks = &huge_page_hooks;
  unsigned arena = 0;
  std::size_t size = sizeof(arena);
  if (huge_page_hooks.alloc != nullptr &&
      mallctl("arenas.create", &arena, &size, static_cast<void*>(&hooks), sizeof(void*)) == 0) {
    return arena;
  }
  spdlog::warn("jemalloc refused an arena with huge pages; queries will use more CPU time");
  return std::nullopt;
}

void bind_thread_arena(std::optional<unsigned> arena) {
  if (arena) mallctl("thread.arena", nullptr, nullptr, &*arena, sizeof(*arena));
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
  std::vector<std::string> names{"arenas.dirty_decay_ms"};
  unsigned arena_count = 1;
  std::size_t size = sizeof(arena_count);
  mallctl("opt.narenas", &arena_count, &size, nullptr, 0);
  for (unsigned arena = 0; arena < arena_count; ++arena)
    names.push_back(fmt::format("arena.{}.dirty_decay_ms", arena));
  for (const std::string& name : names) {
    if (mallctl(name.c_str(), nullptr, nullptr, &decay_ms, sizeof(decay_ms)) != 0)
      spdlog::warn("jemalloc refused {} = {}; free memory will stay resident longer", name,
                   decay_ms);
  }
}

}  // namespace epochgraph
