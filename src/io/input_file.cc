#include "io/input_file.h"

#include <array>

#include "base/text.h"

namespace epochgraph {
namespace {

constexpr unsigned kReadBufferBytes = 256 << 10;
constexpr std::size_t kMaxTextFileBytes = 64 << 20;
// No character takes more than four times its source bytes in UTF-8.
constexpr std::size_t kMaxExpansion = 4;

void refuse_binary_format(const std::string& path, std::string_view bytes) {
  constexpr auto kSignatures =
      std::to_array<std::pair<std::string_view, std::string_view>>({{"PK\x03\x04", "ZIP or Excel"},
                                                                    {"\xd0\xcf\x11\xe0", "Excel"},
                                                                    {"PAR1", "Parquet"},
                                                                    {"Obj\x01", "Avro"},
                                                                    {"\xfd\x37zXZ", "xz"},
                                                                    {"\x04\x22\x4d\x18", "LZ4"},
                                                                    {"7z\xbc\xaf", "7-Zip"}});
  // After the block size, bzip2 has the marker of a block or of the end.
  const std::string_view marker = bytes.substr(std::min<std::size_t>(4, bytes.size()), 3);
  std::string_view name =
      bytes.starts_with("BZh") && (marker == "1AY" || marker == "\x17rE") ? "bzip2" : "";
  for (const auto& [signature, format_name] : kSignatures) {
    if (bytes.starts_with(signature)) name = format_name;
  }
  if (name.empty()) return;
  throw_error(ErrorCode::kInvalidRequest,
              "{} is in the {} format; convert it to plain text, gzip or zstd", path, name);
}

}  // namespace

InputFile::InputFile(std::string path, const std::string& encoding, std::unique_ptr<File> file)
    : path_(std::move(path)), encoding_(encoding), reader_(path_, std::move(file)) {}

InputFile::~InputFile() {
  if (converter_ != nullptr) iconv_close(converter_);
}

bool InputFile::read_text(std::size_t size, std::string& text) {
  const std::size_t old_size = text.size();
  text.resize(old_size + size);
  const std::size_t read_size = reader_.read_bytes(text.data() + old_size, size);
  decompressed_byte_count_ += read_size;
  text.resize(old_size + read_size);

  const bool is_first_read = std::exchange(is_at_start_, false);
  if (is_first_read) {
    const std::string_view bytes = std::string_view(text).substr(old_size);
    refuse_binary_format(path_, bytes);
    if (encoding_.empty() && (bytes.starts_with("\xff\xfe") || bytes.starts_with("\xfe\xff")))
      encoding_ = "UTF-16";
    if (!encoding_.empty()) open_converter(encoding_);
  }
  if (converter_ != nullptr) {
    unconverted_bytes_.append(text, old_size);
    text.resize(old_size);
    convert_bytes(read_size == 0, text);
  }
  if (is_first_read) {
    text.erase(old_size, text.size() - old_size -
                             strip_byte_order_mark(std::string_view(text).substr(old_size)).size());
  }
  return read_size > 0;
}

std::uint64_t InputFile::get_offset() const { return reader_.get_offset(); }

void InputFile::open_converter(const std::string& encoding) {
  iconv_t converter = iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<std::intptr_t>(converter) == -1) {
    throw_error(ErrorCode::kInvalidRequest, "unknown encoding {}", quote_text(encoding));
  }
  converter_ = converter;
}

void InputFile::convert_bytes(bool is_at_end, std::string& text) {
  char* input = unconverted_bytes_.data();
  std::size_t input_size = unconverted_bytes_.size();
  std::size_t output_size = kMaxExpansion * input_size;
  text.resize(text.size() + output_size);
  char* output = text.data() + text.size() - output_size;
  // EINVAL: the last character continues in the next read.
  if (iconv(converter_, &input, &input_size, &output, &output_size) == SIZE_MAX &&
      (errno != EINVAL || is_at_end)) {
    throw_error(ErrorCode::kInvalidRequest, "{} is not valid {} near byte {}", path_, encoding_,
                decompressed_byte_count_ - input_size);
  }
  text.resize(text.size() - output_size);
  unconverted_bytes_.erase(0, unconverted_bytes_.size() - input_size);
}

std::string read_text_file(const std::string& path) {
  InputFile file(path == "-" ? "/dev/stdin" : path, "");
  std::string text;
  while (file.read_text(kReadBufferBytes, text)) {
    if (text.size() <= kMaxTextFileBytes) continue;
    throw_error(ErrorCode::kRequestTooLarge, "{} exceeds {} bytes", path, kMaxTextFileBytes);
  }
  return text;
}

}  // namespace epochgraph
