#include "model/event_parser.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <span>

#include "model/edge_expiry.h"
#include "model/former_name_resolver.h"
#include "model/json_fields.h"
#include "model/record.h"
#include "model/record_validation.h"
#include "model/suppression.h"
#include "model/value_limits.h"

namespace epochgraph {
namespace {

using simdjson::dom::element;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidEvent;
constexpr std::size_t kMinSizeLimit =
    std::min(kMaxIdBytes, get_max_string_bytes(kMaxPropertyCount));
constexpr std::size_t kMaxAlternativeHashCount = std::size_t{1} << 21;

enum EventField : std::uint8_t {
  kSeq,
  kOp,
  kType,
  kFrom,
  kTo,
  kId,
  kProps,
  kLabel,
  kSuppressFor,
  kIfExists,
  kKeepTtl
};
using EventFields = JsonFields<11>;
constexpr EventFields::Names kEventFieldNames = {"seq",          "op",        "type",    "from",
                                                 "to",           "id",        "props",   "label",
                                                 "suppress_for", "if_exists", "keep_ttl"};

// Parses documents with buffers that the thread keeps, unless a document is large.
class DocumentParser {
 public:
  // `is_padded`: SIMDJSON_PADDING bytes after `json` are readable, which saves a copy. The
  // result is valid until the next call.
  element parse_document(std::string_view json, bool is_padded) {
    constexpr std::size_t kMaxRetainedBytes = std::size_t{1} << 20;
    thread_local simdjson::dom::parser retained_parser;
    simdjson::dom::parser& parser = json.size() > kMaxRetainedBytes ? own_parser_ : retained_parser;
    element document;
    simdjson::error_code error = parser.parse(json.data(), json.size(), !is_padded).get(document);
    if (error == simdjson::NUMBER_ERROR) [[unlikely]] {
      const std::string rewritten = mark_wide_integers_as_floats(json, json.size());
      error = parser.parse(rewritten.data(), rewritten.size(), true).get(document);
    }
    if (error == simdjson::MEMALLOC)
      throw_error(ErrorCode::kThrottled, "no memory is available to parse {} bytes", json.size());
    if (error != simdjson::SUCCESS) throw_error(kInvalid, "{}", describe_json_error(json, error));
    return document;
  }

 private:
  simdjson::dom::parser own_parser_;
};

std::string describe_value(element value) {
  if (value.is_object()) return "an object";
  if (value.is_array()) return "an array";
  if (value.is_string()) return "the string " + quote_text(value.get_string().value_unsafe());
  if (value.type() != simdjson::dom::element_type::DOUBLE) return simdjson::minify(value);
  const std::string number = fmt::format("{}", value.get_double().value_unsafe());
  return "the float " + number + (number.find_first_of(".e") == std::string::npos ? ".0" : "");
}

// Returns null for an array or an object.
Scalar read_scalar(element value) {
  switch (value.type()) {
    case simdjson::dom::element_type::STRING:
      return Scalar::make_string(value.get_string().value_unsafe());
    case simdjson::dom::element_type::INT64:
      return Scalar::make_int(value.get_int64().value_unsafe());
    case simdjson::dom::element_type::UINT64:
    case simdjson::dom::element_type::DOUBLE:
      return Scalar::make_float(value.get_double().value_unsafe());
    case simdjson::dom::element_type::BOOL:
      return Scalar::make_bool(value.get_bool().value_unsafe());
    default:
      return {};
  }
}

bool is_timestamp_input(const Scalar& value, ScalarType type) {
  return type == ScalarType::kTimestamp &&
         (value.type == ScalarType::kInt || value.type == ScalarType::kString);
}

Result<TimestampMs> convert_to_timestamp(const Scalar& value) {
  return value.type == ScalarType::kInt ? validate_timestamp_ms(value.bits)
                                        : parse_timestamp(value.text);
}

// `name` and `owner` name the value in error messages.
Scalar parse_scalar(element json, ScalarType type, std::string_view name, std::string_view owner) {
  if (type == ScalarType::kNull)
    throw_error(kInvalid, "{} declares no {}", quote_text(owner), quote_text(name));
  Scalar value = read_scalar(json);
  if (value.type == type || convert_event_value(value, type)) return value;
  if (is_timestamp_input(value, type)) {
    throw_error(kInvalid, "{} of {}: {}", quote_text(name), quote_text(owner),
                convert_to_timestamp(value).get_error().message);
  }
  throw_error(kInvalid, "{} of {} has the type {}, but its value is {}", quote_text(name),
              quote_text(owner), get_type_name(type), describe_value(json));
}

NodeReference parse_node(std::string_view label_name, element id, const Schema& schema) {
  const std::optional<LabelId> label = schema.find_label(label_name);
  if (!label) throw_error(kInvalid, "label {} is not in the schema", quote_text(label_name));
  return {*label, parse_scalar(id, schema.get_label(*label).id_type, "id", label_name)};
}

NodeReference parse_endpoint(element json, std::string_view description, const Schema& schema) {
  static constexpr JsonFields<2>::Names kNames = {"label", "id"};
  const JsonFields<2> fields(json, kNames, description, kInvalid);
  return parse_node(fields.get_string(0), fields.get_field(1), schema);
}

// Here and below, `resolver` is null unless the event is a replay.
template <typename Definition>
void parse_properties(const EventFields& fields, const Definition& owner,
                      FormerNameResolver* resolver, Record& record) {
  if (!fields.has_field(kProps)) return;
  for (const auto [name, value] : fields.get_object(kProps)) {
    const std::optional<PropertyId> property =
        resolver != nullptr ? resolver->find_id<PropertyId>(owner.properties, name)
                            : find_property(owner.properties, name);
    if (!property) {
      throw_error(kInvalid, "{} declares no property {}", quote_text(owner.name), quote_text(name));
    }
    const auto position =
        std::ranges::lower_bound(record.properties, *property, {}, &PropertyUpdate::property);
    if (position != record.properties.end() && position->property == *property) {
      throw_error(kInvalid, "\"props\" repeats the property {}", quote_text(name));
    }
    const ScalarType type = owner.properties[property->value].type;
    record.properties.insert(
        position,
        {*property, value.is_null() ? Scalar() : parse_scalar(value, type, name, owner.name)});
  }
}

void parse_edge(const EventFields& fields, const Schema& schema, FormerNameResolver* resolver,
                Record& record) {
  const std::string_view type_name = fields.get_string(kType);
  const std::optional<EdgeTypeId> type_id =
      resolver != nullptr ? resolver->find_id<EdgeTypeId>(schema.edge_types, type_name)
                          : schema.find_edge_type(type_name);
  if (!type_id) throw_error(kInvalid, "edge type {} is not in the schema", quote_text(type_name));
  const EdgeTypeDefinition& type = schema.get_edge_type(*type_id);
  record.edge_type = *type_id;
  record.node = parse_endpoint(fields.get_field(kFrom), "\"from\"", schema);
  record.target = parse_endpoint(fields.get_field(kTo), "\"to\"", schema);
  if (!type.is_dropped &&
      std::ranges::count(type.endpoints, EndpointPair{record.node.label, record.target.label}) ==
          0) {
    throw_error(kInvalid, "edge type {} does not declare the endpoints {} and {}",
                quote_text(type_name), quote_text(schema.get_label(record.node.label).name),
                quote_text(schema.get_label(record.target.label).name));
  }
  if (type.id_type != ScalarType::kNull || fields.has_field(kId)) {
    record.edge_id = parse_scalar(fields.get_field(kId), type.id_type, "id", type_name);
  }
  parse_properties(fields, type, resolver, record);
}

Operation parse_operation(std::string_view name) {
  if (name == "upsert_edge") return Operation::kUpsertEdge;
  if (name == "delete_edge") return Operation::kDeleteEdge;
  if (name == "upsert_node") return Operation::kUpsertNode;
  if (name == "delete_node") return Operation::kDeleteNode;
  if (name == "noop") return Operation::kNoop;
  throw_error(kInvalid,
              "\"op\" must be upsert_node, upsert_edge, delete_node, delete_edge or noop, not {}",
              quote_text(name));
}

void refuse_fields(const EventFields& fields, std::uint32_t mask) {
  if (const std::uint32_t refused = fields.get_present_mask() & mask; refused != 0) {
    throw_error(kInvalid, "{} does not take the field \"{}\"", fields.get_string(kOp),
                kEventFieldNames[std::countr_zero(refused)]);
  }
}

void check_id_size(const Scalar& id, std::string_view owner) {
  if (id.text.size() <= kMaxIdBytes) return;
  throw_error(kInvalid, "\"id\" of {} has {} bytes; the limit is {}", quote_text(owner),
              id.text.size(), kMaxIdBytes);
}

template <typename Definition>
void check_element_sizes(const Scalar& id, const Record& record, const Definition& owner) {
  check_id_size(id, owner.name);
  for (const auto& [property, value] : record.properties) {
    if (value.text.size() <= kMinSizeLimit) continue;
    const std::size_t max_bytes = get_max_string_bytes(static_cast<std::size_t>(
        std::ranges::count(std::span(owner.properties).first(property.value), ScalarType::kString,
                           &PropertyDefinition::type)));
    if (value.text.size() <= max_bytes) continue;
    throw_error(kInvalid, "{} of {} has {} bytes; the limit of this property is {}",
                quote_text(owner.properties[property.value].name), quote_text(owner.name),
                value.text.size(), max_bytes);
  }
}

void check_value_sizes(const Record& record, const Schema& schema) {
  if (record.operation == Operation::kUpsertNode) {
    check_element_sizes(record.node.id, record, schema.get_label(record.node.label));
  } else if (record.operation == Operation::kUpsertEdge) {
    check_id_size(record.node.id, schema.get_label(record.node.label).name);
    check_id_size(record.target.id, schema.get_label(record.target.label).name);
    check_element_sizes(record.edge_id, record, schema.get_edge_type(record.edge_type));
  }
}

// Returns null if an event can carry `value`.
const char* describe_value_defect(const Scalar& value) {
  switch (value.type) {
    case ScalarType::kString: {
      // Saves the call for a typical short string.
      constexpr std::size_t kMaxShortBytes = 16;
      const bool is_short_ascii = value.text.size() <= kMaxShortBytes &&
                                  std::ranges::all_of(value.text, absl::ascii_isascii);
      return is_short_ascii || simdjson::validate_utf8(value.text) ? nullptr : "not valid UTF-8";
    }
    case ScalarType::kFloat:
      return std::isfinite(value.get_float()) ? nullptr : "not a finite number";
    case ScalarType::kBool:
      return value.bits == 0 || value.bits == 1 ? nullptr : "a bool other than 0 or 1";
    default:
      return nullptr;
  }
}

void parse_suppression(const EventFields& fields, Record& record) {
  if (record.operation != Operation::kDeleteNode) refuse_fields(fields, 1U << kSuppressFor);
  const std::string_view text = fields.get_string(kSuppressFor);
  const Result<std::int64_t> duration_ms =
      text == "forever" ? Result<std::int64_t>(kEndlessSuppressionMs) : parse_duration_ms(text);
  if (!duration_ms) {
    throw_error(kInvalid, R"("suppress_for": {}; "forever" is accepted too)",
                duration_ms.get_error().message);
  }
  if (*duration_ms > 0)
    record.properties.push_back({kSuppressionProperty, Scalar::make_int(*duration_ms)});
}

void encode_event(const Record& record, const Schema& schema, EventBatch& batch) {
  const std::size_t offset = batch.records.size();
  append_record(record, batch.records);
  if (batch.records.size() - offset > kMinSizeLimit) check_value_sizes(record, schema);
  ++batch.event_count;
}

void append_event(const EventFields& fields, const Schema& schema, EventBatch& batch,
                  FormerNameResolver* resolver = nullptr) {
  Record record;
  record.operation = parse_operation(fields.get_string(kOp));
  if (record.is_edge_operation()) {
    refuse_fields(fields, 1U << kLabel);
    parse_edge(fields, schema, resolver, record);
  } else if (record.operation != Operation::kNoop) {
    refuse_fields(fields, 1U << kType | 1U << kFrom | 1U << kTo);
    record.node = parse_node(fields.get_string(kLabel), fields.get_field(kId), schema);
    parse_properties(fields, schema.get_label(record.node.label), resolver, record);
  }
  if (fields.has_field(kIfExists)) {
    if (!is_upsert(record.operation)) refuse_fields(fields, 1U << kIfExists);
    record.is_conditional = fields.get_typed_field<bool>(kIfExists, "true or false");
  }
  bool keeps_ttl = false;
  if (fields.has_field(kKeepTtl)) {
    if (record.operation != Operation::kUpsertEdge) refuse_fields(fields, 1U << kKeepTtl);
    keeps_ttl = fields.get_typed_field<bool>(kKeepTtl, "true or false");
  }
  // Change-data-capture tools send the old values with a delete. They have no effect.
  if (!is_upsert(record.operation)) record.properties.clear();
  if (fields.has_field(kSuppressFor)) parse_suppression(fields, record);
  resolver == nullptr ? append_event_record(record, schema, batch, keeps_ttl)
                      : encode_event(record, schema, batch);
}

// The leader knows only the hash of the accepted record, and not the schema that made it.
void append_replayed_event(const EventFields& fields, const Schema& schema, EventBatch& batch) {
  const std::uint64_t seq = batch.first_seq + batch.event_count;
  bool has_record = false;
  FormerNameResolver resolver;
  do {
    EventBatch encoded;
    if (!catch_error([&] { append_event(fields, schema, encoded, &resolver); })) continue;
    if (std::exchange(has_record, true)) {
      batch.alternative_hashes.push_back(
          {seq, compute_event_hash(ByteReader(encoded.records).read_string()),
           resolver.get_last_drop_number()});
    } else {
      batch.records += encoded.records;
      ++batch.event_count;
    }
  } while (resolver.advance_schema());
  if (!has_record) append_event(fields, schema, batch);  // Throws the current schema's error.
  if (batch.alternative_hashes.size() <= kMaxAlternativeHashCount) return;
  throw_error(
      kInvalid,
      "the replayed events have over {} encodings under earlier schemas; send fewer per request",
      kMaxAlternativeHashCount);
}

void check_seq(const EventFields& fields, EventBatch& batch) {
  const auto seq = fields.get_typed_field<std::int64_t>(kSeq, "a 64-bit integer");
  if (seq < 1) throw_error(kInvalid, "\"seq\" starts at 1, but is {}", seq);
  if (batch.event_count == 0) batch.first_seq = static_cast<std::uint64_t>(seq);
  const std::uint64_t expected_seq = batch.first_seq + batch.event_count;
  if (static_cast<std::uint64_t>(seq) != expected_seq) {
    throw_error(kInvalid, "\"seq\" must increase by 1: expected {}, found {}", expected_seq, seq);
  }
}

void append_request_events(std::string_view json, const Schema& schema, EventBatch& batch,
                           FormerNameResolver* resolver) {
  DocumentParser parser;
  simdjson::dom::array events;
  if (parser.parse_document(json, false).get(events) != simdjson::SUCCESS)
    throw_error(kInvalid, "\"events\" must be an array");
  for (const element event : events) {
    const EventFields fields(event, kEventFieldNames, "the event", kInvalid);
    if (fields.has_field(kSeq)) throw_error(kInvalid, "an event of a request takes no \"seq\"");
    append_event(fields, schema, batch, resolver);
  }
}

}  // namespace

bool convert_event_value(Scalar& value, ScalarType type) {
  if (value.type == ScalarType::kInt && type == ScalarType::kFloat) {
    value = Scalar::make_float(static_cast<double>(value.bits));
  } else if (is_timestamp_input(value, type)) {
    if (const Result<TimestampMs> timestamp = convert_to_timestamp(value))
      value = Scalar::make_timestamp(*timestamp);
  }
  return value.type == type;
}

void check_decoded_values(const Record& record, std::size_t record_bytes, const Schema& schema) {
  if (record_bytes > kMinSizeLimit) check_value_sizes(record, schema);
  for (const Scalar* id : {&record.node.id, &record.target.id, &record.edge_id}) {
    if (const char* defect = describe_value_defect(*id))
      throw_error(kInvalid, "an \"id\" is {}", defect);
  }
  for (const auto& [property, value] : record.properties) {
    if (const char* defect = describe_value_defect(value)) {
      throw_error(kInvalid, "{} is {}",
                  quote_text(get_property_definitions(record, schema)[property.value].name),
                  defect);
    }
  }
}

void append_event_record(const Record& record, const Schema& schema, EventBatch& batch,
                         bool keeps_ttl) {
  if (is_upsert(record.operation)) {
    check_new_ids(record, schema);
    check_required_properties(record, schema, keeps_ttl);
    batch.expired_count += is_expired_edge(record, schema, batch.read_time) ? 1 : 0;
  }
  encode_event(record, schema, batch);
}

Result<EventBatch> parse_event_lines(std::string_view body, const Schema& schema,
                                     std::uint64_t accepted_seq, TimestampMs read_time) {
  EventBatch batch{.read_time = read_time};
  batch.records.reserve(body.size() / 3);
  DocumentParser parser;
  std::int64_t line_number = 0;
  std::string_view line;
  try {
    for (body = strip_byte_order_mark(body); !body.empty();) {
      ++line_number;
      line = body.substr(0, body.find('\n'));
      body.remove_prefix(std::min(line.size() + 1, body.size()));
      if (std::ranges::all_of(line, absl::ascii_isspace)) continue;
      const EventFields fields(
          parser.parse_document(line, body.size() >= simdjson::SIMDJSON_PADDING), kEventFieldNames,
          "the event", kInvalid);
      check_seq(fields, batch);
      batch.first_seq + batch.event_count <= accepted_seq
          ? append_replayed_event(fields, schema, batch)
          : append_event(fields, schema, batch);
    }
  } catch (const ErrorException& exception) {
    constexpr std::string_view kSpaces = " \t\r";
    const bool is_one_object =
        line[line.find_first_not_of(kSpaces)] == '{' && line[line.find_last_not_of(kSpaces)] == '}';
    return Error{kInvalid,
                 fmt::format("line {}: {}{}", line_number, exception.what(),
                             is_one_object ? "" : " (each line must hold one whole event)"),
                 {{"line", line_number}}};
  }
  return batch;
}

Result<EventBatch> parse_event_message(std::string_view message, const Schema& schema) {
  return catch_error([&] {
    EventBatch batch;
    const auto append_element = [&](element event) {
      const EventFields fields(event, kEventFieldNames, "the event", kInvalid);
      if (fields.has_field(kSeq)) throw_error(kInvalid, "an event of a source takes no \"seq\"");
      append_event(fields, schema, batch);
    };
    DocumentParser parser;
    const element document = parser.parse_document(strip_byte_order_mark(message), false);
    simdjson::dom::array events;
    if (document.get(events) == simdjson::SUCCESS) {
      for (const element event : events) append_element(event);
    } else {
      append_element(document);
    }
    return batch;
  });
}

Result<EventBatch> parse_request_events(std::string_view json, const Schema& schema) {
  EventBatch batch;
  const Status status = catch_error([&] { append_request_events(json, schema, batch, nullptr); });
  if (status) return batch;
  const std::int64_t number = batch.event_count + 1;
  return Error{status.get_error().code,
               fmt::format("event {}: {}", number, status.get_error().message),
               {{"line", number}}};
}

RequestEncodings list_request_encodings(std::string_view json, const Schema& schema) {
  RequestEncodings encodings;
  FormerNameResolver resolver;
  do {
    EventBatch batch;
    if (!catch_error([&] { append_request_events(json, schema, batch, &resolver); })) continue;
    encodings.event_count = batch.event_count;
    encodings.hashes.push_back(compute_event_hash(batch.records));
  } while (resolver.advance_schema());
  return encodings;
}

}  // namespace epochgraph
