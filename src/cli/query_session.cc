#include "cli/query_session.h"

#include "base/json_writer.h"
#include "base/text.h"
#include "tools/csv/csv_parser.h"
#include "tools/json_document.h"
#include "tools/usage_error.h"

namespace epochgraph {
namespace {

// The server answers before the query's timeout; this covers the network and a large reply.
constexpr Duration kReplyMargin = 10s;

}  // namespace

QuerySession::QuerySession(const QuerySessionOptions& options)
    : options_(options), client_(options.client) {
  if (options.timeout_ms == 0U) throw UsageError("--timeout-ms must be at least 1");
  if (options.at_epoch && (options.min_epoch || options.max_staleness_ms))
    throw UsageError("--at-epoch cannot be combined with --min-epoch or --max-staleness-ms");
  try {
    const JsonDocument document(options.parameters_json);
    for (const auto [name, value] : simdjson::dom::object(document.get_root())) {
      parameters_[std::string(name)] = simdjson::minify(value);
    }
  } catch (const simdjson::simdjson_error&) {
    throw UsageError("--params must be a JSON object");
  }
  for (const std::string& assignment : options.parameter_assignments)
    parse_arguments([&] { set_parameter(assignment); });
}

void QuerySession::set_parameter(std::string_view assignment) {
  const std::size_t name_size = assignment.find('=');
  if (name_size == 0 || name_size == assignment.npos) {
    throw_error(ErrorCode::kInvalidRequest, "a parameter is NAME=VALUE, not {}",
                quote_text(assignment));
  }
  if (assignment.substr(name_size).starts_with("=>")) {
    throw_error(ErrorCode::kInvalidRequest,
                "a parameter is NAME=VALUE, not NAME => VALUE; a string that starts with > takes "
                "double quotes");
  }
  std::string_view name = trim_spaces(assignment.substr(0, name_size));
  if (name.starts_with('$')) name.remove_prefix(1);
  const std::string value(trim_spaces(assignment.substr(name_size + 1)));
  std::string json;
  if (simdjson::dom::parser parser; parser.parse(value).error() == simdjson::SUCCESS) {
    json = value;
  } else if (value.find_first_of("[{\"'") == 0) {
    throw_error(ErrorCode::kInvalidRequest,
                "the value of parameter {} is not valid JSON; strings take double quotes", name);
  } else {
    JsonWriter(json).write_string(value);
  }
  parameters_[std::string(name)] = json;
}

std::string QuerySession::execute_query(std::string_view query) {
  std::string body;
  const Result<std::string> reply = client_.send_with_failover(
      [&](Duration timeout) {
        body = format_request(query, timeout);
        return ApiRequest{"POST", "/v1/query", body, timeout + kReplyMargin};
      },
      options_.timeout_ms * 1ms);
  if (!reply)
    throw ErrorException(
        Error{reply.get_error().code, format_query_error(reply.get_error(), query)});
  if (!options_.at_epoch) options_.min_epoch = JsonDocument(*reply)["epoch"].get_uint64().value();
  return format_query_reply(*reply, options_.format);
}

std::string QuerySession::format_request(std::string_view query, Duration timeout) const {
  std::string request;
  JsonWriter writer(request);
  writer.begin_object().write_key("query").write_string(query).write_key("params").begin_object();
  for (const auto& [name, json] : parameters_) writer.write_key(name).write_raw(json);
  writer.end_object()
      .write_key("timeout_ms")
      .write_unsigned(static_cast<std::uint64_t>(timeout / 1ms));
  if (options_.max_staleness_ms)
    writer.write_key("max_staleness_ms").write_unsigned(*options_.max_staleness_ms);
  if (!options_.fresh_sources.empty()) {
    writer.write_key("fresh_sources").begin_array();
    for (const std::string& name : options_.fresh_sources) writer.write_string(name);
    writer.end_array();
  }
  if (options_.min_epoch) writer.write_key("min_epoch").write_unsigned(*options_.min_epoch);
  if (options_.at_epoch) writer.write_key("at_epoch").write_unsigned(*options_.at_epoch);
  if (options_.includes_positions) writer.write_key("include_positions").write_bool(true);
  writer.end_object();
  return request;
}

}  // namespace epochgraph
