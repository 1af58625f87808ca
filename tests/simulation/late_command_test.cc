// A late copy of every request that changes something. A new route fails EveryRouteIsCovered until
// it has a case.
#include <gmock/gmock.h>

#include "api/http/routes/restore_messages.h"
#include "gateway/load/load_types.h"
#include "gateway/view/epoch_timeline.h"
#include "model/event_parser.h"
#include "model/schema_json.h"
#include "tests/simulation/cluster_test_fixture.h"
#include "tests/simulation/gateway_apis.h"
#include "tools/json_document.h"

namespace epochgraph::simulation {
namespace {

using testing::HasSubstr;

struct Request {
  std::string method;
  std::string target;
  std::string body;
};

enum class Guard : std::uint8_t {
  kCommand,      // command_id and command_epoch.
  kLoadStep,     // command_epoch tells the loads of one stream apart.
  kRestoreStep,  // The body names the restore.
};

struct RouteCase {
  std::string pattern;
  std::vector<Request> setup;
  Request request;
  std::vector<Request> later_requests;
  Guard guard = Guard::kCommand;
};

constexpr const char* kSchema = R"({"nodes": {"A": {"id": "int", "props": {"n": "int"}}}})";
constexpr const char* kSchemaWithoutProperty = R"({"nodes": {"A": {"id": "int"}}})";
constexpr const char* kSchemaWithEdges = R"({"nodes": {"A": {"id": "int", "props": {"n": "int"}}},
                                             "edges": {"E": {"endpoints": [["A", "A"]]}}})";
constexpr const char* kRestoreStream = "epochgraph-restore-1";

Request make_set_request(std::string_view query) {
  return {"PUT", "/v1/query-sets/s", fmt::format(R"({{"queries": [{{"query": "{}"}}]}})", query)};
}

Request make_restore_request(std::string stream) {
  return {"PUT", "/v1/restore",
          encode_to_string(RestoreRequest{{std::move(stream), {{Epoch(1), Epoch(2)}}}, kSchema})};
}

std::string encode_upsert() {
  return get_or_throw(parse_event_lines(R"({"seq": 1, "op": "upsert_node", "label": "A", "id": 1})",
                                        get_or_throw(parse_schema_json(kSchema))))
      .records;
}

void add_load_cases(const std::string& path, const std::string& stream, std::vector<Request> setup,
                    std::vector<RouteCase>& cases) {
  const Request begin{"PUT", path, encode_to_string(LoadRequest{stream})};
  const Request abort{"DELETE", path};
  const Request finish{"POST", path + "/shares", encode_to_string(LoadShare{stream})};
  const std::string records = encode_upsert();
  const LoadRun run{stream, 1, compute_run_checksum(1, records), records};
  cases.push_back({path, setup, begin, {abort}});
  setup.push_back(begin);
  cases.push_back({path, setup, abort, {begin}});
  for (const Request& step : {Request{"POST", path + "/runs", encode_to_string(run)}, finish})
    cases.push_back({step.target, setup, step, {abort, begin}, Guard::kLoadStep});
  setup.push_back(finish);
  const Request commit{"POST", path + "/commit", encode_to_string(LoadCommit{stream})};
  cases.push_back({commit.target, setup, commit, {abort, begin, finish}, Guard::kLoadStep});
}

void add_restore_cases(std::vector<RouteCase>& cases) {
  const Request begin = make_restore_request(kRestoreStream);
  const Request cancel{"DELETE", "/v1/restore"};
  const Request begin_other = make_restore_request("epochgraph-restore-2");
  cases.push_back({begin.target, {}, begin, {cancel}});
  cases.push_back({begin.target, {begin}, cancel, {begin_other}});
  const std::string records = encode_upsert();
  for (const auto& [name, body] : std::map<std::string, std::string>{
           {"records", encode_to_string(RestoreBatch{kRestoreStream, 1, records})},
           {"positions", encode_to_string(AdvancePositions{{}, {{"s", 5}, {kRestoreStream}}})},
           {"sources", encode_to_string(RestoreSourceMetadata{kRestoreStream, {{"source/k", ""}}})},
           {"completion", encode_to_string(RestoreCompletion{kRestoreStream})}}) {
    const Request step{"POST", "/v1/restore/" + name, body};
    cases.push_back({step.target, {begin}, step, {cancel, begin_other}, Guard::kRestoreStep});
  }
  add_load_cases("/v1/restore/load", kRestoreStream, {begin}, cases);
}

std::vector<RouteCase> list_route_cases() {
  const Request first_set = make_set_request("RETURN 1");
  const Request second_set = make_set_request("RETURN 2");
  const Request add{"PUT", "/v1/nodes/g",
                    R"({"number": 99, "roles": ["gateway"], "address": "g:1", "http": "g:2"})"};
  const Request drain{"POST", "/v1/nodes/g/drain"};
  const Request rebalance{"POST", "/v1/rebalance"};
  const Request source{"PUT", "/v1/sources/k",
                       R"({"brokers": "kafka:9092", "topic": "t", "start": "earliest"})"};
  const Request delete_source{"DELETE", "/v1/sources/k"};
  const Request clock{
      "POST", "/v1/clock",
      fmt::format(R"({{"time": "{}"}})", format_timestamp(SimulatedLoop::kStartWallTime + 30'000))};
  const Request recovery{"POST", "/v1/recovery/positions", R"({"complete": true})"};
  const Request reset{"DELETE", "/v1/query-statistics"};
  std::vector<RouteCase> cases{
      {"/v1/schema",
       {},
       {"PUT", "/v1/schema?allow_data_loss=true", kSchemaWithoutProperty},
       {{"PUT", "/v1/schema", kSchemaWithEdges}}},
      {"/v1/query-sets/*", {}, first_set, {second_set}},
      {"/v1/query-sets/*", {first_set}, {"DELETE", first_set.target}, {second_set}},
      {"/v1/nodes/*", {add, drain}, add, {drain}},
      {"/v1/nodes/*/drain", {add}, drain, {add}},
      {"/v1/nodes/*", {add, drain}, {"DELETE", add.target}, {rebalance}},
      {"/v1/rebalance", {}, rebalance, {add}},
      {"/v1/sources/*", {source}, source, {delete_source}},
      {"/v1/sources/*", {source}, delete_source, {source}},
      {"/v1/sources/*/skip",
       {source},
       {"POST", "/v1/sources/k/skip", R"({"partition": 0, "offset": 0})"},
       {source}},
      {"/v1/sources/*/quarantine", {source}, {"DELETE", "/v1/sources/k/quarantine"}, {source}},
      {clock.target, {}, clock, {clock}},
      {recovery.target, {}, recovery, {recovery}},
      {reset.target, {}, reset, {{reset.method, reset.target + "?command_epoch=NOW"}}}};
  add_load_cases("/v1/load", "load", {}, cases);
  add_restore_cases(cases);
  return cases;
}

class CommandTest : public ClusterTestFixture {
 protected:
  explicit CommandTest(const ClusterSettings& settings = {}) : ClusterTestFixture({}, settings) {
    topic.partitions.emplace_back().records.push_back({.value = "invalid"});
    apis.install_apis();
    run_for(3s);
    apply_requests({{"PUT", "/v1/schema", kSchema}});
  }

  // To the last gateway by default. NOW in the target stands for the newest epoch.
  HttpResponse send_request(Request request, std::optional<ServerId> gateway = {}) {
    if (const std::size_t offset = request.target.find("NOW"); offset != std::string::npos)
      request.target.replace(offset, 3, std::to_string(fetch_epoch()));
    const auto transport = apis.make_client_options().create_transport(
        {fmt::format("n{}", gateway.value_or(gateways.back()))});
    HttpResponse response;
    const ClientProcess process(simulator, [&] {
      response =
          get_or_throw(transport->send_request(request.method, request.target, request.body, 20s));
    });
    while (!process.get_exit_status()) run_for(1ms);
    EXPECT_TRUE(*process.get_exit_status());
    return response;
  }

  void apply_requests(const std::vector<Request>& requests) {
    for (const Request& request : requests) {
      const HttpResponse response = send_request(request);
      EXPECT_EQ(response.status, 200) << request.target << ": " << response.body;
      run_for(1s);
    }
  }

  std::uint64_t fetch_epoch() {
    return JsonDocument(send_request({"GET", "/v1/epoch"}).body)["epoch"].get_uint64().value();
  }

  static Request add_parameters(Request request, std::string_view parameters) {
    request.target += request.target.find('?') == std::string::npos ? '?' : '&';
    request.target += parameters;
    return request;
  }

  Request add_condition(const Request& request) {
    return add_parameters(request, fmt::format("command_id=7&command_epoch={}", fetch_epoch()));
  }

  // All that a request can change.
  std::map<std::string, std::string> fetch_state() {
    run_for(1s);
    std::map<std::string, std::string> state;
    for (const char* path : {"/v1/schema", "/v1/nodes", "/v1/load"})
      state[path] = send_request({"GET", path}).body;
    for (const auto& [stream, positions] : get_gateway().get_timeline().get_streams())
      state["stream " + stream] = std::to_string(positions.back().position);
    const MetadataTable& metadata = get_gateway().get_timeline().get_metadata();
    for (const char* prefix : {"command/", "query-set/", "restore", "source/"}) {
      for (const auto& [key, value] : metadata.find_entries(prefix)) {
        // A running source renews these by itself.
        if (!key.starts_with("source/progress/") && !key.starts_with("source/watermark/") &&
            !key.starts_with("source/caught-up-time/") &&
            !key.starts_with("source/tombstone-retention/"))
          state[key] = value;
      }
    }
    return state;
  }

  void restart_sequencers() {
    for (const ServerId sequencer : sequencers) cluster.restart_server(sequencer);
    run_for(5s);
  }

  // Sends `request` to the first gateway, and returns its message, which no leader has received.
  SubmitCommand intercept_command(const Request& request) {
    std::optional<SubmitCommand> intercepted;
    simulator.network.message_filter = [&](ServerId sender, ServerId, MessageType type,
                                           std::string_view payload) {
      if (sender != gateways[0] || type != SubmitCommand::kType) return true;
      SubmitCommand command = get_or_throw(decode_from_string<SubmitCommand>(payload));
      if (!command.condition) return true;
      intercepted = std::move(command);
      return false;
    };
    EXPECT_EQ(send_request(add_parameters(request, "timeout_ms=500"), gateways[0]).status, 504);
    simulator.network.message_filter = nullptr;
    return intercepted.value();
  }

  void deliver_command(const SubmitCommand& command) {
    simulator.get_server(gateways[0])
        .get_context()
        .messenger.send_message(cluster.get_leaders().at(0), command);
  }

  SimulatedTopic topic;
  GatewayApis apis{simulator, cluster, topic};
};

TEST_F(CommandTest, EveryRouteIsCovered) {
  std::set<std::string> covered_routes{
      // These change nothing.
      "POST /v1/query", "POST /v1/sources/*/preview", "POST /v1/backup/export",
      "POST /v1/backup/streams",
      // Each event has its seq, and each request with events its request_id.
      "POST /v1/streams/*/events", "POST /v1/queries",
      // The id is that of one query, or of one backup's lease, which expires by itself.
      "DELETE /v1/running-queries/*", "POST /v1/backup/lease"};
  for (const RouteCase& route : list_route_cases())
    covered_routes.insert(route.request.method + " " + route.pattern);
  std::set<std::string> routes;
  for (const Route& route : apis.get_routes()) {
    if (route.method != "GET") routes.insert(route.method + " " + route.pattern);
  }
  EXPECT_EQ(routes, covered_routes);
}

class LateCopyTest : public CommandTest, public testing::WithParamInterface<std::size_t> {
 protected:
  LateCopyTest() {
    apply_requests(route.setup);
    request = route.guard == Guard::kRestoreStep ? route.request : add_condition(route.request);
  }

  const RouteCase route = list_route_cases()[GetParam()];
  Request request;
};

TEST_P(LateCopyTest, AbandonedRequestIsRefused) {
  apply_requests(route.later_requests);
  restart_sequencers();
  const auto state = fetch_state();
  const HttpResponse response = send_request(request, gateways[0]);
  EXPECT_EQ(response.status, route.guard == Guard::kCommand ? 409 : 400) << response.body;
  EXPECT_EQ(fetch_state(), state);
}

TEST_P(LateCopyTest, RepeatedRequestIsAnsweredAsBefore) {
  const auto initial_state = fetch_state();
  const HttpResponse first_response = send_request(request);
  ASSERT_EQ(first_response.status, 200) << first_response.body;
  ASSERT_NE(fetch_state(), initial_state);
  if (route.guard != Guard::kCommand) return;
  apply_requests(route.later_requests);
  restart_sequencers();
  const auto state = fetch_state();
  const HttpResponse response = send_request(request, gateways[0]);
  EXPECT_EQ(response.status, 200) << response.body;
  // The other replies describe the current state.
  if (first_response.body.starts_with(R"({"epoch")") && route.pattern != "/v1/restore") {
    EXPECT_EQ(response.body, first_response.body);
  }
  EXPECT_EQ(fetch_state(), state);
}

TEST_P(LateCopyTest, MessageThatReachesALaterLeaderIsRefused) {
  if (route.guard != Guard::kCommand) return;
  const SubmitCommand message = intercept_command(request);
  apply_requests(route.later_requests);
  restart_sequencers();
  const auto state = fetch_state();
  deliver_command(message);
  EXPECT_EQ(fetch_state(), state);
}

INSTANTIATE_TEST_SUITE_P(, LateCopyTest, testing::Range(std::size_t{0}, list_route_cases().size()),
                         [](const auto& test) {
                           const RouteCase route = list_route_cases()[test.index];
                           std::string name = route.request.method + route.pattern;
                           std::ranges::replace_if(
                               name, [](char letter) { return std::isalnum(letter) == 0; }, '_');
                           return name;
                         });

TEST_F(CommandTest, DelayedMessageOfARequestWithoutAConditionIsRefused) {
  const SubmitCommand message = intercept_command(make_set_request("RETURN 1"));
  apply_requests({make_set_request("RETURN 2")});
  deliver_command(message);
  run_for(1s);
  EXPECT_THAT(send_request({"GET", "/v1/query-sets/s"}).body, HasSubstr("RETURN 2"));
}

TEST_F(CommandTest, LeaderExecutesAnIdOnce) {
  SubmitCommand message = intercept_command(add_condition(make_set_request("RETURN 1")));
  const auto initial_state = fetch_state();
  deliver_command(message);
  const auto state = fetch_state();
  ASSERT_NE(state, initial_state);
  restart_sequencers();
  message.condition->identity.epoch = Epoch(fetch_epoch());
  deliver_command(message);
  EXPECT_EQ(fetch_state(), state);
}

TEST_F(CommandTest, LeaderChecksIfVersion) {
  const std::uint64_t version = get_gateway().get_catalog()->version.value;
  const SubmitCommand message =
      intercept_command({"POST", fmt::format("/v1/rebalance?if_version={}", version)});
  apply_requests({{"PUT", "/v1/schema", kSchemaWithEdges}});
  const auto state = fetch_state();
  deliver_command(message);
  EXPECT_EQ(fetch_state(), state);
}

TEST_F(CommandTest, SetAndSchemaChangeThatWereCheckedConcurrentlyExcludeEachOther) {
  const Request set = make_set_request("MATCH (a:A) RETURN a.n");
  const Request drop{"PUT", "/v1/schema?allow_data_loss=true&command_epoch=NOW",
                     kSchemaWithoutProperty};
  for (const auto& [delayed, applied] : {std::pair(drop, set), std::pair(set, drop)}) {
    const SubmitCommand message = intercept_command(delayed);
    apply_requests({applied});
    const auto state = fetch_state();
    deliver_command(message);
    EXPECT_EQ(fetch_state(), state);
    send_request({"DELETE", set.target});
  }
}

TEST_F(CommandTest, CommandFromBeforeTheCompletionOfARestoreIsRefused) {
  apply_requests({make_restore_request(kRestoreStream)});
  const Request drop =
      add_condition({"PUT", "/v1/schema?allow_data_loss=true", kSchemaWithoutProperty});
  apply_requests(
      {{"POST", "/v1/restore/completion", encode_to_string(RestoreCompletion{kRestoreStream})}});
  EXPECT_THAT(send_request(drop).body, HasSubstr("a restore has changed the schema"));
}

TEST_F(CommandTest, OnlyALossOfDataRequiresAnEpoch) {
  const std::string target = "/v1/schema?allow_data_loss=true";
  apply_requests({{"PUT", target, kSchemaWithEdges}});
  const JsonDocument refusal(send_request({"PUT", target, kSchema}).body);
  EXPECT_EQ(get_text(refusal["error"]["code"]), "INVALID_SCHEMA");
  const std::uint64_t epoch = refusal["error"]["command_epoch"].get_uint64().value();
  for (const char* parameters :
       {"&command_id=1", "&command_epoch=0", "&command_epoch=", "&command_epoch=99999999"}) {
    EXPECT_THAT(send_request({"PUT", target + parameters, kSchema}).body,
                HasSubstr("INVALID_REQUEST"));
  }
  apply_requests({{"PUT", fmt::format("{}&command_epoch={}", target, epoch), kSchema}});
}

TEST_F(CommandTest, ChangeThatDisablesAStoredQueryIsRefused) {
  const auto make_schema = [](std::string_view device_properties, std::string_view edge_properties,
                              bool has_edge_type = true) {
    const std::string edge_type = fmt::format(
        R"(, "USED": {{"endpoints": [["A", "Device"]], "props": {{{}}}}})", edge_properties);
    return Request{"PUT", "/v1/schema?allow_data_loss=true&command_epoch=NOW",
                   fmt::format(R"({{"nodes": {{"A": {{"id": "int", "props": {{"n": "int"}}}},
                                    "Device": {{"id": "int", "props": {{{}}}}}}},
                          "edges": {{"E": {{"endpoints": [["A", "A"]], "props": {{"n": "int"}}}}{}}}}})",
                               device_properties, has_edge_type ? edge_type : "")};
  };
  constexpr std::string_view kProperty = R"("n": "int")";
  const Request device_drop = make_schema("", kProperty);
  const Request edge_drop = make_schema(kProperty, "");
  const Request type_drop = make_schema(kProperty, "", false);
  apply_requests({make_schema(kProperty, kProperty)});
  for (const auto& [query, change] : std::vector<std::pair<std::string, Request>>{
           {"MATCH (:A)-[:USED]->(d) WHERE d.n > 5 RETURN count(d)", device_drop},
           {"MATCH (:A)-[:USED]->(d {n: 5}) RETURN count(d)", device_drop},
           {"MATCH (:A)-[:USED]->(d) WITH d AS e RETURN e['n']", device_drop},
           {"MATCH (:A)-[:USED]->(d) RETURN d {.n}", device_drop},
           {"MATCH (:A)-[:USED]->(d) RETURN properties(d).n", device_drop},
           {"MATCH (:A)-[:USED]->(d) RETURN properties(d)['n']", device_drop},
           {"MATCH (d:Device) RETURN [k IN ['n', 'm'] | d[k]]", device_drop},
           {"WITH 'n' AS k MATCH (d:Device) RETURN properties(d)[k]", device_drop},
           {"MATCH (d:Device) WHERE 'n' IN keys(d) RETURN count(d)", device_drop},
           {"MATCH (d:Device) WHERE properties(d) = {n: 7} RETURN count(d)", device_drop},
           {"MATCH (d) WHERE d:Device RETURN d.n", device_drop},
           {"MATCH (a:A) RETURN COUNT { (a)-[:USED]->(d) WHERE d.n > 5 }", device_drop},
           {"MATCH p = (:A)-[:USED]->() RETURN last(nodes(p)).n", device_drop},
           {"MATCH p = (:A)-[:USED]->() RETURN nodes(p)[1]['n']", device_drop},
           {"MATCH p = (:A)-[:USED]->() RETURN properties(last(nodes(p)))['n']", device_drop},
           {"MATCH (d) WHERE d.n > 1 MATCH (:A)-[:USED]->(d) RETURN count(*)", device_drop},
           {"MATCH (d) WITH d, d {.*} AS m MATCH (:A)-[:USED]->(d) RETURN m.n", device_drop},
           {"MATCH (d) WHERE (d)<-[:USED]-() RETURN d.n", device_drop},
           {"MATCH (d) WHERE NOT d:A RETURN d.n", device_drop},
           {"MATCH (d:Device) RETURN reduce(x = d, y IN [1] | x.n)", device_drop},
           {"MATCH (d:Device) RETURN coalesce($p, d)['n']", device_drop},
           {"CALL { MATCH (d) RETURN d } WITH d ORDER BY d.n LIMIT 1 RETURN d.id", device_drop},
           {"MATCH (:A)((a)-->(d) WHERE d.n > 1){1,2}() RETURN count(*)", device_drop},
           {"MATCH (:A)-->(d) RETURN sum(d.n)", device_drop},
           {"MATCH (:A)-[e*1..2]->(:Device) RETURN [x IN e | x.n]", edge_drop},
           {"MATCH (:A)-[*1..2 {n: 1}]->(:Device) RETURN count(*)", edge_drop},
           {"MATCH (:A)-[r]->() RETURN sum(r.n)", type_drop},
           {"MATCH (:A)-[r]->(:Device) RETURN sum(r.n)", edge_drop},
           {"MATCH p = (:A)-->(:Device) RETURN [x IN relationships(p) | x.n]", edge_drop},
           {"MATCH (:A)-->(d:Device) RETURN count(d)", type_drop},
           {"MATCH (a:A) WHERE EXISTS { (a)-->(:Device) } RETURN count(a)", type_drop}}) {
    apply_requests({make_set_request(query)});
    const HttpResponse response = send_request(change);
    EXPECT_THAT(response.body, HasSubstr(R"(query set \"s\" invalid)")) << query;
    if (response.status == 200) apply_requests({make_schema(kProperty, kProperty)});
  }
  for (const char* query :
       {"MATCH (:A)-[r:E]->(d) RETURN d.n, r.n, properties(d)['n']",
        "MATCH (d) MATCH (d:A) RETURN d.n", "MATCH (d) WHERE d:A RETURN d.n",
        "MATCH (:A)-->(d) RETURN d.id, properties(d), {m: 1}.m",
        "MATCH (:A)-[e:E*1..2]->() WHERE all(x IN e WHERE x.n > 1) RETURN count(*)",
        "MATCH (d) WITH {n: d.id} AS m RETURN m.n",
        "MATCH (a:A), (d:Device) RETURN [k IN ['n'] | a[k]], d.id",
        "MATCH (d:Device) RETURN {n: d.id}, properties(d)",
        "UNWIND $rows AS row MATCH (d) RETURN row.n, $p.n, [x IN $rows | x['n']]"}) {
    SCOPED_TRACE(query);
    apply_requests({make_schema(kProperty, kProperty), make_set_request(query), device_drop,
                    make_schema("", "", false)});
  }
}

TEST_F(CommandTest, ConcurrentRequestsWithoutAConditionAllSucceed) {
  std::vector<std::unique_ptr<ClientProcess>> processes;
  for (int index = 0; index < 20; ++index) {
    processes.push_back(std::make_unique<ClientProcess>(simulator, [this, index] {
      const Request request = make_set_request(fmt::format("RETURN {}", index));
      get_or_throw(ApiClient(apis.make_client_options())
                       .send_request({request.method, request.target, request.body}));
    }));
  }
  run_for(5s);
  for (const auto& process : processes) EXPECT_TRUE(process->wait_for_exit(0s));
}

}  // namespace
}  // namespace epochgraph::simulation
