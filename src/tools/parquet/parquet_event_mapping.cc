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

void format_decimal(const ParquetValue& value, bool keeps_scale, std::string& text) {
  const auto unscaled = ByteReader(value.bytes).read_fixed<__int128>();
  const auto scale = static_cast<std::size_t>(value.word);
  fmt::format_to(std::back_inserter(text), "{:0{}}", unscaled, scale + (unscaled < 0 ? 2 : 1));
  if (scale == 0) return;
  text.insert(text.size() - scale, ".");
  if (keeps_scale) return;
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

// One instant has the same text in every unit.
void format_time(const ParquetValue& value, std::string& text) {
  text = format_timestamp(value.word);
  text.resize(text.find(value.tag == ParquetTag::kDate ? 'T' : 'Z'));
  if (value.nanoseconds != 0) {
    text += fmt::format("{:06}", value.nanoseconds);
    if (text.ends_with("000")) text.resize(text.size() - 3);
  }
  if (value.tag == ParquetTag::kTimestamp) text += 'Z';
}

void format_value(const ParquetValue& value, bool keeps_scale, std::string& text) {
  text.clear();
  switch (value.tag) {
    case ParquetTag::kNull:
    case ParquetTag::kText:
    case ParquetTag::kNanoseconds:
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
      return format_decimal(value, keeps_scale, text);
    case ParquetTag::kTimestamp:
    case ParquetTag::kLocalTimestamp:
    case ParquetTag::kDate:
      return format_time(value, text);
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

std::uint8_t get_spelling(ParquetTag tag) {
  switch (tag) {
    case ParquetTag::kTimestamp:
      return kInstantSpelling;
    case ParquetTag::kLocalTimestamp:
      return kLocalTimeSpelling;
    case ParquetTag::kDate:
      return kDateSpelling;
    case ParquetTag::kDecimal:
      return kDecimalSpelling;
    case ParquetTag::kDouble:
    case ParquetTag::kFloat:
      return kFloatSpelling;
    case ParquetTag::kBool:
      return kBoolSpelling;
    default:
      return 0;
  }
}

// Returns whether the value's meaning differs from that in release 0.3.0.
Result<bool> apply_time_conventions(const ParquetColumn& column, ScalarType type,
                                    const TimestampOptions& options, ParquetValue& value) {
  const std::int64_t stored_time = value.word;
  // Spark does not rebase a timestamp without a zone.
  if (column.has_hybrid_calendar && (value.tag != ParquetTag::kLocalTimestamp || column.is_int96)) {
    const std::optional<TimestampMs> time =
        rebase_hybrid_time(column, value.word, value.tag == ParquetTag::kDate);
    if (!time) {
      return make_error(kInvalid,
                        "the timestamp is before 1900 in Spark's legacy calendar, where it depends "
                        "on the writer's zone; write the file with the rebase mode CORRECTED");
    }
    value.word = *time;
  }
  if (type != ScalarType::kTimestamp) return value.word != stored_time || value.nanoseconds != 0;
  if (column.is_utc_int96) {
    value.tag = ParquetTag::kTimestamp;
    if (options.time_zone && options.time_zone != absl::UTCTimeZone()) return true;
  } else if (column.is_int96 && !options.time_zone) {
    return make_error(kInvalid,
                      "an INT96 has no UTC offset: pass --timezone '{}=UTC' if it is an instant, "
                      "as Hive, Trino and Redshift write it, or the zone of Impala's local time",
                      column.name);
  }
  return value.word != stored_time;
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
    if (layout_.columns[index].index_range) continue;
    value_indexes_[index] = selected_columns_.size();
    selected_columns_.push_back(index);
  }
}

void ParquetEventMapping::select_columns(ParquetReader& reader) const {
  if (reader.read_layout() != layout_)
    throw_error(kInvalid, "{} changed after its footer was read", header_.get_source().path);
  for (const std::size_t index : selected_columns_) reader.select_column(index);
}

Result<Scalar> ParquetEventMapping::convert_value(const EventField& field, ParquetValue value,
                                                  std::string& buffer,
                                                  CsvBlockObservations& observed) const {
  if (value.tag == ParquetTag::kText) {
    if (simdjson::validate_utf8(value.bytes)) return parse_field(field, {value.bytes, true});
    return make_error(kInvalid, "the value is not UTF-8; convert a binary column to text");
  }
  bool is_changed = false;
  if (is_time(value.tag)) {
    ParquetValue exact_value = value;
    const Result<bool> result = apply_time_conventions(
        layout_.columns[*field.column_index], field.type, field.format.timestamps, exact_value);
    if (!field.is_legacy) RETURN_IF_ERROR(result);
    is_changed = !result || *result;
    value.nanoseconds = 0;
    if (!field.is_legacy) value = exact_value;
  }
  // An id must not depend on its column's scale.
  const bool is_text = field.type == ScalarType::kString;
  const bool keeps_scale = is_text && (!field.id_index || field.is_legacy);
  const bool is_decimal_id = value.tag == ParquetTag::kDecimal && is_text && field.id_index;
  if (is_decimal_id)
    is_changed = value.word > 0 && ByteReader(value.bytes).read_fixed<__int128>() % 10 == 0;
  observed.has_changed_value |= is_changed;
  if (is_changed && field.id_index) {
    std::uint8_t& formats = observed.id_formats[*field.id_index];
    formats |= field.is_legacy ? kLegacyIds : kExactIds;
    if (is_decimal_id && field.is_key && !keeps_scale) formats |= kTrimmedDecimalIds;
  }
  // With its scale, a decimal has no single spelling.
  if (field.key_index && is_text && !(is_decimal_id && keeps_scale))
    observed.key_spellings[*field.key_index].typed_spellings |= get_spelling(value.tag);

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
  format_value(value, keeps_scale, buffer);
  if (field.format.has_decimal_comma &&
      (field.type == ScalarType::kInt || field.type == ScalarType::kFloat))
    std::ranges::replace(buffer, '.', ',');
  return parse_field(field, {buffer});
}

std::uint64_t ParquetEventMapping::convert_block(const RowBlock& block, std::uint64_t first_seq,
                                                 std::string& events,
                                                 const EdgeDigestVisitor& visitor,
                                                 CsvBlockObservations* observations) const {
  std::vector<ParquetValue> values(selected_columns_.size());
  std::vector<std::string> buffers(values.size());
  CsvBlockObservations observed = create_observations();
  std::uint64_t row_count = 0;
  std::string index_buffer;
  const auto read_value = [&](const EventField& field) {
    const std::size_t column_index = *field.column_index;
    if (column_index >= layout_.columns.size())
      return parse_field(field,
                         header_.get_partition_cells()[column_index - layout_.columns.size()]);
    if (const std::optional<IndexRange>& range = layout_.columns[column_index].index_range) {
      return convert_value(field,
                           {ParquetTag::kInt, range->get_value(block.first_line - 1 + row_count)},
                           index_buffer, observed);
    }
    const std::size_t index = value_indexes_[column_index];
    return convert_value(field, values[index], buffers[index], observed);
  };
  DerivedEdgeKey key = create_edge_key(observations != nullptr ? &observed : nullptr);
  for (ByteReader rows(block.bytes); !rows.is_at_end(); ++row_count) {
    const std::size_t remaining_bytes = rows.get_remaining().size();
    read_parquet_row(rows, values);
    if (remaining_bytes - rows.get_remaining().size() > kMaxImportRowBytes) {
      header_.throw_at(block.first_line + row_count, std::nullopt,
                       fmt::format("the row exceeds {} bytes", kMaxImportRowBytes));
    }
    std::size_t column_index = 0;
    const Status status =
        append_event(first_seq + row_count, read_value, key, observed, events, column_index);
    if (!status)
      header_.throw_at(block.first_line + row_count, column_index, status.get_error().message);
    if (visitor && header_.has_derived_ids()) visitor(key.compute_digest(), row_count);
  }
  if (observations != nullptr) *observations = std::move(observed);
  return row_count;
}

}  // namespace epochgraph
