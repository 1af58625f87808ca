#include "bench/payments/bulk_graph_loader.h"

#include "base/parallel_for.h"
#include "bench/driver/clock.h"
#include "bench/payments/record_encoder.h"
#include "tools/load/bulk_load.h"
#include "tools/progress_bar.h"

namespace epochgraph::bench {
namespace {

// Long enough for the replacement of a machine.
constexpr Duration kRetryDuration = 300s;
constexpr std::uint64_t kMinRunCount = 32;
// For the prediction of the load's end.
constexpr int kSendToBuildTimeRatio = 2;

// At most about 22 MB of records.
std::uint64_t choose_run_row_count(const GraphShape& shape) {
  return std::min<std::uint64_t>(shape.get_profile().is_production ? 200'000 : 500'000,
                                 shape.get_size().count_elements() / kMinRunCount + 1);
}

void send_runs(BulkLoad& load, const LoadShard& shard, std::size_t thread_count,
               Timeline& timeline) {
  const GraphShape shape = timeline.make_shape();
  const RecordEncoder encoder(load.fetch_schema());
  const std::uint64_t row_count = shape.get_size().count_elements();
  const std::uint64_t run_row_count = choose_run_row_count(shape);
  for (std::uint64_t index = 0; index < row_count; index += run_row_count) {
    timeline.load_batches.push_back(
        {std::min(index + run_row_count, row_count), shard.load_end_time.value_or(0)});
  }
  const MonotonicTime start_time = get_monotonic_time();
  const TimestampMs start_wall_time = get_wall_time_ms();
  ProgressBar progress("Loading", row_count / shard.count);
  std::vector<std::string> buffers(thread_count);
  std::atomic<std::uint64_t> next_run_index = shard.index;
  std::atomic<std::uint64_t> stored_row_count = 0;
  run_parallel_steps(thread_count, [&](std::size_t thread_index) {
    const std::uint64_t run_index = next_run_index.fetch_add(shard.count);
    if (run_index >= timeline.load_batches.size()) return false;
    BatchRecord& run = timeline.load_batches[run_index];
    if (!shard.load_end_time) {
      run.time = predict_load_end(start_time, stored_row_count, row_count);
      run.time += (run.time - start_wall_time) / kSendToBuildTimeRatio;
    }
    const std::uint64_t first_index = run_index * run_row_count;
    // A local string, because adjacent ones of `buffers` share a cache line.
    std::string records = std::move(buffers[thread_index]);
    records.clear();
    for (std::uint64_t index = first_index; index < run.last_seq; ++index) {
      encoder.append_upsert(shape.make_initial_event(index, run.time), records);
    }
    const std::uint64_t count = run.last_seq - first_index;
    load.send_run(thread_index, first_index, count, records);
    buffers[thread_index] = std::move(records);
    stored_row_count += count;
    progress.add_progress(count, count);
    return true;
  });
}

}  // namespace

std::optional<Duration> load_graph_in_bulk(const ClientOptions& client, const std::string& stream,
                                           const LoadShard& shard, std::size_t thread_count,
                                           Timeline& timeline) {
  const MonotonicTime start_time = get_monotonic_time();
  BulkLoad load({client, {shard.index, shard.count}, thread_count, kRetryDuration});
  if (const Status status = load.begin_load(stream); !status) {
    fmt::print(stderr, "Loading through the log: {}\n", status.get_error().message);
    return std::nullopt;
  }
  send_runs(load, shard, thread_count, timeline);
  load.finish_shard();
  const Duration send_duration = get_monotonic_time() - start_time;
  load.commit_load();
  return send_duration;
}

}  // namespace epochgraph::bench
