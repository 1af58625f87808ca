#include "gateway/query/slow_query_log.h"

#include <spdlog/spdlog.h>

#include "base/json_writer.h"
#include "base/text.h"
#include "gateway/deadline.h"

namespace epochgraph {

std::string abbreviate_query(std::string_view text) {
  constexpr std::size_t kMaxBytes = 2000;
  return std::string(truncate_text(text, kMaxBytes)) + (text.size() <= kMaxBytes ? "" : "...");
}

void SlowQueryLog::log_query(std::string_view text, Duration elapsed, const QueryResponse& response,
                             const Error* error, MonotonicTime now) {
  constexpr Duration kMinEntryInterval = 100ms;
  if (now < next_entry_time_) {
    ++omitted_count_;
    return;
  }
  next_entry_time_ = now + kMinEntryInterval;
  std::string entry;
  JsonWriter writer(entry);
  writer.begin_object().write_key("duration_ms").write_integer(convert_to_milliseconds(elapsed));
  if (error == nullptr) {
    writer.write_key("epoch").write_unsigned(response.label.epoch.value);
    writer.write_key("query_count").write_unsigned(response.results.size());
    if (!response.results[0]) error = &response.results[0].get_error();
  }
  writer.write_key("outcome").write_string(error == nullptr ? "OK" : get_error_name(error->code));
  writer.write_key("omitted_entries").write_unsigned(std::exchange(omitted_count_, 0));
  writer.write_key("query").write_string(abbreviate_query(text)).end_object();
  spdlog::warn("slow query {}", entry);
}

}  // namespace epochgraph
