#include "tools/backup/id_text_table.h"

#include "model/export_format.h"

namespace epochgraph {

void IdTextTable::Batch::add_record(const NodeKey& key, const Record& record) {
  if (record.operation != Operation::kUpsertNode || record.node.id.type != ScalarType::kString)
    return;
  texts += record.node.id.text;
  sizes.emplace_back(key, record.node.id.text.size());
}

void IdTextTable::add_ids(const Batch& batch) {
  if (batch.sizes.empty()) return;
  ByteReader reader(store_bytes(batch.texts));
  const std::lock_guard lock(mutex_);
  for (const auto& [key, size] : batch.sizes) texts_[key] = reader.read_raw(size);
}

bool IdTextTable::resolve_endpoint(NodeReference& node) const {
  if (node.id.type != ScalarType::kString) return true;
  if (node.id.text.size() != sizeof(IdHashBytes)) return false;
  const auto entry = texts_.find(parse_id_hash(node.label, node.id.text));
  if (entry == texts_.end()) return false;
  node.id.text = entry->second;
  return true;
}

std::string_view IdTextTable::store_bytes(std::string_view bytes) {
  const std::lock_guard lock(mutex_);
  auto* copy = static_cast<char*>(buffers_.allocate(bytes.size() + 1, 1));
  std::ranges::copy(bytes, copy);
  return {copy, bytes.size()};
}

}  // namespace epochgraph
