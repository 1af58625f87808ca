#include "api/http/routes/query_request_json.h"

#include <charconv>
#include <limits>

#include "cypher/value/value_json.h"
#include "gateway/query/query_options.h"
#include "model/json_fields.h"

namespace epochgraph {
namespace {

using simdjson::dom::element;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;

// The first two are also the fields of an element of "queries".
enum Field : std::uint8_t { kQuery, kParams, kQueries, kFirstOption };
using RequestFields = JsonFields<10>;
constexpr RequestFields::Names kRequestFieldNames = {
    "query",        "params",           "queries",
    "timeout_ms",   "max_staleness_ms", "include_positions",
    "min_epoch",    "min_positions",    "at_epoch",
    "fresh_sources"};
constexpr JsonFields<2>::Names kStatementFieldNames = {"query", "params"};

template <typename Fields>
Statement parse_statement(const Fields& fields) {
  Statement statement{fields.get_string(kQuery)};
  if (fields.has_field(kParams)) {
    fields.get_object(kParams);
    statement.parameters = get_or_throw(convert_json_to_value(fields.get_field(kParams)));
  }
  return statement;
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
    if (fields.has_field(kQueries)) throw_error(kInvalid, "send \"queries\" to /v1/queries");
    request.statements.push_back(parse_statement(fields));
    return;
  }
  if (fields.has_field(kQuery) || fields.has_field(kParams)) {
    throw_error(kInvalid, "\"query\" and \"params\" belong in the elements of \"queries\"");
  }
  for (const element statement : fields.get_array(kQueries)) {
    request.statements.push_back(parse_statement(
        JsonFields<2>(statement, kStatementFieldNames, "an element of \"queries\"", kInvalid)));
  }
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
