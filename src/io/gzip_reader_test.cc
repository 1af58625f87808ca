#include <gmock/gmock.h>
#include <zlib.h>

#include <fstream>
#include <sstream>

#include "io/input_file.h"
#include "io/temporary_directory.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;

class GzipReaderTest : public testing::Test {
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

TEST_F(GzipReaderTest, ReadsAllMembers) {
  std::string text;
  for (std::uint64_t index = 0; index < 100'000; ++index)
    text += fmt::format("{}\n", index * 0x9e3779b97f4a7c15);
  EXPECT_TRUE(read_stored_bytes(compress_text(text) + compress_text("") + compress_text(text)) ==
              text + text);
  EXPECT_TRUE(read_stored_bytes(text) == text);
}

TEST_F(GzipReaderTest, RefusesOtherBytesAfterAMember) {
  const std::string member = compress_text("1\n");
  for (const std::string& suffix : std::vector<std::string>{
           "2\n", "2", std::string(8, '\0'), std::string(8, '\0') + member,
           "\x1e" + member.substr(1), member.substr(0, 1), member.substr(0, member.size() - 1)}) {
    EXPECT_THAT(read_stored_bytes(member + suffix),
                HasSubstr(fmt::format("a.gz: the data after byte {} is not", member.size())));
  }
}

}  // namespace
}  // namespace epochgraph
