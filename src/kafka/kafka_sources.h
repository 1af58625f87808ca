// The Kafka sources of one gateway process. Unlike a role, it runs threads that block.
// Threads: the event loop's. Ownership: call join_threads, which ends the posting of tasks, and
// then discard the loop's pending tasks, before destroying it.
#pragma once

#include "kafka/source_registry.h"
#include "kafka/source_supervisor.h"

namespace epochgraph {

struct KafkaSources {
  explicit KafkaSources(SourceContext source_context) : context(std::move(source_context)) {}

  void join_threads() {
    supervisor.join_threads();
    registry.join_threads();
  }

  const SourceContext context;
  SourceRegistry registry{context};
  SourceSupervisor supervisor{context};
};

}  // namespace epochgraph
