#include "graph/memory/arena.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <random>
#include <set>
#include <string_view>

namespace epochgraph::graph_internal {
namespace {

#ifdef __SANITIZE_ADDRESS__
constexpr bool kHasSlabs = false;
#else
constexpr bool kHasSlabs = true;
#endif

struct Allocation {
  void* address;
  std::size_t size;
  char fill_byte;

  bool is_intact() const {
    return std::string_view(static_cast<char*>(address), size).find_first_not_of(fill_byte) ==
           std::string_view::npos;
  }
};

Allocation create_allocation(Arena& arena, std::size_t size, char fill_byte) {
  return {std::memset(arena.allocate_bytes(size), fill_byte, size), size, fill_byte};
}

TEST(ArenaTest, AllocationsOfEverySizeAreDisjoint) {
  Arena arena;
  std::vector<Allocation> allocations;
  for (std::size_t size = 1; size < 9000; ++size) {
    EXPECT_LE(Arena::get_capacity(size) - size, std::max<std::size_t>(7, size / 7));
    allocations.push_back(create_allocation(arena, size, static_cast<char>(size)));
  }
  for (const Allocation& allocation : allocations) {
    ASSERT_TRUE(allocation.is_intact()) << "size " << allocation.size;
    arena.free_bytes(allocation.address, allocation.size);
  }
  EXPECT_EQ(arena.get_used_bytes(), 0U);
}

// Whether the mapping of `address` has MADV_HUGEPAGE.
bool has_huge_page_flag(const void* address) {
  std::ifstream mappings("/proc/self/smaps");
  bool is_in_mapping = false;
  for (std::string line; std::getline(mappings, line);) {
    if (line.starts_with("VmFlags:") && is_in_mapping) return line.find(" hg") != std::string::npos;
    const std::size_t separator = line.find('-');
    if (separator > line.find(' ')) continue;
    is_in_mapping = reinterpret_cast<std::uintptr_t>(address) <
                    std::stoull(line.substr(separator + 1), nullptr, 16);
  }
  return false;
}

TEST(ArenaTest, RegionWithAReleasedSlabIsNoHugePageUntilItIsFullAgain) {
  if (!kHasSlabs || !std::filesystem::exists("/sys/kernel/mm/transparent_hugepage")) GTEST_SKIP();
  constexpr std::size_t kCount = 5000;
  Arena arena;
  std::vector<Allocation> allocations;
  for (std::size_t index = 0; index < kCount; ++index)
    allocations.push_back(create_allocation(arena, 4000, 'x'));
  // Keeps an object in every region.
  for (std::size_t index = 0; index < kCount; ++index) {
    if (index % 400 != 0) arena.free_bytes(allocations[index].address, allocations[index].size);
  }
  const auto count_flagged_objects = [&] {
    std::size_t count = 0;
    for (std::size_t index = 0; index < kCount; index += 400)
      count += has_huge_page_flag(allocations[index].address) ? 1 : 0;
    return count;
  };
  const std::size_t initial_count = count_flagged_objects();
  WorkBudget budget = 1'000'000'000;
  ASSERT_TRUE(arena.release_empty_slabs(0, budget));
  EXPECT_LE(count_flagged_objects(), initial_count / 2);
  for (std::size_t index = 0; index < 2 * kCount; ++index) create_allocation(arena, 4000, 'x');
  EXPECT_GE(count_flagged_objects(), initial_count);
}

TEST(ArenaTest, CompactionReleasesSparseSlabs) {
  Arena arena;
  std::mt19937_64 random(1);
  std::vector<Allocation> allocations;
  for (int index = 0; index < 200'000; ++index) {
    allocations.push_back(
        create_allocation(arena, 100 + 100 * (random() % 2), static_cast<char>(index)));
  }
  std::shuffle(allocations.begin(), allocations.end(), random);
  for (; allocations.size() > 50'000; allocations.pop_back()) {
    arena.free_bytes(allocations.back().address, allocations.back().size);
  }
  for (Allocation& allocation : allocations)
    allocation.address = arena.compact_bytes(allocation.address, allocation.size);
  ASSERT_EQ(arena.begin_evacuation(0), kHasSlabs);
  std::set<std::uintptr_t> old_regions;
  std::set<std::uintptr_t> new_regions;
  for (Allocation& allocation : allocations) {
    old_regions.insert(reinterpret_cast<std::uintptr_t>(allocation.address) >> 21);
    allocation.address = arena.compact_bytes(allocation.address, allocation.size);
    ASSERT_FALSE(arena.must_move(allocation.address, allocation.size));
    new_regions.insert(reinterpret_cast<std::uintptr_t>(allocation.address) >> 21);
  }
  arena.end_evacuation();
  if (kHasSlabs) {
    EXPECT_GT(old_regions.size(), 8U);
    EXPECT_LE(new_regions.size(), 5U);  // 7.6 MB of objects.
  }
  WorkBudget budget = 1'000'000'000;
  EXPECT_TRUE(arena.release_empty_slabs(0, budget));
  EXPECT_LT(arena.get_reserved_bytes(), arena.get_used_bytes() * 5 / 4);
  if (kHasSlabs) {
    EXPECT_TRUE(std::ranges::any_of(old_regions, [](std::uintptr_t region) {
      return msync(reinterpret_cast<void*>(region << 21), 1, MS_ASYNC) != 0;  // It is unmapped.
    }));
  }
  for (const Allocation& allocation : allocations) ASSERT_TRUE(allocation.is_intact());
}

}  // namespace
}  // namespace epochgraph::graph_internal
