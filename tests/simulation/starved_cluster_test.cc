// One ordered stream on separate hosts that a hypervisor stalls, as in the run at full size
// (journal/design/stream-on-starved-hosts.md). The simulation has no CPU time.
#include <cmath>
#include <deque>
#include <numbers>

#include "gateway/view/cluster_follower.h"
#include "model/schema_json.h"
#include "tests/simulation/cluster_test_fixture.h"

namespace epochgraph::simulation {
namespace {

std::int64_t read_variable(const char* name, std::int64_t default_value) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::stoll(value) : default_value;
}

class StarvedClusterTest : public ClusterTestFixture {
 protected:
  // The benchmark's producer.
  static constexpr Duration kBatchInterval = 2ms;
  static constexpr std::size_t kMaxPendingBatchCount = 128;
  static constexpr std::int64_t kMaxBatchBytes = 185'000;

  StarvedClusterTest()
      : ClusterTestFixture(
            {.sequencer_count = 6, .gateway_count = 0, .storage_count = 180, .partition_count = 60},
            {.has_colocated_gateways = true, .has_separate_hosts = true}) {
    simulator.network.conditions = {.min_latency = 500us, .max_latency = 1500us};
    for (const ServerDescriptor& server : cluster.get_topology().servers) {
      MachineConditions& conditions = simulator.get_server(server.id).conditions;
      conditions.min_disk_latency = 1ms;
      conditions.max_disk_latency = 4ms;
      if (server.is_sequencer) simulator.network.set_bandwidth(server.id, 250'000'000);
    }
    run_for(2s);
    submit_command(
        ExtendSchema{*parse_schema_json(make_schema_json({}, std::array{SchemaVersion()}))});
    run_for(500ms);
  }

  Duration get_time() const { return simulator.scheduler.get_elapsed_time(); }
  static double draw_fraction(Random& random) {
    return static_cast<double>(random.draw_integer(1, 1'000'000)) / 1e6;
  }

  // The stalls are log-normal with a median of 4 ms, and take `share` of the time.
  void schedule_stall(ServerId server, double share, Random& random) {
    constexpr double kSigma = 1.2;
    const double normal = std::sqrt(-2 * std::log(draw_fraction(random))) *
                          std::cos(2 * std::numbers::pi * draw_fraction(random));
    const auto duration =
        std::chrono::duration_cast<Duration>(4ms * std::min(std::exp(kSigma * normal), 100.0));
    const auto gap =
        std::chrono::duration_cast<Duration>(4ms * std::exp(kSigma * kSigma / 2) * (1 - share) /
                                             share * -std::log(draw_fraction(random)));
    simulator.scheduler.schedule_task(gap, [=, this, &random] {
      cluster.pause_server(server);
      simulator.scheduler.schedule_task(duration, [=, this, &random] {
        cluster.resume_server(server);
        schedule_stall(server, share, random);
      });
    });
  }

  // The hosts lose as many of four cores as in that run, and a message needs two of them.
  void start_stalls(std::uint64_t seed) {
    const auto add_server = [&](ServerId server, double core_count) {
      schedule_stall(server, 1 - std::pow(1 - core_count / 4, 2),
                     generators.emplace_back(seed * 1000 + server.value));
    };
    std::vector<ServerId> members = sequencers;
    std::ranges::rotate(members, std::ranges::find(members, cluster.get_leaders().at(0)));
    const std::array core_counts{0.17, 0.42, 0.30, 1.09, 0.60, 2.03};
    for (std::size_t index = 0; index < members.size(); ++index)
      add_server(members[index], core_counts.at(index));
    Random random(seed);
    for (const ServerId server : gateways) {
      const double rank = server == gateways[0] ? 0 : draw_fraction(random);
      add_server(server, rank < 0.5 ? 0.30 : rank < 0.9 ? 0.86 : 1.75);
    }
  }

  // Every partition applies the delete. The upsert has the size of the batch.
  void send_batch(ServerId gateway, std::int64_t byte_count) {
    std::string body =
        format_event_line({.is_delete = true, .key = {ElementKind::kAccount, 0}}, ++last_seq);
    const auto account = static_cast<std::int64_t>(1 + last_seq % 997);
    body += format_event_line({false, {ElementKind::kAccount, account}, {{kNoteIndex, byte_count}}},
                              ++last_seq);
    pending_seqs.push_back(last_seq);
    cluster.call_gateway(gateway, [this, body = std::move(body)](Gateway& role) {
      role.ingest_events(
          {"s", body, IngestWait::kAcknowledged, 60s},
          [this](const Result<StreamProgress>& progress) {
            ASSERT_TRUE(progress) << progress.get_error().message;
            while (!pending_seqs.empty() && pending_seqs.front() <= progress->acknowledged_seq)
              pending_seqs.pop_front();
          });
    });
  }

  // Sends to the first `gateway_count` gateways in turn. Returns the staleness at the first one for
  // each millisecond, ascending.
  std::vector<Duration> measure_staleness(std::int64_t bytes_per_second, std::size_t gateway_count,
                                          Duration duration) {
    std::vector<Duration> samples;
    std::vector<Duration> covered_times{get_time()};  // By the number of batches.
    for (const Duration end_time = get_time() + duration; get_time() < end_time; run_for(1ms)) {
      const Duration backlog = std::min(get_time() - covered_times.back(),
                                        Duration(1s) * kMaxBatchBytes / bytes_per_second);
      if (samples.size() % (kBatchInterval / 1ms) == 0 && backlog > 0s &&
          pending_seqs.size() < kMaxPendingBatchCount) {
        send_batch(gateways[covered_times.size() % gateway_count], bytes_per_second * backlog / 1s);
        covered_times.push_back(covered_times.back() + backlog);
      }
      const EpochTimeline& timeline = get_gateway().get_follower().get_timeline();
      const std::uint64_t position = timeline.get_position("s", timeline.get_closed_epoch());
      samples.push_back(get_time() - covered_times.at(position / 2));
    }
    std::ranges::sort(samples);
    return samples;
  }

  // The leader's mean of each stage, in ms.
  std::string describe_stages(ServerId leader) {
    MetricSamples samples;
    cluster.get_sequencer(leader).collect_metrics(samples);
    const auto find_value = [&](const std::string& name) {
      return std::ranges::find(samples, name, &MetricSample::name)->value;
    };
    std::string description;
    for (const std::string stage : {"hold", "seal", "commit", "close"}) {
      const std::string name = "sequencer_" + stage + "_seconds";
      description += fmt::format(" {}={:.1f}", stage,
                                 1000 * find_value(name + "_sum") / find_value(name + "_count"));
    }
    return description;
  }

  std::deque<Random> generators;
  std::deque<std::uint64_t> pending_seqs;
  std::uint64_t last_seq = 0;
};

// A measurement, which takes two minutes and 5 GB.
TEST_F(StarvedClusterTest, DISABLED_PrintsStaleness) {
  const Duration duration = read_variable("SECONDS_OF_LOAD", 30) * 1s;
  const ServerId leader = cluster.get_leaders().at(0);
  start_stalls(read_variable("SEED", 1));
  std::map<MessageType, std::int64_t> counts;
  std::int64_t message_count = 0;
  simulator.network.message_filter = [&](ServerId sender, ServerId receiver, MessageType type,
                                         std::string_view) {
    if (sender == leader || receiver == leader) ++counts[type], ++message_count;
    return true;
  };
  const std::vector<Duration> samples = measure_staleness(
      37 * read_variable("EVENT_RATE", 250'000), read_variable("GATEWAY_COUNT", 180), duration);
  simulator.network.message_filter = nullptr;
  for (const auto& [type, count] : counts) {
    if (count > 300 * (duration / 1s))
      fmt::print("{}={} ", get_message_name(type), count / (duration / 1s));
  }
  fmt::print("\nstaleness p50={} p90={} p99={}{} leader_messages={} elections={}\n",
             samples[samples.size() / 2] / 1ms, samples[samples.size() * 9 / 10] / 1ms,
             samples[samples.size() * 99 / 100] / 1ms, describe_stages(leader),
             message_count / (duration / 1s),
             get_gateway().get_follower().get_leader_generation() - 1);
}

}  // namespace
}  // namespace epochgraph::simulation
