// What a gateway may send at each cluster version.
#include "rpc/gateway_messages.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "model/event_parser.h"
#include "model/record_validation.h"
#include "model/schema_json.h"
#include "rpc/relay_messages.h"

namespace epochgraph {
namespace {

Schema make_schema(std::string_view label_fields, std::string_view type_fields = "") {
  return *parse_schema_json(fmt::format(
      R"({{"nodes": {{"A": {{"id": "int", "props": {{"x": "int"}} {}}}}},
          "edges": {{"E": {{"endpoints": [["A", "A"]], "props": {{"t": "timestamp"}} {}}}}}}})",
      label_fields, type_fields));
}

TEST(AddServerTest, AppendsTheSiteToTheEncodingOfVersion3) {
  const ServerDescriptor server{.id = ServerId(7), .name = "n", .failure_domain = "z", .site = "s"};
  const std::string third_version = "07016e000000000000017a00";
  EXPECT_EQ(absl::BytesToHexString(encode_to_string(AddServer{server})), third_version);
  const std::string bytes = encode_to_string(AddServer{server, {server.site}});
  EXPECT_EQ(absl::BytesToHexString(bytes), third_version + "0173");
  EXPECT_EQ(decode_from_string<AddServer>(bytes)->site.value, "s");
}

TEST(GatewayMessagesTest, SchemaCommandHasNewFieldsOnlyIfItUsesThem) {
  const std::string third_version = "01014101010178010001014500010000010174050000";
  for (const auto& [command, expected_bytes] :
       {std::pair(ExtendSchema{make_schema("")}, third_version),
        std::pair(ExtendSchema{make_schema(""), SchemaConsent::kDataLoss}, third_version + "02"),
        std::pair(ExtendSchema{make_schema(R"(, "merge": {"x": "sum"})")},
                  "800004" + third_version + "0003000000000000000000")}) {
    const std::string bytes = encode_to_string(command);
    EXPECT_EQ(absl::BytesToHexString(bytes), expected_bytes);
    const ExtendSchema decoded = *decode_from_string<ExtendSchema>(bytes);
    EXPECT_EQ(decoded.schema, command.schema);
    EXPECT_EQ(decoded.consent, command.consent);
  }
}

TEST(GatewayMessagesTest, ThirdVersionAcceptsOnlyAdditionsToTheSchema) {
  constexpr std::string_view kIndex = R"(, "index": ["x"])";
  constexpr std::string_view kTtl = R"(, "ttl": {"property": "t", "duration": "P1D"})";
  for (const ClusterVersion version : {kThirdClusterVersion, kFourthClusterVersion}) {
    const Catalog catalog = *apply_schema({.cluster_version = version}, make_schema(kIndex, kTtl));
    for (const Schema& schema :
         {make_schema("", kTtl), make_schema(kIndex),
          make_schema(kIndex, R"(, "ttl": {"property": "t", "duration": "P2D"})"),
          make_schema(R"(, "index": ["x"], "merge": {"x": "min"})", kTtl),
          Schema{catalog.schema.labels}}) {
      EXPECT_EQ(static_cast<bool>(apply_schema(catalog, schema, SchemaConsent::kDataLoss)),
                version == kFourthClusterVersion);
    }
  }
}

TEST(GatewayMessagesTest, SuppressionsAndConditionalUpsertsNeedTheFourthVersion) {
  for (const auto& [fields, expected_bytes] :
       {std::pair(R"("op": "upsert_node", "if_exists": true)", "03410102"),
        std::pair(R"("op": "delete_node", "suppress_for": "PT1S")", "08020102f9ff1fd00f"),
        std::pair(R"("op": "delete_node", "suppress_for": "forever")",
                  "0e020102f9ff1ffecfe5c4dcbe8f01")}) {
    const std::string records =
        parse_event_message(fmt::format(R"({{"label": "A", "id": 1, {}}})", fields),
                            make_schema(""))
            ->records;
    EXPECT_EQ(absl::BytesToHexString(records), expected_bytes);
    EXPECT_FALSE(check_records_fit_version(records, kThirdClusterVersion));
    EXPECT_TRUE(check_records_fit_version(records, kFourthClusterVersion));
  }
}

TEST(GatewayMessagesTest, RelayedMessagesPrefixThePlainOnes) {
  const SubmitBatch batch{
      .request_id = 9, .stream = "s", .validation = {BatchValidation{Epoch(3)}}};
  EXPECT_EQ(encode_to_string(RelayedRequest<SubmitBatch>{ServerId(4), 7, batch}),
            "\x04\x07" + encode_to_string(batch));
  EXPECT_EQ(encode_to_string(RelayedRequest<FreshnessProbe>{ServerId(4), 7, {9}}), "\x04\x07\x09");
  const SubmitReply reply{.request_id = 9, .details = {BatchDetails()}};
  EXPECT_EQ(encode_to_string(RelayedReply<SubmitReply>{ServerId(4), reply}),
            "\x04" + encode_to_string(reply));
  EXPECT_EQ(get_wire_number(RelayedRequest<SubmitBatch>::kType), 86);
  EXPECT_EQ(get_wire_number(RelayedReply<FreshnessReply>::kType), 90);
}

}  // namespace
}  // namespace epochgraph
