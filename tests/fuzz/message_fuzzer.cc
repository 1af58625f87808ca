// Messages between nodes: the handshake, each message's decoder, and sub-requests and replies.
// Also Bolt messages.
#include "api/bolt/packstream.h"
#include "base/codec.h"
#include "raft/messages.h"
#include "rpc/gateway_messages.h"
#include "rpc/log_messages.h"
#include "rpc/read_messages.h"
#include "rpc/relay_messages.h"
#include "rpc/status_messages.h"
#include "tests/fuzz/bounded_query.h"
#include "transport/peer_handshake.h"

using namespace epochgraph;

namespace {

// The first byte of its encoding selects the message.
using AnyMessage =
    std::variant<LeaderAnnouncement, SubmitBatch, SubmitCommand, SubmitReply, FreshnessReply,
                 FeedSubscribe, FeedUpdate, ClusterStatusReply, Subscribe, EpochDelivery,
                 SubscriptionRefusal, ProgressReport, ReplicaStatistics, ReadRequest, ReadReply,
                 ServerReport, raft::Message, Value, RelayedRequest<SubmitBatch>,
                 RelayedReply<SubmitReply>>;

constexpr auto kQueries = std::to_array<std::string_view>({
    "MATCH (a)-[r]->(b) RETURN a, r, b",
    "MATCH (a)-->()-->(b) RETURN a.id, count(DISTINCT b), collect(b.id) ORDER BY a.id LIMIT 3",
    "MATCH p = (a)-[*1..2]-(b) WHERE EXISTS { MATCH (b)-->(c) } RETURN p LIMIT 5",
    "MATCH (a) OPTIONAL MATCH (a)-[r]->(b) RETURN DISTINCT labels(a), type(r), b.id",
});

}  // namespace

FUZZ_TARGET(input) {
  std::ignore = bolt::decode_message(input);
  if (const Result<AnyMessage> message = decode_from_string<AnyMessage>(input)) {
    const std::string bytes = encode_to_string(*message);
    GRAPH_CHECK(encode_to_string(*decode_from_string<AnyMessage>(bytes)) == bytes, "unstable");
  }

  const ServerIdentity identity{ServerId(1), "cluster", "secret"};
  PeerHandshake initiator(identity, ServerId(1));
  PeerHandshake acceptor(identity, std::nullopt);
  if (acceptor.handle_message(apply_edits(initiator.take_output().at(0), input))) {
    GRAPH_CHECK(!acceptor.handle_message(input), "the handshake accepted a forged proof");
  }

  ByteReader reader(input);
  const std::string_view query = kQueries[reader.read_byte() % kQueries.size()];
  int messages_to_skip = reader.read_byte() % 16;
  run_bounded_query(query, [&](std::string& message) {
    if (messages_to_skip-- == 0) message = apply_edits(message, reader.get_remaining());
  });
}
