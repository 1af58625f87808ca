// Scorers that send their events with their queries, retry on any gateway, and repeat requests long
// after their acknowledgement, while faults are injected and their query set is replaced.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <map>

#include "gateway/scorer/query_set_checks.h"
#include "gateway/view/epoch_timeline.h"
#include "model/schema_json.h"
#include "tests/simulation/fault_injector.h"

namespace epochgraph::simulation {
namespace {

constexpr std::string_view kSchemaJson = R"({"nodes": {"Card": {"id": "int"},
  "Payment": {"id": "int", "props": {"is_forged": "bool"}}},
  "edges": {"PAID": {"endpoints": [["Card", "Payment"]]}}})";
constexpr std::int64_t kEventsPerRequest = 2;
constexpr Duration kFaultPhase = 8s;
// Beyond the time for which the log remembers any id.
constexpr Duration kMaxRepeatDelay = 65s;
constexpr Duration kRecoveryTimeout = 30s;

enum FeatureIndex : std::uint8_t { kVersion, kOwnCount, kNodeCount, kEdgeCount, kForgedCount };

QuerySet make_query_set(std::int64_t version) {
  return {{{"version", fmt::format("RETURN {}", version)},
           {"own", "MATCH (:Card)-[:PAID]->(:Payment {id: $payment}) RETURN count(*)"},
           {"nodes", "MATCH (p:Payment) RETURN count(p.is_forged)"},
           {"edges", "MATCH (:Card)-[r:PAID]->() RETURN count(r)"},
           {"forged", "MATCH (p:Payment) WHERE p.is_forged RETURN count(p)"}}};
}

std::string format_events(std::size_t payment, bool is_forged) {
  return fmt::format(
      R"([{{"op":"upsert_edge","type":"PAID","from":{{"label":"Card","id":{}}},)"
      R"("to":{{"label":"Payment","id":{}}}}},)"
      R"({{"op":"upsert_node","label":"Payment","id":{},"props":{{"is_forged":{}}}}}])",
      payment % 7, payment, payment, is_forged);
}

class CheckoutSimulation : public testing::TestWithParam<std::uint64_t> {
 protected:
  struct Checkout {
    TimestampMs request_time = 0;
    std::optional<std::uint64_t> position;  // Once it is acknowledged.
    bool is_expired = false;                // Its request_time was refused.
  };

  CheckoutSimulation() { spdlog::default_logger()->set_level(spdlog::level::off); }

  static ClusterSettings draw_cluster_settings(Random& random) {
    ClusterSettings settings = draw_settings(random);
    settings.link_bytes_per_second = 0;
    return settings;
  }
  ServerId draw_gateway() { return random.draw_element(cluster.get_gateway_ids()); }
  bool run_until(absl::FunctionRef<bool()> condition, Duration timeout) {
    return simulator.scheduler.run_until([&] { return HasFailure() || condition(); }, timeout);
  }

  void put_schema() {
    cluster.call_gateway(draw_gateway(), [this](Gateway& gateway) {
      gateway.submit_command(ExtendSchema{get_or_throw(parse_schema_json(kSchemaJson))}, 1s,
                             [this](const Result<Epoch>& epoch) { has_schema |= epoch.is_ok(); });
    });
  }

  // A version follows only an acknowledged one, and a failed PUT ends the changes: it could still
  // overwrite a later one.
  void replace_query_set(std::int64_t version) {
    cluster.call_gateway(draw_gateway(), [this, version](Gateway& gateway) {
      put_query_set(gateway, "checkout", make_query_set(version), {2s},
                    [this, version](const Result<Epoch>& epoch) {
                      if (!epoch) return;
                      version_by_epoch[*epoch] = version;
                      simulator.scheduler.schedule_task(random.draw_duration(0ms, 300ms),
                                                        [=, this] {
                                                          if (is_generating)
                                                            replace_query_set(version + 1);
                                                        });
                    });
    });
  }

  void generate_checkouts() {
    if (!is_generating) return;
    for (std::int64_t count = random.draw_integer(1, 3); count > 0; --count) begin_checkout();
    simulator.scheduler.schedule_task(random.draw_duration(0ms, 200ms),
                                      [this] { generate_checkouts(); });
  }

  void begin_checkout() {
    const Gateway* gateway = cluster.find_gateway(draw_gateway());
    if (gateway == nullptr || !gateway->get_timeline().has_history()) return;
    const TimestampMs clock_error_ms =
        is_generating && random.draw_bool(0.2) ? random.draw_integer(-29'000, 29'000) : 0;
    const std::size_t index = checkouts.size();
    checkouts.push_back({gateway->get_timeline().get_newest_entry().timestamp + clock_error_ms});
    retry_until_answered(index);
    // Concurrent with the first attempt, during the faults, and around the expiry of the id.
    for (const Duration max_delay : {Duration(3ms), kFaultPhase, kMaxRepeatDelay}) {
      if (!is_generating || random.draw_bool()) continue;
      simulator.scheduler.schedule_task(random.draw_duration(0ms, max_delay), [this, index] {
        send_checkout(index, checkouts[index].position && random.draw_bool(0.3));
      });
    }
  }

  void retry_until_answered(std::size_t index) {
    if (checkouts[index].position || checkouts[index].is_expired) return;
    send_checkout(index, false);
    simulator.scheduler.schedule_task(random.draw_duration(100ms, 1s),
                                      [this, index] { retry_until_answered(index); });
  }

  void send_checkout(std::size_t index, bool is_forged) {
    QueryRequest request{
        .options = {.timeout = random.draw_duration(20ms, 2s), .include_positions = true},
        .is_label_always_reported = true,
        .query_set_name = "checkout",
        .query_set_parameters =
            Value::make_map({{"payment", Value::make_int(static_cast<std::int64_t>(index))}}),
        .events = RequestEvents{format_events(index, is_forged), std::to_string(index),
                                checkouts[index].request_time}};
    if (random.draw_bool()) request.options.max_staleness = 2s;
    cluster.call_worker(
        draw_gateway(), random.draw_index(4),
        [this, index, is_forged, request = std::move(request)](QueryFrontend& frontend) mutable {
          frontend.execute_queries(std::move(request),
                                   [=, this](const Result<QueryResponse>& reply) {
                                     reply ? check_response(index, is_forged, *reply)
                                           : check_error(index, is_forged, reply.get_error());
                                   });
        });
  }

  void check_error(std::size_t index, bool is_forged, const Error& error) {
    if (error.code == ErrorCode::kInvalidRequest) {
      EXPECT_NE(error.message.find("from epoch time"), std::string::npos) << error.message;
      checkouts[index].is_expired = true;
      ++expired_count;
    } else if (error.code == ErrorCode::kSequenceConflict) {
      EXPECT_TRUE(is_forged) << error.message;
      ++conflict_count;
    } else {
      EXPECT_TRUE(is_retryable(error.code)) << error.message;
    }
  }

  void check_response(std::size_t index, bool is_forged, const QueryResponse& response) {
    ASSERT_FALSE(is_forged) << "request " << index << " was acknowledged with other events";
    ASSERT_TRUE(response.receipt);
    const std::uint64_t position = response.receipt->position;
    EXPECT_EQ(checkouts[index].position.value_or(position), position) << "request " << index;
    checkouts[index].position = position;
    EXPECT_EQ(index_by_position.emplace(position, index).first->second, index);
    repeated_count += response.receipt->skipped_count > 0 ? 1 : 0;
    EXPECT_TRUE(response.label.is_closed);
    ASSERT_EQ(response.label.positions.size(), 1U);
    const auto event_count = static_cast<std::int64_t>(response.label.positions[0].seq);
    EXPECT_GE(response.label.positions[0].seq, position);

    const auto expect_value = [&](FeatureIndex feature, std::int64_t expected) {
      if (const Result<StatementResult>& result = response.results[feature]) {
        EXPECT_EQ(result->values.at(0).get_int(), expected) << "feature " << int{feature};
      }
    };
    expect_value(kOwnCount, 1);
    // A request that was applied twice, or in part, breaks these equalities.
    expect_value(kNodeCount, event_count / kEventsPerRequest);
    expect_value(kEdgeCount, event_count / kEventsPerRequest);
    expect_value(kForgedCount, 0);
    const auto next_version = version_by_epoch.upper_bound(response.label.epoch);
    if (response.results[kVersion] && next_version != version_by_epoch.begin()) {
      EXPECT_GE(response.results[kVersion]->values.at(0).get_int(),
                std::prev(next_version)->second);
    }
    if (std::ranges::all_of(response.results, [](const auto& result) { return result.is_ok(); }))
      last_verified_position = response.label.positions[0].seq;
  }

  Simulator simulator{GetParam()};
  Random& random = simulator.random;
  History history{1, 60s};
  SimulatedCluster cluster{simulator, history, {}, draw_cluster_settings(random)};
  Workload workload{simulator, cluster, history};
  FaultInjector faults{simulator, cluster, workload};
  bool has_schema = false;
  bool is_generating = true;
  std::vector<Checkout> checkouts;
  std::map<std::uint64_t, std::size_t> index_by_position;
  std::map<Epoch, std::int64_t> version_by_epoch;
  std::uint64_t last_verified_position = 0;
  int repeated_count = 0;
  int conflict_count = 0;
  int expired_count = 0;
};

TEST_P(CheckoutSimulation, AppliesEachRequestExactlyOnce) {
  for (int attempt = 0; attempt < 30 && version_by_epoch.empty(); ++attempt) {
    has_schema ? replace_query_set(1) : put_schema();
    run_until([&] { return !version_by_epoch.empty(); }, has_schema ? 3s : 1s);
  }
  ASSERT_FALSE(version_by_epoch.empty());
  generate_checkouts();
  run_until([] { return false; }, 1s);
  faults.start_faults(GetParam() % 2 == 0 ? "cut_all_power" : "kill_server");
  run_until([] { return false; }, kFaultPhase);
  faults.stop_faults();
  run_until([] { return false; }, 2s);
  is_generating = false;
  run_until([] { return false; }, kMaxRepeatDelay);

  // No acknowledged request is lost, and new ones are served.
  const auto is_last_verified = [&] {
    return checkouts.back().position && last_verified_position >= index_by_position.rbegin()->first;
  };
  for (Duration waited{}; waited < kRecoveryTimeout; waited += 1s) {
    begin_checkout();
    if (run_until(is_last_verified, 1s)) break;
  }
  EXPECT_TRUE(is_last_verified());
  for (const Checkout& checkout : checkouts) EXPECT_TRUE(checkout.position || checkout.is_expired);
  cluster.check_stopped_servers();
  EXPECT_FALSE(history.get_violation()) << history.get_violation()->description;
  EXPECT_GT(repeated_count, 0);
  EXPECT_GT(conflict_count, 0);
  EXPECT_GT(expired_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CheckoutSimulation, testing::Range<std::uint64_t>(0, 16));

}  // namespace
}  // namespace epochgraph::simulation
