// The sockets of clients that have not authenticated, on all loops. They yield to new connections
// when a connection limit is reached.
// Threads: any.
#pragma once

#include <sys/socket.h>

#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>

namespace epochgraph {

class EvictableSockets {
 public:
  // Lists a socket during its lifetime, which must end before the descriptor is closed.
  class Registration {
   public:
    Registration(std::shared_ptr<EvictableSockets> sockets, int descriptor)
        : sockets_(std::move(sockets)) {
      const std::lock_guard lock(sockets_->mutex_);
      id_ = sockets_->next_id_++;
      sockets_->descriptors_[id_] = {descriptor, Clock::now()};
    }
    ~Registration() {
      const std::lock_guard lock(sockets_->mutex_);
      sockets_->descriptors_.erase(id_);
    }
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;

   private:
    std::shared_ptr<EvictableSockets> sockets_;
    std::uint64_t id_ = 0;
  };

  // Shuts down the oldest socket, which its loop then closes. Returns false if none has been listed
  // for `min_age`. The default lets new clients finish their handshakes.
  bool evict_oldest_socket(std::chrono::milliseconds min_age = std::chrono::seconds(1)) {
    const std::lock_guard lock(mutex_);
    if (descriptors_.empty() || Clock::now() - descriptors_.begin()->second.start_time < min_age)
      return false;
    shutdown(descriptors_.extract(descriptors_.begin()).mapped().descriptor, SHUT_RDWR);
    return true;
  }

  std::size_t count_sockets() {
    const std::lock_guard lock(mutex_);
    return descriptors_.size();
  }

 private:
  using Clock = std::chrono::steady_clock;
  struct Entry {
    int descriptor = 0;
    Clock::time_point start_time;
  };

  std::mutex mutex_;
  std::uint64_t next_id_ = 0;                   // Guarded by mutex_.
  std::map<std::uint64_t, Entry> descriptors_;  // By registration id. Guarded by mutex_.
};

}  // namespace epochgraph
