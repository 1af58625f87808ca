// One timed run: the producer and the query clients, each on its own thread.
#pragma once

#include <functional>

#include "bench/driver/query_client.h"

namespace epochgraph::bench {

struct RunOptions {
  std::size_t second_count = 60;
  double warmup_seconds = 2;
  double event_rate = 250'000;
  double probe_rate = 100;
  std::size_t query_thread_count = 0;  // 0: one per 40,000 queries/s, and at least two.
  // The rate and the concurrency are totals over all threads.
  QueryClientOptions queries = {.rate = 40'000};
  ProducerOptions producer;
};

// Each source may be null.
struct RunSources {
  EventSource* events = nullptr;
  const QuerySource* queries = nullptr;
  const QuerySource* probes = nullptr;  // Queries with a min_position.
};

struct RunResult {
  Schedule schedule;
  std::uint64_t final_seq = 0;
  std::vector<QueryTemplate> templates;
  // The authorities of the targets' endpoints.
  std::vector<std::string> query_addresses;
  std::vector<std::string> event_addresses;
  ProducerStatistics producer;
  QueryStatistics queries;
  QueryStatistics probes;
};

// Announces the phase "started" once its threads run, and "measuring" when the window starts.
// Throws ErrorException.
RunResult run_load(const Target& event_target, const Target& query_target,
                   const RunOptions& options, const RunSources& sources,
                   const std::function<void(std::string_view)>& announce_phase);

}  // namespace epochgraph::bench
