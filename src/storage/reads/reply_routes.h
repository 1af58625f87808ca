// Finds the connection to the gateway of a forwarded sub-request. That connection belongs to one
// reader of this server, which is usually not the one that received the sub-request.
// Threads: any.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>

#include "rpc/server_context.h"

namespace epochgraph::storage {

class ReplyRoutes {
 public:
  struct Route {
    const ServerContext* context = nullptr;  // Of the reader that has the connection.
    ServerId gateway;                        // As that reader's messenger names it.
    MonotonicTime announcement_time;
  };

  // Also forgets the routes that have not been announced for a long time.
  void record_route(std::uint64_t route_key, const Route& route) {
    const std::lock_guard lock(mutex_);
    if (!routes_.insert_or_assign(route_key, route).second) return;
    absl::erase_if(routes_, [&](const auto& entry) {
      return route.announcement_time - entry.second.announcement_time > kRouteLifetime;
    });
  }
  void remove_routes(const ServerContext& context) {
    const std::lock_guard lock(mutex_);
    absl::erase_if(routes_, [&](const auto& entry) { return entry.second.context == &context; });
  }
  std::optional<Route> find_route(std::uint64_t route_key) {
    const std::lock_guard lock(mutex_);
    const auto entry = routes_.find(route_key);
    return entry == routes_.end() ? std::nullopt : std::optional(entry->second);
  }

 private:
  static constexpr Duration kRouteLifetime = 60s;

  std::mutex mutex_;
  absl::flat_hash_map<std::uint64_t, Route> routes_;
};

}  // namespace epochgraph::storage
