#include "tools/import/content_checksums.h"

#include <algorithm>
#include <iterator>

#include "io/decompressing_reader.h"
#include "tools/file_checksum.h"
#include "tools/location.h"

namespace epochgraph {
namespace {

constexpr std::size_t kReadBytes = 256 << 10;

bool is_line_break_byte(char byte) { return byte == '\n' || byte == '\r'; }

}  // namespace

ContentChecksums compute_content_checksums(const std::string& location,
                                           const std::set<std::uint64_t>& prefix_sizes) {
  DecompressingReader reader(location, open_for_reading(location));
  ContentChecksums result;
  FileChecksum checksum;
  std::string buffer(kReadBytes, '\0');
  bool follows_line_break = false;
  std::vector<std::uint64_t> pending_checksums;  // Of the prefixes since the last nonzero byte.
  while (const std::size_t read_size = reader.read_bytes(buffer.data(), buffer.size())) {
    for (std::string_view bytes(buffer.data(), read_size); !bytes.empty();) {
      if (prefix_sizes.contains(result.byte_count))
        pending_checksums.push_back(checksum.get_value());
      const auto next_size = prefix_sizes.upper_bound(result.byte_count);
      const std::string_view part =
          next_size == prefix_sizes.end() ? bytes : bytes.substr(0, *next_size - result.byte_count);
      checksum.add_bytes(part);
      // In UTF-16, a zero byte belongs to a line break or to any other ASCII character.
      if (const std::size_t offset = part.find_first_not_of('\0'); offset != part.npos) {
        if (follows_line_break || is_line_break_byte(part[offset]))
          std::ranges::copy(pending_checksums, std::back_inserter(result.prefix_checksums));
        pending_checksums.clear();
        follows_line_break = is_line_break_byte(part[part.find_last_not_of('\0')]);
      }
      result.byte_count += part.size();
      bytes.remove_prefix(part.size());
    }
  }
  result.checksum = checksum.get_value();
  return result;
}

}  // namespace epochgraph
