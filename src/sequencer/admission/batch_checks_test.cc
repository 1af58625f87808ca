// Admission of events that were validated under an earlier schema, and of suppressions.
#include <gtest/gtest.h>

#include "model/event_parser.h"
#include "model/record_summary.h"
#include "model/schema_json.h"
#include "model/suppression.h"
#include "resources/resource_sampler.h"
#include "sequencer/admission/batch_queue.h"
#include "sequencer/admission/epoch_suppressions.h"

namespace epochgraph {
namespace {

// `fields` follow the id of the only label.
Catalog change_label(const Catalog& current, std::string_view fields) {
  const std::string json = fmt::format(R"({{"nodes": {{"A": {{"id": "int", {}}}}}}})", fields);
  Catalog catalog = *apply_schema(current, *parse_schema_json(json), SchemaConsent::kDataLoss);
  ++catalog.version;
  return catalog;
}

TEST(BatchChecksTest, RefusesOnlyEventsThatALaterSchemaInvalidates) {
  const std::string properties = R"("props": {"x": "int", "y": "int"})";
  const Catalog first = change_label({}, properties);
  const EventBatch events = *parse_event_message(
      R"({"op": "upsert_node", "label": "A", "id": 1, "props": {"x": 1}})", first.schema);
  // The batch arrives before the leader has applied `catalog`, as it can after an election.
  const auto is_admitted = [&](const Catalog& catalog, bool is_committed = true) {
    ReplicatedState state{.catalog = std::make_shared<const Catalog>(first)};
    const SequencerSettings settings;
    PendingMetadata metadata{state};
    BatchQueue queue{state, settings, metadata};
    queue.add_batch({ServerId(1)},
                    {.timeout = 1s,
                     .stream = "s",
                     .last_position = 1,
                     .records = events.records,
                     .validation = {BatchValidation{first.version}}},
                    {});
    if (is_committed) state.catalog = std::make_shared<const Catalog>(catalog);
    if (!is_committed) queue.set_pending_catalog(catalog);
    queue.check_batches();
    for (const AddressedReply& refusal : queue.take_replies())
      EXPECT_EQ(refusal.reply.error.value().code, ErrorCode::kUnavailable);
    return queue.admit_batch({}).has_value();
  };
  EXPECT_TRUE(is_admitted(change_label(first, R"("props": {"x": "int"})")));
  EXPECT_FALSE(is_admitted(change_label(first, R"("props": {})"), /*is_committed=*/false));
  EXPECT_FALSE(
      is_admitted(change_label(change_label(first, R"("props": {"y": "int"})"), properties)));
  EXPECT_FALSE(
      is_admitted(change_label(first, properties + R"(, "merge": {"x": {"latest_by": "y"}})")));
}

TEST(BatchChecksTest, ChargesSuppressionsForTheirMemory) {
  Catalog catalog = change_label({}, R"("props": {})");
  catalog.topology = {{{.id = ServerId(1), .is_storage = true}}, {{{ServerId(1)}}}};
  const auto estimate_cost = [&](std::string_view records) {
    return BatchCostEstimator().estimate_cost(records, std::make_shared<const Catalog>(catalog));
  };
  constexpr std::int64_t kCount = 1000;
  std::string deletes;
  std::string restored;
  for (std::int64_t id = 0; id < kCount; ++id) {
    const NodeReference node{LabelId(), Scalar::make_int(id)};
    append_record({Operation::kDeleteNode, node}, deletes);
    append_suppression({1, make_suppression_key(node)}, catalog.schema, restored);
  }
  const BatchCost plain_cost = estimate_cost(deletes);
  make_node_deletes_final(deletes);
  EXPECT_GE((estimate_cost(deletes).memory_bytes - plain_cost.memory_bytes) * kGraphBytesPerLogByte,
            76U * kCount);
  // Only deletes may use the reserve.
  EXPECT_EQ(summarize_records(deletes).last_upsert_number, 0U);
  EXPECT_EQ(summarize_records(restored).last_upsert_number, kCount);
}

TEST(BatchChecksTest, FindsUpsertsThatAnEarlierBatchOfTheEpochSuppresses) {
  const NodeReference deleted{LabelId(), Scalar::make_string("deleted")};
  const NodeReference other{LabelId(), Scalar::make_string("other")};
  std::string upserts;
  append_record({Operation::kUpsertNode, deleted}, upserts);
  append_record({Operation::kUpsertNode, other}, upserts);
  append_record({Operation::kDeleteEdge, other, deleted}, upserts);
  append_record({Operation::kUpsertEdge, other, deleted}, upserts);
  std::string deletes = upserts;
  append_record({Operation::kDeleteNode, deleted}, deletes);
  deletes += upserts;
  EpochSuppressions suppressions;
  EXPECT_TRUE(suppressions.add_batch(deletes).empty());
  EXPECT_FALSE(suppressions.has_suppressions());
  make_node_deletes_final(deletes);
  EXPECT_EQ(suppressions.add_batch(deletes), (std::vector<std::uint32_t>{5, 8}));
  EXPECT_EQ(suppressions.add_batch(upserts), (std::vector<std::uint32_t>{0, 3}));
}

}  // namespace
}  // namespace epochgraph
