// `query` and `shell`.
#include <charconv>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/shell.h"
#include "io/input_file.h"

namespace epochgraph {
namespace {

struct QueryOptions {
  QuerySessionOptions session;
  std::string query;
  std::string path = "-";
};

void run_query(const QueryOptions& options) {
  const bool has_text = !options.query.empty() && options.query != "-";
  const std::string query = has_text ? options.query : read_text_file(options.path);
  fmt::print("{}", QuerySession(options.session).execute_query(query));
}

void add_session_options(CLI::App& command, QuerySessionOptions& options) {
  add_client_options(command, options.client);
  command
      .add_option("--param", options.parameter_assignments,
                  "A parameter; a VALUE that is not JSON is a string")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);
  command.add_option("--params", options.parameters_json, "Parameters as a JSON object")
      ->type_name("JSON");
  command
      .add_option_function<std::string>(
          "--format",
          [&options](const std::string& name) { options.format = get_output_formats().at(name); },
          "table (default), csv, raw-csv or json")
      ->check(CLI::IsMember(get_output_formats()).description(""))
      ->type_name("FORMAT");
  const auto add_number = [&](const char* name, auto& value, const char* help) {
    command.add_option(name, value, help)
        ->type_name("N")
        ->transform(CLI::Validator(normalize_unsigned_integer, ""));
  };
  add_number("--timeout-ms", options.timeout_ms, "Timeout of a query (default 30000)");
  add_number("--max-staleness-ms", options.max_staleness_ms, "Fail instead of reading older data");
  command
      .add_option("--fresh-sources", options.fresh_sources,
                  "Only these Kafka sources count toward the age")
      ->type_name("NAME,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_number("--min-epoch", options.min_epoch, "Wait for this epoch");
  add_number("--at-epoch", options.at_epoch, "Read exactly this epoch");
  command.add_flag("--include-positions", options.includes_positions,
                   "Show each stream's last seq in the epoch");
}

}  // namespace

// CLI11 would read "" as absent, -1 as 2^64 - 1, and 010 as octal. Returns an error message or "".
std::string normalize_unsigned_integer(std::string& text) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size())
    return fmt::format("expected a non-negative integer, not {}", quote_text(text));
  text = std::to_string(number);
  return {};
}

void add_query_commands(CLI::App& app) {
  CLI::App& query = *app.add_subcommand("query", "Run one Cypher query");
  QueryOptions& options = bind_command(query, run_query);
  CLI::Option* text =
      query.add_option("query", options.query, "The query (default: standard input)")
          ->type_name("TEXT");
  query.add_option("--file", options.path, "Read the query from a file")
      ->type_name("FILE")
      ->excludes(text);
  add_session_options(query, options.session);
  query.footer(
      "Example:\n  epochgraph query 'MATCH (:Card {id: $card})-[:USED]->(d) RETURN d.id' --param "
      "card=c-9");

  CLI::App& shell = *app.add_subcommand(
      "shell", "Run Cypher queries interactively, or a script from standard input");
  add_session_options(shell, bind_command(shell, run_shell));
}

}  // namespace epochgraph
