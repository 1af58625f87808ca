#include "bench/driver/bolt_session.h"

#include <simdjson.h>

#include <algorithm>

#include "api/bolt/metadata.h"
#include "api/bolt/value_writer.h"
#include "cypher/value/value_json.h"

namespace epochgraph::bench {
namespace {

using bolt::Tag;

bool is_nonzero(const Value& value) {
  if (value.is_list()) return std::ranges::any_of(value.get_elements(), is_nonzero);
  if (value.is_bool()) return value.get_bool();
  return value.is_number() ? value.get_number() != 0 : !value.is_null();
}

// One line for each value.
std::string format_json_values(std::span<const Value> values) {
  std::string lines;
  for (const Value& value : values) {
    if (!lines.empty()) lines += '\n';
    std::string line;
    JsonWriter writer(line);
    write_value_json(writer, value, Schema());
    lines += line;
  }
  return lines;
}

}  // namespace

void append_bolt_message(Tag tag, std::initializer_list<Value> fields, std::string& output) {
  std::string message;
  bolt::PackStreamWriter writer(message);
  writer.begin_structure(tag, fields.size());
  for (const Value& field : fields) bolt::write_value(writer, field, Schema(), {});
  bolt::append_chunked(message, output);
}

void append_bolt_statement(std::string_view text, const Value& parameters, const Value& extra,
                           std::string& output) {
  append_bolt_message(Tag::kRun, {Value::make_string(text), parameters, extra}, output);
  append_bolt_message(Tag::kPull, {Value::make_map({{"n", Value::make_int(-1)}})}, output);
}

Value parse_bolt_value(const std::string& json) {
  thread_local simdjson::dom::parser parser;
  return get_or_throw(convert_json_to_value(parser.parse(json)));
}

void BoltSession::encode_handshake(const Value& credentials, std::string& output) {
  output.append({0x60, 0x60, '\xb0', 0x17, 0, 0, 4, 5}).append(12, '\0');
  append_bolt_message(Tag::kHello,
                      {parse_bolt_value(R"({"user_agent":"epochgraph-bench/1",)"
                                        R"("bolt_agent":{"product":"epochgraph-bench/1"},)"
                                        R"("notifications_minimum_severity":"OFF"})")},
                      output);
  append_bolt_message(Tag::kLogon, {credentials}, output);
  requests_.push_back({2});
}

void BoltSession::begin_request(int message_count, std::string& output, bool has_parts) {
  requests_.push_back({message_count + (needs_reset_ ? 1 : 0), has_parts});
  if (std::exchange(needs_reset_, false)) append_bolt_message(Tag::kReset, {}, output);
}

std::size_t BoltSession::decode_reply(RequestKind kind, std::string_view input, Reply& reply,
                                      Value& metadata) {
  constexpr std::size_t kVersionBytes = 4;
  std::string_view rest = input;
  if (kind == RequestKind::kHandshake) rest.remove_prefix(std::min(rest.size(), kVersionBytes));
  std::vector<Value> rows;
  bolt::Message summary;
  for (int remaining_count = requests_.front().message_count; remaining_count > 0;) {
    message_.clear();
    if (!bolt::consume_chunks(rest, message_)) return 0;
    bolt::Message message = get_or_throw(bolt::decode_message(message_));
    if (message.tag == Tag::kRecord) {
      rows.push_back(message.fields.at(0));
      continue;
    }
    --remaining_count;
    if (summary.tag != Tag::kFailure) summary = std::move(message);
  }
  const bool has_parts = requests_.front().has_parts;
  requests_.pop_front();
  if (summary.tag == Tag::kSuccess) {
    metadata = summary.fields.at(0);
    reply.has_nonzero_value = std::ranges::any_of(rows, is_nonzero);
    if (kind == RequestKind::kSampledQuery) {
      const Value result =
          has_parts && rows.size() == 1 ? rows[0] : Value::make_list({Value::make_list(rows)});
      reply.rows = format_json_values(result.get_elements());
    }
  } else {
    // The queries that were pipelined behind a failed one are IGNORED.
    needs_reset_ = true;
    reply.error_message =
        summary.tag == Tag::kIgnored ? "IGNORED" : bolt::get_text(summary.fields.at(0), "message");
    reply.error_code = reply.error_message.substr(0, reply.error_message.find(':'));
  }
  return input.size() - rest.size();
}

}  // namespace epochgraph::bench
