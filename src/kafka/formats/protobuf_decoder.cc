#include <absl/time/civil_time.h>
#include <google/protobuf/descriptor.pb.h>
#include <google/protobuf/dynamic_message.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "cypher/value/datetime.h"
#include "cypher/value/decimal.h"
#include "kafka/formats/logical_types.h"
#include "kafka/formats/protobuf_schema.h"
#include "kafka/formats/schema_decoder.h"
#include "kafka/formats/source_message.h"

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

// The pool has a placeholder for each type that it could not resolve, and cannot tell whether that
// is a message or an enum.
void check_type_is_known(const Field* field) {
  const auto check_type = [](const auto* type) {
    if (type != nullptr && type->file()->name().ends_with(".placeholder.proto"))
      throw_error(kUnskippableCode, "the schema registry lacks the type {}", type->full_name());
  };
  check_type(field->message_type());
  check_type(field->enum_type());
}

// The library puts a value of another wire type, or one that its enum lacks, among the unknown
// fields, so that the field looks unset.
void check_value_is_known(const protobuf::Message& message, const Field* field) {
  const protobuf::UnknownFieldSet& unknown_fields =
      message.GetReflection()->GetUnknownFields(message);
  for (int index = 0; index < unknown_fields.field_count(); ++index) {
    const protobuf::UnknownField& unknown = unknown_fields.field(index);
    if (unknown.number() != field->number()) continue;
    if (field->enum_type() != nullptr && unknown.type() == protobuf::UnknownField::TYPE_VARINT) {
      throw_error(kInvalid, "the enum {} has no value {}", field->name(),
                  static_cast<std::int32_t>(unknown.varint()));
    }
    throw_error(kInvalid, "the Protobuf data does not match the field {}", field->full_name());
  }
}

// Reads the scalar fields of a type that stands for one time or decimal. A schema may define such a
// type itself, in any way.
class KnownTypeReader {
 public:
  explicit KnownTypeReader(const protobuf::Message& message) : message_(message) {}

  std::int64_t get_int32(const char* name) const {
    return message_.GetReflection()->GetInt32(message_, get_field(name, Field::CPPTYPE_INT32));
  }
  std::int64_t get_int64(const char* name) const {
    return message_.GetReflection()->GetInt64(message_, get_field(name, Field::CPPTYPE_INT64));
  }
  std::string get_bytes(const char* name) const {
    return message_.GetReflection()->GetString(message_, get_field(name, Field::CPPTYPE_STRING));
  }

 private:
  const Field* get_field(const char* name, Field::CppType expected_type) const {
    const Field* field = message_.GetDescriptor()->FindFieldByName(name);
    if (field == nullptr || field->is_repeated() || field->cpp_type() != expected_type) {
      throw_error(kUnskippableCode, "the type {} lacks the {} field {}",
                  message_.GetDescriptor()->full_name(), Field::CppTypeName(expected_type), name);
    }
    check_value_is_known(message_, field);
    return field;
  }

  const protobuf::Message& message_;
};

Value convert_date(const KnownTypeReader& reader) {
  const std::array fields{reader.get_int32("year"), reader.get_int32("month"),
                          reader.get_int32("day")};
  const absl::CivilDay day(fields[0], fields[1], fields[2]);
  if (fields[0] == 0 || fields != std::array<std::int64_t, 3>{day.year(), day.month(), day.day()})
    throw_error(kInvalid, "a google.type.Date must have a valid year, month and day");
  return make_checked_datetime(__int128{day - absl::CivilDay(1970)} * kMillisPerDay);
}

Value convert_time_of_day(const KnownTypeReader& reader) {
  std::int64_t nanoseconds = 0;
  for (const auto& [name, radix] : {std::pair("hours", 24), std::pair("minutes", 60),
                                    std::pair("seconds", 60), std::pair("nanos", 1'000'000'000)}) {
    const std::int64_t number = reader.get_int32(name);
    if (number < 0 || number >= radix)
      throw_error(kInvalid, "a google.type.TimeOfDay must have 0 to {} {}", radix - 1, name);
    nanoseconds = nanoseconds * radix + number;
  }
  return add_extra_nanoseconds(make_local_temporal(ValueType::kLocalTime, nanoseconds / 1'000'000),
                               nanoseconds);
}

// Returns nullopt unless `message` stands for one time or decimal.
std::optional<Value> convert_known_type(const protobuf::Message& message) {
  const protobuf::Descriptor& type = *message.GetDescriptor();
  const KnownTypeReader reader(message);
  if (type.full_name() == "google.protobuf.Timestamp") {
    const std::int64_t nanoseconds = reader.get_int32("nanos");
    return add_extra_nanoseconds(
        make_checked_datetime(__int128{reader.get_int64("seconds")} * 1000 +
                              divide_rounding_down(nanoseconds, 1'000'000)),
        nanoseconds);
  }
  if (type.full_name() == "google.type.Date") return convert_date(reader);
  // Release 0.3.0 read a TimeOfDay and a VariableScaleDecimal as maps.
  if (type.full_name() == "google.type.TimeOfDay" && has_exact_precision())
    return convert_time_of_day(reader);
  // Kafka Connect's converter nests Debezium's type in its user, without its namespace.
  if (type.full_name() == "confluent.type.Decimal" ||
      (type.name() == "VariableScaleDecimal" && has_exact_precision())) {
    const std::string bytes = reader.get_bytes("value");
    return convert_decimal(bytes.empty() ? std::string(1, '\0') : bytes, reader.get_int32("scale"));
  }
  return std::nullopt;
}

// `index` is that of the element in a repeated field, and otherwise negative.
Value convert_scalar(const protobuf::Message& message, const Field* field, int index) {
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
    case Field::CPPTYPE_ENUM:
      return Value::make_string(GET_ELEMENT(Enum)->name());
    case Field::CPPTYPE_STRING:
      return field->type() == Field::TYPE_BYTES ? convert_bytes(GET_ELEMENT(String))
                                                : convert_text(GET_ELEMENT(String));
    case Field::CPPTYPE_MESSAGE:
      break;
  }
#undef GET_ELEMENT
  return {};
}

// The library's parser limits the depth of a message to 100. No conversion descends into a field
// that is not set, except for one level into a map's value.
class MessageReader {
 public:
  explicit MessageReader(const ProtobufSchema& schema) : schema_(schema) {}

  Value convert_message(const protobuf::Message& message,
                        const MessageProjection& projection) const {
    if (std::optional<Value> value = convert_known_type(message)) return *std::move(value);
    const protobuf::Descriptor& type = *message.GetDescriptor();
    if (type.file()->name() == "google/protobuf/wrappers.proto" && type.field_count() == 1)
      return convert_field(message, type.field(0), MessageProjection::get_whole());
    MapBuilder map;
    for (int index = 0; index < type.field_count(); ++index) {
      const Field* field = type.field(index);
      if (const MessageProjection* selected = projection.find_field(field->name()))
        map.add_entry(field->name(), convert_field(message, field, *selected));
    }
    return std::move(map).build_map();
  }

 private:
  Value convert_element(const protobuf::Message& message, const Field* field, int index,
                        const MessageProjection& projection) const {
    if (field->message_type() == nullptr) return convert_scalar(message, field, index);
    const protobuf::Reflection& reflection = *message.GetReflection();
    return convert_message(index < 0 ? reflection.GetMessage(message, field)
                                     : reflection.GetRepeatedMessage(message, field, index),
                           projection);
  }

  static Value apply_logical_type(const ProtobufFieldTraits& traits, Value value) {
    // Release 0.3.0 ignored a field's options.
    if ((traits.temporal_encoding == nullptr && !traits.is_decimal) || !has_exact_precision())
      return value;
    if (traits.temporal_encoding != nullptr && value.is_int())
      return convert_temporal(*traits.temporal_encoding, value);
    if (traits.is_decimal && value.is_string())
      return convert_base64_decimal(value.get_string(), traits.decimal_scale);
    return value;
  }

  Value convert_field(const protobuf::Message& message, const Field* field,
                      const MessageProjection& projection) const {
    check_type_is_known(field);
    check_value_is_known(message, field);
    if (field->is_map()) return convert_map(message, field, projection);
    const protobuf::Reflection& reflection = *message.GetReflection();
    const ProtobufFieldTraits& traits = schema_.get_traits(field);
    if (!field->is_repeated()) {
      if (traits.is_null_when_unset && !reflection.HasField(message, field)) return {};
      return apply_logical_type(traits, convert_element(message, field, -1, projection));
    }
    ListBuilder list;
    for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
      list.add_element(apply_logical_type(
          traits, convert_element(message, field, index, MessageProjection::get_whole())));
    }
    return std::move(list).build_list();
  }

  Value convert_map(const protobuf::Message& message, const Field* field,
                    const MessageProjection& projection) const {
    const protobuf::Reflection& reflection = *message.GetReflection();
    const Field* key_field = field->message_type()->map_key();
    const Field* value_field = field->message_type()->map_value();
    check_type_is_known(value_field);
    MapBuilder map;
    for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
      const protobuf::Message& entry = reflection.GetRepeatedMessage(message, field, index);
      check_value_is_known(entry, key_field);
      const Value key = convert_scalar(entry, key_field, -1);
      const std::string name = key.is_string() ? std::string(key.get_string())
                               : key.is_int()  ? std::to_string(key.get_int())
                                               : fmt::format("{}", key.get_bool());
      if (const MessageProjection* selected = projection.find_field(name)) {
        check_value_is_known(entry, value_field);
        map.add_entry(name, convert_element(entry, value_field, -1, *selected));
      }
    }
    return std::move(map).build_map();
  }

  const ProtobufSchema& schema_;
};

// The library throws for each of its checks that fails.
template <typename Function>
auto catch_library_error(const Function& function) {
  try {
    return function();
  } catch (const protobuf::FatalException& exception) {
    throw_error(kUnskippableCode, "the Protobuf library cannot handle the schema: {}",
                exception.message());
  }
}

class ProtobufDecoder final : public SchemaDecoder {
 public:
  ProtobufDecoder(std::span<const RegisteredSchema::File> files,
                  std::shared_ptr<const ProtobufSchema> references)
      : schema_(std::make_shared<ProtobufSchema>(files, std::move(references))) {
    for (const protobuf::Descriptor* type : schema_->get_own_types())
      prototypes_[type] = factory_.GetPrototype(type);
  }

  Value decode_message(std::string_view bytes, const MessageProjection& projection,
                       const ValueRules& rules) const override {
    return catch_library_error([&] { return parse_message(bytes, projection, rules); });
  }

  RecordTypes list_record_types() const override { return schema_->list_record_types(); }

  std::unique_ptr<SchemaDecoder> add_file(const RegisteredSchema::File& file) const override {
    return catch_library_error(
        [&] { return std::make_unique<ProtobufDecoder>(std::span(&file, 1), schema_); });
  }

 private:
  Value parse_message(std::string_view bytes, const MessageProjection& projection,
                      const ValueRules& rules) const {
    const protobuf::Descriptor& type = read_message_type(bytes, rules.counts_map_entries);
    remaining_arena_bytes = compute_decoding_limit(bytes.size());
    alignas(std::max_align_t) std::array<char, 8 << 10> initial_block;  // NOLINT(*-member-init)
    protobuf::ArenaOptions options;
    options.initial_block = initial_block.data();
    options.initial_block_size = initial_block.size();
    options.block_alloc = allocate_arena_block;
    options.block_dealloc = [](void* block, std::size_t) { ::operator delete(block); };
    protobuf::Arena arena(options);
    protobuf::Message& message = *prototypes_.at(&type)->New(&arena);
    if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
      throw_error(kInvalid, "the Protobuf data does not match the type {}", type.full_name());
    return MessageReader(*schema_).convert_message(message, projection);
  }

  struct IndexedType {
    const protobuf::Descriptor* type = nullptr;  // Null if the indexes select none.
    std::size_t index_byte_count = 0;
  };

  // Removes the message indexes from `bytes`. Serializers differ in whether those count maps.
  const protobuf::Descriptor& read_message_type(std::string_view& bytes,
                                                std::optional<bool> counts_map_entries) const {
    IndexedType selected = resolve_indexes(bytes, counts_map_entries.value_or(false));
    if (!counts_map_entries) {
      const IndexedType alternative = resolve_indexes(bytes, true);
      // No producer sends the entry of a map as a message.
      if (alternative.type != nullptr && alternative.type != selected.type &&
          !alternative.type->options().map_entry()) {
        if (selected.type != nullptr) {
          throw_error(kUnskippableCode,
                      "the message indexes are ambiguous: they select {} if they count map "
                      "entries, as those of "
                      "Confluent's Python serializer do, and otherwise {}, as for its Java "
                      "serializer; set \"protobuf_counts_maps\" to true or false",
                      alternative.type->full_name(), selected.type->full_name());
        }
        selected = alternative;
      }
    }
    if (selected.type == nullptr)
      throw_error(kInvalid, "the message indexes select no type of the Protobuf schema");
    bytes.remove_prefix(selected.index_byte_count);
    return *selected.type;
  }

  // The indexes select a message of the file and then its nested messages. They are zigzag varints
  // behind their count, and a count of 0 stands for the first message.
  IndexedType resolve_indexes(std::string_view bytes, bool counts_map_entries) const {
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
      type = schema_->find_message_type(type, index_count == 0 ? 0 : read_number(),
                                        counts_map_entries);
      if (index_count < 0 || type == nullptr) return {};
    }
    return {type, static_cast<std::size_t>(input.CurrentPosition())};
  }

  std::shared_ptr<const ProtobufSchema> schema_;
  protobuf::DynamicMessageFactory factory_;
  absl::flat_hash_map<const protobuf::Descriptor*, const protobuf::Message*> prototypes_;
};

}  // namespace

std::unique_ptr<SchemaDecoder> create_protobuf_decoder(const RegisteredSchema& schema) {
  // The library would write a line to the standard error for each malformed message.
  [[maybe_unused]] static auto* const kPreviousHandler = protobuf::SetLogHandler(nullptr);
  return catch_library_error(
      [&] { return std::make_unique<ProtobufDecoder>(schema.files, nullptr); });
}

}  // namespace epochgraph
