#include "tests/simulation/history.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <iterator>

#include "rpc/metadata/restore_record.h"
#include "simulator/simulated_loop.h"

namespace epochgraph::simulation {
namespace {

using enum ViolationKind;

std::string format_value(const Value& value) {
  if (value.is_string()) return std::string(value.get_string());
  if (value.is_int()) return std::to_string(value.get_int());
  return value.is_null() ? "null" : std::string(get_type_name(value.get_type()));
}

TextRows subtract_rows(const TextRows& left, const TextRows& right) {
  TextRows difference;
  std::ranges::set_difference(left, right, std::back_inserter(difference));
  return difference;
}

// No epoch's time is ahead of the correct clocks, apart from 1 ms per epoch.
TimestampMs compute_max_epoch_time(Duration now) {
  return SimulatedLoop::kStartWallTime + (now + 100ms) / 1ms;
}

// The value of the greatest key below `key`, or 0.
template <typename Key>
std::uint64_t get_value_before(const std::map<Key, std::uint64_t>& values, Key key) {
  const auto next = values.lower_bound(key);
  return next == values.begin() ? 0 : std::prev(next)->second;
}

}  // namespace

History History::make_restored_history(Epoch epoch) const {
  const EpochContents& contents = epochs_.at(epoch);
  History restored(streams_.size(), retention_, features_);
  restored.source_ = {.partitions = source_.partitions, .stop_epoch = epoch};
  for (PartitionHistory& partition : restored.source_.partitions) partition.saved_position = 0;
  restored.schema_versions_ = schema_versions_;
  restored.schema_versions_.resize(contents.schema_version_count);
  restored.epochs_[epoch] = contents;
  restored.closed_epoch_ = epoch;
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    const Stream& original = streams_[index];
    Stream& stream = restored.streams_[index];
    const std::uint64_t seq = contents.positions[index];
    if (index < get_stream_count()) {
      stream = {.events = original.events,
                .request_ends = {seq},
                .accepted_seqs = {{0s, seq}},
                .acknowledged_seq = seq,
                .loaded_seq = original.loaded_seq};
      restored.truncate_events(index, seq);
      stream.graphs.back() = original.graphs[seq];
    } else {
      stream = original;
    }
    stream.acknowledged_seqs = {{epoch, seq}};
  }
  return restored;
}

std::uint64_t History::get_accepted_seq(std::size_t stream) const {
  return get_value_before(streams_[stream].accepted_seqs, Duration::max());
}

std::uint64_t History::get_acknowledged_seq(std::size_t stream) const {
  return streams_[stream].acknowledged_seq;
}

std::optional<Epoch> History::draw_reported_epoch(Random& random) const {
  if (reported_epochs_.empty()) return std::nullopt;
  const std::size_t age = random.draw_index(std::min<std::size_t>(reported_epochs_.size(), 100));
  return reported_epochs_[reported_epochs_.size() - 1 - age];
}

void History::append_event(std::size_t stream_index, const Event& event) {
  Stream& stream = streams_[stream_index];
  stream.events.push_back(event);
  stream.graphs.push_back(stream.graphs.back());
  stream.effects.push_back(apply_event(event, features_, stream.graphs.back()));
  if (event.key.kind == ElementKind::kLinked || event.updates.contains(kTagIndex))
    stream.last_versioned_seq = stream.events.size();
}

void History::truncate_events(std::size_t stream, std::uint64_t last_seq) {
  streams_[stream].events.resize(last_seq);
  streams_[stream].effects.resize(last_seq);
  streams_[stream].graphs.resize(last_seq + 1);
}

bool History::are_versioned_events_accepted() const {
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    if (get_accepted_seq(index) < streams_[index].last_versioned_seq) return false;
  }
  return true;
}

void History::record_load(std::size_t stream) {
  streams_[stream].loaded_seq = get_generated_seq(stream);
  streams_[stream].request_ends.insert(get_generated_seq(stream));
}

std::uint64_t History::count_effects(EventEffect effect) const {
  std::uint64_t count = 0;
  for (const Stream& stream : streams_)
    count += std::ranges::count(std::span(stream.effects).first(stream.acknowledged_seq), effect);
  return count;
}

std::string History::record_request(std::size_t stream, std::uint64_t first_seq,
                                    std::uint64_t last_seq) {
  streams_[stream].request_ends.insert(last_seq);
  std::string body;
  for (std::uint64_t seq = first_seq; seq <= last_seq; ++seq) {
    body += format_event_line(streams_[stream].events[seq - 1], seq);
  }
  return body;
}

void History::check_stream_reply(std::size_t stream_index, const StreamProgress& progress,
                                 Duration now) {
  Stream& stream = streams_[stream_index];
  const std::uint64_t accepted_seq = std::max(progress.accepted_seq, progress.acknowledged_seq);
  if (!stream.request_ends.contains(accepted_seq) ||
      !stream.request_ends.contains(progress.acknowledged_seq)) {
    return report_violation(kSplitRequest,
                            fmt::format("stream {} reports seq {} and {}; no request ends there",
                                        stream_index, accepted_seq, progress.acknowledged_seq));
  }
  if (accepted_seq > get_accepted_seq(stream_index)) stream.accepted_seqs[now] = accepted_seq;
  stream.acknowledged_seq = std::max(stream.acknowledged_seq, progress.acknowledged_seq);
  if (progress.acknowledged_seq == 0) return;
  closed_epoch_ = std::max(closed_epoch_, progress.epoch);
  acknowledged_epoch_ = std::max(acknowledged_epoch_, progress.epoch);
  std::uint64_t& seq = stream.acknowledged_seqs[progress.epoch];
  seq = std::max(seq, progress.acknowledged_seq);
  const auto later = epochs_.lower_bound(progress.epoch);
  if (later != epochs_.end() && later->second.positions[stream_index] < seq) {
    report_violation(kLostEvent, fmt::format("seq {} is acknowledged at epoch {}, but not in {}",
                                             seq, progress.epoch, later->first));
  }
}

void History::check_query_reply(const SentQuery& sent, const Result<QueryResponse>& reply,
                                Duration now) {
  if (!reply) return check_error(sent, reply.get_error(), now);
  const SnapshotLabel& label = reply->label;
  EpochContents contents{label.epoch_time, std::vector<std::uint64_t>(streams_.size())};
  if (const std::size_t label_count = label.catalog->schema.labels.size(); label_count > 0)
    contents.schema_version_count = label_count - kFirstLabelCount + 1;
  if (const std::optional<Violation> violation = source_.check_label(label, sent.send_time))
    return report_violation(violation->kind, violation->description);
  for (const StreamSeq& position : label.positions) {
    if (is_restore_stream(position.stream)) continue;
    if (const auto partition = SourceHistory::parse_partition(position.stream)) {
      contents.positions[get_stream_count() + *partition] =
          source_.partitions[*partition].count_events_below(position.seq);
      continue;
    }
    const std::size_t stream = std::stoul(position.stream.substr(1));
    contents.positions[stream] = position.seq;
    if (!streams_[stream].request_ends.contains(position.seq)) {
      return report_violation(
          kSplitRequest, fmt::format("epoch {} ends stream {} at seq {}; no request ends there",
                                     label.epoch, stream, position.seq));
    }
  }
  if (label.is_closed) closed_epoch_ = std::max(closed_epoch_, label.epoch);
  unclosed_reply_count_ += label.is_closed ? 0 : 1;
  if (label.epoch_time > compute_max_epoch_time(now)) {
    report_violation(kInconsistentEpoch,
                     fmt::format("the time of epoch {} is in the future", label.epoch));
  }
  check_epoch_order(label.epoch, contents);
  check_positions(sent, label, contents);
  check_options(sent, label);
  for (std::size_t index = 0; index < sent.queries.size(); ++index) {
    if (const Result<StatementResult>& result = reply->results.at(index)) {
      check_rows(sent, *sent.queries[index], contents, *result);
    } else {
      check_error(sent, result.get_error(), now);
    }
  }
}

void History::report_violation(ViolationKind kind, std::string description) {
  if (!violation_) violation_ = {kind, std::move(description)};
}

void History::check_error(const SentQuery& sent, const Error& error, Duration now) {
  if (error.code == ErrorCode::kSnapshotExpired && sent.options.at_epoch) {
    const TimestampMs newest_time = compute_max_epoch_time(now);
    if (epochs_.at(*sent.options.at_epoch).time + retention_ / 1ms <= newest_time) return;
  } else if (is_retryable(error.code)) {
    return;
  }
  report_violation(kUnexpectedError,
                   fmt::format("query failed: {}: {}", get_error_name(error.code), error.message));
}

void History::check_epoch_order(Epoch epoch, const EpochContents& contents) {
  const auto [entry, is_new] = epochs_.try_emplace(epoch, contents);
  // Most probe queries are invalid at an epoch before the first schema.
  if (is_new && contents.schema_version_count > 0) reported_epochs_.push_back(epoch);
  const auto is_ordered = [](const EpochContents& earlier, const EpochContents& later) {
    return earlier.time < later.time &&
           earlier.schema_version_count <= later.schema_version_count &&
           std::ranges::equal(earlier.positions, later.positions, std::less_equal());
  };
  if (entry->second != contents ||
      (entry != epochs_.begin() && !is_ordered(std::prev(entry)->second, contents)) ||
      (std::next(entry) != epochs_.end() && !is_ordered(contents, std::next(entry)->second))) {
    report_violation(kInconsistentEpoch,
                     fmt::format("epoch {} with time {} and positions {} contradicts another reply",
                                 epoch, contents.time, contents.positions));
  }
  if (contents.time < SimulatedLoop::kStartWallTime - 1000 && epoch != Epoch()) {
    report_violation(kInconsistentEpoch, fmt::format("epoch {} has time {}", epoch, contents.time));
  }
}

void History::check_positions(const SentQuery& sent, const SnapshotLabel& label,
                              const EpochContents& contents) {
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    const auto require_seq = [&](std::uint64_t seq, ViolationKind kind, std::string_view reason) {
      if (contents.positions[index] >= seq) return;
      report_violation(
          kind, fmt::format("epoch {} (age_ms {}) ends stream {} at {}, but {} is {}", label.epoch,
                            label.age_ms, index, contents.positions[index], seq, reason));
    };
    const Stream& stream = streams_[index];
    require_seq(get_value_before(stream.acknowledged_seqs, label.epoch + 1), kLostEvent,
                "acknowledged at or before it");
    if (label.age_ms <= sent.send_time / 1ms) {
      require_seq(get_value_before(stream.accepted_seqs, sent.send_time - label.age_ms * 1ms),
                  kWrongAge, "accepted earlier than age_ms before the query");
    }
    for (const StreamSeq& position : sent.options.min_positions) {
      if (position.stream != get_stream_name(index)) continue;
      require_seq(position.seq, kIgnoredOption, "in min_positions");
    }
  }
}

void History::check_options(const SentQuery& sent, const SnapshotLabel& label) {
  const QueryOptions& options = sent.options;
  if (!options.at_epoch && label.epoch < sent.session_epoch) {
    report_violation(kSessionOrder, fmt::format("a session got epoch {} after epoch {}",
                                                label.epoch, sent.session_epoch));
  }
  if (!options.at_epoch && label.epoch < sent.acknowledged_epoch) {
    report_violation(kForgottenClose,
                     fmt::format("a gateway read epoch {}, but epoch {} was acknowledged before "
                                 "it started",
                                 label.epoch, sent.acknowledged_epoch));
  }
  if (label.epoch < options.min_epoch.value_or(Epoch()) ||
      label.epoch != options.at_epoch.value_or(label.epoch) ||
      (options.max_staleness && label.age_ms > *options.max_staleness / 1ms)) {
    report_violation(kIgnoredOption,
                     fmt::format("epoch {} with age_ms {} violates min_epoch, at_epoch or "
                                 "max_staleness_ms",
                                 label.epoch, label.age_ms));
  }
}

void History::check_rows(const SentQuery& sent, const ProbeQuery& query,
                         const EpochContents& contents, const QueryResult& result) {
  TextRows expected;
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    ReferenceGraph graph = streams_[index].graphs[contents.positions[index]];
    apply_schema_versions(std::span(schema_versions_).first(contents.schema_version_count), graph);
    query.append_rows(graph, contents.time, expected);
  }
  filter_rows(query, sent.numbers, expected);
  TextRows actual;
  for (std::size_t index = 0; index < result.get_row_count(); ++index) {
    std::ranges::transform(result.get_row(index), std::back_inserter(actual.emplace_back()),
                           format_value);
  }
  std::ranges::sort(expected);
  std::ranges::sort(actual);
  ++checked_answer_count_;
  if (actual == expected) return;
  report_violation(kWrongAnswer,
                   fmt::format("{} with $numbers {} at positions {}: missing {}, unexpected {}",
                               query.text, sent.numbers, contents.positions,
                               subtract_rows(expected, actual), subtract_rows(actual, expected)));
}

}  // namespace epochgraph::simulation
