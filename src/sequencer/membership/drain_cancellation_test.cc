#include <gtest/gtest.h>

#include "sequencer/membership/membership.h"

namespace epochgraph {
namespace {

TEST(DrainCancellationTest, AcceptsChangedAddressesOnlyOfTheDrainingNode) {
  const ServerDescriptor logged{.id = ServerId(1),
                                .name = "a",
                                .is_gateway = true,
                                .address = "old:1",
                                .http_address = "old:2"};
  ServerDescriptor moved = logged;
  moved.address = "new:1";
  moved.http_address = "new:2";
  moved.bolt_address = "new:3";
  Topology topology{.servers = {logged}};
  EXPECT_FALSE(add_server(topology, moved).is_ok());

  topology.servers[0].is_draining = true;
  ServerDescriptor renamed = moved;
  renamed.name = "b";
  EXPECT_FALSE(add_server(topology, renamed).is_ok());
  EXPECT_TRUE(add_server(topology, moved).is_ok());
  EXPECT_TRUE(topology.servers == std::vector{logged});
}

}  // namespace
}  // namespace epochgraph
