// The fixture of the mapping language's tests.
#pragma once

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <fstream>

#include "kafka/mapping/mapping_preview.h"
#include "kafka/mapping/message_mapper.h"
#include "model/json_fields.h"
#include "model/schema_json.h"

namespace epochgraph {

inline std::string read_example(std::string_view name) {
  std::ifstream file(fmt::format("examples/kafka/{}", name));
  return {std::istreambuf_iterator<char>(file), {}};
}

class MessageMapperTest : public testing::Test {
 protected:
  static CatalogPtr make_catalog() {
    auto catalog = std::make_shared<Catalog>();
    catalog->schema = *parse_schema_json(read_example("schema.json"));
    return catalog;
  }

  // Returns the events without their array, or the error.
  std::string map_message(std::string_view entries, const SourceMessage& message = {}) {
    const auto mapper =
        MessageMapper::compile_mapping(fmt::format("[{}]", entries), catalog_, options_);
    if (!mapper) return "refused: " + mapper.get_error().message;
    std::string events;
    JsonWriter writer(events);
    const Result<EventBatch> batch = (*mapper)->map_message(message, catalog_->schema, &writer);
    if (!batch) return "invalid: " + batch.get_error().message;
    EXPECT_EQ(batch->records, parse_event_message("[" + events + "]", catalog_->schema)->records);
    return events;
  }

  // Returns the JSON of a string property, or the error.
  std::string evaluate_text(std::string_view expression, const SourceMessage& message = {}) {
    constexpr std::string_view kPrefix = R"({"op":"upsert_node","label":"Account","id":1,)"
                                         R"("props":{"email":)";
    const std::string output =
        map_message(fmt::format(R"({}"{}"}}}})", kPrefix, expression), message);
    if (output.ends_with(R"("props":{}})")) return "omitted";
    if (!output.starts_with(kPrefix)) return output;
    return output.substr(kPrefix.size(), output.size() - kPrefix.size() - 2);
  }

  Result<std::string> preview_messages(std::string_view messages, Duration timeout = 1h) {
    return preview_mapping(
        fmt::format(R"({{"messages": [{}]}})", messages),
        R"j([{"op":"delete_node","label":"Card","id":"key + toString(value) + timestamp.year"}])j",
        options_, catalog_, std::chrono::steady_clock::now() + timeout);
  }

  // Returns "matched", "skipped" or the error.
  std::string test_condition(std::string_view condition, const SourceMessage& message) {
    std::string output =
        map_message(fmt::format(R"({{"op":"noop","when":"{}"}})", condition), message);
    if (output.empty()) return "skipped";
    return output == R"({"op":"noop"})" ? "matched" : output;
  }

  CatalogPtr catalog_ = make_catalog();
  MappingOptions options_;
};

}  // namespace epochgraph
