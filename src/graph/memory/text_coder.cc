#include "graph/memory/text_coder.h"

namespace epochgraph::graph_internal {
namespace {

// A cell is the low half XOR this mask. So only a UUID whose fourth group is e5a7, which is of the
// reserved variant, would look like an address. It is stored as text.
constexpr std::uint64_t kUuidCellMask = std::uint64_t{0xe5a7} << 48;

std::int64_t encode_low_half(const Uuid& uuid) {
  return static_cast<std::int64_t>(uuid.low ^ kUuidCellMask);
}

std::optional<Uuid> parse_packable_uuid(std::string_view text) {
  const std::optional<Uuid> uuid = parse_uuid(text);
  return uuid && is_uuid_half(encode_low_half(*uuid)) ? uuid : std::nullopt;
}

}  // namespace

std::int64_t compute_key_id(std::string_view text, const IdHashKey& hash_key) {
  const std::optional<Uuid> uuid = parse_packable_uuid(text);
  return static_cast<std::int64_t>(
      uuid ? uuid->high ^ hash_word(uuid->low, hash_key)
           : make_node_key(LabelId(), Scalar::make_string(text), hash_key).low);
}

void TextCoder::configure_columns(std::size_t column_count, const IdHashKey& hash_key) {
  dictionaries_.resize(column_count, StringDictionary(log_));
  hash_key_ = hash_key;
}

Cell TextCoder::allocate_text(std::string_view text) {
  may_have_addresses_ = true;
  return encode_cell(Scalar::make_string(text), arena_);
}

Cell TextCoder::encode_id(std::string_view text) {
  const std::optional<Uuid> uuid = parse_packable_uuid(text);
  return uuid ? Cell::make_value(encode_low_half(*uuid)) : allocate_text(text);
}

Scalar TextCoder::decode_id(std::int64_t key_id, const Cell& cell, UuidText& buffer) const {
  if (!is_uuid_half(cell.value)) return decode_cell(cell, ScalarType::kString);
  const std::uint64_t low = static_cast<std::uint64_t>(cell.value) ^ kUuidCellMask;
  const std::uint64_t high = static_cast<std::uint64_t>(key_id) ^ hash_word(low, hash_key_);
  return Scalar::make_string(format_uuid({high, low}, buffer));
}

Cell TextCoder::encode_text(std::size_t column, std::string_view text, std::uint64_t hash,
                            const Cell& replaced) {
  StringDictionary& dictionary = dictionaries_[column];
  const StringDictionary::Code code = dictionary.find_or_add_code(text, hash);
  if (code == StringDictionary::kNoCode) return allocate_text(text);
  if (replaced.is_null || replaced.value != code) dictionary.add_reference(code);
  return Cell::make_value(code);
}

Cell TextCoder::share_text(std::size_t column, const Cell& cell) {
  if (cell.is_null || is_uuid_half(cell.value)) return cell;
  if (!is_dictionary_code(cell.value)) return share_text_cell(cell, arena_);
  dictionaries_[column].add_reference(cell.value);
  return cell;
}

std::optional<CellRange> TextCoder::find_code_range(std::size_t column,
                                                    const ValueRange& range) const {
  const bool is_equality = !range.lower.is_null() && range.includes_lower && range.includes_upper &&
                           dictionaries_[column].is_always_coded(range.lower.text) &&
                           range.lower == range.upper;
  if (!is_equality) return std::nullopt;
  const StringDictionary::Code code = dictionaries_[column].find_code(range.lower.text);
  return code == StringDictionary::kNoCode ? CellRange{} : CellRange{code, code};
}

Cell TextCoder::load_uncoded_text(std::size_t column, std::string_view text) {
  dictionaries_[column].load_uncoded_text(text);
  return allocate_text(text);
}

void TextCoder::merge_references(const TextCoder& other) {
  for (std::size_t column = 0; column < dictionaries_.size(); ++column)
    dictionaries_[column].merge_references(other.dictionaries_[column]);
  may_have_addresses_ |= other.may_have_addresses_;
}

}  // namespace epochgraph::graph_internal
