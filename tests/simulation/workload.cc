#include "tests/simulation/workload.h"

#include <algorithm>
#include <numeric>

#include "model/schema_json.h"

namespace epochgraph::simulation {
namespace {

constexpr std::size_t kReaderCount = 3;
constexpr std::uint64_t kMaxUnacceptedEvents = 40;

}  // namespace

bool Workload::put_schema(bool has_index, Duration timeout) {
  Schema schema = get_or_throw(parse_schema_json(history_.make_newest_schema_json()));
  for (LabelDefinition& label : schema.labels) {
    for (PropertyDefinition& property : label.properties) property.is_indexed &= has_index;
  }
  const auto is_acknowledged = std::make_shared<bool>(false);
  for (const Duration deadline = get_now() + timeout; get_now() < deadline;) {
    cluster_.call_gateway(
        simulator_.random.draw_element(cluster_.get_gateway_ids()), [=](Gateway& gateway) {
          gateway.submit_command(ExtendSchema{schema}, 1s,
                                 [=](Result<Epoch> epoch) { *is_acknowledged |= epoch.is_ok(); });
        });
    if (simulator_.scheduler.run_until([&] { return *is_acknowledged; }, 1s)) return true;
  }
  return false;
}

void Workload::start_clients() {
  // A restore may have replaced the history since the gateway was cut off.
  set_minority_gateway(minority_gateway_);
  for (std::size_t stream = 0; stream < history_.get_stream_count(); ++stream) run_producer(stream);
  readers_.resize(kReaderCount);
  for (std::size_t index = 0; index < kReaderCount; ++index) run_reader(index);
}

bool Workload::are_all_events_acknowledged() const {
  for (std::size_t stream = 0; stream < history_.get_stream_count(); ++stream) {
    if (history_.get_acknowledged_seq(stream) < history_.get_generated_seq(stream)) return false;
  }
  return true;
}

void Workload::set_minority_gateway(std::optional<ServerId> gateway) {
  minority_gateway_ = gateway;
  seqs_before_isolation_.clear();
  for (std::size_t stream = 0; stream < history_.get_stream_count(); ++stream) {
    seqs_before_isolation_.push_back(history_.get_generated_seq(stream));
  }
}

void Workload::send_default_reads() {
  const ProbeQuery& query = *std::ranges::find(get_probe_queries(), "RETURN 1", &ProbeQuery::text);
  for (const ServerId gateway : cluster_.get_gateway_ids()) {
    send_query({.gateway = gateway},
               {.options = {.timeout = 5s, .include_positions = true}, .queries = {&query}},
               [](const Result<QueryResponse>&) {});
  }
}

std::optional<std::string> Workload::verify_final_state() {
  SentQuery sent{.options = {.timeout = 1s, .max_staleness = 2s, .include_positions = true}};
  for (const ProbeQuery& query : get_probe_queries()) sent.queries.push_back(&query);
  sent.numbers.resize(history_.count_node_numbers());
  std::iota(sent.numbers.begin(), sent.numbers.end(), 0);
  for (std::size_t stream = 0; stream < history_.get_stream_count(); ++stream) {
    sent.options.min_positions.push_back(
        {History::get_stream_name(stream), history_.get_generated_seq(stream)});
  }
  for (const ServerId gateway : cluster_.get_gateway_ids()) {
    const auto outcome = std::make_shared<std::optional<std::string>>();
    send_query({.gateway = gateway, .connection_number = simulator_.random.draw_bits()}, sent,
               [outcome](const Result<QueryResponse>& reply) {
                 *outcome = reply ? "" : reply.get_error().message;
                 if (!reply) return;
                 for (const Result<StatementResult>& result : reply->results) {
                   if (!result) *outcome = result.get_error().message;
                 }
               });
    simulator_.scheduler.run_until([&] { return outcome->has_value(); }, 2s);
    if (*outcome != "") return fmt::format("n{}: {}", gateway, outcome->value_or("no reply"));
  }
  return std::nullopt;
}

std::function<void()> Workload::make_deadline_check(ServerId gateway, Duration timeout) {
  const auto has_replied = std::make_shared<bool>(false);
  const std::uint64_t interruption_count = cluster_.get_interruption_count(gateway);
  simulator_.scheduler.schedule_task(timeout + 1ns, [=, this] {
    if (*has_replied || !cluster_.is_running(gateway) ||
        cluster_.get_interruption_count(gateway) != interruption_count ||
        simulator_.get_server(gateway).get_loop().is_paused()) {
      return;
    }
    history_.report_violation(ViolationKind::kMissedDeadline,
                              fmt::format("n{} sent no reply in {} ms", gateway, timeout / 1ms));
  });
  return [has_replied] { *has_replied = true; };
}

void Workload::generate_events(std::size_t stream) {
  Random& random = simulator_.random;
  for (std::int64_t count = random.draw_integer(1, 8); count > 0; --count) {
    Event event = generate_event(random, stream, SimulatedLoop::kStartWallTime + get_now() / 1ms,
                                 history_.get_features(), history_.get_stable_versions());
    const bool has_note = !event.is_delete && (event.key.kind == ElementKind::kAccount ||
                                               event.key.kind == ElementKind::kUsed);
    const bool is_hot = has_note && has_hot_elements_ && random.draw_bool(0.003);
    if (has_note && has_large_values_ && (is_hot || random.draw_bool(0.02))) {
      event.updates[kNoteIndex] = random.draw_integer(6, 150'000);
      ++large_value_count_;
    } else if (has_note && random.draw_bool(0.05)) {
      event.updates[kNoteIndex] =
          random.draw_bool() ? std::optional(random.draw_integer(6, 300)) : std::nullopt;
    }
    history_.append_event(stream, event);
    if (!is_hot) continue;
    ++burst_count_;
    for (std::int64_t update_count = random.draw_integer(50, 300); update_count > 0;
         --update_count) {
      event.updates = {{random.draw_index(2), random.draw_integer(0, 99)}};
      if (history_.get_features().has_merge_rules) {
        event.updates.try_emplace(0, random.draw_integer(0, 99));
        event.updates.try_emplace(1, random.draw_integer(0, 99));
      }
      history_.append_event(stream, event);
    }
  }
}

void Workload::run_producer(std::size_t stream) {
  Random& random = simulator_.random;
  const std::uint64_t generated_seq = history_.get_generated_seq(stream);
  const std::uint64_t loaded_seq = history_.get_loaded_seq(stream);
  const std::uint64_t accepted_seq = std::max(history_.get_accepted_seq(stream), loaded_seq);
  if (is_generating_ && generated_seq < accepted_seq + kMaxUnacceptedEvents &&
      random.draw_bool(0.7)) {
    generate_events(stream);
    send_events(stream, generated_seq + 1, history_.get_generated_seq(stream));
  } else if (generated_seq > loaded_seq) {
    // A replay with new boundaries, which may overlap the accepted events.
    const auto last_generated = static_cast<std::int64_t>(generated_seq);
    const std::int64_t first_seq = std::clamp<std::int64_t>(
        static_cast<std::int64_t>(accepted_seq) + 1 - random.draw_integer(0, 10),
        static_cast<std::int64_t>(loaded_seq) + 1, last_generated);
    send_events(stream, first_seq,
                std::min(last_generated, first_seq + random.draw_integer(0, 60)));
  }
  simulator_.scheduler.schedule_task(random.draw_duration(0ms, 100ms),
                                     [this, stream] { run_producer(stream); });
}

void Workload::send_events(std::size_t stream, std::uint64_t first_seq, std::uint64_t last_seq) {
  Random& random = simulator_.random;
  const ServerId gateway_id = random.draw_element(cluster_.get_gateway_ids());
  IngestRequest request{History::get_stream_name(stream),
                        history_.record_request(stream, first_seq, last_seq),
                        random.draw_bool(0.3) ? IngestWait::kAccepted : IngestWait::kAcknowledged,
                        random.draw_duration(20ms, 1500ms)};
  const bool is_divisible = request.body.size() >= kBackfillPartBytes;
  if (last_seq % (is_divisible ? 2 : 5) == 0) {
    request.priority = IngestPriority::kBackfill;
    // An epoch may then end after any of its events.
    for (std::uint64_t seq = first_seq; is_divisible && seq < last_seq; ++seq)
      history_.record_request(stream, seq, seq);
  }
  auto handle_reply = [=, this, wait = request.wait,
                       mark_replied = make_deadline_check(gateway_id, request.timeout)](
                          Result<StreamProgress> reply) {
    mark_replied();
    if (!reply) {
      last_ingest_error_ = reply.get_error().message;
      if (is_retryable(reply.get_error().code)) return;
      return history_.report_violation(ViolationKind::kUnexpectedError,
                                       "ingestion failed: " + reply.get_error().message);
    }
    if ((wait == IngestWait::kAccepted ? reply->accepted_seq : reply->acknowledged_seq) <
        last_seq) {
      history_.report_violation(ViolationKind::kLostEvent,
                                fmt::format("the reply does not cover seq {}", last_seq));
    }
    if (minority_gateway_ == gateway_id && last_seq > seqs_before_isolation_[stream]) {
      history_.report_violation(ViolationKind::kMinorityWrite,
                                fmt::format("cut-off n{} accepted seq {}", gateway_id, last_seq));
    }
    if (acknowledgement_task_ && reply->acknowledged_seq > history_.get_acknowledged_seq(stream))
      simulator_.scheduler.schedule_task(0ns, std::exchange(acknowledgement_task_, nullptr));
    history_.check_stream_reply(stream, *reply, get_now());
  };
  cluster_.call_gateway(gateway_id,
                        [request = std::move(request), handle_reply](Gateway& gateway) mutable {
                          gateway.ingest_events(std::move(request), std::move(handle_reply));
                        });
}

void Workload::run_reader(std::size_t index) {
  Random& random = simulator_.random;
  Reader& reader = readers_[index];
  if (!reader.session || random.draw_bool(0.05) ||
      reader.gateway_interruption_count != cluster_.get_interruption_count(reader.gateway)) {
    reader.gateway = random.draw_element(cluster_.get_gateway_ids());
    reader.gateway_interruption_count = cluster_.get_interruption_count(reader.gateway);
    reader.session = QueryFrontend::create_session();
    reader.connection_number = random.draw_bits();
    reader.connection_epoch = Epoch();
  }
  SentQuery sent{.options = draw_query_options(reader), .session_epoch = reader.connection_epoch};
  const std::span<const ProbeQuery> queries = get_probe_queries();
  for (int count = random.draw_bool(0.8) ? 1 : 3; count > 0; --count) {
    sent.queries.push_back(&random.draw_element(queries));
  }
  const double share = random.draw_bool() ? 0.1 : 0.9;
  for (std::size_t number = 0; number < history_.count_node_numbers(); ++number) {
    if (random.draw_bool(share)) sent.numbers.push_back(static_cast<std::int64_t>(number));
  }
  const bool is_ordered = !sent.options.at_epoch;
  send_query(reader, std::move(sent),
             [&reader, is_ordered, session = reader.session](const Result<QueryResponse>& reply) {
               if (!reply || !is_ordered) return;
               // As over HTTP: the error of a single query carries no epoch.
               if (reply->results.size() == 1 && !reply->results[0]) return;
               reader.client_epoch = std::max(reader.client_epoch, reply->label.epoch);
               if (session != reader.session) return;
               reader.connection_epoch = std::max(reader.connection_epoch, reply->label.epoch);
             });
  simulator_.scheduler.schedule_task(random.draw_duration(0ms, 120ms),
                                     [this, index] { run_reader(index); });
}

QueryOptions Workload::draw_query_options(const Reader& reader) {
  Random& random = simulator_.random;
  QueryOptions options{.timeout = random.draw_duration(20ms, 600ms), .include_positions = true};
  if (random.draw_bool(0.15)) options.at_epoch = history_.draw_reported_epoch(random);
  if (options.at_epoch) return options;
  if (random.draw_bool()) options.max_staleness = random.draw_integer(50, 2000) * 1ms;
  if (random.draw_bool(0.3)) {
    options.min_epoch = random.draw_bool() ? reader.client_epoch : history_.get_closed_epoch();
  }
  if (random.draw_bool(0.15)) {
    const std::size_t stream = random.draw_index(history_.get_stream_count());
    options.min_positions = {
        {History::get_stream_name(stream), history_.get_generated_seq(stream)}};
  }
  return options;
}

void Workload::send_query(const Reader& reader, SentQuery sent, ReplyHandler handler) {
  const ServerId gateway_id = reader.gateway;
  sent.send_time = get_now();
  sent.acknowledged_epoch = cluster_.get_acknowledged_epoch_at_start(gateway_id);
  std::vector<Value> numbers;
  std::ranges::transform(sent.numbers, std::back_inserter(numbers), Value::make_int);
  const Value parameters = Value::make_map({{"numbers", Value::make_list(std::move(numbers))}});
  QueryRequest request{.options = sent.options,
                       .session = reader.session,
                       .is_label_always_reported = sent.queries.size() > 1};
  for (const ProbeQuery* query : sent.queries)
    request.statements.push_back({query->text, parameters});
  auto handle_reply = [this, sent, handler = std::move(handler),
                       mark_replied = make_deadline_check(gateway_id, sent.options.timeout)](
                          Result<QueryResponse> reply) {
    mark_replied();
    history_.check_query_reply(sent, reply, get_now());
    handler(reply);
  };
  cluster_.call_worker(
      gateway_id, reader.connection_number,
      [request = std::move(request), handle_reply](QueryFrontend& frontend) mutable {
        frontend.execute_queries(std::move(request), std::move(handle_reply));
      });
}

}  // namespace epochgraph::simulation
