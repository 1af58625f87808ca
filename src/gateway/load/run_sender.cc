#include "gateway/load/run_sender.h"

#include <algorithm>

#include "graph/bulk/bulk_build.h"
#include "model/loaded_catalog.h"
#include "model/slicer.h"
#include "resources/memory_budget.h"
#include "rpc/metadata/restore_record.h"

namespace epochgraph {
namespace {

constexpr Duration kRetryInterval = 50ms;
constexpr Duration kMinReceiptTimeout = 3s;
constexpr Duration kMaxMinorityWait = 5s;
constexpr std::size_t kMaxQueuedBytes = std::size_t{32} << 20;
// Typical of a split and its messages. With less memory, a run is refused before that work.
constexpr std::uint64_t kMemoryBytesPerRunByte = 6;
// Both halves of each edge.
constexpr std::uint64_t kPartBytesPerRunByte = 2;
// For the small allocations beside a reserved one, which may map new regions.
constexpr std::uint64_t kReservationMarginBytes = std::uint64_t{4} << 20;

Error make_memory_error(const Error& budget_error) {
  return make_error(ErrorCode::kThrottled, "this gateway is {}", budget_error.message);
}

BuildMemory make_split_memory(MemoryBudget& budget, MemoryPriority priority) {
  return {[&budget, priority](std::uint64_t byte_count) -> Result<BuildMemory::Reservation> {
    // The allocator's size classes are up to a quarter apart.
    Result<MemoryReservation> reservation =
        budget.reserve_bytes(priority, MemoryConsumer::kBulkLoads,
                             byte_count + byte_count / 4 + kReservationMarginBytes);
    if (!reservation) return make_memory_error(reservation.get_error());
    return BuildMemory::Reservation(std::make_shared<MemoryReservation>(*std::move(reservation)));
  }};
}

}  // namespace

struct RunSender::EncodedRun {
  struct Part {
    format::RunPartHeader header;
    std::string bytes;
  };

  void add_part(const format::StoredRun& run, RunPart split_part, const BuildMemory& memory) {
    Part& part = parts.emplace_back(Part{{run}});
    std::size_t byte_count = 0;
    for (const std::string& piece : split_part.buckets)
      byte_count += piece.size() + sizeof(std::uint32_t);
    const BuildMemory::Reservation reservation = memory.reserve_bytes(byte_count);
    part.bytes.reserve(byte_count);
    for (const std::string& piece : split_part.buckets)
      append_run_piece(piece, part.header, part.bytes);
  }

  std::vector<Part> parts;  // Indexed by PartitionId; the last is the replicated one.
  std::vector<std::pair<ReplicatedProperty, std::uint64_t>> index_bytes;
};

void RunSender::register_handlers() {
  context_.messenger.register_handler<RunReceipt>(
      [this](ServerId server, RunReceipt&& receipt) { handle_receipt(server, receipt); });
  context_.messenger.register_connection_loss_handler([this](ServerId server) {
    for (auto& [id, run] : runs_) {
      const auto target = run.targets.find(server);
      if (target == run.targets.end()) continue;
      record_failure(server, target->second, make_error(ErrorCode::kUnavailable, "no connection"));
    }
  });
}

Status RunSender::encode_run(const LoadRun& run, const Catalog& catalog, const BuildMemory& memory,
                             EncodedRun& encoded) {
  if (compute_run_checksum(run.number, run.records) != run.checksum)
    return make_error(ErrorCode::kInvalidRequest, "run {} does not match its checksum", run.number);
  // A storage node of 0.3.0 would take them for a malformed run.
  std::span<const EdgeTypeId> unique_edge_types;
  if (run.unique_edge_types.value && catalog.cluster_version >= kFifthClusterVersion)
    unique_edge_types = *run.unique_edge_types.value;
  Result<SplitRun> split =
      split_run(run.records, catalog,
                is_restore_stream(run.stream) ? RunOrigin::kBackup : RunOrigin::kNewEvents,
                unique_edge_types, memory);
  if (!split) {
    return make_error(split.get_error().code, "run {}: {}", run.number, split.get_error().message);
  }
  const format::StoredRun summary{run.number, run.checksum, split->row_count};
  RETURN_IF_ERROR(catch_error([&] {
    for (RunPart& part : split->partitions) encoded.add_part(summary, std::move(part), memory);
    encoded.add_part(summary, std::move(split->replicated), memory);
  }));
  encoded.index_bytes = std::move(split->index_bytes);
  std::erase_if(encoded.index_bytes, [](const auto& entry) { return entry.second == 0; });
  return {};
}

Result<MemoryReservation> RunSender::reserve_run_memory(MemoryPriority priority,
                                                        std::size_t byte_count) const {
  if (std::cmp_greater_equal(pending_bytes_, settings_.max_ingest_bytes)) {
    return make_error(ErrorCode::kThrottled,
                      "the pending runs of this gateway exceed max_ingest_bytes ({})",
                      settings_.max_ingest_bytes);
  }
  MemoryReservation reservation(context_.memory, MemoryConsumer::kBulkLoads);
  if (const Status status =
          reservation.reserve_bytes(priority, kMemoryBytesPerRunByte * byte_count);
      !status) {
    return make_memory_error(status.get_error());
  }
  // The split and the delivery reserve their counted sizes, except those of small parts.
  reservation.release_promised_bytes();
  if (const Status status = reservation.reserve_bytes(priority, kPartBytesPerRunByte * byte_count);
      !status)
    return make_memory_error(status.get_error());
  reservation.set_held_bytes(byte_count);
  return reservation;
}

CatalogPtr RunSender::get_loaded_catalog(const CatalogPtr& catalog) {
  if (!catalog->load->replacement) return catalog;
  if (loaded_catalog_ == nullptr || loaded_catalog_->version != catalog->version)
    loaded_catalog_ = std::make_shared<const Catalog>(make_loaded_catalog(*catalog));
  return loaded_catalog_;
}

void RunSender::send_run(LoadRun run, std::unique_ptr<std::string> body, const CatalogPtr& catalog,
                         MonotonicTime deadline, StatusCallback callback) {
  // Further runs only add speed, so they leave a storage role in this process its reserve.
  const MemoryPriority priority =
      runs_.empty() ? MemoryPriority::kRequest : MemoryPriority::kMaintenance;
  Result<MemoryReservation> reservation = reserve_run_memory(priority, body->size());
  if (!reservation) return callback(reservation.get_error());
  const std::uint64_t id = context_.loop.generate_random();
  pending_bytes_ += body->size();
  runs_[id] = {std::move(run), std::move(body),     get_loaded_catalog(catalog),
               deadline,       std::move(callback), *std::move(reservation),
               priority};
  start_split(id);
}

void RunSender::start_split(std::uint64_t id) {
  PendingRun& run = runs_.at(id);
  const auto encoded = std::make_shared<EncodedRun>();
  const auto status = std::make_shared<Status>();
  run.encoded = encoded;
  context_.loop.run_on_worker(
      WorkerQueue::kLargeInput,
      [input = run.input, body = run.body, catalog = run.catalog, encoded, status,
       memory = make_split_memory(context_.memory, run.priority)] {
        *status = encode_run(input, *catalog, memory, *encoded);
      },
      [this, id, status] { *status ? announce_run(id) : finish_run(id, *status); });
}

void RunSender::announce_run(std::uint64_t id) {
  PendingRun& run = runs_.at(id);
  if (run.encoded->index_bytes.empty()) return start_delivery(id);
  submit_change_(
      {run.catalog->load->begin_epoch, AnnounceLoadRun{run.input.number, run.encoded->index_bytes}},
      run.deadline, [this, id, &run](Status status) {
        if (status) status = check_load_is_current(run);
        if (!status) return finish_run(id, std::move(status));
        const CatalogPtr catalog = get_loaded_catalog(view_.get_timeline().get_newest_catalog());
        if (catalog->replicated_properties == run.catalog->replicated_properties)
          return start_delivery(id);
        run.catalog = catalog;
        start_split(id);
      });
}

Status RunSender::check_load_is_current(const PendingRun& run) const {
  const std::optional<format::StoredLoad>& load = view_.get_timeline().get_newest_catalog()->load;
  if (load && load->begin_epoch == run.catalog->load->begin_epoch) return {};
  return make_error(ErrorCode::kInvalidRequest, "the bulk load was aborted");
}

void RunSender::start_delivery(std::uint64_t id) {
  PendingRun& run = runs_.at(id);
  run.input.records = {};
  run.body.reset();
  run.reservation.release_promised_bytes();
  for (PartitionId partition; partition.value < run.catalog->get_partition_count(); ++partition) {
    for (const ServerId server : run.catalog->topology.partitions[partition.value].replicas)
      run.targets[server].partitions.push_back(partition);
  }
  advance_run(id);
  start_timer();
}

void RunSender::send_parts(std::uint64_t id, const PendingRun& run, ServerId server,
                           Target& target) {
  // An unanswered copy may still be in the queue.
  const bool is_unanswered = target.timeout != Duration() && target.status;
  const std::size_t queued_bytes = context_.messenger.get_network().get_queued_bytes(server);
  if (queued_bytes > (is_unanswered ? kMaxQueuedBytes / 512 : kMaxQueuedBytes)) return;
  const std::vector<EncodedRun::Part>& parts = run.encoded->parts;
  RunDelivery delivery{id, run.catalog->load->begin_epoch};
  delivery.parts.push_back({kReplicatedSliceId, parts.back().header, parts.back().bytes});
  for (const PartitionId partition : target.partitions)
    delivery.parts.push_back(
        {partition, parts[partition.value].header, parts[partition.value].bytes});
  std::uint64_t byte_count = 0;
  for (const DeliveredRunPart& part : delivery.parts)
    byte_count += part.bytes.size() + part.header.piece_sizes.size() * sizeof(std::uint32_t);
  // The buffer of the message, or that of the connection, may double.
  const Result<BuildMemory::Reservation> reservation = catch_error([&] {
    return make_split_memory(context_.memory, MemoryPriority::kRequest)
        .reserve_bytes(2 * byte_count);
  });
  if (!reservation) {
    target.status = reservation.get_error();
    return;
  }
  context_.messenger.send_message(server, delivery);
  target.timeout = is_unanswered ? 2 * target.timeout : kMinReceiptTimeout;
  target.send_time = context_.loop.get_time() + target.timeout;
  target.status = {};
}

std::optional<Status> RunSender::find_outcome(PendingRun& run) {
  const MonotonicTime now = context_.loop.get_time();
  if (Status status = check_load_is_current(run); !status) return status;

  std::optional<Error> missing_majority;
  for (PartitionId partition; partition.value < run.catalog->get_partition_count(); ++partition) {
    const std::vector<ServerId>& replicas =
        run.catalog->topology.partitions[partition.value].replicas;
    const std::size_t max_missing_count = (replicas.size() - 1) / 2;
    std::size_t missing_count = 0;
    std::size_t refusal_count = 0;
    for (const ServerId server : replicas) {
      const auto target = run.targets.find(server);
      if (target == run.targets.end()) continue;
      const Status& status = target->second.status;
      if (!status && !is_retryable(status.get_error().code) && ++refusal_count > max_missing_count)
        return status;
      if (++missing_count <= max_missing_count || missing_majority) continue;
      missing_majority = make_error(ErrorCode::kUnavailable,
                                    "no majority of partition {} has stored the run; {}", partition,
                                    status ? view_.get_server_name(server) + " has not answered"
                                           : status.get_error().message);
    }
  }
  if (missing_majority)
    return now < run.deadline ? std::nullopt : std::optional<Status>(*missing_majority);

  run.majority_time = run.majority_time.value_or(now);
  for (const auto& [server, target] : run.targets) {
    if (now >= std::min(*run.majority_time + kMaxMinorityWait, run.deadline))
      suspected_servers_.insert(server);
    if (!suspected_servers_.contains(server)) return std::nullopt;
  }
  return Status();
}

void RunSender::advance_run(std::uint64_t id) {
  PendingRun& run = runs_.at(id);
  for (auto& [server, target] : run.targets) {
    if (context_.loop.get_time() >= target.send_time) send_parts(id, run, server, target);
  }
  if (std::optional<Status> outcome = find_outcome(run)) finish_run(id, *std::move(outcome));
}

void RunSender::finish_run(std::uint64_t id, Status status) {
  PendingRun run = std::move(runs_.extract(id).mapped());
  pending_bytes_ -= run.reservation.get_held_bytes();
  run.callback(std::move(status));
}

void RunSender::start_timer() {
  if (runs_.empty() || std::exchange(is_timer_running_, true)) return;
  context_.loop.start_timer(kRetryInterval, [this] {
    is_timer_running_ = false;
    std::vector<std::uint64_t> ids;
    for (const auto& [id, run] : runs_) {
      if (!run.body) ids.push_back(id);
    }
    for (const std::uint64_t id : ids) advance_run(id);
    start_timer();
  });
}

void RunSender::record_failure(ServerId server, Target& target, const Error& error) {
  target.status = make_error(error.code, "{}: {}", view_.get_server_name(server), error.message);
  target.send_time = context_.loop.get_time() + kRetryInterval * ++target.failure_count;
  // A server learns of a new load a little later than the gateway.
  if (target.failure_count > 1) suspected_servers_.insert(server);
}

void RunSender::handle_receipt(ServerId server, const RunReceipt& receipt) {
  if (!receipt.error) suspected_servers_.erase(server);
  const auto run = runs_.find(receipt.request_id);
  if (run == runs_.end() || !run->second.targets.contains(server)) return;
  if (receipt.error) {
    record_failure(server, run->second.targets.at(server), *receipt.error);
  } else {
    run->second.targets.erase(server);
  }
  if (std::optional<Status> outcome = find_outcome(run->second))
    finish_run(receipt.request_id, *std::move(outcome));
}

}  // namespace epochgraph
