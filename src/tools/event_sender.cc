#include "tools/event_sender.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <thread>

#include "base/json_writer.h"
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

}  // namespace

EventSender::EventSender(const ClientOptions& options, std::size_t sender_index,
                         std::string_view stream, Duration retry_duration)
    : client_(options, sender_index),
      target_(fmt::format("/v1/streams/{}/events", encode_percent_escapes(stream))),
      retry_duration_(retry_duration),
      max_request_bytes_(kInitialMaxRequestBytes) {}

Status EventSender::send_lines(std::string_view lines) {
  for (std::size_t offset = 0; offset < lines.size();) {
    const std::string_view body = take_leading_lines(lines.substr(offset), max_request_bytes_);
    const Result<std::string> reply =
        find_last_line(body).empty()
            ? std::string()
            : client_.send_with_retries({.method = "POST",
                                         .target = target_ + "?wait=accepted",
                                         .body = body,
                                         .is_divisible = body.find('\n') < body.size() - 1},
                                        retry_duration_);
    if (reply) {
      if (!reply->empty()) {
        const JsonDocument document(*reply);
        skipped_count_ += document["skipped_count"].get_uint64().value();
        accepted_seq_ = std::max(accepted_seq_, document["accepted_seq"].get_uint64().value());
      }
      offset += body.size();
      continue;
    }
    Error error = reply.get_error();
    // The input is one replay, of which wait_for_acknowledgement requires a part to be compared.
    if (const std::optional<std::int64_t> count = find_error_field(error, "uncompared_count")) {
      // No request was compared so far, and the next one would have only new events.
      if (accepted_seq_ == 0 && find_error_field(error, "later_event_count") == 0) return error;
      skipped_count_ += *count;
      offset += body.size();
      continue;
    }
    if (error.code == ErrorCode::kRequestTooLarge && body.find('\n') < body.size() - 1) {
      max_request_bytes_ = body.size() / 2;
      continue;
    }
    for (ErrorField& field : error.fields) {
      if (field.name == "line") field.value += std::ranges::count(lines.substr(0, offset), '\n');
    }
    return error;
  }
  return {};
}

Status send_after_predecessors(Duration retry_duration, std::atomic<bool>& has_failed,
                               absl::FunctionRef<Status()> send_block) {
  const auto deadline = std::chrono::steady_clock::now() + retry_duration;
  Status status = send_block();
  while (!status && status.get_error().code == ErrorCode::kSequenceGap && !has_failed &&
         std::chrono::steady_clock::now() < deadline) {
    status = send_block();
  }
  if (!status) has_failed = true;
  return status;
}

Status EventSender::send_block(std::string_view lines, std::atomic<bool>& has_failed) {
  return send_after_predecessors(retry_duration_, has_failed, [&] { return send_lines(lines); });
}

Result<Acknowledgement> EventSender::wait_for_acknowledgement(std::string_view last_line) {
  const auto deadline =
      std::chrono::steady_clock::now() + std::max(retry_duration_, kMinAcknowledgementTimeout);
  // `last_line` may repeat an earlier event. A request without events returns the positions.
  for (std::string_view body = last_line;; body = {}) {
    const Result<std::string> reply =
        client_.send_with_retries({"POST", target_, body}, retry_duration_);
    // An earlier request of this replay was compared.
    if (!reply && accepted_seq_ > 0 && find_error_field(reply.get_error(), "uncompared_count")) {
      continue;
    }
    RETURN_IF_ERROR(reply);
    const JsonDocument document(*reply);
    const Acknowledgement result{document["acknowledged_seq"].get_uint64(),
                                 document["epoch"].get_uint64()};
    if (result.acknowledged_seq >= accepted_seq_) return result;
    if (std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::kDeadlineExceeded,
                        "DEADLINE_EXCEEDED: the stream has accepted seq {}, but has saved only "
                        "seq {}; sending the events again is safe",
                        accepted_seq_, result.acknowledged_seq);
    }
    std::this_thread::sleep_for(kAcknowledgementPollInterval);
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

std::string_view find_last_line(std::string_view lines) {
  lines = lines.substr(0, lines.find_last_not_of(" \t\r\n") + 1);
  return lines.substr(lines.rfind('\n') + 1);
}

}  // namespace epochgraph
