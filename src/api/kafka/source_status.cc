#include "api/kafka/source_status.h"

namespace epochgraph {
namespace {

constexpr std::int64_t kMaxHealthyLagMs = 2000;

}  // namespace

SourceStatus compute_source_status(const ClusterView& view, const SourceState& source,
                                   MonotonicTime now) {
  const EpochTimeline& timeline = view.get_timeline();
  const SourceProgress& progress = source.progress;
  SourceStatus status{.state = progress.end_offsets.empty() ? "starting" : "running"};
  if (!source.lease.halt_cause.empty()) {
    status = {"halted", source.lease.halt_cause};
  } else if (!progress.error.empty()) {
    status = {"retrying", progress.error};
  }
  status.next_offsets = compute_next_offsets(
      source, read_positions(timeline, source.name, timeline.get_saved_epoch()));
  status.next_offsets.resize(std::max(status.next_offsets.size(), progress.end_offsets.size()));
  status.lag_offsets = compute_lag(status.next_offsets, progress.end_offsets);
  status.lag_ms = compute_watermark_age_ms(progress.watermark, view.get_freshness(), now);
  return status;
}

void append_source_problems(const ClusterView& view, MonotonicTime now,
                            std::vector<std::string>& problems) {
  for (const std::string& name : list_source_names(view.get_timeline())) {
    const Result<SourceState> source = read_source(view.get_timeline(), name);
    if (!source) {
      problems.push_back(fmt::format("source {}: {}", name, source.get_error().message));
      continue;
    }
    const SourceStatus status = compute_source_status(view, *source, now);
    if (!status.error.empty()) {
      problems.push_back(fmt::format(
          "source {} is {}: {}", name, status.state,
          !source->lease.halt_cause.empty() ? remove_message_values(status.error) : status.error));
    } else if (source->definition.counts_toward_age && !status.lag_ms) {
      problems.push_back(
          fmt::format("source {} has not caught up since it or this gateway started", name));
    } else if (source->definition.counts_toward_age && status.lag_ms > kMaxHealthyLagMs) {
      problems.push_back(fmt::format("source {} lags by {} ms", name, *status.lag_ms));
    }
    if (const std::int64_t count = count_quarantined_messages(view.get_timeline(), name)) {
      problems.push_back(fmt::format(
          "source {0} has quarantined {1} of its messages; review them, and dismiss them with "
          "`epochgraph source quarantine {0} --clear`",
          name, count));
    }
    if (const auto anomalies = read_anomalies(view.get_timeline(), name); !anomalies.empty()) {
      problems.push_back(fmt::format(
          "source {0} lists {1} anomalies, and the graph may be wrong: {2}. Review them with "
          "`epochgraph source show {0}`, and dismiss them with `epochgraph source quarantine {0} "
          "--clear`",
          name, anomalies.size(), anomalies.front().description));
    }
  }
}

}  // namespace epochgraph
