#include "sequencer/leader/load_changes.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/text.h"
#include "model/loaded_catalog.h"
#include "rpc/gateway_messages.h"
#include "rpc/metadata/restore_record.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;

Status check_stream_name(std::string_view stream) {
  if (!stream.empty() && stream.size() <= kMaxStreamNameBytes) return {};
  return make_error(kInvalid, "a stream name has {} bytes, expected 1 to {}", stream.size(),
                    kMaxStreamNameBytes);
}

Status apply_change(const BeginLoad& begin, const LoadChangeContext& context, Catalog& catalog) {
  RETURN_IF_ERROR(check_stream_name(begin.stream));
  if (begin.share_count < 1 || begin.share_count > kMaxLoadShareCount) {
    return make_error(kInvalid, "share_count is {}, expected 1 to {}", begin.share_count,
                      kMaxLoadShareCount);
  }
  if (begin.is_resumption_of(catalog.load)) return {};
  if (const auto& load = catalog.load; load && !load->is_committed()) {
    return make_error(kInvalid, "the bulk load {} with {} shares is incomplete; finish or abort it",
                      quote_text(load->stream), load->share_count);
  }
  if (catalog.load) return make_load_refusal("the cluster is not empty");
  if (begin.schema_json && !is_restore_stream(begin.stream))
    return make_error(kInvalid, "only the bulk load of a restore can replace the schema");
  // An empty graph has no values to backfill.
  Catalog next = finish_promotion(catalog);
  next.load = {context.epoch, begin.stream, begin.share_count};
  if (begin.schema_json) RETURN_IF_ERROR(set_replacement_schema(*begin.schema_json, next));
  catalog = std::move(next);
  context.announced_runs = {};
  return {};
}

Status apply_change(const FinishLoadShare& share, const LoadChangeContext& context,
                    Catalog& catalog) {
  format::StoredLoad& load = *catalog.load;
  if (share.index >= load.share_count) {
    return make_error(kInvalid, "the share index is {}, but share_count is {}", share.index,
                      load.share_count);
  }
  if (share.record_stream) RETURN_IF_ERROR(check_stream_name(*share.record_stream));
  const auto [entry, is_new] = load.finished_shares.emplace(share.index, share.totals);
  if (entry->second != share.totals) {
    return make_error(ErrorCode::kSequenceConflict, "share {} was finished with other runs",
                      share.index);
  }
  if (is_new && share.record_stream) load.record_streams.push_back(*share.record_stream);
  if (is_new && load.finished_shares.size() == load.share_count) {
    load.seal_epoch = context.epoch;
    load.seal_timestamp_ms = context.timestamp;
  }
  return {};
}

// Like IndexSelector for a graph that has had no reads, it demotes the largest index first.
Status apply_change(const AnnounceLoadRun& run, const LoadChangeContext& context,
                    Catalog& catalog) {
  AnnouncedRuns& announced = context.announced_runs;
  if (catalog.load->is_sealed()) return {};
  // A repetition demotes too, since the leader may have refused the first catalog.
  if (announced.run_numbers.insert(run.run_number).second) {
    for (const auto& [index, byte_count] : run.index_bytes)
      announced.index_bytes[index] += byte_count;
  }
  const auto get_index_bytes = [&](const ReplicatedProperty& index) {
    return announced.index_bytes[index];
  };
  Catalog loaded = make_loaded_catalog(catalog);
  std::vector<ReplicatedProperty>& indexes = loaded.replicated_properties;
  std::uint64_t total_bytes = 0;
  for (const ReplicatedProperty& index : indexes) total_bytes += get_index_bytes(index);
  while (total_bytes > context.max_replicated_index_bytes) {
    const auto largest = std::ranges::max_element(indexes, {}, get_index_bytes);
    const LabelDefinition& label = loaded.schema.get_label(largest->label);
    spdlog::warn(
        "the index on {}.{} becomes partition-local: the load exceeds max_replicated_index_bytes",
        label.name, label.properties[largest->property.value].name);
    total_bytes -= get_index_bytes(*largest);
    indexes.erase(largest);
  }
  set_loaded_replicated_properties(std::move(indexes), catalog);
  return {};
}

Status apply_change(const CommitLoad& commit, const LoadChangeContext& context, Catalog& catalog) {
  format::StoredLoad& load = *catalog.load;
  for (const auto& [stream, position] : commit.positions)
    RETURN_IF_ERROR(check_stream_name(stream));
  if (load.is_committed()) return {};
  if (!load.is_sealed() || load.seal_epoch == context.epoch ||
      commit.state_hashes.size() != catalog.get_partition_count()) {
    return make_error(kInvalid, "the bulk load {} is not built", quote_text(load.stream));
  }
  load.commit_epoch = context.epoch;
  load.state_hashes = commit.state_hashes;
  load.record_streams.clear();
  catalog = make_loaded_catalog(std::move(catalog));
  return {};
}

Status apply_change(const AbortLoad& /*abort*/, const LoadChangeContext& /*context*/,
                    Catalog& catalog) {
  if (catalog.load->is_committed()) {
    return make_error(kInvalid, "the bulk load {} was committed at epoch {} and cannot be aborted",
                      quote_text(catalog.load->stream), catalog.load->commit_epoch);
  }
  spdlog::info("aborting the bulk load {}", quote_text(catalog.load->stream));
  catalog.load.reset();
  return {};
}

Status apply_change(const RenewLoad& /*renewal*/, const LoadChangeContext& /*context*/,
                    Catalog& /*catalog*/) {
  return {};
}

}  // namespace

Status apply_load_change(const ChangeLoad& command, const LoadChangeContext& context,
                         Catalog& catalog) {
  const bool is_current = catalog.load && catalog.load->begin_epoch == command.begin_epoch;
  if (!is_current && !std::holds_alternative<BeginLoad>(command.change)) {
    if (std::holds_alternative<AbortLoad>(command.change)) return {};
    return make_error(kInvalid, "the bulk load of epoch {} was aborted", command.begin_epoch);
  }
  return std::visit([&](const auto& change) { return apply_change(change, context, catalog); },
                    command.change);
}

bool is_load_epoch(const Catalog& catalog, Epoch epoch) {
  return catalog.load && (!catalog.load->is_committed() || catalog.load->commit_epoch == epoch);
}

}  // namespace epochgraph
