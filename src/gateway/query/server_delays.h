// The delays that the servers of this site report about themselves; see rpc/delay_meter.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace epochgraph {

using ServerDelays = absl::flat_hash_map<ServerId, Duration>;

// Passes the newest ServerDelays from the main loop to the workers.
// Threads: any.
class SharedServerDelays {
 public:
  void publish_delays(ServerDelays delays) {
    const std::scoped_lock lock(mutex_);
    delays_ = std::move(delays);
    ++version_;
  }

  // Returns nothing if `version` is current, and otherwise updates it. The first version is 0.
  std::optional<ServerDelays> fetch_newer_delays(std::uint64_t& version) const {
    if (version == version_) return std::nullopt;
    const std::scoped_lock lock(mutex_);
    version = version_;
    return delays_;
  }

 private:
  mutable std::mutex mutex_;
  ServerDelays delays_;
  std::atomic<std::uint64_t> version_ = 0;
};

}  // namespace epochgraph
