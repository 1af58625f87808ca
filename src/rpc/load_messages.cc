#include "rpc/load_messages.h"

#include <xxhash.h>

#include "base/bytes.h"

namespace epochgraph {
namespace {

using PieceChecksum = std::uint32_t;

PieceChecksum compute_piece_checksum(std::string_view piece, std::uint64_t run_number) {
  return static_cast<PieceChecksum>(XXH3_64bits_withSeed(piece.data(), piece.size(), run_number));
}

}  // namespace

void append_run_piece(std::string_view piece, format::RunPartHeader& header, std::string& bytes) {
  const std::size_t start_offset = bytes.size();
  bytes += piece;
  if (!piece.empty())
    ByteWriter(bytes).write_fixed(compute_piece_checksum(piece, header.run.number));
  header.piece_sizes.push_back(static_cast<std::uint32_t>(bytes.size() - start_offset));
}

std::optional<std::string_view> verify_run_piece(std::string_view piece, std::uint64_t run_number) {
  if (piece.size() <= sizeof(PieceChecksum)) return std::nullopt;
  const std::string_view contents = piece.substr(0, piece.size() - sizeof(PieceChecksum));
  const auto checksum = ByteReader(piece.substr(contents.size())).read_fixed<PieceChecksum>();
  if (checksum != compute_piece_checksum(contents, run_number)) return std::nullopt;
  return contents;
}

}  // namespace epochgraph
