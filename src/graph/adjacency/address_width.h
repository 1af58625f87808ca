// A switch that makes the layout of edge blocks independent of the allocator's addresses.
#pragma once

namespace epochgraph {

// If true, a column of string addresses is 64 bits wide. Otherwise its width depends on the
// distance between the strings, and so do the block's size and the work of later maintenance.
// It costs memory, so only the simulation sets it, to reproduce a seed
// (journal/bugs/TEST-4-simulation-depends-on-addresses.md).
constinit inline thread_local bool has_full_width_addresses = false;

}  // namespace epochgraph
