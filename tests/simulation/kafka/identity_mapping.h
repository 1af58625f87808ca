// A source's mapping under which a message with one of the simulation's events yields that event.
#pragma once

#include <string>

namespace epochgraph::simulation {

// Returns a JSON array.
std::string make_identity_mapping();

}  // namespace epochgraph::simulation
