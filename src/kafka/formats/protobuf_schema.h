// The descriptors of a registered Protobuf schema and of the files that it imports.
#pragma once

#include <google/protobuf/descriptor.h>

#include "kafka/formats/schema_registry.h"

namespace epochgraph {

// Adds the files of `schema` to `pool`, which is empty, and returns the last. A file is the text of
// a .proto file, or a FileDescriptorProto in base64. Throws ErrorException.
const google::protobuf::FileDescriptor& build_protobuf_files(
    const RegisteredSchema& schema, google::protobuf::DescriptorPool& pool);

}  // namespace epochgraph
