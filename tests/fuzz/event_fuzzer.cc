// Events and schemas as JSON. What the gateway accepts, the slicer and a partition must process.
#include "graph/partition.h"
#include "model/event_parser.h"
#include "model/schema_json.h"
#include "model/slicer.h"
#include "tests/fuzz/fuzz_support.h"

using namespace epochgraph;

FUZZ_TARGET(input) {
  if (const Result<Schema> schema = parse_schema_json(input)) {
    GRAPH_CHECK(*parse_schema_json(format_schema_json(*schema)) == *schema, "schema changed");
  }
  const CatalogPtr& catalog = get_sample_cluster().get_catalog();
  for (const Result<EventBatch>& batch :
       {parse_event_lines(input, catalog->schema), parse_event_message(input, catalog->schema)}) {
    if (!batch) continue;
    const std::array<std::string_view, 1> sequences = {batch->records};
    Partition(PartitionId(0), catalog)
        .apply_epoch(Epoch(1), InProcessCluster::kStartTime, nullptr,
                     slice_records(sequences, *catalog)[0]);
  }
}
