#include "tools/backup/backup_contents.h"

#include <algorithm>
#include <deque>

#include "api/kafka/source_backup.h"
#include "io/file_descriptor.h"
#include "model/record_validation.h"
#include "model/schema_json.h"
#include "tools/parallel_tasks.h"
#include "tools/progress_bar.h"

namespace epochgraph {
namespace {

// The size from which an entry is split, and at which a block ends.
constexpr std::size_t kBlockBytes = std::size_t{4} << 20;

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

BackupContents::BackupContents(std::string directory, const BackupManifest& manifest,
                               std::size_t thread_count)
    : directory_(std::move(directory)),
      manifest_(manifest),
      thread_count_(thread_count),
      schema_(get_or_throw(parse_schema_json(manifest.schema_json))) {
  for (const auto& [name, definition_json] : manifest_.sources) {
    get_or_throw(make_restored_source_updates(name, definition_json));
  }
  // process_pages opens one file for each partition.
  raise_descriptor_limit();
  ProgressBar progress("Verifying", manifest_.count_entries());
  for (const ExportSection section : {ExportSection::kNodes, ExportSection::kEdges}) {
    process_pages(section, [&](const PageTask& task) {
      verify_page(task);
      progress.add_progress(task.page.entry_count, task.page.entry_count);
    });
  }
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

std::uint64_t BackupContents::get_record_count() const {
  return count_records_before(manifest_.count_entries());
}

std::size_t BackupContents::get_max_request_bytes() const {
  return max_record_bytes_ + kMaxStreamNameBytes;
}

void BackupContents::process_pages(ExportSection section,
                                   absl::FunctionRef<void(const PageTask&)> process) const {
  // The files are read in turn, one page each, so that a restore loads all partitions evenly.
  std::mutex mutex;
  std::deque<std::unique_ptr<BackupFileReader>> readers;
  for (const BackupFileSummary& file : manifest_.files) {
    if (file.section != section) continue;
    readers.push_back(std::make_unique<BackupFileReader>(directory_, file));
  }
  std::uint64_t next_index =
      section == ExportSection::kEdges ? manifest_.count_entries(ExportSection::kNodes) : 0;
  const auto take_task = [&](std::size_t thread_index) -> std::optional<PageTask> {
    const std::lock_guard lock(mutex);
    while (!readers.empty()) {
      std::unique_ptr<BackupFileReader> reader = std::move(readers.front());
      readers.pop_front();
      if (std::optional<StoredPage> page = reader->read_page()) {
        readers.push_back(std::move(reader));
        const std::uint64_t index = std::exchange(next_index, next_index + page->entry_count);
        return PageTask{thread_index, section, index, *std::move(page)};
      }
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
  if (node.id.type != ScalarType::kString) return;
  const auto entry = node.id.text.size() == sizeof(IdHashBytes)
                         ? id_texts_.find(parse_id_hash(node.label, node.id.text))
                         : id_texts_.end();
  if (entry == id_texts_.end()) {
    throw_error(ErrorCode::kDataLoss, "{}: an edge has a {} endpoint that is not in the backup",
                directory_, schema_.get_label(node.label).name);
  }
  node.id.text = entry->second;
}

void BackupContents::visit_records(const PageTask& task, RecordVisitor visitor) const {
  const bool has_edges = task.section == ExportSection::kEdges;
  const std::string entries = task.page.decompress_entries();
  ByteReader reader(entries);
  Record record;
  for (std::uint64_t index = 0; index < task.page.entry_count; ++index) {
    NodeKey node_key;
    if (!has_edges) node_key.decode(reader);
    const std::string_view bytes = reader.read_string();
    const bool is_decoded = decode_record(bytes, record);
    if (is_decoded) add_missing_ttl_property(schema_, record);
    if (!is_decoded || record.is_edge_operation() != has_edges ||
        !is_valid_upsert(record, schema_) ||
        reader.is_at_end() != (index + 1 == task.page.entry_count)) {
      throw_error(ErrorCode::kDataLoss, "{}: entry {} is malformed", directory_,
                  task.first_entry_index + index + 1);
    }
    if (has_edges) {
      resolve_endpoint(record.node);
      resolve_endpoint(record.target);
    }
    if (bytes.size() <= kBlockBytes) {
      visitor(node_key, record);
    } else {
      for (const Record& part : split_record(record, schema_, kBlockBytes)) visitor(node_key, part);
    }
  }
}

void BackupContents::verify_page(const PageTask& task) {
  std::string id_buffer;
  std::vector<std::pair<NodeKey, std::size_t>> id_sizes;
  std::uint64_t record_count = 0;
  std::size_t max_record_bytes = 0;
  visit_records(task, [&](const NodeKey& key, const Record& record) {
    ++record_count;
    max_record_bytes = std::max(max_record_bytes, estimate_record_bytes(record));
    if (record.is_edge_operation() || record.node.id.type != ScalarType::kString) return;
    id_buffer += record.node.id.text;
    id_sizes.emplace_back(key, record.node.id.text.size());
  });

  const std::lock_guard lock(mutex_);
  max_record_bytes_ = std::max(max_record_bytes_, max_record_bytes);
  if (record_count > task.page.entry_count) {
    extra_record_counts_[task.first_entry_index] = record_count - task.page.entry_count;
  }
  if (id_sizes.empty()) return;
  auto* texts = static_cast<char*>(id_buffers_.allocate(id_buffer.size() + 1, 1));
  std::ranges::copy(id_buffer, texts);
  ByteReader reader(std::string_view(texts, id_buffer.size()));
  for (const auto& [key, size] : id_sizes) id_texts_[key] = reader.read_raw(size);
}

void BackupContents::produce_records(std::uint64_t first_seq, BlockConsumer consumer) const {
  std::vector<std::string> buffers(thread_count_);
  const auto produce_page = [&](const PageTask& task) {
    if (count_records_before(task.first_entry_index + task.page.entry_count) < first_seq) return;
    std::string& records = buffers[task.thread_index];
    std::uint64_t seq = count_records_before(task.first_entry_index) + 1;
    std::uint64_t record_count = 0;
    const auto flush_block = [&] {
      if (record_count > 0) consumer(task.thread_index, {seq, record_count, records});
      seq += std::exchange(record_count, 0);
      records.clear();
    };
    visit_records(task, [&](const NodeKey&, const Record& record) {
      if (records.size() + estimate_record_bytes(record) > kBlockBytes) flush_block();
      append_record(record, records);
      ++record_count;
    });
    flush_block();
  };
  process_pages(ExportSection::kNodes, produce_page);
  process_pages(ExportSection::kEdges, produce_page);
}

}  // namespace epochgraph
