#include "storage/log/sequencer_discovery.h"

#include <set>

#include "rpc/discovery_messages.h"

namespace epochgraph::storage {
namespace {

constexpr Duration kSilenceTimeout = 2s;

}  // namespace

SequencerDiscovery::SequencerDiscovery(StorageContext& context, const HostingCatalog& hosting,
                                       StorageEvents& events)
    : context_(context), hosting_(hosting), delivery_time_(context.loop.get_time()) {
  context_.messenger.register_handler<StorageDiscoveryReply>(
      [&events](ServerId, StorageDiscoveryReply&& reply) {
        events.handle_catalog(std::make_shared<const Catalog>(std::move(reply).catalog));
      });
}

void SequencerDiscovery::send_request_if_silent() {
  if (context_.loop.get_time() - delivery_time_ < kSilenceTimeout) return;
  std::set<ServerId> gateways;
  for (const Topology* topology : {&hosting_.get_topology(), &context_.initial_catalog->topology}) {
    for (const ServerDescriptor& server : topology->servers) {
      if (server.is_gateway) gateways.insert(server.id);
    }
  }
  if (gateways.empty()) return;
  const std::size_t index = (context_.server_id.value + request_count_++) % gateways.size();
  context_.messenger.send_message(*std::next(gateways.begin(), static_cast<std::ptrdiff_t>(index)),
                                  DiscoveryRequest{hosting_.get_version(), true});
}

}  // namespace epochgraph::storage
