// The HTTP and Bolt connections of one event loop.
// Threads: the loop's.
#pragma once

#include "api/bolt/bolt_server.h"
#include "api/http/http_api.h"
#include "config/node_settings.h"

namespace epochgraph {

struct ClientServers {
  // The arguments outlive this object.
  ClientServers(EpollEventLoop& event_loop, QueryFrontend& frontend, HttpApi& api,
                const AccessControl& access_control, const NodeSettings& settings,
                MemoryBudget& memory)
      : loop(event_loop),
        http(loop, settings.http, [&api] { return api.create_session(); }),
        bolt(loop, {frontend, access_control, settings.bolt}, memory) {
    http.set_memory_budget(memory);
  }

  // May be called from any thread.
  EpollEventLoop& get_loop() const { return loop; }

  void collect_metrics(MetricSamples& samples) const {
    http.collect_metrics(samples);
    bolt.collect_metrics(samples);
  }

  EpollEventLoop& loop;
  HttpServer http;
  BoltServer bolt;
};

}  // namespace epochgraph
