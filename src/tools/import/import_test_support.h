// Runs both passes of an import without a cluster. For tests.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <mutex>

#include "model/event_parser.h"
#include "tools/import/import_files.h"

namespace epochgraph {

// Returns the events, which the gateway's parser must accept, or the error's message.
inline std::string convert_to_events(const std::vector<ImportSource>& sources, const Schema& schema,
                                     const CsvOptions& options,
                                     std::string* fingerprint = nullptr) {
  const Result<std::string> result = catch_error([&] {
    ImportFiles files(sources, schema, options, 3);
    files.validate_rows();
    if (fingerprint != nullptr) *fingerprint = files.compute_fingerprint();
    std::mutex mutex;
    std::map<std::uint64_t, std::string> blocks;
    files.produce_events(1, [&](const ImportedEvents& events) {
      const std::lock_guard lock(mutex);
      blocks[events.last_seq] = events.lines;
    });
    std::string events;
    for (const auto& [last_seq, lines] : blocks) events += lines;
    EXPECT_EQ(parse_event_lines(events, schema)->event_count, files.get_row_count());
    return events;
  });
  return result ? *result : result.get_error().message;
}

}  // namespace epochgraph
