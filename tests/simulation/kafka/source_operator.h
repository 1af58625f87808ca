// Operates the source over HTTP: creates, redefines and deletes it, and skips the messages at which
// it halts. Checks that each halt has a cause, and finally the source's state and quarantine.
#pragma once

#include "tests/simulation/gateway_apis.h"
#include "tools/json_document.h"

namespace epochgraph::simulation {

// The arguments outlive the operator.
class SourceOperator {
 public:
  SourceOperator(Simulator& simulator, GatewayApis& apis, History& history, CoverageCounts& counts)
      : simulator_(simulator),
        random_(simulator.random),
        apis_(apis),
        history_(history),
        counts_(counts) {}

  // With `uses_mapping`, some definitions have a mapping that copies a message's one event.
  void start_commands(bool uses_mapping);
  // Replaces start_commands for a restored source that cannot continue.
  void start_deletion() { start_process(&SourceOperator::delete_source); }
  // Call after the last message. The operator exits once the source has caught up and is fresh, or
  // has halted at lost messages and is deleted.
  void begin_final_check() { is_final_ = true; }
  bool is_running() const { return process_ && !process_->get_exit_status(); }
  const std::string& get_last_reply() const { return last_reply_; }

 private:
  void start_process(void (SourceOperator::*work)());
  void run_commands();
  // Returns true after the final check.
  bool supervise_source();
  // Repeats after retryable errors.
  Result<std::string> send_request(std::string_view method, std::string_view path_suffix,
                                   std::string_view body = {});
  Result<Epoch> send_command(std::string_view method, std::string_view path_suffix,
                             std::string_view body = {});
  void put_source();
  void delete_source();
  void skip_message(std::size_t partition, std::uint64_t offset);
  bool has_caught_up(const JsonDocument& status) const;
  // Returns false if the source has advanced since `status`, so that the check must be repeated.
  bool check_quarantine(const JsonDocument& status);

  Simulator& simulator_;
  Random& random_;
  GatewayApis& apis_;
  History& history_;
  CoverageCounts& counts_;
  bool uses_mapping_ = false;
  bool is_final_ = false;
  std::string last_reply_;
  std::string consuming_node_;
  std::optional<ApiClient> client_;
  std::optional<ClientProcess> process_;
};

}  // namespace epochgraph::simulation
