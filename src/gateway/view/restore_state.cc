#include "gateway/view/restore_state.h"

namespace epochgraph {

MetadataCondition make_restore_condition(const EpochTimeline& timeline) {
  return {std::string(kRestoreRecordKey),
          std::optional<std::string>(timeline.get_metadata().find_value(kRestoreRecordKey))};
}

std::optional<RestoreRecord> find_restore_record(const EpochTimeline& timeline) {
  const std::optional<std::string_view> bytes =
      timeline.get_metadata().find_value(kRestoreRecordKey);
  if (!bytes) return std::nullopt;
  return decode_restore_record(*bytes);
}

std::optional<Epoch> find_first_readable_epoch(const EpochTimeline& timeline) {
  if (!timeline.get_metadata().find_value(kRestoreRecordKey)) {
    if (is_restore_stream(timeline.get_only_stream())) return std::nullopt;
    return Epoch();
  }
  return timeline.find_epoch_with_position(kRestoreCompletionStream, 1);
}

Status check_restore_is_complete(const EpochTimeline& timeline) {
  if (find_first_readable_epoch(timeline)) return {};
  const std::optional<RestoreRecord> record = find_restore_record(timeline);
  return make_incomplete_restore_error(
      record ? *record : make_first_release_record(timeline.get_only_stream()));
}

Status check_restore_allows_query(const EpochTimeline& timeline, const QueryOptions& options) {
  const std::optional<Epoch> first_readable_epoch = find_first_readable_epoch(timeline);
  if (!first_readable_epoch) return check_restore_is_complete(timeline);
  const std::optional<Epoch> epoch = options.at_epoch ? options.at_epoch : options.min_epoch;
  if (!epoch || *epoch >= *first_readable_epoch) return {};

  const std::vector<EpochGap> gaps = find_restore_record(timeline)->gaps;
  for (const EpochGap& gap : gaps) {
    if (*epoch <= gap.backup_epoch || *epoch >= gap.first_epoch) continue;
    return make_error(ErrorCode::kSnapshotExpired,
                      "epoch {} was lost in the restore of the backup of epoch {}, which lacks its "
                      "writes; continue without this {}",
                      *epoch, gap.backup_epoch,
                      options.at_epoch ? "at_epoch" : "min_epoch or bookmark");
  }
  if (!options.at_epoch) return {};
  // This cluster's own epoch of that number is empty or partly loaded, or is below the horizon.
  return make_error(ErrorCode::kSnapshotExpired,
                    "epoch {} is not retained since the restore of the backup of epoch {}; the "
                    "next readable epoch is {}",
                    *epoch, gaps.back().backup_epoch,
                    std::max(*first_readable_epoch, timeline.get_horizon()));
}

Status check_restore_allows_ingestion(const EpochTimeline& timeline, std::string_view stream) {
  if (!stream.starts_with(kRestoreStreamPrefix)) return check_restore_is_complete(timeline);
  return make_error(ErrorCode::kInvalidRequest,
                    "the stream name prefix {} is reserved for restores", kRestoreStreamPrefix);
}

}  // namespace epochgraph
