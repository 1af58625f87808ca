#include "kafka/mapping/message_mapper.h"

#include <cmath>

#include "cypher/functions/conversion.h"
#include "cypher/value/comparison.h"
#include "cypher/value/decimal.h"
#include "cypher/value/value_json.h"
#include "kafka/mapping/mapping_migration.h"
#include "kafka/mapping/message_evaluator.h"
#include "model/json_fields.h"

namespace epochgraph {

struct MappedExpression {
  std::string description;  // Its path in the mapping, and its text.
  MappingExpression compiled;
};

// An id or a property.
struct MappedField {
  MappedExpression value;
  std::optional<MappedExpression> condition;  // Of a partial update.
  std::string property_key;                   // For a property, its name as JSON and a colon.
  std::string preceding_json;                 // The event's text since the previous expression.
  Value placeholder;              // A value of its type, with which the entry is validated.
  bool checks_time_unit = false;  // Of an integer.
  ScalarType type = ScalarType::kNull;
  // The value's target in a record. Both are absent for an old value in a delete.
  Scalar& (*get_id)(Record&) = nullptr;
  std::optional<PropertyId> property;
};

struct MappingEntry {
  std::string path;
  std::optional<MappedExpression> condition;
  // Of a migrated condition: false if an absent field makes that null.
  std::optional<MappedExpression> presence_test;
  std::optional<MappedExpression> filter_test;  // See PresenceTests.
  std::vector<MappedField> fields;
  std::string trailing_json;
  Record record;  // Of the event, without the values of `fields`.
};

namespace {

using simdjson::dom::element;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
constexpr std::size_t kMaxMappingBytes = 128 << 10;
constexpr std::size_t kMaxEntryCount = 256;
constexpr std::size_t kMaxEventBytes = std::size_t{16} << 20;  // Of one message, as JSON.
// An event with fewer bytes of strings needs no JSON text, and does not count toward that limit.
constexpr std::size_t kMaxDirectStringBytes = 4 << 10;

template <typename Function>
auto prefix_errors(std::string_view prefix, const Function& function) {
  try {
    return function();
  } catch (const ErrorException& exception) {
    const ErrorCode code = exception.get_error().code;
    throw_error(code == kUnchangedValueCode || code == kUnskippableCode ? code : kInvalid, "{}: {}",
                prefix, exception.what());
  }
}

// Returns "" unless `json` is an object whose field `name` is a string.
std::string_view get_text_field(element json, std::string_view name) {
  std::string_view text;
  return json[name].get(text) == simdjson::SUCCESS ? text : "";
}

// Writes the event to `json`, with `compute_value(field)` for each expression, and validates it.
// Omits a property without a value.
template <typename Function>
EventBatch build_event(const MappingEntry& entry, const Schema& schema, std::size_t max_bytes,
                       std::string& json, const Function& compute_value) {
  json.clear();
  for (const MappedField& field : entry.fields) {
    json += field.preceding_json;
    const std::optional<Value> value = compute_value(field);
    if (!value) continue;
    if (!field.property_key.empty() && json.back() != '{') json += ',';
    JsonWriter writer(json += field.property_key);
    write_value_json(writer, *value, schema);
    if (json.size() > max_bytes) break;
  }
  json += entry.trailing_json;
  return prefix_errors(entry.path, [&] {
    if (json.size() > max_bytes)
      throw_error(kInvalid, "the events of the message exceed {} bytes", kMaxEventBytes);
    return get_or_throw(parse_event_message(json, schema));
  });
}

// Returns nothing unless the event parser would accept the JSON of `value` for `type`, as the
// result.
std::optional<Scalar> convert_to_event_value(const Value& value, ScalarType type) {
  Scalar scalar;
  if (value.is_null()) return scalar;
  if (value.is_string() && simdjson::validate_utf8(value.get_string())) {
    scalar = Scalar::make_string(value.get_string());
  } else if (value.is_int()) {
    scalar = Scalar::make_int(value.get_int());
  } else if (value.is_bool()) {
    scalar = Scalar::make_bool(value.get_bool());
  } else if (value.is_float() && std::isfinite(value.get_float())) {
    scalar = Scalar::make_float(value.get_float());
  } else if (value.is_datetime() && value.get_datetime() >= kMinTimestampMs &&
             value.get_datetime() <= kMaxTimestampMs) {
    scalar = Scalar::make_timestamp(value.get_datetime());
  }
  if (scalar.type == type || convert_event_value(scalar, type)) return scalar;
  return std::nullopt;
}

// Knows only where an event has ids and properties. It copies the rest for the event parser.
class EntryCompiler {
 public:
  EntryCompiler(MessageEvaluator& evaluator, const Schema& schema, bool is_legacy)
      : evaluator_(evaluator), schema_(schema), is_legacy_(is_legacy) {}

  MappingEntry compile_entry(element json, std::size_t index) && {
    entry_.path = fmt::format("mapping[{}]", index);
    visit_object(json, entry_.path, [&](std::string_view name, element value, const auto& path) {
      if (value.is_null()) return;
      if (name != "when") return compile_event_field(json, name, value, path);
      if (entry_.condition) throw_error(kInvalid, "{} repeats the field \"when\"", entry_.path);
      entry_.condition = compile_expression(value, path, ValueType::kBool, !is_legacy_);
    });
    entry_.trailing_json = text_;
    const EventBatch event =
        build_event(entry_, schema_, kMaxEventBytes, text_,
                    [](const MappedField& field) { return field.placeholder; });
    Record& record = entry_.record;
    const bool is_decoded = decode_record(ByteReader(event.records).read_string(), record);
    GRAPH_CHECK(is_decoded, "the event parser wrote a malformed record for {}", entry_.path);
    record.node.id = record.target.id = record.edge_id = {};
    if (is_upsert(record.operation)) {
      record.properties.clear();
    } else {
      for (MappedField& field : entry_.fields) field.property.reset();
    }
    return std::move(entry_);
  }

 private:
  template <typename Function>
  void visit_object(element json, const std::string& path, const Function& visit_field) {
    simdjson::dom::object object;
    if (json.get(object) != simdjson::SUCCESS)
      throw_error(kInvalid, "{} must be a JSON object", path);
    writer_.begin_object();
    for (const auto [name, value] : object)
      visit_field(name, value, fmt::format("{}.{}", path, truncate_text(name, kMaxNameBytes)));
    writer_.end_object();
  }

  void compile_event_field(element event, std::string_view name, element value,
                           const std::string& path) {
    writer_.write_key(name);
    if (name == "id") {
      add_id(event, value, path, [](Record& record) -> Scalar& {
        return record.is_edge_operation() ? record.edge_id : record.node.id;
      });
    } else if (name == "props") {
      visit_object(value, path, [&](std::string_view key, element text, const auto& key_path) {
        add_property(event, key, text, key_path);
      });
    } else if (name == "from" || name == "to") {
      visit_object(value, path, [&](std::string_view key, element text, const auto& key_path) {
        writer_.write_key(key);
        if (key != "id") {
          writer_.write_raw(simdjson::minify(text));
        } else if (name == "from") {
          add_id(value, text, key_path, [](Record& record) -> Scalar& { return record.node.id; });
        } else {
          add_id(value, text, key_path, [](Record& record) -> Scalar& { return record.target.id; });
        }
      });
    } else {
      writer_.write_raw(simdjson::minify(value));
    }
  }

  // A JSON number, boolean or null is also the text of that literal.
  MappedExpression compile_expression(element json, const std::string& path, TypeSet expected_types,
                                      bool checks_time_units) {
    if (json.is_object() || json.is_array())
      throw_error(kInvalid, "{} must be an expression in a string", path);
    const std::string text =
        json.is_string() ? std::string(json.get_string().value_unsafe()) : simdjson::minify(json);
    const std::string description = fmt::format("{} ({})", path, quote_text(text));
    return {description, prefix_errors(description, [&] {
              return evaluator_.compile_text(text, expected_types, checks_time_units);
            })};
  }

  void add_property(element event, std::string_view name, element json, std::string path) {
    // The event parser reports a name that is not in the schema.
    const PropertyDefinition* definition = nullptr;
    std::optional<PropertyId> id;
    bool is_ttl_property = false;
    if (const auto label = schema_.find_label(get_text_field(event, "label"))) {
      const auto& properties = schema_.get_label(*label).properties;
      id = find_property(properties, name);
      if (id) definition = &properties[id->value];
    } else if (const auto type_id = schema_.find_edge_type(get_text_field(event, "type"))) {
      const EdgeTypeDefinition& type = schema_.get_edge_type(*type_id);
      id = find_property(type.properties, name);
      if (id) {
        definition = &type.properties[id->value];
        is_ttl_property = type.ttl && type.ttl->property == *id;
      }
    }
    // A legacy mapping may correctly store a date in early 1970, but not an edge that has expired.
    const bool checks_time_units = !is_legacy_ || is_ttl_property;
    MappedField field{.preceding_json = std::exchange(text_, {}), .property = id};
    JsonWriter(field.property_key).write_key(name);
    if (definition != nullptr) field.type = definition->type;
    field.placeholder = Value::from_scalar({field.type, 0, ""});
    field.checks_time_unit = checks_time_units && field.placeholder.is_datetime();
    if (json.is_object()) {
      static constexpr JsonFields<2>::Names kNames = {"when", "value"};
      const JsonFields<2> fields(json, kNames, path, kInvalid);
      field.condition = compile_expression(fields.get_field(0), path + ".when", ValueType::kBool,
                                           checks_time_units);
      json = fields.get_field(1);
      path += ".value";
    }
    field.value = compile_expression(json, path, kPrintableType, checks_time_units);
    if (field.value.compiled.is_optional_read) {
      throw_error(kInvalid,
                  "{}: an absent field would remove the stored value. To keep it, write "
                  "{{\"when\": \"has(PATH)\", \"value\": \"PATH\"}}; to remove it, write "
                  "coalesce(optional(PATH), null)",
                  field.value.description);
    }
    entry_.fields.push_back(std::move(field));
  }

  void add_id(element owner, element json, const std::string& path, Scalar& (*get_id)(Record&)) {
    ScalarType type = ScalarType::kInt;
    if (const auto label = schema_.find_label(get_text_field(owner, "label"))) {
      type = schema_.get_label(*label).id_type;
    } else if (const auto edge_type = schema_.find_edge_type(get_text_field(owner, "type"))) {
      type = schema_.get_edge_type(*edge_type).id_type;
    }
    const Value placeholder =
        type == ScalarType::kString ? Value::make_string("0") : Value::make_int(0);
    writer_.write_raw("");
    entry_.fields.push_back(
        {.value = compile_expression(json, path, placeholder.get_type(), !is_legacy_),
         .preceding_json = std::exchange(text_, {}),
         .placeholder = placeholder,
         .type = type,
         .get_id = get_id});
  }

  MessageEvaluator& evaluator_;
  const Schema& schema_;
  bool is_legacy_;
  MappingEntry entry_;
  std::string text_;
  JsonWriter writer_{text_};
};

}  // namespace

MessageMapper::MessageMapper(CatalogPtr catalog, const MappingOptions& options)
    : evaluator_(std::make_unique<MessageEvaluator>(std::move(catalog), options)),
      has_legacy_ids_(options.value_rules.has_legacy_ids == true) {}

MessageMapper::~MessageMapper() = default;

Result<std::unique_ptr<MessageMapper>> MessageMapper::compile_mapping(
    std::string_view mapping_json, const CatalogPtr& catalog, const MappingOptions& options) {
  if (mapping_json.size() > kMaxMappingBytes) {
    return make_error(kInvalid, "\"mapping\" has {} bytes; the limit is {}", mapping_json.size(),
                      kMaxMappingBytes);
  }
  return catch_error([&] {
    simdjson::dom::parser parser;
    simdjson::dom::array entries;
    std::vector<PresenceTests> presence_tests;
    const std::string json = options.is_legacy
                                 ? get_or_throw(migrate_mapping(mapping_json, &presence_tests))
                                 : std::string(mapping_json);
    if (parse_json(parser, json, kInvalid).get(entries) != simdjson::SUCCESS ||
        entries.size() == 0 || entries.size() > kMaxEntryCount) {
      throw_error(kInvalid, "\"mapping\" must be an array of 1 to {} entries", kMaxEntryCount);
    }
    auto mapper = std::make_unique<MessageMapper>(catalog, options);
    for (const element entry : entries) {
      mapper->entries_.push_back(
          EntryCompiler(*mapper->evaluator_, catalog->schema, options.is_legacy)
              .compile_entry(entry, mapper->entries_.size()));
    }
    for (std::size_t index = 0; index < presence_tests.size(); ++index) {
      MappingEntry& entry = mapper->entries_[index];
      const auto compile_test = [&](const std::string& text) -> std::optional<MappedExpression> {
        if (text.empty() || !entry.condition) return std::nullopt;
        return MappedExpression{entry.condition->description,
                                mapper->evaluator_->compile_text(text, ValueType::kBool, false,
                                                                 /*is_presence_test=*/true)};
      };
      entry.presence_test = compile_test(presence_tests[index].condition_test);
      // A stored mapping must stay valid even if this test exceeds a limit of the parser.
      if (auto test = catch_error([&] { return compile_test(presence_tests[index].filter_test); }))
        entry.filter_test = *std::move(test);
    }
    return mapper;
  });
}

bool MessageMapper::test_condition(const std::optional<MappedExpression>& condition) {
  return !condition || prefix_errors(condition->description, [&] {
    return convert_to_truth(evaluator_->evaluate_expression(condition->compiled)) == true;
  });
}

void MessageMapper::check_condition_fields() {
  for (const MappingEntry& entry : entries_) {
    if (test_condition(entry.presence_test)) continue;
    throw_error(kInvalid, "{}: it reads a field that the message lacks, and no entry matches",
                entry.presence_test->description);
  }
  for (const MappingEntry& entry : entries_) {
    if (!entry.filter_test) continue;
    // As in release 0.2.1, a failure of this test does not make the message invalid.
    const Result<bool> is_decided = catch_error([&] { return test_condition(entry.filter_test); });
    if (!is_decided || *is_decided) continue;
    throw_error(kInvalid,
                "{}: its WHERE reads a field that the message lacks, and no entry matches",
                entry.filter_test->description);
  }
}

const MappedFieldNames& MessageMapper::get_field_names() const {
  return evaluator_->get_field_names();
}

Value MessageMapper::evaluate_legacy_value(const MappedField& field) {
  const auto evaluate_with = [&](ValuePrecision precision) {
    const PrecisionScope scope(precision);
    return evaluator_->evaluate_expression(field.value.compiled);
  };
  const bool is_id = field.get_id != nullptr;
  Value value =
      evaluate_with(is_id || field.type == ScalarType::kString ? ValuePrecision::kLegacy
                                                               : ValuePrecision::kLegacyText);
  if (is_id && has_ambiguous_decimals() &&
      compare_for_ordering(value, evaluate_with(ValuePrecision::kRounded)) != 0) {
    throw_error(
        kUnskippableCode,
        "release 0.3.0 made this id from a rounded decimal, which can merge two elements; "
        "apply toFloat() to the decimal for the stored ids, or set \"legacy_ids\" to false "
        "for exact ones, which also changes the source's other ids from decimals and times");
  }
  return value;
}

std::optional<Value> MessageMapper::evaluate_field(const MappedField& field) {
  try {
    if (!test_condition(field.condition)) return std::nullopt;
    return prefix_errors(field.value.description, [&] {
      Value value = has_legacy_ids_ ? evaluate_legacy_value(field)
                                    : evaluator_->evaluate_expression(field.value.compiled);
      if (value.is_null() && field.property_key.empty()) throw_error(kInvalid, "the id is null");
      if (field.type == ScalarType::kInt && value.is_float()) {
        const PrecisionScope scope(
            ValuePrecision::kExact);  // Release 0.3.0 refused any float here.
        if (is_decimal(value) && get_decimal(value).scale <= 0) value = convert_to_integer(value);
      }
      if (field.type == ScalarType::kString && value.is_temporal() &&
          value.get_extra_nanoseconds() != 0)
        value = convert_to_string(value);
      if (field.checks_time_unit && value.is_int()) check_time_unit(value.get_int());
      return value;
    });
  } catch (const ErrorException& exception) {
    if (exception.get_error().code != kUnchangedValueCode || field.property_key.empty()) throw;
    return std::nullopt;
  }
}

bool MessageMapper::fill_record(const MappingEntry& entry, Record& record) {
  values_.clear();
  values_.reserve(entry.fields.size());  // A short string is inside its Value.
  std::size_t string_bytes = 0;
  for (const MappedField& field : entry.fields) {
    const std::optional<Value>& value = values_.emplace_back(evaluate_field(field));
    if (!value) continue;
    const std::optional<Scalar> scalar = convert_to_event_value(*value, field.type);
    if (value->is_string()) string_bytes += value->get_string().size();
    if (!scalar || string_bytes > kMaxDirectStringBytes) return false;
    if (field.get_id != nullptr) field.get_id(record) = *scalar;
    if (field.property) record.properties.push_back({*field.property, *scalar});
  }
  std::ranges::sort(record.properties, {}, &PropertyUpdate::property);
  return true;
}

Result<EventBatch> MessageMapper::map_message(const SourceMessage& message, const Schema& schema,
                                              JsonWriter* event_writer) {
  return catch_error([&] {
    const PrecisionScope scope(has_legacy_ids_ ? ValuePrecision::kLegacy : ValuePrecision::kExact);
    evaluator_->load_message(message);
    EventBatch batch;
    std::size_t remaining_bytes = kMaxEventBytes;
    matched_entries_.clear();
    for (const MappingEntry& entry : entries_) {
      if (!test_condition(entry.condition)) continue;
      matched_entries_.push_back(&entry - entries_.data());
      const auto compute_value = [&](const MappedField& field) {
        const std::size_t index = &field - entry.fields.data();
        return index < values_.size() ? values_[index] : evaluate_field(field);
      };
      if (Record record = entry.record; fill_record(entry, record)) {
        prefix_errors(entry.path, [&] { append_event_record(record, schema, batch); });
        if (event_writer != nullptr)
          build_event(entry, schema, SIZE_MAX, event_json_, compute_value);
      } else {
        batch.records +=
            build_event(entry, schema, remaining_bytes, event_json_, compute_value).records;
        ++batch.event_count;
        remaining_bytes -= event_json_.size();
      }
      if (event_writer != nullptr) event_writer->write_raw(event_json_);
    }
    if (matched_entries_.empty() && message.value) check_condition_fields();
    return batch;
  });
}

std::size_t count_mapping_entries(std::string_view mapping_json) {
  simdjson::dom::parser parser;
  simdjson::dom::array entries;
  if (mapping_json.empty() ||
      parser.parse(mapping_json.data(), mapping_json.size()).get(entries) != simdjson::SUCCESS)
    return 0;
  return entries.size();
}

}  // namespace epochgraph
