// `source`: manages Kafka sources, previews mappings, skips messages and reads quarantines.
#include <sstream>

#include "base/json_writer.h"
#include "cli/commands.h"
#include "cli/text_table.h"
#include "io/input_file.h"
#include "model/json_fields.h"
#include "tools/api_client.h"
#include "tools/backup/backup_snapshot.h"
#include "tools/command_client.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

constexpr Duration kRetryDuration = 10s;

struct SourceOptions {
  ClientOptions client;
  std::string name;
  std::string path;
  std::string messages_path;
  std::uint32_t partition = 0;
  std::uint64_t offset = 0;
  bool clears_quarantine = false;

  std::string get_target() const {
    return name.empty() ? "/v1/sources" : "/v1/sources/" + encode_percent_escapes(name);
  }
};

void print_response(const SourceOptions& options, const ApiRequest& request) {
  ApiClient client(options.client);
  print_json(get_or_throw(client.send_with_retries(request, kRetryDuration)));
}

void send_change(const SourceOptions& options, const ApiRequest& request) {
  ApiClient client(options.client);
  const Epoch epoch = fetch_command_epoch(client, kRetryDuration);
  check_cluster_is_supported(client, kRetryDuration, epoch);
  print_json(get_or_throw(send_command(client, request, kRetryDuration, epoch)));
}

void run_put_command(const SourceOptions& options) {
  const std::string definition = read_text_file(options.path);
  send_change(options, {"PUT", options.get_target(), definition});
}

std::string build_preview_request(const SourceOptions& options) {
  constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
  simdjson::dom::parser parser;
  std::string body;
  JsonWriter writer(body);
  writer.begin_object();
  if (!options.path.empty()) {
    const JsonElement definition = parse_json(parser, read_text_file(options.path), kInvalid);
    for (const char* key : {"key_format", "value_format", "legacy_ids", "debezium"}) {
      if (JsonElement format; definition[key].get(format) == simdjson::SUCCESS)
        writer.write_key(key).write_raw(simdjson::minify(format));
    }
    const auto mapping = definition["mapping"];
    if (!mapping.is_array()) throw_error(kInvalid, "{} has no array \"mapping\"", options.path);
    writer.write_key("mapping").write_raw(simdjson::minify(mapping));
  }
  writer.write_key("messages").begin_array();
  std::istringstream lines(read_text_file(options.messages_path));
  std::size_t line_number = 1;
  for (std::string line; std::getline(lines, line); ++line_number) {
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    if (const Status status = catch_error([&] { parse_json(parser, line, kInvalid); }); !status) {
      throw_error(kInvalid, "line {} of {}: {}", line_number, options.messages_path,
                  status.get_error().message);
    }
    writer.write_raw(strip_byte_order_mark(line));
  }
  writer.end_array().end_object();
  return body;
}

void run_preview_command(const SourceOptions& options) {
  const std::string body = build_preview_request(options);
  ApiClient client(options.client);
  const JsonDocument reply(get_or_throw(
      client.send_with_retries({"POST", options.get_target() + "/preview", body}, kRetryDuration)));
  const simdjson::dom::array results = get_array(reply["results"]);
  std::size_t invalid_count = 0;
  for (const JsonElement result : results) {
    print_json(simdjson::minify(result));
    if (result["error"].is_string()) ++invalid_count;
  }
  if (invalid_count > 0) {
    throw_error(ErrorCode::kInvalidEvent, "{} of {} messages are invalid", invalid_count,
                results.size());
  }
}

void run_show_command(const SourceOptions& options) {
  print_response(options, {"GET", options.get_target()});
}

void run_delete_command(const SourceOptions& options) {
  send_change(options, {"DELETE", options.get_target()});
}

void run_skip_command(const SourceOptions& options) {
  const std::string body =
      fmt::format(R"({{"partition":{},"offset":{}}})", options.partition, options.offset);
  send_change(options, {"POST", options.get_target() + "/skip", body});
}

void run_quarantine_command(const SourceOptions& options) {
  const std::string target = options.get_target() + "/quarantine";
  if (options.clears_quarantine) return send_change(options, {"DELETE", target});
  ApiClient client(options.client);
  std::string cursor;
  do {
    const JsonDocument page(get_or_throw(client.send_with_retries(
        {"GET", fmt::format("{}?limit=1000&after={}", target, cursor)}, kRetryDuration)));
    for (const JsonElement message : get_array(page["messages"]))
      print_json(simdjson::minify(message));
    cursor = get_text(page["next"]);
  } while (!cursor.empty());
}

}  // namespace

void add_source_command(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("source", "Manage Kafka sources");
  group.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description,
                               auto* run) -> SourceOptions& {
    CLI::App& command = *group.add_subcommand(name, description);
    SourceOptions& options = bind_command(command, run);
    command.add_option("name", options.name, "The source's name")
        ->required(run != run_show_command);
    add_client_options(command, options.client);
    return options;
  };
  SourceOptions& put_options =
      add_command("put", "Create or replace a source, or resume a halted one", run_put_command);
  group.get_subcommand("put")
      ->add_option("file", put_options.path, "The definition in JSON; - for standard input")
      ->type_name("FILE")
      ->required();
  SourceOptions& preview_options = add_command(
      "preview", "Print the events that a mapping yields for sample messages", run_preview_command);
  CLI::App& preview = *group.get_subcommand("preview");
  preview
      .add_option("messages", preview_options.messages_path,
                  R"(JSON Lines of {"key": ..., "value": ...}; - for standard input)")
      ->type_name("FILE")
      ->required();
  preview
      .add_option("--definition", preview_options.path,
                  "Use the mapping of this definition instead of the stored one")
      ->type_name("FILE");
  add_command("show", "Print the state and lag of one source, or of all", run_show_command);
  add_command("delete", "Stop consuming; the data, offsets and quarantine stay",
              run_delete_command);
  SourceOptions& skip_options =
      add_command("skip", "Pass the message at which a source has halted", run_skip_command);
  const CLI::Validator decimal(normalize_unsigned_integer, "");
  CLI::App& skip = *group.get_subcommand("skip");
  skip.add_option("partition", skip_options.partition, "The message's topic partition")
      ->transform(decimal)
      ->required();
  skip.add_option("offset", skip_options.offset, "The message's offset")
      ->transform(decimal)
      ->required();
  SourceOptions& quarantine_options = add_command(
      "quarantine", "Print a source's skipped messages as JSON Lines", run_quarantine_command);
  group.get_subcommand("quarantine")
      ->add_flag("--clear", quarantine_options.clears_quarantine, "Remove them instead");
  group.footer(
      "Example definition:\n"
      R"(  {"brokers": "kafka-1:9092", "topic": "payments", "start": "earliest"})");
}

}  // namespace epochgraph
