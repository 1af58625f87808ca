#include "bench/driver/bolt_session.h"
#include "bench/driver/clock.h"
#include "bench/peers/event_table.h"
#include "bench/peers/peer_protocols.h"

namespace epochgraph::bench {
namespace {

class Neo4jProtocol final : public Protocol {
 public:
  explicit Neo4jProtocol(std::uint64_t position) : position_(position) {}

  void encode_handshake(std::string& output) override {
    session_.encode_handshake(parse_bolt_value(R"({"scheme":"none"})"), output);
    requests_.emplace_back();
  }

  void encode_query(const QueryTemplate& query_template, const Query& query,
                    std::string& output) override {
    const TimestampMs now = get_wall_time_ms();
    const std::string parameters = fmt::format(R"({{"now":{},{})", now, query.parameters.substr(1));
    session_.begin_request(2, output);
    append_bolt_statement(query_template.text, parse_bolt_value(parameters), Value::make_map({}),
                          output);
    requests_.push_back({.time = now});
  }

  void encode_events(const EventBatch& batch, std::string& output) override {
    int message_count = 2;
    std::string message;
    for (std::string_view rest = batch.body; bolt::consume_chunks(rest, message); message.clear()) {
      ++message_count;
    }
    session_.begin_request(message_count, output);
    append_bolt_message(bolt::Tag::kBegin, {Value::make_map({})}, output);
    output += batch.body;
    append_bolt_message(bolt::Tag::kCommit, {}, output);
    requests_.push_back({.last_seq = batch.last_seq});
  }

  std::size_t decode_reply(RequestKind kind, std::string_view input, Reply& reply) override {
    Value metadata;
    const std::size_t size = session_.decode_reply(kind, input, reply, metadata);
    if (size > 0) finish_peer_request(requests_, position_, reply);
    return size;
  }

 private:
  std::uint64_t position_;
  BoltSession session_;
  std::deque<PeerRequest> requests_;
};

}  // namespace

ProtocolFactory make_neo4j_protocol_factory(std::uint64_t position) {
  return [position](std::string_view) { return std::make_unique<Neo4jProtocol>(position); };
}

BatchFormatter make_neo4j_formatter(const StatementFile& statements) {
  return [statements](std::span<const Event> events, std::uint64_t, std::string& body) {
    for (const EventTable& table : group_events(events)) {
      append_bolt_statement(statements.get_statement(table.statement_name),
                            parse_bolt_value(R"({"rows":)" + format_json_rows(table) + "}"),
                            Value::make_map({}), body);
    }
  };
}

}  // namespace epochgraph::bench
