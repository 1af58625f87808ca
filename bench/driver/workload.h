// What the driver sends: a stream of events and a mix of queries. The driver knows no schema.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"
#include "bench/driver/random.h"

namespace epochgraph::bench {

struct QueryTemplate {
  std::string name;
  std::string text;
  // If not empty, one request runs all of these, at one epoch and with the same parameters. Each
  // yields a sample, whose template_index is its index here. HTTP sends their texts. Bolt sends
  // `text`, which returns one row with a column for each part: the list of that part's rows.
  std::vector<QueryTemplate> parts;
};

struct Query {
  std::size_t template_index = 0;
  std::string parameters;          // A JSON object.
  std::uint64_t min_position = 0;  // If not 0, the query waits for this event of the stream.
  // If not empty, a JSON array of events that the request carries.
  std::string events;
  std::uint64_t request_id = 0;
  TimestampMs request_time = 0;
};

// Threads: draw_query is called concurrently.
class QuerySource {
 public:
  virtual ~QuerySource() = default;
  virtual const std::vector<QueryTemplate>& get_templates() const = 0;
  // Overwrites `query`. Returns false if there is no query to send at present.
  virtual bool draw_query(Random& random, Query& query) const = 0;
};

struct EventBatch {
  std::uint64_t last_seq = 0;
  std::string body;
};

// Threads: used by the producer's thread only.
class EventSource {
 public:
  virtual ~EventSource() = default;
  // The `seq` of the last event taken.
  virtual std::uint64_t get_position() const = 0;
  virtual bool is_exhausted() const = 0;
  // Takes between 1 and `max_event_count` events. Requires !is_exhausted().
  virtual EventBatch take_batch(std::uint64_t max_event_count) = 0;
  // Reports that the server has confirmed every event up to `seq`.
  virtual void observe_confirmation(std::uint64_t /*seq*/, MonotonicTime /*time*/) {}
};

}  // namespace epochgraph::bench
