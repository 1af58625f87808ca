// Counts the suppressed upserts of a saved batch; see model/suppression_lookup.h.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "gateway/query/read_dispatcher.h"
#include "model/suppression_lookup.h"

namespace epochgraph {

class SuppressionCounter final : private ReadListener {
 public:
  // The count is absent if no replica has answered by the deadline.
  using Callback = absl::AnyInvocable<void(std::optional<std::uint64_t>)>;

  SuppressionCounter(EventLoop& loop, const ClusterView& view, ReadDispatcher& dispatcher)
      : loop_(loop), view_(view), dispatcher_(dispatcher) {}

  // `records` are the batch's records that entered `epoch`.
  void count_upserts(std::string records, Epoch epoch, SuppressionReport report,
                     MonotonicTime deadline, Callback callback);

 private:
  struct Job {
    std::string records;
    SuppressionReport report;
    ReadParameters read;
    Callback callback;
    TimerId timer;
    std::uint64_t suppressed_count = 0;
    std::size_t offset = 0;          // Of the next record to look up.
    std::uint32_t record_index = 0;  // Of that record.
    std::optional<std::uint64_t> read_id;
  };

  void handle_read_reply(const ReadParameters& read, std::string_view payload,
                         MonotonicTime now) override;
  void handle_read_failure(const ReadParameters& read, Error error) override;
  void handle_read_stall(const ReadParameters& /*read*/) override {}
  void start_next_lookup(Job& job);
  void finish_job(std::uint64_t id, std::optional<std::uint64_t> count);

  EventLoop& loop_;
  const ClusterView& view_;
  ReadDispatcher& dispatcher_;
  std::uint64_t next_id_ = 0;
  std::map<std::uint64_t, Job> jobs_;
};

}  // namespace epochgraph
