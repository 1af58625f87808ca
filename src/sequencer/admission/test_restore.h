// For tests: the commands with which a gateway begins and completes a restore.
#pragma once

#include "rpc/metadata/restore_record.h"
#include "sequencer/test_cluster.h"

namespace epochgraph {

inline constexpr const char* kTestRestoreStream = "epochgraph-restore-test";

inline UpdateMetadata make_restore_start(const Schema& schema,
                                         const std::string& stream = kTestRestoreStream) {
  return {{make_restore_update(RestoreRecord{stream, {{Epoch(5), Epoch(9)}}}),
           {make_restore_schema_key(stream), compute_schema_digest(schema)}}};
}

// Runs a whole restore, and returns the reply to `command`.
inline SubmitReply restore_positions(TestCluster& cluster, AdvancePositions command) {
  EXPECT_EQ(get_error_code(cluster.submit_command(make_restore_start(cluster.catalog->schema))),
            std::nullopt);
  command.streams.push_back({std::string(kRestoreCompletionStream), 1});
  return cluster.submit_command(std::move(command));
}

}  // namespace epochgraph
