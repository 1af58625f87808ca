#include "sequencer/log/append_channel.h"

#include <gmock/gmock.h>

#include "simulator/simulator.h"

namespace epochgraph {
namespace {

using testing::ElementsAre;

constexpr std::size_t kPartBytes = 100;

class AppendChannelTest : public testing::Test {
 protected:
  AppendChannelTest() {
    for (int number = 0; number < 500; ++number) large_payload += std::to_string(number);
  }

  AppendChannel make_channel(ServerId id) {
    return {simulator.add_server(id, make_initial_catalog({})).start_process(), kPartBytes,
            [this](ServerId, const raft::AppendRequest& request) {
              for (const raft::Entry& entry : request.entries)
                received_payloads.emplace_back(entry.payload.get_view());
            }};
  }

  void send_entries(const std::vector<std::string>& payloads) {
    raft::AppendRequest request{.previous_index = last_index};
    for (const std::string& payload : payloads)
      request.entries.push_back({1, {}, raft::SharedBytes(payload)});
    last_index += payloads.size();
    sender.send_request(ServerId(2), std::move(request));
  }

  Simulator simulator{1};
  AppendChannel sender = make_channel(ServerId(1));
  AppendChannel receiver = make_channel(ServerId(2));
  raft::LogIndex last_index = 0;
  std::string large_payload;
  std::vector<std::string> received_payloads;
};

TEST_F(AppendChannelTest, SplitsLargeEntriesAndKeepsTheOrder) {
  std::size_t max_message_bytes = 0;
  simulator.network.message_filter = [&](ServerId, ServerId, MessageType,
                                         std::string_view payload) {
    max_message_bytes = std::max(max_message_bytes, payload.size());
    return true;
  };
  send_entries({"a", large_payload});
  send_entries({"b"});
  send_entries({"c" + large_payload});
  simulator.scheduler.run_for(1s);
  EXPECT_THAT(received_payloads, ElementsAre("a", large_payload, "b", "c" + large_payload));
  EXPECT_LT(max_message_bytes, 2 * kPartBytes);
}

TEST_F(AppendChannelTest, DropsOnlyTheRequestOfALostPart) {
  int message_count = 0;
  simulator.network.message_filter = [&](auto&&...) { return ++message_count != 3; };
  send_entries({"a" + large_payload});
  send_entries({"b" + large_payload});
  simulator.scheduler.run_for(1s);
  EXPECT_THAT(received_payloads, ElementsAre("b" + large_payload));
}

}  // namespace
}  // namespace epochgraph
