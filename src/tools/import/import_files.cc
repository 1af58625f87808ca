#include "tools/import/import_files.h"

#include <xxhash.h>

#include <filesystem>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/text.h"
#include "io/input_file.h"
#include "tools/event_sender.h"
#include "tools/import/shared_rows.h"
#include "tools/progress_bar.h"

namespace epochgraph {
namespace {

// Part of the fingerprint: an import that was interrupted under another block size starts over.
constexpr std::size_t kBlockBytes = 1 << 20;
constexpr std::size_t kMaxRecordBytes = 16 << 20;

// An equal row at the boundary of two files is no evidence of an overlap if it may belong to a run
// of equal rows. `outer_hashes` are the file's head_hashes or tail_hashes.
bool may_continue_run(const NumberedRows::File& file,
                      const std::vector<std::uint64_t>& outer_hashes) {
  constexpr std::int64_t kMaxRowsPerRepetition = 100;
  return (outer_hashes.size() > 1 && outer_hashes.front() == outer_hashes.back()) ||
         file.sample.repeated_row_count * kMaxRowsPerRepetition >= file.row_count;
}

std::uint64_t hash_bytes(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

// In a directory of part files, names such as _SUCCESS and .part-0.crc hold no rows.
std::vector<std::string> list_data_files(const std::string& path) {
  if (!std::filesystem::is_directory(path)) return {path};
  std::vector<std::string> paths;
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator(path)) {
    if (entry.path().filename().string().find_first_of("._") == 0) continue;
    if (entry.is_directory()) {
      throw_error(ErrorCode::kInvalidRequest,
                  "{} is a directory inside a directory of part files; name each such directory, "
                  "or export without partitionBy, which omits its columns from the files",
                  entry.path().string());
    }
    paths.push_back(entry.path());
  }
  if (paths.empty()) throw_error(ErrorCode::kInvalidRequest, "{} has no data files", path);
  std::ranges::sort(paths);
  return paths;
}

bool is_in_scope(const std::string& scope, const ImportSource& source, const std::string& path) {
  return scope == source.name || scope == source.path || scope == path ||
         scope == std::filesystem::path(source.path).filename() ||
         scope == std::filesystem::path(path).filename();
}

// `path` is the file of `source`, or one in its directory. The last matching option counts.
std::string select_encoding(const CsvOptions& options, const ImportSource& source,
                            const std::string& path) {
  std::string encoding = options.encoding;
  for (const FileEncoding& entry : options.file_encodings) {
    if (is_in_scope(entry.scope, source, path)) encoding = entry.encoding;
  }
  return encoding;
}

void check_encoding_scopes(const CsvOptions& options, const std::vector<ImportSource>& sources) {
  std::vector<FileEncoding> unused = options.file_encodings;
  for (const ImportSource& source : sources) {
    for (const std::string& path : list_data_files(source.path)) {
      std::erase_if(unused, [&](const FileEncoding& entry) {
        return is_in_scope(entry.scope, source, path);
      });
    }
  }
  if (unused.empty()) return;
  throw_error(ErrorCode::kInvalidRequest, "--encoding: the command has no file, label or type {}",
              quote_text(unused.front().scope));
}

// Equal ids of two of Neo4j's id spaces name different nodes, but would be one node of a label.
void check_id_spaces(const std::deque<CsvEventMapping>& mappings) {
  std::map<std::string, std::string> id_spaces;  // By label.
  for (const CsvEventMapping& mapping : mappings) {
    const CsvHeader& header = mapping.get_header();
    for (const CsvColumn& column : header.get_columns()) {
      const std::optional<std::string> label = header.find_id_label(column);
      if (!label || column.id_space.empty()) continue;
      const std::string& id_space = id_spaces.emplace(*label, column.id_space).first->second;
      if (id_space == column.id_space) continue;
      throw_error(ErrorCode::kInvalidRequest,
                  "{}: the id spaces {} and {} would both become the label {}; correct the labels, "
                  "or pass --column '{}={}' if equal ids name the same node",
                  header.get_source().path, quote_text(id_space), quote_text(column.id_space),
                  *label, column.header, column.name);
    }
  }
}

// An option that has no effect on any file is probably misspelled.
void check_column_options(const CsvOptions& options, const std::deque<CsvEventMapping>& mappings) {
  const auto has_column = [&](const auto& predicate) {
    return std::ranges::any_of(mappings, [&](const CsvEventMapping& mapping) {
      return std::ranges::any_of(mapping.get_header().get_columns(), predicate);
    });
  };
  for (std::size_t index = 0; index < options.column_rules.size(); ++index) {
    const ColumnRule& rule = options.column_rules[index];
    if (has_column([&](const CsvColumn& column) { return column.applied_rule == index; })) continue;
    if (has_column([&](const CsvColumn& column) {
          return std::ranges::count(column.selecting_rules, index) > 0;
        })) {
      throw_error(ErrorCode::kInvalidRequest,
                  "--column: no file with the column {} lacks a key or property {}",
                  quote_text(rule.selector), quote_text(rule.target));
    }
    fmt::print(stderr, "note: --column: no file has the column {}\n", quote_text(rule.selector));
  }
  for (const ColumnTimestampFormat& entry : options.column_formats) {
    if (has_column([&](const CsvColumn& column) { return entry.is_for_column(column); })) continue;
    throw_error(ErrorCode::kInvalidRequest, "--timestamp-format: no file has the column {}",
                quote_text(entry.column));
  }
}

}  // namespace

struct ImportFiles::BlockTask {
  std::size_t index = 0;
  std::size_t file_index = 0;
  std::uint64_t stored_bytes = 0;
  CsvBlock block;
};

// Cuts the files into blocks of whole records, in order.
class ImportFiles::BlockReader {
 public:
  // Block indexes count from the file `file_index`.
  explicit BlockReader(const ImportFiles& files, std::size_t file_index = 0)
      : files_(files), file_index_(file_index) {}

  std::size_t get_next_index() const { return next_index_; }

  std::optional<BlockTask> read_block() {
    if (file_index_ == files_.sources_.size()) return std::nullopt;
    const CsvHeader& header = files_.mappings_[file_index_].get_header();
    const std::uint64_t old_offset = file_ ? file_->get_offset() : 0;
    if (!file_) {
      file_.emplace(files_.sources_[file_index_].path, files_.sources_[file_index_].encoding)
          .read_text(kBlockBytes, text_);
      line_ = 1 + count_line_breaks(text_.substr(0, header.get_size()));
      text_.erase(0, header.get_size());
    }
    bool has_more = true;
    std::size_t size = 0;
    while (has_more && (size = find_last_record_end(text_, header.get_dialect())) == 0) {
      if (text_.size() > kMaxRecordBytes) {
        throw_error(ErrorCode::kInvalidRequest,
                    "{}: line {}: the row exceeds {} bytes; a closing quote may be missing",
                    file_->get_path(), line_, kMaxRecordBytes);
      }
      has_more = file_->read_text(kBlockBytes, text_);
    }
    BlockTask task{next_index_++,
                   file_index_,
                   file_->get_offset() - old_offset,
                   {std::exchange(text_, {}), line_}};
    if (has_more) {
      text_ = task.block.text.substr(size);
      task.block.text.resize(size);
      line_ += count_line_breaks(task.block.text);
    } else {
      file_.reset();
      ++file_index_;
    }
    return task;
  }

 private:
  const ImportFiles& files_;
  std::size_t file_index_;
  std::size_t next_index_ = 0;
  std::optional<InputFile> file_;
  std::string text_;  // Read, but not yet in a block.
  std::uint64_t line_ = 1;
};

ImportFiles::ImportFiles(const std::vector<ImportSource>& sources, const Schema& schema,
                         const CsvOptions& options, std::size_t thread_count)
    : options_(options), thread_count_(thread_count) {
  check_encoding_scopes(options, sources);
  for (std::size_t index = 0; index < sources.size(); ++index) {
    add_source(sources[index], schema);
    argument_indexes_.resize(sources_.size(), index);
  }
  if (sources_.empty()) {
    throw_error(ErrorCode::kInvalidRequest, "{}: line 1: expected a header row",
                sources.at(0).path);
  }
  check_column_options(options, mappings_);
  check_id_spaces(mappings_);
}

void ImportFiles::add_source(ImportSource source, const Schema& schema) {
  const std::size_t first_index = sources_.size();
  for (const std::string& path : list_data_files(source.path)) {
    ImportSource part = source;
    part.path = path;
    part.encoding = select_encoding(options_, source, path);
    add_file(part, schema);
    if (source.has_backslash_escapes || path == source.path || sources_.size() == first_index ||
        !mappings_.back().get_header().get_dialect().has_backslash_escapes) {
      continue;
    }
    // One program wrote all parts, also those that are valid in both dialects.
    sources_.resize(first_index);
    while (mappings_.size() > first_index) mappings_.pop_back();
    source.has_backslash_escapes = true;
    return add_source(std::move(source), schema);
  }
}

void ImportFiles::add_file(const ImportSource& source, const Schema& schema) {
  if (std::filesystem::exists(source.path) && !std::filesystem::is_regular_file(source.path)) {
    throw_error(ErrorCode::kInvalidRequest,
                "{} is not a regular file; an import reads each file twice", source.path);
  }
  std::string file_start;
  InputFile file(source.path, source.encoding);
  file.read_text(kBlockBytes, file_start);
  if (std::string rest; find_last_line(file_start).empty() && !file.read_text(1, rest)) {
    fmt::print(stderr, "note: {} is empty\n", source.path);
    return;
  }
  sources_.push_back(source);
  const CsvHeader& header =
      mappings_.emplace_back(source, schema, options_, file_start).get_header();
  if (header.get_skipped_record_count() > 0) {
    fmt::print(stderr, "note: {}: skipping {} rows above the header\n", source.path,
               header.get_skipped_record_count());
  }
}

void ImportFiles::process_blocks(
    absl::FunctionRef<void(const BlockTask&, std::size_t)> process) const {
  std::mutex mutex;
  BlockReader reader(*this);
  std::map<std::size_t, std::exception_ptr> failures;  // By block index.
  const auto run_thread = [&](std::size_t thread_index) {
    std::size_t block_index = 0;
    std::unique_lock lock(mutex, std::defer_lock);
    try {
      while (true) {
        lock.lock();
        block_index = reader.get_next_index();
        const std::optional<BlockTask> task = failures.empty() ? reader.read_block() : std::nullopt;
        if (!task) return;
        lock.unlock();
        process(*task, thread_index);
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

void ImportFiles::validate_rows() {
  std::uint64_t total_bytes = 0;
  for (const ImportSource& source : sources_)
    total_bytes += std::filesystem::file_size(source.path);
  ProgressBar progress("Validating", total_bytes);
  std::mutex mutex;
  std::vector<std::string> buffers(thread_count_);
  process_blocks([&](const BlockTask& task, std::size_t thread_index) {
    std::string& events = buffers[thread_index];
    events.clear();
    BlockSummary summary{task.file_index};
    const CsvEventMapping& mapping = mappings_[task.file_index];
    const bool has_row_numbers = mapping.has_row_numbers();
    const bool is_edge_file = sources_[task.file_index].is_edge_file();
    TimestampRangeCollector timestamps(mapping.get_header());
    const auto add_row = [&](const std::vector<CsvCell>& cells, std::string_view event) {
      if (has_row_numbers) {
        timestamps.add_event(event);
        return summary.sample.add_row(hash_numbered_row(cells, event));
      }
      if (const auto id = is_edge_file ? find_numeric_edge_id(event) : std::nullopt)
        summary.id_range.add_range({.min_id = *id, .max_id = *id});
    };
    summary.row_count =
        mapping.convert_block(task.block, 1, 1, events, add_row, &summary.observations);
    if (summary.row_count > 0 && has_row_numbers) {
      summary.timestamp_ranges = timestamps.get_ranges();
      summary.outer_row_hashes = {hash_numbered_event(events.substr(0, events.find('\n'))),
                                  hash_numbered_event(find_last_line(events))};
    }
    summary.text_hash = hash_bytes(task.block.text);
    summary.event_hash = hash_bytes(events);
    progress.add_progress(task.stored_bytes, summary.row_count);
    const std::lock_guard lock(mutex);
    blocks_.resize(std::max(blocks_.size(), task.index + 1));
    blocks_[task.index] = summary;
  });

  check_observations();

  // Row numbers continue across the files of one edge type.
  std::map<std::pair<bool, std::string>, std::int64_t> row_counts;
  for (BlockSummary& block : blocks_) {
    const ImportSource& source = sources_[block.file_index];
    std::int64_t& earlier_row_count = row_counts[{source.is_edge_file(), source.name}];
    block.row_offset = earlier_row_count;
    block.first_seq = row_count_ + 1;
    earlier_row_count += static_cast<std::int64_t>(block.row_count);
    row_count_ += block.row_count;
  }
}

void ImportFiles::check_observations() const {
  const auto escaping_file = std::ranges::find_if(mappings_, [](const CsvEventMapping& mapping) {
    return mapping.get_header().get_dialect().has_backslash_escapes;
  });
  absl::flat_hash_set<std::size_t> files_with_unquoted_value;
  // One program wrote all parts of a directory.
  absl::flat_hash_set<std::size_t> arguments_without_escapes;
  for (const BlockSummary& block : blocks_) {
    if (block.observations.contradicts_backslash_escapes)
      arguments_without_escapes.insert(argument_indexes_[block.file_index]);
    if (block.observations.has_unquoted_value) files_with_unquoted_value.insert(block.file_index);
  }
  const auto unquoted_block = std::ranges::find_if(
      blocks_, [](const BlockSummary& block) { return block.observations.has_unquoted_value; });
  const BlockSummary* previous = nullptr;  // With a row.
  for (const BlockSummary& block : blocks_) {
    const CsvEventMapping& mapping = mappings_[block.file_index];
    const CsvBlockObservations& observed = block.observations;
    if (observed.double_backslash_line > 0 && escaping_file != mappings_.end()) {
      mapping.get_header().throw_at(
          observed.double_backslash_line, std::nullopt,
          fmt::format(R"(a quoted cell has \\, which is one backslash in {}; pass )"
                      "--backslash-escapes if it is here too, or import this file by itself",
                      escaping_file->get_header().get_source().path));
    }
    if (observed.double_backslash_line > 0 && !options_.is_quoting_confirmed &&
        !arguments_without_escapes.contains(argument_indexes_[block.file_index])) {
      mapping.get_header().throw_at(
          observed.double_backslash_line, std::nullopt,
          R"(a quoted cell has \\, and no other shows whether that is an escape; pass )"
          "--backslash-escapes if it is one backslash, as Spark writes it, or --quoting csv if "
          "it is two");
    }
    if (observed.quoted_null_line > 0 && files_with_unquoted_value.contains(block.file_index)) {
      mapping.get_header().throw_at(
          observed.quoted_null_line, std::nullopt,
          "a --null text is quoted here, but another row has unquoted values; pass --literal-text "
          "if it means null only without quotes");
    }
    if (observed.quoted_null_line > 0 && unquoted_block != blocks_.end()) {
      mapping.get_header().throw_at(
          observed.quoted_null_line, std::nullopt,
          fmt::format("a --null text is quoted here, but {} quotes only some values; pass "
                      "--literal-text if it means null only without quotes, or import this file "
                      "by itself",
                      sources_[unquoted_block->file_index].path));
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

NumberedRows ImportFiles::describe_numbered_rows() const {
  NumberedRows rows;
  for (const BlockSummary& block : blocks_) {
    if (block.row_count == 0 || !mappings_[block.file_index].has_row_numbers()) continue;
    rows.number_count =
        std::max(rows.number_count, block.row_offset + static_cast<std::int64_t>(block.row_count));
    rows.content_hash = XXH3_64bits_withSeed(&block.event_hash, sizeof(block.event_hash),
                                             rows.content_hash + block.row_offset);
    if (rows.files.empty() || rows.files.back().file_index != block.file_index) {
      const ImportSource& source = sources_[block.file_index];
      const auto type_hash = static_cast<std::uint32_t>(hash_bytes(source.name));
      if (std::ranges::count(rows.type_hashes, type_hash) == 0)
        rows.type_hashes.push_back(type_hash);
      rows.files.push_back(
          {block.file_index, source.path, type_hash, block.row_offset, 0, block.outer_row_hashes});
    }
    NumberedRows::File& file = rows.files.back();
    file.row_count += static_cast<std::int64_t>(block.row_count);
    file.outer_row_hashes[1] = ~block.outer_row_hashes[1];
    file.sample.add_sample(block.sample);
    merge_timestamp_ranges(block.timestamp_ranges, file.timestamp_ranges);
  }
  return rows;
}

std::vector<EdgeIdRange> ImportFiles::list_id_ranges() const {
  std::vector<EdgeIdRange> ranges;
  for (const BlockSummary& block : blocks_) {
    if (block.id_range.is_empty()) continue;
    const auto type_hash = static_cast<std::uint32_t>(hash_bytes(sources_[block.file_index].name));
    auto range = std::ranges::find(ranges, type_hash, &EdgeIdRange::type_hash);
    if (range == ranges.end()) range = ranges.insert(range, {type_hash});
    range->add_range(block.id_range);
  }
  return ranges;
}

absl::flat_hash_map<std::uint64_t, std::size_t> ImportFiles::find_numbered_rows(
    const absl::flat_hash_set<std::uint64_t>& hashes) const {
  absl::flat_hash_map<std::uint64_t, std::size_t> file_indexes;
  if (hashes.empty()) return file_indexes;
  std::mutex mutex;
  process_blocks([&](const BlockTask& task, std::size_t /*thread_index*/) {
    if (!mappings_[task.file_index].has_row_numbers()) return;
    const auto look_up_row = [&](const std::vector<CsvCell>& cells, std::string_view event) {
      const NumberedRowHashes row = hash_numbered_row(cells, event);
      const std::uint64_t outer_row_hash = hash_numbered_event(event.substr(0, event.find('\n')));
      for (const std::uint64_t hash : {row.cell_hash, row.event_hash, outer_row_hash}) {
        if (!hashes.contains(hash)) continue;
        const std::lock_guard lock(mutex);
        std::size_t& file_index = file_indexes.emplace(hash, task.file_index).first->second;
        file_index = std::min(file_index, task.file_index);
      }
    };
    std::string events;
    mappings_[task.file_index].convert_block(task.block, 1, 1, events, look_up_row);
  });
  return file_indexes;
}

std::optional<std::array<std::string, 2>> ImportFiles::find_overlapping_files(
    const NumberedRows& rows) const {
  if (rows.files.size() == rows.type_hashes.size()) return std::nullopt;
  using RowPair = std::pair<std::uint64_t, std::uint64_t>;
  absl::flat_hash_map<RowPair, std::size_t> pair_files;
  absl::flat_hash_map<std::uint64_t, std::size_t> last_row_files;
  SharedRowFinder shared_rows;
  for (const NumberedRows::File& file : rows.files) {
    shared_rows.add_file(file.file_index, mappings_[file.file_index].get_header(), file.type_hash,
                         file.row_count);
    if (!may_continue_run(file, file.sample.tail_hashes))
      last_row_files.emplace(file.sample.tail_hashes.back(), file.file_index);
    for (const auto& hashes : {file.sample.head_hashes, file.sample.tail_hashes}) {
      if (hashes.front() != hashes.back())
        pair_files.emplace(RowPair(hashes.front(), hashes.back()), file.file_index);
    }
  }
  std::mutex mutex;
  std::set<std::pair<std::size_t, std::size_t>> overlaps;
  const auto look_up_key = [&](const auto& files, const auto& key, std::size_t file_index) {
    const auto entry = files.find(key);
    if (entry == files.end() || entry->second == file_index) return;
    const std::lock_guard lock(mutex);
    overlaps.emplace(file_index, entry->second);
  };
  for (const NumberedRows::File& file : rows.files) {
    if (!may_continue_run(file, file.sample.head_hashes))
      look_up_key(last_row_files, file.sample.head_hashes.front(), file.file_index);
  }
  process_blocks([&](const BlockTask& task, std::size_t /*thread_index*/) {
    if (!mappings_[task.file_index].has_row_numbers()) return;
    std::uint64_t previous_hash = 0;
    if (task.index > 0 && task.index <= blocks_.size()) {
      const BlockSummary& previous = blocks_[task.index - 1];
      if (previous.file_index == task.file_index && previous.row_count > 0)
        previous_hash = previous.sample.tail_hashes.back();
    }
    const auto look_up_row = [&](const std::vector<CsvCell>& cells, std::string_view event) {
      const std::uint64_t hash = hash_numbered_row(cells, event).event_hash;
      look_up_key(pair_files, RowPair(previous_hash, hash), task.file_index);
      previous_hash = hash;
      shared_rows.add_row(task.file_index, cells, event);
    };
    std::string events;
    mappings_[task.file_index].convert_block(task.block, 1, 1, events, look_up_row);
  });
  if (overlaps.empty()) {
    const auto pair = shared_rows.find_file_pair();
    if (!pair) return std::nullopt;
    overlaps.emplace(pair->second, pair->first);
  }
  return std::array{sources_[overlaps.begin()->first].path,
                    sources_[overlaps.begin()->second].path};
}

SampledRows ImportFiles::read_sampled_rows(const NumberedRows::File& file) const {
  const CsvEventMapping& mapping = mappings_[file.file_index];
  const std::vector<std::uint64_t>& hashes = file.sample.event_hashes.get_hashes();
  std::set outer_hashes(file.sample.head_hashes.begin(), file.sample.head_hashes.end());
  outer_hashes.insert(file.sample.tail_hashes.begin(), file.sample.tail_hashes.end());
  SampledRows rows{&mapping.get_header()};
  const auto add_row = [&](const std::vector<CsvCell>& cells, std::string_view event) {
    const std::uint64_t hash = hash_numbered_row(cells, event).event_hash;
    if (std::ranges::binary_search(hashes, hash)) rows.events.try_emplace(hash, event);
    if (outer_hashes.contains(hash)) rows.outer_events.try_emplace(hash, event);
  };
  BlockReader reader(*this, file.file_index);
  for (auto block = std::ranges::find(blocks_, file.file_index, &BlockSummary::file_index);
       block != blocks_.end(); ++block) {
    const std::optional<BlockTask> task = reader.read_block();
    if (!task || task->file_index != file.file_index) break;
    // A row of the file's sample is in the sample of its block.
    const auto has_any_hash = [](const auto& block_hashes, const auto& file_hashes) {
      return std::ranges::find_first_of(block_hashes, file_hashes) != block_hashes.end();
    };
    if (!has_any_hash(block->sample.event_hashes.get_hashes(), hashes) &&
        !has_any_hash(block->sample.head_hashes, outer_hashes) &&
        !has_any_hash(block->sample.tail_hashes, outer_hashes)) {
      continue;
    }
    std::string events;
    mapping.convert_block(task->block, 1, 1, events, add_row);
  }
  return rows;
}

std::map<std::int64_t, std::uint64_t> ImportFiles::read_row_hashes(
    const NumberedRows::File& file, const std::set<std::int64_t>& row_indexes) const {
  std::map<std::int64_t, std::uint64_t> hashes;
  std::int64_t row_index = 0;
  const auto add_row = [&](const std::vector<CsvCell>& cells, std::string_view event) {
    if (row_indexes.contains(row_index))
      hashes[row_index] = hash_numbered_row(cells, event).event_hash;
    ++row_index;
  };
  BlockReader reader(*this, file.file_index);
  for (auto block = std::ranges::find(blocks_, file.file_index, &BlockSummary::file_index);
       block != blocks_.end() && block->file_index == file.file_index; ++block) {
    const std::optional<BlockTask> task = reader.read_block();
    row_index = block->row_offset - file.row_offset;
    const auto next_index = row_indexes.lower_bound(row_index);
    if (!task || task->file_index != file.file_index || next_index == row_indexes.end()) break;
    if (*next_index >= row_index + static_cast<std::int64_t>(block->row_count)) continue;
    std::string events;
    mappings_[file.file_index].convert_block(task->block, 1, 1, events, add_row);
  }
  return hashes;
}

std::string ImportFiles::compute_fingerprint() const {
  std::vector<std::uint64_t> hashes{static_cast<std::uint64_t>(first_row_number_)};
  for (const BlockSummary& block : blocks_) hashes.push_back(block.event_hash);
  return fmt::format("{:016x}", XXH3_64bits(hashes.data(), hashes.size() * sizeof(std::uint64_t)));
}

void ImportFiles::produce_events(std::uint64_t first_seq,
                                 absl::FunctionRef<void(const ImportedEvents&)> consumer) const {
  std::vector<std::string> buffers(thread_count_);
  process_blocks([&](const BlockTask& task, std::size_t thread_index) {
    if (task.index >= blocks_.size() || blocks_[task.index].file_index != task.file_index ||
        blocks_[task.index].text_hash != hash_bytes(task.block.text)) {
      throw_error(ErrorCode::kInvalidRequest, "{} changed after it was validated",
                  sources_[task.file_index].path);
    }
    const BlockSummary& block = blocks_[task.index];
    if (block.row_count == 0 || block.first_seq + block.row_count <= first_seq) return;
    std::string& events = buffers[thread_index];
    events.clear();
    mappings_[task.file_index].convert_block(task.block, block.first_seq,
                                             first_row_number_ + block.row_offset, events);
    consumer({thread_index, events, block.first_seq + block.row_count - 1, block.row_count});
  });
}

}  // namespace epochgraph
