#include <gtest/gtest.h>

#include "model/loaded_catalog.h"
#include "model/schema_json.h"

namespace epochgraph {
namespace {

// Release 0.3.0 accepted schemas whose stored form exceeds kMaxSchemaBytes.
TEST(StoredSchemaSizeTest, OversizedSchemaIsRestoredButCannotGrow) {
  Schema schema;
  for (int index = 0; index < 1000; ++index) {
    LabelDefinition label{.name = fmt::format("L{}", index), .id_type = ScalarType::kInt};
    for (int number = 0; number < 11; ++number)
      label.properties.push_back({fmt::format("p{:090}", number), ScalarType::kInt});
    schema.labels.push_back(std::move(label));
  }
  const std::string json = format_schema_json(schema);
  ASSERT_GT(json.size(), kMaxSchemaBytes);
  EXPECT_FALSE(parse_schema_json(json, kMaxSchemaBytes));
  EXPECT_FALSE(check_schema_size(Schema(), schema));
  EXPECT_TRUE(check_schema_size(schema, schema));

  Catalog catalog;
  catalog.load.emplace();
  catalog.cluster_version = kFourthClusterVersion;
  EXPECT_FALSE(set_replacement_schema(json, catalog));
  catalog.cluster_version = kFifthClusterVersion;
  ASSERT_TRUE(set_replacement_schema(json, catalog));
  EXPECT_EQ(make_loaded_catalog(catalog).schema, schema);
}

}  // namespace
}  // namespace epochgraph
