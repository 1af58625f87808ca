// The catalog of a bulk load's rows. It differs from the cluster's only if the load replaces the
// schema, which takes effect in the commit epoch: no replica applies that epoch to its old graph.
// See journal/bugs/PROMISE-7-epochs-and-schema-of-a-restore.md.
#pragma once

#include "model/catalog.h"

namespace epochgraph {

// Makes the load of `catalog` replace the schema by `schema_json`, unless they are equal.
Status set_replacement_schema(const std::string& schema_json, Catalog& catalog);
// Sets the replicated properties of make_loaded_catalog(catalog).
void set_loaded_replicated_properties(std::vector<ReplicatedProperty> properties, Catalog& catalog);
// Returns `catalog`, which has a load, with the schema and the replicated properties of that load.
Catalog make_loaded_catalog(Catalog catalog);

}  // namespace epochgraph
