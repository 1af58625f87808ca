#include "tools/import/bulk_import.h"

#include "model/event_parser.h"
#include "tools/import/import_streams.h"
#include "tools/progress_bar.h"

namespace epochgraph {
namespace {

// The log loads fewer rows within about a second, and the cluster stays available meanwhile.
constexpr std::uint64_t kMinBulkRowCount = 1'000'000;
// Both are part of the runs' identity: an import cannot resume under other values.
constexpr std::size_t kBlocksPerRun = 16;
constexpr int kShardPositionShift = 48;

}  // namespace

BulkImport::BulkImport(const BulkLoadOptions& options, bool is_sharded, ImportFiles& files)
    : load_(options), shard_(options.shard), is_sharded_(is_sharded), files_(files) {}

bool BulkImport::begin_import(std::optional<std::int64_t> first_row_number, bool is_online) {
  if (is_sharded_) {
    const Status status =
        load_.begin_load(format_import_stream(fmt::format("{}-shards", shard_.count), 1));
    if (status) return true;
    throw_error(
        status.get_error().code,
        "{}\n--shard-count needs a cluster without data; omit it to import through the log.",
        status.get_error().message);
  }
  if (is_online || files_.get_row_count() < kMinBulkRowCount) {
    load_.wait_for_other_load({});
    return false;
  }
  // An empty cluster has no earlier import.
  const NumberedRows rows = files_.describe_numbered_rows();
  const std::int64_t first_number = rows.number_count > 0 ? first_row_number.value_or(1) : 1;
  files_.set_first_row_number(first_number);
  if (!load_.begin_load(format_import_stream(files_.compute_fingerprint(), 1)) ||
      load_.is_committed()) {
    return false;
  }
  if (rows.number_count > 0) {
    reservations_.push_back(ImportStreams::make_confirmed_reservation(rows, first_number));
    fmt::print(stderr, "Rows are numbered from {}.\n", first_number);
  }
  if (load_.get_stored_row_count() > 0) {
    fmt::print(stderr, "Resuming: {} of {} rows are already loaded.\n",
               load_.get_stored_row_count(), files_.get_row_count());
  }
  return true;
}

Epoch BulkImport::load_rows() {
  const Schema schema = load_.fetch_schema();
  {
    ProgressBar progress("Loading", files_.get_row_count());
    std::vector<EventBatch> runs(files_.get_thread_count());
    const auto add_block = [&](const ImportedEvents& events) {
      // The gateways' parser, so the records are those that the log would carry.
      const EventBatch block = get_or_throw(parse_event_lines(events.lines, schema));
      EventBatch& run = runs[events.thread_index];
      if (run.event_count == 0) run.first_seq = block.first_seq;
      run.event_count += block.event_count;
      run.records += block.records;
      if (!events.is_last_of_group) return;
      load_.send_run(events.thread_index,
                     (std::uint64_t{shard_.index} << kShardPositionShift) + run.first_seq,
                     run.event_count, run.records);
      progress.add_progress(run.event_count, run.event_count);
      run.event_count = 0;
      run.records.clear();
    };
    files_.produce_events(1, add_block, kBlocksPerRun);
  }
  load_.finish_shard();
  return load_.commit_load(reservations_);
}

}  // namespace epochgraph
