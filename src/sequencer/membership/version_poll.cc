#include "sequencer/membership/version_poll.h"

#include <algorithm>

namespace epochgraph {
namespace {

constexpr Duration kRoundInterval = 1s;

}  // namespace

ClusterVersion VersionPoll::poll_servers(const Catalog& catalog) {
  GRAPH_CHECK(catalog.cluster_version <= kNewestClusterVersion,
              "the catalog has the unsupported cluster version {}", catalog.cluster_version);
  if (catalog.cluster_version == kNewestClusterVersion) return kNewestClusterVersion;
  if (const MonotonicTime now = context_.loop.get_time(); now >= next_round_time_) {
    next_round_time_ = now + kRoundInterval;
    request_id_ = context_.loop.generate_random();
    newest_versions_.clear();
    for (const ServerDescriptor& server : catalog.topology.servers) {
      context_.messenger.send_message(server.id, VersionRequest{request_id_});
    }
  }
  ClusterVersion common_version = kNewestClusterVersion;
  for (const ServerDescriptor& server : catalog.topology.servers) {
    common_version = std::min(common_version, newest_versions_[server.id]);
  }
  return std::max(common_version, catalog.cluster_version);
}

void VersionPoll::record_reply(ServerId server, const VersionReply& reply) {
  if (reply.request_id == request_id_) newest_versions_[server] = reply.newest_version;
}

}  // namespace epochgraph
