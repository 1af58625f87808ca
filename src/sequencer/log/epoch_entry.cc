#include "sequencer/log/epoch_entry.h"

#include "format/convert_fields.h"
#include "format/sequencer_files.h"

namespace epochgraph {

void EpochEntry::encode(ByteWriter& writer, ClusterVersion cluster_version) const {
  format::write_format_version(writer, format::select_replicated_format(cluster_version));
  encode_value(writer, format::convert_fields<format::StoredEpochEntry>(*this));
}

void EpochEntry::decode(ByteReader& reader) {
  format::read_format_version(reader, format::kNewestReplicatedFormat);
  format::StoredEpochEntry stored;
  decode_value(reader, stored);
  *this = format::convert_fields<EpochEntry>(stored);
}

}  // namespace epochgraph
