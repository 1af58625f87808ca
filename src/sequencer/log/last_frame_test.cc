// Corruption at the end of the log of a group with one member.
#include <gmock/gmock.h>

#include "sequencer/test_cluster.h"

namespace epochgraph {
namespace {

TEST(LastFrameTest, NoFlippedBitDropsAnAcceptedEventSilently) {
  int refusal_count = 0;
  for (std::size_t distance = 0; distance < 300; distance += 7) {
    TestCluster cluster({.sequencer_count = 1});
    const ServerId id = cluster.wait_for_leader();
    ASSERT_EQ(get_error_code(cluster.submit_events(1, 10)), std::nullopt);
    cluster.cut_power(id);
    SimulatedDisk& disk = cluster.simulator.get_server(id).disk;
    SimulatedDisk::Image image = disk.take_image();
    for (auto& [path, contents] : image.files) {
      if (path.ends_with(".wal")) contents.at(contents.find_last_not_of('\0') - distance) ^= 1;
    }
    disk.restore_image(image);
    if (const Status status = cluster.start_sequencer(id); !status) {
      EXPECT_THAT(status.get_error().message, testing::HasSubstr("corrupt"));
      ++refusal_count;
      continue;
    }
    cluster.wait_for_leader();
    EXPECT_EQ(cluster.submit_events(1, 1).position, 10U) << distance;
  }
  EXPECT_GT(refusal_count, 0);
}

}  // namespace
}  // namespace epochgraph
