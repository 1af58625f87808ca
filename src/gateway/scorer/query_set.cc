#include "gateway/scorer/query_set.h"

#include <spdlog/spdlog.h>

#include "base/text.h"
#include "format/versioned_value.h"
#include "rpc/metadata/query_set_keys.h"

namespace epochgraph {
namespace {

using StoredQuerySet = format::VersionedValue<QuerySet, 1>;

}  // namespace

MetadataUpdate make_query_set_update(std::string_view name, const QuerySet* set) {
  MetadataUpdate update{fmt::format("{}{}", kQuerySetPrefix, name)};
  if (set != nullptr) update.value = encode_to_string(StoredQuerySet{*set});
  return update;
}

QuerySetTablePtr apply_query_set_updates(QuerySetTablePtr table,
                                         const std::vector<MetadataUpdate>& updates) {
  std::shared_ptr<QuerySetTable> changed;
  for (const auto& [key, value] : updates) {
    if (!key.starts_with(kQuerySetPrefix)) continue;
    if (!changed) changed = std::make_shared<QuerySetTable>(table ? *table : QuerySetTable());
    const std::string name = key.substr(kQuerySetPrefix.size());
    changed->sets.erase(name);
    if (!value) continue;
    if (Result<StoredQuerySet> stored = decode_from_string<StoredQuerySet>(*value)) {
      changed->sets[name] = std::make_shared<const QuerySet>(std::move(stored->value));
    } else {
      spdlog::error("ignoring the query set {}: {}", quote_text(name), stored.get_error().message);
    }
  }
  if (changed) return changed;
  return table;
}

QuerySetPtr find_query_set(const QuerySetTablePtr& table, std::string_view name) {
  if (!table) return nullptr;
  const auto found = table->sets.find(name);
  return found == table->sets.end() ? nullptr : found->second;
}

Error make_unknown_query_set_error(std::string_view name) {
  return make_error(ErrorCode::kNotFound, "no query set has the name {}", quote_text(name));
}

}  // namespace epochgraph
