#include "storage/storage_server.h"

#include <spdlog/spdlog.h>

#include <optional>

#include "resources/resource_sampler.h"
#include "rpc/delay_meter.h"
#include "rpc/dispute_messages.h"
#include "storage/aggregates/aggregate_builder.h"
#include "storage/capacity_reporter.h"
#include "storage/log/digest_producer.h"
#include "storage/log/hub_service.h"
#include "storage/log/index_page_reader.h"
#include "storage/log/index_scrubber.h"
#include "storage/log/progress_reporter.h"
#include "storage/log/sequencer_discovery.h"
#include "storage/reads/epoch_leases.h"
#include "storage/recovery/checkpointer.h"
#include "storage/recovery/disk_recovery.h"
#include "storage/recovery/transfer_source.h"
#include "storage/replica_manager.h"
#include "storage/storage_reader.h"

namespace epochgraph {

using namespace storage;

// Connects the components and routes messages to them.
class StorageServer::Components final : private StorageEvents {
 public:
  Components(const ServerContext& server, const StorageSettings& settings)
      : context_(server, settings),
        hosting_(context_),
        discovery_(context_, hosting_, *this),
        replica_set_(context_,
                     [this](PartitionId partition) {
                       if (manager_) manager_->get_follower().suspect_member(partition);
                     }),
        reporter_(context_, hosting_, replica_set_,
                  [this](ProgressReport& report, ReportReceivers& receivers) {
                    complete_report(report, receivers);
                  }),
        leases_(context_.loop, replica_set_),
        transfer_source_(context_, replica_set_),
        recovery_(context_, hosting_, replica_set_, *this,
                  [this](std::shared_ptr<WriteAheadLog> log, WalPosition end_position) {
                    start_following(std::move(log), end_position);
                  }),
        sampler_(context_.loop, context_.memory, context_.disk,
                 [this] { return begin_resource_sample(); }),
        periodic_timer_(context_.loop, [this] { run_periodic_tasks(); }) {}

  Status start_role() {
    const StorageSettings& settings = context_.settings;
    if (settings.background_read_cpu_percent < 1 || settings.wal_segment_bytes < 1 ||
        settings.max_background_reads < 1 || settings.checkpoint_disk_percent < 1 ||
        settings.read_work_per_iteration < 1) {
      return make_error(
          ErrorCode::kInvalidRequest,
          "the settings background_read_cpu_percent, checkpoint_disk_percent, "
          "max_background_reads, read_work_per_iteration and wal_segment_bytes must be at least 1");
    }
    context_.disk.maintain_ballast();
    context_.memory.measure_usage();
    RETURN_IF_ERROR(recovery_.start_recovery());
    get_shared_replicas().publish_hosted_partitions(hosting_.get_hosted_partitions());
    sampler_.start_sampling();
    register_read_handlers();
    register_log_handlers();
    hubs_.start_service();
    aggregates_.start_service();
    register_transfer_handlers();
    loads_.register_handlers();
    reporter_.report_changes();
    periodic_timer_.start_if_idle(kPeriodicInterval);
    return {};
  }

  void collect_metrics(MetricSamples& samples) const {
    context_.metrics.append_samples(samples);
    replica_set_.append_samples(samples);
    aggregates_.append_samples(samples);
    collect_waiting_work(samples);
    samples.push_back({"storage_wal_bytes", "Size of the WAL's records on the disk.",
                       MetricType::kGauge, static_cast<double>(wal_ ? wal_->get_byte_count() : 0)});
    samples.push_back({"storage_epoch_leases", "Backups that hold back garbage collection.",
                       MetricType::kGauge, static_cast<double>(leases_.get_lease_count())});
    if (reader_) reader_->collect_metrics(samples);
  }

  void collect_waiting_work(MetricSamples& samples) const {
    context_.waits.append_samples(samples);
  }

  std::vector<ReplicaProgress> list_replica_progress() const {
    std::vector<ReplicaProgress> replicas;
    reporter_.append_replicas(replicas);
    return replicas;
  }

  bool has_read_log() { return manager_ && manager_->get_follower().has_caught_up_subscription(); }

  SharedReplicas& get_shared_replicas() { return replica_set_.get_shared(); }

 private:
  static constexpr Duration kPeriodicInterval = 1s;

  void complete_report(ProgressReport& report, ReportReceivers& receivers) {
    if (manager_) manager_->append_progress(report, receivers);
    for (ReplicaProgress& replica : report.replicas) {
      if (!manager_) replica.is_progressing = !context_.waits.is_waiting(WaitingWork::kEpoch);
      // The leader completes a move only to a serving replica.
      if (aggregates_.delays_move(replica.partition)) replica.state = ReplicaState::kRecovering;
    }
  }

  void register_read_handlers() {
    reader_.emplace(context_, context_.settings, get_shared_replicas());
    // A gateway's DelayMonitor answers for its whole server.
    const ServerDescriptor* own =
        context_.initial_catalog->topology.find_server(context_.server_id);
    if (own == nullptr || !own->is_gateway) serve_delay_probes(context_.messenger, delay_meter_);
    context_.messenger.register_handler<EpochLease>(
        [this](ServerId, EpochLease&& lease) { leases_.handle_lease(lease); });
  }

  void register_log_handlers() {
    Messenger& messenger = context_.messenger;
    messenger.register_handler<EpochDelivery>([this](ServerId, EpochDelivery&& delivery) {
      discovery_.record_delivery();
      if (manager_) manager_->get_follower().handle_delivery(delivery);
    });
    messenger.register_handler<SlicePart>([this](ServerId, SlicePart&& part) {
      if (manager_) manager_->get_follower().handle_part(part);
    });
    messenger.register_handler<DeliveryPending>([this](ServerId, DeliveryPending&& pending) {
      if (manager_) manager_->get_follower().handle_pending(pending);
    });
    messenger.register_handler<SubscriptionRefusal>(
        [this](ServerId, SubscriptionRefusal&& refusal) {
          if (manager_) manager_->get_follower().handle_refusal(refusal);
        });
    messenger.register_handler<IndexPageRequest>(
        [this](ServerId sender, IndexPageRequest&& request) {
          if (const auto page = read_index_page(replica_set_, request))
            context_.messenger.send_message(sender, *page);
        });
    messenger.register_handler<DivergenceNotice>(
        [this](ServerId, DivergenceNotice&& notice) { handle_divergence(notice.reported); });
    messenger.register_handler<DisputeNotice>(
        [this](ServerId, DisputeNotice&& notice) { handle_dispute(notice.reported); });
    messenger.register_connection_loss_handler([this](ServerId peer) {
      if (manager_) manager_->get_follower().handle_connection_loss(peer);
    });
  }

  void register_transfer_handlers() {
    Messenger& messenger = context_.messenger;
    messenger.register_handler<TransferRequest>([this](ServerId sender, TransferRequest&& request) {
      transfer_source_.handle_request(sender, request);
    });
    messenger.register_handler<TransferEnd>(
        [this](ServerId, TransferEnd&& end) { transfer_source_.handle_end(end); });
    messenger.register_handler<TransferBatch>([this](ServerId, TransferBatch&& batch) {
      if (manager_) manager_->handle_batch(batch);
    });
    messenger.register_handler<TransferPending>([this](ServerId, TransferPending&& pending) {
      if (manager_) manager_->handle_pending(pending);
    });
    messenger.register_handler<TransferRefusal>([this](ServerId, TransferRefusal&& refusal) {
      if (manager_) manager_->handle_refusal(refusal);
    });
  }

  void start_following(std::shared_ptr<WriteAheadLog> log, WalPosition end_position) {
    for (const auto& [partition, replica] : replica_set_.get_replicas()) {
      spdlog::info("partition {} restarts at epoch {}, from the checkpoint of epoch {}", partition,
                   replica->get_applied_epoch(), replica->get_checkpoint().position.epoch);
    }
    wal_.emplace(context_, std::move(log), end_position, [this] {
      replica_set_.record_wal_sync(wal_->get_synced_position());
      manager_->get_follower().handle_wal_sync();
      handle_progress();
    });
    loads_.start_service();
    checkpointer_.emplace(context_, replica_set_, *wal_);
    manager_.emplace(SubscriptionDependencies{context_, hosting_, replica_set_, *wal_, *this},
                     loads_);
    manager_->reconcile_replicas();
  }

  ResourceSampler::SampleHandler begin_resource_sample() {
    std::optional<Epoch> measured_epoch;
    std::uint64_t graph_bytes = 0;
    std::uint64_t aggregate_bytes = 0;
    for (const auto& [partition, replica] : replica_set_.get_replicas()) {
      const Epoch epoch = replica->get_durable_epoch();
      measured_epoch = std::min(measured_epoch.value_or(epoch), epoch);
      graph_bytes += replica->lock_partition()->get_graph_used_bytes();
      aggregate_bytes += replica->get_partition().get_cache_bytes();
    }
    graph_reservation_.set_held_bytes(graph_bytes);
    aggregate_reservation_.set_held_bytes(aggregate_bytes);
    const bool is_loading = !recovery_.has_published_replicas();
    return [this, measured_epoch, is_loading](const MemoryUsage& usage) {
      capacity_.update_claim();
      const ResourceHeadroom headroom{compute_memory_headroom(usage, hosting_.get_amplification()),
                                      capacity_.compute_disk_headroom()};
      capacity_.send_report(headroom, is_loading);
      reporter_.record_headroom(
          {replica_set_.divide_headroom(headroom), measured_epoch.value_or(Epoch()), is_loading});
    };
  }

  void run_periodic_tasks() {
    periodic_timer_.start_if_idle(kPeriodicInterval);
    leases_.expire_leases();
    transfer_source_.expire_sessions();
    transfer_source_.handle_memory_shortage();
    replica_set_.destroy_dropped_replicas();
    replica_set_.handle_memory_shortage();
    reporter_.send_statistics();
    if (!manager_) return;
    discovery_.send_request_if_silent();
    manager_->reconcile_replicas();
    loads_.reconcile_load();
    checkpointer_->check_wal_size();
    // Without a replica, no checkpoint would ever release the WAL.
    if (replica_set_.get_replicas().empty() && hosting_.get_hosted_partitions().empty())
      wal_->erase_all_records();
  }

  void handle_divergence(const ReplicaDigest& reported) {
    // The notice may concern the state that this server had before it was rebuilt.
    if (!reporter_.has_reported_digest(reported)) return;
    context_.stop_on_divergence(
        fmt::format("the digest {:016x} of partition {} at epoch {} differs from its peers'",
                    reported.digest, reported.partition, reported.epoch));
  }

  void handle_dispute(const ReplicaDigest& reported) {
    Replica* replica = replica_set_.find_replica(reported.partition);
    if (replica == nullptr || replica->is_disputed() || !reporter_.has_reported_digest(reported))
      return;
    spdlog::error(
        "the replicas of partition {} differ at epoch {}, and no majority agrees; this one answers "
        "no reads until a restart has loaded it from the disk again",
        reported.partition, reported.epoch);
    replica->mark_disputed();
  }

  void handle_catalog(const CatalogPtr& catalog) override {
    loads_.handle_catalog(catalog);
    if (!hosting_.adopt_catalog(*catalog)) return;
    get_shared_replicas().publish_hosted_partitions(hosting_.get_hosted_partitions());
    context_.loop.defer_task([this] {
      if (manager_) manager_->reconcile_replicas();
    });
  }

  void handle_load_commit(const ReplicaPtr& replica, const DeliveredEpoch& epoch) override {
    LoadCommitEpoch commit{epoch.position, epoch.timestamp,
                           std::make_shared<const Catalog>(*epoch.catalog)};
    context_.loop.defer_task(
        [this, replica, commit = std::move(commit)] { manager_->install_load(*replica, commit); });
  }

  void handle_digest_epoch(Replica& replica) override { digests_.handle_digest_epoch(replica); }

  void handle_progress() override {
    if (std::exchange(is_progress_deferred_, true)) return;
    context_.loop.defer_task([this] {
      if (manager_) manager_->get_follower().regroup_subscriptions();
      is_progress_deferred_ = false;
      reporter_.report_changes();
      get_shared_replicas().notify_readers();
    });
  }

  StorageContext context_;
  HostingCatalog hosting_;
  SequencerDiscovery discovery_;
  ReplicaSet replica_set_;
  ProgressReporter reporter_;
  CapacityReporter capacity_{context_, hosting_, replica_set_};
  HubService hubs_{context_, hosting_, replica_set_};
  AggregateBuilder aggregates_{context_, hosting_, replica_set_};
  DigestProducer digests_{context_.loop, replica_set_,
                          [this](const ReplicaDigest& digest) { reporter_.record_digest(digest); }};
  IndexScrubber scrubber_{context_.loop, replica_set_};
  std::optional<StorageReader> reader_;  // For the reads that arrive on the main loop.
  EpochLeases leases_;
  TransferSource transfer_source_;
  LoadService loads_{context_, replica_set_};
  DiskRecovery recovery_;
  // Present once recovery_ has finished.
  std::optional<WalAppender> wal_;
  std::optional<Checkpointer> checkpointer_;
  std::optional<ReplicaManager> manager_;
  ResourceSampler sampler_;
  MemoryReservation graph_reservation_{context_.memory, MemoryConsumer::kGraph};
  MemoryReservation aggregate_reservation_{context_.memory, MemoryConsumer::kAggregates};
  OwnedTimer periodic_timer_;
  DelayMeter delay_meter_{context_.loop};
  bool is_progress_deferred_ = false;
};

StorageServer::StorageServer(const ServerContext& context, const StorageSettings& settings)
    : components_(std::make_unique<Components>(context, settings)) {}

StorageServer::~StorageServer() = default;

Status StorageServer::start() { return components_->start_role(); }

std::vector<ReplicaProgress> StorageServer::list_replica_progress() const {
  return components_->list_replica_progress();
}

bool StorageServer::has_read_log() const { return components_->has_read_log(); }

void StorageServer::collect_waiting_work(MetricSamples& samples) const {
  components_->collect_waiting_work(samples);
}

SharedReplicas& StorageServer::get_shared_replicas() { return components_->get_shared_replicas(); }

void StorageServer::collect_metrics(MetricSamples& samples) const {
  components_->collect_metrics(samples);
}

}  // namespace epochgraph
