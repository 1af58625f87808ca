#include "server/peer_endpoint.h"

#include "base/metric_writer.h"
#include "rpc/read_messages.h"

namespace epochgraph {

PeerEndpoint::PeerEndpoint(EpollEventLoop& event_loop, const ProcessContext& process,
                           const ClusterConfig& config, std::uint32_t worker_number)
    : loop(event_loop),
      number(worker_number),
      network(loop,
              {.server_id = process.server_id,
               .cluster_id = process.cluster_fingerprint,
               .cluster_secret = process.credentials.get_cluster_secret(),
               .alternate_secret = process.credentials.get_alternate_secret(),
               .worker_number = worker_number},
              process.settings.network, process.credentials.get_peer_tls()),
      messenger(network),
      context{process.server_id,
              loop,
              messenger,
              process.file_system,
              process.data_directory,
              process.bootstrap_catalog,
              process.memory,
              process.disk_budget,
              process.log_binding.get()} {
  network.set_log_binding(*process.log_binding);
  network.set_batched_type(ReadRequest::kType);
  for (const NodeConfig& peer : config.nodes)
    network.set_configured_address(peer.server.id, peer.server.address);
}

void PeerEndpoint::collect_metrics(MetricSamples& samples) const {
  using Seconds = std::chrono::duration<double>;
  MetricWriter writer(samples);
  MetricLabels labels;
  if (number != 0) labels["worker"] = std::to_string(number);
  const IterationMonitor& iterations = loop.get_iteration_monitor();
  writer.add_counter("event_loop_iterations_total", "Iterations of the event loop.",
                     loop.get_iteration_count(), labels);
  writer.add_gauge("event_loop_longest_iteration_seconds",
                   "Longest iteration of the event loop in the last 30 to 60 s.",
                   Seconds(iterations.get_longest_duration()).count(), labels);
  writer.add_counter("event_loop_slow_iterations_total",
                     "Iterations of the event loop that took 10 ms or more.",
                     iterations.get_slow_count(), labels);
  writer.add_counter("event_loop_idle_seconds_total", "Time in which the event loop slept.",
                     Seconds(loop.get_idle_time()).count(), labels);
  writer.add_counter("event_loop_poll_seconds_total",
                     "The part of the event loop's idle time in which it polled.",
                     Seconds(loop.get_busy_poll_time()).count(), labels);
  writer.add_counter("event_loop_sends_total", "System calls that sent data to a node or a client.",
                     loop.get_send_count(), labels);
  writer.add_counter("event_loop_latch_sleeps_total",
                     "Times that the event loop slept on the latch of a partition.",
                     loop.get_latch_sleep_count(), labels);
  writer.add_counter("peer_rejected_messages_total",
                     "Messages that were malformed or had no handler.",
                     messenger.get_rejected_message_count());
  network.collect_metrics(samples);
}

}  // namespace epochgraph
