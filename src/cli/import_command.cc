// `import`: validates CSV files, then loads them as a stream that is named after their contents.
#include <absl/strings/str_split.h>
#include <iconv.h>

#include <atomic>

#include "base/text.h"
#include "cli/commands.h"
#include "model/schema_json.h"
#include "tools/event_sender.h"
#include "tools/import/import_files.h"
#include "tools/import/import_streams.h"
#include "tools/import/row_numbering.h"
#include "tools/progress_bar.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;

struct ImportOptions {
  ClientOptions client;
  std::vector<std::string> node_arguments;
  std::vector<std::string> edge_arguments;
  std::vector<std::string> column_arguments;
  std::vector<std::string> format_arguments;
  std::vector<std::string> encoding_arguments;
  CsvOptions csv;
  std::string quoting;
  std::string delimiter;
  std::string time_zone;
  std::string summary_rows;
  std::optional<std::int64_t> first_row_number;
  std::size_t thread_count = get_default_sender_count();
  std::uint32_t retry_seconds = 60;
  bool is_forced = false;
  bool are_ids_forced = false;
  bool is_dry_run = false;
};

std::vector<ImportSource> parse_sources(const ImportOptions& options) {
  std::vector<ImportSource> sources;
  const auto add_source = [&](const std::string& argument, std::size_t name_count,
                              std::string_view usage) {
    const std::size_t names_size = argument.find('=');
    std::vector<std::string> names{argument.substr(0, names_size)};
    if (name_count > 1) names = absl::StrSplit(std::string(names[0]), ':');
    if (names_size == std::string::npos || names.size() != name_count ||
        std::ranges::count(names, "") > 0) {
      throw_error(kInvalid, "{}, not {}", usage, quote_text(argument));
    }
    names.resize(3);
    sources.push_back({argument.substr(names_size + 1), names[0], names[1], names[2]});
  };
  for (const std::string& argument : options.node_arguments)
    add_source(argument, 1, "--nodes takes LABEL=FILE");
  for (const std::string& argument : options.edge_arguments) {
    add_source(argument, 3, "--edges takes TYPE:FROM_LABEL:TO_LABEL=FILE");
  }
  if (sources.empty()) throw_error(kInvalid, "at least one of --nodes and --edges is required");
  return sources;
}

void check_encoding_name(const std::string& name) {
  iconv_t converter = iconv_open("UTF-8", name.c_str());
  if (reinterpret_cast<std::intptr_t>(converter) == -1)
    throw_error(kInvalid, "unknown encoding {}", quote_text(name));
  iconv_close(converter);
}

CsvOptions resolve_csv_options(const ImportOptions& options) {
  CsvOptions csv = options.csv;
  for (const std::string& argument : options.column_arguments) {
    const std::size_t name_size = argument.rfind('=');
    if (name_size == std::string::npos)
      throw_error(kInvalid, "--column takes FILE_COLUMN=NAME, not {}", quote_text(argument));
    csv.column_rules.push_back({argument.substr(0, name_size), argument.substr(name_size + 1)});
  }
  for (const std::string& argument : options.format_arguments) {
    const std::size_t name_size = argument.substr(0, argument.find('%')).rfind('=');
    if (name_size == std::string::npos) {
      csv.value_format.timestamps.formats.push_back(
          get_or_throw(TimestampFormat::parse_format(argument)));
    } else {
      csv.column_formats.push_back(
          {argument.substr(0, name_size),
           get_or_throw(TimestampFormat::parse_format(argument.substr(name_size + 1)))});
    }
  }
  for (const std::string& argument : options.encoding_arguments) {
    const std::size_t scope_size = argument.rfind('=');
    if (scope_size == std::string::npos &&
        options.node_arguments.size() + options.edge_arguments.size() > 1) {
      throw_error(kInvalid,
                  "--encoding {0} would garble any UTF-8 file of this command; pass --encoding "
                  "FILE={0} for each file that has it, or --encoding '*={0}' if all have",
                  argument);
    }
    check_encoding_name(argument.substr(scope_size + 1));
    if (scope_size == std::string::npos || argument.starts_with("*=")) {
      csv.encoding = argument.substr(scope_size + 1);
    } else {
      csv.file_encodings.push_back(
          {argument.substr(0, scope_size), argument.substr(scope_size + 1)});
    }
  }
  csv.has_quoting = options.quoting != "none";
  csv.is_quoting_confirmed = options.quoting == "csv";
  if (options.delimiter == "tab" || options.delimiter == "\\t") {
    csv.delimiter = '\t';
  } else if (options.delimiter.size() == 1 &&
             options.delimiter.find_first_of("\" \r\n") == std::string::npos) {
    csv.delimiter = options.delimiter[0];
  } else if (!options.delimiter.empty()) {
    throw_error(kInvalid, "--delimiter takes `tab` or one character other than a quote or a space");
  }
  if (options.summary_rows == "skip") csv.summary_rows = SummaryRowPolicy::kSkip;
  if (options.summary_rows == "load") csv.summary_rows = SummaryRowPolicy::kLoad;
  if (!options.time_zone.empty())
    csv.value_format.timestamps.time_zone = get_or_throw(parse_time_zone(options.time_zone));
  return csv;
}

Acknowledgement load_events(const ImportOptions& options, const ImportFiles& files,
                            const std::string& stream, std::uint64_t accepted_seq) {
  std::vector<EventSender> senders;
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    senders.emplace_back(options.client, index, stream, options.retry_seconds * 1s);
    senders.back().mark_urls_as_verified();
  }
  ProgressBar progress("Loading", files.get_row_count() - accepted_seq);
  std::atomic<bool> has_failed = false;
  Acknowledgement acknowledgement;
  // The last block is always sent, because its last event yields the acknowledgement.
  files.produce_events(
      std::min(accepted_seq + 1, files.get_row_count()), [&](const ImportedEvents& events) {
        EventSender& sender = senders[events.thread_index];
        get_or_throw(sender.send_block(events.lines, has_failed));
        progress.add_progress(events.event_count, events.event_count);
        if (events.last_seq == files.get_row_count()) {
          acknowledgement =
              get_or_throw(sender.wait_for_acknowledgement(find_last_line(events.lines)));
        }
      });
  return acknowledgement;
}

void import_files(const ImportOptions& options) {
  const auto start_time = std::chrono::steady_clock::now();
  const Duration retry_duration = options.retry_seconds * 1s;
  const CsvOptions csv = parse_arguments([&] { return resolve_csv_options(options); });
  const std::vector<ImportSource> sources = parse_arguments([&] { return parse_sources(options); });
  ApiClient client(options.client);
  const Schema schema = get_or_throw(parse_schema_json(
      get_or_throw(client.send_with_retries({"GET", "/v1/schema"}, retry_duration))));
  ImportFiles files(sources, schema, csv, options.thread_count);
  files.validate_rows();
  if (options.is_dry_run || files.get_row_count() == 0) {
    fmt::print("Validated {} rows; nothing was loaded.\n", files.get_row_count());
    return;
  }

  ImportStreams streams(client, retry_duration);
  RowLookup lookup(client, retry_duration);
  RowNumbering numbering(streams, lookup, files);
  if (!options.is_forced) streams.refuse_live_streams();
  // Every import beside a live stream needs --force, so there it says nothing about the ids.
  const bool checks_ids =
      !options.are_ids_forced && (!options.is_forced || streams.find_live_stream());
  if (checks_ids) numbering.refuse_reserved_ids();
  if (numbering.has_numbered_rows()) {
    if (options.first_row_number && checks_ids)
      numbering.check_requested_number(*options.first_row_number);
    const std::int64_t first_number = numbering.reserve_row_numbers(options.first_row_number);
    files.set_first_row_number(first_number);
    fmt::print(stderr, "Rows are numbered from {}.\n", first_number);
  }
  const std::string stream = streams.choose_stream(files);
  const std::uint64_t accepted_seq = streams.get_accepted_seq(stream);
  if (accepted_seq > 0) {
    fmt::print(stderr, "Resuming: {} of {} rows are already loaded.\n", accepted_seq,
               files.get_row_count());
  }
  const Result<Acknowledgement> result =
      catch_error([&] { return load_events(options, files, stream, accepted_seq); });
  if (!result) {
    throw_error(result.get_error().code,
                "{}\nThe import is incomplete; run the same command again to complete it.",
                result.get_error().message);
  }
  const double seconds =
      std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  fmt::print("Imported {} rows in {:.1f} s ({:.0f} rows/s), visible from epoch {}.\n",
             files.get_row_count(), seconds,
             static_cast<double>(files.get_row_count() - accepted_seq) / seconds, result->epoch);
}

void add_format_options(CLI::App& command, ImportOptions& options) {
  const auto add_option = [&](const char* name, auto& value, const char* type_name,
                              const char* help) {
    return command.add_option(name, value, help)->type_name(type_name)->group("File format");
  };
  CsvValueFormat& format = options.csv.value_format;
  add_option("--column", options.column_arguments, "[SCOPE:]COLUMN=NAME",
             "Rename a column or #N, in a label, type or file; an empty NAME skips it");
  command
      .add_flag("--number-rows", options.csv.numbers_rows,
                "Use row numbers as the ids of edges that have none")
      ->group("File format");
  add_option("--first-row-number", options.first_row_number, "N",
             "The first of those ids (default: after those of earlier imports)")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX / 2).description(""));
  add_option("--timezone", options.time_zone, "ZONE",
             "Zone of timestamps without an offset: UTC, +01:00, Europe/Berlin");
  add_option("--timestamp-format", options.format_arguments, "[COLUMN=]FORMAT",
             "As for strptime: '%d/%m/%Y %H:%M'; or %s (seconds), %Q (ms), excel");
  command
      .add_flag("--literal-text", options.csv.is_text_literal,
                "Ids such as NULL, NA and 4.1E+15 are real text")
      ->group("File format");
  command
      .add_flag("--backslash-escapes", options.csv.has_backslash_escapes,
                "A backslash escapes a quote (default: as in a file's first MiB)")
      ->group("File format");
  command.add_flag("--decimal-comma", format.has_decimal_comma, "Floats are written as 12,5")
      ->group("File format");
  add_option("--null", format.null_texts, "TEXT", "A cell that means null, such as NA");
  add_option("--quoting", options.quoting, "csv|none",
             "Whether quotes enclose cells (default: csv, unless a cell is ambiguous)")
      ->check(CLI::IsMember({"csv", "none"}).description(""));
  add_option("--summary-rows", options.summary_rows, "skip|load",
             "Rows such as `Total,,1250` (default: an error)")
      ->check(CLI::IsMember({"skip", "load"}).description(""));
  add_option("--delimiter", options.delimiter, "CHARACTER",
             "Default: comma, semicolon, tab or |, as in the header");
  add_option("--encoding", options.encoding_arguments, "[FILE=]NAME",
             "Default: UTF-8, or UTF-16 with a byte order mark");
}

}  // namespace

void add_import_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("import", "Load nodes and edges from CSV files");
  ImportOptions& options = bind_command(command, import_files);
  command.add_option("--nodes", options.node_arguments, "A file with the column id")
      ->type_name("LABEL=FILE");
  command
      .add_option("--edges", options.edge_arguments,
                  "A file with the columns from, to and, if declared, id")
      ->type_name("TYPE:FROM_LABEL:TO_LABEL=FILE");
  add_client_options(command, options.client);
  command.add_flag("--dry-run", options.is_dry_run, "Only validate the files");
  command.add_flag(
      "--force", options.is_forced,
      "Import although rows may overwrite live streams' values; without one, as --force-ids");
  command.add_flag("--force-ids", options.are_ids_forced,
                   "Import although edge ids may be those of other files");
  add_thread_option(command, options.thread_count, "Blocks in flight");
  add_retry_option(command, options.retry_seconds);
  add_format_options(command, options);
  command.footer(
      "Other columns are properties. FILE may be in gzip, or a directory of part files.\n"
      "All files are validated before anything is loaded.\n"
      "An interrupted import resumes when it is run again.\n\n"
      "Example:\n"
      "  epochgraph import --nodes Account=accounts.csv --edges "
      "SENT:Account:Account=transfers.csv.gz");
}

}  // namespace epochgraph
