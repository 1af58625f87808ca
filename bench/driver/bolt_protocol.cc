#include "bench/driver/bolt_protocol.h"

#include "api/bolt/metadata.h"
#include "bench/driver/bolt_session.h"

namespace epochgraph::bench {
namespace {

using bolt::get_entry;

class BoltProtocol final : public Protocol {
 public:
  explicit BoltProtocol(RequestOptions options)
      : options_(std::move(options)), usual_extra_(make_extra(0)) {}

  void encode_handshake(std::string& output) override {
    session_.encode_handshake(
        Value::make_map({{"credentials", Value::make_string(options_.token)}}), output);
  }

  void encode_query(const QueryTemplate& query_template, const Query& query,
                    std::string& output) override {
    session_.begin_request(2, output, !query_template.parts.empty());
    append_bolt_statement(query_template.text, parse_bolt_value(query.parameters),
                          query.min_position > 0 ? make_extra(query.min_position) : usual_extra_,
                          output);
  }

  void encode_events(const EventBatch&, std::string&) override {
    throw_error(ErrorCode::kInvalidRequest, "Bolt cannot send events; pass it as --query-url");
  }

  std::size_t decode_reply(RequestKind kind, std::string_view input, Reply& reply) override {
    Value metadata;
    const std::size_t size = session_.decode_reply(kind, input, reply, metadata);
    if (metadata.is_null() || kind == RequestKind::kHandshake) return size;
    reply.epoch = get_entry(metadata, "epoch").get_int();
    reply.age_ms = get_entry(metadata, "age_ms").get_int();
    const Value& position = get_entry(get_entry(metadata, "positions"), options_.stream);
    reply.position = position.is_int() ? position.get_int() : 0;
    reply.epoch_time = get_entry(metadata, "epoch_time").get_datetime();
    return size;
  }

 private:
  // The last field of RUN.
  Value make_extra(std::uint64_t min_position) const {
    std::string json = fmt::format(R"({{"tx_timeout":{},"tx_metadata":{{"include_positions":true)",
                                   options_.timeout_ms);
    if (options_.max_staleness_ms > 0) {
      json += fmt::format(R"(,"max_staleness_ms":{})", options_.max_staleness_ms);
    }
    if (min_position > 0) {
      json += fmt::format(R"(,"min_positions":{{"{}":{}}})", options_.stream, min_position);
    }
    return parse_bolt_value(json + "}}");
  }

  RequestOptions options_;
  Value usual_extra_;
  BoltSession session_;
};

}  // namespace

ProtocolFactory make_bolt_protocol_factory(const RequestOptions& options) {
  return [options](std::string_view) { return std::make_unique<BoltProtocol>(options); };
}

}  // namespace epochgraph::bench
