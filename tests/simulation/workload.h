// Producers and readers that use the gateways as clients would, and report to the History.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "tests/simulation/simulated_cluster.h"

namespace epochgraph::simulation {

// The arguments outlive the workload, and the scheduler runs no task after its destruction.
class Workload {
 public:
  Workload(Simulator& simulator, SimulatedCluster& cluster, History& history)
      : simulator_(simulator), cluster_(cluster), history_(history) {}

  // Returns false if the schema is not acknowledged within `timeout`.
  bool put_schema(bool has_index, Duration timeout);
  void start_clients();
  // Producers then only resend what is not acknowledged.
  void stop_new_events() { is_generating_ = false; }
  bool are_all_events_acknowledged() const;

  // From now until the next call, `gateway` reaches no majority of the sequencers, so it must
  // accept no event that is generated later.
  void set_minority_gateway(std::optional<ServerId> gateway);

  // Runs `task` directly after the next acknowledgement of new events. Replaces an earlier task.
  void run_after_acknowledgement(std::function<void()> task) {
    acknowledgement_task_ = std::move(task);
  }

  // Sends each gateway a query without options that needs no partition, and waits out an election.
  void send_default_reads();

  // Sends every probe query through every gateway, and returns the first failure, if any.
  std::optional<std::string> verify_final_state();

  const std::string& get_last_ingest_error() const { return last_ingest_error_; }
  std::uint64_t get_large_value_count() const { return large_value_count_; }
  std::uint64_t get_burst_count() const { return burst_count_; }

 private:
  struct Reader {
    ServerId gateway;
    std::uint64_t gateway_interruption_count = 0;
    SessionPtr session;
    std::size_t connection_number = 0;  // Selects the gateway's worker.
    Epoch connection_epoch;             // The newest epoch received on `session`.
    Epoch client_epoch;                 // The newest epoch received on any connection.
  };
  using ReplyHandler = std::function<void(const Result<QueryResponse>&)>;

  Duration get_now() const { return simulator_.scheduler.get_elapsed_time(); }
  // Returns a function that reports a reply that comes after `timeout`.
  std::function<void()> make_deadline_check(ServerId gateway, Duration timeout);

  void generate_events(std::size_t stream);
  void run_producer(std::size_t stream);
  void send_events(std::size_t stream, std::uint64_t first_seq, std::uint64_t last_seq);
  void run_reader(std::size_t index);
  QueryOptions draw_query_options(const Reader& reader);
  void send_query(const Reader& reader, SentQuery sent, ReplyHandler handler);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  History& history_;
  bool is_generating_ = true;
  const bool has_large_values_ = simulator_.random.draw_bool(0.3);
  const bool has_hot_elements_ = simulator_.random.draw_bool(0.3);
  std::uint64_t large_value_count_ = 0;
  std::uint64_t burst_count_ = 0;
  std::string last_ingest_error_;
  std::function<void()> acknowledgement_task_;
  std::vector<Reader> readers_;
  std::optional<ServerId> minority_gateway_;
  std::vector<std::uint64_t> seqs_before_isolation_;
};

}  // namespace epochgraph::simulation
