#include "server/worker_roles.h"

#include "gateway/shared_gateway_state.h"
#include "rpc/status_messages.h"
#include "rpc/uptime_messages.h"

namespace epochgraph {

WorkerRoles::WorkerRoles(const ServerContext& context, MainRoles main_roles,
                         const GatewaySettings& gateway_settings,
                         const StorageSettings& storage_settings) {
  // Workers send this request only as a ping.
  context.messenger.register_handler<ServerReportRequest>(
      [&context](ServerId sender, const ServerReportRequest& request) {
        context.messenger.send_message(sender, ServerReport{request.request_id});
      });
  serve_uptime_requests(context);
  if (main_roles.storage != nullptr)
    reader_.emplace(context, storage_settings, main_roles.storage->get_shared_replicas());
  if (main_roles.gateway == nullptr) return;
  SharedGatewayState& shared = main_roles.gateway->get_shared_state();
  view_.emplace(context, gateway_settings, shared.publisher);
  frontend_.emplace(context, gateway_settings, *view_, shared);
}

void WorkerRoles::collect_metrics(MetricSamples& samples) const {
  if (reader_) reader_->collect_metrics(samples);
  if (frontend_) frontend_->collect_metrics(samples);
}

}  // namespace epochgraph
