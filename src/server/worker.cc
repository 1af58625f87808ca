#include "server/worker.h"

namespace epochgraph {
namespace {

constexpr Duration kLoadSampleInterval = 200ms;
// Queries and other servers' reads in one interval. Fewer do not justify a polling CPU.
constexpr std::uint64_t kMinLoadedRequestCount = 20;

}  // namespace

Worker::Worker(EpollEventLoop& loop, const ProcessContext& process, const ClusterConfig& config,
               std::uint32_t number, MainRoles main_roles, const HttpApi* main_api)
    : endpoint_(loop, process, config, number),
      roles_(endpoint_.context, main_roles, process.settings.gateway, process.settings.storage) {
  loop.enable_busy_polling();
  if (main_api == nullptr) return;
  client_servers_.emplace(
      loop, roles_.get_frontend(), api_.emplace(roles_.get_frontend(), *main_api),
      process.credentials.get_access_control(), process.settings, process.memory);
}

void Worker::report_load_to(LoopThreadPool& threads) {
  endpoint_.loop.post_task([this, &threads] { sample_load(threads); });
}

void Worker::sample_load(LoopThreadPool& threads) {
  const std::uint64_t count =
      roles_.get_query_count() + endpoint_.network.get_received_batched_count();
  const std::uint64_t new_count = count - std::exchange(sampled_request_count_, count);
  threads.set_loaded(endpoint_.loop, new_count >= kMinLoadedRequestCount);
  endpoint_.loop.start_timer(kLoadSampleInterval, [this, &threads] { sample_load(threads); });
}

void Worker::set_connection_router(TcpNetwork::ConnectionRouter router) {
  endpoint_.loop.post_task(
      [this, router = std::move(router)] { endpoint_.network.set_connection_router(router); });
}

void Worker::set_peer_address(ServerId peer, const std::string& address) {
  endpoint_.loop.post_task(
      [this, peer, address] { endpoint_.network.set_peer_address(peer, address); });
}

void Worker::collect_metrics(MetricSamples& samples) const {
  endpoint_.collect_metrics(samples);
  roles_.collect_metrics(samples);
  if (client_servers_) client_servers_->collect_metrics(samples);
}

}  // namespace epochgraph
