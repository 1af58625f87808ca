// The C interface of bridge/, which wraps Apache's Parquet library for Rust.
//
// Rows cross it as bytes. A row is a zero byte, and for each column a ParquetTag and a 64-bit word.
// Threads: one at a time for each reader or writer.
#pragma once

#include <cstddef>
#include <cstdint>

namespace epochgraph {

// The first six have the numbers and the words of ScalarType. The writer takes only those.
enum class ParquetTag : std::uint8_t {
  kNull,
  kInt,
  kDouble,
  kBool,
  kText,  // The word is the number of bytes that follow. They need not be UTF-8.
  kTimestamp,
  kLocalTimestamp,  // Milliseconds since 1970 on a clock of an unknown zone.
  kDate,            // Its midnight, as in kLocalTimestamp.
  kFloat,           // The bits of a 32-bit float.
  kDecimal,         // The word is the scale, and the unscaled __int128 follows.
  kUuid,            // As kText.
  kNanoseconds,     // Precedes a timestamp, with its part below a millisecond unless that is 0.
};

extern "C" {

struct ParquetReaderHandle;
struct ParquetWriterHandle;

struct ParquetBytes {
  const char* data = nullptr;
  std::size_t size = 0;
};

// The callbacks must not throw. A function that returns false or null has called report_error,
// except for parquet_get_column and parquet_find_metadata.
struct ParquetHost {
  void* context;
  bool (*read_bytes)(void* context, std::uint64_t offset, char* output, std::size_t size);
  bool (*write_bytes)(void* context, ParquetBytes bytes);
  void (*report_error)(void* context, ParquetBytes message);
};

struct ParquetInputColumn {
  ParquetBytes name;
  ParquetBytes unsupported_type;  // Such as "a time of day". Empty if the column can be selected.
  bool is_int96 = false;          // Its values have kLocalTimestamp.
};

struct ParquetOutputColumn {
  ParquetBytes name;
  ParquetTag tag;
};

struct ParquetRows {
  ParquetBytes bytes;
  std::uint64_t row_count = 0;
};

// Each column is read ahead by `window_bytes`. Readers with an equal `file_id` must have the same
// file, and share its decompressed pages.
ParquetReaderHandle* parquet_open_reader(const ParquetHost* host, std::uintptr_t file_id,
                                         std::uint64_t file_size, std::size_t window_bytes);
// Returns -1 if `index` is past the last row group.
std::int64_t parquet_get_group_row_count(const ParquetReaderHandle* reader, std::size_t index);
// Returns false if `index` is past the last column.
bool parquet_get_column(const ParquetReaderHandle* reader, std::size_t index,
                        ParquetInputColumn* column);
// Returns false if the footer's key-value metadata lack `key`.
bool parquet_find_metadata(const ParquetReaderHandle* reader, ParquetBytes key,
                           ParquetBytes* value);
// Before the first read. Rows have only the selected columns, in the file's order.
void parquet_select_column(ParquetReaderHandle* reader, std::size_t index);
// The indexes count from 0 through the whole file.
void parquet_select_rows(ParquetReaderHandle* reader, std::uint64_t begin_index,
                         std::uint64_t end_index);
// Reads rows until they have `min_bytes` or the selected ones end. They are valid until the next
// call. kNanoseconds does not count, because an import's fingerprint depends on where blocks end.
bool parquet_read_rows(ParquetReaderHandle* reader, std::size_t min_bytes, ParquetRows* rows);
void parquet_free_reader(ParquetReaderHandle* reader);

ParquetWriterHandle* parquet_open_writer(const ParquetHost* host,
                                         const ParquetOutputColumn* columns,
                                         std::size_t column_count);
bool parquet_write_row_group(ParquetWriterHandle* writer, ParquetBytes rows);
bool parquet_write_footer(ParquetWriterHandle* writer);
// May call write_bytes.
void parquet_free_writer(ParquetWriterHandle* writer);

}  // extern "C"

}  // namespace epochgraph
