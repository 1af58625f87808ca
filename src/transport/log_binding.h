// Which log a server's data comes from. A cluster that is created again from the same configuration
// has the same fingerprint but another log, and survivors of the first must not take part in it.
//
// The sequencers draw the id and commit it. Any other server, and a sequencer without that entry,
// adopts it once from a sequencer whose group still commits. Servers send each other their
// LogClaim before any other message, and again when it changes.
#pragma once

#include <absl/functional/any_invocable.h>

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "format/cluster_version.h"
#include "io/network.h"

namespace epochgraph {

// Stored in the log and in each data directory, so its fields never change.
struct LogId {
  std::uint64_t value = 0;
  // False if the log began before cluster version 3, so that some of its data has no id.
  bool is_from_first_entry = false;
  bool operator==(const LogId&) const = default;
};

struct LogClaim {
  std::optional<LogId> log_id;
  // Without `log_id`: the server has data from before cluster version 3, or runs such a release.
  bool has_unidentified_data = false;
  // The server is a sequencer whose commit index has advanced since the connection was opened, so
  // it is no survivor of an earlier cluster.
  bool has_committed = false;
  // The server is a sequencer of a cluster that is still at the version of release 0.1.0.
  bool has_first_cluster_version = false;
  // The server is a sequencer without data that cannot begin a log, such as one not yet added.
  bool is_unformatted_sequencer = false;
  bool operator==(const LogClaim&) const = default;
};

// Which messages a server accepts from a peer.
enum class PeerAccess : std::uint8_t {
  kAll,
  // This server has no data yet, and the peer may be from an earlier cluster. The sequencers may
  // need this server's vote to get a leader, and its status must say what they wait for.
  kConsensusOnly,
  // This server is about to begin a new log, and must not elect the holder of an earlier one.
  kNone,
  kRefused,  // The peer has the data of another log.
};

bool allows_message(PeerAccess access, MessageType type);

// Threads: any.
class LogBinding {
 public:
  struct Handlers {
    // Makes the id durable. Called at most once, before the server acts on the id.
    absl::AnyInvocable<void(const LogId&)> store_id;
    // Records that an empty server has joined a cluster whose log has no id yet.
    absl::AnyInvocable<void()> store_unidentified_state;
    // Prevents a return to release 0.1.0. Called before the server accepts new epochs.
    absl::AnyInvocable<void()> exclude_first_release;
    // Stops the server, because most sequencers have another log. The argument says so.
    absl::AnyInvocable<void(const std::string&)> handle_foreign_cluster;
    // Stores a second copy of the id. Called at most once, from cluster version 4 on.
    absl::AnyInvocable<void(const LogId&)> store_id_copy;
  };

  // `sequencers` are those of the configuration file.
  LogBinding(LogClaim claim, std::vector<ServerId> sequencers, Handlers handlers)
      : claim_(claim), sequencers_(std::move(sequencers)), handlers_(std::move(handlers)) {}

  // Increases with each change that affects get_claim or check_peer. It is never 0.
  std::uint64_t get_generation() const { return generation_.load(std::memory_order_acquire); }
  // Without `has_committed`, which depends on the connection.
  LogClaim get_claim() const;

  // For a sequencer that has applied the id. Fails if the server has another.
  Status bind_log(const LogId& id);
  // `version` is that of a committed catalog.
  void record_cluster_version(ClusterVersion version);
  // For a sequencer whose commit index has advanced.
  void record_commit() { commit_count_.fetch_add(1, std::memory_order_relaxed); }
  std::uint64_t get_commit_count() const { return commit_count_.load(std::memory_order_relaxed); }
  // For a sequencer that has applied all that is committed, at a version without log ids.
  void join_unidentified_log(ClusterVersion version);
  // True for a formatted sequencer with an empty log.
  void set_awaiting_first_entry(bool is_awaiting);

  // Adopts the id of `claim` if this server has none and the claim allows it.
  PeerAccess check_peer(ServerId peer, const LogClaim& claim);

 private:
  void adopt_id(const LogId& id);
  bool is_empty() const { return !claim_.log_id && !claim_.has_unidentified_data; }
  // Returns true if a majority of the sequencers, without the unformatted ones, have shown `id`.
  bool record_sequencer_log(ServerId peer, const std::optional<LogId>& id);
  void adopt_unidentified_state();
  void exclude_first_release();

  mutable std::mutex mutex_;
  std::atomic<std::uint64_t> generation_ = 1;
  std::atomic<std::uint64_t> commit_count_ = 0;
  LogClaim claim_;
  std::optional<bool> is_awaiting_first_entry_;  // Only for a sequencer that has read its disk.
  const std::vector<ServerId> sequencers_;
  std::set<ServerId> foreign_sequencers_;
  std::set<ServerId> unformatted_sequencers_;
  // The sequencers that have shown each log id, or data without one, while this server was empty.
  std::map<std::optional<std::uint64_t>, std::set<ServerId>> log_holders_;
  bool has_excluded_first_release_ = false;
  bool has_fourth_version_ = false;
  Handlers handlers_;
};

}  // namespace epochgraph
