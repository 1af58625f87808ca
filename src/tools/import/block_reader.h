// Cuts the files of an import into blocks of whole rows, in order and always at the same rows.
// Errors are thrown as ErrorException. Threads: one at a time.
#pragma once

#include <memory>
#include <span>

#include "io/input_file.h"
#include "tools/csv/csv_event_mapping.h"
#include "tools/parquet/parquet_prefetcher.h"

namespace epochgraph {

class BlockReader {
 public:
  // `mappings` has one element for each file, and outlives the reader.
  BlockReader(std::span<const std::unique_ptr<EventMapping>> mappings, std::size_t thread_count);

  std::size_t get_next_index() const { return next_index_; }
  std::optional<BlockTask> read_block();

 private:
  BlockTask read_csv_block(const CsvEventMapping& mapping);

  const std::span<const std::unique_ptr<EventMapping>> mappings_;
  std::size_t file_index_ = 0;
  std::size_t next_index_ = 0;
  std::uint64_t line_ = 1;
  std::optional<InputFile> text_file_;
  std::string text_;  // Read, but not yet in a block.
  ParquetPrefetcher parquet_blocks_;
};

}  // namespace epochgraph
