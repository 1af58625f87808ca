// An owned POSIX file descriptor, and errors built from errno.
#pragma once

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/result.h"

namespace epochgraph {

class FileDescriptor {
 public:
  FileDescriptor() = default;
  // A negative `descriptor` gives a closed object.
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) ::close(descriptor_);
  }

  bool is_open() const { return descriptor_ >= 0; }
  int get_number() const { return descriptor_; }

 private:
  int descriptor_ = -1;
};

// A kIoError with the message "cannot <action> <subject>: <cause>".
inline Error make_system_error(std::string_view action, std::string_view subject,
                               int error_number = errno) {
  return make_error(ErrorCode::kIoError, "cannot {} {}: {}", action, subject,
                    std::generic_category().message(error_number));
}

// Raises the process's soft limit on open descriptors to its hard limit, and grows the kernel's
// descriptor table. Call it at start-up: in a process with threads, each doubling of that table
// blocks its caller for an RCU grace period (journal/design/deadlines.md). An entry takes 8 bytes.
inline void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  constexpr rlim_t kReservedCount = 32'768;
  const auto last_number = static_cast<int>(std::min(limit.rlim_cur, kReservedCount) - 1);
  const FileDescriptor original(open("/", O_PATH | O_CLOEXEC));
  const FileDescriptor copy(fcntl(original.get_number(), F_DUPFD_CLOEXEC, last_number));
}

}  // namespace epochgraph
