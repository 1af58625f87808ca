#include "tools/import/event_mapping.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "base/json_writer.h"
#include "model/value_limits.h"
#include "tools/csv/csv_suspect_text.h"
#include "tools/event_sender.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;

std::string format_json_string(std::string_view text) {
  std::string json;
  JsonWriter(json).write_string(text);
  return json;
}

Error make_missing_order_error() {
  return make_error(kInvalid,
                    "the cell must not be empty, because another column is latest_by this one");
}

}  // namespace

void EventMapping::plan_event_fields() {
  const ImportSource& source = header_.get_source();
  std::string prefix =
      fmt::format(source.is_edge_file() ? fmt::runtime(R"(,"op":"upsert_edge","type":{})")
                                        : fmt::runtime(R"(,"op":"upsert_node","label":{})"),
                  format_json_string(source.name));
  const std::vector<PropertyDefinition>& targets = header_.get_targets();
  std::size_t string_count = 0;
  for (std::size_t index = 0; index < targets.size(); ++index) {
    const PropertyDefinition& target = targets[index];
    const std::optional<std::size_t> column_index = header_.find_column(target.name);
    const bool is_key = index < header_.get_key_count();
    const std::size_t max_text_bytes = is_key ? kMaxIdBytes : get_max_string_bytes(string_count);
    if (!is_key && target.type == ScalarType::kString) ++string_count;
    if (!column_index && !is_key) continue;
    EventField& field = fields_.emplace_back(EventField{
        format_json_string(target.name) + ":", column_index, target.type, is_key, max_text_bytes});
    field.is_legacy = options_.has_legacy_values;
    if (is_key) {
      field.id_index = index;
      field.is_legacy |= options_.has_legacy_ids.value_or(
          options_.legacy_id_owners.contains(hash_id_owner(index)));
      const bool is_endpoint = target.name != "id";
      field.prefix = std::exchange(prefix, is_endpoint ? "}" : "") + "," + field.prefix;
      if (is_endpoint) {
        field.prefix += R"({"label":)" +
                        format_json_string(index == 0 ? source.from_label : source.to_label) +
                        R"(,"id":)";
      }
    }
    if (!column_index) continue;
    field.format = select_value_format(*column_index);
    if (!options_.omits_null_properties) {
      field.is_order_property = std::ranges::count(header_.get_order_columns(), *column_index) > 0;
      continue;
    }
    field.is_null_omitted = true;
    field.is_ttl = column_index == header_.find_ttl_column();
    if (target.merge_rule == MergeRule::kLatestBy) {
      field.order_column_index =
          header_.find_column(targets[header_.get_key_count() + target.order_property.value].name);
    }
  }
  key_suffix_ = prefix;
}

CsvValueFormat EventMapping::select_value_format(std::size_t column_index) const {
  std::vector<TimestampFormat> formats;
  for (const ColumnTimestampFormat& entry : options_.column_formats) {
    if (std::ranges::count(header_.select_columns("--timestamp-format", entry.column),
                           column_index) > 0)
      formats.push_back(entry.format);
  }
  CsvValueFormat value_format = options_.value_format;
  if (!formats.empty()) value_format.timestamps.formats = std::move(formats);
  if (const auto zone = header_.find_time_zone(column_index))
    value_format.timestamps.time_zone = zone;
  return value_format;
}

void EventMapping::plan_id_fields() {
  for (const std::size_t column_index : header_.get_id_columns()) {
    const auto property =
        std::ranges::find(fields_, std::optional(column_index), &EventField::column_index);
    EventField field = property != fields_.end()
                           ? *property
                           : EventField{.column_index = column_index,
                                        .type = ScalarType::kString,
                                        .format = select_value_format(column_index)};
    if (const auto entry = options_.key_types.find(
            hash_column_name(column_index, header_.get_columns()[column_index].header));
        entry != options_.key_types.end()) {
      field.type = entry->second;
    }
    field.max_text_bytes = SIZE_MAX;
    // A key of one column is an id under another name.
    field.is_id_text = header_.get_id_columns().size() == 1;
    field.id_index = header_.get_key_count() - 1;
    field.is_legacy = fields_[*field.id_index].is_legacy;
    field.key_index = id_fields_.size();
    id_fields_.push_back(std::move(field));
  }
}

std::uint64_t EventMapping::hash_column_name(std::size_t column_index,
                                             const std::string& name) const {
  const std::string key =
      normalize_name(name.empty() ? header_.get_columns()[column_index].name : name);
  const std::string text = fmt::format("{}:{}", header_.get_source().name,
                                       key.empty() ? fmt::format("#{}", column_index + 1) : key);
  return XXH3_64bits(text.data(), text.size());
}

std::uint64_t EventMapping::hash_id_owner(std::size_t id_index) const {
  const ImportSource& source = header_.get_source();
  const std::array names{source.from_label, source.to_label, ':' + source.name};
  const std::string& name = source.is_edge_file() ? names.at(id_index) : source.name;
  return XXH3_64bits(name.data(), name.size());
}

std::vector<KeyColumn> EventMapping::list_key_columns() const {
  std::vector<KeyColumn> columns;
  columns.reserve(id_fields_.size());
  for (const EventField& field : id_fields_) {
    const std::size_t index = *field.column_index;
    const CsvColumn& column = header_.get_columns()[index];
    columns.push_back({.name_hash = hash_column_name(index, column.header),
                       .column_index = index,
                       .type = field.type,
                       .property_hash = hash_column_name(
                           index, column.name.empty() ? column.header : column.name)});
  }
  return columns;
}

std::vector<IdColumn> EventMapping::list_id_columns() const {
  std::vector<IdColumn> columns(header_.get_key_count());
  for (std::size_t index = 0; index < columns.size(); ++index)
    columns[index] = {hash_id_owner(index), fields_[index].column_index};
  return columns;
}

// DuckDB 1 writes a null as NULL, and other programs write that text so.
void EventMapping::check_partition_cells() const {
  const std::size_t stored_count = header_.get_stored_columns().size();
  for (const EventField& field : fields_) {
    if (field.column_index < stored_count || field.type != ScalarType::kString ||
        header_.get_partition_cells()[*field.column_index - stored_count].text != "NULL" ||
        options_.is_text_literal || std::ranges::count(field.format.null_texts, "NULL") > 0) {
      continue;
    }
    header_.throw_at(0, field.column_index,
                     "NULL may mark a null: pass --null NULL, or --literal-text if it is text");
  }
}

void EventMapping::refuse_title(std::uint64_t line) const {
  header_.throw_at(line, std::nullopt,
                   "the row may be the title of a concatenated file; remove it, or pass "
                   "--literal-rows if it is data");
}

CsvBlockObservations EventMapping::create_observations() const {
  return {.key_spellings = std::vector<KeySpellings>(id_fields_.size()),
          .key_value_counts = std::vector<std::uint64_t>(id_fields_.size())};
}

DerivedEdgeKey EventMapping::create_edge_key(CsvBlockObservations* observed) const {
  const ImportSource& source = header_.get_source();
  return DerivedEdgeKey(fmt::format("{}:{}:{}", source.name, source.from_label, source.to_label),
                        observed != nullptr ? observed->key_spellings : std::span<KeySpellings>());
}

// append_event has already validated the endpoints, which are the first two fields.
Status EventMapping::read_edge_key(ValueReader read_value, DerivedEdgeKey& key,
                                   CsvBlockObservations& observed,
                                   std::size_t& column_index) const {
  key.set_endpoints(*read_value(fields_[0]), *read_value(fields_[1]));
  bool has_value = id_fields_.empty();
  for (const EventField& field : id_fields_) {
    column_index = *field.column_index;
    const Result<Scalar> value = read_value(field);
    RETURN_IF_ERROR(value);
    if (value->type == ScalarType::kString ? !value->text.empty() : !value->is_null()) {
      has_value = true;
      ++observed.key_value_counts[*field.key_index];
    }
    key.add_value(*value);
  }
  if (has_value) return {};
  return make_error(kInvalid, "the columns of --id-from are empty, so the edge has no id");
}

Status EventMapping::append_event(std::uint64_t seq, ValueReader read_value, DerivedEdgeKey& key,
                                  CsvBlockObservations& observed, std::string& events,
                                  std::size_t& column_index) const {
  events += R"({"seq":)";
  JsonWriter(events).write_unsigned(seq);
  for (const EventField& field : std::span(fields_).first(header_.get_key_count())) {
    events += field.prefix;
    if (!field.column_index) {
      RETURN_IF_ERROR(read_edge_key(read_value, key, observed, column_index));
      const std::int64_t id = key.compute_id();
      JsonWriter writer(events);
      field.type == ScalarType::kInt ? writer.write_integer(id)
                                     : writer.write_string(std::to_string(id));
      continue;
    }
    column_index = *field.column_index;
    const Result<Scalar> value = read_value(field);
    RETURN_IF_ERROR(value);
    if (is_padded_decimal(value->text)) observed.id_formats[*field.id_index] |= kPaddedDecimalIds;
    append_json_value(*value, events);
  }
  events += key_suffix_;
  return append_properties(read_value, events, column_index);
}

Status EventMapping::append_properties(ValueReader read_value, std::string& events,
                                       std::size_t& column_index) const {
  bool has_properties = false;
  bool lacks_ttl = false;
  for (const EventField& field : std::span(fields_).subspan(header_.get_key_count())) {
    column_index = *field.column_index;
    const Result<Scalar> value = read_value(field);
    RETURN_IF_ERROR(value);
    const auto lacks_order = [&] {
      if (!field.order_column_index) return false;
      column_index = *field.order_column_index;
      const Result<Scalar> order = read_value(
          *std::ranges::find(fields_, field.order_column_index, &EventField::column_index));
      return order && order->is_null();
    };
    // The fingerprint has the null of a ttl as in release 0.3.0, which refused it without an order.
    if (field.is_null_omitted && value->is_null() &&
        (!field.is_ttl || options_.keeps_stored_ttl || lacks_order())) {
      lacks_ttl |= field.is_ttl;
      continue;
    }
    if (lacks_order()) return make_missing_order_error();
    if (std::exchange(has_properties, true)) {
      events += ',';
    } else {
      events += R"(,"props":{)";
    }
    events += field.prefix;
    append_json_value(*value, events);
  }
  if (has_properties) events += '}';
  if (lacks_ttl) events += R"(,"keep_ttl":true)";
  events += "}\n";
  return {};
}

Status EventMapping::check_suspect_text(const CsvCell& cell, bool is_id) const {
  if (is_id && cell.text.empty()) return make_error(kInvalid, "an id must not be empty");
  if (options_.is_text_literal) return {};
  Status status = is_id ? check_id_text(cell.text) : check_property_text(cell.text);
  if (status || !cell.is_quoted) return status;
  if (is_null_marker(trim_spaces(cell.text))) {
    if (options_.quoted_null == QuotedNullPolicy::kText) return {};
    return make_error(kInvalid, "{}; --quoted-null text reads only quoted null markers as text",
                      status.get_error().message);
  }
  // Quotes mark a number as text only where the file's writer had no other reason for them.
  const bool is_text = !header_.is_quoted() &&
                       cell.text.find(header_.get_dialect().delimiter) == std::string_view::npos;
  return is_text ? Status() : status;
}

Result<Scalar> EventMapping::parse_field(const EventField& field, CsvCell cell) const {
  if (field.type == ScalarType::kString && !cell.is_quoted && header_.is_space_padded() != false) {
    const std::string_view trimmed_text = trim_spaces(cell.text);
    if (trimmed_text.size() != cell.text.size() && !header_.is_space_padded().has_value()) {
      return make_value_error(cell.text,
                              "has outer spaces; pass --spaces trim if they are padding, or "
                              "--spaces keep if they are data");
    }
    cell.text = trimmed_text;
  }
  if (cell.is_quoted && field.type == ScalarType::kString &&
      std::ranges::count(field.format.null_texts, cell.text) > 0) {
    if (options_.quoted_null == QuotedNullPolicy::kRefuse) {
      return make_value_error(
          cell.text,
          "is a --null text in quotes; pass --quoted-null text if quotes make it "
          "text, or --quoted-null null if it is null");
    }
    cell.is_quoted = options_.quoted_null == QuotedNullPolicy::kText;
  }
  Result<Scalar> value = parse_csv_value(cell, field.type, field.format);
  RETURN_IF_ERROR(value);
  if (field.is_key && value->is_null()) return make_error(kInvalid, "an id must not be empty");
  if (field.is_order_property && value->is_null()) return make_missing_order_error();
  if (value->type != ScalarType::kString) return value;
  if (value->text.size() > field.max_text_bytes) {
    return make_error(kInvalid, "the text has {} bytes; the limit is {}", value->text.size(),
                      field.max_text_bytes);
  }
  RETURN_IF_ERROR(check_suspect_text(cell, field.is_key));
  if (field.is_id_text) RETURN_IF_ERROR(check_suspect_text(cell, true));
  return value;
}

}  // namespace epochgraph
