// The allocator of one partition: size classes in slabs, in regions that use huge pages. Unlike
// malloc it has no per-object header, frees everything at once, and supports compaction.
// Every allocation is 8-byte aligned and followed by 8 readable bytes, for unaligned word loads.
// Another thread may own those bytes, so no store may touch them.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <memory_resource>
#include <mutex>
#include <vector>

#include "graph/memory/memory_region.h"
#include "graph/memory/prefetch.h"
#include "graph/scan.h"

namespace epochgraph::graph_internal {

class ArenaCache;

class Arena final : public std::pmr::memory_resource {
 public:
  // The allocations and frees during its lifetime count as derived bytes. Scopes may nest.
  class DerivedScope {
   public:
    explicit DerivedScope(Arena& arena)
        : arena_(arena), primary_bytes_(arena.used_bytes_ - arena.derived_bytes_) {}
    ~DerivedScope() { arena_.derived_bytes_ = arena_.used_bytes_ - primary_bytes_; }
    DerivedScope(const DerivedScope&) = delete;
    DerivedScope& operator=(const DerivedScope&) = delete;

   private:
    Arena& arena_;
    const std::size_t primary_bytes_;
  };

  Arena();
  ~Arena() override;
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;

  // Two sizes with equal capacity are interchangeable in every call.
  static std::size_t get_capacity(std::size_t size);

  // What free_bytes updates. `address` may be invalid.
  static MemoryRange get_slab_header_range(const void* address);
  void* allocate_bytes(std::size_t size);
  void free_bytes(void* address, std::size_t size);
  // Returns an allocation of `new_size` with the same leading bytes; `address` if it fits exactly.
  void* resize_bytes(void* address, std::size_t size, std::size_t new_size);
  // Moves an allocation out of a sparse slab, if its size class is fragmented. During an
  // evacuation, moves it if must_move instead. An allocation of a page or more never moves.
  void* compact_bytes(void* address, std::size_t size);

  // Releasing one slab splits its whole huge page. So if many slabs beyond `reserve_bytes` are
  // empty, this selects as many adjacent slabs, whose objects the caller should move, and returns
  // true. Those slabs serve no allocation until end_evacuation.
  bool begin_evacuation(std::size_t reserve_bytes);
  bool must_move(void* address, std::size_t size) const;
  void end_evacuation();
  bool is_evacuating() const { return is_evacuating_; }
  // Returns the empty slabs beyond `reserve_bytes` to the system, except for a few that are
  // scattered over huge pages. True if none remain.
  bool release_empty_slabs(std::size_t reserve_bytes, WorkBudget& budget);

  // True if the arena may soon have to create a resident region itself, unless it is given one.
  bool needs_region() const;
  bool has_regions() const { return !regions_.empty(); }
  void add_resident_region(MemoryRegion region) { add_region(std::move(region), empty_slabs_); }

  // Takes over the memory and the allocations of `other`. That stays valid only as the memory
  // resource of its containers, which it forwards to this arena. Neither is evacuating.
  void absorb_arena(std::shared_ptr<Arena> other);

  // Until end_borrowing, this arena, which has no memory, allocates from `lender` and can free its
  // allocations. Each borrower may have a thread of its own, while nothing else uses `lender`. The
  // used bytes of a borrower are its growth, modulo 2^64. It stays the memory resource of its
  // containers, so it must be absorbed with `lender`.
  void begin_borrowing(Arena& lender);
  void end_borrowing();

  std::size_t get_used_bytes() const { return used_bytes_; }
  // The used bytes that no checkpoint holds: those of pmr containers, and of a DerivedScope.
  std::size_t get_derived_bytes() const { return derived_bytes_; }
  std::size_t get_reserved_bytes() const;
  // The free space of the slabs that hold objects.
  std::size_t get_fragmented_bytes() const;

 private:
  struct Slab;
  struct SizeClass {
    Slab* partial_slabs = nullptr;  // Doubly linked; allocation uses the first.
    std::size_t capacity = 0;       // In objects.
    std::size_t object_count = 0;
  };
  static constexpr std::size_t kSizeClassCount = 96;

  void* do_allocate(std::size_t size, std::size_t) override {
    const std::scoped_lock lock(owner_->mutex_);
    owner_->derived_bytes_ += size;
    return owner_->allocate_bytes(size);
  }
  void do_deallocate(void* address, std::size_t size, std::size_t) override {
    const std::scoped_lock lock(owner_->mutex_);
    owner_->derived_bytes_ -= size;
    owner_->free_bytes(address, size);
  }
  bool do_is_equal(const memory_resource& other) const noexcept override {
    const auto* arena = dynamic_cast<const Arena*>(&other);
    return arena != nullptr && arena->owner_ == owner_;
  }

  static Slab& get_slab(void* address);
  static void link_slab(SizeClass& size_class, Slab& slab);
  static void unlink_slab(SizeClass& size_class, Slab& slab);
  bool is_in_sparse_slab(void* address, std::size_t size) const;
  bool can_release_slab(std::size_t reserve_bytes) const;
  // In the region of `address`.
  bool has_unused_slab(char* address) const;
  void add_slab(SizeClass& size_class, std::size_t object_size);
  void add_region(MemoryRegion region, absl::btree_set<char*>& slabs);
  // Unmaps the region of the slab at `start` if all its slabs are unused and others are available.
  void release_unused_region(char* start);

  std::array<SizeClass, kSizeClassCount> size_classes_{};
  std::vector<MemoryRegion> regions_;
  absl::btree_set<char*> empty_slabs_;   // Resident.
  absl::btree_set<char*> unused_slabs_;  // Never touched, or returned to the system.
  absl::flat_hash_set<void*> large_allocations_;
  bool is_evacuating_ = false;
  std::vector<char*> evacuated_slabs_;  // In decreasing order; kept until they are released.
  std::size_t large_bytes_ = 0;
  std::size_t used_bytes_ = 0;
  std::size_t derived_bytes_ = 0;
  std::unique_ptr<ArenaCache> cache_;  // Present while borrowing.
  std::mutex mutex_;                   // Serializes the borrowers.
  Arena* owner_ = this;                // Or the arena that has absorbed this one, or lent to it.
  std::vector<std::shared_ptr<Arena>> absorbed_arenas_;
};

}  // namespace epochgraph::graph_internal
