#include "api/http/routes/query_request_json.h"

#include <algorithm>
#include <charconv>
#include <limits>

#include "cypher/value/value_json.h"
#include "gateway/query/query_options.h"
#include "model/json_fields.h"

namespace epochgraph {
namespace {

using simdjson::dom::element;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;

constexpr std::size_t kMaxNameBytes = 256;
// A query with its own "params" gets a copy of the shared ones' names.
constexpr std::size_t kMaxCopiedParameterBytes = std::size_t{16} << 20;

enum Field : std::uint8_t {
  kQuery,
  kParams,
  kQueries,  // From here to kFirstOption, only for /v1/queries.
  kQuerySet,
  kEvents,
  kRequestId,
  kRequestTime,
  kFirstOption
};
using RequestFields = JsonFields<14>;
constexpr RequestFields::Names kRequestFieldNames = {
    "query",      "params",        "queries",    "query_set",        "events",
    "request_id", "request_time",  "timeout_ms", "max_staleness_ms", "include_positions",
    "min_epoch",  "min_positions", "at_epoch",   "fresh_sources"};
// Of an element of "queries", after kQuery and kParams.
enum StatementField : std::uint8_t { kName = 2, kTimeout };
using StatementFields = JsonFields<4>;
constexpr StatementFields::Names kStatementFieldNames = {"query", "params", "name", "timeout_ms"};

template <typename Fields>
Value parse_parameters(const Fields& fields) {
  if (!fields.has_field(kParams)) return {};
  fields.get_object(kParams);
  return get_or_throw(convert_json_to_value(fields.get_field(kParams)));
}

std::string_view check_name(std::string_view name, std::string_view field_name) {
  if (!name.empty() && name.size() <= kMaxNameBytes) return name;
  throw_error(kInvalid, "\"{}\" must have 1 to {} bytes, not {}", field_name, kMaxNameBytes,
              name.size());
}

Statement parse_statement(element json) {
  const StatementFields fields(json, kStatementFieldNames, "an element of \"queries\"", kInvalid);
  Statement statement{fields.get_string(kQuery), parse_parameters(fields)};
  if (fields.has_field(kName)) statement.name = check_name(fields.get_string(kName), "name");
  if (fields.has_field(kTimeout)) {
    QueryOptions options;
    set_query_option("timeout_ms", get_or_throw(convert_json_to_value(fields.get_field(kTimeout))),
                     options);
    statement.timeout = options.timeout;
  }
  return statement;
}

void add_shared_parameters(const Value& shared, QueryRequest& request) {
  if (shared.is_null()) return;
  std::size_t copied_bytes = 0;
  for (Statement& statement : request.statements) {
    if (statement.parameters.is_null()) {
      statement.parameters = shared;
      continue;
    }
    std::vector<MapEntry> entries(shared.get_entries().begin(), shared.get_entries().end());
    for (const MapEntry& entry : entries) copied_bytes += sizeof(entry) + entry.key.size();
    if (copied_bytes > kMaxCopiedParameterBytes) {
      throw_error(ErrorCode::kLimitExceeded,
                  "the shared \"params\" have too many names to be combined with each query's own");
    }
    std::ranges::copy(statement.parameters.get_entries(), std::back_inserter(entries));
    statement.parameters = Value::make_map(std::move(entries));
  }
}

TimestampMs parse_request_time(element json) {
  if (!json.is_string() && !json.is_int64())
    throw_error(kInvalid, "\"request_time\" must be a timestamp, as text or in milliseconds");
  const Result<TimestampMs> time = json.is_string()
                                       ? parse_timestamp(json.get_string().value_unsafe())
                                       : validate_timestamp_ms(json.get_int64().value_unsafe());
  if (!time) throw_error(kInvalid, "\"request_time\": {}", time.get_error().message);
  return *time;
}

void parse_events(const RequestFields& fields, QueryRequest& request) {
  if (!fields.has_field(kEvents) && !fields.has_field(kRequestId) &&
      !fields.has_field(kRequestTime)) {
    return;
  }
  const simdjson::dom::array events = fields.get_array(kEvents);
  const std::string_view request_id = check_name(fields.get_string(kRequestId), "request_id");
  const TimestampMs request_time = parse_request_time(fields.get_field(kRequestTime));
  if (events.begin() == events.end()) return;
  request.events = {simdjson::minify(events), std::string(request_id), request_time};
}

void parse_options(const RequestFields& fields, QueryOptions& options) {
  for (std::size_t index = kFirstOption; index < kRequestFieldNames.size(); ++index) {
    if (!fields.has_field(index)) continue;
    const Value value = get_or_throw(convert_json_to_value(fields.get_field(index)));
    set_query_option(kRequestFieldNames[index], value, options);
  }
}

void parse_document(element document, bool is_batch, QueryRequest& request) {
  const RequestFields fields(document, kRequestFieldNames, "the request", kInvalid);
  parse_options(fields, request.options);
  if (!is_batch) {
    for (std::size_t index = kQueries; index < kFirstOption; ++index) {
      if (fields.has_field(index))
        throw_error(kInvalid, "send \"{}\" to /v1/queries", kRequestFieldNames[index]);
    }
    request.statements.push_back({fields.get_string(kQuery), parse_parameters(fields)});
    return;
  }
  if (fields.has_field(kQuery))
    throw_error(kInvalid, R"("query" belongs in an element of "queries")");
  if (fields.has_field(kQueries) == fields.has_field(kQuerySet))
    throw_error(kInvalid, R"(the request must have either "queries" or "query_set")");
  parse_events(fields, request);
  if (fields.has_field(kQuerySet)) {
    request.query_set_name = check_name(fields.get_string(kQuerySet), "query_set");
    request.query_set_parameters = parse_parameters(fields);
    return;
  }
  for (const element statement : fields.get_array(kQueries))
    request.statements.push_back(parse_statement(statement));
  add_shared_parameters(parse_parameters(fields), request);
}

}  // namespace

std::optional<Duration> peek_timeout(std::string_view body) {
  constexpr std::string_view kKey = R"("timeout_ms")";
  const std::size_t key_offset = body.find(kKey);
  if (key_offset == std::string_view::npos) return QueryOptions().timeout;
  body.remove_prefix(key_offset + kKey.size());
  if (body.find(kKey) != std::string_view::npos) return std::nullopt;
  body.remove_prefix(std::min(body.find_first_not_of(": \t\r\n"), body.size()));
  std::uint32_t timeout_ms = 0;
  std::from_chars(body.data(), body.data() + body.size(), timeout_ms);
  return std::chrono::milliseconds(timeout_ms);
}

bool may_have_epoch_wait_field(std::string_view body) {
  // A key may be written with a Unicode escape.
  constexpr std::array<std::string_view, 4> kPatterns = {R"("events")", R"("min_epoch")",
                                                         R"("min_positions")", R"(\u00)"};
  return std::ranges::any_of(kPatterns, [body](std::string_view pattern) {
    return body.find(pattern) != std::string_view::npos;
  });
}

Result<QuerySet> parse_query_set_json(std::string_view body) {
  static constexpr JsonFields<1>::Names kNames = {"queries"};
  simdjson::dom::parser parser;
  return catch_error([&] {
    QuerySet set;
    const JsonFields<1> fields(parse_json(parser, body, kInvalid), kNames, "the query set",
                               kInvalid);
    for (const element json : fields.get_array(0)) {
      const Statement statement = parse_statement(json);
      if (!statement.parameters.is_null())
        throw_error(kInvalid, "a query set stores no \"params\"; send them with each request");
      SavedQuery& query = set.queries.emplace_back(
          SavedQuery{std::string(statement.name), std::string(statement.text)});
      if (statement.timeout) query.timeout_ms = *statement.timeout / 1ms;
    }
    return set;
  });
}

QueryRequestParser::QueryRequestParser() : parser_(std::make_unique<simdjson::dom::parser>()) {}

QueryRequestParser::~QueryRequestParser() = default;

Status QueryRequestParser::parse_request(std::string& body, bool is_batch, QueryRequest& request) {
  body.reserve(body.size() + simdjson::SIMDJSON_PADDING);
  const std::string_view json = strip_byte_order_mark(body);
  element document;
  simdjson::error_code error = parser_->parse(json.data(), json.size(), false).get(document);
  if (error == simdjson::NUMBER_ERROR) [[unlikely]] {
    // More digits than a float has are an identifier, which must not be rounded.
    error =
        parser_
            ->parse(mark_wide_integers_as_floats(json, std::numeric_limits<double>::max_digits10))
            .get(document);
  }
  if (error == simdjson::DEPTH_ERROR) {
    return make_error(ErrorCode::kLimitExceeded, "the request is nested more than {} levels deep",
                      kMaxValueDepth);
  }
  if (error == simdjson::MEMALLOC) {
    return make_error(ErrorCode::kThrottled, "the gateway lacks the memory to parse {} bytes",
                      json.size());
  }
  if (error != simdjson::SUCCESS) {
    return make_error(kInvalid, "{}", describe_json_error(json, error));
  }
  return catch_error([&] { parse_document(document, is_batch, request); });
}

}  // namespace epochgraph
