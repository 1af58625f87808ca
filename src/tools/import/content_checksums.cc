#include "tools/import/content_checksums.h"

#include "io/decompressing_reader.h"
#include "tools/file_checksum.h"
#include "tools/location.h"

namespace epochgraph {
namespace {

constexpr std::size_t kReadBytes = 256 << 10;

// In UTF-16, a line break also has a zero byte.
bool is_line_break_byte(char byte) { return byte == '\n' || byte == '\r' || byte == '\0'; }

}  // namespace

ContentChecksums compute_content_checksums(const std::string& location,
                                           const std::set<std::uint64_t>& prefix_sizes) {
  DecompressingReader reader(location, open_for_reading(location));
  ContentChecksums result;
  FileChecksum checksum;
  std::string buffer(kReadBytes, '\0');
  bool follows_line_break = false;
  while (const std::size_t read_size = reader.read_bytes(buffer.data(), buffer.size())) {
    for (std::string_view bytes(buffer.data(), read_size); !bytes.empty();) {
      if (prefix_sizes.contains(result.byte_count) &&
          (follows_line_break || is_line_break_byte(bytes.front()))) {
        result.prefix_checksums.push_back(checksum.get_value());
      }
      const auto next_size = prefix_sizes.upper_bound(result.byte_count);
      const std::string_view part =
          next_size == prefix_sizes.end() ? bytes : bytes.substr(0, *next_size - result.byte_count);
      checksum.add_bytes(part);
      follows_line_break = is_line_break_byte(part.back());
      result.byte_count += part.size();
      bytes.remove_prefix(part.size());
    }
  }
  result.checksum = checksum.get_value();
  return result;
}

}  // namespace epochgraph
