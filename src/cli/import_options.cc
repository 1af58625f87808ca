#include "cli/import_options.h"

#include <absl/strings/str_split.h>
#include <iconv.h>

#include "base/text.h"
#include "tools/location.h"
#include "tools/usage_error.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;

void check_encoding_name(const std::string& name) {
  iconv_t converter = iconv_open("UTF-8", name.c_str());
  if (reinterpret_cast<std::intptr_t>(converter) == -1)
    throw_error(kInvalid, "unknown encoding {}", quote_text(name));
  iconv_close(converter);
}

ScopedColumns parse_scoped_columns(std::string_view option_name, const std::string& argument) {
  const std::size_t scope_size = argument.rfind(':');
  ScopedColumns columns{scope_size == std::string::npos ? "" : argument.substr(0, scope_size),
                        absl::StrSplit(argument.substr(scope_size + 1), ',')};
  if (std::ranges::count(columns.names, "") > 0) {
    throw_error(kInvalid, "{} takes [SCOPE:]COLUMN[,COLUMN...], not {}", option_name,
                quote_text(argument));
  }
  return columns;
}

// They are hidden from the help, and fail with the name of their replacement.
void add_removed_options(CLI::App& command) {
  for (const char* name : {"--number-rows", "--first-row-number", "--force-ids"}) {
    const auto refuse_option = [name](const CLI::results_t& /*values*/) -> bool {
      throw UsageError(fmt::format(
          "{} was removed, because a row's position does not identify it; give the file an id "
          "column, or pass --id-from COLUMN[,COLUMN...] with the columns that identify an edge",
          name));
    };
    command.add_option(name, CLI::callback_t(refuse_option))->expected(0, 1)->group("");
  }
}

void add_format_options(CLI::App& command, ImportFileOptions& options) {
  const auto add_option = [&](const char* name, auto& value, const char* type_name,
                              const char* help) {
    return command.add_option(name, value, help)->type_name(type_name)->group("File format");
  };
  CsvValueFormat& format = options.csv.value_format;
  add_option("--column", options.column_arguments, "[SCOPE:]COLUMN=NAME",
             "Rename a column or #N, in a label, type or file; an empty NAME skips it");
  add_option("--id-from", options.id_arguments, "[SCOPE:]COLUMN,...",
             "Columns that, with from and to, identify an edge in files without the column id");
  const auto add_id_flag = [&](const char* name, bool is_legacy, const char* help) {
    return command
        .add_flag_callback(
            name, [&options, is_legacy] { options.csv.has_legacy_ids = is_legacy; }, help)
        ->group("File format");
  };
  add_id_flag("--legacy-ids", true,
              "Make ids of Parquet decimals and timestamps as version 0.3.0 did");
  add_id_flag("--exact-ids", false, "Make them exact, although 0.3.0 has imported into the graph")
      ->excludes("--legacy-ids");
  // Without a value, these get the empty scope.
  add_option("--no-header", options.no_header_scopes, "[SCOPE]",
             "The first row is data; name the columns with --column '#1=id'")
      ->expected(0, -1);
  add_option("--header", options.header_scopes, "[SCOPE]",
             "The first row is a header, although --column names all columns by position")
      ->expected(0, -1);
  command
      .add_flag("--skip-titles", options.csv.skips_titles,
                "Rows above the header are no data, even if they are valid")
      ->group("File format");
  command
      .add_flag("--literal-rows", options.csv.are_rows_literal,
                "Rows below the header are data, even if they look like a header or title")
      ->group("File format");
  add_option("--timezone", options.zone_arguments, "[COLUMN=]ZONE",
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
  add_option("--quoted-null", options.quoted_null, "text|null",
             "A null marker in quotes (default: an error)")
      ->check(CLI::IsMember({"text", "null"}).description(""));
  add_option("--quoting", options.quoting, "csv|none",
             "Whether quotes enclose cells (default: csv, but a quoted line break is an error)")
      ->check(CLI::IsMember({"csv", "none"}).description(""));
  add_option("--spaces", options.spaces, "keep|trim",
             "Spaces around unquoted text (default: trim if the header has such spaces)")
      ->check(CLI::IsMember({"keep", "trim"}).description(""));
  add_option("--summary-rows", options.summary_rows, "skip|load",
             "Rows such as `Total,,1250` (default: an error)")
      ->check(CLI::IsMember({"skip", "load"}).description(""));
  add_option("--delimiter", options.delimiter, "CHARACTER",
             "Default: comma, semicolon, tab or |, as in the header");
  add_option("--encoding", options.encoding_arguments, "[FILE=]NAME",
             "Default: UTF-8, or UTF-16 with a byte order mark");
}

}  // namespace

void add_import_file_options(CLI::App& command, ImportFileOptions& options) {
  command.add_option("--nodes", options.node_arguments, "A file with the column id")
      ->type_name("LABEL=FILE");
  command
      .add_option("--edges", options.edge_arguments,
                  "A file with the columns from, to and, if declared, id")
      ->type_name("TYPE:FROM_LABEL:TO_LABEL=FILE");
  add_format_options(command, options);
  add_removed_options(command);
}

std::vector<ImportSource> parse_import_sources(const ImportFileOptions& options) {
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
    check_location(argument.substr(names_size + 1));
    sources.push_back({argument.substr(names_size + 1), names[0], names[1], names[2]});
  };
  for (const std::string& argument : options.node_arguments)
    add_source(argument, 1, "--nodes takes LABEL=FILE");
  for (const std::string& argument : options.edge_arguments) {
    add_source(argument, 3, "--edges takes TYPE:FROM_LABEL:TO_LABEL=FILE");
  }
  if (sources.empty())
    throw_error(kInvalid, "at least one of --nodes and --edges is required, or --from");
  return sources;
}

CsvOptions resolve_csv_options(const ImportFileOptions& options) {
  CsvOptions csv = options.csv;
  for (const std::string& argument : options.column_arguments) {
    const std::size_t name_size = argument.rfind('=');
    if (name_size == std::string::npos)
      throw_error(kInvalid, "--column takes FILE_COLUMN=NAME, not {}", quote_text(argument));
    csv.column_rules.push_back({argument.substr(0, name_size), argument.substr(name_size + 1)});
  }
  for (const std::string& argument : options.id_arguments)
    csv.id_columns.push_back(parse_scoped_columns("--id-from", argument));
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
  for (const std::string& scope : options.header_scopes)
    csv.header_declarations.push_back({scope, true});
  for (const std::string& scope : options.no_header_scopes)
    csv.header_declarations.push_back({scope, false});
  if (options.quoted_null == "text") csv.quoted_null = QuotedNullPolicy::kText;
  if (options.quoted_null == "null") csv.quoted_null = QuotedNullPolicy::kNull;
  if (!options.spaces.empty()) csv.trims_spaces = options.spaces == "trim";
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
  for (const std::string& argument : options.zone_arguments) {
    if (argument.empty()) continue;
    const std::size_t name_size = argument.rfind('=');
    const absl::TimeZone zone = get_or_throw(parse_time_zone(argument.substr(name_size + 1)));
    if (name_size != std::string::npos) {
      csv.column_zones.push_back({argument.substr(0, name_size), zone});
    } else if (std::exchange(csv.value_format.timestamps.time_zone, zone)) {
      throw_error(kInvalid, "--timezone takes one ZONE, and further ones only as COLUMN=ZONE");
    }
  }
  return csv;
}

}  // namespace epochgraph
