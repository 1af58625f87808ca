// The schemas that a source's messages name by id, fetched from a schema registry and compiled.
// Threads: load_schema and evict_schemas exclude every other call; find_schema is for any thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "kafka/formats/renamed_fields.h"

namespace epochgraph {

struct RegistryAccess {
  std::string url;
  std::string ca_path;
  std::string username;
  std::string password;
};

struct RegistryResponse {
  int status = 0;
  std::string body;
};

// Sends a GET request for a path below the registry's URL, and blocks for a few seconds at most.
using RegistryClient = std::function<Result<RegistryResponse>(const std::string& path)>;
// Does not connect. Fails with kInvalidRequest for a malformed URL or an unreadable file.
using RegistryClientFactory = std::function<Result<RegistryClient>(const RegistryAccess&)>;

struct RegisteredSchema {
  struct File {
    std::string name;  // As the referring schema calls it. Empty for the last file.
    std::string text;
  };

  std::string type;         // AVRO, PROTOBUF or JSON.
  std::vector<File> files;  // Each after those that it refers to; the schema itself is the last.
};

class SchemaDecoder;

struct CompiledSchema {
  std::string type;
  Result<std::shared_ptr<const SchemaDecoder>> decoder;
  std::size_t byte_count = 0;  // Its charge, which follows the size of its texts.
  std::shared_ptr<const SchemaDecoder> references;  // Null if it has none.
};

class SchemaRegistry {
 public:
  explicit SchemaRegistry(RegistryClient client) : client_(std::move(client)) {}

  // Fails with kNotFound if the registry lacks schema `id` or one of its references, or if the
  // schema exceeds the limits; as check_renamed_fields does for one of its last earlier versions;
  // and otherwise with kUnavailable.
  Status load_schema(std::uint32_t id, const MappedFieldNames& mapped_names = {});
  // Returns nullptr unless it is loaded.
  const CompiledSchema* find_schema(std::uint32_t id) const;
  // Unloads as few schemas as their limit of memory requires.
  void evict_schemas();

 private:
  struct Download;

  // Appends the schema at `path` as the file `name`, after its references. Returns its type.
  std::string fetch_file(const std::string& path, std::string name, Download& download);
  // Compiles the files that precede the last of `schema`, unless another schema has the same.
  std::shared_ptr<const SchemaDecoder> share_references(RegisteredSchema schema);
  CompiledSchema fetch_schema(const std::string& path);
  // The paths of the versions before schema `id`, in each of its subjects.
  std::vector<std::string> list_earlier_versions(std::uint32_t id);
  void check_earlier_versions(std::uint32_t id, const CompiledSchema& schema,
                              const MappedFieldNames& mapped_names);

  RegistryClient client_;
  absl::flat_hash_map<std::uint32_t, CompiledSchema> schemas_;
  // By their type, names and texts. The size of the key is the charge.
  absl::flat_hash_map<std::string, std::shared_ptr<const SchemaDecoder>> references_;
  std::size_t byte_count_ = 0;
};

}  // namespace epochgraph
