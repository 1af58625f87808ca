#include "resources/memory_reservation.h"

#include <utility>

#include "resources/memory_budget.h"

namespace epochgraph {

MemoryReservation::MemoryReservation(MemoryReservation&& other) noexcept
    : budget_(other.budget_),
      consumer_(other.consumer_),
      promised_bytes_(std::exchange(other.promised_bytes_, 0)),
      held_bytes_(std::exchange(other.held_bytes_, 0)) {}

MemoryReservation& MemoryReservation::operator=(MemoryReservation&& other) noexcept {
  MemoryReservation moved(std::move(other));
  std::swap(budget_, moved.budget_);
  std::swap(consumer_, moved.consumer_);
  std::swap(promised_bytes_, moved.promised_bytes_);
  std::swap(held_bytes_, moved.held_bytes_);
  return *this;
}

MemoryReservation::~MemoryReservation() {
  release_promised_bytes();
  set_held_bytes(0);
}

Status MemoryReservation::reserve_bytes(MemoryPriority priority, std::uint64_t byte_count) {
  if (budget_ == nullptr) return {};
  RETURN_IF_ERROR(budget_->promise_bytes(priority, consumer_, byte_count));
  promised_bytes_ += byte_count;
  return {};
}

void MemoryReservation::release_promised_bytes() {
  if (promised_bytes_ > 0) budget_->release_promise(consumer_, std::exchange(promised_bytes_, 0));
}

void MemoryReservation::set_held_bytes(std::uint64_t byte_count) {
  const auto growth_bytes =
      static_cast<std::int64_t>(byte_count - std::exchange(held_bytes_, byte_count));
  if (growth_bytes != 0 && budget_ != nullptr) budget_->add_held_bytes(consumer_, growth_bytes);
}

std::uint64_t MemoryReservation::get_queue_limit() const {
  return budget_ != nullptr ? budget_->get_queue_limit(consumer_) : kUnlimitedMemoryBytes;
}

std::string MemoryReservation::describe_largest_consumers() const {
  return budget_ != nullptr ? budget_->describe_largest_consumers() : "";
}

}  // namespace epochgraph
