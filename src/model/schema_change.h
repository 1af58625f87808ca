// The rules by which one schema may follow another. See journal/design/schema-changes.md.
#pragma once

#include "base/result.h"
#include "model/schema.h"

namespace epochgraph {

// The changes that a request consents to. Each includes the previous ones. The numeric values are
// part of the wire format.
enum class SchemaConsent : std::uint8_t {
  kAddition,
  kRemoval,   // Of an index or a ttl.
  kDataLoss,  // Drops, and a ttl that expires stored edges.
};

// Returns `requested` with the ids of `current`. Whatever it omits stays as a dropped definition.
// Fails with kInvalidSchema if a change is unsupported, or exceeds `consent`.
Result<Schema> change_schema(const Schema& current, const Schema& requested,
                             SchemaConsent consent = SchemaConsent::kAddition);

// True if `schema` cannot be stored below cluster version 4.
bool has_rules_or_drops(const Schema& schema);
// True if `changed`, a result of change_schema for `current`, only adds labels, edge types,
// endpoints, properties and indexes. Below cluster version 4, a node may support no other change.
bool is_plain_extension(const Schema& current, const Schema& changed);

}  // namespace epochgraph
