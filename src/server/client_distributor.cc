#include "server/client_distributor.h"

#include "base/metric_writer.h"
#include "gateway/status/withdrawal_suspension.h"
#include "io/descriptor_limit.h"
#include "io/loop_visit.h"

namespace epochgraph {
namespace {

constexpr Duration kDrainCheckInterval = 2ms;
// A loop that sleeps less than this is saturated, however little CPU time its host gives it.
constexpr double kMinIdleShare = 0.1;
// A loop that never sleeps handles smaller batches, and so needs more CPU time for the same load.
constexpr double kLongPollUtilizationFactor = 0.9;

// The kernel assigns the lowest free descriptor, so that of `socket` shows how many are in use. An
// evicted socket is closed a moment later, so the eviction starts below the limit.
void evict_if_descriptors_are_short(const ClientServers& servers, const FileDescriptor& socket) {
  const std::size_t limit = get_client_descriptor_limit();
  if (std::cmp_less(socket.get_number(), limit - limit / 8)) return;
  for (EvictableSockets* sockets :
       {&servers.http.get_unauthenticated_sockets(), &servers.bolt.get_unauthenticated_sockets()}) {
    // The newest ones stay, because they may be clients in their handshakes.
    for (std::size_t count = 0; count < limit / 8 && sockets->count_sockets() > limit / 16; ++count)
      sockets->evict_oldest_socket(0ms);
  }
}

}  // namespace

ClientDistributor::ClientDistributor(EpollEventLoop& loop, std::vector<ClientServers*> servers,
                                     const NodeSettings& settings, TlsContextPtr tls)
    : loop_(loop),
      servers_(std::move(servers)),
      settings_(settings),
      tls_(std::move(tls)),
      acceptor_(loop, std::max(settings.http.max_connections, settings.bolt.bolt_max_connections)),
      balancer_(servers_.size()),
      cpu_samples_(servers_.size(), CpuSample{loop.get_time()}) {
  for (ClientServers* sibling : servers_) {
    sibling->http.share_limits_with(servers_[0]->http);
    sibling->bolt.share_limits_with(servers_[0]->bolt);
  }
  if (servers_.size() > 1) loop_.start_timer(WorkerBalancer::kInterval, [this] { sample_loads(); });
}

template <typename Server>
void ClientDistributor::pass_socket(std::size_t index, Server ClientServers::* server,
                                    FileDescriptor socket) {
  ClientServers& target = *servers_[index];
  evict_if_descriptors_are_short(target, socket);
  // The main loop's bulk queue holds checkpoints, behind which a handshake must not wait.
  const bool is_worker = &target.loop != &loop_;
  target.loop.post_task(
      [&target, server, is_worker, tls = tls_.get(), socket = std::move(socket)]() mutable {
        std::unique_ptr<Stream> stream = Stream::adopt_socket(target.loop, std::move(socket), tls);
        if (is_worker) stream->offload_handshake();
        (target.*server).accept_connection(std::move(stream));
      });
}

Status ClientDistributor::listen_for_http(const std::string& address) {
  return acceptor_.listen_on(
      address, settings_.http.idle_timeout_ms * 1ms, [this](FileDescriptor socket) {
        pass_socket(balancer_.select_worker(), &ClientServers::http, std::move(socket));
      });
}

Status ClientDistributor::listen_for_bolt(const std::string& address) {
  return acceptor_.listen_on(address, kBoltAuthenticationTimeout, [this](FileDescriptor socket) {
    pass_socket(balancer_.select_worker(), &ClientServers::bolt, std::move(socket));
  });
}

void ClientDistributor::post_to_all(void (*task)(ClientServers&)) {
  for (ClientServers* servers : servers_)
    servers->loop.post_task([servers, task] { task(*servers); });
}

void ClientDistributor::close_connections() {
  post_to_all([](ClientServers& servers) {
    servers.http.close_connections();
    servers.bolt.close_connections();
  });
}

void ClientDistributor::close_http_connections() {
  post_to_all([](ClientServers& servers) {
    servers.http.request_reconnections(WithdrawalSuspension::kMinConnectionAge);
  });
}

void ClientDistributor::begin_drain() {
  post_to_all([](ClientServers& servers) { servers.http.begin_drain(); });
}

void ClientDistributor::stop_listening() {
  acceptor_.stop_listening();
  check_drain();
}

void ClientDistributor::check_drain() {
  const auto is_busy = std::make_shared<bool>(false);
  visit_on_loops(
      loop_, std::span(servers_),
      [is_busy](ClientServers& servers) {
        servers.bolt.close_connections();
        *is_busy |=
            servers.http.has_unfinished_requests() || servers.bolt.has_unfinished_requests();
      },
      [this, is_busy] {
        is_drained_ = !*is_busy;
        if (!is_drained_) loop_.start_timer(kDrainCheckInterval, [this] { check_drain(); });
      });
}

void ClientDistributor::sample_loads() {
  loads_.clear();
  visit_on_loops(
      loop_, std::span(servers_),
      [this](const ClientServers& servers) {
        const CpuSample sample{servers.loop.get_time(), servers.loop.get_work_cpu_time(),
                               servers.loop.get_idle_time()};
        const CpuSample previous = std::exchange(cpu_samples_[loads_.size()], sample);
        const std::chrono::duration<double> elapsed = sample.time - previous.time;
        const bool is_saturated = sample.idle_time - previous.idle_time < kMinIdleShare * elapsed;
        const double factor = servers.loop.is_long_polling() ? kLongPollUtilizationFactor : 1;
        loads_.push_back(
            {is_saturated ? 1 : factor * (sample.cpu_time - previous.cpu_time) / elapsed,
             servers.http.count_active_connections() + servers.bolt.count_active_connections()});
      },
      [this] {
        const std::size_t previous_count = balancer_.get_active_count();
        const bool was_polling = balancer_.should_poll();
        for (const ConnectionMove& move : balancer_.plan_moves(loads_)) move_connections(move);
        if (balancer_.get_active_count() != previous_count)
          active_count_handler_(balancer_.get_active_count());
        if (balancer_.should_poll() != was_polling) update_polling();
        loop_.start_timer(WorkerBalancer::kInterval, [this] { sample_loads(); });
      });
}

void ClientDistributor::update_polling() {
  if (balancer_.should_poll()) {
    post_to_all([](ClientServers& servers) { servers.loop.enable_busy_polling(); });
  } else {
    post_to_all([](ClientServers& servers) { servers.loop.disable_busy_polling(); });
  }
}

void ClientDistributor::move_connections(const ConnectionMove& move) {
  ClientServers& source = *servers_[move.source_index];
  ClientServers& target = *servers_[move.target_index];
  source.loop.post_task([&source, &target, count = move.connection_count] {
    const auto make_handler = [&target](auto& server) {
      return [&target, &server](auto connection) {
        target.loop.post_task([&server, connection = std::move(connection)]() mutable {
          server.adopt_connection(std::move(connection));
        });
      };
    };
    // In proportion, because the connections of one protocol may be much busier.
    const std::size_t bolt_count = source.bolt.count_active_connections();
    const std::size_t total_count =
        std::max<std::size_t>(bolt_count + source.http.count_active_connections(), 1);
    const std::size_t moved_bolt_count = (count * bolt_count + total_count / 2) / total_count;
    source.bolt.transfer_connections(moved_bolt_count, make_handler(target.bolt));
    source.http.transfer_connections(count - moved_bolt_count, make_handler(target.http));
  });
}

void ClientDistributor::collect_metrics(MetricSamples& samples) const {
  MetricWriter(samples).add_gauge("http_active_loops",
                                  "Event loops over which client connections are spread.",
                                  balancer_.get_active_count());
}

}  // namespace epochgraph
