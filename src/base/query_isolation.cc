#include "base/query_isolation.h"

#include <algorithm>
#include <atomic>
#include <new>
#include <stdexcept>

namespace epochgraph {
namespace {

constexpr std::uint64_t kMaxCreditBytes = 4 << 20;
// Other threads spend the same spare memory.
constexpr std::uint64_t kCreditDivisor = 32;

std::atomic<SpareMemoryReader> spare_memory_reader = nullptr;
std::atomic<QueryMemoryBudget*> query_budget = nullptr;
// The growth that this thread accepts before it reads the process's memory again.
constinit thread_local std::uint64_t credit_bytes = 0;

}  // namespace

void enable_query_isolation(SpareMemoryReader read_spare_bytes, QueryMemoryBudget* budget) {
  query_budget = budget;
  spare_memory_reader = read_spare_bytes;
  credit_bytes = 0;
}

void require_spare_memory(std::size_t growth_bytes, std::size_t headroom_bytes) {
  if (isolation_internal::scope_depth == 0) return;
  if (growth_bytes <= credit_bytes) {
    credit_bytes -= growth_bytes;
    return;
  }
  const SpareMemoryReader read_spare_bytes = spare_memory_reader;
  if (read_spare_bytes == nullptr) return;
  QueryMemoryBudget* const budget = query_budget;
  const std::uint64_t required_bytes = growth_bytes + headroom_bytes;
  const std::uint64_t spare_bytes = read_spare_bytes();
  credit_bytes = 0;
  if (spare_bytes < required_bytes || (growth_bytes > kMaxCreditBytes && budget != nullptr &&
                                       !budget->try_reserve_growth(growth_bytes))) {
    throw_error(ErrorCode::kThrottled,
                "a server is low on memory: the query needs {} more bytes, and {} remain for all "
                "queries{}",
                required_bytes, spare_bytes,
                budget != nullptr ? budget->describe_largest_consumers() : "");
  }
  credit_bytes = std::min(kMaxCreditBytes, (spare_bytes - required_bytes) / kCreditDivisor);
}

Status check_message_memory(std::size_t message_bytes, std::size_t buffered_bytes) {
  constexpr std::size_t kMinCheckedBytes = 1 << 20;
  if (message_bytes < kMinCheckedBytes) return {};
  return run_isolated([&] { require_spare_memory(3 * message_bytes + 2 * buffered_bytes); });
}

Error isolation_internal::describe_current_exception() {
  try {
    throw;
  } catch (const ErrorException& exception) {
    return exception.get_error();
  } catch (const std::bad_alloc&) {
    return make_error(ErrorCode::kLimitExceeded, "the query does not fit in a server's memory");
  } catch (const std::exception& exception) {
    if (spare_memory_reader == nullptr) throw;
    return make_error(ErrorCode::kInternal, "the query failed: {}", exception.what());
  } catch (...) {
    return make_error(ErrorCode::kInternal, "the query failed with an unknown exception");
  }
}

void isolation_internal::throw_if_isolated(std::string_view message) {
  if (scope_depth > 0 && spare_memory_reader != nullptr) {
    throw std::logic_error(fmt::format("check failed: {}", message));
  }
}

}  // namespace epochgraph
