#include <absl/time/civil_time.h>
#include <google/protobuf/dynamic_message.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "cypher/value/datetime.h"
#include "kafka/formats/logical_types.h"
#include "kafka/formats/protobuf_schema.h"
#include "kafka/formats/schema_decoder.h"

namespace epochgraph {
namespace {

namespace protobuf = google::protobuf;
using Field = protobuf::FieldDescriptor;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidEvent;

// An empty element of a list takes two bytes in the message, and a whole object in the arena.
thread_local std::size_t remaining_arena_bytes = 0;

void* allocate_arena_block(std::size_t size) {
  if (size > remaining_arena_bytes)
    throw_error(kInvalid, "the Protobuf data claims more memory than its size allows");
  remaining_arena_bytes -= size;
  return ::operator new(size);
}

Value convert_message(const protobuf::Message& message, const MessageProjection& projection);

// `index` is that of the element in a repeated field, and otherwise negative.
Value convert_element(const protobuf::Message& message, const Field* field, int index,
                      const MessageProjection& projection) {
  const protobuf::Reflection& reflection = *message.GetReflection();
#define GET_ELEMENT(Type)                           \
  (index < 0 ? reflection.Get##Type(message, field) \
             : reflection.GetRepeated##Type(message, field, index))
  switch (field->cpp_type()) {
    case Field::CPPTYPE_BOOL:
      return Value::make_bool(GET_ELEMENT(Bool));
    case Field::CPPTYPE_INT32:
      return Value::make_int(GET_ELEMENT(Int32));
    case Field::CPPTYPE_UINT32:
      return Value::make_int(GET_ELEMENT(UInt32));
    case Field::CPPTYPE_INT64:
      return Value::make_int(GET_ELEMENT(Int64));
    case Field::CPPTYPE_UINT64: {
      const std::uint64_t number = GET_ELEMENT(UInt64);
      if (!std::in_range<std::int64_t>(number))
        throw_error(kInvalid, "the field {} exceeds 63 bits", field->name());
      return Value::make_int(static_cast<std::int64_t>(number));
    }
    case Field::CPPTYPE_FLOAT:
      return convert_single_precision(GET_ELEMENT(Float));
    case Field::CPPTYPE_DOUBLE:
      return Value::make_float(GET_ELEMENT(Double));
    case Field::CPPTYPE_ENUM: {
      const int number = GET_ELEMENT(EnumValue);
      const protobuf::EnumValueDescriptor* symbol = field->enum_type()->FindValueByNumber(number);
      if (symbol == nullptr)
        throw_error(kInvalid, "the enum {} has no value {}", field->name(), number);
      return Value::make_string(symbol->name());
    }
    case Field::CPPTYPE_STRING:
      return field->type() == Field::TYPE_BYTES ? convert_bytes(GET_ELEMENT(String))
                                                : convert_text(GET_ELEMENT(String));
    case Field::CPPTYPE_MESSAGE:
      return convert_message(GET_ELEMENT(Message), projection);
  }
#undef GET_ELEMENT
  return {};
}

Value convert_field(const protobuf::Message& message, const Field* field,
                    const MessageProjection& projection) {
  const protobuf::Reflection& reflection = *message.GetReflection();
  // A type that the pool could not resolve may be an enum, whose value then looks absent.
  if (const protobuf::Descriptor* type = field->message_type();
      type != nullptr && type->file()->name().ends_with(".placeholder.proto")) {
    throw_error(kInvalid, "the schema registry lacks the type {}", type->full_name());
  }
  if (!field->is_repeated()) {
    const bool is_null = field->has_presence() && !field->has_default_value() &&
                         !reflection.HasField(message, field);
    return is_null ? Value() : convert_element(message, field, -1, projection);
  }
  const int element_count = reflection.FieldSize(message, field);
  if (!field->is_map()) {
    ListBuilder list;
    for (int index = 0; index < element_count; ++index)
      list.add_element(convert_element(message, field, index, MessageProjection::get_whole()));
    return std::move(list).build_list();
  }
  MapBuilder map;
  for (int index = 0; index < element_count; ++index) {
    const protobuf::Message& entry = reflection.GetRepeatedMessage(message, field, index);
    const Value key = convert_element(entry, field->message_type()->map_key(), -1, projection);
    const std::string name = key.is_string() ? std::string(key.get_string())
                             : key.is_int()  ? std::to_string(key.get_int())
                                             : fmt::format("{}", key.get_bool());
    if (const MessageProjection* selected = projection.find_field(name))
      map.add_entry(name,
                    convert_element(entry, field->message_type()->map_value(), -1, *selected));
  }
  return std::move(map).build_map();
}

// Returns nullopt unless `message` stands for one time, decimal or optional value.
std::optional<Value> convert_known_type(const protobuf::Message& message) {
  const protobuf::Descriptor& type = *message.GetDescriptor();
  const auto get_field = [&](const char* name) {
    const Field* field = type.FindFieldByName(name);
    if (field == nullptr || field->is_repeated())
      throw_error(kInvalid, "the type {} lacks the field {}", type.full_name(), name);
    return field;
  };
  const auto get_integer = [&](const char* name) {
    const Value value =
        convert_element(message, get_field(name), -1, MessageProjection::get_whole());
    if (!value.is_int()) throw_error(kInvalid, "{}.{} is no integer", type.full_name(), name);
    return value.get_int();
  };
  if (type.full_name() == "google.protobuf.Timestamp") {
    return make_checked_datetime(__int128{get_integer("seconds")} * 1000 +
                                 divide_rounding_down(get_integer("nanos"), 1'000'000));
  }
  if (type.full_name() == "google.type.Date") {
    const std::array fields{get_integer("year"), get_integer("month"), get_integer("day")};
    const absl::CivilDay day(static_cast<std::int32_t>(fields[0]),
                             static_cast<std::int32_t>(fields[1]),
                             static_cast<std::int32_t>(fields[2]));
    if (fields[0] == 0 || fields != std::array<std::int64_t, 3>{day.year(), day.month(), day.day()})
      throw_error(kInvalid, "a google.type.Date must have a valid year, month and day");
    return make_checked_datetime(__int128{day - absl::CivilDay(1970)} * kMillisPerDay);
  }
  if (type.full_name() == "confluent.type.Decimal" &&
      get_field("value")->cpp_type() == Field::CPPTYPE_STRING) {
    const std::string bytes = message.GetReflection()->GetString(message, get_field("value"));
    return convert_decimal(bytes.empty() ? std::string(1, '\0') : bytes, get_integer("scale"));
  }
  if (type.file()->name() == "google/protobuf/wrappers.proto")
    return convert_field(message, get_field("value"), MessageProjection::get_whole());
  return std::nullopt;
}

Value convert_message(const protobuf::Message& message, const MessageProjection& projection) {
  if (std::optional<Value> value = convert_known_type(message)) return *std::move(value);
  const protobuf::Descriptor& type = *message.GetDescriptor();
  MapBuilder map;
  for (int index = 0; index < type.field_count(); ++index) {
    const Field* field = type.field(index);
    if (const MessageProjection* selected = projection.find_field(field->name()))
      map.add_entry(field->name(), convert_field(message, field, *selected));
  }
  return std::move(map).build_map();
}

class ProtobufDecoder final : public SchemaDecoder {
 public:
  explicit ProtobufDecoder(const RegisteredSchema& schema)
      : file_(build_protobuf_files(schema, pool_)) {}

  Value decode_message(std::string_view bytes, const MessageProjection& projection) override {
    const protobuf::Descriptor& type = read_message_type(bytes);
    remaining_arena_bytes = compute_decoding_limit(bytes.size());
    protobuf::ArenaOptions options;
    options.initial_block = initial_block_.data();
    options.initial_block_size = initial_block_.size();
    options.block_alloc = allocate_arena_block;
    options.block_dealloc = [](void* block, std::size_t) { ::operator delete(block); };
    protobuf::Arena arena(options);
    protobuf::Message& message = *factory_.GetPrototype(&type)->New(&arena);
    if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
      throw_error(kInvalid, "the Protobuf data does not match the type {}", type.full_name());
    return convert_message(message, projection);
  }

 private:
  // Removes the indexes that select a message of the file and then its nested messages. They are
  // zigzag varints behind their count, and a count of 0 stands for the first message.
  const protobuf::Descriptor& read_message_type(std::string_view& bytes) const {
    protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                         static_cast<int>(bytes.size()));
    const auto read_number = [&] {
      std::uint32_t bits = 0;
      return input.ReadVarint32(&bits) ? protobuf::internal::WireFormatLite::ZigZagDecode32(bits)
                                       : -1;
    };
    const int index_count = read_number();
    const protobuf::Descriptor* type = nullptr;
    for (int level = 0; level < std::max(index_count, 1); ++level) {
      const int index = index_count == 0 ? 0 : read_number();
      if (index_count < 0 || index < 0 ||
          index >= (type == nullptr ? file_.message_type_count() : type->nested_type_count())) {
        throw_error(kInvalid, "the message indexes select no type of the Protobuf schema");
      }
      type = type == nullptr ? file_.message_type(index) : type->nested_type(index);
    }
    bytes.remove_prefix(input.CurrentPosition());
    return *type;
  }

  protobuf::DescriptorPool pool_;
  const protobuf::FileDescriptor& file_;
  protobuf::DynamicMessageFactory factory_;
  alignas(std::max_align_t) std::array<char, 8 << 10> initial_block_{};
};

}  // namespace

std::unique_ptr<SchemaDecoder> create_protobuf_decoder(const RegisteredSchema& schema) {
  // The library would write a line to the standard error for each malformed message.
  [[maybe_unused]] static auto* const kPreviousHandler = protobuf::SetLogHandler(nullptr);
  return std::make_unique<ProtobufDecoder>(schema);
}

}  // namespace epochgraph
