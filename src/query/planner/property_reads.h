// The declared properties on which a query's result can depend.
#pragma once

#include <set>
#include <string>

#include "cypher/binder/bound_query.h"

namespace epochgraph {

// By name, since the schema of a backup has its own ids.
struct DeclaredProperty {
  bool is_of_edge = false;
  std::string owner_name;  // The label or the edge type.
  std::string name;
  auto operator<=>(const DeclaredProperty&) const = default;
};

// The properties that `query`, which is bound under `schema`, may read by a name in its text. A
// read counts for every label and edge type that the static type of its subject allows.
std::set<DeclaredProperty> list_read_properties(const BoundQuery& query, const Schema& schema);
bool is_declared(const DeclaredProperty& property, const Schema& schema);

}  // namespace epochgraph
