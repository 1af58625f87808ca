#include "tools/import/prefix_check.h"

#include "base/text.h"
#include "tools/event_sender.h"
#include "tools/progress_bar.h"

namespace epochgraph {
namespace {

// Ends ImportFiles::produce_events, which first completes the blocks that it has begun.
[[noreturn]] void stop_reading() { throw_error(ErrorCode::kCancelled, "the check has ended"); }

// A bulk load advances a position without events.
bool has_first_hash(const ClientOptions& options, const std::string& stream, std::string_view lines,
                    Duration retry_duration) {
  ReplayVerifier verifier;
  EventSender sender(options, 0, stream, retry_duration, {&verifier});
  sender.mark_urls_as_verified();
  // The replay of the whole block reports any error.
  std::ignore = sender.send_lines(take_leading_events(lines, 1));
  return !verifier.has_unverified_events();
}

}  // namespace

void verify_accepted_rows(const ClientOptions& options, const ImportFiles& files,
                          const std::string& stream, std::uint64_t accepted_seq,
                          Duration retry_duration) {
  if (accepted_seq == 0) return;
  ReplayVerifier verifier;
  std::vector<EventSender> senders;
  senders.reserve(files.get_thread_count());
  for (std::size_t index = 0; index < files.get_thread_count(); ++index) {
    senders.emplace_back(options, index, stream, retry_duration, ReplayPolicy{&verifier})
        .mark_urls_as_verified();
  }
  ProgressBar progress("Verifying", accepted_seq);
  // Kept apart from the exceptions, of which only one is reported.
  std::vector<Status> results(senders.size());
  const Status status = catch_error([&] {
    files.produce_events(1, [&](const ImportedEvents& events) {
      const std::uint64_t previous_seq = events.last_seq - events.event_count;
      if (previous_seq >= accepted_seq ||
          (previous_seq == 0 && !has_first_hash(options, stream, events.lines, retry_duration))) {
        stop_reading();
      }
      const std::uint64_t count = std::min(events.event_count, accepted_seq - previous_seq);
      Status& result = results[events.thread_index];
      result = senders[events.thread_index].send_lines(take_leading_events(events.lines, count));
      if (!result) stop_reading();
      progress.add_progress(count, count);
    });
  });
  for (const Status& result : results) {
    if (result) continue;
    throw_error(result.get_error().code, "cannot verify the {} rows in stream {}: {}", accepted_seq,
                quote_text(stream), result.get_error().message);
  }
  if (!status && status.get_error().code != ErrorCode::kCancelled) get_or_throw(status);
}

}  // namespace epochgraph
