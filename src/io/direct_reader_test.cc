#include "io/direct_reader.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/hash.h"
#include "io/temporary_directory.h"

namespace epochgraph {
namespace {

TEST(DirectReaderTest, ReadsAcrossBlocksUpToUnalignedEnd) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path("file");
  std::string contents((DirectReader::kBlockCount + 2) * DirectReader::kBlockBytes + 123, '\0');
  for (std::size_t index = 0; index < contents.size(); ++index)
    contents[index] = static_cast<char>(mix_bits(index));
  std::ofstream(path) << contents;
  if (!FileDescriptor(open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC)).is_open())
    GTEST_SKIP() << "the file system has no direct I/O";

  DirectReader reader(path);
  constexpr std::size_t kBlockBytes = DirectReader::kBlockBytes;
  for (const auto& [offset, size] : {std::pair<std::size_t, std::size_t>{5, 11},
                                     {16, kBlockBytes - 16},
                                     {kBlockBytes, 2 * kBlockBytes + 1},
                                     {contents.size() - 200, 200}}) {
    EXPECT_TRUE(reader.read_at(offset, size) == contents.substr(offset, size)) << offset;
  }
  EXPECT_FALSE(reader.read_at(contents.size() - 1, 2).has_value());
  EXPECT_FALSE(reader.read_at(0, 1).has_value());
}

TEST(DirectReaderTest, ReturnsNothingIfFileCannotBeOpened) {
  const TemporaryDirectory directory;
  EXPECT_FALSE(DirectReader(directory.get_path("missing")).read_at(0, 1).has_value());
}

}  // namespace
}  // namespace epochgraph
