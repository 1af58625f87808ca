#include "server/query_memory.h"

namespace epochgraph {
namespace {

constexpr Duration kGrantLifetime = 100ms;

QueryMemory* instance = nullptr;

}  // namespace

QueryMemory::QueryMemory(EventLoop& loop, MemoryBudget& budget) : loop_(loop), budget_(budget) {
  GRAPH_CHECK(instance == nullptr, "the process already has a QueryMemory");
  instance = this;
  enable_query_isolation(read_spare_bytes, this);
  start_expiry_timer();
}

QueryMemory::~QueryMemory() {
  loop_.cancel_timer(expiry_timer_);
  enable_query_isolation(nullptr);
  instance = nullptr;
}

std::uint64_t QueryMemory::read_spare_bytes() {
  instance->release_grants();
  instance->budget_.measure_usage();
  return instance->budget_.get_spare_bytes(MemoryPriority::kQuery);
}

bool QueryMemory::try_reserve_growth(std::uint64_t byte_count) {
  Result<MemoryReservation> reservation =
      budget_.reserve_bytes(MemoryPriority::kQuery, MemoryConsumer::kQueries, byte_count);
  if (!reservation) return false;
  const std::lock_guard lock(mutex_);
  grants_[std::this_thread::get_id()] = {*std::move(reservation),
                                         std::chrono::steady_clock::now() + kGrantLifetime};
  return true;
}

std::string QueryMemory::describe_largest_consumers() const {
  return budget_.describe_largest_consumers();
}

void QueryMemory::release_grants() {
  const auto now = std::chrono::steady_clock::now();
  const std::lock_guard lock(mutex_);
  std::erase_if(grants_, [&](const auto& entry) {
    return entry.first == std::this_thread::get_id() || now >= entry.second.expiry_time;
  });
}

void QueryMemory::start_expiry_timer() {
  expiry_timer_ = loop_.start_timer(kGrantLifetime, [this] {
    release_grants();
    start_expiry_timer();
  });
}

}  // namespace epochgraph
