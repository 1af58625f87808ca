#include "gateway/view/restore_state.h"

#include "base/defect.h"
#include "base/text.h"

namespace epochgraph {
namespace {

// These two are 0 if there was none, and absent while it is incomplete.
std::optional<Epoch> find_restore_epoch(const TimelineView& timeline) {
  if (!timeline.get_restore_record()) {
    if (is_restore_stream(timeline.get_only_stream())) return std::nullopt;
    return Epoch();
  }
  return timeline.find_epoch_with_position(kRestoreCompletionStream, 1);
}

std::optional<Epoch> find_load_epoch(const TimelineView& timeline) {
  const std::optional<format::StoredLoad>& load = timeline.get_newest_catalog()->load;
  if (!load) return Epoch();
  if (!load->is_committed() || load->commit_epoch > timeline.get_closed_epoch())
    return std::nullopt;
  return load->commit_epoch;
}

}  // namespace

MetadataCondition make_restore_condition(const TimelineView& timeline) {
  return {std::string(kRestoreRecordKey), timeline.get_restore_record()};
}

std::optional<RestoreRecord> find_restore_record(const TimelineView& timeline) {
  const std::optional<std::string>& bytes = timeline.get_restore_record();
  if (!bytes) return std::nullopt;
  return decode_restore_record(*bytes);
}

std::optional<Epoch> find_first_readable_epoch(const TimelineView& timeline) {
  const std::optional<Epoch> restore_epoch = find_restore_epoch(timeline);
  const std::optional<Epoch> load_epoch = find_load_epoch(timeline);
  if (is_defect_injected(Defect::kReadPartialRestore) && load_epoch > Epoch()) return load_epoch;
  return restore_epoch && load_epoch ? std::max(restore_epoch, load_epoch) : std::nullopt;
}

Status check_no_restore_is_running(const TimelineView& timeline) {
  if (find_restore_epoch(timeline)) return {};
  const std::optional<RestoreRecord> record = find_restore_record(timeline);
  return make_incomplete_restore_error(
      record ? *record : make_first_release_record(timeline.get_only_stream()));
}

Status check_restore_is_complete(const TimelineView& timeline) {
  RETURN_IF_ERROR(check_no_restore_is_running(timeline));
  if (find_load_epoch(timeline)) return {};
  const format::StoredLoad& load = *timeline.get_newest_catalog()->load;
  return Error{
      ErrorCode::kUnavailable,
      fmt::format(
          "the bulk load {} is in progress; {}", quote_text(load.stream),
          load.is_committed()
              ? "the replicas are writing its checkpoints"
              : "if its loader has stopped, run it again, or run `epochgraph import --abort`"),
      {{kLoadingErrorField, static_cast<std::int64_t>(load.begin_epoch.value)}}};
}

Status check_restore_allows_query(const TimelineView& timeline, const QueryOptions& options) {
  const std::optional<Epoch> first_readable_epoch = find_first_readable_epoch(timeline);
  if (!first_readable_epoch) return check_restore_is_complete(timeline);
  const std::optional<Epoch> epoch = options.at_epoch ? options.at_epoch : options.min_epoch;
  if (!epoch || *epoch >= *first_readable_epoch) return {};

  const std::vector<EpochGap> gaps = find_restore_record(timeline).value_or(RestoreRecord()).gaps;
  for (const EpochGap& gap : gaps) {
    if (*epoch <= gap.backup_epoch || *epoch >= gap.first_epoch) continue;
    const std::string cause =
        gap.backup_epoch == Epoch()
            ? "may have been lost in a restore whose record no sequencer has kept"
            : fmt::format(
                  "was lost in the restore of the backup of epoch {}, which lacks its writes",
                  gap.backup_epoch);
    return make_error(ErrorCode::kSnapshotExpired, "epoch {} {}; continue without this {}", *epoch,
                      cause, options.at_epoch ? "at_epoch" : "min_epoch or bookmark");
  }
  if (!options.at_epoch) return {};
  const std::string cause =
      gaps.empty() ? "the bulk load"
                   : fmt::format("the restore of the backup of epoch {}", gaps.back().backup_epoch);
  // This cluster's own epoch of that number is empty or partly loaded, or is below the horizon.
  return make_error(ErrorCode::kSnapshotExpired,
                    "epoch {} is not retained since {}; the next readable epoch is {}", *epoch,
                    cause, std::max(*first_readable_epoch, timeline.get_horizon()));
}

Status check_restore_allows_ingestion(const TimelineView& timeline, std::string_view stream) {
  RETURN_IF_ERROR(check_stream_is_unreserved(stream));
  return check_restore_is_complete(timeline);
}

Status check_stream_is_unreserved(std::string_view stream) {
  if (stream == kRequestStream) {
    return make_error(ErrorCode::kInvalidRequest,
                      "the stream {} is reserved for the events of POST /v1/queries", stream);
  }
  if (!stream.starts_with(kRestoreStreamPrefix)) return {};
  return make_error(ErrorCode::kInvalidRequest,
                    "the stream name prefix {} is reserved for restores", kRestoreStreamPrefix);
}

}  // namespace epochgraph
