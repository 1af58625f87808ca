#include "storage/reads/read_execution.h"

#include <absl/container/inlined_vector.h>

#include "base/codec.h"
#include "model/suppression_lookup.h"

namespace epochgraph::storage {
namespace {

// A larger read has too many rows to be worth repeating for one list.
constexpr std::size_t kMaxWarmingPayloadBytes = 16 << 10;
// A longer text may take longer to compile than its read to finish.
constexpr std::size_t kMaxRestartedTextBytes = 8 << 10;
// After this many slices, an interactive read waits for the turns of a partition's writer.
constexpr std::int64_t kMinContinuedSliceCount = 4;

Result<std::uint64_t> count_suppressed_upserts(const Snapshot& snapshot, std::string_view request) {
  const Result<SuppressionLookup> lookup = decode_from_string<SuppressionLookup>(request);
  RETURN_IF_ERROR(lookup);
  return static_cast<std::uint64_t>(
      std::ranges::count_if(lookup->upserts, [&](const UpsertKeys& keys) {
        return snapshot.is_suppressed(keys.node, lookup->time) ||
               (keys.target && snapshot.is_suppressed(*keys.target, lookup->time));
      }));
}

}  // namespace

ReadStatus check_readable(const Replica& replica, Epoch epoch, bool is_epoch_closed) {
  const ReadableEpochs& readable = replica.get_readable_epochs();
  if (readable.is_disputed) return ReadStatus::kRecovering;
  if (epoch > (is_epoch_closed ? readable.applied_epoch : readable.durable_epoch).load()) {
    return ReadStatus::kNotYetApplied;
  }
  return epoch < readable.oldest_epoch.load() ? ReadStatus::kExpired : ReadStatus::kOk;
}

Status ReadExecution::begin_read(const AcceptedRead& read, ReaderPin pin,
                                 const Snapshot& snapshot) {
  GRAPH_CHECK(!pin_ && !exporter_ && !has_own_plan(),
              "read {} reuses an execution that was not cleared", read.request.request_id);
  read_ = read;
  target_ = {read.request.partition, snapshot.get_epoch(), snapshot.get_timestamp()};
  catalog_ = snapshot.get_catalog();
  has_started_ = is_blocked_ = false;
  slice_count_ = 0;
  cpu_time_ = {};
  if (read.request.kind == ReadKind::kExport) {
    Result<PartitionExporter> exporter =
        PartitionExporter::start_page(snapshot, read.request.payload);
    RETURN_IF_ERROR(exporter);
    exporter_ = std::make_unique<PartitionExporter>(*std::move(exporter));
  } else if (read.request.kind == ReadKind::kSuppressionCount) {
    const Result<std::uint64_t> count = count_suppressed_upserts(snapshot, read.request.payload);
    RETURN_IF_ERROR(count);
    encoded_reply_ = encode_to_string(*count);
  }
  pin_.emplace(std::move(pin));
  return {};
}

void ReadExecution::detach_read() {
  if ((slice_count_ == 0 || get_payload_bytes() <= kMaxWarmingPayloadBytes) &&
      owned_payload_.empty()) {
    owned_payload_ = read_.request.payload;
    read_.request.payload = owned_payload_;
  }
}

bool ReadExecution::can_restart() const {
  return read_.request.kind == ReadKind::kQuery && has_started_ && !owned_payload_.empty() &&
         fragment_->get_query_text().size() <= kMaxRestartedTextBytes;
}

void ReadExecution::restart_with_own_plan() {
  GRAPH_CHECK(can_restart() && !has_own_plan(), "read {} cannot restart", read_.request.request_id);
  owned_payload_ = fragment_->add_query_text(owned_payload_);
  read_.request.payload = owned_payload_;
  discarded_edge_count_ = fragment_->get_edge_count();
  fragment_->clear();
  own_plan_cache_ = std::make_unique<PlanCache>(settings_);
  fragment_.emplace(settings_, *own_plan_cache_, get_provider());
  has_started_ = is_blocked_ = false;
}

std::optional<std::string> ReadExecution::make_warming_payload() const {
  if (!fragment_->requests_warming() || get_payload_bytes() > kMaxWarmingPayloadBytes)
    return std::nullopt;
  return fragment_->add_query_text(read_.request.payload);
}

ReaderPriority ReadExecution::get_latch_priority() const {
  if (slice_count_ >= kMaxShortSliceCount || has_own_plan()) return ReaderPriority::kScan;
  return slice_count_ >= kMinContinuedSliceCount ||
                 read_.request.priority == ReadPriority::kBackground
             ? ReaderPriority::kContinued
             : ReaderPriority::kNormal;
}

bool ReadExecution::run_slice(WorkBudget work_budget) {
  if (read_.request.kind == ReadKind::kSuppressionCount) {
    slice_work_ = 0;  // The read was charged for its payload.
    return true;
  }
  const ReaderPriorityScope priority_scope(get_latch_priority());
  slice_work_ = work_budget;
  if (exporter_) {
    if (!run_export_slice(work_budget)) return false;
    encoded_reply_ = exporter_->encode_page();
    return true;
  }
  if (!has_started_) start_fragment();
  const bool is_complete = fragment_->run(work_budget);
  end_fragment_slice();
  return is_complete;
}

void ReadExecution::end_fragment_slice() {
  slice_work_ = fragment_->get_slice_work();
  is_blocked_ = fragment_->is_blocked();
  if (!is_blocked_) ++slice_count_;
}

bool ReadExecution::run_export_slice(WorkBudget work_budget) {
  const ReadLatchScope latch_scope;
  const Replica& replica = *pin_->get_directory().find_replica(target_.partition);
  is_blocked_ = !replica.get_partition().get_latch().try_hold_shared();
  if (is_blocked_) return false;
  ++slice_count_;
  return exporter_->run_slice(work_budget);
}

void ReadExecution::run_first_slices(std::span<const std::unique_ptr<ReadExecution>> executions,
                                     WorkBudget work_budget) {
  absl::InlinedVector<FragmentExecution*, FragmentExecution::kMaxBatchSize> fragments;
  for (const auto& execution : executions) fragments.push_back(&*execution->fragment_);
  FragmentExecution::run_batch(fragments, work_budget);
  for (const auto& execution : executions) execution->end_fragment_slice();
}

void ReadExecution::clear_read() {
  fragment_->clear();
  exporter_.reset();
  pin_.reset();
  for (std::string* buffer : {&owned_payload_, &encoded_reply_}) {
    if (!buffer->empty()) std::string().swap(*buffer);
  }
}

const Partition* ReadExecution::find_partition(PartitionId id, Epoch epoch) {
  const Replica* replica = pin_->get_directory().find_replica(id);
  const bool is_readable =
      replica != nullptr &&
      check_readable(*replica, epoch, read_.request.is_epoch_closed) == ReadStatus::kOk;
  return is_readable ? &replica->get_partition() : nullptr;
}

}  // namespace epochgraph::storage
