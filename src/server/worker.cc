#include "server/worker.h"

#include <pthread.h>

#include "server/heap_tuning.h"

namespace epochgraph {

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

void Worker::start_thread(EventLoop& main_loop) {
  thread_ = std::thread([this, &main_loop] {
    pthread_setname_np(pthread_self(), fmt::format("worker-{}", endpoint_.number).c_str());
    if (client_servers_) allocate_from_huge_pages();
    if (const Status status = endpoint_.loop.run_until_stopped(); !status) {
      main_loop.post_task([&main_loop, reason = status.get_error().message] {
        main_loop.stop_with_failure(reason);
      });
    }
  });
}

void Worker::stop_thread() {
  endpoint_.loop.request_stop();
  if (thread_.joinable()) thread_.join();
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
