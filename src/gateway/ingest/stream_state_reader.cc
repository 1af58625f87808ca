#include "gateway/ingest/stream_state_reader.h"

namespace epochgraph {

StreamStateReader::StreamStateReader(const ServerContext& context, const ClusterFollower& follower)
    : context_(context), follower_(follower) {}

void StreamStateReader::start() {
  context_.messenger.register_handler<StreamStateReply>([this](ServerId, StreamStateReply&& reply) {
    finish_read(reply.request_id, std::move(reply.page));
  });
}

void StreamStateReader::read_page(StreamStateCursor cursor, MonotonicTime deadline,
                                  Callback callback) {
  const std::optional<ServerId> member = follower_.get_next_hop();
  if (!member) return callback(make_error(ErrorCode::kUnavailable, "the cluster has no leader"));
  // Random, so that a reply to an earlier process matches nothing.
  const std::uint64_t id = context_.loop.generate_random();
  const TimerId timer = context_.loop.start_timer(deadline - context_.loop.get_time(),
                                                  [this, id] { finish_read(id, std::nullopt); });
  reads_[id] = {timer, std::move(callback)};
  context_.messenger.send_message(*member, StreamStateRequest{id, std::move(cursor)});
}

void StreamStateReader::finish_read(std::uint64_t id, std::optional<StreamStatePage> page) {
  auto entry = reads_.extract(id);
  if (!entry) return;
  context_.loop.cancel_timer(entry.mapped().timer);
  if (page) return entry.mapped().callback(*std::move(page));
  entry.mapped().callback(
      make_error(ErrorCode::kUnavailable, "the leader did not supply the streams' states"));
}

}  // namespace epochgraph
