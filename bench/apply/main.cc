// Measures the write path of one storage server on the payments graph: the CPU time of each kind of
// event, of maintenance and of scrubbing, and the memory. Time is simulated, at 250,000 events/s.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <sstream>

#include "bench/apply/simulated_server.h"
#include "bench/driver/clock.h"
#include "bench/payments/event_generator.h"
#include "bench/payments/profile_options.h"
#include "bench/payments/record_encoder.h"
#include "model/event_parser.h"
#include "model/schema_json.h"

namespace epochgraph::bench {
namespace {

constexpr TimestampMs kLoadEndTime = 1'800'000'000'000;
constexpr TimestampMs kEpochIntervalMs = 10;
constexpr std::uint64_t kEpochsPerSecond = 1000 / kEpochIntervalMs;
constexpr std::uint32_t kStreamEventsPerEpoch = 250'000 / kEpochsPerSecond;
constexpr std::uint64_t kLoadEventsPerEpoch = 40'000;

struct Options {
  Profile profile;
  double scale = 0.25;
  std::uint32_t partition_count = 60;
  std::uint32_t servers_per_zone = 2;
  std::uint64_t second_count = 15;
  std::uint64_t retention_seconds = 60;
  std::vector<std::string> phases{"stream", "scrub", "indexed", "deletes"};
  std::filesystem::path cache_directory;
};

CatalogPtr create_catalog(const Options& options) {
  std::stringstream schema_json;
  schema_json << std::ifstream(options.profile.get_schema_path()).rdbuf();
  Catalog catalog;
  catalog.topology.partitions.resize(options.partition_count);
  return std::make_shared<const Catalog>(
      get_or_throw(apply_schema(catalog, get_or_throw(parse_schema_json(schema_json.str())))));
}

// Those of the server that has the largest merchant.
std::vector<PartitionId> select_partitions(const Options& options, const Catalog& catalog) {
  const NodeKey hub = catalog.make_key(*catalog.schema.find_label("Merchant"),
                                       Scalar::make_int(compute_integer_id(Element::kMerchant, 0)));
  std::vector<PartitionId> ids;
  for (std::uint32_t id = catalog.get_owner(hub).value % options.servers_per_zone;
       id < options.partition_count; id += options.servers_per_zone) {
    ids.emplace_back(id);
  }
  return ids;
}

double divide_nanoseconds(Duration duration, std::uint64_t count) {
  return convert_to_seconds(duration) * 1e9 / static_cast<double>(count);
}

class ApplyBenchmark {
 public:
  explicit ApplyBenchmark(const Options& options)
      : options_(options),
        shape_(options.scale, 1, options.profile),
        catalog_(create_catalog(options)),
        server_(catalog_, select_partitions(options, *catalog_),
                options.retention_seconds * kEpochsPerSecond) {}

  void run_benchmark() {
    prepare_graph();
    for (const std::string& phase : options_.phases) {
      if (phase == "stream") apply_stream();
      if (phase == "scrub") scrub_graph();
      if (phase == "indexed") update_indexed_values();
      if (phase == "deletes") delete_cards();
    }
  }

 private:
  // Empty without a cache.
  std::filesystem::path make_cache_path(std::string_view name) const {
    if (options_.cache_directory.empty()) return {};
    return options_.cache_directory /
           fmt::format("{}-{}-{}-{}-{}-{}", name,
                       std::filesystem::path(options_.profile.get_schema_path()).stem().string(),
                       options_.profile.flagged_account_count, options_.scale,
                       options_.partition_count, options_.servers_per_zone);
  }

  void prepare_graph() {
    const std::filesystem::path path = make_cache_path("graph");
    if (!std::filesystem::exists(path)) load_graph();
    if (path.empty()) return;
    if (!std::filesystem::exists(path)) server_.write_checkpoints(path);
    server_.load_checkpoints(path);
    print_memory("after loading the checkpoints");
  }

  void load_graph() {
    const RecordEncoder encoder(catalog_->schema);
    const std::uint64_t event_count = shape_.get_size().count_elements();
    std::string records;
    for (std::uint64_t index = 0; index < event_count;) {
      encoder.append_upsert(shape_.make_initial_event(index++, kLoadEndTime), records);
      if (index % kLoadEventsPerEpoch != 0 && index < event_count) continue;
      server_.apply_epoch(timestamp_, server_.encode_delivery(records));
      records.clear();
    }
    print_costs("load", event_count);
    print_memory("at the end of the load");
  }

  std::string encode_delivery(const std::vector<Event>& events) const {
    std::string lines;
    format_json_lines(events, 1, lines);
    return server_.encode_delivery(
        get_or_throw(parse_event_lines(lines, catalog_->schema)).records);
  }

  void apply_delivery(std::string_view delivery) {
    // A server has just received the records, so they are in its cache.
    received_bytes_ = delivery;
    server_.apply_epoch(timestamp_ += kEpochIntervalMs, received_bytes_);
  }

  void apply_stream() {
    const std::uint64_t epoch_count = options_.second_count * kEpochsPerSecond;
    const std::filesystem::path path = make_cache_path(fmt::format("stream-{}", epoch_count));
    std::vector<std::string> deliveries = read_strings(path);
    if (deliveries.empty()) {
      EventGenerator generator(shape_);
      std::vector<Event> events(kStreamEventsPerEpoch);
      for (std::uint64_t index = 0; index < epoch_count; ++index) {
        const TimestampMs time = kLoadEndTime + static_cast<TimestampMs>(index) * kEpochIntervalMs;
        for (Event& event : events) event = generator.generate_event(time, 0);
        path.empty() ? apply_delivery(encode_delivery(events))
                     : void(deliveries.push_back(encode_delivery(events)));
      }
      if (!path.empty()) write_strings(path, deliveries);
    }
    for (const std::string& delivery : std::exchange(deliveries, {})) apply_delivery(delivery);
    print_costs("stream", epoch_count * kStreamEventsPerEpoch);
    print_memory("at the end of the stream");
  }

  // Applies make_event(index) for a tenth of `node_count` nodes.
  template <typename EventFactory>
  void apply_node_events(std::string_view title, std::uint32_t node_count,
                         EventFactory make_event) {
    const std::uint32_t event_count = node_count / 10;
    std::vector<Event> events;
    for (std::uint32_t index = 0; index < event_count; ++index) {
      events.push_back(make_event(10 * index));
      if (events.size() == kStreamEventsPerEpoch || index + 1 == event_count)
        apply_delivery(encode_delivery(std::exchange(events, {})));
    }
    print_costs(title, event_count);
  }

  void update_indexed_values() {
    Random random(shape_.get_seed());
    apply_node_events("indexed updates", shape_.get_size().account_count, [&](std::uint32_t index) {
      return Event{.element = Element::kAccount,
                   .from = index,
                   .risk_score = random.draw_below(kRiskScoreDivisor)};
    });
  }

  void delete_cards() {
    apply_node_events("node deletes", shape_.get_size().card_count, [](std::uint32_t index) {
      return Event{.element = Element::kCard, .is_delete = true, .from = index};
    });
  }

  void scrub_graph() {
    const PartitionStatistics statistics = server_.get_statistics();
    const std::uint64_t element_count = statistics.node_count + statistics.half_edge_count;
    fmt::print("index verifier: {:.1f} ns per element\n",
               divide_nanoseconds(server_.verify_indexes(), element_count));
    fmt::print("graph hash: {:.1f} ns per element\n",
               divide_nanoseconds(server_.hash_graphs(), element_count));
    fmt::print("checkpoint: {:.1f} ns per element\n",
               divide_nanoseconds(server_.encode_checkpoints(), element_count));
  }

  void print_costs(std::string_view title, std::uint64_t event_count) {
    const auto [apply_time, maintenance_time] = server_.take_costs();
    const std::uint64_t total_count = server_.get_statistics().applied_record_count;
    const std::uint64_t record_count = total_count - std::exchange(record_count_, total_count);
    fmt::print(
        "{}: apply {:.0f} ns per event, {:.0f} ns per record; maintenance {:.0f} ns per event; "
        "digest {:016x}\n",
        title, divide_nanoseconds(apply_time, event_count),
        divide_nanoseconds(apply_time, record_count),
        divide_nanoseconds(maintenance_time, event_count), server_.get_digest());
    std::fflush(stdout);
  }

  void print_memory(std::string_view moment) {
    const PartitionStatistics statistics = server_.get_statistics();
    record_count_ = statistics.applied_record_count;
    const auto divide_by_edges = [&](std::uint64_t bytes) {
      return 2 * static_cast<double>(bytes) / static_cast<double>(statistics.half_edge_count);
    };
    std::size_t page_count = 0;
    std::ifstream("/proc/self/statm") >> page_count >> page_count;
    fmt::print(
        "bytes per edge {}: graph {:.1f} ({:.1f} used), versions {:.1f}, indexes {:.1f}, "
        "replicated {:.1f}, process {:.1f}\n",
        moment, divide_by_edges(statistics.graph_bytes),
        divide_by_edges(statistics.graph_used_bytes), divide_by_edges(statistics.version_bytes),
        divide_by_edges(statistics.index_bytes), divide_by_edges(server_.get_replicated_bytes()),
        divide_by_edges(page_count * static_cast<std::size_t>(getpagesize())));
    std::fflush(stdout);
  }

  const Options options_;
  const GraphShape shape_;
  const CatalogPtr catalog_;
  SimulatedServer server_;
  TimestampMs timestamp_ = kLoadEndTime;
  std::uint64_t record_count_ = 0;  // At the last output.
  std::string received_bytes_;
};

}  // namespace
}  // namespace epochgraph::bench

int main(int argument_count, char** arguments) {
  using namespace epochgraph;
  bench::Options options;
  CLI::App app("Measures the write path of one storage server.");
  app.option_defaults()->always_capture_default();
  bench::add_profile_options(app, options.profile);
  app.add_option("--scale", options.scale, "Scale of the whole graph")
      ->check(CLI::Range(bench::kMinScale, bench::kMaxScale));
  app.add_option("--partitions", options.partition_count, "Partitions of the whole graph")
      ->check(CLI::PositiveNumber);
  app.add_option("--servers-per-zone", options.servers_per_zone,
                 "Servers that share one replica of each partition")
      ->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.second_count, "Simulated duration of the change stream")
      ->check(CLI::PositiveNumber);
  app.add_option("--retention-seconds", options.retention_seconds, "Retention of old versions");
  app.add_option("--phases", options.phases, "What to measure after the load, in this order")
      ->check(CLI::IsMember(options.phases));
  app.add_option("--cache", options.cache_directory,
                 "Keeps the loaded graph and the stream in this directory, for later runs")
      ->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, argument_count, arguments);
  const Status status = catch_error([&] { bench::ApplyBenchmark(options).run_benchmark(); });
  if (!status) fmt::print(stderr, "{}\n", status.get_error().message);
  return status ? 0 : 1;
}
