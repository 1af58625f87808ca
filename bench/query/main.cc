// Measures queries in one thread, without network or ingestion: the rounds, bytes and CPU time of
// their execution, on the coordinator and on storage.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <fstream>
#include <map>
#include <sstream>

#include "bench/payments/graph_shape.h"
#include "bench/payments/profile_options.h"
#include "bench/query/workloads.h"

namespace epochgraph::bench {
namespace {

Duration get_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

struct Options {
  std::string schema_path;  // Empty: that of the profile.
  Profile profile;
  double scale = 0.1;
  InProcessOptions cluster{.partition_count = 60, .work_budget = 20'000};
  std::uint64_t query_count = 20'000;
  std::uint32_t repeat_count = 3;
  std::uint32_t max_run_ms = 300;
  std::uint32_t concurrency = 64;
  std::vector<std::size_t> batch_sizes{FragmentExecution::kMaxBatchSize};
  std::string event_file;
  std::string query_file;
  std::vector<std::string> template_names;
  bool splits_hub = false;
  bool times_slices = false;
  bool prints_plans = false;
};

struct Totals {
  std::size_t query_count = 0;
  QueryCounters counters;
  Duration total_time{};
  Duration storage_time{};
  Duration longest_coordinator_slice{};
  Duration longest_storage_slice{};
};

struct Client {
  std::unique_ptr<QueryExecution> execution;
  bool is_running = false;
  std::size_t first_message = 0;
  std::size_t message_end = 0;
};

class QueryBenchmark {
 public:
  explicit QueryBenchmark(const Options& options) : options_(options) {
    std::stringstream schema_json;
    schema_json << std::ifstream(options.schema_path).rdbuf();
    cluster_ = get_or_throw(InProcessCluster::create(schema_json.str(), options.cluster));
    groups_ = options.query_file.empty()
                  ? load_payments(*cluster_, GraphShape(options.scale, 1, options.profile),
                                  options.splits_hub, options.query_count)
                  : load_files(*cluster_, options.event_file, options.query_file);
    if (options.times_slices) {
      cluster_->slice_callback = [this] { finish_slice(totals_.longest_storage_slice); };
    }
    while (clients_.size() < options.concurrency) {
      clients_.push_back({std::make_unique<QueryExecution>(options_.cluster.settings)});
    }
  }

  void run_benchmark() {
    fmt::print("{:<28}{:>7}{:>9}{:>10}{:>10}{:>10}{:>15}{:>11}{}\n", "per query", "rounds",
               "requests", "edges", "bytes out", "bytes in", "coordinator us", "storage us",
               options_.times_slices ? "  longest slices, us" : "");
    for (const QueryGroup& group : groups_) {
      const std::vector<std::string>& names = options_.template_names;
      if (!names.empty() && std::ranges::count(names, group.name) == 0) continue;
      if (options_.prints_plans) print_plan(group.calls[0].text);
      measure_group(group);
    }
  }

 private:
  // The batch sizes alternate, so that a change in the machine's load affects all of them.
  void measure_group(const QueryGroup& group) {
    std::map<std::size_t, std::vector<Totals>> runs;
    for (std::uint32_t repeat = 0; repeat < options_.repeat_count; ++repeat) {
      for (const std::size_t batch_size : options_.batch_sizes) {
        batch_size_ = batch_size;
        runs[batch_size].push_back(run_queries(group.calls));
      }
    }
    for (const auto& [batch_size, totals] : runs) {
      print_totals(runs.size() > 1 ? fmt::format("{}/{}", group.name, batch_size) : group.name,
                   std::ranges::min(totals, {}, [](const Totals& run) {
                     return run.total_time / run.query_count;
                   }));
    }
  }

  void print_plan(const std::string& text) {
    for (const auto& row : get_or_throw(cluster_->run_query("EXPLAIN " + text)).rows) {
      fmt::print("{}\n", row[0].get_string());
    }
  }

  // Ends the timing of one slice and starts that of the next.
  void finish_slice(Duration& longest_time) {
    if (!options_.times_slices) return;
    const Duration now = get_cpu_time();
    longest_time = std::max(longest_time, now - std::exchange(slice_start_, now));
  }

  // Queries take turns, one round each, so that their state leaves the CPU cache as on a gateway.
  Totals run_queries(const std::vector<QueryCall>& calls) {
    totals_ = {};
    const Duration start = slice_start_ = get_cpu_time();
    std::size_t end_count = calls.size();
    // The concurrency rises by one per turn, so that a run of slow queries ends in time.
    for (std::size_t turn = 1, finished_count = 0; finished_count < end_count; ++turn) {
      for (Client& client : std::span(clients_).first(std::min(turn, clients_.size()))) {
        if (client.is_running && !advance_query(client)) ++finished_count;
        if (client.is_running || totals_.query_count == end_count) continue;
        const QueryCall& call = calls[totals_.query_count++];
        client.execution->start(
            get_or_throw(plan_cache_.get_plan(call.text, cluster_->get_catalog())), call.parameters,
            {cluster_->get_epoch(), InProcessCluster::kStartTime, 0});
        if (!advance_query(client)) ++finished_count;
      }
      const Duration storage_start = get_cpu_time();
      run_messages();
      const Duration now = get_cpu_time();
      totals_.storage_time += now - storage_start;
      totals_.total_time = now - start;
      if (totals_.total_time > options_.max_run_ms * 1ms) end_count = totals_.query_count;
      messages_.swap(replies_);
      message_count_ = 0;
    }
    return totals_;
  }

  void run_messages() {
    const std::span<SubRequest> messages = std::span(messages_).first(message_count_);
    if (!options_.times_slices) {
      return cluster_->run_fragments(messages, cluster_->get_epoch(), batch_size_);
    }
    for (SubRequest& message : messages) {
      message.bytes =
          cluster_->run_fragment(message.partition, message.bytes, cluster_->get_epoch());
      finish_slice(totals_.longest_storage_slice);
    }
  }

  // Delivers the client's replies and queues its next round. Returns false if the query finished.
  bool advance_query(Client& client) {
    QueryExecution& execution = *client.execution;
    for (std::size_t index = client.first_message; index < client.message_end; ++index) {
      execution.add_reply(replies_[index].id, replies_[index].bytes);
    }
    const ExecutionState state = execution.run(options_.cluster.work_budget);
    finish_slice(totals_.longest_coordinator_slice);
    if (state == ExecutionState::kFailed) throw ErrorException(execution.get_error());
    client.first_message = message_count_;
    for (const SubRequest& request : execution.get_new_requests()) {
      if (message_count_ == messages_.size()) messages_.emplace_back();
      messages_[message_count_++] = request;
    }
    client.message_end = message_count_;
    client.is_running = state != ExecutionState::kFinished;
    if (client.is_running) return true;
    const QueryCounters& counters = execution.get_counters();
    QueryCounters& totals = totals_.counters;
    totals.round_count += counters.round_count;
    totals.sub_request_count += counters.sub_request_count;
    totals.edge_count += counters.edge_count;
    totals.request_bytes += counters.request_bytes;
    totals.reply_bytes += counters.reply_bytes;
    execution.clear();
    while (!execution.free_garbage(options_.cluster.work_budget)) {
      finish_slice(totals_.longest_coordinator_slice);
    }
    finish_slice(totals_.longest_coordinator_slice);
    return false;
  }

  void print_totals(std::string_view name, const Totals& totals) const {
    const auto average = [&](auto total) {
      return static_cast<double>(total) / static_cast<double>(totals.query_count);
    };
    const QueryCounters& counters = totals.counters;
    fmt::print("{:<28}{:>7.2f}{:>9.1f}{:>10.1f}{:>10.0f}{:>10.0f}{:>15.2f}{:>11.2f}", name,
               average(counters.round_count), average(counters.sub_request_count),
               average(counters.edge_count), average(counters.request_bytes),
               average(counters.reply_bytes),
               average((totals.total_time - totals.storage_time).count()) / 1000,
               average(totals.storage_time.count()) / 1000);
    if (options_.times_slices) {
      fmt::print("{:>10}{:>10}", totals.longest_coordinator_slice / 1us,
                 totals.longest_storage_slice / 1us);
    }
    fmt::print("\n");
    std::fflush(stdout);
  }

  const Options options_;
  std::unique_ptr<InProcessCluster> cluster_;
  PlanCache plan_cache_{options_.cluster.settings};
  std::vector<Client> clients_;
  std::vector<QueryGroup> groups_;
  std::size_t batch_size_ = 1;
  Totals totals_;
  Duration slice_start_{};
  // The sub-requests of the current turn, and the replies of the previous one.
  std::vector<SubRequest> messages_;
  std::size_t message_count_ = 0;
  std::vector<SubRequest> replies_;
};

}  // namespace
}  // namespace epochgraph::bench

int main(int argument_count, char** arguments) {
  using namespace epochgraph;
  bench::Options options;
  CLI::App app("Measures the checkout queries, or those of a file, on in-process partitions.");
  app.option_defaults()->always_capture_default();
  app.add_option("--schema", options.schema_path, "The schema")->check(CLI::ExistingFile);
  bench::add_profile_options(app, options.profile);
  app.add_option("--scale", options.scale, "Scale of the graph")
      ->check(CLI::Range(bench::kMinScale, bench::kMaxScale));
  app.add_option("--partitions", options.cluster.partition_count, "Partition count")
      ->check(CLI::PositiveNumber);
  app.add_option("--servers", options.cluster.server_count,
                 "Storage servers that share the partitions; 0 for one per partition");
  app.add_option("--queries", options.query_count, "Queries per template and run")
      ->check(CLI::PositiveNumber);
  app.add_option("--repeats", options.repeat_count, "Runs per template; the fastest is printed")
      ->check(CLI::PositiveNumber);
  app.add_option("--concurrency", options.concurrency, "Queries in flight")
      ->check(CLI::PositiveNumber);
  app.add_option("--batch-size", options.batch_sizes,
                 "Sub-requests that a server runs together; one line of results for each value")
      ->check(CLI::Range(std::size_t{1}, FragmentExecution::kMaxBatchSize));
  app.add_option("--max-run-ms", options.max_run_ms,
                 "CPU time after which a run starts no query; raise it under Valgrind")
      ->capture_default_str();
  app.add_option("--template", options.template_names, "Run only these templates");
  CLI::Option* events =
      app.add_option("--event-file", options.event_file, "Another graph, as JSON Lines")
          ->check(CLI::ExistingFile);
  app.add_option("--query-file", options.query_file, "JSON Lines with name, query and params")
      ->check(CLI::ExistingFile)
      ->needs(events);
  app.add_flag("--time-slices", options.times_slices, "Print the longest slice on each side");
  app.add_flag("--explain", options.prints_plans, "Print the plans");
  app.add_flag("--split-hub", options.splits_hub, "Split the largest merchant");
  std::vector<std::string> rule_names;
  app.add_option("--disable-rule", rule_names, "Run without these planner rules")
      ->check(CLI::IsMember(
          std::vector<std::string>(kPlannerRuleNames.begin(), kPlannerRuleNames.end())));
  CLI11_PARSE(app, argument_count, arguments);
  for (const std::string& name : rule_names) {
    options.cluster.settings.disabled_rules.set(std::ranges::find(kPlannerRuleNames, name) -
                                                kPlannerRuleNames.begin());
  }
  if (options.schema_path.empty()) options.schema_path = options.profile.get_schema_path();
  const Status status = catch_error([&] { bench::QueryBenchmark(options).run_benchmark(); });
  if (!status) fmt::print(stderr, "{}\n", status.get_error().message);
  return status ? 0 : 1;
}
