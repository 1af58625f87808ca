#include <sodium.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/text_table.h"
#include "server/heap_tuning.h"
#include "tools/location.h"

// Defaults for jemalloc; the environment variable MALLOC_CONF overrides them. Without a background
// thread, it returns an arena's free pages to the system only while a thread allocates from it.
// Above the oversize threshold it would return a buffer at once, and fault in the next one again.
// server/heap_tuning.cc decides which extents stay mapped. Each arena maps a few megabytes when
// install_extent_hooks creates it.
extern "C" {
const char* malloc_conf =
    "background_thread:true,max_background_threads:1,oversize_threshold:0,narenas:4,retain:false";
}

int main(int argument_count, char** arguments) {
  using namespace epochgraph;
  install_extent_hooks();
  GRAPH_CHECK(sodium_init() >= 0, "cannot initialize libsodium");
  spdlog::set_default_logger(spdlog::stderr_logger_mt("epochgraph"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);

  CLI::App app("A distributed graph store that answers every query from one snapshot.",
               "epochgraph");
  app.set_version_flag("--version", "epochgraph " EPOCHGRAPH_VERSION);
  app.require_subcommand(1);
  // Without a valid subcommand, the help lists them.
  app.failure_message([](const CLI::App* root, const CLI::Error& error) {
    if (!root->get_subcommands().empty()) return CLI::FailureMessage::simple(root, error);
    const std::vector<std::string> words = root->remaining();
    if (words.empty()) return root->help();
    return fmt::format("{}\nerror: {} is not a subcommand\n", root->help(), quote_text(words[0]));
  });
  app.get_formatter()->column_width(32);
  add_cluster_commands(app);
  add_schema_command(app);
  add_import_command(app);
  add_export_command(app);
  add_ingest_command(app);
  add_source_command(app);
  add_query_commands(app);
  add_scorer_commands(app);
  add_status_command(app);
  add_backup_command(app);
  add_restore_command(app);
  add_membership_commands(app);
  add_config_commands(app);
  add_node_commands(app);
  add_location_checks(app);
  app.footer(
      "Example:\n"
      "  epochgraph cluster start --dir /tmp/graph\n"
      "  epochgraph schema schema.json\n"
      "  epochgraph import --nodes Account=accounts.csv\n"
      "  epochgraph query 'MATCH (a:Account) RETURN count(a)'\n\n"
      "Run `epochgraph SUBCOMMAND --help` for its options.");

  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const UsageError& error) {
    print_error(error.what());
    return 2;
  } catch (const std::exception& error) {
    print_error(error.what());
    return 1;
  }
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    fmt::print(stderr, "error: cannot write to standard output\n");
    return 1;
  }
  return 0;
}
