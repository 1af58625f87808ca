#include "tools/event_sender.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <thread>

#include "base/json_writer.h"
#include "base/text.h"
#include "io/thread_runtime.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

constexpr std::size_t kInitialMaxRequestBytes = 8 << 20;
constexpr Duration kMinAcknowledgementTimeout = 10s;
constexpr Duration kAcknowledgementPollInterval = 20ms;

// Whole lines of at most `max_size` bytes in total, or else the first line.
std::string_view take_leading_lines(std::string_view lines, std::size_t max_size) {
  if (lines.size() <= max_size) return lines;
  std::size_t last_offset = lines.substr(0, max_size).rfind('\n');
  if (last_offset == lines.npos) last_offset = std::min(lines.find('\n'), lines.size() - 1);
  return lines.substr(0, last_offset + 1);
}

// Returns 0 if the first event has no valid seq, which the gateway reports.
std::uint64_t parse_first_seq(std::string_view lines) {
  // Unlike the DOM parser, this one accepts an integer of over 64 bits in another field.
  simdjson::ondemand::parser parser;
  const simdjson::padded_string line(strip_byte_order_mark(take_leading_events(lines, 1)));
  auto document = parser.iterate(line);
  simdjson::ondemand::object fields;
  if (document.get_object().get(fields) != simdjson::SUCCESS) return 0;
  for (auto field : fields) {
    std::string_view name;
    if (field.unescaped_key().get(name) != simdjson::SUCCESS) return 0;
    std::uint64_t seq = 0;
    if (name == "seq") return field.value().get_uint64().get(seq) == simdjson::SUCCESS ? seq : 0;
  }
  return 0;
}

bool is_uncompared_refusal(const Error& error) {
  return find_error_field(error, kAcceptedSeqField) && find_error_field(error, kRequestSumField);
}

}  // namespace

EventSender::EventSender(const ClientOptions& options, std::size_t sender_index,
                         std::string_view stream, Duration retry_duration,
                         ReplayPolicy replay_policy)
    : client_(options, sender_index),
      target_(fmt::format("/v1/streams/{}/events", encode_percent_escapes(stream))),
      retry_duration_(retry_duration),
      replay_policy_(replay_policy),
      max_request_bytes_(kInitialMaxRequestBytes) {}

bool EventSender::is_verification_pending() const {
  return replay_policy_.requires_verification && replay_policy_.verifier->has_unverified_events();
}

Error EventSender::make_unverified_error() const {
  return make_error(
      ErrorCode::kSequenceConflict,
      "SEQUENCE_CONFLICT: the stream is at seq {}, and the input repeats events that are too old "
      "to be compared. The stream's sum cannot verify them: the input does not run from seq 1 to "
      "the stream's recent events, or the stream has no sum. If these are the events that the "
      "stream accepted, pass --resume; otherwise use another stream.",
      accepted_seq_);
}

Result<std::string> EventSender::post_events(std::string_view body, std::string_view wait,
                                             bool is_divisible) {
  Result<std::string> reply =
      client_.send_with_retries({.method = "POST",
                                 .target = fmt::format("{}?wait={}{}", target_, wait,
                                                       is_backfill_ ? "&priority=backfill" : ""),
                                 .body = body,
                                 .is_divisible = is_divisible},
                                retry_duration_);
  // A gateway of 0.2.1 refuses the parameter.
  if (reply || !is_backfill_ || reply.get_error().code != ErrorCode::kInvalidRequest) return reply;
  is_backfill_ = false;
  return post_events(body, wait, is_divisible);
}

Result<std::string_view> EventSender::select_body(std::string_view lines) const {
  const std::string_view body = take_leading_lines(lines, max_request_bytes_);
  if (!is_verification_pending()) return body;
  const std::uint64_t first_seq = parse_first_seq(body);
  if (first_seq > accepted_seq_) return make_unverified_error();
  return take_leading_events(body, first_seq == 0 ? 1 : accepted_seq_ - first_seq + 1);
}

Status EventSender::handle_reply(std::string_view body, const std::string& reply) {
  const JsonDocument document(reply);
  const std::uint64_t skipped_count = document["skipped_count"].get_uint64();
  skipped_count_ += skipped_count;
  accepted_seq_ = std::max(accepted_seq_, document["accepted_seq"].get_uint64().value());
  if (replay_policy_.verifier == nullptr || !document[kRequestSumField].is_uint64()) return {};
  ReplaySums sums{document[kRequestSumField].get_uint64()};
  if (document[kStreamSumField].is_uint64())
    sums.stream_sum = document[kStreamSumField].get_uint64().value();
  const std::uint64_t first_seq = parse_first_seq(body);
  return replay_policy_.verifier->add_request(
      {first_seq, first_seq + skipped_count - 1, sums, /*is_compared=*/true});
}

Result<std::string_view> EventSender::pass_uncompared_events(std::string_view body,
                                                             const Error& refusal) {
  const std::uint64_t position = *find_error_field(refusal, kAcceptedSeqField);
  const std::uint64_t first_seq = parse_first_seq(body);
  const std::uint64_t last_seq = std::min(position, parse_first_seq(find_last_line(body)));
  if (first_seq == 0 || last_seq < first_seq) return refusal;
  skipped_count_ += last_seq - first_seq + 1;
  accepted_seq_ = std::max(accepted_seq_, position);
  if (replay_policy_.verifier != nullptr) {
    const std::uint64_t request_sum = *find_error_field(refusal, kRequestSumField);
    RETURN_IF_ERROR(replay_policy_.verifier->add_request(
        {first_seq, last_seq, {request_sum, find_error_field(refusal, kStreamSumField)}}));
  }
  return take_leading_events(body, last_seq - first_seq + 1);
}

Status EventSender::send_lines(std::string_view lines) {
  for (std::size_t offset = 0; offset < lines.size();) {
    const Result<std::string_view> selected = select_body(lines.substr(offset));
    RETURN_IF_ERROR(selected);
    const std::string_view body = *selected;
    const Result<std::string> reply =
        find_last_line(body).empty()
            ? std::string()
            : post_events(body, "accepted", body.find('\n') < body.size() - 1);
    if (reply) {
      if (!reply->empty()) RETURN_IF_ERROR(handle_reply(body, *reply));
      offset += body.size();
      continue;
    }
    Error error = reply.get_error();
    if (is_uncompared_refusal(error)) {
      const Result<std::string_view> passed = pass_uncompared_events(body, error);
      RETURN_IF_ERROR(passed);
      offset += passed->size();
      continue;
    }
    if (error.code == ErrorCode::kRequestTooLarge && body.find('\n') < body.size() - 1) {
      max_request_bytes_ = body.size() / 2;
      continue;
    }
    // The body is one line, which the gateway has not parsed.
    if (error.code == ErrorCode::kRequestTooLarge && !find_error_field(error, "line"))
      error.fields.push_back({"line", 1});
    for (ErrorField& field : error.fields) {
      if (field.name == "line") field.value += std::ranges::count(lines.substr(0, offset), '\n');
    }
    return error;
  }
  return {};
}

Status send_after_predecessors(Duration retry_duration, std::atomic<bool>& has_failed,
                               absl::FunctionRef<Status()> send_block) {
  const auto deadline = get_thread_runtime().get_time() + retry_duration;
  Status status = send_block();
  while (!status && status.get_error().code == ErrorCode::kSequenceGap && !has_failed &&
         get_thread_runtime().get_time() < deadline) {
    status = send_block();
  }
  if (!status) has_failed = true;
  return status;
}

Status EventSender::send_block(std::string_view lines, std::atomic<bool>& has_failed) {
  return send_after_predecessors(retry_duration_, has_failed, [&] { return send_lines(lines); });
}

Result<Acknowledgement> EventSender::wait_for_acknowledgement(std::string_view last_line) {
  if (is_verification_pending()) return make_unverified_error();
  const auto deadline =
      get_thread_runtime().get_time() + std::max(retry_duration_, kMinAcknowledgementTimeout);
  // `last_line` may repeat an earlier event. A request without events returns the positions.
  for (std::string_view body = last_line;; body = {}) {
    const Result<std::string> reply = post_events(body, "acknowledged", false);
    if (!reply && !body.empty() && is_uncompared_refusal(reply.get_error())) {
      accepted_seq_ = std::max(accepted_seq_, parse_first_seq(body));
      continue;
    }
    RETURN_IF_ERROR(reply);
    const JsonDocument document(*reply);
    const Acknowledgement result{document["acknowledged_seq"].get_uint64(),
                                 document["epoch"].get_uint64()};
    if (result.acknowledged_seq >= accepted_seq_) return result;
    if (get_thread_runtime().get_time() > deadline) {
      return make_error(ErrorCode::kDeadlineExceeded,
                        "DEADLINE_EXCEEDED: the stream has accepted seq {}, but has saved only "
                        "seq {}; sending the events again is safe",
                        accepted_seq_, result.acknowledged_seq);
    }
    get_thread_runtime().sleep_for(kAcknowledgementPollInterval);
  }
}

void append_json_value(const Scalar& value, std::string& json) {
  JsonWriter writer(json);
  if (value.is_null()) {
    writer.write_null();
  } else if (value.type == ScalarType::kString) {
    writer.write_string(value.text);
  } else if (value.type == ScalarType::kFloat) {
    writer.write_float(value.get_float());
  } else if (value.type == ScalarType::kBool) {
    writer.write_bool(value.bits != 0);
  } else if (value.type == ScalarType::kTimestamp && !validate_timestamp_ms(value.bits)) {
    writer.write_string(format_timestamp(value.bits));  // Early 1970, which looks like seconds.
  } else {
    writer.write_integer(value.bits);
  }
}

void add_retry_option(CLI::App& command, std::uint32_t& retry_seconds) {
  command
      .add_option("--retry-seconds", retry_seconds,
                  fmt::format("How long a failed request is repeated (default {})", retry_seconds))
      ->type_name("N");
}

void add_priority_option(CLI::App& command, IngestPriority& priority) {
  command
      .add_option_function<std::string>(
          "--priority",
          [&priority](const std::string& name) {
            priority = name == "live" ? IngestPriority::kLive : IngestPriority::kBackfill;
          },
          fmt::format("backfill gets only the capacity that live streams leave (default {})",
                      priority == IngestPriority::kLive ? "live" : "backfill"))
      ->type_name("live|backfill")
      ->check(CLI::IsMember({"live", "backfill"}).description(""));
}

void add_thread_option(CLI::App& command, std::size_t& thread_count, std::string_view meaning) {
  constexpr int kMaxThreadCount = 256;
  command
      .add_option("--threads", thread_count, fmt::format("{} (default {})", meaning, thread_count))
      ->type_name("N")
      ->check(CLI::Range(1, kMaxThreadCount).description(""));
}

std::size_t get_default_sender_count() {
  constexpr unsigned kMinSenderCount = 4;
  constexpr unsigned kMaxSenderCount = 24;
  return std::clamp(std::thread::hardware_concurrency(), kMinSenderCount, kMaxSenderCount);
}

std::string_view take_leading_events(std::string_view lines, std::uint64_t event_count) {
  std::string_view rest = strip_byte_order_mark(lines);
  while (!rest.empty()) {
    const std::string_view line = take_leading_lines(rest, 0);
    if (!find_last_line(line).empty() && event_count-- == 0) break;
    rest.remove_prefix(line.size());
  }
  return lines.substr(0, lines.size() - rest.size());
}

std::string_view find_last_line(std::string_view lines) {
  lines = lines.substr(0, lines.find_last_not_of(" \t\r\n") + 1);
  return lines.substr(lines.rfind('\n') + 1);
}

}  // namespace epochgraph
