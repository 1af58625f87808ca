#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <simdjson.h>

#include <deque>

#include "base/json_writer.h"
#include "bench/driver/clock.h"
#include "bench/peers/event_table.h"
#include "bench/peers/peer_protocols.h"

namespace epochgraph::bench {
namespace {

using namespace std::string_literals;

constexpr std::uint32_t kProtocolVersion = 3 << 16;
constexpr std::uint32_t kNullSize = 0xffffffff;
constexpr std::size_t kMessageHeaderSize = 5;

std::string encode_integer(std::size_t value, int byte_count) {
  std::string bytes;
  while (byte_count-- > 0) bytes.push_back(static_cast<char>(value >> (8 * byte_count)));
  return bytes;
}

std::uint32_t decode_integer(std::string_view bytes) {
  std::uint32_t value = 0;
  for (const char byte : bytes) value = value << 8 | static_cast<unsigned char>(byte);
  return value;
}

void append_message(std::string_view type, std::string_view body, std::string& output) {
  output.append(type).append(encode_integer(body.size() + 4, 4)).append(body);
}

// The text format of a cell does not say its type. "t" and "f" are taken as booleans, and digits as
// numbers, which is right for the benchmark's queries.
void write_row(std::string_view body, JsonWriter& writer, Reply& reply) {
  writer.begin_array();
  for (body.remove_prefix(2); !body.empty();) {
    const std::uint32_t size = decode_integer(body.substr(0, 4));
    const std::string_view cell = body.substr(4, size == kNullSize ? 0 : size);
    body.remove_prefix(4 + cell.size());
    reply.has_nonzero_value |= size != kNullSize && cell != "f" && cell != "0";
    if (size == kNullSize) {
      writer.write_null();
    } else if (cell == "t" || cell == "f") {
      writer.write_bool(cell == "t");
    } else if (!cell.empty() && cell.find_first_not_of("-.0123456789") == cell.npos &&
               cell.find('-', 1) == cell.npos) {
      writer.write_raw(cell);
    } else {
      writer.write_string(cell);
    }
  }
  writer.end_array();
}

class PostgresqlProtocol final : public Protocol {
 public:
  explicit PostgresqlProtocol(std::uint64_t position) : position_(position) {}

  void encode_handshake(std::string& output) override {
    append_message("", encode_integer(kProtocolVersion, 4) + "user\0postgres\0\0"s, output);
    requests_.emplace_back();
  }

  void encode_query(const QueryTemplate& query_template, const Query& query,
                    std::string& output) override {
    thread_local simdjson::dom::parser parser;
    const simdjson::dom::object parameters = parser.parse(query.parameters);
    const std::string name = query_template.name + '\0';
    if (query.template_index >= is_prepared_.size()) is_prepared_.resize(query.template_index + 1);
    if (!is_prepared_[query.template_index]) {
      is_prepared_[query.template_index] = true;
      prepare_statement(name, query_template.text, parameters, output);
    }
    const TimestampMs now = get_wall_time_ms();
    std::string body =
        '\0' + name + encode_integer(0, 2) + encode_integer(parameters.size() + 1, 2);
    const auto append_value = [&](std::string_view text) {
      body.append(encode_integer(text.size(), 4)).append(text);
    };
    append_value(std::to_string(now));
    for (const auto [key, value] : parameters) {
      value.is_string() ? append_value(std::string_view(value))
                        : append_value(simdjson::minify(value));
    }
    append_message("B", body + encode_integer(0, 2), output);
    append_message("E", '\0' + encode_integer(0, 4), output);
    append_message("S", "", output);
    requests_.push_back({.time = now});
  }

  void encode_events(const EventBatch& batch, std::string& output) override {
    append_message("Q", batch.body + '\0', output);
    requests_.push_back({.last_seq = batch.last_seq});
  }

  std::size_t decode_reply(RequestKind /*kind*/, std::string_view input, Reply& reply) override {
    JsonWriter writer(reply.rows);
    writer.begin_array();
    for (std::size_t offset = 0; offset + kMessageHeaderSize <= input.size();) {
      const char type = input[offset];
      const std::size_t body_size = decode_integer(input.substr(offset + 1, 4)) - 4;
      const std::string_view body = input.substr(offset + kMessageHeaderSize, body_size);
      if (body.size() < body_size) break;
      offset += kMessageHeaderSize + body_size;
      if (type == 'D') write_row(body, writer, reply);
      if (type == 'E') {
        reply.error_code = "PEER_ERROR";
        reply.error_message = body;
        std::ranges::replace(reply.error_message, '\0', ' ');
      }
      if (type == 'Z') {
        writer.end_array();
        finish_peer_request(requests_, position_, reply);
        return offset;
      }
    }
    return 0;
  }

 private:
  // $1 is $now, declared as bigint so that a statement need not use it.
  static void prepare_statement(const std::string& name, const std::string& text,
                                simdjson::dom::object parameters, std::string& output) {
    constexpr std::uint32_t kBigintOid = 20;
    std::vector<std::pair<std::string, std::string>> replacements = {{"$now", "$1"}};
    for (const auto [key, value] : parameters) {
      replacements.emplace_back(fmt::format("${}", key),
                                fmt::format("${}", replacements.size() + 1));
    }
    append_message("P",
                   name + absl::StrReplaceAll(text, replacements) + '\0' + encode_integer(1, 2) +
                       encode_integer(kBigintOid, 4),
                   output);
  }

  std::uint64_t position_;
  std::vector<bool> is_prepared_;  // By template.
  std::deque<PeerRequest> requests_;
};

std::string format_table(const EventTable& table) {
  constexpr std::array<std::string_view, 5> kTypeNames = {"bigint", "text", "bool", "float8",
                                                          "uuid"};
  std::vector<std::string> arrays;
  std::vector<std::string_view> names;
  for (const EventColumn& column : table.columns) {
    arrays.push_back(fmt::format("'{{{}}}'::{}[]", fmt::join(column.cells, ","),
                                 kTypeNames[static_cast<std::size_t>(column.type)]));
    names.push_back(column.name);
  }
  return fmt::format("unnest({}) AS r({})", fmt::join(arrays, ","), fmt::join(names, ","));
}

}  // namespace

ProtocolFactory make_postgresql_protocol_factory(std::uint64_t position) {
  return [position](std::string_view) { return std::make_unique<PostgresqlProtocol>(position); };
}

BatchFormatter make_postgresql_formatter(const StatementFile& statements) {
  return [statements](std::span<const Event> events, std::uint64_t, std::string& body) {
    for (const EventTable& table : group_events(events)) {
      body += absl::StrReplaceAll(statements.get_statement(table.statement_name),
                                  {{"$rows", format_table(table)}});
    }
  };
}

}  // namespace epochgraph::bench
