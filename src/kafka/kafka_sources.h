// The Kafka sources of one gateway process. Unlike a role, it runs threads and opens its own
// sockets through librdkafka, so the simulator does not include it.
// Threads: the event loop's. Ownership: call join_threads, which ends the posting of tasks, and
// then discard the loop's pending tasks, before destroying it.
#pragma once

#include "kafka/source_registry.h"
#include "kafka/source_supervisor.h"

namespace epochgraph {

struct KafkaSources {
  KafkaSources(ServerId server_id, EpollEventLoop& loop, Gateway& gateway,
               const SourceSettings& settings, SourceKeyring keyring = {})
      : context{server_id, loop, gateway, settings, std::move(keyring)} {}

  void join_threads() {
    supervisor.join_threads();
    registry.join_threads();
  }

  const SourceContext context;
  SourceRegistry registry{context};
  SourceSupervisor supervisor{context};
};

}  // namespace epochgraph
