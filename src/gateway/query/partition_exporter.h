// Reads pages of a partition's contents for a backup, from any replica that has the epoch.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <map>
#include <string>

#include "gateway/query/read_dispatcher.h"

namespace epochgraph {

class PartitionExporter final : private ReadListener {
 public:
  using Callback = absl::AnyInvocable<void(Result<std::string>)>;

  PartitionExporter(EventLoop& loop, const ClusterView& view, ReadDispatcher& dispatcher)
      : loop_(loop), view_(view), dispatcher_(dispatcher) {}

  void export_page(PartitionId partition, Epoch epoch, std::string cursor, MonotonicTime deadline,
                   Callback callback);

 private:
  struct Page {
    std::uint64_t read_id = 0;
    TimerId timer;
    Callback callback;
  };

  void handle_read_reply(const ReadParameters& read, std::string_view payload,
                         MonotonicTime now) override;
  void handle_read_failure(const ReadParameters& read, Error error) override;
  void handle_read_stall(const ReadParameters& /*read*/) override {}
  void finish_page(std::uint64_t id, Result<std::string> result);

  EventLoop& loop_;
  const ClusterView& view_;
  ReadDispatcher& dispatcher_;
  std::uint64_t next_id_ = 0;
  std::map<std::uint64_t, Page> pages_;
};

}  // namespace epochgraph
