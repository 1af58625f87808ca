// Checkouts, reconnecting readers and a relayed gateway under long outages, while one clock is
// wrong or epoch time stays apart from all clocks. Each reply's time and expired edges are checked
// against the true time, and each payment must be applied exactly once.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "gateway/query/session.h"
#include "model/schema_json.h"
#include "tests/simulation/fault_injector.h"

namespace epochgraph::simulation {
namespace {

enum class ClockCondition : std::uint8_t {
  kRightClocks,
  kOneSlowClock,
  kOneFastClock,
  kAfterPowerCut,       // Epoch time is hours behind the clocks.
  kCorrectedStep,       // The sequencers' clocks were ahead, and the clients' were right.
  kSharedStep,          // The clients' clocks were ahead too.
  kCreatedAheadOfTime,  // Epoch time is hours ahead of the clocks.
  kCount,
};

constexpr std::int64_t kShortTtlMs = 20'000;
constexpr std::int64_t kLongTtlMs = 40'000;
// Covers the skew that counts as healthy, and the interval between two epochs.
constexpr std::int64_t kTimeToleranceMs = 2500;
constexpr Duration kReadTimeout = 3s;
constexpr Duration kMaxRepeatDelay = 150s;
constexpr Duration kRecoveryTimeout = 10s;
constexpr int kOutageCount = 4;
// The payments of the last minute or two, so that a reply stays small.
constexpr std::int64_t kReadPaymentCount = 200;
constexpr std::string_view kTimeQuery = "RETURN timestamp()";
constexpr std::string_view kPaymentQuery =
    "MATCH (p:Payment) WHERE p.id >= $first OR p.total <> 1 "
    "RETURN p.id, p.total, COUNT { (p)<-[:PAID]-() }";

std::uint64_t get_seed_count() {
  const char* text = std::getenv("CLOCK_SEED_COUNT");
  return text == nullptr ? 2 * static_cast<std::uint64_t>(ClockCondition::kCount)
                         : std::stoull(text);
}

// `ttl_ms` is 0 for no TTL.
ExtendSchema make_schema_command(std::int64_t ttl_ms) {
  const std::string ttl =
      fmt::format(R"(, "ttl": {{"property": "at", "duration": "PT{}S"}})", ttl_ms / 1000);
  return {get_or_throw(parse_schema_json(fmt::format(
              R"({{"nodes": {{"Card": {{"id": "int"}},
                     "Payment": {{"id": "int", "props": {{"total": "int"}},
                                  "merge": {{"total": "sum"}}}}}},
                   "edges": {{"PAID": {{"endpoints": [["Card", "Payment"]],
                                        "props": {{"at": "timestamp"}}{}}}}}}})",
              ttl_ms == 0 ? "" : ttl))),
          SchemaConsent::kDataLoss};
}

class ClockConditionSimulation : public testing::TestWithParam<std::uint64_t> {
 protected:
  struct Payment {
    TimestampMs request_time = 0;
    TimestampMs true_time = 0;
    std::optional<Epoch> acknowledged_epoch;
    // The oldest epoch at which a reply had the payment without its edge.
    std::optional<Epoch> expired_epoch;
    bool is_refused = false;
  };

  ClockConditionSimulation() {
    if (std::getenv("CLOCK_SEED_LOG") == nullptr) spdlog::set_level(spdlog::level::off);
  }

  TimestampMs get_true_time() {
    return SimulatedLoop::kStartWallTime + simulator.scheduler.get_elapsed_time() / 1ms;
  }
  bool run_until(absl::FunctionRef<bool()> is_done, Duration timeout) {
    return simulator.scheduler.run_until([&] { return HasFailure() || is_done(); }, timeout);
  }
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }
  void set_clock_error(std::span<const ServerId> ids, Duration error) {
    for (const ServerId id : ids) simulator.get_server(id).conditions.wall_clock_offset = error;
  }
  void power_off_host(ServerId id) {
    simulator.get_server(id).cut_power();
    // The simulator has one boot id, so the file would account for the downtime.
    std::ignore = simulator.get_server(id).disk.remove_file("/data/sequencer/clock");
  }
  void start_stopped_servers() {
    for (const ServerDescriptor& server : cluster.get_topology().servers) {
      if (!cluster.is_running(server.id)) cluster.restart_server(server.id);
    }
  }

  // An edge that follows the clocks is refused if it would expire before they reach epoch time.
  bool has_ttl() const { return condition != ClockCondition::kCreatedAheadOfTime; }

  void put_schema(std::int64_t ttl_ms) {
    cluster.call_gateway(random.draw_element(gateways), [=, this](Gateway& gateway) {
      gateway.submit_command(make_schema_command(has_ttl() ? ttl_ms : 0), 1s,
                             [this](const Result<Epoch>& epoch) { has_schema |= epoch.is_ok(); });
    });
  }

  void change_ttls() {
    put_schema(random.draw_bool() ? kShortTtlMs : kLongTtlMs);
    simulator.scheduler.schedule_task(random.draw_duration(0s, 20s), [this] { change_ttls(); });
  }

  void generate_payments() {
    if (!is_generating) return;
    const std::size_t index = payments.size();
    payments.push_back({get_true_time() + client_clock_error / 1ms, get_true_time()});
    retry_until_answered(index);
    simulator.scheduler.schedule_task(random.draw_duration(0s, kMaxRepeatDelay),
                                      [this, index] { send_checkout(index); });
    simulator.scheduler.schedule_task(random.draw_duration(0ms, 800ms),
                                      [this] { generate_payments(); });
  }

  void retry_until_answered(std::size_t index) {
    const Payment& payment = payments[index];
    if (payment.acknowledged_epoch || payment.is_refused ||
        get_true_time() - payment.true_time > kRequestTimeToleranceMs) {
      return;
    }
    send_checkout(index);
    simulator.scheduler.schedule_task(2s, [this, index] { retry_until_answered(index); });
  }

  void send_checkout(std::size_t index) {
    const TimestampMs time = payments[index].request_time;
    const std::string events =
        fmt::format(R"([{{"op":"upsert_edge","type":"PAID","from":{{"label":"Card","id":1}},)"
                    R"("to":{{"label":"Payment","id":{0}}},"props":{{"at":{1}}}}},)"
                    R"({{"op":"upsert_node","label":"Payment","id":{0},"props":{{"total":1}}}}])",
                    index, time);
    send_request(
        random.draw_element(gateways),
        {.options = {.timeout = 2s}, .events = RequestEvents{events, std::to_string(index), time}},
        [this, index](const Result<QueryResponse>& reply) {
          if (!reply) return check_checkout_error(index, reply.get_error());
          payments[index].acknowledged_epoch = reply->label.epoch;
          if (reply->results[1]) {
            last_acknowledged_time = std::max(last_acknowledged_time, payments[index].true_time);
          }
          read_on_new_connection(reply->label.epoch);
        });
  }

  void check_checkout_error(std::size_t index, const Error& error) {
    if (is_retryable(error.code)) return;
    Payment& payment = payments[index];
    payment.is_refused = true;
    EXPECT_EQ(error.code, ErrorCode::kInvalidRequest) << error.message;
    // The leader learns of a step a moment after the client.
    const TimestampMs client_time = get_true_time() + client_clock_error / 1ms;
    if (client_clock_error != Duration() && get_true_time() - step_time < 300) return;
    EXPECT_GT(std::abs(client_time - payment.request_time),
              kRequestTimeToleranceMs - kTimeToleranceMs)
        << "payment " << index << ": " << error.message;
  }

  void read_on_new_connection(Epoch acknowledged_epoch) {
    // Without a leader, a gateway answers from the epochs that it knows.
    if (!is_leader_reachable) return;
    const SessionPtr session = QueryFrontend::create_session();
    session->require_synchronization();
    send_request(gateways[0], {.options = {.timeout = kReadTimeout}, .session = session},
                 [=, this](const Result<QueryResponse>& reply) {
                   if (!reply || !is_leader_reachable) return;
                   ++reconnection_count;
                   EXPECT_GE(reply->label.epoch, acknowledged_epoch);
                 });
  }

  void generate_reads() {
    QueryRequest request{.options = {.timeout = kReadTimeout}};
    if (random.draw_bool()) request.options.max_staleness = random.draw_integer(0, 2) * 500ms;
    send_request(random.draw_element(gateways), std::move(request), [](const auto&) {});
    simulator.scheduler.schedule_task(random.draw_duration(0ms, 600ms),
                                      [this] { generate_reads(); });
  }

  void send_request(ServerId gateway, QueryRequest request,
                    std::function<void(const Result<QueryResponse>&)> handler) {
    const Value first = Value::make_int(std::ssize(payments) - kReadPaymentCount);
    request.statements = {{kTimeQuery}, {kPaymentQuery, Value::make_map({{"first", first}})}};
    request.is_label_always_reported = true;
    auto check_reply = [=, this, send_time = get_true_time()](const Result<QueryResponse>& reply) {
      if (reply) check_time(*reply, send_time);
      if (reply && reply->results[1]) check_payments(reply->label, *reply->results[1]);
      handler(reply);
    };
    cluster.call_worker(gateway, random.draw_index(4),
                        [request = std::move(request), check_reply](auto& frontend) mutable {
                          frontend.execute_queries(std::move(request), std::move(check_reply));
                        });
  }

  void check_time(const QueryResponse& response, TimestampMs send_time) {
    const SnapshotLabel& label = response.label;
    if (send_time - label.age_ms < checked_time) return;
    const Result<StatementResult>& result = response.results[0];
    if (condition == ClockCondition::kCreatedAheadOfTime) {
      EXPECT_FALSE(result);
      return;
    }
    // An epoch that is old because of an outage may lack a time.
    if (!result && label.age_ms > 0) return;
    ASSERT_TRUE(result) << result.get_error().message;
    const TimestampMs time = result->values.at(0).get_int();
    EXPECT_EQ(time, label.get_read_time());
    EXPECT_LT(send_time - label.age_ms - time, kTimeToleranceMs) << "epoch " << label.epoch.value;
    EXPECT_LT(time - get_true_time(), kTimeToleranceMs) << "epoch " << label.epoch.value;
  }

  void check_payments(const SnapshotLabel& label, const QueryResult& result) {
    const std::optional<TtlDefinition>& ttl = label.catalog->schema.edge_types.at(0).ttl;
    for (std::size_t offset = 0; offset < result.values.size(); offset += 3) {
      const std::int64_t index = result.values[offset].get_int();
      ASSERT_EQ(result.values[offset + 1].get_int(), 1) << "the total of payment " << index;
      Payment& payment = payments.at(index);
      const std::int64_t age_ms = label.get_read_time() - payment.request_time;
      if (result.values[offset + 2].get_int() == 1) {
        ASSERT_TRUE(!ttl || age_ms < ttl->duration_ms) << "payment " << index << " has expired";
        ASSERT_LE(label.epoch, payment.expired_epoch.value_or(label.epoch))
            << "payment " << index << " has returned";
        continue;
      }
      ASSERT_TRUE(ttl && age_ms >= kShortTtlMs) << "payment " << index << " has expired early";
      // A correction of the clocks brings back the edges that they have hidden.
      if (label.get_read_time() < get_true_time() + kTimeToleranceMs)
        payment.expired_epoch = std::min(label.epoch, payment.expired_epoch.value_or(label.epoch));
    }
  }

  void establish_condition() {
    const std::array wrong_member{random.draw_element(sequencers)};
    const Duration error =
        random.draw_bool() ? random.draw_duration(5s, 60s) : random.draw_duration(2min, 6h);
    switch (condition) {
      case ClockCondition::kOneSlowClock:
      case ClockCondition::kOneFastClock:
        set_clock_error(wrong_member, condition == ClockCondition::kOneSlowClock ? -error : error);
        return run_for(35s);
      case ClockCondition::kAfterPowerCut:
        is_leader_reachable = is_generating = false;
        for (const ServerDescriptor& server : cluster.get_topology().servers)
          power_off_host(server.id);
        run_for(random.draw_duration(65s, 6h));
        start_stopped_servers();
        is_generating = true;
        return generate_payments();
      case ClockCondition::kCorrectedStep:
      case ClockCondition::kSharedStep:
        checked_time = kMaxTimestampMs;
        for (const Duration offset : {error, Duration()}) {
          step_time = get_true_time();
          set_clock_error(sequencers, offset);
          if (condition == ClockCondition::kSharedStep) client_clock_error = offset;
          run_for(offset == Duration() ? 3s : random.draw_duration(35s, 100s));
        }
        checked_time = get_true_time();
        return;
      default:
        return;
    }
  }

  // Gives some sequencers a fault of their own, and ends each at its own time.
  void run_long_outage() {
    std::vector<std::pair<ServerId, Duration>> ends;
    const Duration duration = random.draw_duration(2s, 80s);
    for (const ServerId id : sequencers) {
      if (random.draw_bool(0.3)) continue;
      const std::int64_t kind = random.draw_integer(0, 2);
      if (kind == 0) cluster.pause_server(id);
      if (kind == 1) simulator.get_server(id).kill_process();
      if (kind == 2) power_off_host(id);
      ends.emplace_back(id, random.draw_bool(0.6) ? duration : random.draw_duration(0s, 100s));
      run_for(random.draw_duration(0ms, 400ms));
    }
    std::ranges::sort(ends, {}, &std::pair<ServerId, Duration>::second);
    Duration elapsed{};
    for (const auto& [id, end] : ends) {
      run_for(end - std::exchange(elapsed, end));
      cluster.is_running(id) ? cluster.resume_server(id) : cluster.restart_server(id);
    }
  }

  void run_short_faults() {
    faults.start_selected_faults(std::array<std::string, 4>{
        "kill_server", "pause_server", "pause_partition", "block_leader_links"});
    run_for(8s);
    faults.stop_faults();
  }

  void expect_scoring() {
    const TimestampMs start_time = get_true_time();
    EXPECT_TRUE(run_until([&] { return last_acknowledged_time > start_time; }, kRecoveryTimeout));
  }

  void run_with_relay() {
    run_for(3s);
    for (const ServerId leader : cluster.get_leaders()) {
      simulator.network.block_link(gateways[0], leader);
      simulator.network.block_link(leader, gateways[0]);
    }
    run_for(2s);
    is_leader_reachable = true;
    run_for(6s);
    is_leader_reachable = false;
    simulator.network.unblock_links();
  }

  const ClockCondition condition{
      static_cast<std::uint8_t>(GetParam() % static_cast<std::uint64_t>(ClockCondition::kCount))};
  Simulator simulator{GetParam()};
  Random& random = simulator.random;
  History history{1, 60s};
  SimulatedCluster cluster{simulator,
                           history,
                           {.sequencer_count = random.draw_bool(0.8) ? 3U : 5U},
                           {.max_worker_count = 2}};
  const std::vector<ServerId> gateways = cluster.get_gateway_ids();
  const std::vector<ServerId> sequencers = cluster.get_topology().get_sequencers();
  Workload workload{simulator, cluster, history};
  FaultInjector faults{simulator, cluster, workload};
  bool has_schema = false;
  bool is_generating = true;
  bool is_leader_reachable = false;
  Duration client_clock_error{};
  TimestampMs step_time = 0;     // The true time of the last step of all clocks.
  TimestampMs checked_time = 0;  // Older replies may have been read while most clocks were wrong.
  TimestampMs last_acknowledged_time = 0;  // The greatest `true_time` of an acknowledged payment.
  std::vector<Payment> payments;
  int reconnection_count = 0;
};

TEST_P(ClockConditionSimulation, ScoresExactlyOnceAtTheTrueTime) {
  if (!has_ttl()) set_clock_error(sequencers, random.draw_duration(10min, 6h));
  for (int attempt = 0; attempt < 10 && !has_schema; ++attempt, run_for(1s))
    put_schema(kShortTtlMs);
  ASSERT_TRUE(has_schema);
  if (!has_ttl()) {
    set_clock_error(sequencers, {});
    run_for(35s);
    checked_time = get_true_time();
  }
  generate_payments();
  run_for(5s);
  establish_condition();
  generate_reads();
  change_ttls();
  for (int count = 0; count <= kOutageCount && !HasFailure(); ++count) {
    if (count > 0) random.draw_bool(0.8) ? run_long_outage() : run_short_faults();
    expect_scoring();
    run_with_relay();
  }
  EXPECT_GT(reconnection_count, 0);
  cluster.check_stopped_servers();
  EXPECT_FALSE(history.get_violation()) << history.get_violation()->description;
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClockConditionSimulation,
                         testing::Range<std::uint64_t>(0, get_seed_count()));

}  // namespace
}  // namespace epochgraph::simulation
