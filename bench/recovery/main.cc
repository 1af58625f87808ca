// Measures the bulk build of one partition of the payments graph, the writing of its checkpoint
// file, and a restart from that file.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <sstream>

#include "base/parallel_for.h"
#include "bench/driver/clock.h"
#include "bench/payments/graph_shape.h"
#include "bench/payments/profile_options.h"
#include "graph/bulk/bulk_build.h"
#include "io/posix_file_system.h"
#include "io/temporary_directory.h"
#include "io/thread_scheduling.h"
#include "model/event_parser.h"
#include "model/schema_json.h"
#include "storage/recovery/checkpoint_file.h"

namespace epochgraph::bench {
namespace {

constexpr TimestampMs kLoadTime = 1'800'000'000'000;
constexpr Epoch kLoadEpoch(1);
constexpr std::uint64_t kRowsPerRun = 500'000;

struct Options {
  Profile profile;
  double scale = 0.1;
  std::uint32_t partition_count = 1;
  std::uint64_t run_stride = 1;
  std::size_t thread_count = 4;
};

template <typename Function>
void measure_phase(std::string_view name, Function run_phase) {
  const auto get_seconds = [](const timeval& time) {
    return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
  };
  rusage before{};
  rusage after{};
  getrusage(RUSAGE_SELF, &before);
  const MonotonicTime start_time = get_monotonic_time();
  run_phase();
  getrusage(RUSAGE_SELF, &after);
  fmt::print("{:<8}{:>7.2f} s; CPU {:.2f} s user, {:.2f} s system; peak memory so far {} MB\n",
             name, convert_to_seconds(get_monotonic_time() - start_time),
             get_seconds(after.ru_utime) - get_seconds(before.ru_utime),
             get_seconds(after.ru_stime) - get_seconds(before.ru_stime), after.ru_maxrss / 1000);
}

class RecoveryBenchmark {
 public:
  explicit RecoveryBenchmark(const Options& options)
      : options_(options), shape_(options.scale, 1, options.profile) {
    std::stringstream schema_json;
    schema_json << std::ifstream(options.profile.get_schema_path()).rdbuf();
    Catalog catalog;
    catalog.topology.partitions.resize(options.partition_count);
    catalog_ = std::make_shared<const Catalog>(
        get_or_throw(apply_schema(catalog, get_or_throw(parse_schema_json(schema_json.str())))));
  }

  void run_benchmark() {
    split_runs();
    measure_phase("build", [&] {
      const auto replicated = get_or_throw(build_replicated_store(make_input(replicated_parts_)));
      partition_ = get_or_throw(build_partition({}, make_input(parts_), replicated)).partition;
    });
    print_sizes();
    parts_.clear();
    const TemporaryDirectory directory;
    measure_phase("write", [&] {
      get_or_throw(storage::write_checkpoint_file(file_system_, directory.get_path("."),
                                                  {{}, {kLoadEpoch}}, *partition_, nullptr));
    });
    partition_.reset();
    const std::string path =
        get_or_throw(storage::collect_checkpoints(file_system_, directory.get_path("."))).at({});
    measure_phase("restart", [&] {
      storage::CheckpointFileReader reader(file_system_, path);
      CheckpointLoader loader({.thread_count = options_.thread_count});
      for (bool is_last = false; !is_last;) {
        const storage::CheckpointFileReader::Step step = get_or_throw(reader.read_step());
        for (const std::string& batch : step.batches)
          get_or_throw(storage::load_checkpoint_batch(loader, batch));
        is_last = step.is_last;
      }
      partition_ = get_or_throw(storage::finish_checkpoint(loader, reader.get_header()));
    });
    fmt::print("checkpoint: {} MB\n", std::filesystem::file_size(path) / 1'000'000);
  }

 private:
  std::string encode_run(std::uint64_t first_index) const {
    const std::uint64_t end =
        std::min(first_index + kRowsPerRun, shape_.get_size().count_elements());
    std::string records;
    for (std::uint64_t index = first_index; index < end;) {
      std::vector<Event> events;
      while (index < end && events.size() < 10'000)
        events.push_back(shape_.make_initial_event(index++, kLoadTime));
      std::string lines;
      format_json_lines(events, 1, lines);
      records += get_or_throw(parse_event_lines(lines, catalog_->schema)).records;
    }
    return records;
  }

  void split_runs() {
    const std::uint64_t stride = kRowsPerRun * options_.run_stride;
    parts_.resize((shape_.get_size().count_elements() + stride - 1) / stride);
    replicated_parts_.resize(parts_.size());
    std::atomic<double> row_count = 0;
    std::atomic<double> byte_count = 0;
    std::atomic<double> cpu_seconds = 0;
    run_parallel_for(parts_.size(), options_.thread_count, [&](std::size_t, std::size_t number) {
      const std::string records = encode_run(number * stride);
      const Duration start_time = get_thread_cpu_time();
      SplitRun run = get_or_throw(split_run(records, *catalog_));
      cpu_seconds += convert_to_seconds(get_thread_cpu_time() - start_time);
      row_count += static_cast<double>(run.row_count);
      byte_count += static_cast<double>(records.size());
      parts_[number] = std::move(run.partitions[0]);
      replicated_parts_[number] = std::move(run.replicated);
    });
    fmt::print("split: {:.0f} ns of CPU per row of {:.1f} bytes\n", cpu_seconds * 1e9 / row_count,
               byte_count / row_count);
  }

  BuildInput make_input(const std::vector<RunPart>& parts) const {
    return {catalog_, kLoadEpoch, kLoadTime, options_.thread_count,
            [&parts](std::size_t bucket) { return collect_pieces(parts, bucket); }};
  }

  void print_sizes() const {
    const PartitionStatistics statistics = partition_->get_statistics();
    const auto divide_by_half_edges = [&](std::uint64_t byte_count) {
      return static_cast<double>(byte_count) / static_cast<double>(statistics.half_edge_count);
    };
    std::uint64_t run_bytes = 0;
    for (const RunPart& part : parts_) {
      for (const std::string& piece : part.buckets) run_bytes += piece.size();
    }
    fmt::print("{} nodes, {} half-edges; bytes per half-edge: runs {:.1f}, graph {:.1f}\n",
               statistics.node_count, statistics.half_edge_count, divide_by_half_edges(run_bytes),
               divide_by_half_edges(statistics.graph_bytes));
  }

  const Options options_;
  const GraphShape shape_;
  CatalogPtr catalog_;
  PosixFileSystem file_system_;
  std::vector<RunPart> parts_;  // Of partition 0, indexed by run number.
  std::vector<RunPart> replicated_parts_;
  std::unique_ptr<Partition> partition_;
};

}  // namespace
}  // namespace epochgraph::bench

int main(int argument_count, char** arguments) {
  using namespace epochgraph;
  bench::Options options;
  CLI::App app("Measures the bulk build, the checkpoint and the restart of one partition.");
  app.option_defaults()->always_capture_default();
  bench::add_profile_options(app, options.profile);
  app.add_option("--threads", options.thread_count, "Threads of each phase")
      ->check(CLI::Range(1, 64));
  app.add_option("--scale", options.scale, "Scale of the whole graph")
      ->check(CLI::Range(bench::kMinScale, bench::kMaxScale));
  app.add_option("--run-stride", options.run_stride, "Use only one in this many runs")
      ->check(CLI::PositiveNumber);
  app.add_option("--partitions", options.partition_count, "Partitions of the whole graph")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  const Status status = catch_error([&] { bench::RecoveryBenchmark(options).run_benchmark(); });
  if (!status) fmt::print(stderr, "{}\n", status.get_error().message);
  return status ? 0 : 1;
}
