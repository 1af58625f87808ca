#include "tools/location.h"

#include <CLI/CLI.hpp>

#include "base/text.h"
#include "tools/usage_error.h"

namespace epochgraph {

void check_local_path(const std::string& location) {
  // One slash suffices: `dbfs:/mnt` has no second one, and path libraries remove that of `s3://`.
  const std::string scheme = location.substr(0, location.find('/'));
  if (scheme.size() == location.size() || !scheme.ends_with(':')) return;
  // The rest of a URL may contain a password or a signature.
  throw UsageError(fmt::format(
      "a location with the URL scheme {} is not supported; pass a local path, and copy the files "
      "with that storage's own tool. A local directory of that name needs the prefix ./",
      quote_text(scheme)));
}

void add_location_checks(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    // CLI11 appends a colon and the description of each validator.
    const std::string type_name = option->get_type_name() + ':';
    if (type_name.starts_with("FILE:") || type_name.starts_with("DIR:"))
      option->each(check_local_path);
  }
  for (CLI::App* subcommand : command.get_subcommands({})) add_location_checks(*subcommand);
}

}  // namespace epochgraph
