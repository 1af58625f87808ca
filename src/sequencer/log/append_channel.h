// Carries AppendRequests between members. A large entry travels in parts, so that neither the
// sender nor the receiver copies it in one iteration of its loop, which would delay heartbeats.
// Threads: the event loop's. Ownership: `context` outlives the channel.
#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "raft/messages.h"
#include "rpc/server_context.h"

namespace epochgraph {

// A part of the payload of a request's last entry. No other entry of a request can be large.
struct EntryPart {
  static constexpr MessageType kType = 28;
  static constexpr MessageType kChannel = raft::AppendRequest::kType;
  raft::LogIndex index = 0;
  raft::Term term = 0;
  std::uint64_t total_bytes = 0;
  std::uint64_t offset = 0;
  std::string_view bytes;
  std::optional<raft::AppendRequest> request;  // In the last part, without that payload.
};

class AppendChannel {
 public:
  using RequestHandler = absl::AnyInvocable<void(ServerId sender, raft::AppendRequest request)>;

  // An entry of fewer parts is sent whole.
  static constexpr std::size_t kMinPartCount = 8;

  AppendChannel(const ServerContext& context, std::size_t part_bytes, RequestHandler handler);

  // Requests to one receiver keep their order. A request is lost if one of its parts is.
  void send_request(ServerId receiver, raft::AppendRequest request);

 private:
  // Starts with a large request. The replicator's window bounds it.
  struct SendQueue {
    std::deque<raft::AppendRequest> requests;
    std::size_t sent_bytes = 0;  // Of the first request's large entry.
  };
  struct PartialEntry {
    raft::LogIndex index = 0;
    raft::Term term = 0;
    std::string bytes;
  };

  bool is_large(const raft::AppendRequest& request) const;
  // Sends one part to each receiver in the next iteration.
  void schedule_parts();
  void send_part(ServerId receiver, SendQueue& queue);
  void handle_part(ServerId sender, EntryPart& part);

  const ServerContext& context_;
  const std::size_t part_bytes_;
  RequestHandler handler_;
  std::map<ServerId, SendQueue> queues_;  // None is empty.
  std::optional<PartialEntry> partial_entry_;
};

}  // namespace epochgraph
