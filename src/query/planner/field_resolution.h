// Resolves property names to their storage, for each label or edge type that an operator may meet.
#pragma once

#include "query/plan/plan.h"

namespace epochgraph {

FieldAccess resolve_node_field(const Catalog& catalog, LabelId label, const FieldLoad& load);
DataLocation get_location(const FieldAccess& node_field);

// Fill in the operator's FieldAccess lists, once its loads are final.
void resolve_fields(const Catalog& catalog, LoadNodeOperator& load);
void resolve_fields(const Catalog& catalog, ExpandOperator& expand);

}  // namespace epochgraph
