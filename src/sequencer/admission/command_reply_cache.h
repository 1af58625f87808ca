// The replies to the last commands of one term. A gateway that changes its route to the leader
// sends a command again, and the first copy may arrive after later commands, which it would undo.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <utility>

#include "rpc/gateway_messages.h"

namespace epochgraph {

class CommandReplyCache {
 public:
  // Returns the reply to an earlier copy of the command, if there was a final one.
  std::optional<SubmitReply> add_command(ServerId gateway, std::uint64_t request_id) {
    const auto [entry, is_new] = replies_.try_emplace(Key(gateway, request_id));
    if (!is_new) return entry->second;
    keys_.push_back(entry->first);
    if (keys_.size() > kMaxCommandCount) {
      replies_.erase(keys_.front());
      keys_.pop_front();
    }
    return std::nullopt;
  }

  // Ignores the replies to batches, and kThrottled, after which the gateway sends another copy.
  void record_reply(ServerId gateway, const SubmitReply& reply) {
    if (reply.error && reply.error->code == ErrorCode::kThrottled) return;
    const auto entry = replies_.find(Key(gateway, reply.request_id));
    if (entry != replies_.end()) entry->second = reply;
  }

 private:
  using Key = std::pair<ServerId, std::uint64_t>;  // The gateway and the request's id.
  static constexpr std::size_t kMaxCommandCount = 10'000;

  absl::flat_hash_map<Key, std::optional<SubmitReply>> replies_;
  std::deque<Key> keys_;  // Of replies_, the oldest first.
};

}  // namespace epochgraph
