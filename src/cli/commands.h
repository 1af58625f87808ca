// The subcommands of `epochgraph`. Each group is defined in a file of its own and is listed in
// main.cc. A subcommand fails by throwing an ErrorException, which main prints.
#pragma once

#include <CLI/CLI.hpp>
#include <memory>

#include "base/result.h"
#include "tools/usage_error.h"

namespace epochgraph {

void add_cluster_commands(CLI::App& app);
void add_membership_commands(CLI::App& app);  // After add_cluster_commands.
void add_node_commands(CLI::App& app);
void add_config_commands(CLI::App& app);
void add_schema_command(CLI::App& app);
void add_ingest_command(CLI::App& app);
void add_import_command(CLI::App& app);
void add_export_command(CLI::App& app);
void add_source_command(CLI::App& app);
void add_query_commands(CLI::App& app);
void add_scorer_commands(CLI::App& app);
void add_status_command(CLI::App& app);
void add_backup_command(CLI::App& app);
void add_recover_command(CLI::App& backup_command);
void add_restore_command(CLI::App& app);

// A CLI::Validator's function, for an option that takes a decimal number.
std::string normalize_unsigned_integer(std::string& text);

// Makes `command` call `run`. Returns the options to bind flags to; `command` owns them.
template <typename Options>
Options& bind_command(CLI::App& command, void (*run)(const Options&)) {
  const auto options = std::make_shared<Options>();
  command.callback([options, run] { run(*options); });
  return *options;
}

}  // namespace epochgraph
