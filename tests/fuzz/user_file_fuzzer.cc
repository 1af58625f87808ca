// CSV and configuration files. Rows that the import accepts must be valid events.
#include <simdjson.h>

#include "config/cluster_config.h"
#include "model/event_parser.h"
#include "model/schema_json.h"
#include "tests/fuzz/fuzz_support.h"
#include "tools/csv/csv_event_mapping.h"

using namespace epochgraph;

FUZZ_TARGET(input) {
  if (const Result<ClusterConfig> config = parse_config(input, "input")) {
    get_or_throw(parse_config(format_config(*config), "formatted"));
  }
  // The import decodes a file to UTF-8 first.
  if (!simdjson::validate_utf8(input)) return;
  static const Schema schema = get_or_throw(parse_schema_json(R"({"nodes": {"A": {"id": "int",
      "props": {"f": "float", "b": "bool", "s": "string", "t": "timestamp"}}}})"));
  const CsvOptions options;
  std::string events;
  const Result<std::uint64_t> row_count = catch_error([&] {
    const CsvEventMapping mapping({.path = "input", .name = "A"}, schema, options, {input, true});
    return mapping.convert_block({std::string(input.substr(mapping.get_header().get_size()))}, 1,
                                 events, nullptr, nullptr);
  });
  if (!row_count) return;
  GRAPH_CHECK(parse_event_lines(events, schema)->event_count == *row_count, "rows were lost");
}
