// Validates records that arrive in binary form, and so do not come from the event parser.
#pragma once

#include "format/cluster_version.h"
#include "model/record.h"
#include "model/schema.h"

namespace epochgraph {

// Whether `record` is an upsert whose labels, type, endpoints, ids and values `schema` declares.
// It also accepts a kSuppressNode record, which a backup may have among its nodes.
bool is_valid_upsert(const Record& record, const Schema& schema);

// Throws kInvalidEvent if the upsert `record`, which a user wrote, lacks its ttl property or the
// version of a latest_by property. With `keeps_ttl`, the event has stated that it omits the first.
void check_required_properties(const Record& record, const Schema& schema, bool keeps_ttl = false);

// A backup or an export omits nulls, but the upsert of an edge that never expires must carry one.
void add_missing_ttl_property(const Schema& schema, Record& record);

// `records` were valid events under a predecessor of `schema`. False if one names a dropped
// definition or lacks a required property.
bool are_records_still_valid(std::string_view records, const Schema& schema);
// The same for one record, whose ids `schema` declares.
bool is_record_still_valid(const Record& record, const Schema& schema);

// Throws kInvalidEvent if `record` could create an element whose id is the empty string. Such
// elements of earlier releases can still be deleted, updated with if_exists, and restored.
void check_new_ids(const Record& record, const Schema& schema);

// Fails with kUnavailable if the nodes of a cluster at `version` may be unable to apply the record
// sequence `records`.
Status check_records_fit_version(std::string_view records, ClusterVersion version);

}  // namespace epochgraph
