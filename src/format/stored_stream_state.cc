#include "format/stored_stream_state.h"

#include <algorithm>

#include "base/codec.h"

namespace epochgraph::format {
namespace {

void write_hashes(ByteWriter& writer, const std::vector<std::uint32_t>& hashes) {
  writer.write_varint(hashes.size());
  writer.write_raw(
      {reinterpret_cast<const char*>(hashes.data()), hashes.size() * sizeof(std::uint32_t)});
}

std::vector<std::uint32_t> read_hashes(ByteReader& reader, std::uint64_t max_count) {
  const std::uint64_t count = reader.read_varint();
  if (count > std::min(max_count, reader.get_remaining().size())) reader.mark_failed();
  const std::string_view bytes = reader.read_raw(count * sizeof(std::uint32_t));
  std::vector<std::uint32_t> hashes(bytes.size() / sizeof(std::uint32_t));
  std::ranges::copy(bytes, reinterpret_cast<char*>(hashes.data()));
  return hashes;
}

}  // namespace

void StoredStreamState::encode(ByteWriter& writer) const {
  FormatVersion version = block_checksums.empty() ? 2 : 3;
  if (sum || !encoding_changes.empty()) version = 4;
  write_format_version(writer, version);
  encode_values(writer, position, first_hash);
  write_hashes(writer, recent_hashes);
  write_hashes(writer, sampled_hashes);
  if (version >= 3) write_hashes(writer, block_checksums);
  if (version >= 4) encode_values(writer, sum, encoding_changes);
}

void StoredStreamState::decode(ByteReader& reader) {
  const FormatVersion version = read_format_version(reader, kVersion);
  decode_values(reader, position, first_hash);
  recent_hashes = read_hashes(reader, position);
  if (version >= 2) sampled_hashes = read_hashes(reader, position / kEventBlockSize);
  if (version >= 3) block_checksums = read_hashes(reader, position / kEventBlockSize);
  if (version >= 4) decode_values(reader, sum, encoding_changes);
  if (!std::ranges::is_sorted(encoding_changes, {}, &StoredEncodingChange::first_seq))
    reader.mark_failed();
}

}  // namespace epochgraph::format
