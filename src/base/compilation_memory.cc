#include "base/compilation_memory.h"

#include <jemalloc/jemalloc.h>

#include <algorithm>
#include <utility>

#include "base/query_isolation.h"

// Only the executable links jemalloc.
#pragma weak mallctl

namespace epochgraph {
namespace {

// A lower max_memory_bytes would refuse ordinary texts.
constexpr std::size_t kMinLimitBytes = 1 << 20;
constexpr std::size_t kGrantStepBytes = 64 << 10;

constinit thread_local CompilationMemoryScope* current_scope = nullptr;

const std::uint64_t* find_thread_counter(const char* name) {
  static constexpr std::uint64_t kZero = 0;
  const std::uint64_t* counter = &kZero;
  std::size_t size = sizeof(counter);
  if (mallctl != nullptr) mallctl(name, static_cast<void*>(&counter), &size, nullptr, 0);
  return counter;
}

}  // namespace

CompilationMemoryScope::CompilationMemoryScope(std::size_t max_memory_bytes,
                                               std::size_t granted_bytes)
    : outer_scope_(std::exchange(current_scope, this)),
      max_memory_bytes_(max_memory_bytes),
      granted_bytes_(granted_bytes),
      allocated_bytes_(find_thread_counter("thread.allocatedp")),
      freed_bytes_(find_thread_counter("thread.deallocatedp")),
      initial_bytes_(read_thread_bytes()) {}

CompilationMemoryScope::~CompilationMemoryScope() { current_scope = outer_scope_; }

std::int64_t CompilationMemoryScope::read_thread_bytes() const {
  return static_cast<std::int64_t>(*allocated_bytes_ - *freed_bytes_);
}

void CompilationMemoryScope::check_memory(std::size_t extra_bytes) {
  const std::size_t needed_bytes =
      static_cast<std::size_t>(std::max<std::int64_t>(read_thread_bytes() - initial_bytes_, 0)) +
      extra_bytes;
  if (needed_bytes > std::max(max_memory_bytes_, kMinLimitBytes)) {
    throw_error(ErrorCode::kLimitExceeded,
                "compiling the query needs more than max_memory_bytes ({}) of memory",
                max_memory_bytes_);
  }
  if (needed_bytes <= granted_bytes_) return;
  const std::size_t byte_count = needed_bytes + kGrantStepBytes;
  // A vector of tokens or operands may be reallocated before the next check.
  require_spare_memory(byte_count - granted_bytes_, byte_count);
  granted_bytes_ = byte_count;
}

void check_compilation_memory(std::size_t extra_bytes) {
  if (current_scope != nullptr) current_scope->check_memory(extra_bytes);
}

}  // namespace epochgraph
