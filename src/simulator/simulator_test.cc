#include "simulator/simulator.h"

#include <gmock/gmock.h>

namespace epochgraph {
namespace {

struct Number {
  static constexpr MessageType kType{1};
  int value = 0;
};

TEST(SimulatedDiskTest, PowerLossKeepsSyncedDataAndSomeUnsyncedData) {
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    Random random(seed);
    SimulatedDisk disk;
    get_or_throw(disk.create_directories("/d"));
    {
      const auto file = *disk.open_file("/d/f", OpenMode::kCreate);
      get_or_throw(file->write_at(0, "old"));
      get_or_throw(file->sync_data());
      get_or_throw(disk.sync_directory("/d"));
      get_or_throw(file->write_at(0, "new"));
    }
    get_or_throw(disk.rename_file("/d/f", "/d/g"));
    disk.lose_unsynced_writes(random);
    for (const auto& [path, contents] : disk.take_image().files) outcomes.insert(path + contents);
  }
  EXPECT_THAT(outcomes, testing::ElementsAre("/d/fnew", "/d/fold", "/d/gnew", "/d/gold"));
}

TEST(SimulatorTest, PausedServerReceivesMessagesInOrderAfterResuming) {
  Simulator simulator(1);
  const CatalogPtr catalog = make_initial_catalog({});
  ServerContext& sender = simulator.add_server(ServerId(1), catalog).start_process();
  SimulatedServer& receiver = simulator.add_server(ServerId(2), catalog);
  std::vector<int> values;
  receiver.start_process().messenger.register_handler<Number>(
      [&](ServerId, Number&& number) { values.push_back(number.value); });
  receiver.get_loop().pause_tasks();
  for (int value = 0; value < 3; ++value) sender.messenger.send_message(ServerId(2), Number{value});
  simulator.scheduler.run_for(1s);
  EXPECT_TRUE(values.empty());
  receiver.get_loop().resume_tasks();
  EXPECT_THAT(values, testing::ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace epochgraph
