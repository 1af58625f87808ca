#include "storage/log/logged_epoch.h"

#include "format/convert_fields.h"
#include "format/storage_files.h"
#include "format/versioned_value.h"

namespace epochgraph::storage {
namespace {

using VersionedRecord = format::VersionedValue<format::StoredWalRecord, 1>;

// Enough for the other fields of a record without a catalog.
constexpr std::size_t kHeaderBytes = 64;
constexpr std::size_t kBytesPerPartition = 12;

}  // namespace

std::string encode_logged_epoch(const LoggedEpoch& record) {
  std::size_t size = kHeaderBytes + kBytesPerPartition * record.partitions.size();
  for (const PartitionSlice& slice : record.epoch.slices) size += slice.records.size();
  std::string bytes;
  bytes.reserve(size);
  ByteWriter writer(bytes);
  encode_value(writer, VersionedRecord{format::convert_fields<format::StoredWalRecord>(record)});
  return bytes;
}

Result<PendingEpoch> decode_logged_epoch(std::string bytes, WalPosition wal_position) {
  auto owned_bytes = std::make_unique<std::string>(std::move(bytes));
  const Result<VersionedRecord> record = decode_from_string<VersionedRecord>(*owned_bytes);
  RETURN_IF_ERROR(record);
  return PendingEpoch{std::move(owned_bytes), format::convert_fields<LoggedEpoch>(record->value),
                      wal_position};
}

}  // namespace epochgraph::storage
