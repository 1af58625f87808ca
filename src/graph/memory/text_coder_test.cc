// Dictionary codes and packed UUIDs, through the interface of a partition.
#include "graph/memory/text_coder.h"

#include <gtest/gtest.h>

#include "graph/test_epochs.h"

namespace epochgraph::graph_test {
namespace {

constexpr std::string_view kSchema = R"({
  "nodes": {"N": {"id": "int"}},
  "edges": {"E": {"endpoints": [["N", "N"]], "id": "string", "props": {"text": "string"}}}})";
constexpr int kMaxCode = graph_internal::StringDictionary::kMaxCode;

using TextsById = std::map<std::string, std::string>;

std::string make_uuid(int number) {
  UuidText buffer;
  return std::string(format_uuid({mix_bits(number), mix_bits(~number)}, buffer));
}

// All edges lead from node 0 to node 1.
class TextCoderTest : public EpochFixture {
 protected:
  TextCoderTest() {
    partition_ =
        std::make_unique<Partition>(PartitionId(), std::make_shared<const Catalog>(catalog_));
  }

  void append_edge(Operation operation, const std::string& id, const Scalar& text) {
    Record record{operation,
                  {LabelId(), Scalar::make_int(0)},
                  {LabelId(), Scalar::make_int(1)},
                  EdgeTypeId(),
                  Scalar::make_string(id)};
    if (!text.is_null()) record.properties.push_back({PropertyId(), text});
    append_record(record, records_);
  }
  void upsert_edge(int number, const std::string& text) {
    append_edge(Operation::kUpsertEdge, make_uuid(number), Scalar::make_string(text));
    expected_[make_uuid(number)] = text;
  }
  void delete_edge(int number) {
    append_edge(Operation::kDeleteEdge, make_uuid(number), {});
    expected_.erase(make_uuid(number));
  }
  void restart_at(Epoch epoch) {
    partition_ = get_or_throw(load_checkpoint(write_checkpoint(*partition_, epoch)));
  }

  TextsById read_texts(Epoch epoch, std::span<const PropertyFilter> filters = {}) const {
    TextsById texts;
    const EdgeScan scan{.node = catalog_.make_key(LabelId(), Scalar::make_int(0)),
                        .filters = filters};
    ScanCursor cursor;
    WorkBudget budget = kUnlimitedWork;
    partition_->get_snapshot(epoch)->scan_edges(scan, cursor, budget, [&](const EdgeView& edge) {
      return texts.emplace(edge.get_id().text, edge.get_property(PropertyId()).text).second;
    });
    return texts;
  }
  // Also checks the filters that include and exclude `text`. Null reads as an empty string.
  std::size_t count_equal_texts(Epoch epoch, std::string_view text) const {
    const PropertyFilter filter{PropertyId(), ValueRange::make_equal(Scalar::make_string(text))};
    const TextsById matches = read_texts(epoch, {&filter, 1});
    const std::array values{Scalar::make_string("absent"), Scalar::make_string(text)};
    PropertyFilter set_filter{.values = values};
    EXPECT_EQ(read_texts(epoch, {&set_filter, 1}), matches);
    set_filter.excludes_values = true;
    TextsById others = read_texts(epoch);
    std::erase_if(others,
                  [&](const auto& edge) { return edge.second == text || edge.second.empty(); });
    EXPECT_EQ(read_texts(epoch, {&set_filter, 1}), others);
    set_filter.range.lower = Scalar::make_string("3");
    std::erase_if(others, [](const auto& edge) { return edge.second < "3"; });
    EXPECT_EQ(read_texts(epoch, {&set_filter, 1}), others);
    return matches.size();
  }

  Catalog catalog_ = make_catalog(kSchema, 1);
  TextsById expected_;
};

TEST_F(TextCoderTest, StaysCompactWhileValuesGoOutOfUse) {
  constexpr int kEdgeCount = 1000;
  constexpr int kValueCount = 250;
  for (int round = 0; round * kValueCount < 2 * kMaxCode; ++round) {
    for (int number = 0; number < 2 * kEdgeCount; ++number)
      upsert_edge(number / 2, fmt::format("round {} value {}", round, number / 2 % kValueCount));
    collect_garbage();
    if (round == 5) restart_at(commit_epoch());
  }
  EXPECT_EQ(read_texts(commit_epoch()), expected_);
  // As text, the id and the value of one half would take 40 and 24 bytes.
  EXPECT_LT(partition_->get_statistics().graph_used_bytes, 2 * kEdgeCount * 36);
}

TEST_F(TextCoderTest, RetainedEpochsKeepTheirStrings) {
  std::map<Epoch, TextsById> history;
  for (int round = 0; round < 60; ++round) {
    for (int number = 0; number < 4; ++number)
      upsert_edge(number, fmt::format("{} {}", round, number));
    delete_edge(round % 3);
    const Epoch latest = commit_epoch();
    history[latest] = expected_;
    if (history.size() > 3) history.erase(history.begin());
    partition_->advance_horizon(history.begin()->first);
    for (const auto& [epoch, texts] : history) {
      EXPECT_EQ(read_texts(epoch), texts);
      EXPECT_EQ(count_equal_texts(epoch, fmt::format("{} 3", round)), epoch == latest ? 1 : 0);
    }
  }
  restart_at(history.begin()->first);
  EXPECT_EQ(read_texts(history.begin()->first), history.begin()->second);
}

TEST_F(TextCoderTest, FindsStringWithAndWithoutCodeAfterOverflow) {
  for (int number = 0; number < kMaxCode; ++number) upsert_edge(number, std::to_string(number));
  upsert_edge(kMaxCode, "overflow");
  append_edge(Operation::kUpsertEdge, "without text", {});
  expected_["without text"] = "";
  EXPECT_EQ(count_equal_texts(commit_epoch(), "overflow"), 1);
  for (int number = 0; number < kMaxCode; number += 2) delete_edge(number);
  collect_garbage();
  upsert_edge(0, "overflow");
  const Epoch epoch = commit_epoch();
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(count_equal_texts(epoch, "overflow"), 2);
    EXPECT_EQ(count_equal_texts(epoch, "2"), 0);
    EXPECT_EQ(read_texts(epoch), expected_);
    restart_at(epoch);
  }
}

TEST_F(TextCoderTest, CheckpointOmitsDeletedStrings) {
  upsert_edge(0, "deleted string");
  upsert_edge(1, "live string");
  commit_epoch();
  delete_edge(0);
  std::string bytes;
  for (const std::string& chunk : write_checkpoint(*partition_, commit_epoch())) bytes += chunk;
  EXPECT_NE(bytes.find("live string"), std::string::npos);
  EXPECT_EQ(bytes.find("deleted string"), std::string::npos);
}

}  // namespace
}  // namespace epochgraph::graph_test
