#include "tools/import/block_reader.h"

#include "tools/location.h"

namespace epochgraph {
namespace {

// Decoding is about a third of the work on a Parquet row.
std::size_t get_decoder_count(std::size_t thread_count) {
  return std::clamp<std::size_t>(thread_count / 2, 1, 8);
}

}  // namespace

BlockReader::BlockReader(std::span<const std::unique_ptr<EventMapping>> mappings,
                         std::size_t thread_count)
    : mappings_(mappings), parquet_blocks_(mappings, get_decoder_count(thread_count)) {}

std::optional<BlockTask> BlockReader::read_block() {
  for (; file_index_ < mappings_.size(); ++file_index_) {
    const auto* csv_mapping = dynamic_cast<const CsvEventMapping*>(mappings_[file_index_].get());
    std::optional<BlockTask> task = csv_mapping != nullptr
                                        ? read_csv_block(*csv_mapping)
                                        : parquet_blocks_.take_block(file_index_);
    if (!task) continue;
    task->index = next_index_++;
    return task;
  }
  return std::nullopt;
}

BlockTask BlockReader::read_csv_block(const CsvEventMapping& mapping) {
  const CsvHeader& header = mapping.get_header();
  const ImportSource& source = header.get_source();
  const std::uint64_t old_offset = text_file_ ? text_file_->get_offset() : 0;
  if (!text_file_) {
    text_file_.emplace(source.path, source.encoding, open_for_reading(source.path))
        .read_text(kImportBlockBytes, text_);
    mapping.verify_file_start(text_);
    line_ = 1 + count_line_breaks(text_.substr(0, header.get_size()));
    text_.erase(0, header.get_size());
  }
  bool has_more = true;
  std::size_t size = 0;
  while (has_more && (size = find_last_record_end(text_, header.get_dialect())) == 0) {
    if (text_.size() > kMaxImportRowBytes) {
      header.throw_at(line_, std::nullopt,
                      fmt::format("the row exceeds {} bytes; a closing quote may be missing",
                                  kMaxImportRowBytes));
    }
    has_more = text_file_->read_text(kImportBlockBytes, text_);
  }
  BlockTask task{.file_index = file_index_,
                 .stored_bytes = text_file_->get_offset() - old_offset,
                 .block = {std::exchange(text_, {}), line_}};
  if (has_more) {
    text_ = task.block.bytes.substr(size);
    task.block.bytes.resize(size);
    line_ += count_line_breaks(task.block.bytes);
  } else {
    text_file_.reset();
    ++file_index_;
  }
  return task;
}

}  // namespace epochgraph
