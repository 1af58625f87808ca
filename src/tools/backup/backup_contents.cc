#include "tools/backup/backup_contents.h"

#include <algorithm>

#include "api/kafka/source_records.h"
#include "base/parallel_for.h"
#include "model/record_validation.h"
#include "model/schema_json.h"
#include "tools/progress_bar.h"

namespace epochgraph {
namespace {

// The size from which an entry is split.
constexpr std::size_t kMaxUnsplitEntryBytes = std::size_t{4} << 20;
// The size of entries at which a task, and so a run, ends.
constexpr std::size_t kTaskBytes = std::size_t{12} << 20;
// A task has fewer records than bytes, and a page has at most kMaxMessageBytes.
constexpr int kTaskPositionShift = 32;

bool is_suppression(const Record& record) {
  return !record.is_edge_operation() && record.operation != Operation::kUpsertNode;
}

// An upper bound.
std::size_t estimate_record_bytes(const Record& record) {
  constexpr std::size_t kMaxIdentityBytes = 64;
  constexpr std::size_t kMaxUpdateBytes = 16;
  std::size_t size = kMaxIdentityBytes + record.node.id.text.size();
  if (record.is_edge_operation()) size += record.target.id.text.size() + record.edge_id.text.size();
  for (const PropertyUpdate& update : record.properties) {
    size += kMaxUpdateBytes + update.value.text.size();
  }
  return size;
}

// A backup omits nulls, but the upsert of an edge that never expires must carry one.
void add_missing_ttl_property(const Schema& schema, Record& record) {
  if (!record.is_edge_operation() || record.edge_type.value >= schema.edge_types.size()) return;
  const auto& ttl = schema.get_edge_type(record.edge_type).ttl;
  if (!ttl) return;
  const auto position =
      std::ranges::lower_bound(record.properties, ttl->property, {}, &PropertyUpdate::property);
  if (position == record.properties.end() || position->property != ttl->property) {
    record.properties.insert(position, {ttl->property, Scalar()});
  }
}

}  // namespace

// Divides one file into tasks. Opens it on first use, so that few files are open at once.
class BackupContents::FileCursor {
 public:
  explicit FileCursor(std::size_t file_index) : file_index_(file_index) {}

  bool is_at_end() const { return is_at_end_; }

  PageTask read_task(const BackupContents& contents, std::size_t thread_index) {
    if (!reader_) {
      reader_ = std::make_unique<BackupFileReader>(contents.directory_,
                                                   contents.manifest_.files[file_index_]);
    }
    PageTask task{thread_index, file_index_, task_count_++, entry_count_};
    for (std::size_t byte_count = 0; byte_count < kTaskBytes;) {
      std::optional<StoredPage> page = reader_->read_page();
      is_at_end_ = !page;
      if (!page) break;
      byte_count += page->entry_bytes;
      task.entry_count += page->entry_count;
      task.pages.push_back(*std::move(page));
    }
    entry_count_ += task.entry_count;
    return task;
  }

 private:
  std::size_t file_index_;
  std::unique_ptr<BackupFileReader> reader_;
  std::uint64_t task_count_ = 0;
  std::uint64_t entry_count_ = 0;
  bool is_at_end_ = false;
};

BackupContents::BackupContents(std::string directory, const BackupManifest& manifest,
                               std::size_t thread_count, Shard shard)
    : directory_(std::move(directory)),
      manifest_(manifest),
      thread_count_(thread_count),
      shard_(shard),
      schema_(get_or_throw(parse_schema_json(manifest.schema_json))),
      id_texts_(manifest.count_entries(ExportSection::kNodes)) {
  for (const auto& [name, definition_json] : manifest_.sources) {
    get_or_throw(make_restored_source_updates(name, definition_json));
  }
  const auto is_needed = [&](const BackupFileSummary& file) {
    return file.section == ExportSection::kNodes || shard_.has_item(file.partition.value);
  };
  std::uint64_t entry_count = 0;
  for (const BackupFileSummary& file : manifest_.files)
    entry_count += is_needed(file) ? file.entry_count : 0;
  ProgressBar progress("Verifying", entry_count);
  for (const ExportSection section : {ExportSection::kNodes, ExportSection::kEdges}) {
    process_pages(
        [&](const BackupFileSummary& file) { return file.section == section && is_needed(file); },
        [&](const PageTask& task) {
          verify_pages(task);
          progress.add_progress(task.entry_count, task.entry_count);
        });
  }
  if (max_record_bytes_ > kMaxBatchBytes) {
    throw_error(ErrorCode::kLimitExceeded,
                "{}: an element's ids and one of its values take {} bytes; a restore's limit is {}",
                directory_, max_record_bytes_, kMaxBatchBytes);
  }
}

std::size_t BackupContents::get_max_request_bytes() const {
  return max_record_bytes_ + kMaxStreamNameBytes;
}

void BackupContents::process_pages(absl::FunctionRef<bool(const BackupFileSummary&)> is_selected,
                                   absl::FunctionRef<void(const PageTask&)> process) const {
  std::mutex mutex;
  std::deque<FileCursor> cursors;
  for (std::size_t index = 0; index < manifest_.files.size(); ++index) {
    if (is_selected(manifest_.files[index])) cursors.emplace_back(index);
  }
  run_parallel_steps(thread_count_, [&](std::size_t thread_index) {
    std::unique_lock lock(mutex);
    if (cursors.empty()) return false;
    // A cursor that throws is not put back.
    FileCursor cursor = std::move(cursors.front());
    cursors.pop_front();
    const PageTask task = cursor.read_task(*this, thread_index);
    if (!cursor.is_at_end()) cursors.push_front(std::move(cursor));
    lock.unlock();
    process(task);
    return true;
  });
}

void BackupContents::resolve_endpoint(NodeReference& node) const {
  if (node.id.type != ScalarType::kString) return;
  const std::optional<std::string_view> text =
      node.id.text.size() == sizeof(IdHashBytes)
          ? id_texts_.find_text(parse_id_hash(node.label, node.id.text))
          : std::nullopt;
  if (!text) {
    throw_error(ErrorCode::kDataLoss, "{}: an edge has a {} endpoint that is not in the backup",
                directory_, schema_.get_label(node.label).name);
  }
  node.id.text = *text;
}

void BackupContents::visit_records(const PageTask& task, RecordVisitor visitor) const {
  const BackupFileSummary& file = manifest_.files[task.file_index];
  const bool has_edges = file.section == ExportSection::kEdges;
  std::uint64_t entry_number = task.first_entry_index + 1;
  Record record;
  for (const StoredPage& page : task.pages) {
    const std::string entries = page.decompress_entries();
    ByteReader reader(entries);
    for (std::uint64_t index = 0; index < page.entry_count; ++index, ++entry_number) {
      NodeKey node_key;
      if (!has_edges) node_key.decode(reader);
      const std::string_view bytes = reader.read_string();
      const bool is_decoded = decode_record(bytes, record);
      if (is_decoded) add_missing_ttl_property(schema_, record);
      if (!is_decoded || record.is_edge_operation() != has_edges ||
          !is_valid_upsert(record, schema_) ||
          reader.is_at_end() != (index + 1 == page.entry_count)) {
        throw_error(ErrorCode::kDataLoss, "{}: {} entry {} of partition {} is malformed",
                    directory_, has_edges ? "edge" : "node", entry_number, file.partition);
      }
      if (has_edges) {
        resolve_endpoint(record.node);
        resolve_endpoint(record.target);
      }
      if (bytes.size() <= kMaxUnsplitEntryBytes) {
        visitor(node_key, record);
      } else {
        for (const Record& part : split_record(record, schema_, kMaxUnsplitEntryBytes))
          visitor(node_key, part);
      }
    }
  }
}

void BackupContents::verify_pages(const PageTask& task) {
  std::string id_entries;
  std::string suppression_records;
  std::uint64_t record_count = 0;
  std::size_t max_record_bytes = 0;
  visit_records(task, [&](const NodeKey& key, const Record& record) {
    max_record_bytes = std::max(max_record_bytes, estimate_record_bytes(record));
    if (is_suppression(record)) return append_record(record, suppression_records);
    ++record_count;
    if (record.is_edge_operation() || record.node.id.type != ScalarType::kString) return;
    IdTextTable::append_entry(key, record.node.id.text, id_entries);
  });
  if (!id_entries.empty()) id_texts_.insert_entries(std::move(id_entries));

  const std::lock_guard lock(mutex_);
  max_record_bytes_ = std::max(max_record_bytes_, max_record_bytes);
  suppression_records_ += suppression_records;
  if (shard_.has_item(manifest_.files[task.file_index].partition.value))
    record_count_ += record_count;
}

void BackupContents::produce_runs(RunConsumer consumer) const {
  std::vector<std::string> buffers(thread_count_);
  const auto produce_run = [&](const PageTask& task) {
    // A local string, because adjacent ones of `buffers` share a cache line.
    std::string records = std::move(buffers[task.thread_index]);
    records.clear();
    std::uint64_t record_count = 0;
    visit_records(task, [&](const NodeKey&, const Record& record) {
      if (is_suppression(record)) return;
      append_record(record, records);
      ++record_count;
    });
    const std::uint64_t task_number = task.index * manifest_.files.size() + task.file_index;
    if (record_count > 0)
      consumer(task.thread_index, {task_number << kTaskPositionShift, record_count, records});
    buffers[task.thread_index] = std::move(records);
  };
  process_pages(
      [&](const BackupFileSummary& file) { return shard_.has_item(file.partition.value); },
      produce_run);
}

}  // namespace epochgraph
