// The edge ids of a recovered graph that may be row numbers of an import whose streams are lost.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "tools/import/import_streams.h"

namespace epochgraph {

class UsedEdgeIds {
 public:
  // `records` is a record sequence of edge upserts.
  void add_records(std::string_view records);
  // The stream names of one Reservation for each edge type with such ids. `epoch` identifies them.
  std::vector<std::string> format_reservations(const Schema& schema, Epoch epoch) const;

 private:
  std::map<EdgeTypeId, EdgeIdRange> ranges_;
};

}  // namespace epochgraph
