#include "kafka/mapping/mapping_migration.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/json_writer.h"
#include "kafka/mapping/mapping_binder.h"
#include "kafka/mapping/mapping_printer.h"
#include "kafka/mapping/mapping_translator.h"
#include "model/json_fields.h"

namespace epochgraph {
namespace {

using simdjson::dom::element;

[[noreturn]] void refuse_feature(std::string_view description) {
  throw_error(ErrorCode::kInvalidRequest,
              "{} in a mapping needs cluster version 4; finish the upgrade first", description);
}

void refuse_new_functions(const ExpressionSyntax& expression) {
  for (const FunctionDefinition& function : list_mapping_functions()) {
    if (expression.kind == SyntaxKind::kFunction &&
        absl::AsciiStrToLower(expression.name) == function.name)
      refuse_feature(expression.name + "()");
  }
  if (expression.kind == SyntaxKind::kFunction && expression.operands.size() == 2 &&
      absl::AsciiStrToLower(expression.name) == "split" &&
      (expression.operands[1].kind == SyntaxKind::kList ||
       expression.operands[1].literal.is_list())) {
    refuse_feature("split() with a list of delimiters");
  }
  std::ranges::for_each(expression.operands, refuse_new_functions);
}

class MappingMigrator {
 public:
  std::string migrate_entries(simdjson::dom::array entries,
                              std::vector<PresenceTests>* presence_tests) && {
    for (const element entry : entries) {
      element condition;
      if (entry["when"].get(condition) != simdjson::SUCCESS) continue;
      if (const ExpressionSyntax* syntax = parse_expression(condition))
        collect_field_uses(*syntax, condition_uses_);
    }
    writer_.begin_array();
    for (const element entry : entries) write_event_fields(entry);
    writer_.end_array();
    if (presence_tests != nullptr) {
      for (const element entry : entries) {
        presence_tests->push_back({format_presence_test(entry, ExpressionRole::kConditionPresence),
                                   format_presence_test(entry, ExpressionRole::kFilterPresence)});
      }
    }
    return std::move(json_);
  }

 private:
  // Returns nullptr unless `json` is the text of an expression.
  const ExpressionSyntax* parse_expression(element json) {
    std::string_view text;
    if (json.get(text) != simdjson::SUCCESS) return nullptr;
    auto entry = expressions_.find(text);
    if (entry == expressions_.end()) {
      auto parsed = catch_error([&] { return parse_mapping_expression(text); });
      if (!parsed) return nullptr;
      if (!parsed->extended_syntax.empty()) refuse_feature(parsed->extended_syntax);
      entry = expressions_.emplace(text, std::move(parsed->syntax)).first;
    }
    return &entry->second;
  }

  std::string format_presence_test(element entry, ExpressionRole role) {
    element condition;
    if (entry["when"].get(condition) != simdjson::SUCCESS) return "";
    const ExpressionSyntax* syntax = parse_expression(condition);
    if (syntax == nullptr) return "";
    const std::optional<ExpressionSyntax> test =
        translate_legacy_expression(*syntax, role, condition_uses_).condition;
    return test ? format_mapping_expression(*test) : "";
  }

  template <typename Function>
  void write_object(element json, const Function& write_value) {
    simdjson::dom::object object;
    if (json.get(object) != simdjson::SUCCESS) return copy_json(json);
    writer_.begin_object();
    for (const auto [name, value] : object) {
      writer_.write_key(name);
      write_value(name, value);
    }
    writer_.end_object();
  }

  void copy_json(element json) { writer_.write_raw(simdjson::minify(json)); }

  // Of an entry or an endpoint.
  void write_event_fields(element json) {
    write_object(json, [&](std::string_view name, element value) {
      if (name == "when") return write_expression(value, ExpressionRole::kCondition);
      if (name == "id") return write_expression(value, ExpressionRole::kId);
      if (name == "from" || name == "to") return write_event_fields(value);
      if (name == "if_exists" || name == "suppress_for") refuse_feature(quote_text(name));
      if (name != "props") return copy_json(value);
      write_object(value, [&](std::string_view, element property) {
        if (property.is_object()) refuse_feature("a property with \"when\"");
        write_expression(property, ExpressionRole::kProperty);
      });
    });
  }

  void write_expression(element json, ExpressionRole role) {
    const ExpressionSyntax* syntax = parse_expression(json);
    if (syntax == nullptr) return copy_json(json);
    refuse_new_functions(*syntax);
    const auto [value, condition] = translate_legacy_expression(*syntax, role, condition_uses_);
    if (condition) {
      writer_.begin_object().write_key("when").write_string(format_mapping_expression(*condition));
      writer_.write_key("value");
    }
    writer_.write_string(format_mapping_expression(value));
    if (condition) writer_.end_object();
  }

  // FieldUses identifies some operands by their addresses, so the expressions outlive it.
  std::map<std::string_view, ExpressionSyntax> expressions_;
  FieldUses condition_uses_;
  std::string json_;
  JsonWriter writer_{json_};
};

}  // namespace

Result<std::string> migrate_mapping(std::string_view legacy_json,
                                    std::vector<PresenceTests>* presence_tests) {
  return catch_error([&] {
    simdjson::dom::parser parser;
    simdjson::dom::array entries;
    const element document = parse_json(parser, legacy_json, ErrorCode::kInvalidRequest);
    if (document.get(entries) != simdjson::SUCCESS) return std::string(legacy_json);
    return MappingMigrator().migrate_entries(entries, presence_tests);
  });
}

}  // namespace epochgraph
