#include "kafka/reader/converter_pool.h"

#include <gtest/gtest.h>

#include "graph/test_support.h"

namespace epochgraph {
namespace {

TEST(ConverterPoolTest, AgreesWithOneConverterUnderEachSchema) {
  const SourceDefinition definition{
      .mapping = R"([{"when": "value % 2 = 0", "op": "delete_node", "label": "N", "id": "value"},
          {"op": "upsert_node", "label": "N", "id": "value", "props": {"rank": "value"}}])"};
  std::vector<std::string> values(3000);
  std::vector<TopicEntry> entries(values.size());
  for (std::size_t index = 0; index < values.size(); ++index)
    entries[index].value = values[index] = index % 100 == 7 ? "?" : std::to_string(index);
  const ReaderChannel channel(get_thread_runtime(), 0, [](const ReaderEvent&) {});
  ConverterPool pool(definition, nullptr, channel, 3);
  MessageConverter converter(definition);
  // The schemas give "rank" different ids.
  for (const char* properties : {R"("rank": "int")", R"("age": "int", "rank": "int")"}) {
    const auto catalog = std::make_shared<const Catalog>(graph_test::make_catalog(
        fmt::format(R"({{"nodes": {{"N": {{"id": "int", "props": {{{}}}}}}}}})", properties), 1));
    ASSERT_TRUE(converter.set_catalog(catalog));
    const auto results = pool.convert_entries(entries, catalog, converter);
    for (std::size_t index = 0; index < entries.size(); ++index) {
      ASSERT_EQ(results[index].has_value(), values[index] != "?") << index;
      const Result<EventBatch> expected =
          converter.convert_message(entries[index].get_source_message());
      if (!expected) continue;
      const ConvertedMessage actual = results[index].value_or(ConvertedMessage());
      EXPECT_EQ(actual.events.records, expected->records);
      EXPECT_TRUE(
          std::ranges::equal(actual.matched_entries, converter.get_matched_entries(*expected)));
    }
  }
}

}  // namespace
}  // namespace epochgraph
