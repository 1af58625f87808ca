#include "bench/driver/load_run.h"

#include <pthread.h>
#include <sys/prctl.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <future>
#include <latch>
#include <thread>

namespace epochgraph::bench {
namespace {

// The load continues after the window, so that its last events are seen under the same load.
constexpr Duration kCooldown = 500ms;
constexpr double kQueryRatePerThread = 40'000;

void create_query_clients(const Target& target, const RunOptions& options,
                          const QuerySource& source, std::deque<QueryClient>& clients) {
  std::size_t thread_count = options.query_thread_count;
  if (thread_count == 0) {
    thread_count =
        std::max<std::size_t>(2, std::lround(options.queries.rate / kQueryRatePerThread));
  }
  const std::size_t concurrency = options.queries.concurrency;
  if (concurrency > 0) thread_count = std::min(thread_count, concurrency);
  for (std::size_t index = 0; index < thread_count; ++index) {
    QueryClientOptions share = options.queries;
    share.rate /= static_cast<double>(thread_count);
    share.concurrency = (concurrency + index) / thread_count;
    share.seed = mix_bits(options.queries.seed) + index;
    clients.emplace_back(target, share, source);
  }
}

}  // namespace

RunResult run_load(const Target& event_target, const Target& query_target,
                   const RunOptions& options, const RunSources& sources,
                   const std::function<void(std::string_view)>& announce_phase) {
  prctl(PR_SET_TIMERSLACK, 1000);  // In nanoseconds; inherited by the threads.
  RunResult result;
  std::ranges::transform(query_target.endpoints, std::back_inserter(result.query_addresses),
                         &Endpoint::authority);
  std::ranges::transform(event_target.endpoints, std::back_inserter(result.event_addresses),
                         &Endpoint::authority);
  std::optional<EventProducer> producer;
  std::deque<QueryClient> clients;
  std::optional<QueryClient> probe_client;
  if (sources.events != nullptr && options.event_rate > 0) {
    producer.emplace(event_target, options.producer, *sources.events);
  }
  if (sources.queries != nullptr && (options.queries.rate > 0 || options.queries.concurrency > 0)) {
    result.templates = sources.queries->get_templates();
    create_query_clients(query_target, options, *sources.queries, clients);
  }
  if (sources.probes != nullptr && producer && !clients.empty() && options.probe_rate > 0) {
    const QueryClientOptions probe_options = {.rate = options.probe_rate,
                                              .connections_per_endpoint = 16,
                                              .pipeline_depth = 1,
                                              .sample_interval = options.queries.sample_interval};
    probe_client.emplace(query_target, probe_options, *sources.probes);
  }

  Schedule& schedule = result.schedule;
  schedule.start = get_monotonic_time();
  schedule.window_start = schedule.start + convert_to_duration(options.warmup_seconds);
  schedule.second_count = options.second_count;
  schedule.stop = schedule.get_window_end() + kCooldown;
  schedule.event_rate = producer ? options.event_rate : 0;
  schedule.start_seq = sources.events != nullptr ? sources.events->get_position() : 0;

  std::vector<std::future<void>> threads;
  std::latch named_threads(std::ssize(clients) + (producer ? 1 : 0) + (probe_client ? 1 : 0));
  // The runner pins the threads by their names.
  const auto start_thread = [&](auto& sender, const char* name) {
    threads.push_back(std::async(std::launch::async, [&, name] {
      pthread_setname_np(pthread_self(), name);
      named_threads.count_down();
      sender.run_schedule(schedule);
    }));
  };
  if (producer) start_thread(*producer, "events");
  if (probe_client) start_thread(*probe_client, "probes");
  for (QueryClient& client : clients) start_thread(client, "queries");
  named_threads.wait();
  announce_phase("started");
  std::this_thread::sleep_until(schedule.window_start);
  announce_phase("measuring");
  for (std::future<void>& thread : threads) thread.get();

  result.final_seq = sources.events != nullptr ? sources.events->get_position() : 0;
  if (producer) result.producer = producer->get_statistics();
  if (probe_client) result.probes = probe_client->get_statistics();
  result.queries.by_second.resize(options.second_count);
  for (const QueryClient& client : clients) {
    result.queries.merge_statistics(client.get_statistics());
  }
  return result;
}

}  // namespace epochgraph::bench
