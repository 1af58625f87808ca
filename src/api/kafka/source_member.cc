#include "api/kafka/source_member.h"

#include <spdlog/spdlog.h>

#include "api/kafka/kafka_client.h"
#include "api/kafka/source_secrets.h"
#include "gateway/ingest/leader_submitter.h"

namespace epochgraph {
namespace {

// Separates the attempts of successive gateways.
constexpr Duration kRebalanceStagger = 250ms;
constexpr Duration kRebalanceTimeout = 1s;
// A consumer that cannot read for this long is removed, in case only its gateway is affected.
constexpr Duration kClientErrorTimeout = 10s;
constexpr Duration kProbeInterval = 5s;
// Each rebalance interrupts all consumers, so the delay doubles while a gateway keeps failing.
constexpr Duration kMinRejoinDelay = 1s;
constexpr Duration kMaxRejoinDelay = 300s;

Status probe_brokers(const SourceKeyring& keyring, SourceDefinition definition) {
  RETURN_IF_ERROR(decrypt_secrets(keyring, definition));
  const auto client = KafkaClient::create_client(definition, IsolationLevel::kReadUncommitted);
  RETURN_IF_ERROR(client);
  const Result<std::size_t> partition_count = (*client)->fetch_partition_count();
  RETURN_IF_ERROR(partition_count);
  RETURN_IF_ERROR((*client)->fetch_offsets(LogBoundary::kEnd, *partition_count));
  return {};
}

}  // namespace

void SourceMember::run_tick(const SourceState& source, MonotonicTime feed_start_time,
                            bool is_draining) {
  observe_consumers(source);
  if (!source.lease.halt_cause.empty()) return;
  const std::optional<std::size_t> own_index = source.find_consumer_index(context_.server_id);
  const bool is_leaving = is_draining || context_.gateway.is_link_faulty();
  if (own_index) run_consumer(source, *own_index, is_leaving);
  if (is_leaving) return;

  std::vector<ServerId> gateways;
  std::string removal_reason;
  for (std::size_t index = 0; index < source.lease.gateways.size(); ++index) {
    const ServerId gateway = source.lease.gateways[index];
    const std::string_view reason = find_removal_reason(source, index, feed_start_time);
    if (index == own_index || reason.empty()) {
      gateways.push_back(gateway);
    } else {
      removal_reason =
          fmt::format("{} {}", context_.gateway.get_view().get_server_name(gateway), reason);
    }
  }
  if (own_index || !has_vacancy(source)) {
    vacancy_start_time_ = context_.loop.get_time();
    broker_probe_ = {};
  } else if (poll_broker_probe(source)) {
    gateways.push_back(context_.server_id);
  }
  if (gateways != source.lease.gateways)
    request_rebalance(source, std::move(gateways), std::move(removal_reason));
}

void SourceMember::observe_consumers(const SourceState& source) {
  const MonotonicTime now = context_.loop.get_time();
  if (std::exchange(lease_token_, source.lease.token) != source.lease.token) {
    if (consumer_ && !source.find_consumer_index(context_.server_id)) {
      if (now - removal_time_ > 2 * kMaxRejoinDelay) rejoin_delay_ = {};
      rejoin_delay_ = std::clamp(2 * rejoin_delay_, kMinRejoinDelay, kMaxRejoinDelay);
      removal_time_ = now;
      next_probe_time_ = now + rejoin_delay_;
    }
    if (std::exchange(put_token_, source.lease.put_token) != source.lease.put_token) {
      broker_probe_ = {};
      rejoin_delay_ = {};
      next_probe_time_ = now;
    }
    consumer_.reset();
    observations_.assign(source.heartbeats.size(), {now, now, now});
    next_rebalance_time_ = now;
    is_shareable_ = !needs_timestamp_order(source.definition);
  }
  for (std::size_t index = 0; index < observations_.size(); ++index) {
    Observation& observation = observations_[index];
    const SourceProgress& heartbeat = source.heartbeats[index];
    if (std::exchange(observation.heartbeat_id, heartbeat.heartbeat_id) != heartbeat.heartbeat_id)
      observation.heartbeat_time = now;
    if (!heartbeat.has_client_error) observation.healthy_time = now;
    if (!source.is_handover_requested(index)) observation.settled_time = now;
  }
}

void SourceMember::run_consumer(const SourceState& source, std::size_t consumer_index,
                                bool is_leaving) {
  if (!consumer_) {
    spdlog::info("source {}: consuming topic {} as consumer {} of {}", source.name,
                 source.definition.topic, consumer_index + 1, source.lease.gateways.size());
    consumer_ = std::make_shared<SourceConsumer>(context_, source, consumer_index, counters_);
    consumer_->start_threads(threads_);
  } else if (!consumer_->get_restart_reason().empty()) {
    request_rebalance(source, source.lease.gateways, consumer_->get_restart_reason());
  } else {
    if (is_leaving) consumer_->request_handover();
    consumer_->run_tick();
  }
}

std::string_view SourceMember::find_removal_reason(const SourceState& source,
                                                   std::size_t consumer_index,
                                                   MonotonicTime feed_start_time) const {
  const Observation& observation = observations_[consumer_index];
  const MonotonicTime threshold =
      context_.loop.get_time() - compute_stagger_delay(source.lease.gateways[consumer_index]);
  if (source.is_handover_requested(consumer_index) && observation.settled_time < threshold)
    return "has requested a handover";
  if (std::max(observation.heartbeat_time, feed_start_time) +
          context_.settings.source_failover_timeout_ms * 1ms <
      threshold) {
    return "sends no heartbeat";
  }
  return observation.healthy_time + kClientErrorTimeout < threshold ? "cannot read the topic" : "";
}

// The first consumer resolves the start offsets and the topic's identity for all others.
bool SourceMember::has_vacancy(const SourceState& source) const {
  return is_shareable_ && source.binding.earliest_offsets && !source.binding.divergence &&
         source.progress.error.empty() &&
         source.lease.gateways.size() <
             std::min(kMaxConsumerCount, source.progress.end_offsets.size());
}

bool SourceMember::poll_broker_probe(const SourceState& source) {
  if (broker_probe_.valid()) {
    if (broker_probe_.wait_for(0s) != std::future_status::ready) return false;
    if (broker_probe_.get()) return true;
  }
  const MonotonicTime now = context_.loop.get_time();
  const Duration delay =
      compute_stagger_delay(source.lease.gateways.front()) / int{kMaxConsumerCount};
  if (now < next_probe_time_ || now < vacancy_start_time_ + delay) return false;
  next_probe_time_ = now + kProbeInterval;
  std::packaged_task<bool()> probe([keyring = context_.keyring, source] {
    const Status status = probe_brokers(keyring, source.definition);
    if (!status) {
      spdlog::warn("source {}: this gateway takes no partitions: {}", source.name,
                   status.get_error().message);
    }
    return static_cast<bool>(status);
  });
  broker_probe_ = probe.get_future();
  threads_.start_thread(std::move(probe));
  return false;
}

// The gateways try in the cyclic order of their ids, starting after `predecessor`.
Duration SourceMember::compute_stagger_delay(ServerId predecessor) const {
  const auto get_rank = [&](ServerId id) { return std::pair(id <= predecessor, id); };
  return kRebalanceStagger *
         std::ranges::count_if(context_.gateway.get_view().get_topology().servers,
                               [&](const ServerDescriptor& server) {
                                 return server.is_gateway &&
                                        get_rank(server.id) < get_rank(context_.server_id);
                               });
}

// Every new consumer starts at the oldest watermark, since its partitions may come from any other.
void SourceMember::request_rebalance(SourceState source, std::vector<ServerId> gateways,
                                     std::string removal_reason) {
  const MonotonicTime now = context_.loop.get_time();
  if (now < next_rebalance_time_) return;
  next_rebalance_time_ = now + kRebalanceTimeout;
  // A request for a handover refers to one lease, and its gateway may have exited since.
  std::erase_if(gateways, [&](ServerId gateway) {
    const std::optional<std::size_t> index = source.find_consumer_index(gateway);
    return gateway != context_.server_id && index && source.is_handover_requested(*index);
  });
  if (gateways.empty()) gateways.push_back(context_.server_id);
  source.lease.gateways = std::move(gateways);
  source.lease.token = context_.loop.generate_random();
  context_.gateway.get_submitter().submit_command(
      UpdateMetadata{make_lease_updates(source),
                     make_lease_condition(context_.get_timeline(), source.name)},
      next_rebalance_time_,
      [&takeover_count = takeover_count_, name = source.name,
       reason = std::move(removal_reason)](const Result<Acceptance>& acceptance) {
        if (!acceptance || reason.empty()) return;
        ++takeover_count;
        spdlog::warn("source {}: rebalanced because {}", name, reason);
      });
}

}  // namespace epochgraph
