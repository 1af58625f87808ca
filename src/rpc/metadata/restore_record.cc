#include "rpc/metadata/restore_record.h"

#include <xxhash.h>

#include "base/check.h"
#include "base/codec.h"
#include "model/schema_json.h"

namespace epochgraph {
namespace {

constexpr char kRecordVersion = 1;

}  // namespace

MetadataUpdate make_restore_update(const std::optional<RestoreRecord>& record) {
  MetadataUpdate update{std::string(kRestoreRecordKey)};
  if (record) update.value = kRecordVersion + encode_to_string(*record);
  return update;
}

RestoreRecord decode_restore_record(std::string_view bytes) {
  GRAPH_CHECK(bytes.starts_with(kRecordVersion), "the restore record lacks format version {}",
              int{kRecordVersion});
  Result<RestoreRecord> record = decode_from_string<RestoreRecord>(bytes.substr(1));
  GRAPH_CHECK(record && !record->gaps.empty(), "the restore record of {} bytes is malformed",
              bytes.size());
  return *std::move(record);
}

bool is_restore_stream(std::string_view stream) {
  return stream.starts_with(kRestoreStreamPrefix) && stream.find('/') == std::string_view::npos;
}

std::string make_restore_schema_key(std::string_view stream) {
  return fmt::format("restore/schema/{}", stream);
}

std::string compute_schema_digest(const Schema& schema) {
  const std::string json = format_schema_json(schema);
  const XXH128_hash_t hash = XXH3_128bits(json.data(), json.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

RestoreRecord make_first_release_record(std::string stream) { return {std::move(stream), {{}}}; }

Error make_incomplete_restore_error(const RestoreRecord& record) {
  const Epoch backup_epoch = record.gaps.back().backup_epoch;
  return Error{
      ErrorCode::kUnavailable,
      fmt::format(
          "the restore {} is incomplete; if `epochgraph restore` is not running, run it again",
          backup_epoch == Epoch() ? "that began on release 0.1.0"
                                  : fmt::format("of the backup of epoch {}", backup_epoch)),
      {{kRestoringErrorField, static_cast<std::int64_t>(backup_epoch.value)}}};
}

}  // namespace epochgraph
