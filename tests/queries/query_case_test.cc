// Runs the cases in *.cases (see README.md) on several layouts of the same graph.
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <gmock/gmock.h>
#include <simdjson.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "tests/queries/in_process_cluster.h"

namespace epochgraph {
namespace {

const std::filesystem::path kDirectory = "tests/queries";

struct QueryCase {
  std::string name;
  std::string text;
  std::string parameters = "{}";
  std::optional<std::uint32_t> max_round_count;
  std::string error_name;
  bool is_ordered = false;
  std::vector<std::string> rows;
};

std::string read_file(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

std::string remove_whitespace(const std::string& json) {
  std::string compact(json.size(), ' ');
  std::size_t size = 0;
  EXPECT_EQ(simdjson::minify(json.data(), json.size(), compact.data(), size), simdjson::SUCCESS);
  return compact.substr(0, size);
}

void parse_case_line(absl::string_view line, bool& is_in_rows, QueryCase& query_case) {
  if (absl::ConsumePrefix(&line, "params: ")) {
    query_case.parameters = std::string(line);
  } else if (absl::ConsumePrefix(&line, "rounds: ")) {
    query_case.max_round_count = std::stoi(std::string(line));
  } else if (absl::ConsumePrefix(&line, "error: ")) {
    query_case.error_name = std::string(line);
  } else if (line == "rows:" || line == "ordered rows:") {
    is_in_rows = true;
    query_case.is_ordered = line != "rows:";
  } else if (is_in_rows) {
    query_case.rows.push_back(remove_whitespace(std::string(line)));
  } else {
    query_case.text += std::string(line) + "\n";
  }
}

std::vector<QueryCase> load_query_cases() {
  std::vector<QueryCase> cases;
  for (const auto& entry : std::filesystem::directory_iterator(kDirectory)) {
    if (entry.path().extension() != ".cases") continue;
    bool is_in_rows = false;
    const std::string text = read_file(entry.path());
    for (absl::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
      if (absl::ConsumePrefix(&line, "== ")) {
        cases.push_back({entry.path().filename().string() + ": " + std::string(line)});
        is_in_rows = false;
      } else if (line.front() != '#') {
        parse_case_line(line, is_in_rows, cases.back());
      }
    }
  }
  return cases;
}

struct Layout {
  std::string name;
  InProcessOptions options;
  bool splits_nodes = false;
};

std::unique_ptr<InProcessCluster> load_graph(const Layout& layout) {
  auto cluster =
      *InProcessCluster::create(read_file(kDirectory / "bank.schema.json"), layout.options);
  const Status status = cluster->apply_events(read_file(kDirectory / "bank.events.jsonl"));
  GRAPH_CHECK(status.is_ok(), "{}", status.get_error().message);
  if (layout.splits_nodes) {
    const CatalogPtr catalog = cluster->get_catalog();
    for (const auto& [label, id] :
         {std::pair("Account", Scalar::make_int(1)), std::pair("Account", Scalar::make_int(3)),
          std::pair("Merchant", Scalar::make_int(10)),
          std::pair("Device", Scalar::make_string("d1"))}) {
      cluster->split_node(catalog->make_key(*catalog->schema.find_label(label), id));
    }
  }
  return cluster;
}

// The rows in their returned order, or the error's name.
std::vector<std::string> run_case(InProcessCluster& cluster, const QueryCase& query_case,
                                  bool checks_rounds) {
  const Result<QueryOutcome> outcome = cluster.run_query(query_case.text, query_case.parameters);
  if (!outcome) {
    EXPECT_EQ(get_error_name(outcome.get_error().code), query_case.error_name)
        << outcome.get_error().message;
    return {};
  }
  EXPECT_EQ(query_case.error_name, "");
  std::vector<std::string> rows;
  for (const std::vector<Value>& row : outcome->rows) rows.push_back(cluster.format_row(row));
  if (query_case.is_ordered) {
    EXPECT_EQ(rows, query_case.rows);
  } else {
    EXPECT_THAT(rows, testing::UnorderedElementsAreArray(query_case.rows));
  }
  if (checks_rounds && query_case.max_round_count) {
    EXPECT_LE(outcome->counters.round_count, *query_case.max_round_count);
  }
  return rows;
}

TEST(QueryCases, EveryLayoutReturnsTheExpectedRowsInTheSameOrder) {
  const std::vector<Layout> layouts{
      {"1 partition", {.partition_count = 1}},
      {"4 partitions", {.partition_count = 4}},
      {"61 partitions", {.partition_count = 61}},
      {"2 servers, shortest slices",
       {.partition_count = 4, .server_count = 2, .work_budget = 1, .reply_order_seed = 1}},
      {"forwarded hops", {.partition_count = 6, .server_count = 3, .forwards_hops = true}},
      {"lagging partitions", {.partition_count = 6, .server_count = 2, .serves_only_target = true}},
      {"local indexes", {.partition_count = 4, .reply_order_seed = 2, .replicates_indexes = false}},
      {"all evaluations are long", {.partition_count = 4, .settings = {.max_event_loop_steps = 0}}},
      {"lowest thresholds",
       {.partition_count = 4, .work_budget = 1, .settings = {.threshold_shift = 20}}},
      {"split nodes", {.partition_count = 4, .reply_order_seed = 3}, true},
  };
  std::vector<std::unique_ptr<InProcessCluster>> clusters;
  for (const Layout& layout : layouts) clusters.push_back(load_graph(layout));
  const std::vector<QueryCase> cases = load_query_cases();
  ASSERT_FALSE(cases.empty());
  for (const QueryCase& query_case : cases) {
    std::vector<std::string> first_rows;
    for (std::size_t index = 0; index < layouts.size(); ++index) {
      SCOPED_TRACE(query_case.name + " on " + layouts[index].name);
      const auto rows = run_case(*clusters[index], query_case, index <= 2);
      if (index == 0) first_rows = rows;
      EXPECT_EQ(rows, first_rows);
    }
  }
}

TEST(QueryCases, TypingRulesApplyDuringARollingUpgrade) {
  const std::unique_ptr<InProcessCluster> cluster =
      load_graph({"version 3", {.partition_count = 4, .cluster_version = kThirdClusterVersion}});
  for (const QueryCase& query_case : load_query_cases()) {
    SCOPED_TRACE(query_case.name);
    if (query_case.name.starts_with("typing.cases")) run_case(*cluster, query_case, false);
  }
}

TEST(QueryCases, NoPlannerRuleChangesTheRows) {
  std::vector<Layout> layouts;
  const auto add_layout = [&](std::string_view name, PlannerRuleSet disabled_rules) {
    layouts.push_back({std::string(name),
                       {.partition_count = 4, .settings = {.disabled_rules = disabled_rules}}});
  };
  add_layout("any rule", PlannerRuleSet().set());
  for (std::size_t rule = 0; rule < kPlannerRuleNames.size(); ++rule) {
    add_layout(kPlannerRuleNames[rule], PlannerRuleSet().set(rule));
  }
  const std::vector<QueryCase> cases = load_query_cases();
  for (const Layout& layout : layouts) {
    const std::unique_ptr<InProcessCluster> cluster = load_graph(layout);
    for (QueryCase query_case : cases) {
      SCOPED_TRACE(query_case.name + " without " + layout.name);
      // A start from `id IN list` follows the order of the list, and a scan does not.
      if (contains_rule(layout.options.settings.disabled_rules, PlannerRule::kKeyStart) &&
          absl::StrContains(query_case.text, ".id IN")) {
        query_case.is_ordered = false;
      }
      run_case(*cluster, query_case, false);
    }
  }
}

}  // namespace
}  // namespace epochgraph
