// `schema`: prints the cluster's schema, or applies one from a file.
#include "cli/commands.h"
#include "cli/text_table.h"
#include "io/input_file.h"
#include "tools/command_client.h"

namespace epochgraph {
namespace {

constexpr Duration kRetryDuration = 10s;

struct SchemaOptions {
  ClientOptions client;
  std::string path;
  bool allows_removal = false;
  bool allows_data_loss = false;
};

void run_schema_command(const SchemaOptions& options) {
  ApiClient client(options.client);
  const std::string schema = options.path.empty() ? "" : read_text_file(options.path);
  const char* target = options.allows_data_loss ? "/v1/schema?allow_data_loss=true"
                       : options.allows_removal ? "/v1/schema?allow_removal=true"
                                                : "/v1/schema";
  print_json(get_or_throw(options.path.empty()
                              ? client.send_with_retries({"GET", target}, kRetryDuration)
                              : send_command(client, {"PUT", target, schema}, kRetryDuration)));
}

}  // namespace

void add_schema_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("schema", "Apply a schema file, or print the current schema");
  SchemaOptions& options = bind_command(command, run_schema_command);
  CLI::Option* file_option =
      command.add_option("file", options.path, "The whole schema in JSON; - for standard input")
          ->type_name("FILE");
  command.add_flag("--allow-removal", options.allows_removal, "Allow removing an index or a ttl")
      ->needs(file_option);
  command
      .add_flag("--allow-data-loss", options.allows_data_loss,
                "Also allow dropping a property or an edge type, and adding or shortening a ttl")
      ->needs(file_option);
  add_client_options(command, options.client);
  command.footer(
      "A later schema may add labels, edge types, endpoints, properties, indexes and merge rules,\n"
      "and lengthen a ttl.\n\n"
      "Example file:\n"
      R"(  {"nodes": {"Account": {"id": "int", "props": {"country": "string"}}},)"
      "\n"
      R"(   "edges": {"SENT": {"endpoints": [["Account", "Account"]], "props": {"at": "timestamp"}}}})");
}

}  // namespace epochgraph
