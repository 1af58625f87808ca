// `schema`: prints the cluster's schema, or applies one from a file.
#include "cli/commands.h"
#include "cli/text_table.h"
#include "io/input_file.h"
#include "tools/api_client.h"

namespace epochgraph {
namespace {

constexpr Duration kRetryDuration = 10s;

struct SchemaOptions {
  ClientOptions client;
  std::string path;
};

void run_schema_command(const SchemaOptions& options) {
  ApiClient client(options.client);
  const std::string schema = options.path.empty() ? "" : read_text_file(options.path);
  const ApiRequest request{options.path.empty() ? "GET" : "PUT", "/v1/schema", schema};
  print_json(get_or_throw(client.send_with_retries(request, kRetryDuration)));
}

}  // namespace

void add_schema_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("schema", "Apply a schema file, or print the current schema");
  SchemaOptions& options = bind_command(command, run_schema_command);
  command.add_option("file", options.path, "The whole schema in JSON; - for standard input")
      ->type_name("FILE");
  add_client_options(command, options.client);
  command.footer(
      "A later schema may add labels, edge types, endpoints, properties and indexes.\n\n"
      "Example file:\n"
      R"(  {"nodes": {"Account": {"id": "int", "props": {"country": "string"}}},)"
      "\n"
      R"(   "edges": {"SENT": {"endpoints": [["Account", "Account"]], "props": {"at": "timestamp"}}}})");
}

}  // namespace epochgraph
