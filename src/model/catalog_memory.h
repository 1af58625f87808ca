// The memory of a Catalog. Each server keeps one for every retained epoch that changes it.
#pragma once

#include <cstdint>

#include "model/catalog.h"

namespace epochgraph {

// An upper estimate.
std::uint64_t estimate_catalog_bytes(const Catalog& catalog);

}  // namespace epochgraph
