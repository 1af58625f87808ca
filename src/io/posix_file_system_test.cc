#include "io/posix_file_system.h"

#include <gmock/gmock.h>
#include <sys/inotify.h>
#include <unistd.h>

#include "io/file_descriptor.h"
#include "io/temporary_directory.h"

namespace epochgraph {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(PosixFileSystemTest, ReadsWritesAndTruncates) {
  const TemporaryDirectory directory;
  PosixFileSystem file_system;
  const auto file =
      get_or_throw(file_system.open_file(directory.get_path("file"), OpenMode::kCreate));
  ASSERT_TRUE(file->write_at(2, "abcdef"));
  ASSERT_TRUE(file->sync_data());
  EXPECT_EQ(*file->read_at(0, 4), std::string("\0\0ab", 4));
  EXPECT_EQ(*file->read_at(6, SIZE_MAX), "ef");
  EXPECT_EQ(*file->read_at(100, 4), "");
  ASSERT_TRUE(file->truncate_to(3));
  EXPECT_EQ(*file->get_size(), 3);
}

// The file is large enough for direct I/O, which ends with the read of an earlier offset.
TEST(PosixFileSystemTest, ReadsLargeFileAfterSequentialHint) {
  constexpr std::uint64_t kFileBytes = (std::uint64_t{256} << 20) + 3;
  const TemporaryDirectory directory;
  PosixFileSystem file_system;
  const auto file =
      get_or_throw(file_system.open_file(directory.get_path("file"), OpenMode::kCreate));
  ASSERT_TRUE(file->write_at(1, "first"));
  ASSERT_TRUE(file->write_at(kFileBytes - 4, "last"));
  file->begin_sequential_read();
  EXPECT_EQ(*file->read_at(1, 5), "first");
  EXPECT_EQ(*file->read_at(kFileBytes - 4, SIZE_MAX), "last");
  EXPECT_EQ(*file->read_at(2, 4), "irst");
}

// Only a sync opens the parent.
TEST(PosixFileSystemTest, SyncsTheParentOfAnExistingDirectory) {
  const TemporaryDirectory directory;
  PosixFileSystem file_system;
  ASSERT_TRUE(file_system.create_directories(directory.get_path("parent/child")));
  const FileDescriptor watcher(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  if (inotify_add_watch(watcher.get_number(), directory.get_path("parent").c_str(), IN_OPEN) < 0)
    GTEST_SKIP() << "inotify is unavailable";
  ASSERT_TRUE(file_system.create_directories(directory.get_path("parent/child")));
  inotify_event event{};
  EXPECT_GT(read(watcher.get_number(), &event, sizeof(event)), 0);
}

TEST(PosixFileSystemTest, ManagesDirectories) {
  const TemporaryDirectory directory;
  PosixFileSystem file_system;
  const std::string path = directory.get_path("a/b/");
  EXPECT_THAT(*file_system.list_directory(path), ElementsAre());
  ASSERT_TRUE(file_system.create_directories(path));
  directory.write_file("a/b/2", "x");
  directory.write_file("a/b/3", "y");
  ASSERT_TRUE(file_system.rename_file(path + "3", path + "1"));
  EXPECT_THAT(*file_system.list_directory(path), ElementsAre("1", "2"));
  EXPECT_TRUE(file_system.remove_file(path + "2"));
  EXPECT_TRUE(file_system.remove_file(path + "2"));
  EXPECT_EQ(*read_whole_file(path + "1"), "y");
}

TEST(PosixFileSystemTest, ErrorsNameThePathAndTheCause) {
  const TemporaryDirectory directory;
  PosixFileSystem file_system;
  EXPECT_EQ(file_system.open_file(directory.get_path("x"), OpenMode::kRead).get_error().code,
            ErrorCode::kNotFound);
  const std::string path = directory.write_file("file", "");
  const Error error = file_system.create_directories(path + "/child").get_error();
  EXPECT_EQ(error.code, ErrorCode::kIoError);
  EXPECT_THAT(error.message, HasSubstr(path + ": File exists"));
}

}  // namespace
}  // namespace epochgraph
