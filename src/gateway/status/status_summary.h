// Derives the public status and the cluster-wide metrics from a gateway's view and the reports.
#pragma once

#include <set>

#include "base/metric_writer.h"
#include "gateway/freshness/freshness_monitor.h"
#include "gateway/ingest/ingester.h"
#include "gateway/status/cluster_status.h"
#include "gateway/status/status_collector.h"
#include "gateway/view/cluster_follower.h"

namespace epochgraph {

ClusterSummary summarize_cluster(const ClusterFollower& follower, const FreshnessMonitor& freshness,
                                 const ClusterReports& reports,
                                 const Ingester::StreamErrors& stream_errors,
                                 std::string_view stream_prefix, MonotonicTime now);

// Appends a problem with those of `cold_servers` that are serving and have answered this round.
void list_cold_nodes(const ClusterView& view, const ClusterReports& reports,
                     const std::set<ServerId>& cold_servers, ClusterSummary& summary);

// The samples of `reports`, each with the label "node", and whether each server answered.
MetricSamples merge_metrics(const Topology& topology, const ClusterReports& reports,
                            bool is_local_only);

// Epochs, streams and replicas, as this gateway sees them.
void write_view_metrics(const ClusterFollower& follower, const FreshnessMonitor& freshness,
                        MonotonicTime now, MetricWriter& writer);

}  // namespace epochgraph
