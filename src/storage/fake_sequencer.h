// For tests: a log that the test writes directly, and members that serve it to storage servers.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/slicer.h"
#include "rpc/hub_messages.h"
#include "rpc/log_messages.h"
#include "rpc/server_context.h"

namespace epochgraph::storage {

struct FakeLog {
  struct Entry {
    DeliveredEpoch epoch;  // Without slices.
    std::vector<std::string> slices;
  };

  Epoch get_last_epoch() const { return Epoch(entries.size()); }
  EpochPosition get_position(Epoch epoch) const {
    return epoch == Epoch() ? EpochPosition() : entries[epoch.value - 1].epoch.position;
  }

  Epoch append_epoch(std::string_view records, std::optional<Catalog> new_catalog = {}) {
    const Epoch epoch = get_last_epoch() + 1;
    if (new_catalog) {
      new_catalog->version = epoch;
      catalog = *new_catalog;
    }
    entries.push_back({{.previous = get_position(get_last_epoch()),
                        .position = {epoch, epoch.value * 31},
                        .timestamp = static_cast<TimestampMs>(epoch.value),
                        .is_digest_epoch = epoch.value % 10 == 0,
                        .catalog = std::move(new_catalog)},
                       slice_records({&records, 1}, catalog)});
    return epoch;
  }

  Catalog catalog;
  std::deque<Entry> entries;
  Epoch closed_epoch;
  Epoch horizon;
  Epoch trimmed_epoch;
  // The newest report of each server, at any member, and all digests.
  std::map<ServerId, ProgressReport> reports;
  std::map<ServerId, std::vector<ReplicaDigest>> digests;
  std::vector<NodeKey> hub_candidates;
};

class FakeSequencer {
 public:
  FakeSequencer(const ServerContext& context, FakeLog& log) : context_(context), log_(log) {
    Messenger& messenger = context.messenger;
    messenger.register_handler<Subscribe>([this](ServerId sender, Subscribe&& subscribe) {
      subscribers_[subscribe.subscription_id] = {sender, subscribe};
    });
    messenger.register_handler<Unsubscribe>([this](ServerId, Unsubscribe&& unsubscribe) {
      subscribers_.erase(unsubscribe.subscription_id);
    });
    messenger.register_handler<ProgressReport>([this](ServerId sender, ProgressReport&& report) {
      std::erase_if(subscribers_, [&](const auto& entry) {
        return entry.second.server == sender &&
               std::ranges::count(report.subscriptions, entry.first,
                                  &SubscriptionProgress::subscription_id) == 0;
      });
      log_.reports[sender] = std::move(report);
    });
    messenger.register_handler<ReplicaStatistics>([this](ServerId sender, auto&& statistics) {
      std::ranges::copy(statistics.digests, std::back_inserter(log_.digests[sender]));
    });
    messenger.register_handler<HubStatistics>([this](ServerId, auto&& statistics) {
      for (const SplitCandidate& candidate : statistics.split_candidates)
        log_.hub_candidates.push_back(candidate.key);
    });
    serve_subscribers();
  }

  std::size_t count_subscriptions(ServerId server) const {
    return std::ranges::count(subscribers_, server,
                              [](const auto& entry) { return entry.second.server; });
  }

 private:
  struct Subscriber {
    ServerId server;
    Subscribe subscribe;
  };

  void serve_subscribers() {
    std::erase_if(subscribers_, [this](auto& entry) { return !serve_subscriber(entry.first); });
    context_.loop.start_timer(2ms, [this] { serve_subscribers(); });
  }

  // Returns false if it refused the subscription.
  bool serve_subscriber(std::uint64_t id) {
    auto& [server, subscribe] = subscribers_.at(id);
    const bool is_trimmed = subscribe.after.epoch < log_.trimmed_epoch;
    if (is_trimmed || subscribe.after != log_.get_position(subscribe.after.epoch)) {
      context_.messenger.send_message(
          server, SubscriptionRefusal{
                      id, is_trimmed ? SubscriptionFailure::kTrimmed : SubscriptionFailure::kForked,
                      log_.get_position(log_.trimmed_epoch), log_.catalog});
      return false;
    }
    EpochDelivery delivery{id, {}, log_.get_last_epoch(), log_.closed_epoch, log_.horizon};
    while (subscribe.after.epoch < log_.get_last_epoch() && delivery.epochs.size() < 16) {
      const FakeLog::Entry& entry = log_.entries[subscribe.after.epoch.value];
      DeliveredEpoch& epoch = delivery.epochs.emplace_back(entry.epoch);
      for (const PartitionId partition : subscribe.partitions) {
        const std::string& records = entry.slices[partition.value];
        if (!records.empty()) epoch.slices.push_back({partition, records});
      }
      subscribe.after = epoch.position;
    }
    if (!delivery.epochs.empty()) context_.messenger.send_message(server, delivery);
    return true;
  }

  const ServerContext& context_;
  FakeLog& log_;
  std::map<std::uint64_t, Subscriber> subscribers_;
};

}  // namespace epochgraph::storage
