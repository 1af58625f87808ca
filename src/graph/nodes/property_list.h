// A property list is a concatenation of tagged values, in increasing order of property. In a
// checkpoint it contains its strings. In a node record or an undo record, a string above
// kMaxCopiedTextBytes is external: the list has the size and the address of a text cell's string.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "graph/memory/cell.h"
#include "graph/memory/unchecked_reader.h"
#include "model/record.h"

namespace epochgraph::graph_internal {

enum class ListFormat : std::uint8_t { kStored, kCheckpoint };

inline bool is_external_text(std::string_view text) { return text.size() > kMaxCopiedTextBytes; }

// Returns `text`, or if it is external, the string of a new text cell.
inline std::string_view store_text(std::string_view text, Arena& arena) {
  if (!is_external_text(text)) return text;
  return get_cell_text(encode_cell(Scalar::make_string(text), arena).value);
}

// `text` is a result of store_text.
inline void write_text(ByteWriter& writer, std::string_view text) {
  if (!is_external_text(text)) return writer.write_string(text);
  writer.write_varint(text.size());
  writer.write_fixed(reinterpret_cast<std::uintptr_t>(text.data()));
}

template <ListFormat kFormat = ListFormat::kStored>
[[gnu::always_inline]] inline std::string_view read_text(auto& reader) {
  const std::uint64_t size = reader.read_varint();
  if (kFormat == ListFormat::kCheckpoint || size <= kMaxCopiedTextBytes)
    return reader.read_raw(size);
  return {reinterpret_cast<const char*>(reader.template read_fixed<std::uintptr_t>()), size};
}

// Writes all of `property` except for its string. Returns true if it has one.
inline bool write_property_head(ByteWriter& writer, const PropertyUpdate& property) {
  const Scalar& value = property.value;
  writer.write_varint(std::uint64_t{property.property.value} << 3 |
                      static_cast<std::uint64_t>(value.type));
  if (value.type == ScalarType::kString) return true;
  if (!value.is_null()) writer.write_signed_varint(value.bits);
  return false;
}

// In ListFormat::kStored.
inline void write_property(ByteWriter& writer, const PropertyUpdate& property) {
  if (write_property_head(writer, property)) write_text(writer, property.value.text);
}

template <ListFormat kFormat = ListFormat::kStored>
[[gnu::always_inline]] inline Scalar read_tagged_value(auto& reader, std::uint64_t tag) {
  const auto type = static_cast<ScalarType>(tag & 7);
  if (type == ScalarType::kString) return Scalar::make_string(read_text<kFormat>(reader));
  return {type, type == ScalarType::kNull ? 0 : reader.read_signed_varint(), {}};
}

template <ListFormat kFormat = ListFormat::kStored>
[[gnu::always_inline]] inline PropertyUpdate read_property(ByteReader& reader) {
  const std::uint64_t tag = reader.read_varint();
  return {PropertyId(static_cast<std::uint16_t>(tag >> 3)),
          read_tagged_value<kFormat>(reader, tag)};
}

// Finds `property` in a list in ListFormat::kStored, and removes the earlier ones from `list`.
[[gnu::always_inline]] inline Scalar seek_property(std::string_view& list, PropertyId property) {
  for (UncheckedReader reader(list); !reader.is_at_end();) {
    const std::string_view remaining = reader.get_remaining();
    const std::uint64_t tag = reader.read_varint();
    if (tag >> 3 >= property.value) {
      list = remaining;
      // The result is built in place: the copy of a temporary would stall on its narrow stores.
      return tag >> 3 == property.value ? read_tagged_value(reader, tag) : Scalar{};
    }
    read_tagged_value(reader, tag);
  }
  list = {};
  return {};
}

}  // namespace epochgraph::graph_internal
