#include "kafka/source_status.h"

#include "gateway/freshness/freshness_monitor.h"
#include "kafka/reader/quarantine.h"

namespace epochgraph {
namespace {

constexpr std::int64_t kMaxHealthyLagMs = 2000;

// Warns before the halt that a missing declaration will cause.
void append_missing_declarations(const SourceState& source, std::size_t partition_count,
                                 std::vector<std::string>& problems) {
  const SourceDefinition& definition = source.definition;
  // A stored mapping is minified. Without one, a PUT that omits the declaration states that the
  // topic has no node deletes.
  const bool may_delete_nodes =
      definition.mapping.empty()
          ? definition.is_legacy
          : definition.mapping.find(R"("op":"delete_node")") != std::string::npos;
  if (may_delete_nodes && partition_count > 1 &&
      definition.rules.node_deletes == NodeDeletes::kUndeclared) {
    problems.push_back(fmt::format(
        R"(source {} reads {} partitions, and will halt at a node delete; put it again with )"
        R"("node_deletes": "final" or "ordered"{})",
        source.name, partition_count,
        definition.mapping.empty() ? ", or unchanged if it deletes no nodes" : ""));
  }
  if (definition.rules.has_unlisted_compaction) {
    problems.push_back(fmt::format(
        R"(source {} will halt at a compacted offset; put it again with the properties of its )"
        R"(upserts in "allow_compaction")",
        source.name));
  }
}

}  // namespace

SourceStatus compute_source_status(const Gateway& gateway, const SourceState& source,
                                   MonotonicTime now) {
  const EpochTimeline& timeline = gateway.get_timeline();
  const SourceProgress& progress = source.progress;
  SourceStatus status{.state = progress.end_offsets.empty() ? "starting" : "running"};
  if (!source.lease.halt_cause.empty()) {
    status = {"halted", describe_halt(source.name, source.lease.halt_cause, false)};
  } else if (!progress.error.empty()) {
    status = {"retrying", progress.error};
  }
  status.next_offsets = compute_next_offsets(
      source, read_positions(timeline, source.name, timeline.get_saved_epoch()));
  status.next_offsets.resize(std::max(status.next_offsets.size(), progress.end_offsets.size()));
  status.lag_offsets = compute_lag(status.next_offsets, progress.end_offsets);
  // A later PUT may have reset the watermark of the saved epoch.
  const std::optional<OldestWatermark> saved =
      timeline.get_closed_entry().watermarks->find_oldest(std::span(&source.name, 1));
  status.lag_ms = gateway.get_freshness().find_source_lag_ms(
      std::min(saved.value_or(OldestWatermark()).watermark, progress.watermark), now);
  return status;
}

bool needs_mapping_review(const Gateway& gateway, const SourceDefinition& definition) {
  return definition.is_legacy && !definition.mapping.empty() &&
         gateway.get_timeline().get_newest_catalog()->cluster_version >= kFourthClusterVersion;
}

void append_source_problems(const Gateway& gateway, MonotonicTime now,
                            std::vector<std::string>& problems) {
  for (const std::string& name : list_source_names(gateway.get_timeline())) {
    const Result<SourceState> source = read_source(gateway.get_timeline(), name);
    if (!source) {
      problems.push_back(fmt::format("source {}: {}", name, source.get_error().message));
      continue;
    }
    const SourceStatus status = compute_source_status(gateway, *source, now);
    if (!status.error.empty()) {
      problems.push_back(fmt::format("source {} is {}: {}", name, status.state, status.error));
    } else if (source->definition.counts_toward_age && !status.lag_ms) {
      problems.push_back(
          fmt::format("source {} has not caught up since it or this gateway started", name));
    } else if (source->definition.counts_toward_age && status.lag_ms > kMaxHealthyLagMs) {
      problems.push_back(fmt::format("source {} lags by {} ms", name, *status.lag_ms));
    }
    append_missing_declarations(*source, status.next_offsets.size(), problems);
    if (needs_mapping_review(gateway, source->definition)) {
      problems.push_back(fmt::format(
          "source {0} has a migrated mapping, which treats fields as optional; review it with "
          "`epochgraph source show {0}`, and put it again",
          name));
    }
    const MetadataTable& metadata = gateway.get_timeline().get_metadata();
    if (const std::int64_t count = count_quarantined_messages(metadata, name)) {
      problems.push_back(fmt::format(
          "source {0} has quarantined {1} of its messages, which the graph lacks; review them, and "
          "dismiss them with `epochgraph source quarantine {0} --clear`",
          name, count));
    }
    if (const auto anomalies = read_anomalies(metadata, name); !anomalies.empty()) {
      problems.push_back(fmt::format(
          "source {0} lists {1} anomalies, and the graph may be wrong: {2}. Review them with "
          "`epochgraph source show {0}`, and dismiss them with `epochgraph source quarantine {0} "
          "--clear`",
          name, anomalies.size(), anomalies.front()));
    }
  }
}

}  // namespace epochgraph
