#include "bench/payments/record_encoder.h"

#include <gtest/gtest.h>

#include "bench/payments/graph_shape.h"
#include "io/input_file.h"
#include "model/event_parser.h"
#include "model/schema_json.h"

namespace epochgraph::bench {
namespace {

TEST(RecordEncoderTest, EncodesTheSameRecordsAsTheGatewayDoesFromJson) {
  for (const Profile& profile : {Profile{}, Profile{true, 100}, Profile{true, 100, true}}) {
    const Schema schema =
        get_or_throw(parse_schema_json(read_text_file(profile.get_schema_path())));
    const RecordEncoder encoder(schema);
    const GraphShape shape(kMinScale, 1, profile);
    for (std::uint64_t index = 0; index < shape.get_size().count_elements(); index += 7) {
      const Event event = shape.make_initial_event(index, 1'800'000'000'000);
      std::string line;
      format_json_lines({&event, 1}, 1, line);
      std::string records;
      encoder.append_upsert(event, records);
      ASSERT_EQ(records, get_or_throw(parse_event_lines(line, schema)).records) << line;
    }
  }
}

}  // namespace
}  // namespace epochgraph::bench
