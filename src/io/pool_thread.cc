#include "io/pool_thread.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

namespace epochgraph {

PoolThread::PoolThread(Task body) : body_(std::move(body)) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  std::size_t stack_bytes = 0;
  pthread_attr_getstacksize(&attributes, &stack_bytes);
  const auto guard_bytes = static_cast<std::size_t>(getpagesize());
  mapped_bytes_ = guard_bytes + stack_bytes;
  // MAP_GROWSDOWN selects the accounting. The guard page keeps the mapping from growing.
  mapping_ = mmap(nullptr, mapped_bytes_, PROT_READ | PROT_WRITE,
                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK | MAP_GROWSDOWN, -1, 0);
  int error = mapping_ == MAP_FAILED || mprotect(mapping_, guard_bytes, PROT_NONE) != 0 ? errno : 0;
  if (error == 0) {
    pthread_attr_setstack(&attributes, static_cast<char*>(mapping_) + guard_bytes, stack_bytes);
    const auto run_body = [](void* body) noexcept -> void* {
      (*static_cast<Task*>(body))();
      return nullptr;
    };
    error = pthread_create(&thread_, &attributes, run_body, &body_);
  }
  pthread_attr_destroy(&attributes);
  if (error == 0) return;
  if (mapping_ != MAP_FAILED) munmap(mapping_, mapped_bytes_);
  throw std::system_error(error, std::generic_category(), "cannot start a thread");
}

PoolThread::~PoolThread() {
  pthread_join(thread_, nullptr);
  munmap(mapping_, mapped_bytes_);
}

}  // namespace epochgraph
