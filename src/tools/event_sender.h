// Sends JSON Lines to one stream, repeating requests until their outcome is known.
// Threads: one at a time. Several senders may feed one stream concurrently.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <string>

#include "model/scalar.h"
#include "rpc/ingest_priority.h"
#include "tools/api_client.h"
#include "tools/replay_verifier.h"

namespace epochgraph {

struct Acknowledgement {
  std::uint64_t acknowledged_seq = 0;
  std::uint64_t epoch = 0;
};

// How a sender treats repeated events that the stream cannot compare. The default passes them, so
// it suits only a stream that is named after its contents.
struct ReplayPolicy {
  ReplayVerifier* verifier = nullptr;  // Outlives the sender.
  // With a `verifier` and only one sender: unverified events fail the first new event, and
  // wait_for_acknowledgement.
  bool requires_verification = false;
};

class EventSender {
 public:
  // A request fails after retrying for `retry_duration`.
  EventSender(const ClientOptions& options, std::size_t sender_index, std::string_view stream,
              Duration retry_duration, ReplayPolicy replay_policy = {});

  // Another client has had an answer from the same URLs, so the first request is retried too.
  void mark_urls_as_verified() { client_.mark_urls_as_verified(); }
  void set_priority(IngestPriority priority) {
    is_backfill_ = priority == IngestPriority::kBackfill;
  }
  // Returns once the sequencers have accepted all of `lines`, in as many requests as the gateway's
  // size limit requires. An error's field "line" counts from the start of `lines`.
  Status send_lines(std::string_view lines);
  // send_lines within send_after_predecessors.
  Status send_block(std::string_view lines, std::atomic<bool>& has_failed);
  // Replays `last_line`, and returns once it and all events of send_lines are acknowledged.
  Result<Acknowledgement> wait_for_acknowledgement(std::string_view last_line);
  // The events of send_lines that the stream already had, also from a request that was repeated.
  std::uint64_t get_skipped_count() const { return skipped_count_; }

 private:
  Result<std::string> post_events(std::string_view body, std::string_view wait, bool is_divisible);
  // The leading lines of `lines` that the next request holds.
  Result<std::string_view> select_body(std::string_view lines) const;
  Status handle_reply(std::string_view body, const std::string& reply);
  // Returns the leading lines of `body` whose seq the stream has.
  Result<std::string_view> pass_uncompared_events(std::string_view body, const Error& refusal);
  bool is_verification_pending() const;
  Error make_unverified_error() const;

  ApiClient client_;
  std::string target_;
  Duration retry_duration_;
  ReplayPolicy replay_policy_;
  std::size_t max_request_bytes_;
  bool is_backfill_ = false;
  std::uint64_t skipped_count_ = 0;
  std::uint64_t accepted_seq_ = 0;  // The highest in a reply to send_lines.
};

// For the concurrent senders of one stream, which share `has_failed`: repeats `send_block` while
// another sender is still retrying an earlier block.
Status send_after_predecessors(Duration retry_duration, std::atomic<bool>& has_failed,
                               absl::FunctionRef<Status()> send_block);

// Appends `value` as an event writes it.
void append_json_value(const Scalar& value, std::string& json);

// Adds --retry-seconds.
void add_retry_option(CLI::App& command, std::uint32_t& retry_seconds);

// Adds --priority.
void add_priority_option(CLI::App& command, IngestPriority& priority);

// Adds --threads. `meaning` says what each thread does, as in "Requests in flight".
void add_thread_option(CLI::App& command, std::size_t& thread_count, std::string_view meaning);
// The default number of concurrent senders of a bulk load: the core count, within bounds.
std::size_t get_default_sender_count();

// The lines up to the `event_count`-th that is not blank, and the blank ones after it.
std::string_view take_leading_events(std::string_view lines, std::uint64_t event_count);
// The last line that is not blank; empty if there is none.
std::string_view find_last_line(std::string_view lines);

}  // namespace epochgraph
