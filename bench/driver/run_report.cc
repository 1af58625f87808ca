#include "bench/driver/run_report.h"

#include <algorithm>

#include "base/json_writer.h"

namespace epochgraph::bench {
namespace {

// Events that are scheduled this close together share one histogram entry.
constexpr double kDelayResolutionSeconds = 100e-6;

double compute_ratio(std::uint64_t numerator, std::uint64_t denominator) {
  return denominator == 0 ? 0 : static_cast<double>(numerator) / static_cast<double>(denominator);
}

LatencyHistogram merge_histograms(const std::vector<LatencyHistogram>& histograms) {
  LatencyHistogram total;
  for (const LatencyHistogram& histogram : histograms) total.merge_histogram(histogram);
  return total;
}

QueryLatencies merge_latencies(const std::vector<QueryLatencies>& parts) {
  QueryLatencies total;
  for (const QueryLatencies& latencies : parts) total.merge_latencies(latencies);
  return total;
}

std::uint64_t find_acknowledged_seq(const RunResult& result, MonotonicTime time) {
  const std::vector<PositionObservation>& history = result.producer.acknowledgements;
  const auto position = std::ranges::upper_bound(history, time, {}, &PositionObservation::time);
  return position == history.begin() ? result.schedule.start_seq : std::prev(position)->seq;
}

void write_percentiles(JsonWriter& writer, const std::string& prefix,
                       const LatencyHistogram& histogram) {
  for (const auto& [name, fraction] :
       {std::pair{"p50", 0.5}, {"p99", 0.99}, {"p999", 0.999}, {"max", 1.0}}) {
    writer.write_key(prefix + name + "_ms");
    if (histogram.get_count() == 0) {
      writer.write_null();
    } else {
      writer.write_float(histogram.get_percentile_ms(fraction));
    }
  }
}

void write_query_figures(JsonWriter& writer, const QueryLatencies& latencies,
                         std::size_t second_count) {
  const std::uint64_t answer_count = latencies.answered.get_count();
  writer.write_key("answer_count").write_unsigned(answer_count);
  writer.write_key("queries_per_second").write_float(compute_ratio(answer_count, second_count));
  writer.write_key("error_count").write_unsigned(latencies.get_error_count());
  writer.write_key("error_ratio")
      .write_float(compute_ratio(latencies.get_error_count(), latencies.all.get_count()));
  writer.write_key("late_ratio")
      .write_float(compute_ratio(latencies.late_count, latencies.all.get_count()));
  writer.write_key("nonempty_ratio")
      .write_float(compute_ratio(latencies.nonzero_count, answer_count));
  write_percentiles(writer, "query_", latencies.all);
  writer.write_key("answered_p99_ms").write_float(latencies.answered.get_percentile_ms(0.99));
}

void write_errors(JsonWriter& writer, std::string_view key, const QueryStatistics& statistics) {
  writer.write_key(key).begin_object();
  for (const auto& [code, summary] : statistics.errors) {
    writer.write_key(code).begin_object();
    writer.write_key("count").write_unsigned(summary.count);
    writer.write_key("first_message").write_string(summary.first_message).end_object();
  }
  writer.end_object();
}

void write_counts(JsonWriter& writer, std::string_view key,
                  const std::map<std::string, std::uint64_t>& counts) {
  writer.write_key(key).begin_object();
  for (const auto& [code, count] : counts) writer.write_key(code).write_unsigned(count);
  writer.end_object();
}

void write_part_errors(JsonWriter& writer, const QueryStatistics& statistics) {
  writer.write_key("errors_by_query").begin_object();
  for (const auto& [name, counts] : statistics.part_error_counts)
    write_counts(writer, name, counts);
  writer.end_object();
}

void write_gateways(JsonWriter& writer, const RunResult& result) {
  writer.write_key("gateways").begin_object();
  for (std::size_t index = 0; index < result.queries.by_endpoint.size(); ++index) {
    const EndpointStatistics& endpoint = result.queries.by_endpoint[index];
    writer.write_key(result.query_addresses[index]).begin_object();
    write_query_figures(writer, merge_latencies(endpoint.by_second), endpoint.by_second.size());
    write_counts(writer, "errors", endpoint.error_counts);
    writer.write_key("answered_p99_ms_by_second").begin_array();
    for (const QueryLatencies& latencies : endpoint.by_second)
      writer.write_float(latencies.answered.get_percentile_ms(0.99));
    writer.end_array().end_object();
  }
  writer.end_object().write_key("max_stream_stall_ms").begin_object();
  for (std::size_t index = 0; index < result.producer.max_stall_times.size(); ++index) {
    writer.write_key(result.event_addresses[index])
        .write_float(1000 * convert_to_seconds(result.producer.max_stall_times[index]));
  }
  writer.end_object();
}

void write_series(JsonWriter& writer, const RunResult& result,
                  const std::vector<LatencyHistogram>& staleness,
                  const std::vector<LatencyHistogram>& acknowledgement) {
  const Schedule& schedule = result.schedule;
  writer.write_key("series").begin_array();
  for (std::size_t second = 0; second < schedule.second_count; ++second) {
    const MonotonicTime end = schedule.window_start + std::chrono::seconds(second + 1);
    const std::uint64_t acknowledged_seq = find_acknowledged_seq(result, end);
    writer.begin_object().write_key("second").write_unsigned(second);
    write_query_figures(writer, result.queries.by_second[second], 1);
    writer.write_key("events_per_second")
        .write_unsigned(acknowledged_seq - find_acknowledged_seq(result, end - 1s));
    writer.write_key("backlog_events").write_unsigned(schedule.get_due_seq(end) - acknowledged_seq);
    write_percentiles(writer, "staleness_", staleness[second]);
    write_percentiles(writer, "acknowledgement_", acknowledgement[second]);
    writer.end_object();
  }
  writer.end_array();
}

}  // namespace

std::vector<LatencyHistogram> compute_event_delays(const Schedule& schedule,
                                                   std::vector<PositionObservation> observations) {
  std::vector<LatencyHistogram> delays(schedule.second_count);
  if (schedule.event_rate <= 0) return delays;
  std::ranges::sort(observations, {}, &PositionObservation::time);
  const std::uint64_t last_seq = schedule.get_due_seq(schedule.get_window_end());
  const MonotonicTime last_time =
      observations.empty() ? schedule.stop : std::max(schedule.stop, observations.back().time);
  observations.push_back({last_seq, last_time});
  const auto step = static_cast<std::uint64_t>(schedule.event_rate * kDelayResolutionSeconds) + 1;
  std::uint64_t observed_seq = schedule.get_due_seq(schedule.window_start);
  for (const PositionObservation& observation : observations) {
    while (observed_seq < std::min(observation.seq, last_seq)) {
      const std::uint64_t count = std::min(step, observation.seq - observed_seq);
      const MonotonicTime send_time = schedule.get_event_time(observed_seq + 1);
      if (const std::optional<std::size_t> second = schedule.find_second(send_time)) {
        delays[*second].record_duration(observation.time - send_time, count);
      }
      observed_seq += count;
    }
  }
  return delays;
}

std::string format_run_report(const RunResult& result) {
  const Schedule& schedule = result.schedule;
  const std::vector<LatencyHistogram> staleness =
      result.templates.empty() ? std::vector<LatencyHistogram>(schedule.second_count)
                               : compute_event_delays(schedule, result.queries.positions);
  const std::vector<LatencyHistogram> acknowledgement =
      compute_event_delays(schedule, result.producer.acknowledgements);
  // A backlog from the warm-up that drains in the window never lifts the rate above the offer.
  const MonotonicTime window_end = schedule.get_window_end();
  const std::uint64_t event_count =
      std::min(find_acknowledged_seq(result, window_end) -
                   find_acknowledged_seq(result, schedule.window_start),
               schedule.get_due_seq(window_end) - schedule.get_due_seq(schedule.window_start));

  std::string output;
  JsonWriter writer(output);
  writer.begin_object().write_key("seconds").write_unsigned(schedule.second_count);
  write_query_figures(writer, merge_latencies(result.queries.by_template), schedule.second_count);
  writer.write_key("events_per_second")
      .write_float(compute_ratio(event_count, schedule.second_count));
  writer.write_key("producer_busy_ratio")
      .write_float(convert_to_seconds(result.producer.busy_time) /
                   convert_to_seconds(schedule.stop - schedule.start));
  writer.write_key("sent_request_count")
      .write_unsigned(result.queries.sent_count + result.probes.sent_count);
  writer.write_key("sampled_request_count").write_unsigned(result.queries.sampled_count);
  writer.write_key("final_seq").write_unsigned(result.final_seq);
  write_percentiles(writer, "staleness_", merge_histograms(staleness));
  write_percentiles(writer, "acknowledgement_", merge_histograms(acknowledgement));
  write_percentiles(writer, "min_positions_", merge_latencies(result.probes.by_template).all);
  write_percentiles(writer, "failure_", result.queries.failure_latency);
  write_percentiles(writer, "send_delay_", result.queries.send_delay);
  write_errors(writer, "errors", result.queries);
  write_part_errors(writer, result.queries);
  write_errors(writer, "min_positions_errors", result.probes);
  write_counts(writer, "event_retries", result.producer.retry_counts);
  write_gateways(writer, result);
  writer.write_key("templates").begin_object();
  for (std::size_t index = 0; index < result.templates.size(); ++index) {
    writer.write_key(result.templates[index].name).begin_object();
    write_query_figures(writer, result.queries.by_template[index], schedule.second_count);
    writer.end_object();
  }
  writer.end_object();
  write_series(writer, result, staleness, acknowledgement);
  writer.end_object();
  return output;
}

}  // namespace epochgraph::bench
