// Decides which edge copies the log needs until the owner of Catalog::merging_node has all its
// edges. It does no I/O and reads no clock.
//
// From the first epoch of the merge the owner applies every record of the hub, so an edge that is
// once equal there and in its neighbor's partition stays equal. Each partition is scanned in pages.
// A page is read before the epoch that logs it, so the upserts in between follow it as replays.
// An upsert before the end of the scan may move its edge behind the cursor, or leave a row at the
// owner that outlives the edge's TTL. Such edges are read again, by identity, after the scan.
#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "model/catalog.h"
#include "model/edge_copy.h"

namespace epochgraph {

class HubCopier {
 public:
  // `catalog` is the first one of the merge.
  explicit HubCopier(const Catalog& catalog);

  const NodeKey& get_hub() const { return hub_; }

  // Call with the events of every epoch of the merge in log order, after the epoch's consume_page.
  void record_changes(Epoch epoch, std::string_view records, const Catalog& catalog);
  // Declares that no later call of consume_page has a page from before `epoch`.
  void release_changes(Epoch epoch);

  bool is_partition_copied(PartitionId partition) const;
  // True if the epochs so far give the owner every edge.
  bool is_complete() const;
  // The query for the next page of a partition that is not copied yet.
  EdgePageQuery make_query(PartitionId partition, Epoch min_epoch) const;
  // `page` answers the last query of `partition`. Appends to `copies` what must precede the events
  // of the next epoch, which has `catalog` and `timestamp`. Returns false if that is no progress.
  bool consume_page(PartitionId partition, const EdgePage& page, const Catalog& catalog,
                    TimestampMs timestamp, std::string& copies);

  std::size_t get_memory_size() const { return byte_count_; }

 private:
  struct Source {
    std::optional<std::string> cursor = "";  // Null after the scan.
    std::set<std::string> pending_edges;     // Results of make_edge_identity.
  };
  struct Change {
    Epoch epoch;
    std::string subject;  // An edge's identity, or the encoded key of a deleted node.
    std::string upsert;   // The record; empty for a delete.
  };

  void add_change(Change change);
  void set_pending(Source& source, const std::string& identity, bool is_pending);

  const NodeKey hub_;
  const Epoch first_epoch_;
  std::vector<Source> sources_;  // Indexed by PartitionId.
  std::deque<Change> changes_;
  std::size_t byte_count_ = 0;
};

}  // namespace epochgraph
