// `ingest`: sends a JSON Lines file, or standard input as it arrives, to one stream.
#include <unistd.h>

#include "cli/commands.h"
#include "io/file_descriptor.h"
#include "io/input_file.h"
#include "tools/event_sender.h"

namespace epochgraph {
namespace {

constexpr std::size_t kReadBytes = 4 << 20;
constexpr std::size_t kMaxLineBytes = 256 << 20;

struct IngestOptions {
  ClientOptions client;
  std::string stream;
  std::string path = "-";
  std::uint32_t retry_seconds = 60;
  bool is_resumed = false;
  IngestPriority priority = IngestPriority::kLive;
};

// Unlike InputFile, returns what has arrived, so that a slow producer's events are not delayed.
bool read_standard_input(std::string& text) {
  static std::vector<char> buffer(kReadBytes);
  const ssize_t size = read(STDIN_FILENO, buffer.data(), buffer.size());
  if (size < 0) throw ErrorException(make_system_error("read", "standard input"));
  text.append(buffer.data(), size);
  return size > 0;
}

[[noreturn]] void throw_ingest_error(const Error& error, const std::string& source_name,
                                     std::int64_t sent_line_count) {
  const std::optional<std::int64_t> line = find_error_field(error, "line");
  std::string message = error.message;
  if (line) {
    // The server counts from the start of one request.
    const std::size_t begin = message.find(": line ");
    const std::size_t end = message.find(": ", begin + 1);
    if (begin != std::string::npos && begin == message.find(':') && end != std::string::npos)
      message.erase(begin, end - begin);
    message = fmt::format("{}: line {}: {}", source_name, sent_line_count + *line, message);
  }
  // After a conflict, the earlier lines may differ from the accepted events too.
  if (sent_line_count > 0 && error.code != ErrorCode::kSequenceConflict) {
    message += fmt::format("\nThe first {} lines were accepted; sending them again is safe.",
                           sent_line_count);
  }
  throw ErrorException(Error{error.code, message});
}

void ingest_events(const IngestOptions& options) {
  if (options.stream.empty()) throw UsageError("--stream is empty");
  std::optional<InputFile> file;
  if (options.path != "-") file.emplace(options.path, "");
  const std::string source_name = file ? options.path : "standard input";
  ReplayVerifier verifier;
  EventSender sender(options.client, 0, options.stream, options.retry_seconds * 1s,
                     {.verifier = &verifier, .requires_verification = !options.is_resumed});
  sender.set_priority(options.priority);
  std::string text;
  std::string last_line;
  std::int64_t sent_line_count = 0;
  for (bool has_more = true; has_more;) {
    const std::size_t old_size = text.size();
    has_more = file ? file->read_text(kReadBytes, text) : read_standard_input(text);
    if (has_more && text.find('\n', old_size) == std::string::npos) {
      if (text.size() <= kMaxLineBytes) continue;
      throw_error(ErrorCode::kRequestTooLarge, "{}: line {} exceeds {} bytes", source_name,
                  sent_line_count + 1, kMaxLineBytes);
    }
    const std::string_view lines(text.data(), has_more ? text.rfind('\n') + 1 : text.size());
    if (const Status status = sender.send_lines(lines); !status) {
      throw_ingest_error(status.get_error(), source_name, sent_line_count);
    }
    if (const std::string_view line = find_last_line(lines); !line.empty()) last_line = line;
    sent_line_count += std::ranges::count(lines, '\n');
    text.erase(0, lines.size());
  }
  if (last_line.empty()) {
    fmt::print(stderr, "note: {} has no events\n", source_name);
    return;
  }
  const Acknowledgement result = get_or_throw(sender.wait_for_acknowledgement(last_line));
  fmt::print("{{\"acknowledged_seq\":{},\"epoch\":{},\"skipped_count\":{}}}\n",
             result.acknowledged_seq, result.epoch, sender.get_skipped_count());
  if (sender.get_skipped_count() > 0) {
    fmt::print(stderr, "note: skipped {} events whose seq the stream already had\n",
               sender.get_skipped_count());
  }
  if (verifier.has_unverified_events())
    fmt::print(stderr, "note: --resume skipped events that could not be verified\n");
}

}  // namespace

void add_ingest_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("ingest", "Send change events in JSON Lines to a stream");
  IngestOptions& options = bind_command(command, ingest_events);
  command.add_option("file", options.path, "Events, optionally in gzip (default: standard input)")
      ->type_name("FILE");
  command.add_option("--stream", options.stream, "The stream's name")
      ->type_name("NAME")
      ->required();
  command.add_flag("--resume", options.is_resumed,
                   "Also skip repeated events that are too old to be verified");
  add_priority_option(command, options.priority);
  add_client_options(command, options.client);
  add_retry_option(command, options.retry_seconds);
  command.footer(
      "Each event carries its seq, from 1. Events that the stream already has are verified and\n"
      "skipped, so the command can be repeated.\nExit status 0 means that every event is saved and "
      "visible.\n\n"
      "Example event:\n"
      R"(  {"seq": 1, "op": "upsert_node", "label": "Account", "id": 17, "props": {"country": "NL"}})");
}

}  // namespace epochgraph
