#include <gmock/gmock.h>

#include "model/export_format.h"
#include "rpc/local_reader.h"
#include "storage/storage_test_fixture.h"

namespace epochgraph::storage {
namespace {

// A payload that is no sub-request has a result too, which holds an error.
class LocalReadTest : public StorageTest {
 protected:
  LocalReadTest() {
    start_cluster();
    run_workload(1, 3000);
  }

  // Returns true if the result arrives during the call.
  bool run_local_read(ReadRequest request) {
    request.request_id = ++request_count_;
    request.timeout = 10s;
    request.is_epoch_closed = true;
    bool has_result = false;
    get_context().messenger.find_local_reader()->run_local_read(
        request, [&](const ReadReply& reply) { has_result = reply.status == ReadStatus::kOk; });
    return has_result;
  }
  bool run_long_read() {
    return run_local_read({.partition = log_.catalog.get_owner(
                               log_.catalog.make_key(LabelId(0), Scalar::make_int(0))),
                           .epoch = log_.closed_epoch,
                           .kind = ReadKind::kExport,
                           .payload = encode_to_string(ExportRequest{ExportSection::kEdges, {}})});
  }
  ServerContext& get_context() { return simulator_.get_server(kServer).get_context(); }

  std::uint64_t request_count_ = 0;
};

TEST_F(LocalReadTest, OnlyAResultOfTheFirstSliceBypassesTheMessenger) {
  std::map<std::uint64_t, ReadStatus> statuses;
  get_context().messenger.register_handler<ReadReply>(
      [&](ServerId, ReadReply&& reply) { statuses[reply.request_id] = reply.status; });
  EXPECT_TRUE(run_local_read({.epoch = log_.closed_epoch}));
  EXPECT_FALSE(run_long_read());
  EXPECT_FALSE(run_local_read({.epoch = log_.get_last_epoch() + 1}));
  EXPECT_FALSE(run_local_read({.partition = PartitionId(99), .epoch = log_.closed_epoch}));
  run_workload(1);
  simulator_.scheduler.run_for(10ms);
  EXPECT_EQ(statuses,
            (std::map<std::uint64_t, ReadStatus>{
                {2, ReadStatus::kOk}, {3, ReadStatus::kOk}, {4, ReadStatus::kNotHosted}}));
}

TEST_F(LocalReadTest, StartedReadGetsAsMuchWorkAsTheNewReadsOfAnIteration) {
  EXPECT_FALSE(run_long_read());
  const std::string payload(32'000, 'x');
  for (int count = 0; count < 7; ++count)
    EXPECT_TRUE(run_local_read({.epoch = log_.closed_epoch, .payload = payload}));
  EXPECT_EQ(get_metric(kServer, "storage_queued_reads"), 1);
  std::optional<double> queued_count;
  get_context().loop.defer_task(
      [&] { queued_count = get_metric(kServer, "storage_queued_reads"); });
  simulator_.scheduler.run_for(1ms);
  EXPECT_EQ(queued_count, 0);
}

}  // namespace
}  // namespace epochgraph::storage
