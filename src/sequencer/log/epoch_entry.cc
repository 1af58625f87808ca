#include "sequencer/log/epoch_entry.h"

#include "format/convert_fields.h"
#include "format/sequencer_files.h"

namespace epochgraph {

using format::convert_fields;

void EpochEntry::encode(ByteWriter& writer, ClusterVersion cluster_version) const {
  const format::FormatVersion version = format::select_replicated_format(cluster_version);
  format::write_format_version(writer, version);
  encode_value(writer, format::StoredEpochEntry{
                           epoch, timestamp, closed_epoch, horizon,
                           convert_fields<std::optional<format::StoredCatalog>>(catalog),
                           convert_fields<std::vector<format::StoredMetadataUpdate>>(metadata),
                           convert_fields<std::vector<format::StoredBatch>>(batches)});
  if (version >= kFourthClusterVersion)
    encode_value(writer, convert_fields<format::StoredSurcharge>(surcharge));
  const bool has_wall_time_requests =
      !wall_time_requests.group.ids.empty() || wall_time_requests.forgotten_position != 0;
  GRAPH_CHECK(!has_wall_time_requests || version >= kFifthClusterVersion,
              "epoch {} has requests by wall time, but the format version {}", epoch, version);
  if (!request_group.ids.empty() || has_wall_time_requests) encode_value(writer, request_group);
  if (has_wall_time_requests) encode_value(writer, wall_time_requests);
}

void EpochEntry::decode(ByteReader& reader) {
  const format::FormatVersion version =
      format::read_format_version(reader, format::kNewestReplicatedFormat);
  format::StoredEpochEntry stored;
  decode_value(reader, stored);
  format::StoredSurcharge stored_surcharge;
  if (version >= kFourthClusterVersion) decode_value(reader, stored_surcharge);
  *this = {stored.epoch,
           stored.timestamp_ms,
           stored.closed_epoch,
           stored.horizon,
           convert_fields<std::optional<Catalog>>(stored.catalog),
           convert_fields<std::vector<MetadataUpdate>>(stored.metadata),
           convert_fields<std::vector<LoggedBatch>>(stored.batches),
           convert_fields<Surcharge>(stored_surcharge)};
  if (version >= kFourthClusterVersion && !reader.is_at_end()) decode_value(reader, request_group);
  if (version >= kFifthClusterVersion && !reader.is_at_end())
    decode_value(reader, wall_time_requests);
}

}  // namespace epochgraph
