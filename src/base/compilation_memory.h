// Bounds the memory of compiling one query. The allocator counts what the thread holds, so the
// stages of the compiler only have to call check_compilation_memory as their output grows.
// Threads: a scope applies to the thread that created it.
#pragma once

#include <cstddef>
#include <cstdint>

namespace epochgraph {

// Create it inside run_isolated. Without jemalloc, as in a sanitizer build, only the `extra_bytes`
// of each check count.
class CompilationMemoryScope {
 public:
  // The compilation may use `granted_bytes` without asking the process's memory budget.
  CompilationMemoryScope(std::size_t max_memory_bytes, std::size_t granted_bytes);
  CompilationMemoryScope(const CompilationMemoryScope&) = delete;
  CompilationMemoryScope& operator=(const CompilationMemoryScope&) = delete;
  ~CompilationMemoryScope();

  // See check_compilation_memory.
  void check_memory(std::size_t extra_bytes);

 private:
  std::int64_t read_thread_bytes() const;

  CompilationMemoryScope* const outer_scope_;
  const std::size_t max_memory_bytes_;
  std::size_t granted_bytes_;
  const std::uint64_t* allocated_bytes_;
  const std::uint64_t* freed_bytes_;
  std::int64_t initial_bytes_;
};

// Call after a small allocation, and before one of `extra_bytes`. Throws kLimitExceeded above the
// scope's `max_memory_bytes`, and kThrottled if the process lacks the memory. Does nothing outside
// a scope.
void check_compilation_memory(std::size_t extra_bytes = 0);

}  // namespace epochgraph
