#include "storage/log/subscription.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "model/catalog_memory.h"
#include "model/edge_copy.h"
#include "model/record_summary.h"
#include "wal/log_segment.h"

namespace epochgraph::storage {
namespace {

// Bounds the apply queue, and the size of a catch-up write that a live epoch can wait behind.
constexpr std::uint64_t kWindowBytes = std::uint64_t{4} << 20;
// Buffered epochs that wait only for their write may take this much of the memory reserve.
constexpr std::uint64_t kMaxPendingSpillBytes = std::uint64_t{32} << 20;
constexpr Duration kMinTrialInterval = 100ms;
// A member of the own site is left only after this many further timeouts, or for a trial that wins.
constexpr int kMaxLocalTimeouts = 3;
constexpr Duration kPreferredMemberRetryInterval = 10s;
// For a preferred member that has won a trial and lagged again, as one with a slow link does.
constexpr Duration kLaggingMemberRetryInterval = 60s;
// For the applier and for the WAL's queue. The frame of a small epoch is a third one.
constexpr std::uint64_t kCopiesPerEpoch = 2;

// A small catalog must not hold back the horizon, which frees memory.
std::uint64_t compute_catalog_charge(const DeliveredEpoch& epoch) {
  constexpr std::uint64_t kMinChargedBytes = std::uint64_t{256} << 10;
  const std::uint64_t byte_count = epoch.catalog ? estimate_catalog_bytes(*epoch.catalog) : 0;
  return byte_count >= kMinChargedBytes ? byte_count : 0;
}

std::vector<PartitionId> list_partitions(const std::vector<ReplicaPtr>& replicas) {
  std::vector<PartitionId> partitions;
  partitions.reserve(replicas.size());
  for (const ReplicaPtr& replica : replicas) partitions.push_back(replica->get_id());
  std::ranges::sort(partitions);
  return partitions;
}

}  // namespace

Subscription::Subscription(const SubscriptionDependencies& dependencies,
                           const std::vector<ReplicaPtr>& replicas, EpochPosition after,
                           ServerId member)
    : Subscription(dependencies, replicas, list_partitions(replicas), after, member) {}

Subscription::Subscription(const SubscriptionDependencies& dependencies, PartitionId partition,
                           EpochPosition after, ServerId member)
    : Subscription(dependencies, {}, {partition}, after, member) {
  is_buffering_ = true;
  buffered_records_.emplace(context_, [this] {
    drain_buffer();
    applier_.apply_queued_epochs();
  });
}

Subscription::Subscription(const SubscriptionDependencies& dependencies,
                           std::vector<ReplicaPtr> replicas, std::vector<PartitionId> partitions,
                           EpochPosition after, ServerId member)
    : dependencies_(dependencies),
      context_(dependencies.context),
      partitions_(std::move(partitions)),
      applier_(context_, dependencies.replica_set, dependencies.events, std::move(replicas),
               [this] { handle_applied(); }),
      position_(after),
      consumed_epoch_(after.epoch),
      last_trial_member_(member),
      last_trial_time_(context_.loop.get_time()),
      last_activity_time_(last_trial_time_),
      timer_(context_.loop, [this] { handle_timer(); }) {
  link_ = open_link(member);
  timer_.start_if_idle(kSubscriptionTimeout);
}

bool Subscription::is_awaiting_replica(PartitionId partition) const {
  return is_buffering_ && !is_closed_ && get_replicas().empty() && partitions_[0] == partition;
}

void Subscription::attach_replica(ReplicaPtr replica) {
  applier_.add_replica(std::move(replica));
  drain_buffer();
  applier_.apply_queued_epochs();
}

Subscription::MemberLink Subscription::open_link(ServerId member) {
  MemberLink link{member, context_.loop.generate_random(), context_.loop.get_time()};
  context_.messenger.send_message(member, Subscribe{link.id, position_, partitions_, kWindowBytes});
  return link;
}

void Subscription::close_link(const MemberLink& link) {
  context_.messenger.send_message(link.member, Unsubscribe{link.id});
}

void Subscription::reopen_link() {
  close_link(link_);
  link_ = open_link(link_.member);
}

void Subscription::close_subscription() {
  if (std::exchange(is_closed_, true)) return;
  timer_.cancel_timer();
  buffered_records_.reset();
  close_link(link_);
  if (trial_link_) close_link(*trial_link_);
}

ServerId Subscription::get_next_member(ServerId member) const {
  return dependencies_.hosting.get_next_sequencer(member);
}

void Subscription::switch_to_next_member() {
  ++failed_member_count_;
  if (oldest_refused_position_ &&
      failed_member_count_ >= dependencies_.hosting.get_sequencers().size()) {
    oldest_log_position_ = oldest_refused_position_;
    close_subscription();
    dependencies_.events.handle_progress();
    return;
  }
  ++context_.metrics.sequencer_switch_count;
  abandoned_links_.add_id(link_.id);
  close_link(link_);
  if (trial_link_) close_link(*std::exchange(trial_link_, std::nullopt));
  link_ = open_link(get_next_member(link_.member));
  last_activity_time_ = link_.start_time;
  dependencies_.events.handle_progress();
}

void Subscription::handle_connection_loss(ServerId peer) {
  if (is_closed_ || is_paused_) return;
  if (trial_link_ && trial_link_->member == peer) trial_link_.reset();
  // After a round of failures, the timer paces further attempts.
  if (peer == link_.member &&
      failed_member_count_ < dependencies_.hosting.get_sequencers().size()) {
    switch_to_next_member();
  }
}

void Subscription::handle_refusal(const SubscriptionRefusal& refusal) {
  if (is_closed_ || refusal.subscription_id != link_.id) return;
  if (refusal.failure == SubscriptionFailure::kForked) {
    context_.stop_on_divergence(
        fmt::format("the log of sequencer {} has no epoch {} with chain hash {:016x}", link_.member,
                    position_.epoch, position_.chain_hash));
    return;
  }
  dependencies_.events.handle_catalog(std::make_shared<const Catalog>(refusal.catalog));
  if (!oldest_refused_position_) failed_member_count_ = 0;
  if (!oldest_refused_position_ ||
      refusal.oldest_position.epoch < oldest_refused_position_->epoch) {
    oldest_refused_position_ = refusal.oldest_position;
  }
  switch_to_next_member();
}

void Subscription::start_trial(ServerId member) {
  trial_link_ = open_link(member);
  last_trial_member_ = member;
  last_trial_time_ = trial_link_->start_time;
}

void Subscription::suspect_member() {
  if (unconsumed_epochs_.empty()) try_next_member();
}

void Subscription::try_next_member() {
  if (is_closed_ || trial_link_ || is_paused_ || link_.partial_epoch.part_count > 0) return;
  if (context_.loop.get_time() - last_trial_time_ < kMinTrialInterval) return;
  ServerId member = get_next_member(last_trial_member_);
  if (member == link_.member) member = get_next_member(member);
  if (member != link_.member) start_trial(member);
}

std::uint64_t Subscription::count_unconsumed_bytes() const {
  std::uint64_t byte_count = 0;
  for (const UnconsumedEpoch& epoch : unconsumed_epochs_) byte_count += epoch.record_bytes;
  return byte_count;
}

bool Subscription::check_delivery_lag(const EpochDelivery& delivery) {
  const MonotonicTime now = context_.loop.get_time();
  if (delivery.epochs.empty() ||
      !lag_monitor_.record_delivery(delivery.epochs.back().timestamp, now) ||
      count_unconsumed_bytes() >= kWindowBytes / 4) {
    return false;
  }
  if (link_.member == dependencies_.hosting.get_preferred_sequencer() &&
      now < trial_win_time_ + kPreferredMemberRetryInterval) {
    min_return_time_ = now + kLaggingMemberRetryInterval;
  }
  return true;
}

bool Subscription::is_receiving(const MemberLink& link) const {
  return context_.messenger.is_receiving<EpochDelivery>(
      link.member, context_.loop.get_time() - kSubscriptionTimeout);
}

void Subscription::handle_pending(const DeliveryPending& pending) {
  if (pending.subscription_id == link_.id) last_activity_time_ = context_.loop.get_time();
  if (trial_link_ && pending.subscription_id == trial_link_->id)
    trial_link_->start_time = context_.loop.get_time();
}

bool Subscription::try_charge_epoch(std::uint64_t epoch_bytes, std::uint64_t buffered_bytes) {
  const std::uint64_t byte_count =
      kCopiesPerEpoch * epoch_bytes + std::min<std::uint64_t>(epoch_bytes, kMaxCopiedRecordBytes);
  if (byte_count == 0 || context_.memory_guard.try_charge_bytes(byte_count - buffered_bytes))
    return true;
  // An attempt that fails again has received more of the epoch, so the attempts are few.
  awaited_memory_bytes_ = byte_count + (buffered_bytes > 0 ? byte_count / 8 : 0);
  context_.waits.record_wait(WaitingWork::kEpoch);
  pause_link();
  return false;
}

bool Subscription::try_admit_upserts(const DeliveredEpoch& epoch, const PartialEpoch& partial,
                                     const EpochDelivery& delivery) {
  // A sequencer cannot defer an entry, and has several copies of it.
  const bool has_sequencer =
      std::ranges::binary_search(dependencies_.hosting.get_sequencers(), context_.server_id);
  const MemoryGuard& guard = context_.memory_guard;
  if ((has_sequencer ? guard.has_room_for_sequencer() : guard.has_room_for_indexes()) ||
      is_blocking_close(epoch.position.epoch, delivery)) {
    return true;
  }
  const auto has_upsert = [](std::string_view records) {
    return summarize_records(records).last_upsert_number > 0 || has_edge_copy(records);
  };
  if (std::ranges::none_of(epoch.slices,
                           [&](const PartitionSlice& slice) {
                             return is_record_slice(slice) && has_upsert(slice.records);
                           }) &&
      std::ranges::none_of(partial.slices,
                           [&](const auto& slice) { return has_upsert(slice.second); })) {
    return true;
  }
  deferred_epoch_ = delivery.committed_epoch;
  context_.waits.record_wait(WaitingWork::kEpoch);
  pause_link();
  return false;
}

bool Subscription::is_blocking_close(Epoch epoch, const EpochDelivery& delivery) const {
  return epoch > delivery.closed_epoch && epoch <= deferred_epoch_;
}

bool Subscription::has_disk_space(std::uint64_t byte_count) const {
  return context_.disk.has_room(DiskPriority::kLog,
                                byte_count + dependencies_.wal.get_unsynced_bytes());
}

bool Subscription::try_charge_disk(Epoch epoch, std::uint64_t epoch_bytes,
                                   const EpochDelivery& delivery) {
  if (epoch_bytes == 0 || is_buffering_) return true;
  if (is_blocking_close(epoch, delivery) || has_disk_space(epoch_bytes)) return true;
  // Each further attempt learns the horizon, up to which checkpoints release the WAL.
  deferred_epoch_ = delivery.committed_epoch;
  context_.waits.record_wait(WaitingWork::kCatchUp);
  pause_link();
  return false;
}

void Subscription::pause_link() {
  is_paused_ = true;
  close_link(link_);
  if (trial_link_) close_link(*std::exchange(trial_link_, std::nullopt));
  link_ = {link_.member};
}

void Subscription::handle_timer() {
  if (is_buffering_) {
    drain_buffer();
    applier_.apply_queued_epochs();
    if (is_closed_) return;
  }
  const MonotonicTime now = context_.loop.get_time();
  if (is_paused_ || applier_.is_waiting_for_memory()) mark_serving_replicas();
  if (is_paused_) {
    if (awaited_memory_bytes_ == 0 ||
        context_.memory_guard.try_charge_bytes(awaited_memory_bytes_)) {
      is_paused_ = false;
      awaited_memory_bytes_ = 0;
      reopen_link();
    } else {
      context_.waits.record_wait(WaitingWork::kEpoch);
    }
    last_activity_time_ = last_trial_time_ = now;
  }
  // The member may be waiting for this server to open the window.
  if (!unconsumed_epochs_.empty() || is_receiving(link_)) last_activity_time_ = now;
  if (now - last_activity_time_ >= kSubscriptionTimeout &&
      dependencies_.hosting.is_in_own_site(link_.member) &&
      ++local_timeout_count_ <= kMaxLocalTimeouts) {
    // The member is probably waiting for an election, and the next one may be in a lost site.
    if (trial_link_) close_link(*std::exchange(trial_link_, std::nullopt));
    abandoned_links_.add_id(link_.id);
    reopen_link();
    last_activity_time_ = now;
    last_trial_time_ = now - kMinTrialInterval;
    suspect_member();
  } else if (now - last_activity_time_ >= kSubscriptionTimeout) {
    switch_to_next_member();
    if (is_closed_) return;
  } else if (trial_link_) {
    if (now - trial_link_->start_time >= kSubscriptionTimeout && !is_receiving(*trial_link_)) {
      close_link(*std::exchange(trial_link_, std::nullopt));
    }
  } else if (const ServerId preferred = dependencies_.hosting.get_preferred_sequencer();
             is_caught_up_ && link_.member != preferred && now >= min_return_time_ &&
             now - last_trial_time_ >= kPreferredMemberRetryInterval) {
    start_trial(preferred);
  }
  timer_.start_if_idle(last_activity_time_ + kSubscriptionTimeout - now);
}

void Subscription::handle_part(const SlicePart& part) {
  if (is_closed_ || part.subscription_id != link_.id || part.epoch <= position_.epoch) return;
  PartialEpoch& partial = link_.partial_epoch;
  if (part.part_index != partial.part_count ||
      (part.part_index > 0 && part.epoch != partial.epoch)) {
    return reopen_link();
  }
  if (!try_charge_epoch(partial.byte_count + part.records.size(), partial.byte_count)) return;
  partial.byte_count += part.records.size();
  // A switch of members would discard the parts.
  if (trial_link_) close_link(*std::exchange(trial_link_, std::nullopt));
  last_activity_time_ = last_trial_time_ = context_.loop.get_time();
  failed_member_count_ = 0;
  partial.epoch = part.epoch;
  ++partial.part_count;
  ++context_.metrics.slice_part_count;
  if (partial.slices.empty() || partial.slices.back().first != part.partition) {
    partial.slices.emplace_back(part.partition, std::string());
  }
  partial.slices.back().second += part.records;
}

bool Subscription::can_accept_late_delivery(const EpochDelivery& delivery) const {
  return !is_paused_ && delivery.part_count == 0 && link_.partial_epoch.part_count == 0 &&
         !delivery.epochs.empty() && delivery.epochs.front().previous.epoch <= position_.epoch &&
         delivery.epochs.back().position.epoch > position_.epoch &&
         abandoned_links_.contains_id(delivery.subscription_id);
}

void Subscription::handle_delivery(EpochDelivery& delivery) {
  if (is_closed_) return;
  if (trial_link_ && delivery.subscription_id == trial_link_->id) {
    if (delivery.epochs.empty() || delivery.epochs.back().position.epoch < position_.epoch) return;
    ++context_.metrics.sequencer_switch_count;
    close_link(link_);
    link_ = *std::exchange(trial_link_, std::nullopt);
    last_activity_time_ = trial_win_time_ = context_.loop.get_time();
  }
  const bool is_late = delivery.subscription_id != link_.id;
  if (is_late && !can_accept_late_delivery(delivery)) return;

  dependencies_.replica_set.record_cluster_epochs(delivery.closed_epoch, delivery.horizon);
  dependencies_.replica_set.record_committed_epoch(delivery.committed_epoch);
  member_closed_epoch_ = delivery.closed_epoch;
  if (!is_late) link_.leader = delivery.leader.value;
  const bool is_lagging = !is_late && check_delivery_lag(delivery);
  bool needs_sync = false;
  for (DeliveredEpoch& epoch : delivery.epochs) {
    if (epoch.position.epoch <= position_.epoch) continue;
    PartialEpoch partial = std::exchange(link_.partial_epoch, {});
    const bool lacks_parts = delivery.part_count != partial.part_count ||
                             (partial.part_count > 0 && partial.epoch != epoch.position.epoch);
    if (epoch.previous.epoch > position_.epoch || lacks_parts) {
      reopen_link();
      break;
    }
    std::uint64_t epoch_bytes = 0;
    std::uint64_t wal_bytes = partial.byte_count;
    for (const PartitionSlice& slice : epoch.slices) {
      wal_bytes += slice.records.size();
      if (is_record_slice(slice)) epoch_bytes += slice.records.size();
    }
    const std::uint64_t catalog_bytes = compute_catalog_charge(epoch);
    if (!try_charge_epoch(epoch_bytes + catalog_bytes, 0) ||
        !try_admit_upserts(epoch, partial, delivery) ||
        !try_charge_disk(epoch.position.epoch, wal_bytes, delivery)) {
      break;
    }
    if (!accept_epoch(std::move(epoch), std::move(partial))) return;
    needs_sync = needs_sync ||
                 (!is_buffering_ && unconsumed_epochs_.back().required_position != WalPosition());
    last_activity_time_ = context_.loop.get_time();
    failed_member_count_ = 0;
    local_timeout_count_ = 0;
    oldest_refused_position_.reset();
  }
  if (is_lagging) try_next_member();
  if (needs_sync) dependencies_.wal.request_sync();
  if (is_buffering_) {
    drain_buffer();
    dependencies_.events.handle_progress();
  }
  applier_.apply_queued_epochs();
}

bool Subscription::accept_epoch(DeliveredEpoch epoch, PartialEpoch partial) {
  for (const auto& [partition, records] : partial.slices)
    epoch.slices.push_back({partition, records});
  // A replica that is ahead of the subscription is checked when the subscription reaches it.
  const auto contradicts_epoch = [&](const EpochPosition& position) {
    return position.epoch >= epoch.previous.epoch && position.epoch < epoch.position.epoch &&
           position != epoch.previous;
  };
  const bool is_forked = epoch.previous != position_ ||
                         std::ranges::any_of(get_replicas(), [&](const ReplicaPtr& replica) {
                           return contradicts_epoch(replica->get_position());
                         });
  if (is_forked) {
    context_.stop_on_divergence(
        fmt::format("epoch {} from sequencer {} does not continue the hash chain of this server",
                    epoch.position.epoch, link_.member));
    return false;
  }
  position_ = epoch.position;
  std::string bytes =
      encode_logged_epoch({partitions_, dependencies_.replica_set.get_horizon(), std::move(epoch)});
  partial = {};
  if (is_buffering_) {
    buffered_records_->push_record(std::move(bytes));
    consumed_epoch_ = position_.epoch;
  } else {
    submit_record(std::move(bytes));
  }
  return true;
}

void Subscription::submit_record(std::string bytes) {
  const WalPosition wal_position =
      partitions_.empty() ? WalPosition() : dependencies_.wal.append_record(bytes);
  PendingEpoch pending = *decode_logged_epoch(std::move(bytes), wal_position);
  const DeliveredEpoch& epoch = pending.record.epoch;
  const bool has_changes = !partitions_.empty() && (has_records(epoch) || epoch.catalog);
  // Empty epochs too must not queue without bound behind a blocked disk.
  const bool needs_sync = has_changes || dependencies_.wal.get_unsynced_bytes() > kWindowBytes;
  unconsumed_epochs_.push_back(
      {epoch.position.epoch, needs_sync ? wal_position : WalPosition(), pending.bytes->size()});
  applier_.enqueue_epoch(std::move(pending));
}

void Subscription::drain_buffer() {
  if (!is_buffering_ || is_closed_) return;
  const bool has_replica = !get_replicas().empty();
  // An attached replica then continues from the log, or is copied again.
  const std::uint64_t buffered_bytes = buffered_records_->get_byte_count();
  const bool lacks_memory = buffered_records_->get_unwritten_bytes() >
                            std::max(context_.memory_guard.get_spare_bytes(),
                                     buffered_records_->can_write() ? kMaxPendingSpillBytes : 0);
  if (is_paused_ || lacks_memory || buffered_records_->has_failed() ||
      (has_replica && !has_disk_space(std::min(buffered_bytes, kWindowBytes)))) {
    spdlog::warn(
        "memory or disk space is short; dropping {} bytes of log for the copy of partition {}",
        buffered_bytes, partitions_[0]);
    close_subscription();
    return dependencies_.events.handle_progress();
  }
  if (!has_replica) return;
  std::uint64_t unconsumed_bytes = count_unconsumed_bytes();
  while (unconsumed_bytes < kWindowBytes) {
    std::optional<std::string> record = buffered_records_->try_pop_record();
    if (!record) break;
    unconsumed_bytes += record->size();
    submit_record(*std::move(record));
  }
  dependencies_.wal.request_sync();
  is_buffering_ = !buffered_records_->is_empty();
  if (!is_buffering_) buffered_records_.reset();
}

void Subscription::mark_serving_replicas() {
  for (const ReplicaPtr& replica : get_replicas()) {
    if (replica->get_applied_epoch() >= member_closed_epoch_) replica->mark_serving();
  }
}

void Subscription::handle_applied() {
  is_caught_up_ = applier_.get_completed_epoch() >= member_closed_epoch_;
  for (const ReplicaPtr& replica : get_replicas()) {
    // The sync may have finished before the apply.
    replica->record_wal_sync(dependencies_.wal.get_synced_position());
  }
  mark_serving_replicas();
  update_consumed_epoch();
  dependencies_.events.handle_progress();
}

void Subscription::update_consumed_epoch() {
  while (!unconsumed_epochs_.empty() &&
         unconsumed_epochs_.front().epoch <= applier_.get_completed_epoch() &&
         unconsumed_epochs_.front().required_position <= dependencies_.wal.get_synced_position()) {
    consumed_epoch_ = std::max(consumed_epoch_, unconsumed_epochs_.front().epoch);
    consumed_bytes_ += unconsumed_epochs_.front().record_bytes;
    unconsumed_epochs_.pop_front();
    last_activity_time_ = context_.loop.get_time();
  }
}

void Subscription::append_progress(ProgressReport& report, ReportReceivers& receivers) const {
  if (is_closed_) return;
  std::vector<ServerId>& members = receivers.members;
  const auto append_link = [&](const MemberLink& link) {
    report.subscriptions.push_back({link.id, consumed_epoch_});
    if (std::ranges::find(members, link.member) == members.end()) members.push_back(link.member);
  };
  const bool is_progressing = (failed_member_count_ <= 1 || is_receiving(link_)) &&
                              !dependencies_.wal.is_blocked() &&
                              !applier_.is_waiting_for_memory() && !is_paused_;
  for (ReplicaProgress& replica : report.replicas) {
    if (std::ranges::binary_search(partitions_, replica.partition))
      replica.is_progressing = is_progressing;
  }
  append_link(link_);
  if (trial_link_) append_link(*trial_link_);
  receivers.window_number += consumed_bytes_ / (kWindowBytes / 4);
  report.direct_route = {};
  if (link_.leader && is_caught_up_ && !is_buffering_ && report.subscriptions.size() == 1)
    report.direct_route.value = {*link_.leader, position_};
}

}  // namespace epochgraph::storage
