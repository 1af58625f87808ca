// The values that Raft members store and exchange.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "rpc/message_types.h"

namespace epochgraph::raft {

using Term = std::uint64_t;
using LogIndex = std::uint64_t;  // The first entry has index 1.

// Immutable bytes that are cheap to copy, also to another thread.
class SharedBytes {
 public:
  SharedBytes() = default;
  explicit SharedBytes(std::string bytes)
      : bytes_(std::make_shared<const std::string>(std::move(bytes))) {}

  bool has_value() const { return bytes_ != nullptr; }
  std::string_view get_view() const { return bytes_ ? std::string_view(*bytes_) : ""; }
  std::size_t get_size() const { return get_view().size(); }

  void encode(ByteWriter& writer) const { writer.write_string(get_view()); }
  void decode(ByteReader& reader) { *this = SharedBytes(std::string(reader.read_string())); }

 private:
  std::shared_ptr<const std::string> bytes_;
};

// One start of one member. A restarted member may have forgotten anything, so votes and rejoins
// name the incarnation, not only the member.
struct Incarnation {
  ServerId member;
  std::uint64_t nonce = 0;
  bool operator==(const Incarnation&) const = default;
};

struct HardState {
  Term term = 0;
  std::optional<Incarnation> voted_for;
  // Set by cluster creation and cleared by the first rejoin: the member may stand for election
  // with an empty log.
  bool may_begin_log = false;
};

struct Entry {
  Term term = 0;
  // If not empty, the voters from this entry on, whether or not it is committed.
  std::vector<ServerId> voters;
  SharedBytes payload;
};

// Describes the log up to and including `index`.
struct LogPrefix {
  LogIndex index = 0;
  Term term = 0;
  std::vector<ServerId> voters;
};

// A range of the encoded state at `prefix`. No member holds a large snapshot whole.
struct SnapshotPart {
  std::uint64_t get_end_offset() const { return offset + bytes.get_size(); }

  LogPrefix prefix;
  std::uint64_t total_bytes = 0;
  std::uint64_t offset = 0;
  SharedBytes bytes;
};

struct MessageHeader {
  Term term = 0;
  std::uint64_t nonce = 0;
  bool is_recovering = false;
};

struct VoteRequest {
  static constexpr MessageType kType = MessageType::kRaftVoteRequest;
  MessageHeader header;      // `is_recovering` is false; see VoteReply::has_lost_log.
  bool is_pre_vote = false;  // Asks about header.term + 1 and changes no vote.
  LogIndex last_index = 0;
  Term last_term = 0;
};

struct VoteReply {
  static constexpr MessageType kType = MessageType::kRaftVoteReply;
  MessageHeader header;
  Term request_term = 0;
  std::uint64_t request_nonce = 0;
  // See StoredState::has_lost_log. Release 0.2.0 repeats the request's `is_recovering` here.
  bool has_lost_log = false;
  bool is_pre_vote = false;
  bool is_granted = false;
};

struct AppendRequest {
  static constexpr MessageType kType = MessageType::kRaftAppendRequest;
  MessageHeader header;
  LogIndex previous_index = 0;
  Term previous_term = 0;
  std::vector<Entry> entries;
  LogIndex commit_index = 0;
  std::uint64_t read_round = 0;
  // Increases whenever the leader rewinds, so that it can ignore rejections of older requests.
  std::uint64_t generation = 0;
  // The first entry that the leader appended after it saw `rejoin_nonce`; 0 if there is none.
  LogIndex rejoin_index = 0;
  std::uint64_t rejoin_nonce = 0;
};

// Sent while an empty AppendRequest would have to wait behind entries. It has a channel of its
// own and names no position in the log, so it can overtake them. AppendReply answers it.
struct Heartbeat {
  static constexpr MessageType kType = MessageType::kRaftHeartbeat;
  MessageHeader header;
  LogIndex commit_index = 0;
  std::uint64_t read_round = 0;
};

// Sent when more of the log is durable, and for each request that does not only raise the commit
// index. After a request with entries, it waits up to max_piggyback_delay for their write.
struct AppendReply {
  static constexpr MessageType kType = MessageType::kRaftAppendReply;
  MessageHeader header;
  std::uint64_t read_round = 0;
  LogIndex matched_index = 0;  // The log equals the leader's up to here.
  LogIndex durable_index = 0;  // At most matched_index.
  // The generation of a rejected request, or 0. The logs then differ after `hint_index`.
  std::uint64_t rejected_generation = 0;
  LogIndex hint_index = 0;
  Term hint_term = 0;
};

struct SnapshotChunk {
  static constexpr MessageType kType = MessageType::kRaftSnapshotChunk;
  MessageHeader header;
  LogPrefix prefix;
  std::uint64_t total_bytes = 0;
  std::uint64_t offset = 0;
  SharedBytes bytes;
};

struct SnapshotReply {
  static constexpr MessageType kType = MessageType::kRaftSnapshotReply;
  MessageHeader header;
  LogIndex index = 0;
  std::uint64_t received_bytes = 0;
};

// The leader has stepped down voluntarily, so its followers need not wait for their timeout.
struct Resignation {
  static constexpr MessageType kType = MessageType::kRaftResignation;
  MessageHeader header;
  std::optional<ServerId> successor;  // Campaigns without a delay.
};

using Message = std::variant<VoteRequest, VoteReply, AppendRequest, AppendReply, SnapshotChunk,
                             SnapshotReply, Resignation, Heartbeat>;

struct OutgoingMessage {
  ServerId receiver;
  Message message;
};

}  // namespace epochgraph::raft
