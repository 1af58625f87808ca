#include "io/gzip_reader.h"

#define ZLIB_CONST
#include <zlib.h>

#include <algorithm>
#include <climits>

namespace epochgraph {
namespace {

constexpr std::size_t kBufferBytes = 256 << 10;
constexpr std::string_view kGzipMagic = "\x1f\x8b";
// Makes inflate accept only the gzip format.
constexpr int kGzipWindowBits = MAX_WBITS + 16;

}  // namespace

GzipReader::GzipReader(std::string path)
    : path_(std::move(path)), file_(open(path_.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (!file_.is_open()) throw ErrorException(make_system_error("open", path_));
  if (!fill_input() || !input_.starts_with(kGzipMagic)) return;
  inflater_ = std::make_unique<z_stream>();
  if (inflateInit2(inflater_.get(), kGzipWindowBits) != Z_OK) throw std::bad_alloc();
}

GzipReader::~GzipReader() {
  if (inflater_) inflateEnd(inflater_.get());
}

bool GzipReader::fill_input() {
  if (!input_.empty()) return true;
  buffer_.resize(kBufferBytes);
  std::size_t size = 0;
  while (!has_reached_end_ && size < buffer_.size()) {
    const ssize_t count = read(file_.get_number(), buffer_.data() + size, buffer_.size() - size);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) throw ErrorException(make_system_error("read", path_));
    has_reached_end_ = count == 0;
    size += count;
  }
  read_byte_count_ += size;
  input_ = std::string_view(buffer_).substr(0, size);
  return size > 0;
}

std::size_t GzipReader::read_bytes(char* output, std::size_t size) {
  std::size_t written_size = 0;
  while (written_size < size) {
    if (!fill_input() && (!inflater_ || get_offset() == member_offset_)) break;
    if (inflater_) {
      written_size += inflate_input(output + written_size, size - written_size);
    } else {
      const std::size_t count = input_.copy(output + written_size, size - written_size);
      input_.remove_prefix(count);
      written_size += count;
    }
  }
  return written_size;
}

std::size_t GzipReader::inflate_input(char* output, std::size_t size) {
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
    std::string cause = status == Z_BUF_ERROR       ? "unexpected end of file"
                        : inflater_->msg != nullptr ? inflater_->msg
                                                    : zError(status);
    if (member_offset_ > 0) {
      cause = fmt::format("the data after byte {} is not a valid gzip member ({})", member_offset_,
                          cause);
    }
    throw_error(ErrorCode::kIoError, "cannot read {}: {}", path_, cause);
  }
  return size - inflater_->avail_out;
}

}  // namespace epochgraph
