#include "storage/recovery/repair_source_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/unreadable_block.h"

namespace epochgraph::storage {
namespace {

constexpr Duration kRequestInterval = 200ms;
// The next start reads the file again.
constexpr Duration kSourceTimeout = 30s;

}  // namespace

void RepairSourceCheck::wait_for_sources(const Error& error,
                                         const std::vector<PartitionId>& partitions,
                                         Task continuation) {
  if (!is_unreadable_block_error(error) || partitions.empty() ||
      !std::ranges::all_of(partitions, [&](PartitionId id) { return hosting_.has_peer(id); })) {
    return continuation();
  }
  spdlog::warn("{}; keeping the file until peers can replace it", error.message);
  continuations_.push_back(std::move(continuation));
  unconfirmed_partitions_.insert(partitions.begin(), partitions.end());
  error_message_ = error.message;
  deadline_ = context_.loop.get_time() + kSourceTimeout;
  timer_.start_if_idle({});
}

void RepairSourceCheck::request_offers() {
  if (context_.loop.get_time() >= deadline_) {
    return context_.loop.stop_with_failure(
        fmt::format("{}; no other replica of partition {} follows the log, so the file is kept",
                    error_message_, *unconfirmed_partitions_.begin()));
  }
  for (const PartitionId partition : unconfirmed_partitions_) {
    for (const ServerId peer : hosting_.get_peers(partition)) {
      TransferRequest request{.transfer_id = context_.loop.generate_random(),
                              .partition = partition};
      request.section.value = TransferSection();
      requests_[request.transfer_id] = {partition, peer};
      context_.messenger.send_message(peer, request);
      context_.messenger.send_message(peer, TransferEnd{request.transfer_id});
    }
  }
  timer_.start_if_idle(kRequestInterval);
}

void RepairSourceCheck::handle_pending(const TransferPending& pending) {
  const auto request = requests_.extract(pending.transfer_id);
  if (!request || !pending.offer.value) return;
  const Epoch epoch = pending.offer.value->applied_epoch;
  if (epoch <= first_applied_epochs_.try_emplace(request.mapped(), epoch).first->second) return;
  unconfirmed_partitions_.erase(request.mapped().first);
  if (!unconfirmed_partitions_.empty()) return;
  timer_.cancel_timer();
  requests_.clear();
  first_applied_epochs_.clear();
  for (Task& continuation : std::exchange(continuations_, {})) continuation();
}

}  // namespace epochgraph::storage
