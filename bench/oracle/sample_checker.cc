#include "bench/oracle/sample_checker.h"

#include <simdjson.h>

#include <algorithm>
#include <numeric>
#include <tuple>

#include "base/json_writer.h"
#include "bench/oracle/carried_payments.h"
#include "bench/oracle/row_comparison.h"

namespace epochgraph::bench {
namespace {

constexpr std::size_t kMaxMismatchCount = 10;
constexpr std::int64_t kLargeDegree = 1000;

// Returns nothing if a parameter is missing or names no element of `shape`.
std::optional<OracleQuery> parse_query(const GraphShape& shape, const Sample& sample) {
  using enum CheckoutQuery;
  if (sample.query.template_index >= get_checkout_templates(shape.get_profile()).size()) {
    return std::nullopt;
  }
  OracleQuery query = {.kind = CheckoutQuery(sample.query.template_index),
                       .epoch_time = sample.epoch_time};
  thread_local simdjson::dom::parser parser;
  const auto parameters = parser.parse(sample.query.parameters);
  const auto get_parameter = [&]<typename Value>(std::string_view name, Value fallback) {
    Value value = fallback;
    return parameters[name].get(value) == simdjson::SUCCESS ? value : fallback;
  };
  const ParameterSet set = get_parameter_set(query.kind);
  // It is read even if unused, so that the queries of one checkout share a scan.
  query.payment_id =
      shape.get_profile().is_production
          ? parse_payment_uuid(get_parameter("payment", std::string_view())).value_or(0)
          : get_parameter("payment", std::uint64_t{0});
  if (set.has_payment && query.payment_id == 0) return std::nullopt;
  if (query.kind == kMerchantCardTesting) query.merchant = shape.make_payment(query.payment_id).to;
  if (set.has_merchant) {
    const std::uint64_t merchant_id = get_parameter("merchant", std::uint64_t{0});
    if (merchant_id == 0 || merchant_id > shape.get_size().merchant_count) return std::nullopt;
    query.merchant = merchant_id - 1;
  }
  if (set.has_card) {
    const std::optional<std::uint32_t> card =
        parse_card_id(get_parameter("card", std::string_view()));
    if (!card || *card >= shape.get_size().card_count) return std::nullopt;
    query.card = *card;
  }
  return query;
}

std::vector<OracleQuery> parse_queries(const GraphShape& shape,
                                       const std::vector<Sample>& samples) {
  std::vector<OracleQuery> queries;
  for (const Sample& sample : samples) {
    const std::optional<OracleQuery> query = parse_query(shape, sample);
    if (!query) {
      throw_error(ErrorCode::kInvalidRequest, "template {} with parameters {} is no checkout query",
                  sample.query.template_index, sample.query.parameters);
    }
    queries.push_back(*query);
  }
  return queries;
}

bool has_large_merchant(const GraphShape& shape, const OracleQuery& query) {
  const auto payment_count = static_cast<double>(shape.get_size().payment_count);
  return query.merchant &&
         shape.get_merchant_payment_share(*query.merchant) * payment_count >= kLargeDegree;
}

void record_verdict(const Sample& sample, const OracleAnswer& expected, bool is_merchant_large,
                    CheckResult& result) {
  ++result.checked_counts[sample.query.template_index];
  const bool has_large_device = expected.max_device_degree >= kLargeDegree;
  result.large_device_count += has_large_device ? 1 : 0;
  result.large_node_count += has_large_device || is_merchant_large ? 1 : 0;
  if (!are_rows_equal(sample.rows, expected.rows) && result.wrong_count++ < kMaxMismatchCount) {
    result.first_mismatches.push_back(fmt::format(
        "{} {} at position {}, {}: received {}, expected {}",
        result.templates[sample.query.template_index].name, sample.query.parameters,
        sample.position, format_timestamp(sample.epoch_time), sample.rows, expected.rows));
  }
}

}  // namespace

CheckResult check_samples(const Timeline& timeline, std::vector<Sample> samples,
                          std::vector<RequestWrite> writes) {
  CheckResult result = {.templates = get_checkout_templates(timeline.profile)};
  result.checked_counts.resize(result.templates.size());
  result.unacknowledged_payment_count = std::ranges::count(writes, 0, &RequestWrite::position);
  if (samples.empty()) return result;
  std::ranges::stable_sort(samples, {}, [](const Sample& sample) {
    return std::pair(sample.position, sample.epoch_time);
  });
  const GraphShape shape = timeline.make_shape();
  const std::vector<OracleQuery> queries = parse_queries(shape, samples);
  const QueryScope scope(shape, timeline.get_stream_position(), queries);
  OracleGraph graph(shape.get_size(), scope);
  CarriedPayments carried(shape, scope, std::move(writes));

  std::size_t index = 0;
  TimestampMs latest_time = kMinTimestampMs;
  const auto check_position = [&](std::uint64_t position) {
    for (; index < samples.size() && samples[index].position == position; ++index) {
      const bool is_ordered = samples[index].epoch_time >= latest_time;
      latest_time = std::max(latest_time, samples[index].epoch_time);
      carried.apply_payments(samples[index].request_position, graph);
      if (carried.is_answer_uncertain(queries[index])) {
        ++result.uncertain_count;
        continue;
      }
      record_verdict(samples[index],
                     is_ordered ? graph.answer_query(queries[index])
                                : OracleAnswer{"an epoch_time after that of earlier positions"},
                     has_large_merchant(shape, queries[index]), result);
    }
  };
  TimestampMs load_end_time = kMinTimestampMs;
  for (const BatchRecord& batch : timeline.load_batches)
    load_end_time = std::max(load_end_time, batch.time);
  replay_load(
      timeline, shape, scope.find_first_payment(shape, load_end_time),
      [&](const Event& event) { return scope.includes_event(event); },
      [&](const Event& event) { graph.apply_event(event); });
  check_position(0);
  EventGenerator generator(shape);
  replay_stream(timeline, generator, [&](const Event& event, std::uint64_t seq) {
    if (scope.includes_event(event)) graph.apply_event(event);
    carried.observe_event(event, seq);
    check_position(seq);
  });
  for (; index < samples.size(); ++index) {
    record_verdict(samples[index], {"a position that was sent"}, false, result);
  }
  return result;
}

std::string format_check_report(const CheckResult& result) {
  const std::uint64_t checked_count =
      std::reduce(result.checked_counts.begin(), result.checked_counts.end());
  const auto divisor = static_cast<double>(std::max<std::uint64_t>(checked_count, 1));
  std::string output;
  JsonWriter writer(output);
  writer.begin_object().write_key("checked_answers").write_unsigned(checked_count);
  writer.write_key("wrong_answers").write_unsigned(result.wrong_count);
  writer.write_key("uncertain_answers").write_unsigned(result.uncertain_count);
  writer.write_key("unacknowledged_payments").write_unsigned(result.unacknowledged_payment_count);
  writer.write_key("large_node_ratio")
      .write_float(static_cast<double>(result.large_node_count) / divisor);
  writer.write_key("large_device_ratio")
      .write_float(static_cast<double>(result.large_device_count) / divisor);
  writer.write_key("checked_by_template").begin_object();
  for (std::size_t index = 0; index < result.checked_counts.size(); ++index) {
    writer.write_key(result.templates[index].name).write_unsigned(result.checked_counts[index]);
  }
  writer.end_object().write_key("mismatches").begin_array();
  for (const std::string& mismatch : result.first_mismatches) writer.write_string(mismatch);
  writer.end_array().end_object();
  return output;
}

}  // namespace epochgraph::bench
