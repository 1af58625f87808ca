#include "gateway/query/age_verifier.h"

#include <algorithm>

#include "rpc/epoch_time_messages.h"

namespace epochgraph {
namespace {

// Exceeds the longest interval between epochs and the time of a commit.
constexpr std::int64_t kMarginMs = 300;
constexpr Duration kIsolationTimeout = 250ms;

std::string_view get_host(const ServerDescriptor& server) {
  return std::string_view(server.address).substr(0, server.address.rfind(':'));
}

// The servers on other hosts. A cluster on one host is paused as a whole, unless its processes run
// in separate sandboxes, so there the other storage servers are used, if it has any.
std::vector<ServerDescriptor> list_witnesses(const Topology& topology,
                                             const ServerDescriptor& own) {
  std::vector<ServerDescriptor> servers = topology.servers;
  std::erase_if(servers, [&](const ServerDescriptor& server) {
    return server.id == own.id || !(server.is_storage || server.is_sequencer);
  });
  const auto is_local = [&](const auto& server) { return get_host(server) == get_host(own); };
  if (!std::ranges::all_of(servers, is_local) ||
      std::ranges::none_of(servers, &ServerDescriptor::is_storage)) {
    std::erase_if(servers, is_local);
  }
  std::ranges::stable_partition(
      servers, [&](const auto& server) { return server.failure_domain == own.failure_domain; });
  return servers;
}

}  // namespace

AgeVerifier::AgeVerifier(const ServerContext& context, const HedgePolicy& hedge_policy)
    : context_(context),
      hedge_policy_(hedge_policy),
      requester_id_(context.loop.generate_random()) {
  context.messenger.register_handler<EpochTimeReply>(
      [this](ServerId sender, EpochTimeReply&& reply) {
        if (reply.request.requester_id == requester_id_ && reply.epoch_time != 0) {
          record_reply(sender, MonotonicTime(reply.request.send_time), reply.epoch_time);
        }
      });
}

void AgeVerifier::set_topology(const Topology& topology) {
  const ServerDescriptor* own = topology.find_server(context_.server_id);
  witnesses_.clear();
  storage_witnesses_.clear();
  sequencer_witnesses_.clear();
  for (const auto& server : list_witnesses(topology, own != nullptr ? *own : ServerDescriptor())) {
    witnesses_[server.id] = server.is_storage;
    (server.is_storage ? storage_witnesses_ : sequencer_witnesses_).push_back(server.id);
  }
  if (witnesses_.empty() || witnesses_.contains(preferred_witness_)) return;
  preferred_witness_ = (storage_witnesses_.empty() ? sequencer_witnesses_ : storage_witnesses_)[0];
}

void AgeVerifier::record_request(ServerId server, MonotonicTime now) {
  if (witnesses_.contains(server)) request_time_ = now;
}

void AgeVerifier::record_cancellation(MonotonicTime send_time) {
  if (send_time != request_time_) return;
  request_time_ = verified_time_;
  if (!waiters_.empty()) schedule_pass();
}

void AgeVerifier::record_reply(ServerId server, MonotonicTime send_time, TimestampMs epoch_time) {
  newest_epoch_time_ = std::max(newest_epoch_time_, epoch_time);
  if (send_time <= verified_time_) return;
  const auto witness = witnesses_.find(server);
  if (witness == witnesses_.end()) return;
  if (witness->second || storage_witnesses_.empty()) preferred_witness_ = server;
  verified_time_ = send_time;
  silence_ = {};
  is_isolated_ = false;
  if (!waiters_.empty()) schedule_pass();
}

void AgeVerifier::wait_for_witness(std::uint64_t id, MonotonicTime receive_time) {
  ++wait_count_;
  waiters_.push_back({id, receive_time});
  schedule_pass();
}

void AgeVerifier::schedule_pass() {
  if (!std::exchange(is_pass_scheduled_, true)) context_.loop.defer_task([this] { run_pass(); });
}

void AgeVerifier::run_pass() {
  is_pass_scheduled_ = false;
  // The handler may add waiters.
  examined_waiters_.swap(waiters_);
  for (const Waiter& waiter : examined_waiters_) {
    if (is_verified(waiter.receive_time) || is_isolated_) {
      release_handler_(waiter.id);
      continue;
    }
    waiters_.push_back(waiter);
    if (request_time_ < waiter.receive_time) send_request(preferred_witness_);
    schedule_retry();
  }
  examined_waiters_.clear();
}

void AgeVerifier::send_request(ServerId server) {
  request_time_ = context_.loop.get_time();
  context_.messenger.send_message(
      server, EpochTimeRequest{requester_id_, request_time_.time_since_epoch()});
}

void AgeVerifier::schedule_retry() {
  if (retry_start_time_) return;
  retry_start_time_ = context_.loop.get_time();
  context_.loop.start_timer(hedge_policy_.get_delay(), [this] { retry_requests(); });
}

void AgeVerifier::retry_requests() {
  const MonotonicTime start_time = *std::exchange(retry_start_time_, std::nullopt);
  if (is_isolated_ || std::ranges::any_of(waiters_, [&](const Waiter& waiter) {
        return waiter.receive_time <= start_time && waiter.receive_time > verified_time_;
      })) {
    ++retry_count_;
    for (const auto* servers : {&storage_witnesses_, &sequencer_witnesses_}) {
      if (!servers->empty()) send_request((*servers)[retry_count_ % servers->size()]);
    }
    silence_ += hedge_policy_.get_delay();
    is_isolated_ = silence_ >= kIsolationTimeout + hedge_policy_.get_delay() && !witnesses_.empty();
    schedule_pass();
  }
  if (is_isolated_ || !waiters_.empty()) schedule_retry();
}

std::optional<std::int64_t> AgeVerifier::find_corrected_age_ms(std::int64_t age_ms,
                                                               Duration elapsed,
                                                               TimestampMs epoch_time,
                                                               TimestampMs closed_time) const {
  const std::int64_t lag_ms = std::max(newest_epoch_time_, closed_time) - epoch_time;
  if (lag_ms <= age_ms + elapsed / 1ms + kMarginMs) return std::nullopt;
  return lag_ms + kMarginMs;
}

}  // namespace epochgraph
