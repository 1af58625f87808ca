// epochgraph-bench: the load driver and the oracle. scripts/bench runs it; see docs/benchmark.md.
// Each subcommand prints its result as the last line of standard output, in JSON.

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdlib>
#include <iostream>
#include <random>

#include "base/json_writer.h"
#include "bench/driver/bolt_protocol.h"
#include "bench/driver/http_protocol.h"
#include "bench/driver/kafka_protocol.h"
#include "bench/driver/replay_workload.h"
#include "bench/driver/run_report.h"
#include "bench/oracle/sample_checker.h"
#include "bench/payments/bulk_graph_loader.h"
#include "bench/payments/business_message.h"
#include "bench/payments/csv_files.h"
#include "bench/payments/graph_loader.h"
#include "bench/payments/profile_options.h"
#include "bench/payments/query_mix.h"
#include "bench/payments/stream_follower.h"
#include "bench/peers/peer_protocols.h"
#include "io/file_descriptor.h"
#include "tools/event_sender.h"

namespace epochgraph::bench {
namespace {

struct Arguments {
  std::vector<std::string> urls;
  std::vector<std::string> query_urls;
  std::string ca_file;
  std::string kafka_brokers;
  std::optional<std::uint32_t> avro_schema_id;
  std::filesystem::path state_directory;
  Timeline graph;
  LoadShard shard;
  std::size_t load_thread_count = 8;
  RequestOptions requests;
  RunOptions run;
  std::uint64_t start_seq = 0;
  double hub_rate = 0;
  double batch_interval_ms = 2;
  bool is_round_robin = false;
  bool sends_query_texts = false;
  bool carries_payments = false;
  std::string template_name;
  std::filesystem::path event_file;
  std::filesystem::path query_file;
  std::vector<std::string> statement_files;  // Set only for a peer database.

  ClientOptions get_client_options() const { return {.urls = urls, .ca_file = ca_file}; }
  std::filesystem::path get_timeline_path() const { return state_directory / "timeline.txt"; }
  std::filesystem::path get_sample_path() const { return state_directory / "samples.jsonl"; }
  std::filesystem::path get_write_path() const { return state_directory / "request_writes.txt"; }
};

ProtocolFactory select_protocol(std::string_view url, const Arguments& arguments) {
  if (url.starts_with("http://") || url.starts_with("https://")) {
    return make_http_protocol_factory(arguments.requests);
  }
  if (url.starts_with("bolt")) return make_bolt_protocol_factory(arguments.requests);
  if (url.starts_with("postgresql://"))
    return make_postgresql_protocol_factory(arguments.start_seq);
  if (url.starts_with("neo4j://")) return make_neo4j_protocol_factory(arguments.start_seq);
  if (url.starts_with("redis://")) return make_falkordb_protocol_factory(arguments.start_seq);
  throw_error(ErrorCode::kInvalidRequest, "URL '{}' has an unsupported scheme", url);
}

Target create_target(const Arguments& arguments, const std::vector<std::string>& urls) {
  Target target = {.create_protocol = select_protocol(urls.front(), arguments),
                   .options = arguments.requests};
  for (const std::string& url : urls) {
    target.endpoints.push_back(resolve_endpoint(url, arguments.ca_file));
  }
  return target;
}

BatchFormatter select_formatter(const Arguments& arguments) {
  if (arguments.avro_schema_id) return make_avro_message_formatter(*arguments.avro_schema_id);
  if (!arguments.kafka_brokers.empty()) return format_json_messages;
  if (arguments.statement_files.empty()) return format_json_lines;
  const StatementFile statements(arguments.statement_files);
  if (arguments.urls.front().starts_with("neo4j://")) return make_neo4j_formatter(statements);
  return arguments.urls.front().starts_with("redis://") ? make_falkordb_formatter(statements)
                                                        : make_postgresql_formatter(statements);
}

ProducerOptions adapt_producer_options(const Arguments& arguments, ProducerOptions options) {
  // A peer cannot order concurrent batches or skip a repeated one.
  if (!arguments.statement_files.empty()) {
    options.max_in_flight_count = 1;
    options.min_stall_timeout = options.max_stall_timeout = options.reply_timeout =
        options.failure_timeout;
  }
  return options;
}

void load_through_log(Arguments& arguments) {
  if (arguments.shard.index > 0)
    arguments.requests.stream += fmt::format("-{}", arguments.shard.index);
  const Target target = create_target(arguments, arguments.urls);
  const GraphShape shape = arguments.graph.make_shape();
  const bool is_falkordb = arguments.urls.front().starts_with("redis://");
  GraphLoader loader(
      shape, arguments.graph,
      is_falkordb ? make_falkordb_bulk_formatter(shape.get_size()) : select_formatter(arguments),
      arguments.shard);
  ProducerOptions options{
      .max_in_flight_count = 48, .min_stall_timeout = 12s, .max_stall_timeout = 12s};
  // Each bulk command rebuilds FalkorDB's matrices.
  if (is_falkordb) options.max_batch_event_count = 1'000'000;
  EventProducer producer(target, adapt_producer_options(arguments, options), loader);
  producer.send_all_events();
}

void load_graph(Arguments& arguments) {
  arguments.shard.validate_index();
  arguments.requests.stream += "-load";
  const MonotonicTime start_time = get_monotonic_time();
  std::optional<Duration> send_duration;
  if (arguments.urls.front().starts_with("http")) {
    send_duration =
        load_graph_in_bulk(arguments.get_client_options(), arguments.requests.stream,
                           arguments.shard, arguments.load_thread_count, arguments.graph);
  }
  if (!send_duration) load_through_log(arguments);
  const Duration duration = get_monotonic_time() - start_time;
  write_timeline(arguments.get_timeline_path(), arguments.graph);
  const GraphSize size(arguments.graph.scale, arguments.graph.profile);
  fmt::print(R"({{"node_count":{},"edge_count":{},"is_bulk_load":{},"load_send_seconds":{:.3f},)"
             "\"load_seconds\":{:.3f}}}\n",
             size.count_nodes(), size.count_edges(), send_duration.has_value(),
             convert_to_seconds(send_duration.value_or(duration)), convert_to_seconds(duration));
}

void write_graph_files(Arguments& arguments) {
  arguments.shard.validate_index();
  const TimestampMs load_end_time = arguments.shard.load_end_time.value_or(get_wall_time_ms());
  arguments.shard.load_end_time = load_end_time;
  const GraphShape shape = arguments.graph.make_shape();
  const std::vector<std::string> import_arguments =
      write_csv_files(shape, arguments.shard, arguments.state_directory);
  arguments.graph.load_batches = {{shape.get_size().count_elements(), load_end_time}};
  write_timeline(arguments.get_timeline_path(), arguments.graph);
  std::string json;
  JsonWriter writer(json);
  writer.begin_array();
  for (const std::string& argument : import_arguments) writer.write_string(argument);
  writer.end_array();
  fmt::print("{{\"edge_count\":{},\"import_arguments\":{}}}\n", shape.get_size().count_edges(),
             json);
}

void print_line(std::string_view line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

// Stores the parts of a combined template as a query set, and returns its name.
std::string store_query_set(const Arguments& arguments, const QueryTemplate& combined) {
  const std::string name = "benchmark";
  std::string body;
  JsonWriter writer(body);
  writer.begin_object().write_key("queries").begin_array();
  for (const QueryTemplate& part : combined.parts) {
    writer.begin_object().write_key("name").write_string(part.name);
    writer.write_key("query").write_string(part.text).end_object();
  }
  writer.end_array().end_object();
  get_or_throw(ApiClient(arguments.get_client_options())
                   .send_with_retries({"PUT", "/v1/query-sets/" + name, body}, 30s));
  return name;
}

void run_sources(Arguments arguments, RunSources sources) {
  Target event_target = create_target(arguments, arguments.urls);
  if (!arguments.kafka_brokers.empty()) {
    event_target.create_protocol =
        make_kafka_protocol_factory(arguments.kafka_brokers, arguments.requests);
  }
  const auto& query_urls = arguments.query_urls.empty() ? arguments.urls : arguments.query_urls;
  const bool uses_http = query_urls.front().starts_with("http");
  if (arguments.carries_payments && !uses_http)
    throw_error(ErrorCode::kInvalidRequest, "--carry-payments needs HTTP");
  if (uses_http && !arguments.sends_query_texts && sources.queries != nullptr &&
      !sources.queries->get_templates().front().parts.empty()) {
    arguments.requests.query_set =
        store_query_set(arguments, sources.queries->get_templates().front());
  }
  Target query_target = create_target(arguments, query_urls);
  if (!arguments.statement_files.empty() && sources.queries != nullptr &&
      !sources.queries->get_templates().front().parts.empty()) {
    throw_error(ErrorCode::kInvalidRequest, "the peer '{}' cannot run all templates in one request",
                query_urls.front());
  }
  if (arguments.is_round_robin) query_target.balancing = Balancing::kRoundRobin;
  RunOptions options = arguments.run;
  options.queries.seed = arguments.start_seq;
  options.producer = adapt_producer_options(
      arguments, {.batch_interval = convert_to_duration(arguments.batch_interval_ms / 1000)});
  std::optional<TranslatedQueries> peer_queries;
  if (!arguments.statement_files.empty() && sources.queries != nullptr) {
    sources.queries =
        &peer_queries.emplace(*sources.queries, StatementFile(arguments.statement_files));
    sources.probes = nullptr;
  }
  const RunResult result = run_load(event_target, query_target, options, sources, print_line);
  append_samples(arguments.get_sample_path(), result.queries.samples);
  append_samples(arguments.get_sample_path(), result.probes.samples);
  append_writes(arguments.get_write_path(), result.queries.writes);
  print_line(format_run_report(result));
}

StreamOptions make_stream_options(const Arguments& arguments) {
  const double event_rate = arguments.run.event_rate;
  return {.hub_share = event_rate > 0 ? arguments.hub_rate / event_rate : 0,
          .payment_delay = arguments.requests.waits_for_acceptance_only ? 2s : 0s,
          .format_batch = select_formatter(arguments)};
}

// The constructor replays the recorded stream, so successive runs share one object.
class PaymentsWorkload {
 public:
  explicit PaymentsWorkload(const Arguments& arguments)
      : timeline_(read_timeline(arguments.get_timeline_path())),
        shape_(timeline_.make_shape()),
        stream_(shape_, timeline_, make_stream_options(arguments)) {}

  void perform_run(const Arguments& arguments) {
    if (timeline_.get_stream_position() != arguments.start_seq) {
      throw_error(ErrorCode::kSequenceConflict,
                  "--start-seq is {}, but the timeline ends at {}; after an interrupted run, "
                  "load a new cluster",
                  arguments.start_seq, timeline_.get_stream_position());
    }
    const QueryMix queries(
        shape_, stream_,
        arguments.carries_payments ? PaymentChoice::kCarried : PaymentChoice::kRecentlyConfirmed,
        arguments.template_name);
    const QueryMix probes(shape_, stream_, PaymentChoice::kLastSent, arguments.template_name);
    run_sources(arguments, {&stream_, &queries, &probes});
    write_timeline(arguments.get_timeline_path(), timeline_);
  }

 private:
  Timeline timeline_;
  const GraphShape shape_;
  PaymentStream stream_;
};

void add_run_options(CLI::App& command, Arguments& arguments);

// Performs one run for each line of options on standard input, without replaying the stream again.
void follow_stream(Arguments& arguments) {
  const GraphShape shape = arguments.graph.make_shape();
  StreamOptions options = make_stream_options(arguments);
  options.format_batch = [](const auto&...) {};
  PaymentStream stream(shape, arguments.graph, std::move(options));
  const QueryMix queries(shape, stream, PaymentChoice::kRecentlyConfirmed, arguments.template_name);
  const StreamFollower follower(stream, arguments.get_client_options(), arguments.requests.stream);
  for (std::string line; std::getline(std::cin, line);) {
    Arguments step_arguments = arguments;
    CLI::App parser;
    add_run_options(parser, step_arguments);
    parser.parse(line);
    // It seeds the queries, which must differ between the drivers.
    step_arguments.start_seq = std::random_device()();
    run_sources(step_arguments, {.queries = &queries});
    print_line("finished");
  }
}

void replay_files(const Arguments& arguments) {
  std::optional<EventFile> events;
  std::optional<QueryFile> queries;
  RunSources sources;
  if (!arguments.event_file.empty()) {
    sources.events = &events.emplace(arguments.event_file, arguments.start_seq);
  }
  if (!arguments.query_file.empty()) {
    sources.queries = &queries.emplace(arguments.query_file, arguments.template_name);
  }
  run_sources(arguments, sources);
}

void check_answers(const Arguments& arguments) {
  const CheckResult result = check_samples(read_timeline(arguments.get_timeline_path()),
                                           read_samples(arguments.get_sample_path()),
                                           read_writes(arguments.get_write_path()));
  fmt::print("{}\n", format_check_report(result));
}

CLI::App& add_command(CLI::App& application, const std::string& name,
                      const std::string& description, Arguments& arguments) {
  CLI::App& command = *application.add_subcommand(name, description);
  command
      .add_option("--state-dir", arguments.state_directory, "Holds the timeline and the samples")
      ->required()
      ->check(CLI::ExistingDirectory);
  return command;
}

void add_connection_options(CLI::App& command, Arguments& arguments) {
  command.add_option("--url", arguments.urls, "Gateways; the token is $EPOCHGRAPH_TOKEN")
      ->required();
  command.add_option("--ca-file", arguments.ca_file, "Certificate authority for TLS");
  command.add_option("--statements", arguments.statement_files,
                     "For a postgresql://, neo4j:// or redis:// URL");
  command.add_option("--stream", arguments.requests.stream, "Name of the event stream");
}

void add_run_options(CLI::App& command, Arguments& arguments) {
  add_connection_options(command, arguments);
  RunOptions& run = arguments.run;
  const auto add_number = [&](const std::string& name, auto& value, const std::string& description,
                              const CLI::Validator& validator = CLI::NonNegativeNumber) {
    command.add_option(name, value, description)->check(validator);
  };
  command.add_option("--query-url", arguments.query_urls, "Endpoints for queries, if not --url");
  command.add_option("--template", arguments.template_name,
                     "Send only this query template; `all`: every template in each request");
  command.add_flag("--query-texts", arguments.sends_query_texts,
                   "Send the texts of combined templates, instead of naming a query set");
  command.add_flag("--wait-accepted", arguments.requests.waits_for_acceptance_only,
                   "Send events with wait=accepted");
  // Off by default: the slowest gateway then sets p99. See journal/design/separate-machines.md.
  command.add_flag("--round-robin", arguments.is_round_robin,
                   "Send queries to the gateways in turn, not to the least busy one");
  add_number("--start-seq", arguments.start_seq, "The stream's accepted_seq before the run");
  add_number("--seconds", run.second_count, "Length of the measurement", CLI::PositiveNumber);
  add_number("--warmup-seconds", run.warmup_seconds, "Load before the measurement");
  add_number("--event-rate", run.event_rate, "Events per second");
  add_number("--query-rate", run.queries.rate, "Queries per second");
  add_number("--concurrency", run.queries.concurrency,
             "Closed loop with this many queries in flight");
  add_number("--query-threads", run.query_thread_count, "0: one per 40,000 queries/s");
  add_number("--connections", run.queries.connections_per_endpoint, "Per thread and gateway",
             CLI::PositiveNumber);
  add_number("--send-interval-us", run.queries.send_interval_us,
             "Least time between sends of queries");
  command.add_flag("--busy-poll", run.queries.is_busy_polling, "Query threads never sleep");
  add_number("--pipeline-depth", run.queries.pipeline_depth, "Most queries in one write",
             CLI::PositiveNumber);
  add_number("--sample-interval", run.queries.sample_interval, "Keep one answer in this many");
  add_number("--batch-ms", arguments.batch_interval_ms, "Time between event requests",
             CLI::PositiveNumber);
  add_number("--timeout-ms", arguments.requests.timeout_ms, "Of each query", CLI::PositiveNumber);
  add_number("--max-staleness-ms", arguments.requests.max_staleness_ms, "0: no bound");
  add_number("--probe-rate", run.probe_rate, "Queries per second with min_positions");
}

void add_graph_options(CLI::App& command, Arguments& arguments) {
  Timeline& graph = arguments.graph;
  command.add_option("--scale", graph.scale, "1 is 120 million edges")
      ->check(CLI::Range(kMinScale, kMaxScale));
  command.add_option("--seed", graph.seed, "Of the graph and the stream");
  add_profile_options(command, graph.profile);
  CLI::Option* end_time =
      command.add_option("--load-end-time", arguments.shard.load_end_time,
                         "Time of the newest edges, in milliseconds since 1970");
  add_shard_options(command, arguments.shard)->needs(end_time);
}

void run_steps(const Arguments& defaults) {
  std::optional<PaymentsWorkload> workload;
  for (std::string line; std::getline(std::cin, line);) {
    Arguments arguments = defaults;
    CLI::App parser;
    add_run_options(parser, arguments);
    parser.parse(line);
    if (!workload) workload.emplace(arguments);
    workload->perform_run(arguments);
    print_line("finished");
  }
}

void add_commands(CLI::App& application, Arguments& arguments) {
  CLI::App& load = add_command(application, "load", "Load the payments graph", arguments);
  add_connection_options(load, arguments);
  add_thread_option(load, arguments.load_thread_count, "Runs of a bulk load in flight");
  load.callback([&] { load_graph(arguments); });
  CLI::App& csv = add_command(application, "csv", "Write that graph as CSV files", arguments);
  csv.callback([&] { write_graph_files(arguments); });
  for (CLI::App* command : {&load, &csv}) add_graph_options(*command, arguments);

  CLI::App& run = add_command(application, "run", "Run the payments workload", arguments);
  add_run_options(run, arguments);
  run.add_option("--hub-rate", arguments.hub_rate,
                 "Events/s for the largest merchant, if above 8%");
  run.add_flag("--carry-payments", arguments.carries_payments,
               "Each checkout scores a new payment, which it sends as its events");
  CLI::Option* brokers = run.add_option("--kafka-brokers", arguments.kafka_brokers,
                                        "Send the events to Kafka; --stream is TOPIC/0");
  run.add_option("--avro-schema-id", arguments.avro_schema_id,
                 "Send Avro instead of JSON, with this registered id of business_message.avsc")
      ->needs(brokers);
  run.callback([&] { PaymentsWorkload(arguments).perform_run(arguments); });
  add_command(application, "steps", "Perform one `run` for each line of options on standard input",
              arguments)
      .callback([&] { run_steps(arguments); });

  CLI::App& follow = add_command(application, "follow",
                                 "Send only queries, beside a `run` on another machine", arguments);
  add_run_options(follow, arguments);
  add_graph_options(follow, arguments);
  follow.callback([&] { follow_stream(arguments); });

  CLI::App& replay = add_command(application, "replay", "Run a workload from files", arguments);
  add_run_options(replay, arguments);
  replay.add_option("--events", arguments.event_file, "JSON Lines, with seq counting from 1");
  replay.add_option("--queries", arguments.query_file, "JSON Lines with query, params and name");
  replay.callback([&] { replay_files(arguments); });

  add_command(application, "check", "Check the sampled answers of `run`", arguments).callback([&] {
    check_answers(arguments);
  });
}

}  // namespace
}  // namespace epochgraph::bench

int main(int argument_count, char** argument_values) {
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("epochgraph-bench"));
  epochgraph::raise_descriptor_limit();
  epochgraph::bench::Arguments arguments;
  if (const char* token = std::getenv("EPOCHGRAPH_TOKEN")) arguments.requests.token = token;
  CLI::App application("Load driver and oracle of the epochgraph benchmark");
  application.require_subcommand(1)->option_defaults()->always_capture_default();
  epochgraph::bench::add_commands(application, arguments);
  try {
    application.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return application.exit(error);
  } catch (const epochgraph::ErrorException& error) {
    fmt::print(stderr, "epochgraph-bench: {}\n", error.what());
    return 1;
  }
  return 0;
}
