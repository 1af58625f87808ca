#include "tests/simulation/schema_workload.h"

#include "model/schema_json.h"

namespace epochgraph::simulation {

void SchemaWorkload::start_changes() {
  history_.set_schema_stable(true);
  simulator_.scheduler.schedule_task(simulator_.random.draw_duration(0ms, 2500ms), [this] {
    history_.set_schema_stable(false);
    begin_change();
  });
}

void SchemaWorkload::begin_change() {
  if (!is_active_) return;
  if (!history_.are_versioned_events_accepted())
    return simulator_.scheduler.schedule_task(10ms, [this] { begin_change(); });
  history_.append_schema_version(draw_schema_version(simulator_.random));
  send_change();
}

void SchemaWorkload::send_change() {
  const std::size_t version_count = history_.get_schema_versions().size();
  const ExtendSchema command{get_or_throw(parse_schema_json(history_.make_newest_schema_json())),
                             SchemaConsent::kDataLoss};
  cluster_.call_gateway(simulator_.random.draw_element(cluster_.get_gateway_ids()),
                        [this, command, version_count](Gateway& gateway) {
                          gateway.submit_command(command, 500ms, [=, this](Result<Epoch> reply) {
                            handle_reply(version_count, reply);
                          });
                        });
  simulator_.scheduler.schedule_task(300ms, [this, version_count] {
    if (acknowledged_count_ < version_count) send_change();
  });
}

void SchemaWorkload::handle_reply(std::size_t version_count, const Result<Epoch>& reply) {
  // A delayed request is refused, because it lacks the label of a later version.
  if (acknowledged_count_ >= version_count) return;
  if (reply) {
    acknowledged_count_ = version_count;
    start_changes();
  } else if (!is_retryable(reply.get_error().code)) {
    history_.report_violation(ViolationKind::kUnexpectedError,
                              "a schema change failed: " + reply.get_error().message);
  }
}

void SchemaWorkload::add_coverage(std::map<std::string, std::uint64_t>& counts) const {
  const std::vector<SchemaVersion>& versions = history_.get_schema_versions();
  for (std::size_t index = 1; index < acknowledged_count_; ++index) {
    const SchemaVersion& previous = versions[index - 1];
    const SchemaVersion& next = versions[index];
    counts["dropped_properties"] += previous.has_tag && !next.has_tag ? 1 : 0;
    counts["dropped_edge_types"] += previous.has_linked && !next.has_linked ? 1 : 0;
    const bool keeps_type = previous.has_linked && next.has_linked;
    counts["ttl_changes"] += keeps_type && previous.ttl_hours != next.ttl_hours ? 1 : 0;
  }
}

}  // namespace epochgraph::simulation
