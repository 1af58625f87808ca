// Busy waiting for another thread, for waits that are usually shorter than a sleep and a wake-up.
#pragma once

#include <chrono>
#include <cstddef>

#include "base/time.h"

namespace epochgraph {

// Separates variables that different threads write.
inline constexpr std::size_t kCacheLineAlignment = 64;

// Returns false if `condition` is still false after `timeout`. Reads the clock only if it waits.
template <typename Condition>
bool spin_until(Condition condition, Duration timeout) {
  if (condition()) return true;
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (std::chrono::steady_clock::now() < deadline) {
#if defined(__x86_64__)
    __builtin_ia32_pause();
#endif
    if (condition()) return true;
  }
  return condition();
}

}  // namespace epochgraph
