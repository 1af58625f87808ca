#include "resources/memory_budget.h"

#include <algorithm>

#include "base/check.h"

namespace epochgraph {
namespace {

constexpr std::uint64_t kMinReserveBytes = std::uint64_t{256} << 20;
constexpr std::uint64_t kMaxQueryFloorBytes = std::uint64_t{128} << 20;
// What a few threads may map at once for small allocations: a region, or a block of jemalloc's
// metadata, takes 2 MiB and as much again for its alignment.
constexpr std::uint64_t kAllocatorRegionBytes = std::uint64_t{2} << 20;
constexpr std::uint64_t kAllocatorStepBytes = 6 * kAllocatorRegionBytes;
constexpr std::uint64_t kQueueShareDivisor = 6;
constexpr std::uint64_t kCreditDivisor = 8;
// Bounds the credit, so that a limit which is set or lowered at run time is soon noticed.
constexpr std::uint64_t kMaxCreditBytes = std::uint64_t{256} << 20;
// A charge that cannot be refused may exceed the credit by this much, which bounds the rate of
// measurements near a floor.
constexpr std::int64_t kMaxOverdraftBytes = std::int64_t{4} << 20;
constexpr std::uint64_t kMaxSmallChargeBytes = std::uint64_t{1} << 20;
constexpr std::size_t kMaxDescribedConsumerCount = 3;

enum class ConsumerKind : std::uint8_t {
  kQueue,     // Reports its held bytes as it allocates them, so a measurement may lack them.
  kRequests,  // Reports them periodically, or has only promises.
  kState,     // Like kRequests, but it also holds bytes in an idle process.
};

struct ConsumerDefinition {
  std::string_view name;
  ConsumerKind kind;
};

// Indexed by MemoryConsumer.
constexpr auto kConsumers = std::to_array<ConsumerDefinition>({
    {"http_requests", ConsumerKind::kQueue},
    {"http_responses", ConsumerKind::kRequests},
    {"bolt_requests", ConsumerKind::kQueue},
    {"bolt_results", ConsumerKind::kQueue},
    {"ingest_requests", ConsumerKind::kQueue},
    {"bulk_loads", ConsumerKind::kQueue},
    {"kafka_sources", ConsumerKind::kState},
    {"queries", ConsumerKind::kRequests},
    {"leader_batches", ConsumerKind::kQueue},
    {"relayed_batches", ConsumerKind::kRequests},
    {"sequencer_caches", ConsumerKind::kState},
    {"stream_states", ConsumerKind::kState},
    {"graph", ConsumerKind::kState},
    {"aggregates", ConsumerKind::kState},
    {"replica_loads", ConsumerKind::kRequests},
});
static_assert(kConsumers.size() == kMemoryConsumerCount);

template <typename Enum>
constexpr std::size_t get_index(Enum value) {
  return static_cast<std::size_t>(value);
}

// The least memory that any limit has above the floor of `priority`.
std::uint64_t compute_room(const MemoryUsage& usage, MemoryPriority priority) {
  std::uint64_t room_bytes = kUnlimitedMemoryBytes;
  for (const auto& [kind, limit_bytes, available_bytes] : usage.limits) {
    const std::uint64_t floor_bytes = compute_memory_floor(
        priority, limit_bytes, compute_memory_reserve(limit_bytes, usage.resident_bytes));
    room_bytes = std::min(room_bytes, available_bytes - std::min(available_bytes, floor_bytes));
  }
  return room_bytes;
}

}  // namespace

std::uint64_t compute_memory_reserve(std::uint64_t limit_bytes, std::uint64_t resident_bytes) {
  return std::min(limit_bytes / 3,
                  std::max(limit_bytes / 20, kMinReserveBytes + resident_bytes / 8));
}

std::uint64_t compute_memory_floor(MemoryPriority priority, std::uint64_t limit_bytes,
                                   std::uint64_t reserve_bytes) {
  if (priority == MemoryPriority::kQuery) return std::min(kMaxQueryFloorBytes, limit_bytes / 8);
  // Indexed by MemoryPriority.
  constexpr auto kSixteenths = std::to_array<std::uint64_t>({20, 18, 16, 14, 12, 8, 0, 4, 2, 1, 0});
  static_assert(kSixteenths.size() == kMemoryPriorityCount);
  const std::uint64_t floor_bytes = reserve_bytes / 16 * kSixteenths[get_index(priority)];
  // A raise by less than one region would prevent no failure, and only take room from deletes.
  if (priority != MemoryPriority::kClosingEpoch || reserve_bytes / 16 < kAllocatorRegionBytes)
    return floor_bytes;
  // It stays below the floor of the deletes that the sequencers admit.
  return std::clamp(kAllocatorStepBytes, floor_bytes, reserve_bytes / 16 * 3);
}

MemoryBudget::MemoryBudget(const MemoryMonitor& monitor) : monitor_(monitor) {}

MemoryBudget::~MemoryBudget() {
  for (const ConsumerUsage& usage : list_consumers()) {
    GRAPH_CHECK(usage.byte_count == 0, "{} bytes of {} outlive the memory budget", usage.byte_count,
                usage.name);
  }
}

MemoryUsage MemoryBudget::measure_usage() {
  const std::uint64_t number = ++started_measurement_count_;
  MemoryUsage usage = monitor_.read_usage();
  record_measurement(usage, number);
  const auto promised_bytes = static_cast<std::uint64_t>(promised_bytes_.load());
  for (MemoryLimit& limit : usage.limits)
    limit.available_bytes -= std::min(limit.available_bytes, promised_bytes);
  return usage;
}

void MemoryBudget::record_usage(const MemoryUsage& usage) {
  record_measurement(usage, ++started_measurement_count_);
}

void MemoryBudget::record_measurement(const MemoryUsage& usage, std::uint64_t number) {
  std::uint64_t limit_bytes = kUnlimitedMemoryBytes;
  for (const MemoryLimit& limit : usage.limits)
    limit_bytes = std::min(limit_bytes, limit.limit_bytes);
  const std::lock_guard lock(mutex_);
  if (number < recorded_measurement_number_) return;
  recorded_measurement_number_ = number;
  limit_bytes_ = limit_bytes;
  queue_growth_bytes_ = 0;
  for (std::size_t index = 0; index < kMemoryPriorityCount; ++index) {
    const auto priority = static_cast<MemoryPriority>(index);
    priorities_[index].room_bytes = static_cast<std::int64_t>(compute_room(usage, priority));
    priorities_[index].credit_bytes = static_cast<std::int64_t>(
        std::min(get_spare_bytes(priority) / kCreditDivisor, kMaxCreditBytes));
  }
}

bool MemoryBudget::try_take_credit(MemoryPriority priority, std::uint64_t byte_count) {
  const auto charged_bytes = static_cast<std::int64_t>(byte_count);
  return priorities_[get_index(priority)].credit_bytes.fetch_sub(
             charged_bytes, std::memory_order_relaxed) >= charged_bytes;
}

void MemoryBudget::charge_bytes(MemoryPriority priority, std::uint64_t byte_count) {
  if (try_take_credit(priority, byte_count)) return;
  if (priorities_[get_index(priority)].credit_bytes < -kMaxOverdraftBytes ||
      started_measurement_count_ == 0) {
    measure_usage();
  }
}

bool MemoryBudget::try_charge_bytes(MemoryPriority priority, std::uint64_t byte_count) {
  // A promise since the last measurement may have taken the memory of the credit.
  if (try_take_credit(priority, byte_count) && byte_count <= get_spare_bytes(priority)) return true;
  measure_usage();
  if (get_spare_bytes(priority) <= (byte_count > kMaxSmallChargeBytes ? byte_count : 0))
    return false;
  try_take_credit(priority, byte_count);
  return true;
}

Result<MemoryReservation> MemoryBudget::reserve_bytes(MemoryPriority priority,
                                                      MemoryConsumer consumer,
                                                      std::uint64_t byte_count) {
  MemoryReservation reservation(*this, consumer);
  RETURN_IF_ERROR(reservation.reserve_bytes(priority, byte_count));
  return reservation;
}

bool MemoryBudget::try_promise_bytes(MemoryPriority priority, std::uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  if (byte_count > get_spare_bytes(priority)) return false;
  promised_bytes_ += static_cast<std::int64_t>(byte_count);
  return true;
}

Status MemoryBudget::promise_bytes(MemoryPriority priority, MemoryConsumer consumer,
                                   std::uint64_t byte_count) {
  if (!try_take_credit(priority, byte_count) || !try_promise_bytes(priority, byte_count)) {
    const MemoryUsage usage = measure_usage();
    if (!try_promise_bytes(priority, byte_count)) {
      const auto limit = std::ranges::min_element(usage.limits, {}, &MemoryLimit::available_bytes);
      return make_error(
          ErrorCode::kThrottled,
          "low on memory: {} KiB are available ({}); the request counts as {} KiB{}",
          get_spare_bytes(priority) >> 10,
          get_resource_name(limit == usage.limits.end() ? ResourceKind::kHostMemory : limit->kind),
          byte_count >> 10, describe_largest_consumers());
    }
    try_take_credit(priority, byte_count);
  }
  promised_bytes_by_consumer_[get_index(consumer)] += static_cast<std::int64_t>(byte_count);
  return {};
}

void MemoryBudget::release_promise(MemoryConsumer consumer, std::uint64_t byte_count) {
  const auto released_bytes = static_cast<std::int64_t>(byte_count);
  // The bytes may have been allocated since the last measurement.
  for (PriorityState& priority : priorities_) priority.credit_bytes -= released_bytes;
  promised_bytes_ -= released_bytes;
  promised_bytes_by_consumer_[get_index(consumer)] -= released_bytes;
}

void MemoryBudget::add_held_bytes(MemoryConsumer consumer, std::int64_t growth_bytes) {
  held_bytes_by_consumer_[get_index(consumer)] += growth_bytes;
  if (kConsumers[get_index(consumer)].kind != ConsumerKind::kQueue) return;
  queue_growth_bytes_ += growth_bytes;
  if (growth_bytes > 0)
    charge_bytes(MemoryPriority::kRequest, static_cast<std::uint64_t>(growth_bytes));
}

std::uint64_t MemoryBudget::get_spare_bytes(MemoryPriority priority) const {
  const std::int64_t spare_bytes = priorities_[get_index(priority)].room_bytes - promised_bytes_ -
                                   std::max<std::int64_t>(queue_growth_bytes_, 0);
  return static_cast<std::uint64_t>(std::max<std::int64_t>(spare_bytes, 0));
}

std::uint64_t MemoryBudget::get_queue_limit(MemoryConsumer consumer) const {
  const auto held_bytes =
      static_cast<std::uint64_t>(held_bytes_by_consumer_[get_index(consumer)].load());
  return (get_spare_bytes(MemoryPriority::kRequest) + held_bytes) / kQueueShareDivisor;
}

std::uint64_t MemoryBudget::get_queue_room(MemoryConsumer consumer) const {
  const std::uint64_t limit_bytes = get_queue_limit(consumer);
  return limit_bytes -
         std::min<std::uint64_t>(limit_bytes, held_bytes_by_consumer_[get_index(consumer)]);
}

std::vector<ConsumerUsage> MemoryBudget::list_consumers() const {
  std::vector<ConsumerUsage> usages;
  usages.reserve(kMemoryConsumerCount);
  for (std::size_t index = 0; index < kMemoryConsumerCount; ++index) {
    usages.push_back({kConsumers[index].name,
                      static_cast<std::uint64_t>(held_bytes_by_consumer_[index] +
                                                 promised_bytes_by_consumer_[index]),
                      kConsumers[index].kind != ConsumerKind::kState});
  }
  std::ranges::stable_sort(usages, std::greater<>(), &ConsumerUsage::byte_count);
  return usages;
}

std::string MemoryBudget::describe_largest_consumers() const {
  std::vector<ConsumerUsage> usages = list_consumers();
  usages.resize(kMaxDescribedConsumerCount);
  std::string description;
  for (const ConsumerUsage& usage : usages) {
    if (usage.byte_count >> 20 == 0) break;
    description += fmt::format("{} {} {} MiB", description.empty() ? "; largest consumers:" : ",",
                               usage.name, usage.byte_count >> 20);
  }
  return description;
}

}  // namespace epochgraph
