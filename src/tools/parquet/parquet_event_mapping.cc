#include "tools/parquet/parquet_event_mapping.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <simdjson.h>

#include <cmath>

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;

std::vector<std::string> list_names(const std::vector<ParquetColumn>& columns) {
  std::vector<std::string> names(columns.size());
  std::ranges::transform(columns, names.begin(), &ParquetColumn::name);
  return names;
}

// The shortest text that gives the same float. A whole number gets ".0", like a data frame's, or an
// exponent if it may have been rounded, so that neither passes for an exact id.
template <typename Float>
void format_float(Float number, std::string& text) {
  if (std::isnan(number)) {
    text = "NaN";
    return;
  }
  fmt::format_to(std::back_inserter(text), "{}", number);
  if (text.find_first_not_of("-0123456789") != std::string::npos) return;
  const bool is_exact = std::abs(number) < std::ldexp(1.0, std::numeric_limits<Float>::digits);
  const std::size_t point_offset = number < 0 ? 2 : 1;
  const std::size_t exponent = text.size() - point_offset;
  text = is_exact ? text + ".0" : fmt::format("{}e+{}", text.insert(point_offset, "."), exponent);
}

// Only a string keeps the trailing zeros of the scale.
void format_decimal(const ParquetValue& value, ScalarType type, std::string& text) {
  const auto unscaled = ByteReader(value.bytes).read_fixed<__int128>();
  const auto scale = static_cast<std::size_t>(value.word);
  fmt::format_to(std::back_inserter(text), "{:0{}}", unscaled, scale + (unscaled < 0 ? 2 : 1));
  if (scale == 0) return;
  text.insert(text.size() - scale, ".");
  if (type == ScalarType::kString) return;
  text.resize(text.find_last_not_of('0') + 1);
  if (text.back() == '.') text.pop_back();
}

// Returns nullopt unless one division of two exact doubles gives the nearest one.
std::optional<double> divide_decimal(const ParquetValue& value) {
  constexpr std::int64_t kMaxExactInteger = std::int64_t{1} << 53;
  constexpr std::int64_t kMaxExactScale = 22;
  const auto unscaled = ByteReader(value.bytes).read_fixed<__int128>();
  if (unscaled < -kMaxExactInteger || unscaled > kMaxExactInteger || value.word > kMaxExactScale)
    return std::nullopt;
  double divisor = 1;
  for (std::int64_t digit_count = 0; digit_count < value.word; ++digit_count) divisor *= 10;
  return static_cast<double>(static_cast<std::int64_t>(unscaled)) / divisor;
}

void format_value(const ParquetValue& value, ScalarType type, std::string& text) {
  text.clear();
  switch (value.tag) {
    case ParquetTag::kNull:
    case ParquetTag::kText:
      break;
    case ParquetTag::kInt:
      text = fmt::format_int(value.word).c_str();
      break;
    case ParquetTag::kBool:
      text = value.word != 0 ? "true" : "false";
      break;
    case ParquetTag::kDouble:
      return format_float(std::bit_cast<double>(value.word), text);
    case ParquetTag::kFloat:
      return format_float(std::bit_cast<float>(static_cast<std::uint32_t>(value.word)), text);
    case ParquetTag::kDecimal:
      return format_decimal(value, type, text);
    case ParquetTag::kTimestamp:
    case ParquetTag::kLocalTimestamp:
    case ParquetTag::kDate:
      text = format_timestamp(value.word);
      if (value.tag != ParquetTag::kTimestamp)
        text.resize(text.find(value.tag == ParquetTag::kDate ? 'T' : 'Z'));
      break;
    case ParquetTag::kUuid:
      text = absl::BytesToHexString({value.bytes.data(), value.bytes.size()});
      for (const std::size_t offset : {20, 16, 12, 8})
        text.insert(std::min(offset, text.size()), "-");
      break;
  }
}

bool is_time(ParquetTag tag) {
  return tag == ParquetTag::kTimestamp || tag == ParquetTag::kLocalTimestamp ||
         tag == ParquetTag::kDate;
}

}  // namespace

ParquetEventMapping::ParquetEventMapping(const ImportSource& source, const Schema& schema,
                                         const CsvOptions& options, ParquetLayout layout)
    : EventMapping(source, schema, options, list_names(layout.columns)),
      layout_(std::move(layout)),
      value_indexes_(layout_.columns.size()) {
  for (std::size_t index = 0; index < layout_.columns.size(); ++index) {
    const CsvColumn& column = header_.get_columns()[index];
    const bool is_read = !column.name.empty() || !column.second_name.empty() ||
                         std::ranges::count(header_.get_id_columns(), index) > 0;
    if (!is_read && column.is_skipped && !column.has_source_name) continue;
    if (!is_read) {
      header_.throw_at(0, index,
                       fmt::format("the column is no property; name it with --column "
                                   "'#{0}=NAME', or skip it with --column '#{0}='",
                                   index + 1));
    }
    if (!layout_.columns[index].unsupported_type.empty()) {
      header_.throw_at(0, index,
                       fmt::format("no property can hold {}; convert the column, or skip it with "
                                   "--column '{}='",
                                   layout_.columns[index].unsupported_type, column.header));
    }
    value_indexes_[index] = selected_columns_.size();
    selected_columns_.push_back(index);
  }
}

void ParquetEventMapping::select_columns(ParquetReader& reader) const {
  if (reader.read_layout() != layout_)
    throw_error(kInvalid, "{} changed after its footer was read", header_.get_source().path);
  for (const std::size_t index : selected_columns_) reader.select_column(index);
}

Result<Scalar> ParquetEventMapping::convert_value(const EventField& field,
                                                  const ParquetValue& value,
                                                  std::string& buffer) const {
  if (value.tag == ParquetTag::kText) {
    if (simdjson::validate_utf8(value.bytes)) return parse_field(field, {value.bytes, true});
    return make_error(kInvalid, "the value is not UTF-8; convert a binary column to text");
  }
  if (is_time(value.tag) && (value.word < kMinTimestampMs || value.word > kMaxTimestampMs))
    return make_error(kInvalid, "the value is outside the years 1 to 9999");
  if (is_time(value.tag) && field.type == ScalarType::kTimestamp) {
    const std::optional<TimestampMs> timestamp =
        value.tag == ParquetTag::kTimestamp
            ? value.word
            : resolve_local_timestamp(value.word, field.format.timestamps);
    if (timestamp) return Scalar::make_timestamp(*timestamp);
  }
  // A --null text also applies to numbers.
  if (static_cast<ScalarType>(value.tag) == field.type && field.format.null_texts.empty()) {
    const Scalar scalar{field.type, value.word};
    if (field.type != ScalarType::kFloat || std::isfinite(scalar.get_float())) return scalar;
  }
  if (value.tag == ParquetTag::kDecimal && field.type == ScalarType::kFloat &&
      field.format.null_texts.empty()) {
    if (const std::optional<double> number = divide_decimal(value))
      return Scalar::make_float(*number);
  }
  format_value(value, field.type, buffer);
  if (field.format.has_decimal_comma &&
      (field.type == ScalarType::kInt || field.type == ScalarType::kFloat))
    std::ranges::replace(buffer, '.', ',');
  return parse_field(field, {buffer});
}

std::uint64_t ParquetEventMapping::convert_block(const RowBlock& block, std::uint64_t first_seq,
                                                 std::string& events,
                                                 const EdgeDigestVisitor& visitor,
                                                 CsvBlockObservations* /*observations*/) const {
  std::vector<ParquetValue> values(selected_columns_.size());
  std::vector<std::string> buffers(values.size());
  const auto read_value = [&](const EventField& field) {
    const std::size_t column_index = *field.column_index;
    if (column_index >= layout_.columns.size())
      return parse_field(field,
                         header_.get_partition_cells()[column_index - layout_.columns.size()]);
    const std::size_t index = value_indexes_[column_index];
    return convert_value(field, values[index], buffers[index]);
  };
  DerivedEdgeKey key = create_edge_key();
  std::uint64_t row_count = 0;
  for (ByteReader rows(block.bytes); !rows.is_at_end(); ++row_count) {
    const std::size_t remaining_bytes = rows.get_remaining().size();
    read_parquet_row(rows, values);
    if (remaining_bytes - rows.get_remaining().size() > kMaxImportRowBytes) {
      header_.throw_at(block.first_line + row_count, std::nullopt,
                       fmt::format("the row exceeds {} bytes", kMaxImportRowBytes));
    }
    std::size_t column_index = 0;
    const Status status =
        append_event(first_seq + row_count, read_value, key, events, column_index);
    if (!status)
      header_.throw_at(block.first_line + row_count, column_index, status.get_error().message);
    if (visitor && header_.has_derived_ids()) visitor(key.compute_digest(), row_count);
  }
  return row_count;
}

}  // namespace epochgraph
