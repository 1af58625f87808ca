#include <gmock/gmock.h>
#include <zlib.h>
#include <zstd.h>

#include <fstream>
#include <sstream>

#include "io/input_file.h"
#include "io/temporary_directory.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;

class DecompressingReaderTest : public testing::Test {
 protected:
  std::string compress_text(std::string_view text) const {
    const std::string path = directory_.get_path("member.gz");
    gzFile file = gzopen(path.c_str(), "wb");
    gzwrite(file, text.data(), static_cast<unsigned>(text.size()));
    gzclose(file);
    std::ostringstream bytes;
    bytes << std::ifstream(path).rdbuf();
    return bytes.str();
  }

  // Returns the text, or the error's message.
  std::string read_stored_bytes(std::string_view bytes) const {
    const Result<std::string> text =
        catch_error([&] { return read_text_file(directory_.write_file("a.gz", bytes)); });
    return text ? *text : text.get_error().message;
  }

  const TemporaryDirectory directory_;
};

TEST_F(DecompressingReaderTest, ReadsAllMembers) {
  std::string text;
  for (std::uint64_t index = 0; index < 100'000; ++index)
    text += fmt::format("{}\n", index * 0x9e3779b97f4a7c15);
  EXPECT_TRUE(read_stored_bytes(compress_text(text) + compress_text("") + compress_text(text)) ==
              text + text);
  EXPECT_TRUE(read_stored_bytes(text) == text);
}

TEST_F(DecompressingReaderTest, RefusesOtherBytesAfterAMember) {
  const std::string member = compress_text("1\n");
  for (const std::string& suffix : std::vector<std::string>{
           "2\n", "2", std::string(8, '\0'), std::string(8, '\0') + member,
           "\x1e" + member.substr(1), member.substr(0, 1), member.substr(0, member.size() - 1)}) {
    EXPECT_THAT(read_stored_bytes(member + suffix),
                HasSubstr(fmt::format("a.gz: the data after byte {} is not", member.size())));
  }
}

std::string compress_with_zstd(std::string_view text) {
  std::string frame(ZSTD_compressBound(text.size()), '\0');
  frame.resize(ZSTD_compress(frame.data(), frame.size(), text.data(), text.size(), 1));
  return frame;
}

TEST_F(DecompressingReaderTest, ReadsAllZstdFrames) {
  const std::string skippable_frame("\x50\x2a\x4d\x18\x01\0\0\0x", 9);
  std::string text;
  for (std::uint64_t index = 0; index < 100'000; ++index)
    text += fmt::format("{}\n", index * 0x9e3779b97f4a7c15);
  // The last block of the repeated byte spans several reads.
  const std::string repeated_text(1'100'000, 'a');
  EXPECT_TRUE(read_stored_bytes(skippable_frame + compress_with_zstd(text) +
                                compress_with_zstd("") + compress_with_zstd(repeated_text)) ==
              text + repeated_text);
}

TEST_F(DecompressingReaderTest, RefusesATruncatedZstdFrameAndOtherBytes) {
  const std::string frame = compress_with_zstd("id\n1\n2\n");
  for (std::size_t size = 1; size < frame.size(); ++size) {
    EXPECT_THAT(read_stored_bytes(frame + frame.substr(0, size)),
                HasSubstr("is not a valid zstd frame (unexpected end of file)"));
  }
  EXPECT_THAT(read_stored_bytes(frame + "3\n4\n5\n"), HasSubstr("is not a valid zstd frame"));
}

}  // namespace
}  // namespace epochgraph
