#include "sequencer/leader/load_activity.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "base/text.h"

namespace epochgraph {
namespace {

// The epoch time of the last request of the incomplete load, in decimal. It is in the metadata, so
// that it outlasts elections and restarts without a new catalog for each request.
constexpr std::string_view kLoadActivityKey = "load/activity";

bool has_incomplete_load(const Catalog& catalog) {
  return catalog.load && !catalog.load->is_committed();
}

}  // namespace

void record_load_activity(LogTail& tail) {
  MetadataUpdate update{std::string(kLoadActivityKey)};
  if (has_incomplete_load(tail.get_open_catalog()))
    update.value = std::to_string(tail.clock.get_timestamp());
  if (tail.metadata.find_value(kLoadActivityKey) == update.value) return;
  tail.add_metadata({std::move(update)});
}

void abort_idle_load(LogTail& tail, Duration idle_timeout) {
  TimestampMs activity_time = 0;
  if (!has_incomplete_load(tail.get_open_catalog()) ||
      !absl::SimpleAtoi(std::string(tail.metadata.find_value(kLoadActivityKey).value_or("")),
                        &activity_time)) {
    return;
  }
  const std::int64_t idle_ms = tail.clock.get_timestamp() - activity_time;
  if (idle_ms < idle_timeout / 1ms) return;
  Catalog catalog = tail.get_open_catalog();
  spdlog::warn(
      "aborting the bulk load {}: it has had no request for {} s, half of erasure_delay_ms",
      quote_text(catalog.load->stream), idle_ms / 1000);
  catalog.load.reset();
  tail.open.catalog = std::move(catalog);
  record_load_activity(tail);
}

}  // namespace epochgraph
