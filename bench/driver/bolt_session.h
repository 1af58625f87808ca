// The client's state of one Bolt 5.4 connection. A request is a series of messages, and its reply
// has one summary for each of them.
#pragma once

#include <deque>

#include "api/bolt/packstream.h"
#include "bench/driver/protocol.h"

namespace epochgraph::bench {

// Appends one chunked message to `output`.
void append_bolt_message(bolt::Tag tag, std::initializer_list<Value> fields, std::string& output);
// Appends RUN and PULL.
void append_bolt_statement(std::string_view text, const Value& parameters, const Value& extra,
                           std::string& output);
Value parse_bolt_value(const std::string& json);

class BoltSession {
 public:
  // `credentials` is the field of LOGON.
  void encode_handshake(const Value& credentials, std::string& output);
  // The caller then appends `message_count` messages. See QueryTemplate::parts for `has_parts`.
  void begin_request(int message_count, std::string& output, bool has_parts = false);
  // As Protocol::decode_reply. On success, `metadata` is that of the last summary.
  std::size_t decode_reply(RequestKind kind, std::string_view input, Reply& reply, Value& metadata);

 private:
  struct Request {
    int message_count;
    bool has_parts = false;
  };

  std::string message_;
  std::deque<Request> requests_;  // Those in flight.
  bool needs_reset_ = false;
};

}  // namespace epochgraph::bench
