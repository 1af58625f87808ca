// Reading and writing of Parquet files, as the rows of parquet_bridge.h. Errors are thrown as
// ErrorException, and name the file. Threads: one at a time for each object.
#pragma once

#include <exception>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "io/file_system.h"
#include "model/scalar.h"
#include "tools/parquet/parquet_bridge.h"
#include "tools/parquet/writer_conventions.h"

namespace epochgraph {

struct ParquetValue {
  ParquetTag tag = ParquetTag::kNull;
  std::int64_t word = 0;
  std::string_view bytes;        // Those that follow the word.
  std::int64_t nanoseconds = 0;  // Of a timestamp, below its millisecond.
};

// Replaces each element of `values` with the next column of the row.
void read_parquet_row(ByteReader& rows, std::span<ParquetValue> values);
void append_parquet_row(std::span<const Scalar> values, std::string& rows);

bool is_parquet_file(File& file);

// Carries the exception of a callback, or the library's message, out of the bridge.
struct ParquetCallbacks {
  ParquetHost make_host();
  [[noreturn]] void throw_failure(std::string_view context) const;

  std::function<void(std::uint64_t offset, std::span<char> output)> read_bytes;
  std::function<void(std::string_view bytes)> write_bytes;
  std::exception_ptr exception;
  std::string message;
};

// Consecutive small row groups, or a part of a large one.
struct ParquetSegment {
  std::uint64_t first_row = 1;
  std::uint64_t row_count = 0;
  bool is_inside_group = false;  // Its reader has to pass the group's earlier rows.
  bool operator==(const ParquetSegment&) const = default;
};

struct ParquetLayout {
  std::vector<ParquetColumn> columns;
  std::vector<ParquetSegment> segments;  // None is empty.
  std::uint64_t row_count = 0;
  std::uint64_t byte_count = 0;
  bool operator==(const ParquetLayout&) const = default;
};

class ParquetReader {
 public:
  // Readers with the same `file_id` share the file's decompressed pages. It outlives them.
  ParquetReader(std::string path, std::unique_ptr<File> file, const void* file_id = nullptr);
  ~ParquetReader();
  ParquetReader(const ParquetReader&) = delete;
  ParquetReader& operator=(const ParquetReader&) = delete;

  ParquetLayout read_layout() const;
  // Before the first read.
  void select_column(std::size_t index) { parquet_select_column(handle_.get(), index); }
  void select_segment(const ParquetSegment& segment);
  // Replaces `rows` with at least `min_bytes` of that segment's rows, or with its rest. Returns
  // their number.
  std::uint64_t read_rows(std::size_t min_bytes, std::string& rows);

 private:
  const std::string path_;
  const std::unique_ptr<File> file_;
  ParquetCallbacks callbacks_;
  std::unique_ptr<ParquetReaderHandle, decltype(&parquet_free_reader)> handle_{nullptr,
                                                                               parquet_free_reader};
  std::uint64_t next_row_ = 1;
};

class ParquetWriter {
 public:
  // `columns` have a name and a type. `write_bytes` receives the file's bytes in order.
  ParquetWriter(std::string path, std::span<const std::pair<std::string, ScalarType>> columns,
                std::function<void(std::string_view bytes)> write_bytes);
  ~ParquetWriter();
  ParquetWriter(const ParquetWriter&) = delete;
  ParquetWriter& operator=(const ParquetWriter&) = delete;

  void write_row_group(std::string_view rows);
  void write_footer();

 private:
  const std::string path_;
  ParquetCallbacks callbacks_;
  ParquetWriterHandle* handle_ = nullptr;
};

}  // namespace epochgraph
