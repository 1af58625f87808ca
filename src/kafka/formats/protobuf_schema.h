// The descriptors of a registered Protobuf schema and of the files that it imports. The library
// gets only the messages, fields and enums, as proto2: its other features can fail its checks, and
// it refuses proto3 files that Java's library accepts.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <google/protobuf/descriptor.h>

#include <span>

#include "kafka/formats/logical_types.h"
#include "kafka/formats/schema_registry.h"

namespace epochgraph {

// What the library's descriptor of a field does not tell.
struct ProtobufFieldTraits {
  bool is_null_when_unset = false;
  // From the parameters "connect.name" and "scale" of the option confluent.field_meta.
  const TemporalEncoding* temporal_encoding = nullptr;
  bool is_decimal = false;
  std::optional<std::int64_t> decimal_scale;
};

class ProtobufSchema {
 public:
  // A file is the text of a .proto file, or a FileDescriptorProto in base64. It may import those of
  // `references`, which may be null. Throws ErrorException with kUnskippableCode.
  ProtobufSchema(std::span<const RegisteredSchema::File> files,
                 std::shared_ptr<const ProtobufSchema> references);

  // The message that a registry's serializer numbers `index` in `parent`, or in the schema's own
  // file if `parent` is null. Returns nullptr if there is none. `counts_map_entries` says whether
  // the serializer numbers the entry type of each `map<>` of a text.
  const google::protobuf::Descriptor* find_message_type(const google::protobuf::Descriptor* parent,
                                                        int index, bool counts_map_entries) const;
  const ProtobufFieldTraits& get_traits(const google::protobuf::FieldDescriptor* field) const {
    const auto entry = traits_.find(field);
    return entry != traits_.end() ? entry->second : references_->get_traits(field);
  }
  // Those of the schema's own file, with the nested ones.
  const std::vector<const google::protobuf::Descriptor*>& get_own_types() const {
    return own_types_;
  }
  RecordTypes list_record_types() const;

 private:
  const google::protobuf::FileDescriptor& build_file(const std::string& name,
                                                     std::string_view text);
  void build_known_import(const std::string& name);
  void add_traits(const google::protobuf::DescriptorProto& source,
                  const google::protobuf::Descriptor& type, bool is_proto3, bool is_text);

  std::shared_ptr<const ProtobufSchema> references_;
  google::protobuf::DescriptorPool pool_;
  const google::protobuf::FileDescriptor* file_ = nullptr;
  absl::flat_hash_map<const google::protobuf::FieldDescriptor*, ProtobufFieldTraits> traits_;
  // The parser creates one for each `map<>` of a text.
  absl::flat_hash_set<const google::protobuf::Descriptor*> generated_entry_types_;
  std::vector<const google::protobuf::Descriptor*> own_types_;
  std::size_t message_type_count_ = 0;
};

}  // namespace epochgraph
