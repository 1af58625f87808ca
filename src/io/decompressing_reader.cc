#include "io/decompressing_reader.h"

#define ZLIB_CONST
#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <climits>

#include "base/bytes.h"

namespace epochgraph {
namespace {

constexpr std::size_t kBufferBytes = 256 << 10;
constexpr std::string_view kGzipMagic = "\x1f\x8b";
// Makes inflate accept only the gzip format.
constexpr int kGzipWindowBits = MAX_WBITS + 16;

// pzstd begins a file with a skippable frame.
bool starts_with_zstd_frame(std::string_view bytes) {
  const auto magic = ByteReader(bytes).read_fixed<std::uint32_t>();
  return magic == ZSTD_MAGICNUMBER ||
         (magic & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START;
}

}  // namespace

DecompressingReader::DecompressingReader(std::string path, std::unique_ptr<File> file)
    : path_(std::move(path)),
      file_(std::move(file)),
      descriptor_(file_ ? -1 : open(path_.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (!file_ && !descriptor_.is_open()) throw ErrorException(make_system_error("open", path_));
  if (fill_input() && starts_with_zstd_frame(input_)) {
    zstd_context_ = ZSTD_createDCtx();
    if (zstd_context_ == nullptr) throw std::bad_alloc();
  }
  if (!input_.starts_with(kGzipMagic)) return;
  inflater_ = std::make_unique<z_stream>();
  if (inflateInit2(inflater_.get(), kGzipWindowBits) != Z_OK) throw std::bad_alloc();
}

DecompressingReader::~DecompressingReader() {
  if (inflater_) inflateEnd(inflater_.get());
  ZSTD_freeDCtx(zstd_context_);
}

bool DecompressingReader::fill_input() {
  if (!input_.empty()) return true;
  std::size_t size = 0;
  if (file_ && !has_reached_end_) {
    buffer_ = get_or_throw(file_->read_at(read_byte_count_, kBufferBytes));
    size = buffer_.size();
    has_reached_end_ = size < kBufferBytes;
  }
  buffer_.resize(kBufferBytes);
  while (!has_reached_end_ && size < buffer_.size()) {
    const ssize_t count =
        read(descriptor_.get_number(), buffer_.data() + size, buffer_.size() - size);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) throw ErrorException(make_system_error("read", path_));
    has_reached_end_ = count == 0;
    size += count;
  }
  read_byte_count_ += size;
  input_ = std::string_view(buffer_).substr(0, size);
  return size > 0;
}

std::size_t DecompressingReader::read_bytes(char* output, std::size_t size) {
  std::size_t written_size = 0;
  while (written_size < size) {
    const bool is_compressed = inflater_ || zstd_context_ != nullptr;
    if (!fill_input() && (!is_compressed || get_offset() == member_offset_)) break;
    if (inflater_) {
      written_size += inflate_input(output + written_size, size - written_size);
    } else if (zstd_context_ != nullptr) {
      written_size += decompress_zstd(output + written_size, size - written_size);
    } else {
      const std::size_t count = input_.copy(output + written_size, size - written_size);
      input_.remove_prefix(count);
      written_size += count;
    }
  }
  return written_size;
}

std::size_t DecompressingReader::inflate_input(char* output, std::size_t size) {
  size = std::min<std::size_t>(size, UINT_MAX);
  inflater_->next_in = reinterpret_cast<const Bytef*>(input_.data());
  inflater_->avail_in = static_cast<uInt>(input_.size());
  inflater_->next_out = reinterpret_cast<Bytef*>(output);
  inflater_->avail_out = static_cast<uInt>(size);
  const int status = inflate(inflater_.get(), Z_NO_FLUSH);
  input_.remove_prefix(input_.size() - inflater_->avail_in);
  if (status == Z_STREAM_END) {
    member_offset_ = get_offset();
    inflateReset(inflater_.get());
  } else if (status != Z_OK) {
    throw_format_error("gzip member", status == Z_BUF_ERROR       ? "unexpected end of file"
                                      : inflater_->msg != nullptr ? inflater_->msg
                                                                  : zError(status));
  }
  return size - inflater_->avail_out;
}

// The library leaves a frame's last byte unconsumed until it has returned all of its output.
std::size_t DecompressingReader::decompress_zstd(char* output, std::size_t size) {
  ZSTD_inBuffer source{input_.data(), input_.size(), 0};
  ZSTD_outBuffer target{output, size, 0};
  const std::size_t status = ZSTD_decompressStream(zstd_context_, &target, &source);
  if (ZSTD_isError(status) != 0) throw_format_error("zstd frame", ZSTD_getErrorName(status));
  if (status > 0 && input_.empty() && target.pos == 0)
    throw_format_error("zstd frame", "unexpected end of file");
  input_.remove_prefix(source.pos);
  if (status == 0) member_offset_ = get_offset();
  return target.pos;
}

void DecompressingReader::throw_format_error(std::string_view unit_name, std::string cause) const {
  if (member_offset_ > 0) {
    cause = fmt::format("the data after byte {} is not a valid {} ({})", member_offset_, unit_name,
                        cause);
  }
  throw_error(ErrorCode::kIoError, "cannot read {}: {}", path_, cause);
}

}  // namespace epochgraph
