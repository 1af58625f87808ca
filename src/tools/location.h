// The check that every argument which names a file or a directory passes.
#pragma once

#include <string>

namespace CLI {
class App;
}  // namespace CLI

namespace epochgraph {

// Throws a UsageError if `location` has a URL scheme: its first slash follows a colon.
void check_local_path(const std::string& location);

// Applies check_local_path to each option of `command` and of its subcommands whose type name is
// FILE or DIR.
void add_location_checks(CLI::App& command);

}  // namespace epochgraph
