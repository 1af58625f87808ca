// libavro reads a message into a tree of this file's nodes. Its own generic values would allocate
// whatever a count in the message claims, and would recurse as deeply as the message does.
#include <absl/container/inlined_vector.h>

#include <cstring>
#include <memory_resource>

#include "kafka/formats/avro_schema.h"
#include "kafka/formats/schema_decoder.h"

// These replace libavro's functions, which format every thread's errors into one global buffer.
extern "C" void avro_set_error(const char* /*format*/, ...) {}
extern "C" void avro_prefix_error(const char* /*format*/, ...) {}

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidEvent;
constexpr std::uint32_t kMaxDepth = 128;

struct Node {
  const AvroType* type = nullptr;
  std::uint32_t depth = 0;
  std::int64_t integer = 0;
  double number = 0;
  std::string_view bytes;
  const char* key = nullptr;  // In a map.
  Node* first_child = nullptr;
  Node* last_child = nullptr;
  Node* next_sibling = nullptr;
};

// The memory of one message: its nodes, and what libavro allocates on this thread meanwhile.
class MessageArena {
 public:
  MessageArena(std::span<std::byte> initial_buffer, std::size_t max_bytes)
      : resource_(initial_buffer.data(), initial_buffer.size()), remaining_bytes_(max_bytes) {
    current = this;
  }
  MessageArena(const MessageArena&) = delete;
  MessageArena& operator=(const MessageArena&) = delete;
  ~MessageArena() { current = nullptr; }

  // No exception may pass through libavro.
  void* allocate_bytes(std::size_t size) noexcept {
    if (size > remaining_bytes_) return nullptr;
    remaining_bytes_ -= size;
    try {
      return resource_.allocate(size + 1, alignof(Node));
    } catch (const std::bad_alloc&) {
      has_failed_allocation = true;
      return nullptr;
    }
  }

  static inline thread_local MessageArena* current = nullptr;
  bool has_failed_allocation = false;

 private:
  std::pmr::monotonic_buffer_resource resource_;
  std::size_t remaining_bytes_;
};

// While it reads a message, libavro allocates and frees, but never resizes.
void* allocate_for_library(void* /*user_data*/, void* pointer, std::size_t /*old_size*/,
                           std::size_t size) {
  if (MessageArena::current != nullptr)
    return size == 0 ? nullptr : MessageArena::current->allocate_bytes(size);
  if (size > 0) return std::realloc(pointer, size);
  std::free(pointer);
  return nullptr;
}

using Interface = const avro_value_iface_t*;
avro_value_iface_t& get_node_interface();

const Node& get_node(const void* self) { return *static_cast<const Node*>(self); }
Node& get_node(void* self) { return *static_cast<Node*>(self); }

int add_child(Node& parent, std::size_t type_index, avro_value_t* child) {
  void* memory = MessageArena::current->allocate_bytes(sizeof(Node));
  if (memory == nullptr || parent.depth == kMaxDepth) return ENOMEM;
  Node* node = new (memory) Node{parent.type->children[type_index], parent.depth + 1};
  (parent.last_child != nullptr ? parent.last_child->next_sibling : parent.first_child) = node;
  parent.last_child = node;
  *child = {&get_node_interface(), node};
  return 0;
}

template <typename Number>
int set_number(Interface, void* self, Number number) {
  if constexpr (std::is_integral_v<Number>) {
    get_node(self).integer = number;
  } else {
    get_node(self).number = number;
  }
  return 0;
}

// The buffer is in the arena. That of a string includes a terminator.
template <std::size_t kTerminatorBytes>
int set_bytes(Interface, void* self, avro_wrapped_buffer_t* buffer) {
  get_node(self).bytes = {static_cast<const char*>(buffer->buf), buffer->size - kTerminatorBytes};
  return 0;
}

avro_value_iface_t& get_node_interface() {
  static avro_value_iface_t interface{
      .reset = [](Interface, void*) { return 0; },
      .get_type = [](Interface, const void* self) { return get_node(self).type->kind; },
      .get_schema = [](Interface, const void* self) { return get_node(self).type->schema; },
      .set_boolean = set_number<int>,
      .give_bytes = set_bytes<0>,
      .set_double = set_number<double>,
      .set_float = set_number<float>,
      .set_int = set_number<std::int32_t>,
      .set_long = set_number<std::int64_t>,
      .set_null = [](Interface, void*) { return 0; },
      .give_string_len = set_bytes<1>,
      .set_enum =
          [](Interface, void* self, int index) {
            get_node(self).integer = index;
            return index >= 0 && index < std::ssize(get_node(self).type->names) ? 0 : EINVAL;
          },
      .give_fixed = set_bytes<0>,
      .get_size =
          [](Interface, const void* self, std::size_t* size) {
            *size = get_node(self).type->children.size();
            return 0;
          },
      // libavro asks for each field of a record once, in order.
      .get_by_index =
          [](Interface, const void* self, std::size_t index, avro_value_t* child, const char**) {
            return add_child(const_cast<Node&>(get_node(self)), index, child);
          },
      .append = [](Interface, void* self, avro_value_t* child,
                   std::size_t*) { return add_child(get_node(self), 0, child); },
      .add =
          [](Interface, void* self, const char* key, avro_value_t* child, std::size_t*, int*) {
            const int status = add_child(get_node(self), 0, child);
            if (status == 0) get_node(child->self).key = key;
            return status;
          },
      .set_branch = [](Interface, void* self, int index,
                       avro_value_t* child) { return add_child(get_node(self), index, child); }};
  return interface;
}

Value convert_binary(const Node& node) {
  if (node.type->decimal_scale) return convert_decimal(node.bytes, node.type->decimal_scale);
  if (!node.type->is_uuid) return convert_bytes(node.bytes);
  std::string text;
  for (const unsigned char byte : node.bytes) {
    if (text.size() == 8 || text.size() == 13 || text.size() == 18 || text.size() == 23)
      text += '-';
    text += fmt::format("{:02x}", byte);
  }
  return Value::make_string(text);
}

Value convert_variable_scale_decimal(const Node& record) {
  if (record.type->names != std::vector<std::string_view>{"scale", "value"})
    throw_error(kInvalid, "a value of {} needs the fields scale and value",
                kVariableScaleDecimalName);
  return convert_decimal(record.last_child->bytes, record.first_child->integer);
}

Value convert_node(const Node& node, const MessageProjection& projection);

Value convert_selected_fields(const Node& record, const MessageProjection& projection) {
  absl::InlinedVector<const Node*, 64> fields;
  for (const Node* child = record.first_child; child != nullptr; child = child->next_sibling)
    fields.push_back(child->type->kind == AVRO_UNION ? child->first_child : child);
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
    return node.type->kind == AVRO_NULL ? Value() : convert_node(node, field);
  });
}

Value convert_node(const Node& node, const MessageProjection& projection) {
  const AvroType& type = *node.type;
  switch (type.kind) {
    case AVRO_BOOLEAN:
      return Value::make_bool(node.integer != 0);
    case AVRO_INT32:
    case AVRO_INT64:
      return type.temporal_encoding == nullptr
                 ? Value::make_int(node.integer)
                 : convert_temporal(*type.temporal_encoding, Value::make_int(node.integer));
    case AVRO_FLOAT:
      return convert_single_precision(static_cast<float>(node.number));
    case AVRO_DOUBLE:
      return Value::make_float(node.number);
    case AVRO_STRING:
      return convert_text(node.bytes);
    case AVRO_BYTES:
    case AVRO_FIXED:
      return convert_binary(node);
    case AVRO_ENUM:
      return Value::make_string(type.names[node.integer]);
    case AVRO_UNION:
      return convert_node(*node.first_child, projection);
    case AVRO_ARRAY: {
      ListBuilder list;
      for (const Node* child = node.first_child; child != nullptr; child = child->next_sibling)
        list.add_element(convert_node(*child, MessageProjection::get_whole()));
      return std::move(list).build_list();
    }
    case AVRO_RECORD:
    case AVRO_MAP: {
      if (type.is_variable_scale_decimal) return convert_variable_scale_decimal(node);
      if (is_avro_record(type.schema) && !projection.is_whole())
        return convert_selected_fields(node, projection);
      MapBuilder map;
      std::size_t index = 0;
      for (const Node* child = node.first_child; child != nullptr; child = child->next_sibling) {
        const std::string_view name = child->key != nullptr ? child->key : type.names[index++];
        if (const MessageProjection* field = projection.find_field(name))
          map.add_entry(name, convert_node(*child, *field));
      }
      return std::move(map).build_map();
    }
    default:
      return {};
  }
}

class AvroDecoder final : public SchemaDecoder {
 public:
  explicit AvroDecoder(const RegisteredSchema& schema) : schema_(schema) {}

  Value decode_message(std::string_view bytes, const MessageProjection& projection) override {
    const std::size_t max_bytes = compute_decoding_limit(bytes.size());
    MessageArena arena(initial_buffer_, max_bytes);
    Node root{&schema_.get_root()};
    avro_value_t value{&get_node_interface(), &root};
    // The arena owns it.
    avro_reader_t reader = avro_reader_memory(bytes.data(), std::ssize(bytes));
    const int status = reader == nullptr ? ENOMEM : avro_value_read(reader, &value);
    if (arena.has_failed_allocation) throw std::bad_alloc();
    if (status == ENOMEM) {
      throw_error(kInvalid, "the Avro data claims over {} bytes of memory or {} levels of nesting",
                  max_bytes, kMaxDepth);
    }
    char next_byte = 0;
    if (status != 0 || avro_read(reader, &next_byte, 1) == 0)
      throw_error(kInvalid, "the Avro data does not match its schema");
    return convert_node(root, projection);
  }

 private:
  AvroSchema schema_;
  std::array<std::byte, 16 << 10> initial_buffer_{};
};

}  // namespace

std::unique_ptr<SchemaDecoder> create_avro_decoder(const RegisteredSchema& schema) {
  [[maybe_unused]] static const bool kHasAllocator = [] {
    avro_set_allocator(allocate_for_library, nullptr);
    return true;
  }();
  return std::make_unique<AvroDecoder>(schema);
}

}  // namespace epochgraph
