#include "api/bolt/message_assembler.h"

#include <gtest/gtest.h>

#include "api/bolt/packstream.h"

namespace epochgraph::bolt {
namespace {

TEST(MessageAssemblerTest, RestoresMessagesFromReadsOfAnySize) {
  std::vector<std::string> expected_messages;
  std::string wire;
  for (const std::size_t size : {1, 16'383, 16'384, 65'535, 65'536, 200'000, 2}) {
    std::string& message = expected_messages.emplace_back();
    while (message.size() < size) message.push_back(static_cast<char>(message.size() % 251));
    append_chunked("", wire);  // A keep-alive.
    append_chunked(message, wire);
  }
  for (const std::size_t read_size : {1, 2, 3, 8192, 65'538, 1 << 20}) {
    MessageAssembler assembler;
    std::vector<std::string> messages;
    for (std::size_t offset = 0; offset < wire.size(); offset += read_size) {
      std::string_view input = std::string_view(wire).substr(offset, read_size);
      while (assembler.consume_input(input)) messages.push_back(assembler.take_message());
      ASSERT_TRUE(input.empty());
    }
    EXPECT_TRUE(messages == expected_messages) << "read_size " << read_size;
    EXPECT_EQ(assembler.get_byte_count(), 0);
  }
}

}  // namespace
}  // namespace epochgraph::bolt
