#include "sequencer/admission/replay_check.h"

#include <gmock/gmock.h>

#include "model/event_parser.h"
#include "model/schema_json.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

constexpr std::int64_t kPosition = 9'500;

TEST(ReplayCheckTest, EventIsSkippedExactlyIfItIsComparedAndEqual) {
  int skipped_count = 0;
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Random random(seed);
    const std::int64_t window_size = random.draw_integer(100, 600);
    StreamState stream;
    stream.append_records(make_records(1, kPosition));
    stream.limit_window(window_size);
    stream = *decode_from_string<StreamState>(encode_to_string(stream));
    // Often at the boundary of a block.
    const auto draw_position = [&](std::int64_t min, std::int64_t max) {
      const std::int64_t position = random.draw_integer(min, max);
      return random.draw_bool(0.6) ? std::max(min, position / 1000 * 1000) : position;
    };
    for (int request = 0; request < 40; ++request) {
      const std::int64_t first_seq = draw_position(0, kPosition - 1) + 1;
      const std::int64_t last_seq = draw_position(first_seq, kPosition + 1000);
      const std::int64_t last_repeated_seq = std::min(last_seq, kPosition);
      SCOPED_TRACE(fmt::format("seed {}, seq {} to {}", seed, first_seq, last_seq));
      bool is_comparable = true;
      for (std::int64_t seq = std::max<std::int64_t>(first_seq, 2);
           seq <= std::min(last_seq, kPosition - window_size); ++seq) {
        const std::int64_t block = (seq - 1) / 1000;
        is_comparable = is_comparable && block * 1000 >= first_seq - 1 &&
                        (block + 1) * 1000 <= last_repeated_seq &&
                        block >= kPosition / 1000 - window_size / 50;
      }
      is_comparable = is_comparable || (first_seq == 1 && last_seq >= kPosition - window_size);
      const auto is_skipped = [&](const std::string& records) {
        return compare_replay(stream, {"s", static_cast<std::uint64_t>(first_seq), records})
            .is_ok();
      };
      ASSERT_EQ(is_skipped(make_records(first_seq, last_seq)), is_comparable);
      skipped_count += is_comparable ? 1 : 0;
      const std::int64_t changed_seq = random.draw_integer(first_seq, last_repeated_seq);
      ASSERT_FALSE(is_skipped(make_records(first_seq, changed_seq - 1) + make_records(-1, -1) +
                              make_records(changed_seq + 1, last_seq)))
          << changed_seq;
    }
  }
  EXPECT_THAT(skipped_count, testing::AllOf(testing::Gt(100), testing::Lt(1500)));
}

TEST(ReplayCheckTest, ReplayAfterDropsAndAdditionsOfANameHasOneEncoding) {
  const auto format_events = [](int first_seq, int last_seq, int value) {
    std::string lines;
    for (int seq = first_seq; seq <= last_seq; ++seq) {
      lines +=
          fmt::format(R"({{"seq":{},"op":"upsert_node","label":"A","id":1,"props":{{"p":{}}}}})",
                      seq, value) +
          "\n";
    }
    return lines;
  };
  Catalog catalog;
  StreamState stream;
  // The encoding changes inside the second and the third block.
  for (const char* type : {"int", "float", "int"}) {
    for (const std::string& properties : {std::string(), fmt::format(R"("p":"{}")", type)}) {
      const Schema requested = *parse_schema_json(
          fmt::format(R"({{"nodes":{{"A":{{"id":"int","props":{{{}}}}}}}}})", properties));
      catalog = get_or_throw(apply_schema(catalog, requested, SchemaConsent::kDataLoss));
    }
    const int position = static_cast<int>(stream.get_position());
    stream.append_records(
        parse_event_lines(format_events(position + 1, position + 1300, 5), catalog.schema)->records,
        find_last_reverted_drop(catalog.schema));
  }
  stream.limit_window(500);
  stream = *decode_from_string<StreamState>(encode_to_string(stream));
  for (const auto& [first_seq, last_seq] : {std::pair(1001, 3000), {1, 3900}, {3500, 3600}}) {
    for (const int value : {5, 6}) {
      const EventBatch batch = *parse_event_lines(format_events(first_seq, last_seq, value),
                                                  catalog.schema, stream.get_position());
      EXPECT_EQ(
          compare_replay(stream, {"s", batch.first_seq, batch.records, batch.alternative_hashes})
              .is_ok(),
          value == 5)
          << first_seq;
    }
  }
}

}  // namespace
}  // namespace epochgraph
