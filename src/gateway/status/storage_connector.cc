#include "gateway/status/storage_connector.h"

#include "rpc/status_messages.h"

namespace epochgraph {
namespace {

// Bounds the handshakes in one iteration of the event loop.
constexpr std::size_t kMaxAttemptCount = 32;
// The connection may still be established afterwards.
constexpr Duration kAttemptTimeout = 250ms;

}  // namespace

StorageConnector::StorageConnector(const ServerContext& context, ClusterView& view)
    : context_(context) {
  context.messenger.register_connection_loss_handler(
      [this](ServerId peer) { finish_attempt(peer); });
  view.add_listener([this, &view] {
    if (has_started_ || view.get_timeline().get_closed_epoch() == Epoch()) return;
    has_started_ = true;
    for (const ServerDescriptor& server : view.get_topology().servers) {
      if (server.is_storage) waiting_servers_.push_back(server.id);
    }
    start_attempts();
  });
}

void StorageConnector::finish_attempt(ServerId server) {
  const auto attempt = timers_.extract(server);
  if (attempt.empty()) return;
  context_.loop.cancel_timer(attempt.mapped());
  start_attempts();
}

void StorageConnector::start_attempts() {
  while (!waiting_servers_.empty() && timers_.size() < kMaxAttemptCount) {
    const ServerId server = waiting_servers_.back();
    waiting_servers_.pop_back();
    timers_[server] =
        context_.loop.start_timer(kAttemptTimeout, [this, server] { finish_attempt(server); });
    context_.messenger.send_message(server, ServerReportRequest{});
  }
}

}  // namespace epochgraph
