// For tests: Raft members with in-memory disks, whose messages and writes a test moves by hand.
#pragma once

#include <fmt/format.h>

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "base/check.h"
#include "raft/member.h"

namespace epochgraph::raft {

struct Snapshot {
  LogPrefix prefix;
  SharedBytes state;
};

struct TestDisk {
  HardState hard_state;
  Snapshot snapshot;
  std::vector<Entry> entries;  // After the snapshot.
  std::string incomplete_snapshot;

  void append_snapshot_part(const SnapshotPart& part) {
    if (part.offset == 0) incomplete_snapshot.clear();
    GRAPH_CHECK(part.offset == incomplete_snapshot.size(), "a part at offset {} follows {} bytes",
                part.offset, incomplete_snapshot.size());
    incomplete_snapshot += part.bytes.get_view();
  }

  void apply_write(const DiskWrite& write) {
    if (write.hard_state) hard_state = *write.hard_state;
    if (write.snapshot) {
      append_snapshot_part(*write.snapshot);
      snapshot = {write.snapshot->prefix, SharedBytes(std::exchange(incomplete_snapshot, {}))};
      entries.clear();
    }
    if (!write.entries.empty()) {
      incomplete_snapshot.clear();
      entries.resize(write.first_index - snapshot.prefix.index - 1);
      entries.insert(entries.end(), write.entries.begin(), write.entries.end());
    }
    if (write.incomplete_snapshot) append_snapshot_part(*write.incomplete_snapshot);
  }
};

struct TestServer {
  TestDisk disk;
  std::unique_ptr<Member> member;  // Null while the server is down.
  std::optional<DiskWrite> pending_write;
  std::optional<RestartRecord> restart_record;  // Only with TestGroup::keeps_restart_records.

  void complete_write() {
    if (!pending_write) return;
    disk.apply_write(*std::exchange(pending_write, std::nullopt));
    member->complete_write();
  }

  // `index` is committed and durable.
  void trim_log(LogIndex index, std::string state) {
    disk.entries.erase(
        disk.entries.begin(),
        disk.entries.begin() + static_cast<std::ptrdiff_t>(index - disk.snapshot.prefix.index));
    disk.snapshot = {member->get_log().get_prefix(index), SharedBytes(std::move(state))};
    member->get_log().trim_through(index);
  }
};

struct SentMessage {
  ServerId sender;
  ServerId receiver;
  Message message;
};

struct TestGroup {
  // Servers are numbered from 1. Those after the first `voter_count` are learners.
  TestGroup(std::uint32_t voter_count, std::uint32_t server_count, const Options& member_options)
      : options(member_options) {
    for (ServerId id(1); id.value <= server_count; ++id) {
      ids.push_back(id);
      if (id.value <= voter_count) initial_voters.push_back(id);
    }
    for (const ServerId id : ids) {
      servers[id].disk = make_empty_disk();
      servers[id].disk.hard_state.may_begin_log = id.value <= voter_count;
    }
  }

  TestDisk make_empty_disk() const { return {.snapshot = {.prefix = {.voters = initial_voters}}}; }

  // Puts servers 1 and 2 in one failure domain, 3 and 4 in the next, and so on. Applies to later
  // starts.
  void pair_failure_domains() {
    for (const ServerId id : ids) failure_domains[id] = {(id.value + 1) / 2, id.value};
  }

  // A write that was not completed is lost.
  void stop_server(ServerId id) {
    servers[id].member.reset();
    servers[id].pending_write.reset();
  }

  void start_server(ServerId id, bool is_trusted = false) {
    stop_server(id);
    TestServer& server = servers[id];
    StoredState stored{server.disk.hard_state, Log(server.disk.snapshot.prefix), is_trusted,
                       server.restart_record};
    for (const Entry& entry : server.disk.entries) stored.log.append_entry(entry);
    server.member =
        std::make_unique<Member>(Incarnation{id, ++last_nonce}, std::move(stored), options, now);
    server.member->set_learners(ids);
    server.member->set_failure_domains(failure_domains);
    server.member->allow_five_of_six();
  }

  void advance_time(Duration duration) {
    now += duration;
    for (auto& [id, server] : servers) {
      if (server.member) server.member->advance_time(now);
    }
  }

  // Does a driver's work for one server: queues its messages and its write, and serves its reads.
  void collect_output(ServerId id) {
    TestServer& server = servers[id];
    if (!server.member) return;
    Member& member = *server.member;
    const LogIndex base_index = server.disk.snapshot.prefix.index;
    if (const LogIndex index = member.get_log().take_cache_miss(); index > base_index) {
      member.get_log().cache_entry(index, server.disk.entries.at(index - base_index - 1));
    }
    if (member.is_leader() && member.get_replicator().get_needed_snapshot_offset()) {
      const auto& [prefix, state] = server.disk.snapshot;
      member.get_replicator().provide_snapshot_part({prefix, state.get_size(), 0, state});
    }
    if (auto write = member.take_write()) server.pending_write = std::move(write);
    if (keeps_restart_records) server.restart_record = member.get_restart_record();
    for (OutgoingMessage& outgoing : member.take_messages()) {
      messages.push_back({id, outgoing.receiver, std::move(outgoing.message)});
    }
  }

  void deliver_message(const SentMessage& sent) {
    if (const auto& member = servers[sent.receiver].member) {
      member->handle_message(sent.sender, sent.message);
    }
  }

  std::string describe_member(const Member& member) const {
    const Log& log = member.get_log();
    std::vector<Term> terms;
    for (LogIndex index = log.get_base().index + 1; index <= log.get_last_index(); ++index) {
      terms.push_back(log.get_term(index));
    }
    std::string text = fmt::format(
        "{} term={} commit={} base={} log=[{}]", member.is_leader() ? "leader" : "follower",
        member.get_term(), member.get_commit_index(), log.get_base().index, fmt::join(terms, " "));
    if (log.get_voters() != initial_voters) {
      text += fmt::format(" voters=[{}]", fmt::join(log.get_voters(), " "));
    }
    if (member.is_recovering()) text += " recovering";
    return text;
  }

  Options options;
  std::vector<ServerId> ids;
  std::vector<ServerId> initial_voters;
  FailureDomains failure_domains;
  std::map<ServerId, TestServer> servers;
  std::deque<SentMessage> messages;
  MonotonicTime now;
  std::uint64_t last_nonce = 0;
  bool keeps_restart_records = false;
};

}  // namespace epochgraph::raft
