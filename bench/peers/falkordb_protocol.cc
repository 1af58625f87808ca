#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>
#include <charconv>
#include <deque>

#include "bench/driver/clock.h"
#include "bench/peers/event_table.h"
#include "bench/peers/peer_protocols.h"

namespace epochgraph::bench {
namespace {

// Consumes one value from `input` and converts it to JSON. Returns nullopt if it is incomplete.
// Results hold only integers and booleans, so a bulk string is copied without quotes. Of a result
// set, which is an array of the header, the rows and statistics, only the rows are kept.
std::optional<std::string> read_value(std::string_view& input, bool is_result_set, Reply& reply) {
  const std::size_t line_size = input.find("\r\n");
  if (line_size == input.npos) return std::nullopt;
  const char type = input.front();
  const std::string_view text = input.substr(1, line_size - 1);
  input.remove_prefix(line_size + 2);
  if (type == '-') {
    reply.error_code = "PEER_ERROR";
    reply.error_message = text;
  }
  if (type != '$' && type != '*') return std::string(text);
  std::int64_t size = 0;
  std::from_chars(text.begin(), text.end(), size);
  if (size < 0) return "null";
  if (type == '$') {
    if (std::ssize(input) < size + 2) return std::nullopt;
    const std::string value(input.substr(0, size));
    input.remove_prefix(size + 2);
    return value;
  }
  std::vector<std::string> items;
  while (std::ssize(items) < size) {
    std::optional<std::string> item = read_value(input, false, reply);
    if (!item) return std::nullopt;
    items.push_back(*std::move(item));
  }
  return is_result_set && size == 3 ? items[1] : fmt::format("[{}]", fmt::join(items, ","));
}

class FalkordbProtocol final : public Protocol {
 public:
  explicit FalkordbProtocol(std::uint64_t position) : position_(position) {}

  void encode_handshake(std::string& output) override {
    append_redis_command({"PING"}, output);
    requests_.emplace_back();
  }

  void encode_query(const QueryTemplate& query_template, const Query& query,
                    std::string& output) override {
    thread_local simdjson::dom::parser parser;
    const TimestampMs now = get_wall_time_ms();
    std::string text = fmt::format("CYPHER now={} ", now);
    for (const auto [key, value] : simdjson::dom::object(parser.parse(query.parameters))) {
      text += fmt::format("{}={} ", key, simdjson::minify(value));
    }
    append_redis_command({"GRAPH.RO_QUERY", "payments", text + query_template.text}, output);
    requests_.push_back({.time = now});
  }

  void encode_events(const EventBatch& batch, std::string& output) override {
    append_redis_command({"MULTI"}, output);
    output += batch.body;
    append_redis_command({"EXEC"}, output);
    requests_.push_back({.last_seq = batch.last_seq});
  }

  std::size_t decode_reply(RequestKind kind, std::string_view input, Reply& reply) override {
    std::string_view rest = input;
    std::optional<std::string> value;
    do {
      value = read_value(rest, true, reply);
      if (!value) return 0;
    } while (kind == RequestKind::kEvents && (value == "OK" || value == "QUEUED"));
    reply.rows = *value;
    reply.has_nonzero_value = reply.rows.find_first_of("t123456789") != std::string::npos;
    finish_peer_request(requests_, position_, reply);
    return input.size() - rest.size();
  }

 private:
  std::uint64_t position_;
  std::deque<PeerRequest> requests_;
};

}  // namespace

void append_redis_command(const std::vector<std::string_view>& words, std::string& output) {
  fmt::format_to(std::back_inserter(output), "*{}\r\n", words.size());
  for (const std::string_view word : words) {
    fmt::format_to(std::back_inserter(output), "${}\r\n{}\r\n", word.size(), word);
  }
}

ProtocolFactory make_falkordb_protocol_factory(std::uint64_t position) {
  return [position](std::string_view) { return std::make_unique<FalkordbProtocol>(position); };
}

BatchFormatter make_falkordb_formatter(const StatementFile& statements) {
  return [statements](std::span<const Event> events, std::uint64_t, std::string& body) {
    for (const EventTable& table : group_events(events)) {
      append_redis_command({"GRAPH.QUERY", "payments",
                            fmt::format("CYPHER rows={} {}", format_json_rows(table),
                                        statements.get_statement(table.statement_name))},
                           body);
    }
  };
}

}  // namespace epochgraph::bench
