// A thread whose start leaves the room under RLIMIT_DATA unchanged. The stack of a std::thread
// counts as 8 MiB of data, even after the thread has ended, although few of its pages are ever
// touched. A pool starts its threads on demand, so each would take that much of the room for the
// graph.
#pragma once

#include <pthread.h>

#include <cstddef>

#include "io/event_loop.h"

namespace epochgraph {

class PoolThread {
 public:
  // Throws std::system_error at a limit of threads or memory, as std::thread does.
  explicit PoolThread(Task body);
  // Waits for the end of `body`.
  ~PoolThread();
  PoolThread(const PoolThread&) = delete;
  PoolThread& operator=(const PoolThread&) = delete;

 private:
  Task body_;
  void* mapping_ = nullptr;  // The guard page and the stack.
  std::size_t mapped_bytes_ = 0;
  pthread_t thread_{};
};

}  // namespace epochgraph
