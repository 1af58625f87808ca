#include "io/pool_thread.h"

#include <sys/mman.h>
#include <sys/resource.h>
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
  rlimit data_limit{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(RLIMIT_DATA, &data_limit);
  // With MAP_GROWSDOWN the kernel counts the mapping as a stack; the guard page keeps it from
  // growing. The flag is rarely used, so a process without the limit does not depend on it.
  const int accounting_flag = data_limit.rlim_cur == RLIM_INFINITY ? 0 : MAP_GROWSDOWN;
  mapping_ = mmap(nullptr, mapped_bytes_, PROT_READ | PROT_WRITE,
                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK | accounting_flag, -1, 0);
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
