#include "tools/replay_verifier.h"

#include <gtest/gtest.h>

#include <random>

#include "sequencer/admission/replay_check.h"
#include "tools/api_client.h"

namespace epochgraph {
namespace {

constexpr std::uint64_t kPosition = 6000;

std::string make_records(std::uint64_t first_seq, std::uint64_t last_seq,
                         std::uint64_t changed_seq) {
  std::string records;
  for (std::uint64_t seq = first_seq; seq <= last_seq; ++seq)
    ByteWriter(records).write_string(seq == changed_seq ? "changed" : std::to_string(seq % 7));
  return records;
}

// Returns false if the stream or `verifier` reports a difference.
bool send_request(const StreamState& stream, RepeatedEvents events, std::uint64_t changed_seq,
                  ReplayVerifier& verifier) {
  const Result<ReplaySums> sums = compare_replay(
      stream,
      {"s", events.first_seq, make_records(events.first_seq, events.last_seq, changed_seq)});
  events.is_compared = sums.is_ok();
  if (sums) {
    events.sums = *sums;
  } else if (is_uncompared_replay(sums.get_error())) {
    events.sums.request_sum = *find_error_field(sums.get_error(), kRequestSumField);
    events.sums.stream_sum = find_error_field(sums.get_error(), kStreamSumField);
  } else {
    return false;
  }
  return verifier.add_request(events).is_ok();
}

TEST(ReplayVerifierTest, InputIsVerifiedExactlyIfItEqualsTheStreamInAnyBatchesAndOrder) {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    std::mt19937_64 random(seed);
    StreamState stream;
    stream.append_records(make_records(1, kPosition, 0));
    stream.limit_window(1 + random() % 400);
    const std::uint64_t last_seq = kPosition - random() % (stream.get_window_size() + 1);
    const std::uint64_t changed_seq = seed % 2 == 0 ? 0 : 1 + random() % last_seq;
    std::vector<RepeatedEvents> requests;
    for (std::uint64_t seq = 0; seq < last_seq; seq = requests.back().last_seq) {
      const std::uint64_t count = random() % 2 == 0 ? 1000 - seq % 1000 : 1 + random() % 1500;
      requests.push_back({seq + 1, std::min(seq + count, last_seq)});
    }
    std::ranges::shuffle(requests, random);
    ReplayVerifier verifier;
    const bool is_equal = std::ranges::all_of(requests, [&](const RepeatedEvents& events) {
      return send_request(stream, events, changed_seq, verifier);
    });
    ASSERT_EQ(is_equal, changed_seq == 0) << "seed " << seed;
    ASSERT_FALSE(is_equal && verifier.has_unverified_events()) << "seed " << seed;
  }
}

TEST(ReplayVerifierTest, GapOrRepetitionLeavesEventsUnverified) {
  StreamState stream;
  stream.append_records(make_records(1, kPosition, 0));
  stream.limit_window(10);
  for (const std::vector<RepeatedEvents>& requests : {std::vector<RepeatedEvents>{{2, kPosition}},
                                                      {{1, 500}},
                                                      {{1, 500}, {502, kPosition}},
                                                      {{1, kPosition}, {400, 500}}}) {
    ReplayVerifier verifier;
    for (const RepeatedEvents& events : requests)
      EXPECT_TRUE(send_request(stream, events, 0, verifier));
    EXPECT_TRUE(verifier.has_unverified_events());
  }
}

}  // namespace
}  // namespace epochgraph
