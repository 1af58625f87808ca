#include "cli/shell.h"

#include <absl/strings/numbers.h>
#include <unistd.h>

#include <iostream>

#include "base/text.h"
#include "cli/line_editor.h"
#include "cli/statement_splitter.h"
#include "cli/text_table.h"
#include "model/schema_json.h"
#include "tools/csv/csv_parser.h"

namespace epochgraph {
namespace {

constexpr std::string_view kHelp = R"(A query may span lines and ends with a semicolon.
EXPLAIN before a query shows its plan; PROFILE also runs it and shows what it read.

  :schema                 List the labels and edge types
  :param NAME=VALUE       Set $NAME to a JSON value or a word
  :params                 List the parameters
  :format FORMAT          table, csv, raw-csv or json
  :timeout MILLISECONDS   Set the timeout of queries
  :help                   Show this text
  :quit                   Exit (also Ctrl-D); Ctrl-C discards the current query text
)";

std::string format_members(ScalarType id_type, const std::vector<PropertyDefinition>& properties) {
  std::string text =
      id_type == ScalarType::kNull ? "" : fmt::format("id {}", get_type_name(id_type));
  for (const PropertyDefinition& property : properties) {
    text += fmt::format("{}{} {}{}", text.empty() ? "" : ", ", property.name,
                        get_type_name(property.type), property.is_indexed ? " (indexed)" : "");
  }
  return text;
}

std::string format_schema_table(const Schema& schema) {
  std::vector<std::vector<std::string>> rows{{"pattern", "properties"}};
  for (const LabelDefinition& label : schema.labels) {
    rows.push_back(
        {fmt::format("(:{})", label.name), format_members(label.id_type, label.properties)});
  }
  for (const EdgeTypeDefinition& type : schema.edge_types) {
    for (const EndpointPair& endpoints : type.endpoints) {
      rows.push_back({fmt::format("(:{})-[:{}]->(:{})", schema.get_label(endpoints.from).name,
                                  type.name, schema.get_label(endpoints.to).name),
                      format_members(type.id_type, type.properties)});
    }
  }
  return format_table(std::move(rows));
}

std::string get_history_path() {
  if (const char* path = std::getenv("EPOCHGRAPH_HISTORY")) return path;
  const char* home = std::getenv("HOME");
  return home != nullptr ? fmt::format("{}/.epochgraph_history", home) : "";
}

class Shell {
 public:
  explicit Shell(const QuerySessionOptions& options) : session_(options) {}

  void run_script() {
    for (std::string line; !is_finished_ && std::getline(std::cin, line);)
      handle_line(strip_byte_order_mark(line));
    if (splitter_.is_in_block_comment()) {
      throw_error(ErrorCode::kInvalidRequest, "unterminated comment: the script ends before */");
    }
    if (const std::string statement = splitter_.take_remainder(); !statement.empty())
      execute_statement(statement);
  }

  void run_interactively() {
    get_or_throw(session_.get_client().send_with_failover({"GET", "/v1/status"}));
    fmt::print("epochgraph {}. End a query with a semicolon; :help lists the commands.\n",
               EPOCHGRAPH_VERSION);
    LineEditor editor(get_history_path());
    std::string entry;
    while (!is_finished_) {
      std::string line;
      const auto outcome =
          editor.read_line(splitter_.is_continuing() ? "       ... " : "epochgraph> ", line);
      if (outcome != LineEditor::Outcome::kLine) {
        fmt::print("\n");
        is_finished_ = outcome == LineEditor::Outcome::kEndOfInput;
        splitter_.take_remainder();
        entry.clear();
        continue;
      }
      entry += (entry.empty() ? "" : "\n") + line;
      if (const Status status = catch_error([&] { handle_line(line); }); !status) {
        print_error(status.get_error().message);
      }
      if (!splitter_.is_continuing() && !entry.empty())
        editor.add_history_entry(std::exchange(entry, {}));
    }
  }

 private:
  void handle_line(std::string_view line) {
    const std::string_view command = trim_spaces(line.substr(0, line.find_last_not_of("; \r") + 1));
    if (!splitter_.is_continuing()) {
      if (command == "exit" || command == "quit" || command == "help")
        return execute_command(command);
      if (command.starts_with(':')) return execute_command(command.substr(1));
    }
    for (const std::string& statement : splitter_.add_line(line)) execute_statement(statement);
  }

  void execute_statement(const std::string& statement) {
    fmt::print("{}", session_.execute_query(statement));
    std::fflush(stdout);
  }

  void execute_command(std::string_view command) {
    const std::string_view name = command.substr(0, command.find(' '));
    const std::string argument(trim_spaces(command.substr(name.size())));
    std::uint32_t number = 0;
    if (name == "quit" || name == "exit" || name == "q") {
      is_finished_ = true;
    } else if (name == "help") {
      fmt::print("{}", kHelp);
    } else if (name == "schema") {
      const std::string json =
          get_or_throw(session_.get_client().send_with_failover({"GET", "/v1/schema"}));
      fmt::print("{}", format_schema_table(get_or_throw(parse_schema_json(json))));
    } else if (name == "param") {
      session_.set_parameter(argument);
    } else if (name == "params") {
      for (const auto& [parameter, json] : session_.get_parameters())
        fmt::print("${} = {}\n", parameter, json);
    } else if (name == "format" && get_output_formats().contains(argument)) {
      session_.get_options().format = get_output_formats().at(argument);
    } else if (name == "timeout" && absl::SimpleAtoi(argument, &number) && number > 0) {
      session_.get_options().timeout_ms = number;
    } else {
      throw_error(ErrorCode::kInvalidRequest,
                  "invalid command {}; :help lists the commands and their arguments",
                  quote_text(command));
    }
  }

  QuerySession session_;
  StatementSplitter splitter_;
  bool is_finished_ = false;
};

}  // namespace

void run_shell(const QuerySessionOptions& options) {
  Shell shell(options);
  isatty(STDIN_FILENO) == 1 ? shell.run_interactively() : shell.run_script();
}

}  // namespace epochgraph
