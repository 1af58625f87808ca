// Creates, replaces and deletes sources, skips their messages, and clears their quarantine.
// Threads: the event loop's. Ownership: discard the loop's pending tasks before destroying it.
// Callbacks: each is called once, with the closed epoch from which the change holds.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/commands/client_command.h"
#include "kafka/source_consumer.h"

namespace epochgraph {

class SourceRegistry {
 public:
  using Callback = absl::AnyInvocable<void(Result<Epoch>)>;

  explicit SourceRegistry(const SourceContext& context) : context_(context) {}

  // Also resumes a halted source. This gateway becomes the consumer.
  void put_source(std::string name, SourceDefinition definition, const ClientCommand& client,
                  Callback callback);
  // Keeps the source's positions and its quarantine.
  void delete_source(std::string name, const ClientCommand& client, Callback callback);
  // Fails unless the source is halted at the message at `position`.
  void skip_message(std::string name, MessagePosition position, const ClientCommand& client,
                    Callback callback);
  void clear_quarantine(std::string name, const ClientCommand& client, Callback callback);
  void join_threads() { lookup_threads_.join_threads(); }

 private:
  // Computes a change from the newest committed state.
  using UpdateBuilder = absl::AnyInvocable<Result<std::vector<MetadataUpdate>>()>;
  struct Change {
    std::string name;
    ClientCommand client;
    MonotonicTime deadline;
    Callback callback;
    UpdateBuilder build_updates;
    bool is_optimistic = false;  // See CommandRequest.
  };
  // The state of the brokers at a PUT.
  struct TopicLookup {
    SourceWatermark watermark;
    bool has_positions = false;
    // The PUT's wall time. For a first start at explicit offsets, see find_min_start_time.
    TimestampMs min_start_time = 0;
    std::optional<PartitionOffsets> end_offsets;  // Absent if the PUT keeps the start offsets.
    TopicIdentity identity;
  };

  // Blocks. Without `needs_end_offsets`, only checks that librdkafka accepts the properties. A
  // topic that does not exist has no end offsets.
  Status fetch_topic_state(SourceDefinition& definition, bool needs_end_offsets,
                           Duration request_timeout, TopicLookup& lookup) const;
  void look_up_topic(std::shared_ptr<Change> change, SourceDefinition definition,
                     const CatalogPtr& catalog);
  Result<std::vector<MetadataUpdate>> build_put_updates(const std::string& name,
                                                        SourceDefinition definition,
                                                        const TopicLookup& lookup) const;
  Result<UpdateMetadata> build_command(Change& change) const;
  // Repeats while the source's lease changes concurrently.
  void apply_change(const std::shared_ptr<Change>& change);
  Duration get_remaining_time(const Change& change) const;

  const SourceContext& context_;
  ThreadGroup lookup_threads_{context_.runtime};
};

}  // namespace epochgraph
