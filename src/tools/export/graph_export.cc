#include "tools/export/graph_export.h"

#include <deque>
#include <filesystem>
#include <map>

#include "base/codec.h"
#include "base/text.h"
#include "model/edge_expiry.h"
#include "model/schema_json.h"
#include "tools/backup/backup_snapshot.h"
#include "tools/backup/export_pages.h"
#include "tools/backup/id_text_table.h"
#include "tools/directory_lock.h"
#include "tools/export/table_writer.h"
#include "tools/import/import_records.h"
#include "tools/json_document.h"
#include "tools/location.h"
#include "tools/parallel_tasks.h"
#include "tools/progress_bar.h"
#include "wal/chunk_file.h"

namespace epochgraph {
namespace {

// Of all tables of one thread. It also bounds a row group.
constexpr std::size_t kMaxBufferedBytes = 16 << 20;
// The buffers, their columns, and the parts of uploads.
constexpr std::size_t kBytesPerThread = 8 * kMaxBufferedBytes;

// What the threads of one attempt share.
struct ExportState {
  const GraphExportOptions& options;
  const Epoch epoch;
  const Schema schema;
  const std::optional<TimestampMs> unconfirmed_time;  // At which queries read `epoch`.
  IdTextTable id_texts{options.thread_count * kBytesPerThread};
  std::mutex mutex;
  std::vector<ExportedFile> files;  // Guarded by `mutex`.
};

bool is_same_element(const Record& left, const Record& right) {
  return left.node == right.node &&
         (!left.is_edge_operation() ||
          (left.target == right.target && left.edge_type == right.edge_type &&
           left.edge_id == right.edge_id));
}

std::optional<TimestampMs> fetch_unconfirmed_time(ApiClient& client, Epoch epoch,
                                                  Duration retry_duration) {
  const JsonDocument reply(get_or_throw(
      client.send_with_retries({"POST", "/v1/query", format_probe_query(epoch)}, retry_duration)));
  if (!reply["unconfirmed_time"].is_string()) return std::nullopt;
  return get_or_throw(parse_timestamp(get_text(reply["unconfirmed_time"])));
}

// Writes the nodes or the edges of one partition, a page per step.
class SectionExporter {
 public:
  SectionExporter(ExportState& state, PartitionId partition, ExportSection section)
      : state_(state), partition_(partition), section_(section) {}

  PartitionId get_partition() const { return partition_; }
  bool is_finished() const { return is_finished_; }

  // Returns the page's entry count.
  std::uint64_t export_page(ApiClient& client) {
    replies_.push_back(fetch_export_page(client, state_.epoch, partition_, {section_, cursor_},
                                         state_.options.retry_seconds * 1s));
    const ExportPage page = get_or_throw(decode_from_string<ExportPage>(replies_.back()));
    add_entries(page.entries);
    cursor_ = page.next_cursor;
    is_finished_ = cursor_.empty();
    if (is_finished_) commit_files();
    return page.entry_count;
  }

 private:
  using TableKey = std::tuple<EdgeTypeId, LabelId, LabelId>;

  void add_entries(std::string_view entries) {
    IdTextTable::Batch ids;
    Record record;
    for (ByteReader reader(entries); !reader.is_at_end();) {
      NodeKey key;
      if (section_ == ExportSection::kNodes) key.decode(reader);
      if (!decode_record(reader.read_string(), record))
        throw_error(ErrorCode::kDataLoss, "a page of partition {} is malformed", partition_);
      if (!is_upsert(record.operation)) continue;
      if (element_ && is_same_element(*element_, record)) {
        std::ranges::copy(record.properties, std::back_inserter(element_->properties));
        continue;
      }
      write_element();
      while (replies_.size() > 1) replies_.pop_front();
      ids.add_record(key, record);
      element_ = record;
    }
    state_.id_texts.add_ids(ids);
  }

  void write_element() {
    if (!element_) return;
    Record& record = *element_;
    TableKey key{EdgeTypeId(), record.node.label, LabelId()};
    if (record.is_edge_operation()) {
      // The pages serve backups too, so they have every edge that is live at epoch time.
      const std::optional<TimestampMs>& read_time = state_.unconfirmed_time;
      if (read_time && is_expired_edge(record, state_.schema, *read_time)) return;
      key = {record.edge_type, record.node.label, record.target.label};
      if (!state_.id_texts.resolve_endpoint(record.node) ||
          !state_.id_texts.resolve_endpoint(record.target)) {
        throw_error(ErrorCode::kDataLoss, "an edge of partition {} has an endpoint that is no node",
                    partition_);
      }
    }
    TableWriter& table = tables_
                             .try_emplace(key, state_.options.directory, state_.options.format,
                                          partition_.value, state_.schema, record)
                             .first->second;
    buffered_bytes_ += table.append_row(record);
    if (buffered_bytes_ < kMaxBufferedBytes) return;
    TableWriter& largest = std::ranges::max_element(tables_, {}, [](const auto& entry) {
                             return entry.second.get_buffered_bytes();
                           })->second;
    buffered_bytes_ -= std::min(buffered_bytes_, largest.get_buffered_bytes());
    largest.flush_rows();
  }

  void commit_files() {
    write_element();
    for (; !tables_.empty(); tables_.erase(tables_.begin())) {
      ExportedFile file = tables_.begin()->second.commit_file();
      const std::lock_guard lock(state_.mutex);
      state_.files.push_back(std::move(file));
    }
  }

  ExportState& state_;
  const PartitionId partition_;
  const ExportSection section_;
  std::string cursor_;
  bool is_finished_ = false;
  // A large element continues in further entries, so it is written when the next one begins.
  std::optional<Record> element_;
  std::deque<std::string> replies_;  // From the one in which `element_` begins.
  std::map<TableKey, TableWriter> tables_;
  std::size_t buffered_bytes_ = 0;
};

void export_partitions(ExportState& state, const std::vector<PartitionId>& partitions,
                       BackupLease& lease) {
  const std::size_t thread_count = state.options.thread_count;
  ProgressBar progress("Exporting", 2 * partitions.size());
  std::deque<ApiClient> clients;
  for (std::size_t index = 0; index < thread_count; ++index)
    clients.emplace_back(state.options.client, index).mark_urls_as_verified();
  // Edges need the ids of the nodes of all partitions.
  for (const ExportSection section : {ExportSection::kNodes, ExportSection::kEdges}) {
    std::vector<std::optional<SectionExporter>> exporters(thread_count);
    std::atomic<std::size_t> next_index = 0;
    run_parallel_steps(thread_count, [&](std::size_t thread_index) {
      std::optional<SectionExporter>& exporter = exporters[thread_index];
      if (!exporter || exporter->is_finished()) {
        const std::size_t index = next_index++;
        if (index >= partitions.size()) return false;
        exporter.emplace(state, partitions[index], section);
      }
      const std::uint64_t entry_count = exporter->export_page(clients[thread_index]);
      progress.add_progress(exporter->is_finished() ? 1 : 0, entry_count);
      if (exporter->is_finished() && section == ExportSection::kEdges)
        lease.release_partition(exporter->get_partition());
      return true;
    });
  }
}

std::string get_manifest_path(const ExportState& state) {
  return fmt::format("{}/{}", state.options.directory, kExportManifestName);
}

ExportManifest write_manifest(const ExportState& state, const BackupManifest& snapshot) {
  ExportManifest manifest{state.options.format,
                          snapshot.epoch.value,
                          snapshot.epoch_time,
                          format_declared_schema_json(state.schema),
                          {},
                          state.files};
  if (state.unconfirmed_time) manifest.unconfirmed_time = format_timestamp(*state.unconfirmed_time);
  std::vector<std::string> stream_names;
  for (const BackupStream& stream : snapshot.streams) {
    manifest.positions.emplace_back(stream.stream, stream.position);
    stream_names.push_back(stream.stream);
  }
  manifest.import_records = format_dropped_records(state.schema, stream_names);
  std::ranges::sort(manifest.files, {}, [](const ExportedFile& file) {
    return std::pair(file.source.is_edge_file(), file.source.path);
  });
  const std::string path = get_manifest_path(state);
  const std::unique_ptr<File> file = get_or_throw(
      get_file_system(path).open_file(path + std::string(kTemporaryFileSuffix), OpenMode::kCreate));
  get_or_throw(file->write_at(0, format_export_manifest(manifest)));
  commit_temporary_file(*file, path);
  return manifest;
}

// The directory had nothing else when it was locked. A file that remains refuses the next export.
void remove_files(const ExportState& state) {
  const std::string& directory = state.options.directory;
  // A write that failed may have taken effect, and no manifest may outlast its files.
  const std::string manifest_path = get_manifest_path(state);
  if (!is_s3_location(directory)) {
    for (const std::string& path :
         {manifest_path, manifest_path + std::string(kTemporaryFileSuffix), directory + "/nodes",
          directory + "/edges"}) {
      std::filesystem::remove_all(path);
    }
    return;
  }
  get_or_throw(get_file_system(directory).remove_file(manifest_path));
  for (const ExportedFile& file : state.files) {
    get_or_throw(
        get_file_system(directory).remove_file(fmt::format("{}/{}", directory, file.source.path)));
  }
}

ExportManifest export_newest_epoch(const GraphExportOptions& options, ApiClient& client,
                                   const std::vector<PartitionId>& partitions) {
  const Duration retry_duration = options.retry_seconds * 1s;
  BackupLease lease(options.client, fetch_restore_status(client, retry_duration).epoch, partitions);
  const BackupManifest snapshot =
      fetch_closed_snapshot(client, retry_duration, /*includes_sources=*/false);
  ExportState state{options, snapshot.epoch, get_or_throw(parse_schema_json(snapshot.schema_json)),
                    fetch_unconfirmed_time(client, snapshot.epoch, retry_duration)};
  const Result<ExportManifest> manifest = catch_error([&] {
    export_partitions(state, partitions, lease);
    return write_manifest(state, snapshot);
  });
  if (!manifest) {
    const Status removal = catch_error([&] { remove_files(state); });
    // No later attempt may leave its files beside those of another epoch.
    if (manifest.get_error().code == ErrorCode::kSnapshotExpired) get_or_throw(removal);
  }
  return get_or_throw(manifest);
}

bool has_files(const std::string& directory) {
  return std::ranges::any_of(list_entries(directory), [&](const DirectoryEntry& entry) {
    return !entry.is_directory || has_files(fmt::format("{}/{}", directory, entry.name));
  });
}

void check_directory_is_empty(const std::string& directory) {
  std::vector<std::string> names =
      get_or_throw(get_file_system(directory).list_directory(directory));
  // Some S3 servers keep listing the prefixes of the objects that a failed export has deleted.
  std::erase_if(names, [&](const std::string& name) {
    const std::string path = fmt::format("{}/{}/", directory, name);
    return is_lock_file(name) ||
           ((name == "nodes" || name == "edges") && is_s3_location(path) && !has_files(path));
  });
  if (names.empty()) return;
  const bool has_export = std::ranges::count(names, kExportManifestName) > 0;
  throw_error(ErrorCode::kInvalidRequest, "{} already contains {}; choose an empty directory",
              directory, has_export ? "an export" : quote_text(names.front()));
}

}  // namespace

ExportManifest export_graph(const GraphExportOptions& options) {
  ApiClient client(options.client);
  check_cluster_is_supported(client, options.retry_seconds * 1s);
  const std::vector<PartitionId> partitions =
      fetch_partitions(client, {}, options.retry_seconds * 1s);
  get_or_throw(get_file_system(options.directory).create_directories(options.directory));
  // A directory that is refused gets no lock file.
  check_directory_is_empty(options.directory);
  const DirectoryLock lock(options.directory);
  check_directory_is_empty(options.directory);
  // Each thread has a file open for each table.
  raise_descriptor_limit();

  ExportManifest manifest;
  repeat_after_expiry([&] { manifest = export_newest_epoch(options, client, partitions); });
  lock.remove_lock_file();
  return manifest;
}

}  // namespace epochgraph
