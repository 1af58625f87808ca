#include "gateway/view/sequencer_discovery.h"

#include "rpc/discovery_messages.h"

namespace epochgraph {

SequencerDiscovery::SequencerDiscovery(const ServerContext& context, ClusterFollower& follower)
    : context_(context),
      follower_(follower),
      next_request_time_(context.loop.get_time() + kDiscoveryInterval) {
  context.messenger.register_handler<DiscoveryRequest>(
      [this](ServerId sender, const DiscoveryRequest& request) {
        const Catalog& catalog = *follower_.get_timeline().get_newest_catalog();
        if (catalog.version <= request.known_version) return;
        request.is_from_storage
            ? context_.messenger.send_message(sender, StorageDiscoveryReply{catalog})
            : context_.messenger.send_message(sender, GatewayDiscoveryReply{catalog.topology});
      });
  context.messenger.register_handler<GatewayDiscoveryReply>(
      [this](ServerId, const GatewayDiscoveryReply& reply) {
        follower_.probe_sequencers(reply.topology);
      });
  follower.get_view().add_listener([this] { ask_next_gateway(); });
}

void SequencerDiscovery::ask_next_gateway() {
  const MonotonicTime now = context_.loop.get_iteration_time();
  if (now < next_request_time_) return;
  next_request_time_ = now + kDiscoveryInterval;
  if (follower_.get_view().is_leader_responsive()) return;
  const Catalog& catalog = *follower_.get_timeline().get_newest_catalog();
  const std::vector<ServerDescriptor>& servers = catalog.topology.servers;
  for (std::size_t count = 0; count < servers.size(); ++count) {
    const ServerDescriptor& server = servers[++server_index_ % servers.size()];
    if (!server.is_gateway || server.id == context_.server_id) continue;
    return context_.messenger.send_message(server.id, DiscoveryRequest{catalog.version, false});
  }
}

}  // namespace epochgraph
