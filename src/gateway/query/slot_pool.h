// Reusable objects addressed by ids. The query path keeps its state here, so that it allocates
// nothing in the steady state and a late reply or task can detect that its target is gone.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/check.h"

namespace epochgraph {

// An object keeps its address and its contents when it is released and acquired again.
// An id is never 0, and repeats only after 2^40 acquisitions.
template <typename T>
class SlotPool {
 public:
  // A random `first_sequence` makes ids differ from those of an earlier process.
  explicit SlotPool(std::uint64_t first_sequence = 0) : sequence_(first_sequence) {}

  std::pair<std::uint64_t, T&> acquire_slot() {
    if (free_indexes_.empty()) {
      GRAPH_CHECK(slots_.size() + 1 < kIndexMask, "more than {} objects in use", slots_.size());
      slots_.push_back({0, std::make_unique<T>()});
      free_indexes_.push_back(static_cast<std::uint32_t>(slots_.size() - 1));
    }
    const std::uint64_t index = free_indexes_.back();
    free_indexes_.pop_back();
    Slot& slot = slots_[index];
    slot.id = (++sequence_ << kIndexBits) | (index + 1);
    return {slot.id, *slot.object};
  }

  void release_slot(std::uint64_t id) {
    slots_[get_index(id)].id = 0;
    free_indexes_.push_back(static_cast<std::uint32_t>(get_index(id)));
  }

  // Returns nullptr if `id` was released or never acquired.
  T* find_object(std::uint64_t id) const {
    const std::uint64_t index = get_index(id);
    return index < slots_.size() && slots_[index].id == id ? slots_[index].object.get() : nullptr;
  }

  // An id that find_object never finds.
  std::uint64_t generate_unused_id() { return (++sequence_ << kIndexBits) | kIndexMask; }
  static bool is_unused_id(std::uint64_t id) { return (id & kIndexMask) == kIndexMask; }

  // Calls `visitor(id, object)` for the objects in use. It may acquire and release slots.
  template <typename Visitor>
  void visit_objects(Visitor visitor) const {
    for (std::size_t index = 0; index < slots_.size(); ++index) {
      if (const std::uint64_t id = slots_[index].id; id != 0) visitor(id, *slots_[index].object);
    }
  }

 private:
  static constexpr int kIndexBits = 24;
  static constexpr std::uint64_t kIndexMask = (std::uint64_t{1} << kIndexBits) - 1;

  struct Slot {
    std::uint64_t id = 0;  // 0 while the slot is free.
    std::unique_ptr<T> object;
  };

  static std::uint64_t get_index(std::uint64_t id) { return (id & kIndexMask) - 1; }

  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_indexes_;
  std::uint64_t sequence_;
};

}  // namespace epochgraph
