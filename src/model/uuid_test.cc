#include "model/uuid.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>
#include <string>

namespace epochgraph {
namespace {

TEST(UuidTest, ConvertsRandomUuidsBothWays) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 1000; ++round) {
    const Uuid uuid{random(), random()};
    std::string expected = fmt::format("{:016x}{:016x}", uuid.high, uuid.low);
    for (const std::size_t offset : {8, 13, 18, 23}) expected.insert(offset, "-");
    UuidText buffer;
    EXPECT_EQ(format_uuid(uuid, buffer), expected);
    EXPECT_EQ(parse_uuid(expected), uuid);
  }
}

TEST(UuidTest, AcceptsOnlyCanonicalBytesAtEveryOffset) {
  const std::string canonical = "01234567-89ab-cdef-f0e1-d2c3b4a59687";
  for (std::size_t offset = 0; offset < canonical.size(); ++offset) {
    const std::string_view allowed = canonical[offset] == '-' ? "-" : "0123456789abcdef";
    for (int byte = 0; byte < 256; ++byte) {
      std::string text = canonical;
      text[offset] = static_cast<char>(byte);
      EXPECT_EQ(parse_uuid(text).has_value(), allowed.find(text[offset]) != std::string_view::npos)
          << "byte " << byte << " at offset " << offset;
    }
  }
  EXPECT_FALSE(parse_uuid(canonical + "0"));
  EXPECT_FALSE(parse_uuid(canonical.substr(0, 35)));
}

}  // namespace
}  // namespace epochgraph
