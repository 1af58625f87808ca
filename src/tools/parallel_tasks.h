// Runs one function on several threads.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <exception>
#include <vector>

#include "io/thread_runtime.h"

namespace epochgraph {

// Calls `run_step(thread_index)` repeatedly on each of `thread_count` threads, until it returns
// false there or throws anywhere. Rethrows the first exception.
inline void run_parallel_steps(std::size_t thread_count,
                               absl::FunctionRef<bool(std::size_t thread_index)> run_step) {
  std::atomic<bool> has_failed = false;
  std::exception_ptr first_exception;
  std::vector<std::unique_ptr<Thread>> threads;
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads.push_back(get_thread_runtime().start_thread([&, index] {
      try {
        while (!has_failed && run_step(index)) continue;
      } catch (...) {
        if (!has_failed.exchange(true)) first_exception = std::current_exception();
      }
    }));
  }
  threads.clear();
  if (first_exception) std::rethrow_exception(first_exception);
}

}  // namespace epochgraph
