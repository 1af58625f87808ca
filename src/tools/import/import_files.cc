#include "tools/import/import_files.h"

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <filesystem>
#include <map>
#include <mutex>
#include <thread>

#include "base/text.h"
#include "io/input_file.h"
#include "tools/event_sender.h"
#include "tools/import/repeated_hash_finder.h"
#include "tools/progress_bar.h"

namespace epochgraph {
namespace {

// Part of the fingerprint: an import that was interrupted under another block size starts over.
constexpr std::size_t kBlockBytes = 1 << 20;
constexpr std::size_t kMaxRecordBytes = 16 << 20;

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

// The file of `source`, or those of its directory.
std::vector<ImportSource> list_parts(const ImportSource& source) {
  std::vector<ImportSource> parts;
  for (const std::string& path : list_data_files(source.path)) {
    parts.emplace_back(source).path = path;
    if (path != source.path) parts.back().directory = source.path;
  }
  return parts;
}

// The last matching option counts.
std::string select_encoding(const CsvOptions& options, const ImportSource& part) {
  std::string encoding = options.encoding;
  for (const FileEncoding& entry : options.file_encodings) {
    if (part.is_in_scope(entry.scope)) encoding = entry.encoding;
  }
  return encoding;
}

void check_scopes(const CsvOptions& options, const std::vector<ImportSource>& sources) {
  absl::flat_hash_set<std::string> scopes;
  for (const ImportSource& source : sources) {
    for (const ImportSource& part : list_parts(source)) {
      for (const std::string& scope : part.list_scopes()) scopes.insert(scope);
    }
  }
  const auto check_scope = [&](std::string_view option_name, const std::string& scope) {
    if (scopes.contains(scope)) return;
    throw_error(ErrorCode::kInvalidRequest, "{}: the command has no file, label or type {}",
                option_name, quote_text(scope));
  };
  for (const FileEncoding& entry : options.file_encodings) check_scope("--encoding", entry.scope);
  for (const HeaderDeclaration& entry : options.header_declarations) {
    if (!entry.scope.empty())
      check_scope(entry.has_header ? "--header" : "--no-header", entry.scope);
  }
  for (const ScopedColumns& entry : options.id_columns) {
    if (!entry.scope.empty()) check_scope("--id-from", entry.scope);
  }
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

// A rule with the exact name of one file's column may not be meant for another file's similar
// column, if that one holds a key or property by itself.
void check_similar_columns(const CsvOptions& options, const std::deque<CsvEventMapping>& mappings) {
  std::map<std::size_t, std::string> exact_match_paths;  // By rule index.
  for (const CsvEventMapping& mapping : mappings) {
    for (const CsvColumn& column : mapping.get_header().get_columns()) {
      if (column.applied_rule && column.selection == ColumnSelection::kExactName)
        exact_match_paths.emplace(*column.applied_rule, mapping.get_header().get_source().path);
    }
  }
  for (const CsvEventMapping& mapping : mappings) {
    for (const CsvColumn& column : mapping.get_header().get_columns()) {
      if (!column.applied_rule || column.selection != ColumnSelection::kSimilarName ||
          column.name_without_rule.empty() || column.name_without_rule == column.name ||
          !exact_match_paths.contains(*column.applied_rule)) {
        continue;
      }
      const ColumnRule& rule = options.column_rules[*column.applied_rule];
      throw_error(ErrorCode::kInvalidRequest,
                  "{0}: --column {1}={2} names a column of {3}, and only resembles {4} here; limit "
                  "it to one file with FILE:COLUMN=NAME, or add a rule with that exact name",
                  mapping.get_header().get_source().path, rule.selector, rule.target,
                  exact_match_paths.at(*column.applied_rule), quote_text(column.header));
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
  for (const ScopedColumns& entry : options.id_columns) {
    if (std::ranges::any_of(mappings, [&](const CsvEventMapping& mapping) {
          const CsvHeader& header = mapping.get_header();
          return header.has_derived_ids() &&
                 (entry.scope.empty() || header.get_source().is_in_scope(entry.scope));
        })) {
      continue;
    }
    throw_error(ErrorCode::kInvalidRequest,
                "--id-from {} applies to no file: it needs an edge type that declares an id, and a "
                "file without the column id; --column id= skips that column",
                fmt::join(entry.names, ","));
  }
  for (const ColumnTimestampFormat& entry : options.column_formats) {
    if (std::ranges::any_of(mappings, [&](const CsvEventMapping& mapping) {
          return !mapping.get_header().select_columns("--timestamp-format", entry.column).empty();
        })) {
      continue;
    }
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
  explicit BlockReader(const ImportFiles& files) : files_(files) {}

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
  std::size_t file_index_ = 0;
  std::size_t next_index_ = 0;
  std::optional<InputFile> file_;
  std::string text_;  // Read, but not yet in a block.
  std::uint64_t line_ = 1;
};

ImportFiles::ImportFiles(const std::vector<ImportSource>& sources, const Schema& schema,
                         const CsvOptions& options, std::size_t thread_count)
    : options_(options), thread_count_(thread_count) {
  check_scopes(options, sources);
  for (std::size_t index = 0; index < sources.size(); ++index) {
    add_source(sources[index], schema);
    argument_indexes_.resize(sources_.size(), index);
  }
  if (sources_.empty()) {
    throw_error(ErrorCode::kInvalidRequest, "{}: line 1: expected a header row",
                sources.at(0).path);
  }
  check_column_options(options, mappings_);
  check_similar_columns(options, mappings_);
  check_id_spaces(mappings_);
}

void ImportFiles::add_source(ImportSource source, const Schema& schema) {
  const std::size_t first_index = sources_.size();
  for (ImportSource& part : list_parts(source)) {
    part.encoding = select_encoding(options_, part);
    add_file(part, schema);
    if (source.has_backslash_escapes || part.path == source.path ||
        sources_.size() == first_index ||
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
    std::size_t group_size, absl::FunctionRef<void(const BlockTask&, std::size_t)> process) const {
  std::mutex mutex;
  BlockReader reader(*this);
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
  return std::ranges::any_of(mappings_, &CsvHeader::has_derived_ids, &CsvEventMapping::get_header);
}

void ImportFiles::validate_rows() {
  std::uint64_t total_bytes = 0;
  for (const ImportSource& source : sources_)
    total_bytes += std::filesystem::file_size(source.path);
  ProgressBar progress("Validating", total_bytes);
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
    };
    summary.row_count = mappings_[task.file_index].convert_block(task.block, 1, events, add_edge,
                                                                 &summary.observations);
    edge_hashes.add_hashes(hashes);
    summary.text_hash = hash_bytes(task.block.text);
    summary.event_hash = hash_bytes(events);
    progress.add_progress(task.stored_bytes, summary.row_count);
    const std::lock_guard lock(mutex);
    blocks_.resize(std::max(blocks_.size(), task.index + 1));
    blocks_[task.index] = summary;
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
    std::size_t counted_bytes = 0;
    const auto compare_edge = [&](const EdgeDigest& digest, std::size_t offset) {
      if (!hashes.contains(digest[0])) return;
      row.second += count_line_breaks(
          std::string_view(task.block.text).substr(counted_bytes, offset - counted_bytes));
      counted_bytes = offset;
      const std::lock_guard lock(mutex);
      const auto [entry, is_new] = first_rows.emplace(digest, row);
      if (is_new) return;
      const std::pair duplicate{std::max(row, entry->second), std::min(row, entry->second)};
      first_duplicate = std::min(duplicate, first_duplicate.value_or(duplicate));
      entry->second = duplicate.second;
    };
    std::string events;
    mappings_[task.file_index].convert_block(task.block, 1, events, compare_edge);
  });
  if (!first_duplicate) return;
  const auto [row, earlier_row] = *first_duplicate;
  mappings_[row.first].get_header().throw_at(
      row.second, std::nullopt,
      fmt::format(
          "the row has the same endpoints and --id-from key as line {} of {}, so both would "
          "be one edge; remove one, name more columns, or give the file an id column",
          earlier_row.second, sources_[earlier_row.first].path));
}

void ImportFiles::check_observations() const {
  const auto escaping_file = std::ranges::find_if(mappings_, [](const CsvEventMapping& mapping) {
    return mapping.get_header().get_dialect().has_backslash_escapes;
  });
  // One program wrote all parts of a directory.
  absl::flat_hash_set<std::size_t> arguments_without_escapes;
  for (const BlockSummary& block : blocks_) {
    if (block.observations.contradicts_backslash_escapes)
      arguments_without_escapes.insert(argument_indexes_[block.file_index]);
  }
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
  for (const CsvEventMapping& mapping : mappings_) {
    for (const PropertyDefinition& target : mapping.get_header().get_targets()) {
      if (target.merge_rule == MergeRule::kSum && mapping.get_header().find_column(target.name))
        return target.name;
    }
  }
  return std::nullopt;
}

std::string ImportFiles::compute_fingerprint() const {
  std::vector<std::uint64_t> hashes;
  hashes.reserve(blocks_.size());
  for (const BlockSummary& block : blocks_) hashes.push_back(block.event_hash);
  return fmt::format("{:016x}", XXH3_64bits(hashes.data(), hashes.size() * sizeof(std::uint64_t)));
}

void ImportFiles::produce_events(std::uint64_t first_seq,
                                 absl::FunctionRef<void(const ImportedEvents&)> consumer,
                                 std::size_t group_size) const {
  std::vector<std::string> buffers(thread_count_);
  process_blocks(group_size, [&](const BlockTask& task, std::size_t thread_index) {
    if (task.index >= blocks_.size() || blocks_[task.index].file_index != task.file_index ||
        blocks_[task.index].text_hash != hash_bytes(task.block.text)) {
      throw_error(ErrorCode::kInvalidRequest, "{} changed after it was validated",
                  sources_[task.file_index].path);
    }
    const BlockSummary& block = blocks_[task.index];
    if (block.row_count == 0 || block.first_seq + block.row_count <= first_seq) return;
    std::string& events = buffers[thread_index];
    events.clear();
    mappings_[task.file_index].convert_block(task.block, block.first_seq, events);
    const BlockSummary& last_block =
        blocks_[std::min(blocks_.size(), (task.index / group_size + 1) * group_size) - 1];
    const std::uint64_t end_seq = block.first_seq + block.row_count;
    consumer({thread_index, events, end_seq - 1, block.row_count,
              end_seq == last_block.first_seq + last_block.row_count});
  });
}

}  // namespace epochgraph
