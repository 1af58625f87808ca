// The checks of a batch that do not depend on its stream's position.
#pragma once

#include <string_view>
#include <vector>

#include "model/record_summary.h"
#include "sequencer/log/replicated_state.h"
#include "sequencer/settings.h"

namespace epochgraph {

// The memory that the leader counts for holding `batch`.
std::uint64_t get_held_size(const SubmitBatch& batch);

// `summary` is that of the batch's records.
Status validate_batch(const SubmitBatch& batch, const RecordSummary& summary);

// Fails with kLimitExceeded if `updates` could take the metadata past max_metadata_bytes.
Status check_metadata_size(const std::vector<MetadataUpdate>& updates, const ReplicatedState& state,
                           const SequencerSettings& settings);

// A storage server holds an epoch's slices for all of its replicas in memory and in one WAL record.
// Fails with kRequestTooLarge if the records that go to every partition would make those too large.
Status check_broadcast_size(std::string_view records, const Catalog& catalog,
                            const SequencerSettings& settings);

// Every partition applies every node delete, and no later epoch closes meanwhile.
Status check_node_delete_count(std::string_view records, const Catalog& catalog,
                               const SequencerSettings& settings);

// A gateway that lags may have encoded a name that was dropped and added again with its old id.
Status check_schema_is_current(std::string_view records, Epoch validated_version,
                               const Catalog& catalog);
// True if a restore has given the ids of the catalog `validated_version` another meaning.
bool is_schema_replaced(Epoch validated_version, const Catalog& catalog);

}  // namespace epochgraph
