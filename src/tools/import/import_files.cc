#include "tools/import/import_files.h"

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <filesystem>
#include <map>
#include <mutex>
#include <numeric>
#include <thread>

#include "tools/csv/csv_event_mapping.h"
#include "tools/event_sender.h"
#include "tools/file_checksum.h"
#include "tools/import/block_reader.h"
#include "tools/import/option_checks.h"
#include "tools/import/part_files.h"
#include "tools/import/repeated_hash_finder.h"
#include "tools/location.h"
#include "tools/parquet/parquet_event_mapping.h"
#include "tools/progress_bar.h"

namespace epochgraph {
namespace {

std::uint64_t hash_bytes(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

// In a block of Parquet, which has no lines, that is an arbitrary prefix.
std::uint64_t hash_first_line(std::string_view bytes) {
  return hash_bytes(bytes.substr(0, bytes.find_first_of("\r\n")));
}

// The last matching option counts.
std::string select_encoding(const CsvOptions& options, const ImportSource& part) {
  std::string encoding = options.encoding;
  for (const FileEncoding& entry : options.file_encodings) {
    if (part.is_in_scope(entry.scope)) encoding = entry.encoding;
  }
  return encoding;
}

std::vector<std::string> list_summed_properties(const CsvHeader& header) {
  std::vector<std::string> names;
  for (const PropertyDefinition& target : header.get_targets()) {
    if (target.merge_rule == MergeRule::kSum && header.find_column(target.name))
      names.push_back(target.name);
  }
  return names;
}

// Returns null for an empty file.
std::unique_ptr<EventMapping> create_mapping(const ImportSource& source, const Schema& schema,
                                             const CsvOptions& options,
                                             std::unique_ptr<File> file) {
  if (is_parquet_file(*file)) {
    return std::make_unique<ParquetEventMapping>(
        source, schema, options, ParquetReader(source.path, std::move(file)).read_layout());
  }
  std::string file_start;
  InputFile text_file(source.path, source.encoding, std::move(file));
  text_file.read_text(kImportBlockBytes, file_start);
  std::string rest;
  const bool is_whole_file = !text_file.read_text(1, rest);
  if (is_whole_file && find_last_line(file_start).empty()) return nullptr;
  return std::make_unique<CsvEventMapping>(source, schema, options,
                                           FileStart{file_start, is_whole_file});
}

[[noreturn]] void refuse_changed_file(const ImportSource& source) {
  throw_error(ErrorCode::kInvalidRequest, "{} changed after it was validated", source.path);
}

}  // namespace

ImportFiles::ImportFiles(const std::vector<ImportSource>& sources, const Schema& schema,
                         const CsvOptions& options, std::size_t thread_count)
    : options_(options), thread_count_(thread_count) {
  std::vector<std::vector<ImportSource>> part_lists(sources.size());
  std::ranges::transform(sources, part_lists.begin(), list_parts);
  check_scopes(options, part_lists);
  for (std::size_t index = 0; index < sources.size(); ++index) {
    add_parts(std::move(part_lists[index]), schema);
    argument_indexes_.resize(mappings_.size(), index);
  }
  if (mappings_.empty() && !sources.empty()) {
    throw_error(ErrorCode::kInvalidRequest, "{}: line 1: expected a header row", sources[0].path);
  }
  std::vector<const CsvHeader*> headers(mappings_.size());
  for (std::size_t index = 0; index < headers.size(); ++index) headers[index] = &get_header(index);
  check_headers(options, headers);
}

void ImportFiles::add_parts(std::vector<ImportSource> parts, const Schema& schema) {
  const std::size_t first_index = mappings_.size();
  for (ImportSource& part : parts) {
    part.encoding = select_encoding(options_, part);
    add_file(part, schema);
    if (part.has_backslash_escapes || part.directory.empty() || mappings_.size() == first_index ||
        !mappings_.back()->get_header().get_dialect().has_backslash_escapes) {
      continue;
    }
    // One program wrote all parts, also those that are valid in both dialects.
    mappings_.resize(first_index);
    file_sizes_.resize(first_index);
    for (ImportSource& other : parts) other.has_backslash_escapes = true;
    return add_parts(std::move(parts), schema);
  }
}

void ImportFiles::add_file(const ImportSource& source, const Schema& schema) {
  if (!is_s3_location(source.path) && std::filesystem::exists(source.path) &&
      !std::filesystem::is_regular_file(source.path)) {
    throw_error(ErrorCode::kInvalidRequest,
                "{} is not a regular file; an import reads each file twice", source.path);
  }
  std::unique_ptr<File> file = open_for_reading(source.path);
  const std::uint64_t file_size = get_or_throw(file->get_size());
  std::unique_ptr<EventMapping> mapping = create_mapping(source, schema, options_, std::move(file));
  if (!mapping) return fmt::print(stderr, "note: {} is empty\n", source.path);
  mappings_.push_back(std::move(mapping));
  file_sizes_.push_back(file_size);
  if (const std::size_t count = mappings_.back()->get_header().get_skipped_record_count())
    fmt::print(stderr, "note: {}: skipping {} rows above the header\n", source.path, count);
}

void ImportFiles::process_blocks(
    std::size_t group_size, absl::FunctionRef<void(const BlockTask&, std::size_t)> process) const {
  std::mutex mutex;
  BlockReader reader(mappings_, thread_count_);
  std::map<std::size_t, std::exception_ptr> failures;  // By block index.
  const auto run_thread = [&](std::size_t thread_index) {
    std::size_t block_index = 0;
    std::unique_lock lock(mutex, std::defer_lock);
    try {
      while (true) {
        lock.lock();
        std::vector<BlockTask> tasks;
        while (failures.empty() && tasks.size() < group_size) {
          block_index = reader.get_next_index();
          std::optional<BlockTask> task = reader.read_block();
          if (!task) break;
          tasks.push_back(*std::move(task));
        }
        if (tasks.empty()) return;
        lock.unlock();
        for (const BlockTask& task : tasks) process(task, thread_index);
      }
    } catch (const std::exception&) {
      if (!lock.owns_lock()) lock.lock();
      failures.emplace(block_index, std::current_exception());
    }
  };
  {
    std::vector<std::jthread> threads;
    for (std::size_t index = 0; index < thread_count_; ++index)
      threads.emplace_back(run_thread, index);
  }
  if (!failures.empty()) std::rethrow_exception(failures.begin()->second);
}

bool ImportFiles::has_derived_ids() const {
  return std::ranges::any_of(mappings_, &CsvHeader::has_derived_ids, &EventMapping::get_header);
}

void ImportFiles::validate_rows() {
  ProgressBar progress("Validating", std::reduce(file_sizes_.begin(), file_sizes_.end()));
  std::mutex mutex;
  std::vector<std::string> buffers(thread_count_);
  RepeatedHashFinder edge_hashes;
  process_blocks(1, [&](const BlockTask& task, std::size_t thread_index) {
    std::string& events = buffers[thread_index];
    events.clear();
    BlockSummary summary{task.file_index};
    std::vector<std::uint64_t> hashes;
    const auto add_edge = [&](const EdgeDigest& digest, std::size_t /*offset*/) {
      hashes.push_back(digest[0]);
      summary.id_checksum += digest[0];
    };
    summary.row_count = mappings_[task.file_index]->convert_block(task.block, 1, events, add_edge,
                                                                  &summary.observations);
    edge_hashes.add_hashes(hashes);
    summary.text_hash = hash_bytes(task.block.bytes);
    summary.first_line_hash = hash_first_line(task.block.bytes);
    summary.event_hash = hash_bytes(events);
    progress.add_progress(task.stored_bytes, summary.row_count);
    const std::lock_guard lock(mutex);
    blocks_.resize(std::max(blocks_.size(), task.index + 1));
    blocks_[task.index] = std::move(summary);
  });

  check_observations();
  if (has_derived_ids()) refuse_duplicate_edges(edge_hashes.find_repeated_hashes(thread_count_));
  for (BlockSummary& block : blocks_) {
    block.first_seq = row_count_ + 1;
    row_count_ += block.row_count;
  }
}

void ImportFiles::refuse_duplicate_edges(const absl::flat_hash_set<std::uint64_t>& hashes) const {
  if (hashes.empty()) return;
  using RowPosition = std::pair<std::size_t, std::uint64_t>;  // The file's index and the line.
  std::mutex mutex;
  absl::flat_hash_map<EdgeDigest, RowPosition> first_rows;
  std::optional<std::pair<RowPosition, RowPosition>> first_duplicate;  // And its earlier row.
  process_blocks(1, [&](const BlockTask& task, std::size_t /*thread_index*/) {
    RowPosition row{task.file_index, task.block.first_line};
    std::size_t counted_offset = 0;
    const auto compare_edge = [&](const EdgeDigest& digest, std::size_t offset) {
      if (!hashes.contains(digest[0])) return;
      row.second += mappings_[task.file_index]->count_lines(task.block, counted_offset, offset);
      counted_offset = offset;
      const std::lock_guard lock(mutex);
      const auto [entry, is_new] = first_rows.emplace(digest, row);
      if (is_new) return;
      const std::pair duplicate{std::max(row, entry->second), std::min(row, entry->second)};
      first_duplicate = std::min(duplicate, first_duplicate.value_or(duplicate));
      entry->second = duplicate.second;
    };
    std::string events;
    mappings_[task.file_index]->convert_block(task.block, 1, events, compare_edge, nullptr);
  });
  if (!first_duplicate) return;
  const auto [row, earlier_row] = *first_duplicate;
  get_header(row.first).throw_at(
      row.second, std::nullopt,
      fmt::format("the row has the same endpoints and --id-from key as {} of {}, so both would "
                  "be one edge; remove one, name more columns, or give the file an id column",
                  get_header(earlier_row.first).format_position(earlier_row.second),
                  get_header(earlier_row.first).get_source().path));
}

void ImportFiles::check_observations() const {
  const auto escaping_file = std::ranges::find_if(mappings_, [](const auto& mapping) {
    return mapping->get_header().get_dialect().has_backslash_escapes;
  });
  // One program wrote all parts of a directory.
  absl::flat_hash_set<std::size_t> arguments_without_escapes;
  for (const BlockSummary& block : blocks_) {
    if (block.observations.contradicts_backslash_escapes)
      arguments_without_escapes.insert(argument_indexes_[block.file_index]);
  }
  const BlockSummary* previous = nullptr;  // With a row.
  for (const BlockSummary& block : blocks_) {
    const EventMapping& mapping = *mappings_[block.file_index];
    const CsvBlockObservations& observed = block.observations;
    if (observed.double_backslash_line > 0 && escaping_file != mappings_.end()) {
      mapping.get_header().throw_at(
          observed.double_backslash_line, std::nullopt,
          fmt::format(R"(a quoted cell has \\, which is one backslash in {}; pass )"
                      "--backslash-escapes if it is here too, or import this file by itself",
                      (*escaping_file)->get_header().get_source().path));
    }
    if (observed.double_backslash_line > 0 && !options_.is_quoting_confirmed &&
        !arguments_without_escapes.contains(argument_indexes_[block.file_index])) {
      mapping.get_header().throw_at(
          observed.double_backslash_line, std::nullopt,
          R"(a quoted cell has \\, and no other shows whether that is an escape; pass )"
          "--backslash-escapes if it is one backslash, as Spark writes it, or --quoting csv if "
          "it is two");
    }
    if (observed.starts_with_header && previous != nullptr &&
        previous->file_index == block.file_index && previous->observations.final_title_line > 0) {
      mapping.refuse_title(previous->observations.final_title_line);
    }
    if (observed.skipped_title_line > 0) {
      const BlockSummary* next = &block == &blocks_.back() ? nullptr : &block + 1;
      if (next == nullptr || next->file_index != block.file_index ||
          !next->observations.starts_with_header) {
        mapping.refuse_title(observed.skipped_title_line);
      }
    }
    if (block.row_count > 0) previous = &block;
  }
}

std::optional<std::string> ImportFiles::find_summed_property() const {
  for (const std::unique_ptr<EventMapping>& mapping : mappings_) {
    const std::vector<std::string> names = list_summed_properties(mapping->get_header());
    if (!names.empty()) return names.front();
  }
  return std::nullopt;
}

std::string ImportFiles::compute_fingerprint() const {
  FileChecksum checksum;
  for (const BlockSummary& block : blocks_) checksum.add_word(block.event_hash);
  return format_checksum(checksum.get_value());
}

ImportFiles::EventHashes ImportFiles::list_event_hashes() const {
  EventHashes hashes(mappings_.size());
  for (const BlockSummary& block : blocks_) hashes[block.file_index].push_back(block.event_hash);
  return hashes;
}

std::vector<FileSummary> ImportFiles::summarize_files() const {
  std::vector<FileSummary> files;
  FileChecksum prefix_checksum;
  auto block = blocks_.begin();
  for (std::size_t file_index = 0; file_index < mappings_.size(); ++file_index) {
    const CsvHeader& header = get_header(file_index);
    FileSummary file{.header = &header,
                     .summed_properties = list_summed_properties(header),
                     .key_columns = mappings_[file_index]->list_key_columns(),
                     .id_columns = mappings_[file_index]->list_id_columns()};
    FileChecksum checksum;
    for (; block != blocks_.end() && block->file_index == file_index; ++block) {
      const CsvBlockObservations& observed = block->observations;
      if (file.row_count == 0) file.first_line_hash = block->first_line_hash;
      file.row_count += block->row_count;
      file.id_checksum += block->id_checksum;
      file.has_changed_value |= observed.has_changed_value;
      for (std::size_t index = 0; index < file.id_columns.size(); ++index)
        file.id_columns[index].formats |= observed.id_formats[index];
      for (std::size_t index = 0; index < file.key_columns.size(); ++index) {
        file.key_columns[index].spellings.add_spellings(observed.key_spellings[index]);
        file.key_columns[index].value_count += observed.key_value_counts[index];
      }
      checksum.add_word(block->event_hash);
      prefix_checksum.add_word(block->event_hash);
    }
    // A typed column has its own spelling also in values such as 1e+20.
    for (KeyColumn& column : file.key_columns)
      column.spellings.contradicted_spellings &= ~column.spellings.typed_spellings;
    file.fingerprint = format_checksum(checksum.get_value());
    file.prefix_fingerprint = format_checksum(prefix_checksum.get_value());
    if (file.row_count > 0) files.push_back(std::move(file));
  }
  return files;
}

void ImportFiles::produce_events(std::uint64_t first_seq,
                                 absl::FunctionRef<void(const ImportedEvents&)> consumer,
                                 std::size_t group_size) const {
  std::vector<std::string> buffers(thread_count_);
  process_blocks(group_size, [&](const BlockTask& task, std::size_t thread_index) {
    if (task.index >= blocks_.size() || blocks_[task.index].file_index != task.file_index ||
        blocks_[task.index].text_hash != hash_bytes(task.block.bytes)) {
      refuse_changed_file(get_header(task.file_index).get_source());
    }
    const BlockSummary& block = blocks_[task.index];
    if (block.row_count == 0 || block.first_seq + block.row_count <= first_seq) return;
    std::string& events = buffers[thread_index];
    events.clear();
    mappings_[task.file_index]->convert_block(task.block, block.first_seq, events, nullptr,
                                              nullptr);
    const BlockSummary& last_block =
        blocks_[std::min(blocks_.size(), (task.index / group_size + 1) * group_size) - 1];
    const std::uint64_t end_seq = block.first_seq + block.row_count;
    consumer({thread_index, events, end_seq - 1, block.row_count,
              end_seq == last_block.first_seq + last_block.row_count});
  });
}

std::vector<std::size_t> ImportFiles::list_derived_id_blocks(const std::string& edge_type) const {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < blocks_.size(); ++index) {
    const CsvHeader& header = get_header(blocks_[index].file_index);
    if (blocks_[index].row_count > 0 && header.has_derived_ids() &&
        header.get_source().name == edge_type) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

std::vector<BlockTask> ImportFiles::read_blocks(const std::set<std::size_t>& indexes) const {
  std::mutex mutex;
  std::vector<BlockTask> tasks;
  process_blocks(1, [&](const BlockTask& task, std::size_t /*thread_index*/) {
    if (!indexes.contains(task.index)) return;
    if (blocks_[task.index].file_index != task.file_index)
      refuse_changed_file(get_header(task.file_index).get_source());
    const std::lock_guard lock(mutex);
    tasks.push_back(task);
  });
  return tasks;
}

std::string ImportFiles::convert_block(const BlockTask& task, const Schema& schema,
                                       const CsvOptions& options) const {
  const ImportSource& source = get_header(task.file_index).get_source();
  const std::unique_ptr<EventMapping> mapping =
      create_mapping(source, schema, options, open_for_reading(source.path));
  if (!mapping) refuse_changed_file(source);
  std::string events;
  mapping->convert_block(task.block, 1, events, nullptr, nullptr);
  return events;
}

}  // namespace epochgraph
