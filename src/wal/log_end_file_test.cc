#include "wal/log_end_file.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "simulator/simulated_disk.h"

namespace epochgraph {
namespace {

TEST(LogEndFileTest, HasGoldenBytesAndIgnoresCorruption) {
  SimulatedDisk disk;
  ASSERT_TRUE(disk.create_directories("/log"));
  EXPECT_EQ(*LogEndFile(disk, "/log").read_frame_count(), 0U);
  ASSERT_TRUE(LogEndFile(disk, "/log").write_frame_count(258));
  EXPECT_EQ(*LogEndFile(disk, "/log").read_frame_count(), 258U);

  SimulatedDisk::Image image = disk.take_image();
  EXPECT_EQ(absl::BytesToHexString(image.files.at("/log/end")),
            "454757414c454e44010000000000000002010000000000007da6683db8b343c3");
  image.files.at("/log/end")[17] ^= 2;
  disk.restore_image(image);
  EXPECT_EQ(*LogEndFile(disk, "/log").read_frame_count(), 0U);
}

}  // namespace
}  // namespace epochgraph
