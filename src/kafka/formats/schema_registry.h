// The schemas that a source's messages name by id, fetched once from a schema registry.
// Threads: load_schema and clear_schemas exclude every other call; find_schema is for any thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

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

using RegisteredSchemaPtr = std::shared_ptr<const RegisteredSchema>;

class SchemaRegistry {
 public:
  explicit SchemaRegistry(RegistryClient client) : client_(std::move(client)) {}

  // Fails with kNotFound if the registry has no schema `id`, and otherwise with kUnavailable.
  Status load_schema(std::uint32_t id);
  // Returns nullptr unless it is loaded.
  const RegisteredSchemaPtr* find_schema(std::uint32_t id) const;
  // True if the loaded schemas have reached their limit of memory.
  bool is_full() const;
  void clear_schemas();

 private:
  struct Download;

  // Appends the schema at `path` as the file `name`, after its references. Returns its type.
  std::string fetch_file(const std::string& path, std::string name, Download& download);

  RegistryClient client_;
  absl::flat_hash_map<std::uint32_t, RegisteredSchemaPtr> schemas_;
  std::size_t byte_count_ = 0;
};

}  // namespace epochgraph
