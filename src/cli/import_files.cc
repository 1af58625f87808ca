#include "cli/import_files.h"

#include <xxhash.h>

#include <filesystem>
#include <mutex>
#include <thread>

#include "base/text.h"
#include "cli/input_file.h"
#include "cli/progress_bar.h"

namespace epochgraph {
namespace {

// Part of the fingerprint: an import that was interrupted under another block size starts over.
constexpr std::size_t kBlockBytes = 1 << 20;
constexpr std::size_t kMaxRecordBytes = 16 << 20;

std::uint64_t hash_bytes(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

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
    const CsvEventMapping& mapping = files_.mappings_[file_index_];
    const std::uint64_t old_offset = file_ ? file_->get_offset() : 0;
    if (!file_) {
      file_.emplace(files_.sources_[file_index_].path, files_.options_.encoding)
          .read_text(kBlockBytes, text_);
      line_ = 1 + count_line_breaks(text_.substr(0, mapping.get_header_size()));
      text_.erase(0, mapping.get_header_size());
    }
    bool has_more = true;
    std::size_t size = 0;
    while (has_more && (size = find_last_record_end(text_, mapping.get_delimiter())) == 0) {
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

ImportFiles::ImportFiles(std::vector<ImportSource> sources, const Schema& schema,
                         const CsvOptions& options, std::int64_t first_row_number,
                         std::size_t thread_count)
    : sources_(std::move(sources)),
      options_(options),
      first_row_number_(first_row_number),
      thread_count_(thread_count) {
  for (const ImportSource& source : sources_) {
    if (std::filesystem::exists(source.path) && !std::filesystem::is_regular_file(source.path)) {
      throw_error(ErrorCode::kInvalidRequest,
                  "{} is not a regular file; an import reads each file twice", source.path);
    }
    std::string file_start;
    InputFile(source.path, options.encoding).read_text(kBlockBytes, file_start);
    const CsvEventMapping& mapping = mappings_.emplace_back(source, schema, options, file_start);
    if (mapping.get_skipped_record_count() > 0) {
      fmt::print(stderr, "note: {}: skipping {} rows above the header\n", source.path,
                 mapping.get_skipped_record_count());
    }
  }
  for (const auto& entry : options.column_names) {
    if (std::ranges::none_of(mappings_, [&](const CsvEventMapping& mapping) {
          return mapping.is_column_renamed(entry.first);
        })) {
      fmt::print(stderr, "note: --column: no file has the column {}\n", quote_text(entry.first));
    }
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
    summary.row_count =
        mappings_[task.file_index].convert_block(task.block, 1, first_row_number_, events);
    summary.text_hash = hash_bytes(task.block.text);
    summary.event_hash = hash_bytes(events);
    progress.add_progress(task.stored_bytes, summary.row_count);
    const std::lock_guard lock(mutex);
    blocks_.resize(std::max(blocks_.size(), task.index + 1));
    blocks_[task.index] = summary;
  });

  // Row numbers continue across the files of one edge type.
  std::map<std::pair<bool, std::string>, std::int64_t> row_counts;
  for (BlockSummary& block : blocks_) {
    const ImportSource& source = sources_[block.file_index];
    std::int64_t& earlier_row_count = row_counts[{source.is_edge_file(), source.name}];
    block.first_row_number = first_row_number_ + earlier_row_count;
    block.first_seq = row_count_ + 1;
    earlier_row_count += static_cast<std::int64_t>(block.row_count);
    row_count_ += block.row_count;
  }
}

std::string ImportFiles::compute_fingerprint() const {
  std::vector<std::uint64_t> hashes;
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
    mappings_[task.file_index].convert_block(task.block, block.first_seq, block.first_row_number,
                                             events);
    consumer({thread_index, events, block.first_seq + block.row_count - 1, block.row_count});
  });
}

}  // namespace epochgraph
