#include "storage/load/load_service.h"

#include <algorithm>

namespace epochgraph::storage {

void LoadService::register_handlers() {
  Messenger& messenger = context_.messenger;
  messenger.register_handler<RunDelivery>([this](ServerId sender, RunDelivery&& delivery) {
    if (ServerLoad* load = find_load(delivery.begin_epoch))
      return load->handle_delivery(sender, delivery);
    context_.messenger.send_message(
        sender, RunReceipt{delivery.request_id,
                           make_error(ErrorCode::kUnavailable, "the load of epoch {} is unknown",
                                      delivery.begin_epoch)});
  });
  messenger.register_handler<LoadReportRequest>(
      [this](ServerId sender, LoadReportRequest&& request) {
        const ServerLoad* load = find_load(request.begin_epoch);
        context_.messenger.send_message(
            sender, load != nullptr ? load->make_report(request) : LoadReport{request.request_id});
      });
  messenger.register_handler<RunRepairRequest>([this](ServerId sender, RunRepairRequest&& request) {
    if (ServerLoad* load = find_load(request.begin_epoch))
      load->handle_repair_request(sender, std::move(request));
  });
  messenger.register_handler<RunRepairReply>([this](ServerId, RunRepairReply&& reply) {
    if (load_) load_->handle_repair_reply(reply);
  });
}

ServerLoad* LoadService::find_load(Epoch begin_epoch) {
  return load_ && load_->get_begin_epoch() == begin_epoch ? &*load_ : nullptr;
}

void LoadService::start_service() {
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    const CatalogPtr catalog = replica->lock_partition()->get_latest_snapshot().get_catalog();
    handle_catalog(catalog);
  }
  is_started_ = true;
  reconcile_load();
}

void LoadService::handle_catalog(const CatalogPtr& catalog) {
  if (catalog->version <= catalog_->version) return;
  catalog_ = catalog;
  reconcile_load();
}

bool LoadService::needs_load(PartitionId partition) const {
  const std::vector<ServerId>& servers = catalog_->topology.partitions[partition.value].replicas;
  const Replica* replica = replica_set_.find_replica(partition);
  const format::StoredLoad& load = *catalog_->load;
  return std::ranges::count(servers, context_.server_id) > 0 &&
         (!load.is_committed() || replica == nullptr ||
          replica->get_applied_epoch() < load.commit_epoch);
}

void LoadService::reconcile_load() {
  if (!is_started_) return;
  if (load_) {
    const bool is_current = catalog_->load && find_load(catalog_->load->begin_epoch) != nullptr;
    for (const PartitionId partition : load_->list_partitions()) {
      if (!is_current || !needs_load(partition)) load_->remove_partition(partition);
    }
    if (load_->list_partitions().empty()) {
      load_.reset();
      may_have_obsolete_files_ = true;
    }
  }
  if (catalog_->load && catalog_->load->begin_epoch != last_begin_epoch_) open_load();
  if (std::exchange(may_have_obsolete_files_, false)) remove_obsolete_files();
  if (!load_) return;
  load_->set_catalog(catalog_);
  load_->advance_load();
}

void LoadService::open_load() {
  last_begin_epoch_ = catalog_->load->begin_epoch;
  std::vector<PartitionId> partitions =
      catalog_->topology.get_hosted_partitions(context_.server_id);
  std::erase_if(partitions, [this](PartitionId partition) { return !needs_load(partition); });
  if (!partitions.empty()) load_.emplace(context_, catalog_, partitions);
}

void LoadService::remove_obsolete_files() {
  run_for_result(
      context_.loop, WorkerQueue::kBulk,
      [&file_system = context_.file_system, directory = context_.directory,
       max_epoch = catalog_->version,
       kept_paths = load_ ? load_->list_run_paths() : std::vector<std::string>()] {
        return remove_run_files(file_system, directory, max_epoch, kept_paths);
      },
      [this](const Result<bool>& has_newer_files) {
        if (!has_newer_files || *has_newer_files) may_have_obsolete_files_ = true;
      });
}

void LoadService::install_partition(PartitionId partition, const LoadCommitEpoch& commit,
                                    InstallCallback callback) {
  // A checkpoint of the empty replica may be queued, and would remove that of the commit epoch.
  context_.loop.run_on_worker(
      WorkerQueue::kBulk, [] {},
      [this, partition, commit, callback = std::move(callback)]() mutable {
        ServerLoad* load = find_load(commit.catalog->load->begin_epoch);
        if (load == nullptr || !load->has_partition(partition)) return callback(nullptr);
        load->install_partition(partition, commit, std::move(callback));
      });
}

}  // namespace epochgraph::storage
