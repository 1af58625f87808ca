#include "bench/driver/http_protocol.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <simdjson.h>

#include "base/json_writer.h"
#include "rpc/request_events.h"

namespace epochgraph::bench {
namespace {

std::size_t parse_content_length(std::string_view header) {
  const absl::string_view name = "content-length:";
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(header.data(), header.size()), '\n')) {
    std::size_t length = 0;
    if (absl::StartsWithIgnoreCase(line, name) &&
        absl::SimpleAtoi(line.substr(name.size()), &length)) {
      return length;
    }
  }
  throw_error(ErrorCode::kDataLoss, "HTTP reply has no Content-Length: {}", header);
}

bool has_nonzero_value(simdjson::dom::element value) {
  if (simdjson::dom::array items; value.get(items) == simdjson::SUCCESS) {
    for (const simdjson::dom::element item : items) {
      if (has_nonzero_value(item)) return true;
    }
    return false;
  }
  if (value.is_bool()) return static_cast<bool>(value);
  if (value.is_number()) return static_cast<double>(value) != 0;
  return !value.is_null();
}

void decode_error(simdjson::dom::element error, Reply& reply) {
  reply.error_code = std::string_view(error["code"]);
  reply.error_message = std::string_view(error["message"]);
  reply.is_retryable = error["retryable"];
}

void decode_rows(RequestKind kind, simdjson::dom::element rows, Reply& reply) {
  reply.has_nonzero_value = reply.has_nonzero_value || has_nonzero_value(rows);
  if (kind == RequestKind::kSampledQuery) reply.rows += simdjson::minify(rows);
}

void decode_parts(RequestKind kind, simdjson::dom::array results, Reply& reply) {
  std::size_t part_index = 0;
  for (const simdjson::dom::element result : results) {
    if (kind == RequestKind::kSampledQuery && part_index > 0) reply.rows += '\n';
    if (result["error"].is_object()) {
      if (reply.part_errors.empty()) decode_error(result["error"], reply);
      reply.part_errors.push_back(
          {part_index, std::string(std::string_view(result["error"]["code"]))});
    } else {
      decode_rows(kind, result["rows"], reply);
    }
    ++part_index;
  }
}

class HttpProtocol final : public Protocol {
 public:
  HttpProtocol(const RequestOptions& options, std::string_view authority)
      : options_(options), headers_(fmt::format(" HTTP/1.1\r\nHost: {}\r\n", authority)) {
    if (!options.token.empty()) headers_ += "Authorization: Bearer " + options.token + "\r\n";
    events_path_ = "/v1/streams/" + options.stream + "/events" +
                   (options.waits_for_acceptance_only ? "?wait=accepted" : "");
    query_options_ =
        fmt::format(R"(,"timeout_ms":{},"include_positions":true)", options.timeout_ms);
    if (options.max_staleness_ms > 0) {
      query_options_ += fmt::format(R"(,"max_staleness_ms":{})", options.max_staleness_ms);
    }
  }

  void encode_handshake(std::string& output) override {
    absl::StrAppend(&output, "GET /readyz", headers_, "\r\n");
  }

  void encode_query(const QueryTemplate& query_template, const Query& query,
                    std::string& output) override {
    const bool is_combined = !query_template.parts.empty();
    const bool is_write_only = query_template.text.empty();
    if (is_write_only) {
      body_ = R"({"queries":[])";
    } else if (is_combined && !options_.query_set.empty()) {
      body_.clear();
      absl::StrAppend(&body_, R"({"query_set":")", options_.query_set, R"(","params":)",
                      query.parameters);
    } else {
      begin_inline_body(query_template, query);
    }
    if (!query.events.empty()) {
      absl::StrAppend(&body_, R"(,"events":)", query.events, R"(,"request_id":")", query.request_id,
                      R"(","request_time":)", query.request_time);
    }
    if (query.min_position > 0) {
      body_ += fmt::format(R"(,"min_positions":{{"{}":{}}})", options_.stream, query.min_position);
    }
    absl::StrAppend(&body_, query_options_, "}");
    append_header(is_combined || is_write_only ? "/v1/queries" : "/v1/query", body_.size(), output);
    output += body_;
  }

  void encode_events(const EventBatch& batch, std::string& output) override {
    append_header(events_path_, batch.body.size(), output);
    output += batch.body;
  }

  std::size_t decode_reply(RequestKind kind, std::string_view input, Reply& reply) override {
    const std::size_t header_size = input.find("\r\n\r\n");
    if (header_size == std::string_view::npos) return 0;
    const std::string_view header = input.substr(0, header_size);
    const std::size_t body_size = parse_content_length(header);
    const std::string_view body = input.substr(header_size + 4, body_size);
    if (body.size() < body_size) return 0;
    reply.is_last = header.find("\r\nConnection: close") != std::string_view::npos;
    const bool is_success = header.starts_with("HTTP/1.1 2");
    try {
      if (kind != RequestKind::kHandshake || !is_success) {
        decode_body(kind, is_success, body, reply);
      }
    } catch (const simdjson::simdjson_error& error) {
      throw_error(ErrorCode::kDataLoss, "malformed reply ({}): {}", error.what(),
                  body.substr(0, 500));
    }
    return header_size + 4 + body_size;
  }

 private:
  void begin_inline_body(const QueryTemplate& query_template, const Query& query) {
    if (query.template_index >= query_prefixes_.size()) {
      query_prefixes_.resize(query.template_index + 1);
    }
    const bool is_combined = !query_template.parts.empty();
    std::vector<std::string>& prefixes = query_prefixes_[query.template_index];
    if (prefixes.empty()) {
      for (const QueryTemplate& part :
           is_combined ? std::span(query_template.parts) : std::span(&query_template, 1)) {
        JsonWriter(prefixes.emplace_back())
            .begin_object()
            .write_key("query")
            .write_string(part.text)
            .write_key("params");
      }
    }
    body_ = is_combined ? R"({"queries":[)" : "";
    for (const std::string& prefix : prefixes) {
      absl::StrAppend(&body_, prefix, query.parameters, is_combined ? "}," : "");
    }
    if (is_combined) body_.back() = ']';
  }

  void append_header(absl::string_view path, std::size_t body_size, std::string& output) const {
    absl::StrAppend(&output, "POST ", path, headers_, "Content-Length: ", body_size, "\r\n\r\n");
  }

  void decode_body(RequestKind kind, bool is_success, std::string_view body, Reply& reply) const {
    thread_local simdjson::dom::parser parser;
    const simdjson::dom::element root = parser.parse(body.data(), body.size());
    if (!is_success) return decode_error(root["error"], reply);
    if (kind == RequestKind::kEvents) {
      reply.acknowledged_seq = root["acknowledged_seq"];
      return;
    }
    if (simdjson::dom::array results; root["results"].get(results) == simdjson::SUCCESS) {
      decode_parts(kind, results, reply);
    } else {
      decode_rows(kind, root["rows"], reply);
    }
    reply.epoch = root["epoch"];
    reply.age_ms = root["age_ms"];
    const simdjson::dom::object positions = root["positions"];
    if (positions[options_.stream].get(reply.position) != simdjson::SUCCESS) reply.position = 0;
    if (positions[kRequestStream].get(reply.request_position) != simdjson::SUCCESS)
      reply.request_position = 0;
    if (root["acknowledged_seq"].get(reply.acknowledged_seq) != simdjson::SUCCESS)
      reply.acknowledged_seq = 0;
    if (kind == RequestKind::kSampledQuery) {
      reply.epoch_time = get_or_throw(parse_timestamp(std::string_view(root["epoch_time"])));
    }
  }

  RequestOptions options_;
  std::string headers_;  // From the end of the request target to the last common header.
  std::string events_path_;
  std::string query_options_;
  // Per template and text: the JSON object up to the parameters.
  std::vector<std::vector<std::string>> query_prefixes_;
  std::string body_;
};

}  // namespace

ProtocolFactory make_http_protocol_factory(const RequestOptions& options) {
  return [options](std::string_view authority) {
    return std::make_unique<HttpProtocol>(options, authority);
  };
}

}  // namespace epochgraph::bench
