#include "graph/memory/arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <cstring>
#include <functional>
#include <utility>

#include "base/check.h"
#include "graph/memory/arena_cache.h"

namespace epochgraph::graph_internal {
namespace {

constexpr std::size_t kRegionBytes = MemoryRegion::kBytes;
constexpr std::size_t kSlabBytes = 32 << 10;
constexpr std::size_t kSlabsPerRegion = kRegionBytes / kSlabBytes;
constexpr std::size_t kSlabHeaderBytes = 64;
constexpr std::size_t kPaddingBytes = 8;
// A small partition does not pay for huge pages that it would not fill.
constexpr std::size_t kSmallPageRegionCount = 1;
constexpr std::size_t kMinAvailableSlabCount = 12;
// Fewer empty slabs are worth neither an evacuation nor the huge pages that releasing them splits.
constexpr std::size_t kMinEvacuatedSlabCount = 32;
#ifdef __SANITIZE_ADDRESS__
constexpr std::size_t kMaxSlabObjectBytes = 0;  // Lets the sanitizer see every allocation.
#else
constexpr std::size_t kMaxSlabObjectBytes = 4088;
#endif
static_assert(kMaxSlabObjectBytes < kPageBytes);

// Classes are 8 bytes apart up to 256 bytes, and there are 16 per power of two up to this size.
// Above it, each class divides a slab into equal parts, so no space remains at the slab's end.
constexpr std::size_t kMaxSteppedBytes = 1024;
constexpr std::uint32_t kUsableSlabBytes = kSlabBytes - 64;

std::size_t get_step_bits(std::size_t size) { return std::bit_width((size - 1) | 255) - 5; }

std::uint32_t count_objects_per_slab(std::size_t size) {
  return kUsableSlabBytes / ((static_cast<std::uint32_t>(size) + 7) & ~7U);
}

char* get_region_address(char* address) {
  return address - reinterpret_cast<std::uintptr_t>(address) % kRegionBytes;
}

std::uintptr_t compute_slab_header_address(const void* address) {
  const auto bits = reinterpret_cast<std::uintptr_t>(address);
  return (bits & ~(kRegionBytes - 1)) + bits % kRegionBytes / kSlabBytes * kSlabHeaderBytes;
}

std::size_t get_class_index(std::size_t size) {
  if (size > kMaxSteppedBytes) return 64 + count_objects_per_slab(size);
  const std::size_t step_bits = get_step_bits(size);
  return (step_bits - 3) * 16 + ((size - 1) >> step_bits);
}

}  // namespace

// The headers of a region's slabs are together at its start, where they stay cached.
struct alignas(kSlabHeaderBytes) Arena::Slab {
  Slab* previous;
  Slab* next;
  void* free_objects;  // Singly linked through the objects' first word.
  char* untouched;
  std::size_t object_count;
  std::size_t capacity;
  SizeClass* size_class;
  bool is_evacuating;  // The slab is in no list.
};

Arena::Arena() = default;

Arena::~Arena() {
  for (void* address : large_allocations_) std::free(address);
}

std::size_t Arena::get_capacity(std::size_t size) {
  if (size > kMaxSteppedBytes && size <= kMaxSlabObjectBytes)
    return kUsableSlabBytes / count_objects_per_slab(size) & ~7U;

  return ((size - 1) | ((std::size_t{1} << get_step_bits(size)) - 1)) + 1;
}

Arena::Slab& Arena::get_slab(void* address) {
  return *reinterpret_cast<Slab*>(compute_slab_header_address(address));
}

MemoryRange Arena::get_slab_header_range(const void* address) {
  return {reinterpret_cast<const void*>(compute_slab_header_address(address)), 1};
}

void Arena::link_slab(SizeClass& size_class, Slab& slab) {
  slab.previous = nullptr;
  slab.next = size_class.partial_slabs;
  if (slab.next != nullptr) slab.next->previous = &slab;
  size_class.partial_slabs = &slab;
}

void Arena::unlink_slab(SizeClass& size_class, Slab& slab) {
  (slab.previous != nullptr ? slab.previous->next : size_class.partial_slabs) = slab.next;
  if (slab.next != nullptr) slab.next->previous = slab.previous;
}

bool Arena::needs_region() const {
  return regions_.size() >= kSmallPageRegionCount &&
         empty_slabs_.size() + unused_slabs_.size() < kMinAvailableSlabCount;
}

void Arena::add_region(MemoryRegion region, absl::btree_set<char*>& slabs) {
  for (std::size_t index = 0; index < kSlabsPerRegion; ++index) {
    slabs.insert(region.get_address() + index * kSlabBytes);
  }
  regions_.push_back(std::move(region));
}

bool Arena::has_unused_slab(char* address) const {
  char* const region = get_region_address(address);
  const auto slab = unused_slabs_.lower_bound(region);
  return slab != unused_slabs_.end() && *slab < region + kRegionBytes;
}

void Arena::add_slab(SizeClass& size_class, std::size_t object_size) {
  GRAPH_CHECK(owner_ == this, "allocation of {} bytes from an absorbed arena", object_size);
  if (regions_.size() < kSmallPageRegionCount && unused_slabs_.empty()) {
    add_region(MemoryRegion::create_lazy_region(), unused_slabs_);
  } else if (empty_slabs_.empty() && unused_slabs_.empty()) {
    add_resident_region(MemoryRegion::create_resident_region());
  }
  auto& source = empty_slabs_.empty() ? unused_slabs_ : empty_slabs_;
  char* start = *source.begin();
  source.erase(source.begin());
  if (&source == &unused_slabs_ && regions_.size() > kSmallPageRegionCount &&
      !has_unused_slab(start))
    madvise(get_region_address(start), kRegionBytes, MADV_HUGEPAGE);
  const bool has_headers = reinterpret_cast<std::uintptr_t>(start) % kRegionBytes == 0;
  const std::size_t offset = has_headers ? kSlabsPerRegion * kSlabHeaderBytes : 0;
  Slab& slab = get_slab(start);
  slab = {.untouched = start + offset,
          .capacity = (kSlabBytes - offset - kPaddingBytes) / object_size,
          .size_class = &size_class};
  size_class.capacity += slab.capacity;
  link_slab(size_class, slab);
}

void* Arena::allocate_bytes(std::size_t size) {
  size = get_capacity(size);
  used_bytes_ += size;
  if (cache_) [[unlikely]]
    return cache_->allocate_bytes(size);
  if (size > kMaxSlabObjectBytes) {
    void* address = std::malloc(size + kPaddingBytes);
    GRAPH_CHECK(address != nullptr, "malloc of {} bytes failed", size);
    large_allocations_.insert(address);
    large_bytes_ += size;
    return address;
  }
  SizeClass& size_class = size_classes_[get_class_index(size)];
  if (size_class.partial_slabs == nullptr) add_slab(size_class, size);
  Slab& slab = *size_class.partial_slabs;
  void* address = slab.free_objects;
  if (address != nullptr) {
    std::memcpy(&slab.free_objects, address, sizeof(void*));
  } else {
    address = slab.untouched;
    slab.untouched += size;
  }
  ++size_class.object_count;
  if (++slab.object_count == slab.capacity) unlink_slab(size_class, slab);
  return address;
}

void Arena::free_bytes(void* address, std::size_t size) {
  size = get_capacity(size);
  used_bytes_ -= size;
  if (cache_) [[unlikely]]
    return cache_->free_bytes(address, size);
  if (size > kMaxSlabObjectBytes) {
    large_allocations_.erase(address);
    large_bytes_ -= size;
    std::free(address);
    return;
  }
  SizeClass& size_class = size_classes_[get_class_index(size)];
  Slab& slab = get_slab(address);
  std::memcpy(address, &slab.free_objects, sizeof(void*));
  slab.free_objects = address;
  --size_class.object_count;
  if (slab.object_count-- == slab.capacity && !slab.is_evacuating) link_slab(size_class, slab);
  if (slab.object_count == 0) {
    if (!std::exchange(slab.is_evacuating, false)) unlink_slab(size_class, slab);
    size_class.capacity -= slab.capacity;
    empty_slabs_.insert(static_cast<char*>(address) -
                        reinterpret_cast<std::uintptr_t>(address) % kSlabBytes);
  }
}

void* Arena::resize_bytes(void* address, std::size_t size, std::size_t new_size) {
  if (get_capacity(size) == get_capacity(new_size)) return address;
  void* new_address = allocate_bytes(new_size);
  std::memcpy(new_address, address, std::min(size, new_size));
  free_bytes(address, size);
  return new_address;
}

bool Arena::is_in_sparse_slab(void* address, std::size_t size) const {
  if (get_capacity(size) > kMaxSlabObjectBytes) return false;
  const SizeClass& size_class = size_classes_[get_class_index(size)];
  const std::size_t free_count = size_class.capacity - size_class.object_count;
  const bool is_fragmented =
      free_count > count_objects_per_slab(get_capacity(size)) + size_class.capacity / 64;
  if (!is_fragmented) return false;
  const Slab& slab = get_slab(address);
  return slab.object_count * 16 < slab.capacity * 15 && &slab != size_class.partial_slabs;
}

void* Arena::compact_bytes(void* address, std::size_t size) {
  if (!(is_evacuating_ ? must_move(address, size) : is_in_sparse_slab(address, size)))
    return address;
  void* new_address = allocate_bytes(size);
  std::memcpy(new_address, address, size);
  free_bytes(address, size);
  return new_address;
}

bool Arena::begin_evacuation(std::size_t reserve_bytes) {
  const std::size_t reserve_count = reserve_bytes / kSlabBytes;
  if (regions_.size() <= kSmallPageRegionCount ||
      empty_slabs_.size() < reserve_count + kMinEvacuatedSlabCount) {
    return false;
  }
  // add_slab takes the lowest empty slab, so the objects of the highest slabs move down.
  const std::size_t slab_count = empty_slabs_.size() - reserve_count;
  evacuated_slabs_.clear();
  std::ranges::sort(regions_, std::greater<>(), &MemoryRegion::get_address);
  for (std::size_t index = 0; evacuated_slabs_.size() < slab_count; ++index) {
    char* start = regions_[index / kSlabsPerRegion].get_address() + kRegionBytes -
                  (index % kSlabsPerRegion + 1) * kSlabBytes;
    if (unused_slabs_.contains(start)) continue;
    evacuated_slabs_.push_back(start);
    Slab& slab = get_slab(start);
    slab.is_evacuating = slab.object_count > 0;
    if (slab.is_evacuating && slab.object_count < slab.capacity)
      unlink_slab(*slab.size_class, slab);
  }
  is_evacuating_ = true;
  return true;
}

bool Arena::must_move(void* address, std::size_t size) const {
  return is_evacuating_ && size > 0 && get_capacity(size) <= kMaxSlabObjectBytes &&
         get_slab(address).is_evacuating;
}

void Arena::end_evacuation() {
  is_evacuating_ = false;
  for (char* start : evacuated_slabs_) {
    Slab& slab = get_slab(start);
    if (std::exchange(slab.is_evacuating, false) && slab.object_count < slab.capacity)
      link_slab(*slab.size_class, slab);
  }
}

bool Arena::can_release_slab(std::size_t reserve_bytes) const {
  if (empty_slabs_.empty()) return false;
  if (!evacuated_slabs_.empty() && *empty_slabs_.rbegin() >= evacuated_slabs_.back()) return true;
  const bool has_huge_pages = regions_.size() > kSmallPageRegionCount;
  return empty_slabs_.size() >
         reserve_bytes / kSlabBytes + (has_huge_pages ? kMinEvacuatedSlabCount : 0);
}

void Arena::release_unused_region(char* start) {
  if (empty_slabs_.size() + unused_slabs_.size() < kSlabsPerRegion + kMinAvailableSlabCount) return;
  char* address = get_region_address(start);
  const auto begin = unused_slabs_.lower_bound(address);
  const auto end = unused_slabs_.lower_bound(address + kRegionBytes);
  if (std::distance(begin, end) != kSlabsPerRegion) return;
  unused_slabs_.erase(begin, end);
  regions_.erase(std::ranges::find(regions_, address, &MemoryRegion::get_address));
}

bool Arena::release_empty_slabs(std::size_t reserve_bytes, WorkBudget& budget) {
  while (can_release_slab(reserve_bytes)) {
    if (budget <= 0) return false;
    char* start = *empty_slabs_.rbegin();
    const bool has_headers = reinterpret_cast<std::uintptr_t>(start) % kRegionBytes == 0;
    const std::size_t offset = has_headers ? kPageBytes : 0;
    // Otherwise khugepaged would make the slab resident again.
    if (!has_unused_slab(start)) madvise(get_region_address(start), kRegionBytes, MADV_NOHUGEPAGE);
    madvise(start + offset, kSlabBytes - offset, MADV_DONTNEED);
    empty_slabs_.erase(start);
    unused_slabs_.insert(start);
    release_unused_region(start);
    charge_work(budget, 2000);
  }
  evacuated_slabs_ = std::vector<char*>();
  return true;
}

void Arena::absorb_arena(std::shared_ptr<Arena> other) {
  for (MemoryRegion& region : std::exchange(other->regions_, {})) {
    for (std::size_t index = 0; index < kSlabsPerRegion; ++index) {
      Slab& slab = get_slab(region.get_address() + index * kSlabBytes);
      if (slab.object_count == 0) continue;
      slab.size_class = &size_classes_[slab.size_class - other->size_classes_.data()];
      slab.size_class->capacity += slab.capacity;
      slab.size_class->object_count += slab.object_count;
      if (slab.object_count < slab.capacity) link_slab(*slab.size_class, slab);
    }
    regions_.push_back(std::move(region));
  }
  empty_slabs_.merge(other->empty_slabs_);
  unused_slabs_.merge(other->unused_slabs_);
  large_allocations_.merge(other->large_allocations_);
  large_bytes_ += other->large_bytes_;
  used_bytes_ += other->used_bytes_;
  derived_bytes_ += other->derived_bytes_;
  other->size_classes_ = {};
  other->owner_ = this;
  for (std::shared_ptr<Arena>& absorbed : std::exchange(other->absorbed_arenas_, {})) {
    absorbed->owner_ = this;
    absorbed_arenas_.push_back(std::move(absorbed));
  }
  absorbed_arenas_.push_back(std::move(other));
}

void Arena::begin_borrowing(Arena& lender) {
  GRAPH_CHECK(regions_.empty() && used_bytes_ == 0, "a borrower has {} bytes", used_bytes_);
  owner_ = &lender;
  cache_ = std::make_unique<ArenaCache>(lender, lender.mutex_);
}

void Arena::end_borrowing() {
  cache_.reset();
  used_bytes_ = 0;
  const std::scoped_lock lock(owner_->mutex_);
  owner_->derived_bytes_ += std::exchange(derived_bytes_, 0);
}

std::size_t Arena::get_fragmented_bytes() const {
  return get_reserved_bytes() - empty_slabs_.size() * kSlabBytes - used_bytes_;
}

std::size_t Arena::get_reserved_bytes() const {
  return regions_.size() * kRegionBytes - unused_slabs_.size() * kSlabBytes + large_bytes_;
}

}  // namespace epochgraph::graph_internal
