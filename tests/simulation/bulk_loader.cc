#include "tests/simulation/bulk_loader.h"

#include <spdlog/spdlog.h>

#include "model/event_parser.h"
#include "model/schema_json.h"

namespace epochgraph::simulation {
namespace {

constexpr Duration kRequestTimeout = 1s;

std::string get_load_stream() { return History::get_stream_name(0); }

auto make_success_callback(std::function<void(Result<bool>)> callback) {
  return [callback = std::move(callback)](const auto& result) {
    result ? callback(true) : callback(result.get_error());
  };
}

}  // namespace

std::vector<Event> BulkLoader::generate_upserts() {
  std::vector<Event> events;
  for (const auto count = simulator_.random.draw_integer(1, 300); std::ssize(events) < count;) {
    Event event = generate_event(simulator_.random, 0, SimulatedLoop::kStartWallTime + kSentTtlMs,
                                 history_.get_features(), history_.get_stable_versions());
    if (!event.is_delete && !event.is_conditional) events.push_back(std::move(event));
  }
  return events;
}

void BulkLoader::add_begin_step(std::uint32_t share_count) {
  steps_.emplace_back([share_count](LoadCoordinator& loads, const auto& callback) {
    loads.begin_load({get_load_stream(), share_count}, {kRequestTimeout},
                     make_success_callback(callback));
  });
}

std::vector<LoadShare> BulkLoader::add_run_steps(std::span<const Event> events,
                                                 std::uint32_t share_count) {
  Random& random = simulator_.random;
  const Schema schema = get_or_throw(parse_schema_json(history_.make_newest_schema_json()));
  std::vector<LoadShare> shares;
  for (std::uint32_t index = 0; index < share_count; ++index)
    shares.push_back({get_load_stream(), index});
  const auto first_index = std::ssize(steps_);
  for (std::uint64_t number = 0; !events.empty(); number += random.draw_integer(1, 1000)) {
    const std::size_t row_count = std::min<std::size_t>(random.draw_integer(1, 50), events.size());
    std::string lines;
    for (std::size_t index = 0; index < row_count; ++index)
      lines += format_event_line(events[index], index + 1);
    events = events.subspan(row_count);
    const std::string records = get_or_throw(parse_event_lines(lines, schema)).records;
    const std::uint64_t checksum = compute_run_checksum(number, records);
    LoadShare& share = shares[random.draw_index(share_count)];
    ++share.run_count;
    share.row_count += row_count;
    share.checksum_sum += checksum;
    // The order of arrival must not matter.
    steps_.insert(steps_.begin() + random.draw_integer(first_index, std::ssize(steps_)),
                  [=](LoadCoordinator& loads, const auto& callback) {
                    auto body = std::make_unique<std::string>(records);
                    const LoadRun run{get_load_stream(), number, checksum, *body};
                    loads.send_run(run, std::move(body), {kRequestTimeout},
                                   make_success_callback(callback));
                  });
  }
  return shares;
}

void BulkLoader::add_final_steps(std::span<const LoadShare> shares) {
  for (const LoadShare& share : shares) {
    steps_.emplace_back([share](LoadCoordinator& loads, const auto& callback) {
      loads.finish_share(share, {kRequestTimeout}, make_success_callback(callback));
    });
  }
  steps_.emplace_back([this, row_count = history_.get_generated_seq(0)](LoadCoordinator& loads,
                                                                        const auto& callback) {
    loads.commit_load({get_load_stream()}, {kRequestTimeout}, [=, this](Result<LoadStatus> status) {
      if (!status) return callback(status.get_error());
      if (status->phase != LoadPhase::kCommitted) return callback(false);
      StreamProgress progress;
      progress.accepted_seq = progress.acknowledged_seq = row_count;
      progress.epoch = status->commit_epoch;
      history_.check_stream_reply(0, progress, simulator_.scheduler.get_elapsed_time());
      callback(true);
    });
  });
}

bool BulkLoader::start_load(Duration timeout) {
  Random& random = simulator_.random;
  const auto share_count = static_cast<std::uint32_t>(random.draw_integer(1, 3));
  if (random.draw_bool(0.3)) {
    add_begin_step(share_count);
    add_run_steps(generate_upserts(), share_count);
    steps_.emplace_back([](LoadCoordinator& loads, const auto& callback) {
      loads.abort_load(false, {kRequestTimeout}, make_success_callback(callback));
    });
  }
  const std::vector<Event> events = generate_upserts();
  for (const Event& event : events) history_.append_event(0, event);
  history_.record_load(0);
  add_begin_step(share_count);
  first_run_index_ = steps_.size();
  add_final_steps(add_run_steps(events, share_count));
  max_step_delay_ = random.draw_duration(1ms, random.draw_bool() ? 60ms : 600ms);
  run_step();
  // A gateway that does not know the load yet would answer at an epoch that the commit expires.
  const auto knows_load = [this](ServerId id) {
    return cluster_.find_gateway(id)->get_catalog()->load.has_value();
  };
  return simulator_.scheduler.run_until(
      [&] {
        return step_index_ > first_run_index_ &&
               std::ranges::all_of(cluster_.get_gateway_ids(), knows_load);
      },
      timeout);
}

void BulkLoader::run_step() {
  if (step_index_ == steps_.size()) return;
  const auto callback = [this, attempt = attempt_count_](const Result<bool>& is_done) {
    finish_attempt(attempt, is_done);
  };
  simulator_.scheduler.schedule_task(kRequestTimeout, [callback] { callback(false); });
  cluster_.call_gateway(simulator_.random.draw_element(cluster_.get_gateway_ids()),
                        [step = steps_[step_index_], callback](Gateway& gateway) {
                          step(gateway.get_loads(), callback);
                        });
}

void BulkLoader::finish_attempt(std::uint64_t attempt, const Result<bool>& is_done) {
  if (attempt != attempt_count_) return;
  ++attempt_count_;
  if (is_done) {
    step_index_ += *is_done ? 1 : 0;
  } else {
    last_error_ = is_done.get_error();
    spdlog::info("simulation: load step {} failed: {}", step_index_, is_done.get_error().message);
    // Lost disks or exhausted resources end a loader, and the operator runs it again.
    if (!is_retryable(is_done.get_error().code))
      step_index_ = std::min(step_index_, first_run_index_);
  }
  simulator_.scheduler.schedule_task(simulator_.random.draw_duration(0ms, max_step_delay_),
                                     [this] { run_step(); });
}

}  // namespace epochgraph::simulation
