#include "tools/parquet/parquet_file.h"

#include <absl/base/dynamic_annotations.h>

#include "base/text.h"
#include "tools/location.h"

namespace epochgraph {
namespace {

// The second is that of a file with an encrypted footer.
constexpr std::string_view kMagics[] = {"PAR1", "PARE"};

// An import's blocks end with their segment, so a change makes an interrupted import start over.
constexpr std::uint64_t kMinSegmentRowCount = 100'000;
constexpr std::uint64_t kMaxSegmentRowCount = 1 << 18;
constexpr std::uint64_t kMaxSegmentsPerGroup = 1 << 10;
// An object store needs few, large requests. A local reader skips pages by their headers.
constexpr std::size_t kS3WindowBytes = 4 << 20;
constexpr std::size_t kLocalWindowBytes = 16 << 10;

constexpr ParquetTag get_tag(ScalarType type) { return static_cast<ParquetTag>(type); }

static_assert(get_tag(ScalarType::kNull) == ParquetTag::kNull &&
              get_tag(ScalarType::kInt) == ParquetTag::kInt &&
              get_tag(ScalarType::kFloat) == ParquetTag::kDouble &&
              get_tag(ScalarType::kBool) == ParquetTag::kBool &&
              get_tag(ScalarType::kString) == ParquetTag::kText &&
              get_tag(ScalarType::kTimestamp) == ParquetTag::kTimestamp);

// The bridge is not instrumented, so ThreadSanitizer does not see the locks of its shared pages.
class SharedPageAccess {
 public:
  SharedPageAccess() { ABSL_ANNOTATE_IGNORE_READS_AND_WRITES_BEGIN(); }
  SharedPageAccess(const SharedPageAccess&) = delete;
  SharedPageAccess& operator=(const SharedPageAccess&) = delete;
  ~SharedPageAccess() { ABSL_ANNOTATE_IGNORE_READS_AND_WRITES_END(); }
};

template <typename Function>
bool run_callback(void* context, const Function& function) noexcept {
  auto& callbacks = *static_cast<ParquetCallbacks*>(context);
  try {
    function(callbacks);
    return true;
  } catch (...) {
    callbacks.exception = std::current_exception();
    return false;
  }
}

}  // namespace

void read_parquet_row(ByteReader& rows, std::span<ParquetValue> values) {
  rows.read_byte();
  for (ParquetValue& value : values) {
    value.tag = rows.read_fixed<ParquetTag>();
    value.nanoseconds = 0;
    if (value.tag == ParquetTag::kNanoseconds) {
      value.nanoseconds = rows.read_fixed<std::int64_t>();
      value.tag = rows.read_fixed<ParquetTag>();
    }
    value.word = rows.read_fixed<std::int64_t>();
    const bool has_size = value.tag == ParquetTag::kText || value.tag == ParquetTag::kUuid;
    value.bytes = rows.read_raw(has_size                            ? value.word
                                : value.tag == ParquetTag::kDecimal ? sizeof(__int128)
                                                                    : 0);
  }
}

void append_parquet_row(std::span<const Scalar> values, std::string& rows) {
  ByteWriter writer(rows);
  writer.write_byte(0);
  for (const Scalar& value : values) {
    writer.write_fixed(get_tag(value.type));
    writer.write_fixed(value.type == ScalarType::kString ? std::ssize(value.text) : value.bits);
    writer.write_raw(value.text);
  }
}

// A CSV header may begin with a name such as PARENT, but no text has the footer's size and magic.
bool is_parquet_file(File& file) {
  const std::string magic = get_or_throw(file.read_at(0, 4));
  if (magic != kMagics[1]) return magic == kMagics[0];
  const std::uint64_t size = get_or_throw(file.get_size());
  return size >= 12 && get_or_throw(file.read_at(size - 5, 5)) == '\0' + magic;
}

ParquetHost ParquetCallbacks::make_host() {
  return {this,
          [](void* context, std::uint64_t offset, char* output, std::size_t size) {
            return run_callback(context, [&](ParquetCallbacks& callbacks) {
              callbacks.read_bytes(offset, {output, size});
            });
          },
          [](void* context, ParquetBytes bytes) {
            return run_callback(context, [&](ParquetCallbacks& callbacks) {
              callbacks.write_bytes({bytes.data, bytes.size});
            });
          },
          [](void* context, ParquetBytes text) {
            run_callback(context, [&](ParquetCallbacks& callbacks) {
              callbacks.message.assign(text.data, text.size);
            });
          }};
}

void ParquetCallbacks::throw_failure(std::string_view context) const {
  if (exception) std::rethrow_exception(exception);
  throw_error(ErrorCode::kInvalidRequest, "{}: {}", context, truncate_text(message, 300));
}

ParquetReader::ParquetReader(std::string path, std::unique_ptr<File> file, const void* file_id)
    : path_(std::move(path)), file_(std::move(file)) {
  callbacks_.read_bytes = [this](std::uint64_t offset, std::span<char> output) {
    const std::string bytes = get_or_throw(file_->read_at(offset, output.size()));
    if (bytes.size() != output.size())
      throw_error(ErrorCode::kInvalidRequest, "{} changed while it was read", path_);
    bytes.copy(output.data(), output.size());
  };
  const ParquetHost host = callbacks_.make_host();
  handle_.reset(parquet_open_reader(
      &host, std::bit_cast<std::uintptr_t>(file_id != nullptr ? file_id : this),
      get_or_throw(file_->get_size()), is_s3_location(path_) ? kS3WindowBytes : kLocalWindowBytes));
  if (!handle_) callbacks_.throw_failure(path_ + ": cannot read the Parquet footer");
}

ParquetReader::~ParquetReader() {
  const SharedPageAccess access;
  handle_.reset();
}

ParquetLayout ParquetReader::read_layout() const {
  ParquetLayout layout{.byte_count = get_or_throw(file_->get_size())};
  auto& [columns, segments, row_count, byte_count] = layout;
  for (ParquetInputColumn column; parquet_get_column(handle_.get(), columns.size(), &column);) {
    columns.push_back({{column.name.data, column.name.size},
                       {column.unsupported_type.data, column.unsupported_type.size},
                       column.is_int96});
  }
  std::int64_t count = 0;
  for (std::size_t index = 0; (count = parquet_get_group_row_count(handle_.get(), index)) >= 0;
       ++index) {
    // A footer may claim any counts, so the segments grow with their sum.
    const std::uint64_t max_part_size =
        std::max(kMaxSegmentRowCount, (row_count + count) / kMaxSegmentsPerGroup);
    for (std::uint64_t offset = 0; std::cmp_less(offset, count); offset += max_part_size) {
      if (offset > 0 || segments.empty() || segments.back().row_count >= kMinSegmentRowCount)
        segments.push_back({.first_row = row_count + offset + 1, .is_inside_group = offset > 0});
      segments.back().row_count += std::min(max_part_size, count - offset);
    }
    row_count += count;
  }
  const auto find_metadata = [&](std::string_view key) -> std::optional<std::string_view> {
    ParquetBytes value;
    if (!parquet_find_metadata(handle_.get(), {key.data(), key.size()}, &value))
      return std::nullopt;
    return std::string_view(value.data, value.size);
  };
  apply_spark_metadata(find_metadata, columns);
  add_pandas_index(path_, find_metadata, row_count, columns);
  return layout;
}

void ParquetReader::select_segment(const ParquetSegment& segment) {
  parquet_select_rows(handle_.get(), segment.first_row - 1,
                      segment.first_row - 1 + segment.row_count);
  next_row_ = segment.first_row;
}

std::uint64_t ParquetReader::read_rows(std::size_t min_bytes, std::string& rows) {
  ParquetRows result;
  if (const SharedPageAccess access; !parquet_read_rows(handle_.get(), min_bytes, &result)) {
    callbacks_.throw_failure(
        fmt::format("{}: cannot read the Parquet data at or after row {}", path_, next_row_));
  }
  rows.assign(result.bytes.data, result.bytes.size);
  next_row_ += result.row_count;
  return result.row_count;
}

ParquetWriter::ParquetWriter(std::string path,
                             std::span<const std::pair<std::string, ScalarType>> columns,
                             std::function<void(std::string_view)> write_bytes)
    : path_(std::move(path)), callbacks_{.write_bytes = std::move(write_bytes)} {
  std::vector<ParquetOutputColumn> output_columns;
  for (const auto& [name, type] : columns)
    output_columns.push_back({{name.data(), name.size()}, get_tag(type)});
  const ParquetHost host = callbacks_.make_host();
  handle_ = parquet_open_writer(&host, output_columns.data(), output_columns.size());
  if (handle_ == nullptr) callbacks_.throw_failure("cannot write " + path_);
}

ParquetWriter::~ParquetWriter() {
  // The library flushes the buffer of an unfinished file.
  callbacks_.write_bytes = [](std::string_view /*bytes*/) {};
  parquet_free_writer(handle_);
}

void ParquetWriter::write_row_group(std::string_view rows) {
  if (!parquet_write_row_group(handle_, {rows.data(), rows.size()}))
    callbacks_.throw_failure("cannot write " + path_);
}

void ParquetWriter::write_footer() {
  if (!parquet_write_footer(handle_)) callbacks_.throw_failure("cannot write " + path_);
}

}  // namespace epochgraph
