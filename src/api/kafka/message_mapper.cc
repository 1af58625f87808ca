#include "api/kafka/message_mapper.h"

#include "api/kafka/message_evaluator.h"
#include "cypher/value/value_json.h"
#include "model/json_fields.h"

namespace epochgraph {

struct MappedField {
  std::string description;  // Its path in the mapping, and its text.
  MappingExpression expression;
  std::string property_key;    // For a property, its name as JSON and a colon.
  std::string preceding_json;  // The event's text since the previous expression.
  Value placeholder;           // For an id, a value of its type. Null for a property.
};

struct MappingEntry {
  std::string path;
  std::optional<MappedField> condition;
  std::optional<PlanExpression> filter_check;  // Of `condition`.
  std::vector<MappedField> fields;
  std::string trailing_json;
  bool deletes_node = false;
  std::size_t undecided_count = 0;  // Since its condition was last true or false.
  bool is_reported = false;
};

namespace {

using simdjson::dom::element;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
constexpr std::size_t kMaxMappingBytes = 128 << 10;
constexpr std::size_t kReportedUndecidedCount = 200;
constexpr std::size_t kMaxEntryCount = 256;
constexpr std::size_t kMaxEventBytes = std::size_t{16} << 20;  // Of one message, as JSON.

template <typename Function>
auto prefix_errors(std::string_view prefix, const Function& function) {
  try {
    return function();
  } catch (const ErrorException& exception) {
    throw_error(kInvalid, "{}: {}", prefix, exception.what());
  }
}

// Call after an expression has given null.
void throw_recorded_error() {
  const NullCauses& causes = get_null_causes();
  if (!causes.comparison_error.empty()) throw_error(kInvalid, "{}", causes.comparison_error);
  if (!causes.conversion_error.empty()) throw_error(kInvalid, "{}", causes.conversion_error);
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

// Knows only where an event has ids and properties. It copies the rest for the event parser.
class EntryCompiler {
 public:
  EntryCompiler(MessageEvaluator& evaluator, const Schema& schema)
      : evaluator_(evaluator), schema_(schema) {}

  MappingEntry compile_entry(element json, std::size_t index) && {
    entry_.path = fmt::format("mapping[{}]", index);
    entry_.deletes_node = get_text_field(json, "op") == "delete_node";
    visit_object(json, entry_.path, [&](std::string_view name, element value, const auto& path) {
      if (value.is_null()) return;
      if (name != "when") return compile_event_field(json, name, value, path);
      if (entry_.condition) throw_error(kInvalid, "{} repeats the field \"when\"", entry_.path);
      entry_.condition = compile_field(value, path, ValueType::kBool);
      if (value.is_string())
        entry_.filter_check = evaluator_.compile_filter_check(value.get_string().value_unsafe());
    });
    entry_.trailing_json = text_;
    build_event(entry_, schema_, kMaxEventBytes, text_,
                [](const MappedField& field) { return field.placeholder; });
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
      add_id(event, value, path);
    } else if (name == "props") {
      visit_object(value, path, [&](std::string_view key, element text, const auto& key_path) {
        MappedField& field =
            entry_.fields.emplace_back(compile_field(text, key_path, kPrintableType));
        field.preceding_json = std::exchange(text_, {});
        JsonWriter(field.property_key).write_key(key);
      });
    } else if (name == "from" || name == "to") {
      visit_object(value, path, [&](std::string_view key, element text, const auto& key_path) {
        writer_.write_key(key);
        if (key == "id") return add_id(value, text, key_path);
        writer_.write_raw(simdjson::minify(text));
      });
    } else {
      writer_.write_raw(simdjson::minify(value));
    }
  }

  // A JSON number, boolean or null is also the text of that literal.
  MappedField compile_field(element json, const std::string& path, TypeSet expected_types) {
    if (json.is_object() || json.is_array())
      throw_error(kInvalid, "{} must be an expression in a string", path);
    const std::string text =
        json.is_string() ? std::string(json.get_string().value_unsafe()) : simdjson::minify(json);
    MappedField field{fmt::format("{} ({})", path, quote_text(text))};
    field.expression = prefix_errors(field.description,
                                     [&] { return evaluator_.compile_text(text, expected_types); });
    return field;
  }

  void add_id(element owner, element json, const std::string& path) {
    ScalarType type = ScalarType::kInt;
    if (const auto label = schema_.find_label(get_text_field(owner, "label"))) {
      type = schema_.get_label(*label).id_type;
    } else if (const auto edge_type = schema_.find_edge_type(get_text_field(owner, "type"))) {
      type = schema_.get_edge_type(*edge_type).id_type;
    }
    const Value placeholder =
        type == ScalarType::kString ? Value::make_string("0") : Value::make_int(0);
    add_field(compile_field(json, path, placeholder.get_type()));
    entry_.fields.back().placeholder = placeholder;
  }

  void add_field(MappedField field) {
    writer_.write_raw("");
    field.preceding_json = std::exchange(text_, {});
    entry_.fields.push_back(std::move(field));
  }

  MessageEvaluator& evaluator_;
  const Schema& schema_;
  MappingEntry entry_;
  std::string text_;
  JsonWriter writer_{text_};
};

}  // namespace

MessageMapper::MessageMapper(CatalogPtr catalog)
    : evaluator_(std::make_unique<MessageEvaluator>(std::move(catalog))) {}

MessageMapper::~MessageMapper() = default;

Result<std::unique_ptr<MessageMapper>> MessageMapper::compile_mapping(std::string_view mapping_json,
                                                                      const CatalogPtr& catalog) {
  if (mapping_json.size() > kMaxMappingBytes) {
    return make_error(kInvalid, "\"mapping\" has {} bytes; the limit is {}", mapping_json.size(),
                      kMaxMappingBytes);
  }
  return catch_error([&] {
    simdjson::dom::parser parser;
    simdjson::dom::array entries;
    if (parse_json(parser, mapping_json, kInvalid).get(entries) != simdjson::SUCCESS ||
        entries.size() == 0 || entries.size() > kMaxEntryCount) {
      throw_error(kInvalid, "\"mapping\" must be an array of 1 to {} entries", kMaxEntryCount);
    }
    auto mapper = std::make_unique<MessageMapper>(catalog);
    for (const element entry : entries) {
      if (const std::string_view text = get_text_field(entry, "when"); !text.empty())
        mapper->evaluator_->add_field_usages(text);
    }
    for (const element entry : entries) {
      mapper->entries_.push_back(EntryCompiler(*mapper->evaluator_, catalog->schema)
                                     .compile_entry(entry, mapper->entries_.size()));
    }
    return mapper;
  });
}

std::optional<bool> MessageMapper::test_condition(const MappingEntry& entry) {
  if (!entry.condition) return true;
  const MappedField& condition = *entry.condition;
  return prefix_errors(condition.description, [&] {
    const std::optional<bool> truth =
        convert_to_truth(evaluator_->evaluate_expression(condition.expression));
    if (!truth) throw_recorded_error();
    return truth;
  });
}

void MessageMapper::check_filters() {
  for (const MappingEntry& entry : entries_) {
    if (!entry.condition || !entry.filter_check) continue;
    // The tracking may exceed the step limit, which alone must not make the message invalid.
    get_null_causes() = {};
    const Result<Value> truth =
        catch_error([&] { return evaluator_->evaluate_tracked_expression(*entry.filter_check); });
    if (!truth || !truth->is_null() || !get_null_causes().has_undecided_filter) continue;
    prefix_errors(entry.condition->description, throw_recorded_error);
    throw_error(kInvalid,
                "{}: its WHERE reads a field that the message lacks, and no entry matches",
                entry.condition->description);
  }
}

void MessageMapper::find_undecided_condition() {
  for (MappingEntry& entry : entries_) {
    if (undecided_description_) return;
    if (entry.condition && entry.undecided_count >= kReportedUndecidedCount &&
        !std::exchange(entry.is_reported, true)) {
      undecided_description_ = entry.condition->description;
    }
  }
}

// A null removes the stored value, so it has to come from the message or from the mapping's text.
std::optional<Value> MessageMapper::evaluate_field(const MappedField& field) {
  return prefix_errors(field.description, [&]() -> std::optional<Value> {
    Value value = evaluator_->evaluate_expression(field.expression);
    if (!value.is_null()) return value;
    if (!field.placeholder.is_null()) throw_error(kInvalid, "the id is null");
    throw_recorded_error();
    if (get_null_causes().has_missing_field) return std::nullopt;
    return value;
  });
}

Result<EventBatch> MessageMapper::map_message(const SourceMessage& message, const Schema& schema,
                                              JsonWriter* event_writer) {
  const auto compute_value = [&](const MappedField& field) { return evaluate_field(field); };
  return catch_error([&] {
    evaluator_->load_message(message);
    EventBatch batch;
    std::size_t remaining_bytes = kMaxEventBytes;
    // The first condition that neither matches the message nor rules it out.
    const MappedField* undecided_condition = nullptr;
    for (MappingEntry& entry : entries_) {
      const std::optional<bool> matches = test_condition(entry);
      if (matches && message.value) entry.undecided_count = 0;
      if (!matches && message.value && entry.condition && get_null_causes().has_missing_field) {
        if (undecided_condition == nullptr) undecided_condition = &*entry.condition;
        ++entry.undecided_count;
      }
      if (!matches.value_or(false)) continue;
      batch.records +=
          build_event(entry, schema, remaining_bytes, event_json_, compute_value).records;
      ++batch.event_count;
      remaining_bytes -= event_json_.size();
      if (event_writer != nullptr) event_writer->write_raw(event_json_);
    }
    if (batch.event_count == 0 && undecided_condition != nullptr) {
      throw_error(kInvalid, "{}: it reads a field that the message lacks, and no entry matches",
                  undecided_condition->description);
    }
    if (undecided_condition != nullptr) find_undecided_condition();
    if (batch.event_count == 0 && message.value) check_filters();
    return batch;
  });
}

bool MessageMapper::has_node_deletes() const {
  return std::ranges::any_of(entries_, &MappingEntry::deletes_node);
}

}  // namespace epochgraph
