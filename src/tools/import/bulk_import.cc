#include "tools/import/bulk_import.h"

#include <thread>

#include "model/event_parser.h"
#include "model/record_validation.h"
#include "tools/import/import_records.h"
#include "tools/progress_bar.h"

namespace epochgraph {
namespace {

// The log loads fewer rows within about a second, and the cluster stays available meanwhile.
constexpr std::uint64_t kMinBulkRowCount = 1'000'000;
// Both are part of the runs' identity: an import cannot resume under other values.
constexpr std::size_t kBlocksPerRun = 16;
constexpr int kShardPositionShift = 48;

bool is_in_progress(const LoadStatus& status) {
  return status.phase != LoadPhase::kNone && status.phase != LoadPhase::kCommitted;
}

// A gateway takes a run's upsert only with its ttl property, which `keep_ttl` omits.
std::string add_missing_ttl_properties(const Schema& schema, std::string_view records) {
  std::string result;
  Record record;
  for (ByteReader reader(records); !reader.is_at_end();) {
    GRAPH_CHECK(decode_record(reader.read_string(), record), "a parsed record is malformed");
    add_missing_ttl_property(schema, record);
    append_record(record, result);
  }
  return result;
}

// Those of which no file has an id column, whose rows may repeat an edge.
std::vector<EdgeTypeId> list_derived_edge_types(const ImportFiles& files, const Schema& schema) {
  std::map<std::string, bool> are_ids_derived;
  for (const FileSummary& file : files.summarize_files()) {
    const ImportSource& source = file.header->get_source();
    if (source.is_edge_file())
      are_ids_derived.emplace(source.name, true).first->second &= file.header->has_derived_ids();
  }
  std::vector<EdgeTypeId> types;
  for (const auto& [name, is_derived] : are_ids_derived) {
    if (const std::optional<EdgeTypeId> type = schema.find_edge_type(name); type && is_derived)
      types.push_back(*type);
  }
  return types;
}

}  // namespace

ImportStreams fetch_loaded_streams(const BulkLoadOptions& options, bool is_sharded,
                                   ApiClient& client) {
  BulkLoad load(options);
  load.mark_urls_as_verified();
  const LoadStatus status = load.fetch_status();
  if (is_in_progress(status)) return ImportStreams({{status.stream, 1}});
  const bool is_repeated_shard = is_sharded && status.phase == LoadPhase::kCommitted;
  return is_repeated_shard ? fetch_import_streams(client, options.retry_duration)
                           : ImportStreams({});
}

BulkImport::BulkImport(const BulkLoadOptions& options, bool is_sharded, const ImportFiles& files,
                       ImportIdentity identity, ApiClient& client)
    : load_(options),
      shard_(options.shard),
      is_sharded_(is_sharded),
      retry_duration_(options.retry_duration),
      files_(files),
      identity_(std::move(identity)),
      client_(client) {
  load_.mark_urls_as_verified();
}

bool BulkImport::begin_import(bool is_online) {
  if (is_sharded_) {
    const Status status = load_.begin_load(identity_.format_sharded_load_stream(shard_.count));
    if (!status) {
      throw_error(status.get_error().code,
                  "{}\n--shard-count needs a cluster of version 4 without data; omit it to import "
                  "through the log.",
                  status.get_error().message);
    }
    if (load_.is_committed())
      fetch_import_streams(client_, retry_duration_).refuse_writes_after_shards();
    load_.set_record_stream(get_run_stream());
    return true;
  }
  has_found_load_ = is_in_progress(load_.fetch_status());
  if (is_online || files_.get_row_count() < kMinBulkRowCount) {
    load_.wait_for_other_load({});
    return false;
  }
  // An empty cluster has no earlier run.
  if (!load_.begin_load(get_run_stream()) || load_.is_committed()) {
    load_.wait_for_other_load({});
    return false;
  }
  if (load_.get_stored_row_count() > 0) {
    fmt::print(stderr, "Resuming: {} of {} rows are already loaded.\n",
               load_.get_stored_row_count(), files_.get_row_count());
  }
  return true;
}

ImportStreams BulkImport::fetch_streams() const {
  constexpr Duration kPollInterval = 100ms;
  const auto deadline = std::chrono::steady_clock::now() + retry_duration_;
  while (true) {
    ImportStreams streams = fetch_import_streams(client_, retry_duration_);
    if (!has_found_load_ || !ImportRecords(streams, false).get_unrecorded_run() ||
        std::chrono::steady_clock::now() >= deadline) {
      return streams;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

void BulkImport::send_runs() {
  const Schema schema = load_.fetch_schema();
  // Validation has compared the keys within the shard.
  if (auto types = list_derived_edge_types(files_, schema); shard_.count > 1 && !types.empty())
    load_.set_unique_edge_types(std::move(types));
  ProgressBar progress("Loading", files_.get_row_count());
  std::vector<EventBatch> runs(files_.get_thread_count());
  const auto add_block = [&](const ImportedEvents& events) {
    // The gateways' parser, so the records are those that the log would carry.
    const EventBatch block = get_or_throw(parse_event_lines(events.lines, schema));
    EventBatch& run = runs[events.thread_index];
    if (run.event_count == 0) run.first_seq = block.first_seq;
    run.event_count += block.event_count;
    run.records += files_.keeps_stored_ttl() ? add_missing_ttl_properties(schema, block.records)
                                             : block.records;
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

Epoch BulkImport::load_rows() {
  // The stream of shards is not named after their files, so a finished one compares its totals.
  if (is_sharded_ || !load_.is_shard_finished()) {
    send_runs();
    load_.finish_shard();
  }
  return load_.commit_load();
}

}  // namespace epochgraph
