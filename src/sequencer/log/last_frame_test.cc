// Corruption at the end of the log of a group with one member.
#include <gmock/gmock.h>

#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

void expect_refusal_after_damage(absl::FunctionRef<void(std::string& segment)> damage) {
  TestCluster cluster({.sequencer_count = 1});
  const ServerId id = cluster.wait_for_leader();
  ASSERT_EQ(get_error_code(cluster.submit_events(1, 10)), std::nullopt);
  cluster.cut_power(id);
  SimulatedDisk& disk = cluster.simulator.get_server(id).disk;
  SimulatedDisk::Image image = disk.take_image();
  for (auto& [path, contents] : image.files) {
    if (path.ends_with(".wal")) damage(contents);
  }
  disk.restore_image(image);
  const Status status = cluster.start_sequencer(id);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().message, testing::HasSubstr("corrupt"));
}

TEST(LastFrameTest, NoFlippedBitDropsAnAcceptedEventSilently) {
  for (std::size_t distance = 0; distance < 300; distance += 7) {
    SCOPED_TRACE(distance);
    expect_refusal_after_damage(
        [&](std::string& segment) { segment.at(segment.find_last_not_of('\0') - distance) ^= 1; });
  }
}

TEST(LastFrameTest, ZeroedOrMissingEndIsCorruption) {
  for (const bool is_truncated : {false, true}) {
    expect_refusal_after_damage([&](std::string& segment) {
      const std::size_t size = segment.size();
      segment.resize(segment.find_last_not_of('\0') / 2);
      if (!is_truncated) segment.resize(size);
    });
  }
}

}  // namespace
}  // namespace epochgraph
