// When a gateway receives an epoch whose close is not recorded yet.
#include "sequencer/feed/gateway_feed.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace epochgraph {
namespace {

TEST(FeedDelayTest, ProbeExpeditesACommitThatIsAppliedLaterInItsIteration) {
  constexpr ServerId kGateway(4);
  Simulator simulator(1);
  const CatalogPtr catalog = make_initial_catalog({.gateway_count = 1});
  ServerContext& context = simulator.add_server(ServerId(1), catalog).start_process();
  Epoch received_epoch;
  simulator.add_server(kGateway, catalog)
      .start_process()
      .messenger.register_handler<FeedUpdate>([&](ServerId, const FeedUpdate& update) {
        if (!update.epochs.empty()) received_epoch = update.epochs.back().epoch;
      });
  EpochHistory history(1000, 1 << 20);
  history.reset_to(0, {.catalog = catalog}, {});
  GatewayFeed feed(context, history, [] {});
  const auto run_iteration = [&](Epoch epoch) {
    const EpochEntry entry{epoch, static_cast<TimestampMs>(epoch.value)};
    ASSERT_TRUE(history.apply_entry(encode_to_string(entry), {}));
    feed.send_updates(Epoch(), {}, /*is_save_pending=*/true);
    simulator.scheduler.run_for(5ms);
  };
  feed.add_subscription(kGateway, {.subscription_id = 1, .after = Epoch()});
  run_iteration(Epoch(1));
  ASSERT_EQ(received_epoch, Epoch(1));
  feed.expedite_update(kGateway);
  run_iteration(Epoch(2));
  EXPECT_EQ(received_epoch, Epoch(2));
  run_iteration(Epoch(3));
  EXPECT_EQ(received_epoch, Epoch(2));
}

}  // namespace
}  // namespace epochgraph
