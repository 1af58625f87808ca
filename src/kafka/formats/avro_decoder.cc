// Reads a message into a tree of nodes, with limits on its memory and depth, and converts the
// selected ones.
#include <absl/container/inlined_vector.h>

#include <memory_resource>

#include "base/bytes.h"
#include "cypher/value/decimal.h"
#include "kafka/formats/avro_schema.h"
#include "kafka/formats/schema_decoder.h"
#include "kafka/formats/source_message.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidEvent;
constexpr std::uint32_t kMaxDepth = 128;

// The views point into the message.
struct Node {
  const AvroType* type = nullptr;
  std::int64_t integer = 0;
  double number = 0;
  std::string_view bytes;
  std::string_view key;  // In a map.
  Node* first_child = nullptr;
  Node* next_sibling = nullptr;
};

[[noreturn]] void throw_mismatch() {
  throw_error(kInvalid, "the Avro data does not match its schema");
}

// A negative length exceeds every input, and so fails the reader.
std::string_view read_bytes(ByteReader& reader) {
  return reader.read_raw(static_cast<std::size_t>(reader.read_signed_varint()));
}

class TreeReader {
 public:
  TreeReader(std::string_view bytes, std::span<std::byte> initial_buffer)
      : reader_(bytes),
        arena_(initial_buffer.data(), initial_buffer.size()),
        max_bytes_(compute_decoding_limit(bytes.size())) {}

  // The result is valid as long as this object.
  const Node& read_message(const AvroType& type) {
    const Node& root = *read_node(type, 0);
    if (!reader_.is_at_end()) throw_mismatch();
    return root;
  }

 private:
  std::int64_t read_integer(std::int64_t min_value, std::int64_t max_value) {
    const std::int64_t integer = reader_.read_signed_varint();
    if (integer < min_value || integer > max_value) throw_mismatch();
    return integer;
  }

  // An array or a map is a series of blocks. A negative count precedes the block's size.
  void read_blocks(Node& node, std::uint32_t depth) {
    Node** link = &node.first_child;
    while (const std::int64_t count = read_integer(-INT64_MAX, INT64_MAX)) {
      if (count < 0) reader_.read_varint();
      for (std::int64_t index = 0; index < std::abs(count); ++index) {
        const std::string_view key = node.type->kind == AvroKind::kMap ? read_bytes(reader_) : "";
        *link = read_node(*node.type->children[0], depth + 1);
        (*link)->key = key;
        link = &(*link)->next_sibling;
      }
    }
  }

  Node* read_node(const AvroType& type, std::uint32_t depth) {
    if ((byte_count_ += sizeof(Node)) > max_bytes_ || depth > kMaxDepth) {
      throw_error(kInvalid, "the Avro data claims over {} bytes of memory or {} levels of nesting",
                  max_bytes_, kMaxDepth);
    }
    Node& node = *new (arena_.allocate(sizeof(Node), alignof(Node))) Node{&type};
    switch (type.kind) {
      case AvroKind::kNull:
        break;
      case AvroKind::kBoolean:
        node.integer = reader_.read_byte();
        if (node.integer > 1) throw_mismatch();
        break;
      case AvroKind::kInt:
        node.integer = read_integer(INT32_MIN, INT32_MAX);
        break;
      case AvroKind::kLong:
        node.integer = read_integer(INT64_MIN, INT64_MAX);
        break;
      case AvroKind::kEnum:
        node.integer = read_integer(0, std::ssize(type.names) - 1);
        break;
      case AvroKind::kFloat:
        node.number = reader_.read_fixed<float>();
        break;
      case AvroKind::kDouble:
        node.number = reader_.read_fixed<double>();
        break;
      case AvroKind::kBytes:
      case AvroKind::kString:
        node.bytes = read_bytes(reader_);
        break;
      case AvroKind::kFixed:
        node.bytes = reader_.read_raw(type.fixed_size);
        break;
      case AvroKind::kUnion:
        node.first_child =
            read_node(*type.children[read_integer(0, std::ssize(type.children) - 1)], depth + 1);
        break;
      case AvroKind::kRecord:
        for (Node** link = &node.first_child; const AvroType* field : type.children) {
          *link = read_node(*field, depth + 1);
          link = &(*link)->next_sibling;
        }
        break;
      case AvroKind::kArray:
      case AvroKind::kMap:
        read_blocks(node, depth);
        break;
    }
    if (!reader_.is_ok()) throw_mismatch();
    return &node;
  }

  ByteReader reader_;
  std::pmr::monotonic_buffer_resource arena_;
  std::size_t max_bytes_;
  std::size_t byte_count_ = 0;
};

Value convert_uuid(std::string_view bytes) {
  std::string text;
  for (const unsigned char byte : bytes) {
    if (text.size() == 8 || text.size() == 13 || text.size() == 18 || text.size() == 23)
      text += '-';
    text += fmt::format("{:02x}", byte);
  }
  return Value::make_string(text);
}

// `bytes` are the unscaled value as Avro's bytes, and the scale as its int.
Value convert_big_decimal(std::string_view bytes) {
  ByteReader reader(bytes);
  const std::string_view unscaled_bytes = read_bytes(reader);
  const std::int64_t scale = reader.read_signed_varint();
  if (!reader.is_ok() || !reader.is_at_end()) throw_mismatch();
  return convert_decimal(unscaled_bytes, scale);
}

// Some serializers write the schema "bytes" without a length. Release 0.3.0 needed one.
std::string_view read_root_bytes(std::string_view message, std::optional<bool> has_length) {
  if (has_length == false) return message;
  ByteReader reader(message);
  const std::string_view bytes = read_bytes(reader);
  const bool starts_with_length = reader.is_ok() && reader.is_at_end();
  if (starts_with_length && (has_length == true || !has_exact_precision())) return bytes;
  if (has_length == true) throw_mismatch();
  if (starts_with_length) {
    throw_error(kUnskippableCode,
                "the data of the schema \"bytes\" is valid with and without a length; set "
                "\"avro_bytes_length\" to true if the producer writes the length, or to false if "
                "it omits it, as Confluent's Java serializer does");
  }
  if (!has_exact_precision()) {
    throw_error(kUnskippableCode,
                "release 0.3.0 misread the schema \"bytes\" without a length, so stored ids may "
                "differ; to read it correctly, set \"avro_bytes_length\" to false");
  }
  return message;
}

Value convert_binary(const Node& node) {
  switch (node.type->logical_type) {
    case AvroLogicalType::kDecimal:
      if (node.type->legacy_scale != node.type->decimal_scale && !has_exact_precision()) {
        if (!node.type->legacy_scale) return convert_bytes(node.bytes);
        throw_error(kUnskippableCode,
                    "release 0.3.0 misread the scale of this decimal, so stored ids may differ; to "
                    "read it correctly, set \"legacy_ids\" to false, which also changes the "
                    "source's other ids from decimals and times");
      }
      if (!node.type->decimal_scale)
        throw_error(kUnskippableCode, "the scale of a decimal in the Avro schema is no integer");
      return convert_decimal(node.bytes, node.type->decimal_scale);
    case AvroLogicalType::kBigDecimal:
      return has_exact_precision() ? convert_big_decimal(node.bytes) : convert_bytes(node.bytes);
    case AvroLogicalType::kUuid:
      return convert_uuid(node.bytes);
    default:
      return convert_bytes(node.bytes);
  }
}

Value convert_variable_scale_decimal(const Node& record) {
  const AvroType& type = *record.type;
  if (type.names != std::vector<std::string_view>{"scale", "value"} ||
      type.children[0]->kind != AvroKind::kInt || type.children[1]->kind != AvroKind::kBytes) {
    throw_error(kUnskippableCode, "the type {} needs the fields scale (int) and value (bytes)",
                kVariableScaleDecimalName);
  }
  return convert_decimal(record.first_child->next_sibling->bytes, record.first_child->integer);
}

Value convert_node(const Node& node, const MessageProjection& projection);

Value convert_selected_fields(const Node& record, const MessageProjection& projection) {
  absl::InlinedVector<const Node*, 64> fields;
  for (const Node* child = record.first_child; child != nullptr; child = child->next_sibling)
    fields.push_back(child->type->kind == AvroKind::kUnion ? child->first_child : child);
  // The projection's fields are sorted too, so the next one usually matches.
  const auto& indexes = record.type->field_indexes;
  auto next_entry = indexes.begin();
  return projection.build_selected_map([&](std::string_view name,
                                           const MessageProjection& field) -> std::optional<Value> {
    const auto is_match = [&] { return next_entry != indexes.end() && next_entry->first == name; };
    if (!is_match()) {
      next_entry = std::lower_bound(next_entry, indexes.end(), std::pair(name, std::size_t{0}));
      if (!is_match()) return std::nullopt;
    }
    const Node& node = *fields[next_entry++->second];
    return node.type->kind == AvroKind::kNull ? Value() : convert_node(node, field);
  });
}

Value convert_node(const Node& node, const MessageProjection& projection) {
  const AvroType& type = *node.type;
  switch (type.kind) {
    case AvroKind::kBoolean:
      return Value::make_bool(node.integer != 0);
    case AvroKind::kInt:
    case AvroKind::kLong:
      return type.temporal_encoding == nullptr
                 ? Value::make_int(node.integer)
                 : convert_temporal(*type.temporal_encoding, Value::make_int(node.integer));
    case AvroKind::kFloat:
      return convert_single_precision(static_cast<float>(node.number));
    case AvroKind::kDouble:
      return Value::make_float(node.number);
    case AvroKind::kString:
      return convert_text(node.bytes);
    case AvroKind::kBytes:
    case AvroKind::kFixed:
      return convert_binary(node);
    case AvroKind::kEnum:
      return Value::make_string(type.names[node.integer]);
    case AvroKind::kUnion:
      return convert_node(*node.first_child, projection);
    case AvroKind::kArray: {
      ListBuilder list;
      for (const Node* child = node.first_child; child != nullptr; child = child->next_sibling)
        list.add_element(convert_node(*child, MessageProjection::get_whole()));
      return std::move(list).build_list();
    }
    case AvroKind::kRecord:
    case AvroKind::kMap: {
      if (type.logical_type == AvroLogicalType::kVariableScaleDecimal)
        return convert_variable_scale_decimal(node);
      if (type.kind == AvroKind::kRecord && !projection.is_whole())
        return convert_selected_fields(node, projection);
      MapBuilder map;
      std::size_t index = 0;
      for (const Node* child = node.first_child; child != nullptr; child = child->next_sibling) {
        const std::string_view name =
            type.kind == AvroKind::kMap ? child->key : type.names[index++];
        if (const MessageProjection* field = projection.find_field(name))
          map.add_entry(name, convert_node(*child, *field));
      }
      return std::move(map).build_map();
    }
    case AvroKind::kNull:
      break;
  }
  return {};
}

class AvroDecoder final : public SchemaDecoder {
 public:
  AvroDecoder(std::span<const RegisteredSchema::File> files,
              std::shared_ptr<const AvroSchema> references)
      : schema_(std::make_shared<AvroSchema>(files, std::move(references))) {}

  Value decode_message(std::string_view bytes, const MessageProjection& projection,
                       const ValueRules& rules) const override {
    const AvroType& type = schema_->get_root();
    if (type.kind == AvroKind::kBytes)
      return convert_binary(
          {.type = &type, .bytes = read_root_bytes(bytes, rules.has_bytes_length)});
    std::array<std::byte, 16 << 10> initial_buffer;  // NOLINT(*-member-init)
    return convert_node(TreeReader(bytes, initial_buffer).read_message(type), projection);
  }

  RecordTypes list_record_types() const override { return schema_->list_record_types(); }

  std::unique_ptr<SchemaDecoder> add_file(const RegisteredSchema::File& file) const override {
    return std::make_unique<AvroDecoder>(std::span(&file, 1), schema_);
  }

 private:
  std::shared_ptr<const AvroSchema> schema_;
};

}  // namespace

std::unique_ptr<SchemaDecoder> create_avro_decoder(const RegisteredSchema& schema) {
  return std::make_unique<AvroDecoder>(schema.files, nullptr);
}

}  // namespace epochgraph
