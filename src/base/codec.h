// Binary encoding of plain structs, field by field in declaration order, without field tags.
// Changing a struct therefore changes the format that contains it; stored ones are in src/format.
//
// Supported: integers, enums, bool, double, StrongInteger, std::chrono durations and time points,
// std::string, std::string_view (a decoded view points into the input), std::optional, std::pair,
// std::variant, std::array, std::vector, std::map, aggregates of these, and any type with the
// members `void encode(ByteWriter&) const` and `void decode(ByteReader&)`.
// A decoded enum may hold any value of its underlying type; its user validates it.
#pragma once

#include <array>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/strong_integer.h"

namespace epochgraph {
namespace codec_internal {

template <typename T, template <typename...> class Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> class Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename T>
inline constexpr bool kIsArray = false;
template <typename T, std::size_t Size>
inline constexpr bool kIsArray<std::array<T, Size>> = true;

template <typename T>
inline constexpr bool kIsText =
    std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>;

}  // namespace codec_internal

template <typename T>
void encode_value(ByteWriter& writer, const T& value) {
  using namespace codec_internal;
  if constexpr (requires { value.encode(writer); }) {
    value.encode(writer);
  } else if constexpr (std::is_enum_v<T>) {
    encode_value(writer, static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (std::is_floating_point_v<T>) {
    writer.write_fixed(value);
  } else if constexpr (std::is_unsigned_v<T>) {
    writer.write_varint(value);
  } else if constexpr (std::is_signed_v<T>) {
    writer.write_signed_varint(value);
  } else if constexpr (kIsInstance<T, StrongInteger>) {
    encode_value(writer, value.value);
  } else if constexpr (kIsInstance<T, std::chrono::duration>) {
    encode_value(writer, value.count());
  } else if constexpr (kIsInstance<T, std::chrono::time_point>) {
    encode_value(writer, value.time_since_epoch());
  } else if constexpr (kIsText<T>) {
    writer.write_string(value);
  } else if constexpr (kIsInstance<T, std::optional>) {
    encode_value(writer, value.has_value());
    if (value) encode_value(writer, *value);
  } else if constexpr (kIsInstance<T, std::pair>) {
    encode_value(writer, value.first);
    encode_value(writer, value.second);
  } else if constexpr (kIsInstance<T, std::variant>) {
    writer.write_varint(value.index());
    std::visit([&](const auto& alternative) { encode_value(writer, alternative); }, value);
  } else if constexpr (kIsArray<T> || kIsInstance<T, std::vector> || kIsInstance<T, std::map>) {
    if constexpr (!kIsArray<T>) writer.write_varint(value.size());
    for (const auto& element : value) encode_value(writer, element);
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { encode_value(writer, field); });
  }
}

// Decodes into a default-constructed `value`. Malformed input marks `reader` as failed.
template <typename T>
void decode_value(ByteReader& reader, T& value) {
  using namespace codec_internal;
  if constexpr (requires { value.decode(reader); }) {
    value.decode(reader);
  } else if constexpr (std::is_enum_v<T>) {
    std::underlying_type_t<T> number{};
    decode_value(reader, number);
    value = static_cast<T>(number);
  } else if constexpr (std::is_floating_point_v<T>) {
    value = reader.read_fixed<T>();
  } else if constexpr (std::is_unsigned_v<T>) {
    const std::uint64_t number = reader.read_varint();
    value = static_cast<T>(number);
    if (static_cast<std::uint64_t>(value) != number) reader.mark_failed();
  } else if constexpr (std::is_signed_v<T>) {
    const std::int64_t number = reader.read_signed_varint();
    value = static_cast<T>(number);
    if (value != number) reader.mark_failed();
  } else if constexpr (kIsInstance<T, StrongInteger>) {
    decode_value(reader, value.value);
  } else if constexpr (kIsInstance<T, std::chrono::duration>) {
    typename T::rep count{};
    decode_value(reader, count);
    value = T(count);
  } else if constexpr (kIsInstance<T, std::chrono::time_point>) {
    typename T::duration elapsed{};
    decode_value(reader, elapsed);
    value = T(elapsed);
  } else if constexpr (kIsText<T>) {
    value = reader.read_string();
  } else if constexpr (kIsInstance<T, std::optional>) {
    bool has_value = false;
    decode_value(reader, has_value);
    if (has_value) decode_value(reader, value.emplace(typename T::value_type{}));
  } else if constexpr (kIsInstance<T, std::pair>) {
    decode_value(reader, value.first);
    decode_value(reader, value.second);
  } else if constexpr (kIsInstance<T, std::variant>) {
    const std::uint64_t index = reader.read_varint();
    if (index >= std::variant_size_v<T>) reader.mark_failed();
    [&]<std::size_t... Index>(std::index_sequence<Index...>) {
      ((index == Index ? decode_value(reader, value.template emplace<Index>()) : void()), ...);
    }(std::make_index_sequence<std::variant_size_v<T>>());
  } else if constexpr (kIsArray<T>) {
    for (auto& element : value) decode_value(reader, element);
  } else if constexpr (kIsInstance<T, std::vector> || kIsInstance<T, std::map>) {
    const std::uint64_t count = reader.read_varint();
    if (count > reader.get_remaining().size()) reader.mark_failed();
    for (std::uint64_t index = 0; index < count && reader.is_ok(); ++index) {
      if constexpr (kIsInstance<T, std::vector>) {
        decode_value(reader, value.emplace_back());
      } else {
        typename T::key_type key{};
        decode_value(reader, key);
        decode_value(reader, value[std::move(key)]);
      }
    }
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { decode_value(reader, field); });
  }
}

template <typename... T>
void encode_values(ByteWriter& writer, const T&... values) {
  (encode_value(writer, values), ...);
}

template <typename... T>
void decode_values(ByteReader& reader, T&... values) {
  (decode_value(reader, values), ...);
}

// Fails with kIoError if `reader` met a newer format. Unlike corrupt data (kDataLoss), such data
// must not be discarded.
inline Status check_format_supported(const ByteReader& reader) {
  if (reader.get_unsupported_version() == 0) return {};
  return make_error(ErrorCode::kIoError,
                    "the data has format version {}, which is newer than epochgraph {} reads; run "
                    "the release that wrote it, or a later one",
                    reader.get_unsupported_version(), EPOCHGRAPH_VERSION);
}

template <typename T>
std::string encode_to_string(const T& value) {
  std::string bytes;
  ByteWriter writer(bytes);
  encode_value(writer, value);
  return bytes;
}

template <typename T>
Result<T> decode_from_string(std::string_view bytes) {
  ByteReader reader(bytes);
  T value{};
  decode_value(reader, value);
  RETURN_IF_ERROR(check_format_supported(reader));
  if (!reader.is_ok() || !reader.is_at_end()) {
    return make_error(ErrorCode::kDataLoss, "malformed encoding of {} bytes", bytes.size());
  }
  return value;
}

}  // namespace epochgraph
