#include "tools/backup/backup_contents.h"

#include <algorithm>
#include <deque>

#include "io/file_descriptor.h"
#include "kafka/state/source_backup.h"
#include "model/record_validation.h"
#include "model/schema_json.h"
#include "tools/parallel_tasks.h"
#include "tools/progress_bar.h"

namespace epochgraph {
namespace {

// The size from which an entry is split, and at which a block ends.
constexpr std::size_t kBlockBytes = std::size_t{4} << 20;
// The three values below are part of the runs' identity: a restore cannot resume under others.
// The size of entries at which a task ends. Each task begins a run.
constexpr std::size_t kRunTaskBytes = std::size_t{7} << 20;
// A record is larger than its entry if its endpoints' ids are longer than their hashes.
constexpr std::size_t kMaxRunBytes = std::size_t{10} << 20;
// A task has fewer records than bytes, and a page has at most kMaxMessageBytes.
constexpr int kTaskPositionShift = 32;

// A stack, the pages of a task, a run and its request. The allocator keeps freed ones for a while.
constexpr std::size_t kBytesPerThread = 6 * kMaxRunBytes;

bool is_suppression_entry(const Record& record) {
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

}  // namespace

BackupContents::BackupContents(std::string directory, const BackupManifest& manifest,
                               std::size_t thread_count, Shard shard)
    : directory_(std::move(directory)),
      manifest_(manifest),
      thread_count_(thread_count),
      shard_(shard),
      schema_(get_or_throw(parse_schema_json(manifest.schema_json))),
      id_texts_(thread_count * kBytesPerThread) {
  for (const auto& [name, definition_json] : manifest_.sources) {
    get_or_throw(make_restored_source_updates(name, definition_json));
  }
  // process_pages opens one file for each partition.
  raise_descriptor_limit();
  std::uint64_t entry_count = 0;
  for (const BackupFileSummary& file : manifest_.files) {
    if (file.section == ExportSection::kNodes || shard_.has_item(file.partition.value))
      entry_count += file.entry_count;
  }
  ProgressBar progress("Verifying", entry_count);
  const auto verify_task = [&](const PageTask& task) {
    verify_page(task);
    progress.add_progress(task.entry_count, task.entry_count);
  };
  process_pages(ExportSection::kNodes, Shard(), 0, verify_task);
  process_pages(ExportSection::kEdges, shard_, 0, verify_task);
  std::uint64_t total_count = 0;
  for (auto& [entry_index, count] : extra_record_counts_) count = total_count += count;
  if (max_record_bytes_ > kMaxBatchBytes) {
    throw_error(ErrorCode::kLimitExceeded,
                "{}: an element's ids and one of its values take {} bytes; a restore's limit is {}",
                directory_, max_record_bytes_, kMaxBatchBytes);
  }
}

std::uint64_t BackupContents::count_records_before(std::uint64_t entry_index) const {
  const auto next = extra_record_counts_.lower_bound(entry_index);
  return entry_index + (next == extra_record_counts_.begin() ? 0 : std::prev(next)->second);
}

std::size_t BackupContents::get_max_request_bytes() const {
  return max_record_bytes_ + kMaxStreamNameBytes;
}

void BackupContents::process_pages(ExportSection section, Shard shard, std::size_t min_task_bytes,
                                   absl::FunctionRef<void(const PageTask&)> process) const {
  struct FileCursor {
    std::unique_ptr<BackupFileReader> reader;
    std::size_t file_index = 0;
    std::uint64_t task_count = 0;
  };
  // The files are read in turn, one task each, so that a restore loads all partitions evenly.
  std::mutex mutex;
  std::deque<FileCursor> cursors;
  for (std::size_t index = 0; index < manifest_.files.size(); ++index) {
    const BackupFileSummary& file = manifest_.files[index];
    if (file.section != section || !shard.has_item(file.partition.value)) continue;
    cursors.push_back({std::make_unique<BackupFileReader>(directory_, file), index});
  }
  std::uint64_t next_index =
      section == ExportSection::kEdges ? manifest_.count_entries(ExportSection::kNodes) : 0;
  const auto take_task = [&](std::size_t thread_index) -> std::optional<PageTask> {
    const std::lock_guard lock(mutex);
    while (!cursors.empty()) {
      FileCursor cursor = std::move(cursors.front());
      cursors.pop_front();
      PageTask task{thread_index, cursor.file_index, cursor.task_count++, next_index};
      std::size_t byte_count = 0;
      while (std::optional<StoredPage> page = cursor.reader->read_page()) {
        byte_count += page->entry_bytes;
        task.entry_count += page->entry_count;
        task.pages.push_back(*std::move(page));
        if (byte_count < min_task_bytes) continue;
        cursors.push_back(std::move(cursor));
        break;
      }
      next_index += task.entry_count;
      if (!task.pages.empty()) return task;
    }
    return std::nullopt;
  };
  run_parallel_steps(thread_count_, [&](std::size_t thread_index) {
    const std::optional<PageTask> task = take_task(thread_index);
    if (task) process(*task);
    return task.has_value();
  });
}

void BackupContents::resolve_endpoint(NodeReference& node) const {
  if (id_texts_.resolve_endpoint(node)) return;
  throw_error(ErrorCode::kDataLoss, "{}: an edge has a {} endpoint that is not in the backup",
              directory_, schema_.get_label(node.label).name);
}

void BackupContents::visit_records(const PageTask& task, RecordVisitor visitor) const {
  const bool has_edges = manifest_.files[task.file_index].section == ExportSection::kEdges;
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
        throw_error(ErrorCode::kDataLoss, "{}: entry {} is malformed", directory_, entry_number);
      }
      if (has_edges) {
        resolve_endpoint(record.node);
        resolve_endpoint(record.target);
      }
      if (bytes.size() <= kBlockBytes) {
        visitor(node_key, record);
      } else {
        for (const Record& part : split_record(record, schema_, kBlockBytes))
          visitor(node_key, part);
      }
    }
  }
}

void BackupContents::verify_page(const PageTask& task) {
  IdTextTable::Batch ids;
  std::string suppressions;
  std::uint64_t suppression_count = 0;
  std::uint64_t record_count = 0;
  std::size_t max_record_bytes = 0;
  visit_records(task, [&](const NodeKey& key, const Record& record) {
    ++record_count;
    max_record_bytes = std::max(max_record_bytes, estimate_record_bytes(record));
    if (is_suppression_entry(record)) {
      ++suppression_count;
      return append_record(record, suppressions);
    }
    ids.add_record(key, record);
  });
  id_texts_.add_ids(ids);

  const std::lock_guard lock(mutex_);
  max_record_bytes_ = std::max(max_record_bytes_, max_record_bytes);
  if (shard_.has_item(manifest_.files[task.file_index].partition.value))
    record_count_ += record_count;
  if (record_count > task.entry_count) {
    extra_record_counts_[task.first_entry_index] = record_count - task.entry_count;
  }
  if (suppression_count > 0)
    suppressions_[task.first_entry_index] = {0, suppression_count,
                                             id_texts_.store_bytes(suppressions)};
}

void BackupContents::produce_blocks(const PageTask& task, std::uint64_t first_seq,
                                    std::size_t max_block_bytes, BlockConsumer consumer) const {
  std::string records;
  records.reserve(max_block_bytes);
  std::uint64_t record_count = 0;
  const auto flush_block = [&] {
    if (record_count > 0) consumer(task.thread_index, {first_seq, record_count, records});
    first_seq += std::exchange(record_count, 0);
    records.clear();
  };
  visit_records(task, [&](const NodeKey&, const Record& record) {
    if (is_suppression_entry(record)) return;
    if (records.size() + estimate_record_bytes(record) > max_block_bytes) flush_block();
    append_record(record, records);
    ++record_count;
  });
  flush_block();
}

void BackupContents::produce_records(std::uint64_t first_seq, BlockConsumer consumer) const {
  if (has_suppressions())
    throw_error(ErrorCode::kInvalidRequest, "a backup with suppressed ids needs a bulk load");
  const auto produce_page = [&](const PageTask& task) {
    if (count_records_before(task.first_entry_index + task.entry_count) < first_seq) return;
    produce_blocks(task, count_records_before(task.first_entry_index) + 1, kBlockBytes, consumer);
  };
  process_pages(ExportSection::kNodes, shard_, 0, produce_page);
  process_pages(ExportSection::kEdges, shard_, 0, produce_page);
}

void BackupContents::produce_runs(BlockConsumer consumer) const {
  const auto produce_task = [&](const PageTask& task) {
    const std::uint64_t task_index = task.index * manifest_.files.size() + task.file_index;
    produce_blocks(task, task_index << kTaskPositionShift, kMaxRunBytes, consumer);
  };
  process_pages(ExportSection::kNodes, shard_, kRunTaskBytes, produce_task);
  process_pages(ExportSection::kEdges, shard_, kRunTaskBytes, produce_task);
}

std::uint64_t BackupContents::produce_suppressions(std::uint64_t previous_seq,
                                                   BlockConsumer consumer) const {
  for (const auto& [entry_index, block] : suppressions_) {
    consumer(0, {previous_seq + 1, block.record_count, block.records});
    previous_seq += block.record_count;
  }
  return previous_seq;
}

}  // namespace epochgraph
