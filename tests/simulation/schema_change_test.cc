// Merge rules, suppress_for, if_exists and schema changes under random faults. Three streams write
// the same elements and replay at random, and each answer must equal that of the set of events in
// its epoch. SCHEMA_TEST_SEEDS sets the seed count.
#include <fmt/ranges.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "cypher/value/value_json.h"
#include "model/schema_json.h"
#include "tests/simulation/fault_injector.h"
#include "tests/simulation/schema_model.h"

namespace epochgraph::simulation {
namespace {

// The streams are named by their indexes. Those below this one have commutative events.
constexpr std::size_t kItemStream = 3;

using Coverage = std::map<std::string, std::uint64_t>;

class SchemaScenario {
 public:
  SchemaScenario(std::uint64_t seed, Coverage& coverage) : simulator_(seed), coverage_(coverage) {}

  // Returns the first violation, or an empty string.
  std::string run_phases() {
    run_item_client();
    if (!run_until([&] { return acknowledged_step_count_ > 0; }, 20s)) return "no first schema";
    for (std::size_t stream = 0; stream < kItemStream; ++stream) run_producer(stream);
    run_reader();
    faults_.start_faults();
    run_until([] { return false; }, 10s);
    faults_.stop_faults();
    is_generating_ = false;
    if (!run_until([&] { return has_read_all_events_; }, 40s))
      return "no progress after the faults";
    cluster_.check_stopped_servers();
    return history_.get_violation() ? history_.get_violation()->description : "";
  }

 private:
  struct Stream {
    std::vector<std::string> lines;
    std::vector<CommutativeEvent> events;
    std::uint64_t acknowledged_seq = 0;
  };

  bool run_until(absl::FunctionRef<bool()> condition, Duration timeout) {
    const auto is_done = [&] { return condition() || history_.get_violation(); };
    return simulator_.scheduler.run_until(is_done, timeout);
  }

  void call_random_gateway(absl::AnyInvocable<void(Gateway&)> call) {
    cluster_.call_gateway(random_.draw_element(cluster_.get_gateway_ids()), std::move(call));
  }

  void check_error(const Error& error) {
    if (!is_retryable(error.code))
      history_.report_violation(ViolationKind::kUnexpectedError, error.message);
  }

  static void append_line(Stream& stream, const std::string& fields) {
    stream.lines.push_back(fmt::format("{{\"seq\":{},{}}}", stream.lines.size() + 1, fields));
  }

  void send_lines(std::size_t stream, std::size_t first_index, StreamCallback callback) {
    const auto lines = std::span(streams_[stream].lines).subspan(first_index);
    IngestRequest request{std::to_string(stream), fmt::format("{}", fmt::join(lines, "\n")),
                          IngestWait::kAcknowledged, random_.draw_duration(20ms, 1500ms)};
    call_random_gateway([request, callback = std::move(callback)](Gateway& gateway) mutable {
      gateway.ingest_events(std::move(request), std::move(callback));
    });
  }

  void run_producer(std::size_t index) {
    Stream& stream = streams_[index];
    while (is_generating_ && stream.lines.size() < stream.acknowledged_seq + 20 &&
           random_.draw_bool(0.7)) {
      append_line(
          stream,
          stream.events.emplace_back(CommutativeEvent::draw_event(random_)).format_fields());
    }
    const std::uint64_t replay_count = std::min(stream.acknowledged_seq, random_.draw_index(10));
    send_lines(index, stream.acknowledged_seq - replay_count,
               [this, &stream](const Result<StreamProgress>& reply) {
                 if (!reply) return check_error(reply.get_error());
                 stream.acknowledged_seq =
                     std::max(stream.acknowledged_seq, reply->acknowledged_seq);
               });
    simulator_.scheduler.schedule_task(random_.draw_duration(0ms, 150ms),
                                       [this, index] { run_producer(index); });
  }

  // A step is a schema or an event. It is repeated until it is acknowledged.
  void run_item_client() {
    if (is_generating_ && acknowledged_step_count_ == item_rows_.size()) {
      step_schema_.reset();
      if (item_rows_.empty() || random_.draw_bool(0.3)) {
        step_schema_ = get_or_throw(parse_schema_json(items_.change_schema(random_)));
      } else {
        append_line(streams_[kItemStream],
                    items_.add_event(random_, SimulatedLoop::kStartWallTime));
      }
      item_rows_.push_back(items_.compute_rows());
    }
    if (acknowledged_step_count_ == item_rows_.size()) return;
    const auto handle_reply = [this, step_count = item_rows_.size()](const auto& reply) {
      if (acknowledged_step_count_ >= step_count) return;
      if (!reply) return check_error(reply.get_error());
      acknowledged_step_count_ = step_count;
    };
    if (step_schema_) {
      call_random_gateway([schema = *step_schema_, handle_reply](Gateway& gateway) {
        gateway.submit_command(ExtendSchema{schema, SchemaConsent::kDataLoss}, 1s, handle_reply);
      });
    } else {
      send_lines(kItemStream, streams_[kItemStream].lines.size() - 1, handle_reply);
    }
    simulator_.scheduler.schedule_task(random_.draw_duration(10ms, 120ms),
                                       [this] { run_item_client(); });
  }

  void run_reader() {
    QueryRequest request{.statements = {{kCardQueries[0]}, {kCardQueries[1]}, {kItemQuery}},
                         .options = {.timeout = 1s, .include_positions = true}};
    if (random_.draw_bool(0.3)) request.options.at_epoch = std::exchange(old_epoch_, std::nullopt);
    call_random_gateway([this, request](Gateway& gateway) {
      gateway.get_frontend().execute_queries(request, [this](const Result<QueryResponse>& reply) {
        if (reply) check_response(*reply);
      });
    });
    simulator_.scheduler.schedule_task(random_.draw_duration(0ms, 200ms), [this] { run_reader(); });
  }

  void check_response(const QueryResponse& response) {
    const Catalog& catalog = *response.label.catalog;
    if (catalog.schema.labels.empty()) return;
    if (!old_epoch_) old_epoch_ = response.label.epoch;
    std::array<std::uint64_t, kItemStream + 1> positions{};
    for (const auto& [stream, seq] : response.label.positions)
      positions.at(std::stoul(stream)) = seq;
    const std::size_t step_count =
        catalog.schema.labels.size() - ItemModel::kFixedLabelCount + positions[kItemStream];
    bool is_complete = !is_generating_ && step_count == item_rows_.size();
    std::vector<CommutativeEvent> events;
    for (std::size_t stream = 0; stream < kItemStream; ++stream) {
      std::copy_n(streams_[stream].events.begin(), positions[stream], std::back_inserter(events));
      is_complete &= positions[stream] == streams_[stream].events.size();
    }
    const RowSet card_rows = compute_card_rows(events);
    is_complete &= check_result(response.results[0], card_rows);
    is_complete &= check_result(response.results[1], card_rows);
    is_complete &= check_result(response.results[2], item_rows_.at(step_count - 1));
    has_read_all_events_ |= is_complete;
    coverage_["split_nodes"] += catalog.has_suppressions ? catalog.split_nodes.size() : 0;
    coverage_["promotions"] += catalog.promoted_property ? 1 : 0;
  }

  // Returns false if the statement failed.
  bool check_result(const Result<StatementResult>& result, const RowSet& expected) {
    if (!result) {
      if (result.get_error().code != ErrorCode::kSnapshotExpired) check_error(result.get_error());
      return false;
    }
    RowSet actual;
    for (std::size_t index = 0; index < result->get_row_count(); ++index) {
      std::string json;
      JsonWriter writer(json);
      write_value_json(writer, result->get_row(index)[0], {});
      actual.insert(json);
    }
    coverage_["rows"] += actual.size();
    std::vector<std::string> difference;
    std::ranges::set_symmetric_difference(actual, expected, std::back_inserter(difference));
    if (!difference.empty()) {
      history_.report_violation(
          ViolationKind::kWrongAnswer,
          fmt::format("{} rows instead of {}; these differ: {}", actual.size(), expected.size(),
                      fmt::join(difference, " ")));
    }
    return true;
  }

  Simulator simulator_;
  Coverage& coverage_;
  Random& random_ = simulator_.random;
  History history_{0, {}};  // Only collects violations.
  SimulatedCluster cluster_{
      simulator_, history_, {.storage_count = 4, .partition_count = 3}, draw_settings(random_)};
  Workload idle_workload_{simulator_, cluster_, history_};
  FaultInjector faults_{simulator_, cluster_, idle_workload_};
  std::array<Stream, kItemStream + 1> streams_;
  ItemModel items_;
  std::vector<RowSet> item_rows_;      // After each step.
  std::optional<Schema> step_schema_;  // Absent if the last step is an event.
  std::size_t acknowledged_step_count_ = 0;
  std::optional<Epoch> old_epoch_;
  bool is_generating_ = true;
  bool has_read_all_events_ = false;
};

TEST(SchemaChangeTest, AnswersDependOnlyOnTheSetOfEventsAndTheSchemaHistory) {
  spdlog::set_level(spdlog::level::off);
  const char* count_text = std::getenv("SCHEMA_TEST_SEEDS");
  Coverage coverage;
  for (std::uint64_t seed = 0; seed < (count_text != nullptr ? std::stoull(count_text) : 12);
       ++seed)
    EXPECT_EQ(SchemaScenario(seed, coverage).run_phases(), "") << "seed " << seed;
  EXPECT_GT(coverage["rows"], 10'000U);
  EXPECT_GT(coverage["split_nodes"], 0U);
  EXPECT_GT(coverage["promotions"], 0U);
}

}  // namespace
}  // namespace epochgraph::simulation
