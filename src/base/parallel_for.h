// Blocking parallel loops on threads of their own.
#pragma once

#include <algorithm>
#include <atomic>
#include <exception>
#include <system_error>
#include <thread>
#include <vector>

namespace epochgraph {

// Calls `run_step(thread_index)` repeatedly on up to `thread_count` threads, until it returns
// false there or throws anywhere. Rethrows the first exception. The caller is thread 0.
template <typename Function>
void run_parallel_steps(std::size_t thread_count, Function run_step) {
  std::atomic<bool> has_failed = false;
  std::exception_ptr first_exception;
  const auto run_steps = [&](std::size_t thread_index) {
    try {
      while (!has_failed && run_step(thread_index)) continue;
    } catch (...) {
      if (!has_failed.exchange(true)) first_exception = std::current_exception();
    }
  };
  std::vector<std::jthread> threads;
  try {
    for (std::size_t index = 1; index < thread_count; ++index)
      threads.emplace_back(run_steps, index);
  } catch (const std::system_error&) {
    // The process is at a limit of threads or memory. The started threads share the work.
  }
  run_steps(0);
  threads.clear();
  if (first_exception) std::rethrow_exception(first_exception);
}

// Calls `run_item(thread_index, item_index)` for each index below `item_count`, as such steps.
template <typename Function>
void run_parallel_for(std::size_t item_count, std::size_t thread_count, Function run_item) {
  std::atomic<std::size_t> next_index = 0;
  run_parallel_steps(std::min(thread_count, item_count), [&](std::size_t thread_index) {
    const std::size_t index = next_index++;
    if (index < item_count) run_item(thread_index, index);
    return index < item_count;
  });
}

}  // namespace epochgraph
