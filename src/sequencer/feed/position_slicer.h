// Builds the format::StoredPositionSlice of an epoch.
#pragma once

#include <string>

#include "model/slicer.h"
#include "sequencer/log/epoch_history.h"

namespace epochgraph {

// `records` is null if the epoch has none. Returns an empty string if the epoch needs no slice.
std::string encode_position_slice(const EpochRecord& epoch, const SlicedRecords* records);

// An upper bound of what a batch of `stream` with `metadata` adds to the position slice.
std::uint64_t count_position_bytes(std::string_view stream,
                                   const std::vector<MetadataUpdate>& metadata);

}  // namespace epochgraph
