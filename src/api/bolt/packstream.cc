#include "api/bolt/packstream.h"

#include <simdjson.h>

#include <bit>
#include <limits>

#include "api/bolt/temporal_structures.h"

namespace epochgraph::bolt {
namespace {

// A sized kind has three consecutive markers, for sizes of 1, 2 and 4 bytes. Integers have four.
enum Marker : std::uint8_t {
  kTinyString = 0x80,
  kTinyList = 0x90,
  kTinyMap = 0xa0,
  kStructure = 0xb0,
  kNull = 0xc0,
  kFloat = 0xc1,
  kFalse = 0xc2,
  kTrue = 0xc3,
  kInteger = 0xc8,
  kString = 0xd0,
  kList = 0xd4,
  kMap = 0xd8,
};

constexpr std::int64_t kMinTinyInteger = -16;
constexpr std::size_t kMaxChunkBytes = 0xffff;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;

class Decoder {
 public:
  explicit Decoder(std::string_view bytes) : reader_(bytes) {}

  Message read_message() {
    const std::uint8_t marker = reader_.read_byte();
    if ((marker & 0xf0) != kStructure) throw_error(kInvalid, "a message must be a structure");
    Message message{static_cast<Tag>(reader_.read_byte()), read_values(marker & 0x0f, 0)};
    if (!reader_.is_ok() || !reader_.is_at_end()) throw_error(kInvalid, "malformed message");
    return message;
  }

 private:
  std::string_view read_bytes(std::size_t size) {
    const std::string_view bytes = reader_.read_raw(size);
    if (!reader_.is_ok()) throw_error(kInvalid, "the message is truncated");
    return bytes;
  }

  std::uint64_t read_big_endian(int size) {
    std::uint64_t value = 0;
    for (const char byte : read_bytes(size)) value = value << 8 | static_cast<std::uint8_t>(byte);
    return value;
  }

  Value read_string(std::size_t size) {
    const std::string_view text = read_bytes(size);
    if (!simdjson::validate_utf8(text)) throw_error(kInvalid, "a string is not valid UTF-8");
    return Value::make_string(text);
  }

  std::vector<Value> read_values(std::size_t count, std::size_t depth) {
    std::vector<Value> values;
    values.reserve(std::min<std::size_t>(count, 16));
    while (values.size() < count) {
      values.push_back(read_value(depth + 1));
      check_value_size(++value_count_ * sizeof(MapEntry));
    }
    return values;
  }

  Value read_map(std::size_t count, std::size_t depth) {
    std::vector<Value> values = read_values(2 * count, depth);
    std::vector<MapEntry> entries;
    entries.reserve(count);
    for (std::size_t index = 0; index < values.size(); index += 2) {
      if (!values[index].is_string()) throw_error(kInvalid, "a map key is not a string");
      entries.push_back({std::string(values[index].get_string()), std::move(values[index + 1])});
    }
    return Value::make_map(std::move(entries));
  }

  Value read_value(std::size_t depth) {
    if (depth > kMaxValueDepth) {
      throw_error(ErrorCode::kLimitExceeded, "the message is nested more than {} levels deep",
                  kMaxValueDepth);
    }
    const auto marker = static_cast<std::uint8_t>(read_big_endian(1));
    if (static_cast<std::int8_t>(marker) >= kMinTinyInteger) {
      return Value::make_int(static_cast<std::int8_t>(marker));
    }
    const std::size_t tiny_size = marker & 0x0f;
    switch (marker & 0xf0) {
      case kTinyString:
        return read_string(tiny_size);
      case kTinyList:
        return Value::make_list(read_values(tiny_size, depth));
      case kTinyMap:
        return read_map(tiny_size, depth);
      case kStructure: {
        const auto tag = static_cast<Tag>(read_big_endian(1));
        return read_temporal_structure(tag, read_values(tiny_size, depth));
      }
      default:
        return read_sized_value(marker, depth);
    }
  }

  Value read_sized_value(std::uint8_t marker, std::size_t depth) {
    if (marker == kNull) return {};
    if (marker == kFloat) return Value::make_float(std::bit_cast<double>(read_big_endian(8)));
    if (marker == kFalse || marker == kTrue) return Value::make_bool(marker == kTrue);
    const int argument_bytes = 1 << (marker & 3);
    const int kind = marker & ~3;
    if (kind == kInteger) {
      const int shift = 64 - 8 * argument_bytes;
      return Value::make_int(static_cast<std::int64_t>(read_big_endian(argument_bytes) << shift) >>
                             shift);
    }
    if (argument_bytes < 8) {
      if (kind == kString) return read_string(read_big_endian(argument_bytes));
      if (kind == kMap) return read_map(read_big_endian(argument_bytes), depth);
      if (kind == kList)
        return Value::make_list(read_values(read_big_endian(argument_bytes), depth));
    }
    throw_error(kInvalid, "the PackStream marker {:#04x} is unsupported", marker);
  }

  ByteReader reader_;
  std::size_t value_count_ = 0;
};

}  // namespace

PackStreamWriter& PackStreamWriter::write_null() {
  write_marker(kNull, 0, 0);
  return *this;
}

PackStreamWriter& PackStreamWriter::write_bool(bool value) {
  write_marker(value ? kTrue : kFalse, 0, 0);
  return *this;
}

PackStreamWriter& PackStreamWriter::write_integer(std::int64_t value) {
  if (value >= kMinTinyInteger && value <= std::numeric_limits<std::int8_t>::max()) {
    write_marker(static_cast<std::uint8_t>(value), 0, 0);
    return *this;
  }
  const int exponent = std::in_range<std::int8_t>(value)    ? 0
                       : std::in_range<std::int16_t>(value) ? 1
                       : std::in_range<std::int32_t>(value) ? 2
                                                            : 3;
  write_marker(kInteger + exponent, static_cast<std::uint64_t>(value), 1 << exponent);
  return *this;
}

PackStreamWriter& PackStreamWriter::write_float(double value) {
  write_marker(kFloat, std::bit_cast<std::uint64_t>(value), 8);
  return *this;
}

PackStreamWriter& PackStreamWriter::write_string(std::string_view text) {
  write_size(kTinyString, kString, text.size());
  output_.append(text);
  return *this;
}

PackStreamWriter& PackStreamWriter::begin_list(std::size_t element_count) {
  write_size(kTinyList, kList, element_count);
  return *this;
}

PackStreamWriter& PackStreamWriter::begin_map(std::size_t entry_count) {
  write_size(kTinyMap, kMap, entry_count);
  return *this;
}

PackStreamWriter& PackStreamWriter::begin_structure(Tag tag, std::size_t field_count) {
  write_marker(kStructure + field_count, static_cast<std::uint8_t>(tag), 1);
  return *this;
}

void PackStreamWriter::write_marker(std::uint8_t marker, std::uint64_t argument,
                                    int argument_bytes) {
  output_.push_back(static_cast<char>(marker));
  while (argument_bytes-- > 0)
    output_.push_back(static_cast<char>(argument >> (8 * argument_bytes)));
}

void PackStreamWriter::write_size(std::uint8_t tiny_marker, std::uint8_t first_sized_marker,
                                  std::size_t size) {
  if (size < 16) return write_marker(tiny_marker + size, 0, 0);
  const int exponent = size <= 0xff ? 0 : size <= 0xffff ? 1 : 2;
  write_marker(first_sized_marker + exponent, size, 1 << exponent);
}

Result<Message> decode_message(std::string_view bytes) {
  return catch_error([&] { return Decoder(bytes).read_message(); });
}

void append_chunked(std::string_view message, std::string& output) {
  for (bool is_last = false; !is_last;) {
    const std::string_view chunk = message.substr(0, kMaxChunkBytes);
    output.push_back(static_cast<char>(chunk.size() >> 8));
    output.push_back(static_cast<char>(chunk.size()));
    output.append(chunk);
    message.remove_prefix(chunk.size());
    is_last = chunk.empty();
  }
}

bool consume_chunks(std::string_view& input, std::string& message) {
  while (input.size() >= 2) {
    const std::size_t size =
        static_cast<std::uint8_t>(input[0]) << 8 | static_cast<std::uint8_t>(input[1]);
    if (input.size() < 2 + size) break;
    message.append(input.substr(2, size));
    input.remove_prefix(2 + size);
    // An empty chunk outside a message is a keep-alive.
    if (size == 0 && !message.empty()) return true;
  }
  return false;
}

}  // namespace epochgraph::bolt
