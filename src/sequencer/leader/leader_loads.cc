// The part of Leader that logs the steps of a bulk load, and aborts an abandoned one.
#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "base/text.h"
#include "model/loaded_catalog.h"
#include "sequencer/admission/write_preconditions.h"
#include "sequencer/leader/leader.h"

namespace epochgraph {
namespace {

// The epoch time of the last request of the incomplete load, in decimal. It is in the metadata, so
// that it outlasts elections and restarts without a new catalog for each request.
constexpr std::string_view kLoadActivityKey = "load/activity";

bool has_incomplete_load(const Catalog& catalog) {
  return catalog.load && !catalog.load->is_committed();
}

}  // namespace

bool Leader::is_loading() const { return is_load_epoch(get_open_catalog(), get_open_epoch()); }

Status Leader::execute_command(const ChangeLoad& command) {
  // The committed version determines the encoding of the entry.
  RETURN_IF_ERROR(check_version_supports_loads(history.get_catalog()));
  const WritePreconditions preconditions(batches_, metadata_);
  const LoadChangeContext change_context{
      .epoch = get_open_epoch(),
      .timestamp = clock_.get_timestamp(),
      .max_replicated_index_bytes = static_cast<std::uint64_t>(settings.max_replicated_index_bytes),
      .announced_runs = announced_runs_};
  Catalog catalog = get_open_catalog();
  RETURN_IF_ERROR(apply_load_change(command, change_context, catalog));
  // A repeated command changes nothing, so it cannot move the streams of a cluster that is in use.
  if (catalog.load && catalog != get_open_catalog()) {
    if (std::holds_alternative<BeginLoad>(command.change))
      RETURN_IF_ERROR(preconditions.check_load_start(catalog.load->stream));
    RETURN_IF_ERROR(clock_.check_load_time(make_loaded_catalog(catalog).schema));
    RETURN_IF_ERROR(check_catalog_memory(catalog));
    if (const auto* commit = std::get_if<CommitLoad>(&command.change))
      RETURN_IF_ERROR(admit_load_positions(*get_open_catalog().load, *commit));
    spdlog::info("the bulk load {} is {} at epoch {}, with {} of {} shares finished",
                 quote_text(catalog.load->stream),
                 catalog.load->is_committed() ? "committed" : "in progress", get_open_epoch(),
                 catalog.load->finished_shares.size(), catalog.load->share_count);
  }
  if (catalog != get_open_catalog()) open_.catalog = std::move(catalog);
  record_load_activity();
  return {};
}

Status Leader::admit_load_positions(const format::StoredLoad& load, const CommitLoad& commit) {
  AdvancePositions advance{.streams = {{load.stream, load.compute_totals().row_count}}};
  std::map<std::string, std::uint64_t> positions = commit.positions;
  for (const std::string& stream : load.record_streams) positions.emplace(stream, 1);
  for (const auto& [stream, position] : positions) {
    if (stream != load.stream) advance.streams.push_back({stream, position});
  }
  RETURN_IF_ERROR(WritePreconditions(batches_, metadata_).check_load_commit(load.stream, advance));
  if (!is_restore_stream(load.stream) &&
      std::cmp_greater(advance.streams.size(), settings.max_stream_count)) {
    return make_error(ErrorCode::kLimitExceeded, "{} streams would exceed max_stream_count ({})",
                      advance.streams.size(), settings.max_stream_count);
  }
  admit_positions(advance);
  return {};
}

void Leader::record_load_activity() {
  MetadataUpdate update{std::string(kLoadActivityKey)};
  if (has_incomplete_load(get_open_catalog()))
    update.value = std::to_string(clock_.get_timestamp());
  if (metadata_.find_value(kLoadActivityKey) == update.value) return;
  metadata_.admit_updates({update});
  open_.metadata.push_back(std::move(update));
}

void Leader::abort_idle_load() {
  TimestampMs activity_time = 0;
  if (!has_incomplete_load(get_open_catalog()) ||
      !absl::SimpleAtoi(std::string(metadata_.find_value(kLoadActivityKey).value_or("")),
                        &activity_time)) {
    return;
  }
  const std::int64_t idle_ms = clock_.get_timestamp() - activity_time;
  if (idle_ms < settings.erasure.get_load_idle_timeout() / 1ms) return;
  Catalog catalog = get_open_catalog();
  spdlog::warn(
      "aborting the bulk load {}: it has had no request for {} s, half of erasure_delay_ms",
      quote_text(catalog.load->stream), idle_ms / 1000);
  catalog.load.reset();
  open_.catalog = std::move(catalog);
  record_load_activity();
}

}  // namespace epochgraph
