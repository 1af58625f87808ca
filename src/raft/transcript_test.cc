// Runs the scenarios in testdata/. In a transcript, a line that starts with "> " is the output of
// the last command. UPDATE_TRANSCRIPTS=1 rewrites the outputs, which are then reviewed as a diff.
//
//   group VOTERS [SERVERS]   start ID [trusted]   stop ID        save-disk ID   restore-disk ID
//   wipe-disk ID             stall-disk ID        resume-disk ID
//   wait MS                  timeout ID           append ID      set-voters ID VOTER...
//   trim ID INDEX            probe ID             status
//   exchange ID...           Delivers messages among these servers until none is left.
//   drop-messages            withdraw ID          prove-commit ID INDEX
//   group VOTERS [SERVERS] paired                 Two servers share each failure domain.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>

#include "raft/test_group.h"

namespace epochgraph::raft {
namespace {

constexpr std::string_view kTranscriptDirectory = "src/raft/testdata";

class TranscriptRunner {
 public:
  std::string run_command(const std::string& line) {
    const std::vector<std::string> words = absl::StrSplit(line, ' ', absl::SkipEmpty());
    const std::string& name = words.front();
    std::vector<ServerId> numbers;
    for (const std::string& word : words) {
      if (std::uint32_t number = 0; absl::SimpleAtoi(word, &number)) numbers.emplace_back(number);
    }
    if (name == "group") {
      group_.emplace(numbers.front().value, numbers.back().value, Options{.max_message_bytes = 4});
      if (words.back() == "paired") group_->pair_failure_domains();
      for (const ServerId id : group_->ids) group_->start_server(id);
    } else if (name == "status") {
      return describe_group();
    } else if (name == "exchange") {
      exchange_messages({numbers.begin(), numbers.end()});
    } else if (name == "drop-messages") {
      group_->messages.clear();
    } else if (name == "wait") {
      group_->advance_time(std::chrono::milliseconds(numbers.front().value));
    } else {
      run_server_command(name, numbers, words.back() == "trusted");
    }
    return "";
  }

 private:
  void run_server_command(const std::string& name, const std::vector<ServerId>& numbers,
                          bool is_trusted) {
    const ServerId id = numbers.at(0);
    TestServer& server = group_->servers.at(id);
    if (name == "start") {
      group_->start_server(id, is_trusted);
    } else if (name == "stop") {
      group_->stop_server(id);
    } else if (name == "save-disk") {
      saved_disks_[id] = server.disk;
    } else if (name == "restore-disk") {
      server.disk = saved_disks_.at(id);
    } else if (name == "wipe-disk") {
      server.disk = group_->make_empty_disk();
    } else if (name == "stall-disk") {
      stalled_disks_.insert(id);
    } else if (name == "resume-disk") {
      stalled_disks_.erase(id);
    } else if (name == "timeout") {
      server.member->check_timeouts();
    } else if (name == "append" || name == "set-voters") {
      server.member->append_entry(SharedBytes("x"), {numbers.begin() + 1, numbers.end()});
    } else if (name == "withdraw") {
      server.member->withdraw_candidacy();
    } else if (name == "prove-commit") {
      server.member->record_proven_commit_index(numbers.at(1).value);
    } else if (name == "trim") {
      server.trim_log(numbers.at(1).value, "a state of several chunks");
    } else if (name == "probe") {
      probes_[id] = server.member->get_replicator().request_read_round();
    } else {
      ADD_FAILURE() << "unknown command " << name;
    }
    group_->collect_output(id);
  }

  void exchange_messages(const std::set<ServerId>& ids) {
    // Two quiet passes, because a disk read in one pass produces its message in the next.
    for (int quiet_count = 0; quiet_count < 2;) {
      ++quiet_count;
      for (const ServerId id : ids) {
        group_->collect_output(id);
        if (group_->servers[id].pending_write && !stalled_disks_.contains(id)) {
          group_->servers[id].complete_write();
          quiet_count = 0;
        }
      }
      for (SentMessage& sent : std::exchange(group_->messages, {})) {
        if (ids.contains(sent.sender) && ids.contains(sent.receiver)) {
          group_->deliver_message(sent);
          quiet_count = 0;
        } else {
          group_->messages.push_back(std::move(sent));
        }
      }
    }
  }

  std::string describe_group() const {
    std::string output;
    for (const auto& [id, server] : group_->servers) {
      output += fmt::format("> {}: {}\n", id, server.member ? describe_member(id) : "down");
    }
    return output;
  }

  std::string describe_member(ServerId id) const {
    const Member& member = *group_->servers.at(id).member;
    std::string text = group_->describe_member(member);
    if (member.is_leader() && probes_.contains(id)) {
      text += member.is_round_confirmed(probes_.at(id)) ? " probe=confirmed" : " probe=pending";
    }
    return text;
  }

  std::optional<TestGroup> group_;
  std::map<ServerId, TestDisk> saved_disks_;
  std::set<ServerId> stalled_disks_;
  std::map<ServerId, std::uint64_t> probes_;
};

TEST(RaftTranscriptTest, MatchesRecordedOutputs) {
  std::size_t transcript_count = 0;
  for (const auto& file : std::filesystem::directory_iterator(kTranscriptDirectory)) {
    ++transcript_count;
    std::string expected;
    std::string actual;
    TranscriptRunner runner;
    std::ifstream input(file.path());
    for (std::string line; std::getline(input, line);) {
      expected += line + "\n";
      if (line.starts_with("> ")) continue;
      actual += line + "\n";
      if (!line.empty() && !line.starts_with('#')) actual += runner.run_command(line);
    }
    if (std::getenv("UPDATE_TRANSCRIPTS") != nullptr) {
      std::ofstream(file.path()) << actual;
    } else {
      EXPECT_EQ(actual, expected) << file.path();
    }
  }
  EXPECT_GT(transcript_count, 0U);
}

}  // namespace
}  // namespace epochgraph::raft
