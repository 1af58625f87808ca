// Admission of events that were validated under an earlier schema.
#include <gtest/gtest.h>

#include "model/event_parser.h"
#include "model/schema_json.h"
#include "sequencer/admission/batch_queue.h"

namespace epochgraph {
namespace {

// `fields` follow the id of the only label.
Catalog change_label(const Catalog& current, std::string_view fields) {
  const std::string json = fmt::format(R"({{"nodes": {{"A": {{"id": "int", {}}}}}}})", fields);
  Catalog catalog = *apply_schema(current, *parse_schema_json(json), true);
  ++catalog.version;
  return catalog;
}

TEST(BatchChecksTest, RefusesOnlyEventsThatALaterSchemaInvalidates) {
  const std::string properties = R"("props": {"x": "int", "y": "int"})";
  const Catalog first = change_label({}, properties);
  const EventBatch events = *parse_event_message(
      R"({"op": "upsert_node", "label": "A", "id": 1, "props": {"x": 1}})", first.schema);
  // The batch arrives before the leader has applied `catalog`, as it can after an election.
  const auto is_admitted = [&](const Catalog& catalog) {
    ReplicatedState state{.catalog = std::make_shared<const Catalog>(first)};
    const SequencerSettings settings;
    PendingMetadata metadata{state};
    BatchQueue queue{state, settings, metadata};
    queue.add_batch(ServerId(1),
                    {.timeout = 1s,
                     .stream = "s",
                     .last_position = 1,
                     .records = events.records,
                     .catalog_version = first.version},
                    {});
    state.catalog = std::make_shared<const Catalog>(catalog);
    queue.check_batches();
    for (const AddressedReply& refusal : queue.take_replies())
      EXPECT_EQ(refusal.reply.error.value().code, ErrorCode::kUnavailable);
    return queue.admit_batch(1 << 20).has_value();
  };
  EXPECT_TRUE(is_admitted(change_label(first, R"("props": {"x": "int"})")));
  EXPECT_FALSE(
      is_admitted(change_label(change_label(first, R"("props": {"y": "int"})"), properties)));
  EXPECT_FALSE(
      is_admitted(change_label(first, properties + R"(, "merge": {"x": {"latest_by": "y"}})")));
}

}  // namespace
}  // namespace epochgraph
