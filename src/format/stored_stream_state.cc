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

std::vector<std::uint32_t> sample_recent_hashes(const StoredStreamState& state) {
  std::vector<std::uint32_t> samples;
  std::uint64_t seq = state.position - state.recent_hashes.size();
  for (const std::uint32_t hash : state.recent_hashes) {
    if (++seq % kEventSampleInterval == 0) samples.push_back(hash);
  }
  return samples;
}

}  // namespace

void StoredStreamState::encode(ByteWriter& writer) const {
  write_format_version(writer, block_checksums.empty() ? 2 : kVersion);
  encode_values(writer, position, first_hash);
  write_hashes(writer, recent_hashes);
  write_hashes(writer, sampled_hashes);
  if (!block_checksums.empty()) write_hashes(writer, block_checksums);
}

void StoredStreamState::decode(ByteReader& reader) {
  const FormatVersion version = read_format_version(reader, kVersion);
  decode_values(reader, position, first_hash);
  recent_hashes = read_hashes(reader, position);
  sampled_hashes = version >= 2 ? read_hashes(reader, position / kEventSampleInterval)
                                : sample_recent_hashes(*this);
  if (version >= 3) block_checksums = read_hashes(reader, position / kEventSampleInterval);
}

}  // namespace epochgraph::format
