#include "kafka/client/gap_verifier.h"

#include <absl/strings/numbers.h>

#include "io/thread_runtime.h"

namespace epochgraph {
namespace {

constexpr Duration kCleanupPolicyLifetime = 5s;
constexpr Duration kPollTimeout = 100ms;
constexpr Duration kRecordTimeout = 60s;
constexpr std::int64_t kPrefetchedRecordCount = 1000;
// Up to this many offsets in all partitions together, reading on is faster than new fetches.
constexpr std::int64_t kMaxReadAheadCount = 100'000;
// Unless the topic is compacted, the rest of a larger aborted transaction is not fetched twice.
constexpr std::size_t kMaxScannedBytes = std::size_t{8} << 20;
constexpr std::int64_t kDefaultTombstoneRetentionMs = 24h / 1ms;

}  // namespace

void add_record_scan_properties(ClientProperties& properties) {
  properties["queued.min.messages"] = std::to_string(kPrefetchedRecordCount);
  properties["consume.callback.max.messages"] = "1";
}

GapVerifier::GapVerifier(const KafkaClientFactory& create_client, SourceDefinition definition,
                         absl::AnyInvocable<bool()> is_stopped)
    : create_client_(create_client),
      definition_(std::move(definition)),
      is_stopped_(std::move(is_stopped)) {
  add_record_scan_properties(definition_.properties);
}

Status GapVerifier::connect_client() {
  client_.reset();
  next_offsets_.clear();
  auto client = create_client_(definition_, IsolationLevel::kReadUncommitted, kKafkaRequestTimeout);
  RETURN_IF_ERROR(client);
  client_ = *std::move(client);
  client_->trust_in_sync_sets();
  client_->skip_leaderless_partitions();  // A scan of such a partition times out.
  RETURN_IF_ERROR(client_->confirm_leaders());
  return {};
}

std::int64_t GapVerifier::count_unscanned_offsets(std::size_t partition,
                                                  std::int64_t end_offset) const {
  const auto next_offset = next_offsets_.find(partition);
  return next_offset == next_offsets_.end()
             ? 0
             : std::max<std::int64_t>(end_offset - next_offset->second, 0);
}

Status GapVerifier::prepare_scans(
    std::size_t gap_partition, std::int64_t gap_offset,
    absl::FunctionRef<std::map<std::size_t, std::int64_t>()> list_next_offsets) {
  const bool is_connected = client_ && !client_->is_disconnected();
  if (is_connected && count_unscanned_offsets(gap_partition, gap_offset) < kPrefetchedRecordCount)
    return {};
  std::map<std::size_t, std::int64_t> first_offsets = list_next_offsets();
  std::int64_t unscanned_count = 0;
  for (const auto& [partition, offset] : first_offsets)
    unscanned_count += count_unscanned_offsets(partition, offset);
  if (is_connected && unscanned_count <= kMaxReadAheadCount) return {};
  // The gap gets a scan of its own, whose verdict is final.
  first_offsets.erase(gap_partition);
  RETURN_IF_ERROR(connect_client());
  for (const auto& [partition, offset] : first_offsets)
    RETURN_IF_ERROR(client_->restart_record_scan(partition, offset));
  next_offsets_ = std::move(first_offsets);
  return {};
}

Result<GapVerifier::GapScan> GapVerifier::restart_scan(std::int64_t first_offset,
                                                       const TopicEntry& next_entry) {
  RETURN_IF_ERROR(client_->restart_record_scan(next_entry.partition, first_offset));
  next_offsets_[next_entry.partition] = first_offset;
  return scan_gap(first_offset, next_entry);
}

Status GapVerifier::verify_gap(std::int64_t first_offset, const TopicEntry& next_entry) {
  GRAPH_CHECK(client_ != nullptr, "the gap at offset {} has no prepared scans", first_offset);
  client_->poll_events();
  RETURN_IF_ERROR(update_cleanup_policy());
  const std::size_t partition = next_entry.partition;
  if (const auto next_offset = next_offsets_.find(partition);
      next_offset != next_offsets_.end() && next_offset->second <= first_offset) {
    // A prefetched message may be a committed one that was compacted before the session's fetch.
    const Result<GapScan> scan = scan_gap(first_offset, next_entry);
    if (scan && !scan->missing_offset && !(scan->has_messages && may_be_compacted())) return {};
  }
  const bool was_scanned = next_offsets_.contains(partition);
  Result<GapScan> scan = restart_scan(first_offset, next_entry);
  // A marker shows only as a change of librdkafka's position, which an earlier scan may have left
  // just behind that marker. So only a partition's first scan proves that a record is missing.
  if (scan && scan->missing_offset && was_scanned) {
    RETURN_IF_ERROR(connect_client());
    scan = restart_scan(first_offset, next_entry);
  }
  RETURN_IF_ERROR(scan);
  if (!scan->missing_offset) return {};
  return make_error(
      kHaltCode,
      "offset {} of partition {} has no record, so compaction has removed its events or the log "
      "is corrupt{}. If each message fully replaces the earlier ones of its key, list the "
      "properties of the upserts in \"allow_compaction\"",
      *scan->missing_offset, partition,
      cleanup_policy_.value_or("").empty() ? ""
                                           : "; the topic's cleanup.policy is " + *cleanup_policy_);
}

Result<GapVerifier::GapScan> GapVerifier::scan_gap(std::int64_t first_offset,
                                                   const TopicEntry& next_entry) {
  const bool ends_at_message = next_entry.kind == TopicEntry::Kind::kMessage;
  const std::int64_t end_offset = next_entry.get_offset();
  std::int64_t& next_offset = next_offsets_[next_entry.partition];
  GapScan scan;
  std::size_t byte_count = 0;
  // A batch's checksum does not cover its offset. If that was corrupted on the network, the gap has
  // committed messages, and another message follows it.
  while (next_offset < end_offset + (scan.has_messages && ends_at_message ? 1 : 0)) {
    const Result<LogRecord> record = wait_for_record(next_entry.partition);
    RETURN_IF_ERROR(record);
    const std::int64_t expected_offset = std::max(next_offset, first_offset);
    if (record->offset > expected_offset) return GapScan{expected_offset};
    if (record->kind == LogRecord::Kind::kEndOfPartition) continue;
    next_offset = record->offset + 1;
    if (record->offset == end_offset && record->fingerprint != next_entry.anchor.fingerprint) {
      return make_error(ErrorCode::kUnavailable,
                        "two reads of offset {} of partition {} returned different records",
                        end_offset, next_entry.partition);
    }
    if (record->offset < first_offset || record->kind != LogRecord::Kind::kMessage) continue;
    scan.has_messages = true;
    byte_count += record->value_size;
    if (byte_count > kMaxScannedBytes && !may_be_compacted()) break;
  }
  return scan;
}

Result<LogRecord> GapVerifier::wait_for_record(std::size_t partition) {
  const auto deadline = get_thread_runtime().get_time() + kRecordTimeout;
  while (!is_stopped_() && !client_->is_disconnected() &&
         get_thread_runtime().get_time() < deadline) {
    const Result<std::optional<LogRecord>> record = client_->poll_record(partition, kPollTimeout);
    RETURN_IF_ERROR(record);
    if (*record) return **record;
  }
  return make_error(ErrorCode::kUnavailable,
                    "cannot read the transaction markers of partition {}: {}", partition,
                    client_->is_disconnected() ? "no broker is connected" : "timed out");
}

Status GapVerifier::update_cleanup_policy() {
  const auto now = get_thread_runtime().get_time();
  if (now < cleanup_policy_expiry_) return {};
  Result<TopicSettings> settings = client_->fetch_topic_settings();
  if (!settings && settings.get_error().code != ErrorCode::kForbidden) return settings.get_error();
  cleanup_policy_ = settings ? std::optional((*settings)["cleanup.policy"]) : std::nullopt;
  if (!settings || !absl::SimpleAtoi((*settings)["delete.retention.ms"], &tombstone_retention_ms_))
    tombstone_retention_ms_ = kDefaultTombstoneRetentionMs;
  cleanup_policy_expiry_ = now + kCleanupPolicyLifetime;
  client_->refresh_leaders();
  return {};
}

bool GapVerifier::may_be_compacted() const {
  return !cleanup_policy_ || cleanup_policy_->find("compact") != std::string::npos;
}

}  // namespace epochgraph
