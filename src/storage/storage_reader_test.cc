// Real threads: readers against parallel apply, maintenance, checkpoints and replica moves.
#include "storage/storage_reader.h"

#include <gtest/gtest.h>

#include <future>
#include <list>
#include <thread>

#include "io/epoll_event_loop.h"
#include "io/linux_memory_monitor.h"
#include "io/temporary_directory.h"
#include "model/event_parser.h"
#include "model/schema_json.h"
#include "query/coordinator/query_execution.h"
#include "resources/memory_budget.h"
#include "rpc/read_messages.h"
#include "simulator/simulator.h"
#include "storage/fake_sequencer.h"
#include "storage/storage_server.h"

namespace epochgraph::storage {
namespace {

constexpr ServerId kSequencer{1};
constexpr ServerId kServer{3};
constexpr ServerId kSpare{4};
constexpr std::uint32_t kFirstWorkerId = 100;
constexpr std::uint32_t kWorkerCount = 3;
constexpr std::uint32_t kPartitionCount = 4;
// Each epoch from kFirstDataEpoch adds a generation of nodes, and deletes the oldest one.
constexpr std::uint64_t kFirstDataEpoch = 2;
constexpr std::uint64_t kGenerationSize = 400;
constexpr std::uint64_t kLiveGenerationCount = 3;

// Each returns the sum of the live nodes' epochs. The second one nests the latches of partitions.
// The last one is a long read, which restarts on another thread, and has a literal on the heap.
constexpr std::array kQueries{
    "MATCH (:Item {id: 0})-[:LINK]->()-[:LINK]->(c) WHERE c.flag > 0 RETURN sum(c.weight)",
    "MATCH (a:Item) WHERE EXISTS { (a)-[:LINK]->(b) WHERE b.weight = a.weight } "
    "RETURN sum(a.flag)",
    "MATCH (:Item {id: 0})-[r:LINK]->() RETURN sum(toInteger(r.note))",
    "MATCH (:Item {id: 0})-[r:LINK]->() "
    "WHERE all(n IN range(1, 10) WHERE 'a literal of more than 14 bytes' <> r.note OR rand() > n) "
    "RETURN sum(toInteger(r.note))"};

// The notes are padded, so that an epoch has enough bytes for parallel apply.
std::string make_epoch_events(Epoch epoch) {
  std::string events;
  int sequence = 0;
  const auto append_event = [&](std::string_view operation, const std::string& fields) {
    events += fmt::format(R"({{"seq":{},"op":"{}",{}}})", ++sequence, operation, fields) + '\n';
  };
  const auto append_edge = [&](std::uint64_t from, std::uint64_t to) {
    append_event("upsert_edge",
                 fmt::format(R"("type":"LINK","from":{{"label":"Item","id":{}}},)"
                             R"("to":{{"label":"Item","id":{}}},"props":{{"note":"{:0200}"}})",
                             from, to, epoch.value));
  };
  const auto make_id = [](Epoch generation, std::uint64_t index) {
    return 1 + generation.value % (kLiveGenerationCount + 1) * kGenerationSize +
           index % kGenerationSize;
  };
  for (std::uint64_t index = 0; index < kGenerationSize; ++index) {
    const std::uint64_t id = make_id(epoch, index);
    append_event("upsert_node",
                 fmt::format(R"("label":"Item","id":{0},"props":{{"weight":{1},"flag":{1}}})", id,
                             epoch.value));
    append_edge(0, id);
    append_edge(id, make_id(epoch, index + 1));
    append_event("delete_node",
                 fmt::format(R"("label":"Item","id":{})", make_id(epoch + 1, index)));
  }
  return events;
}

std::int64_t compute_expected_sum(Epoch epoch) {
  std::uint64_t sum = 0;
  for (std::uint64_t age = 0; age < kLiveGenerationCount; ++age) {
    if (epoch.value >= kFirstDataEpoch + age) sum += kGenerationSize * (epoch.value - age);
  }
  return static_cast<std::int64_t>(sum);
}

// An event loop whose messages are posted to the loops of the other endpoints.
class Endpoint final : private Network {
 public:
  Endpoint(ServerId id, std::map<ServerId, Endpoint>& peers) : id_(id), peers_(peers) {}

  EpollEventLoop& get_loop() { return loop_; }
  Messenger& get_messenger() { return messenger_; }

 private:
  void set_handler(NetworkHandler* handler) override { handler_ = handler; }
  void set_peer_address(ServerId /*peer*/, const std::string& /*address*/) override {}
  void send_message(ServerId peer, MessageType type, MessageChannel /*channel*/,
                    absl::FunctionRef<void(ByteWriter&)> write_payload) override {
    if (!peers_.contains(peer)) return;  // A server of the catalog that is not running.
    std::string payload;
    ByteWriter writer(payload);
    write_payload(writer);
    Endpoint& receiver = peers_.at(peer);
    receiver.loop_.post_task([&receiver, sender = id_, type, payload = std::move(payload)] {
      receiver.handler_->handle_message(sender, type, payload);
    });
  }
  std::size_t get_queued_bytes(ServerId /*peer*/) const override { return 0; }
  bool is_receiving(ServerId /*peer*/, MessageChannel /*channel*/,
                    MonotonicTime /*since*/) const override {
    return false;
  }
  PacketLoss sample_packet_loss() override { return {}; }

  ServerId id_;
  std::map<ServerId, Endpoint>& peers_;
  NetworkHandler* handler_ = nullptr;
  EpollEventLoop loop_;
  Messenger messenger_{*this};
};

// Runs one query after another on its own StorageReader, at epochs from below the horizon to above
// the last one.
class QueryWorker {
 public:
  QueryWorker(ServerContext context, SharedReplicas& replicas, const std::atomic<Epoch>& last_epoch,
              const Catalog& catalog)
      : context_(std::move(context)),
        last_epoch_(last_epoch),
        catalog_(std::make_shared<Catalog>(catalog)),
        reader_(context_, settings_, replicas) {
    context_.messenger.register_handler<ReadReply>(
        [this](ServerId, ReadReply&& reply) { handle_reply(reply); });
    context_.loop.post_task([this] { start_query(); });
  }

  std::uint64_t get_checked_count() const { return checked_count_; }
  void enable_long_reads() { sends_long_reads_ = true; }
  double get_threaded_count() const { return threaded_count_; }

 private:
  void start_query() {
    query_index_ = ++query_number_ % (kQueries.size() - (sends_long_reads_ ? 0 : 1));
    const std::uint64_t next_epoch = last_epoch_.load().value + 1;
    epoch_ = Epoch(next_epoch - context_.loop.generate_random() % std::min(next_epoch, 5UL));
    execution_.start(*plan_cache_.get_plan(kQueries[query_index_], catalog_), {}, {epoch_});
    continue_query();
  }

  void continue_query() {
    const bool is_long = query_index_ == kQueries.size() - 1;
    const ReadPriority priority = is_long ? ReadPriority::kBackground : ReadPriority::kInteractive;
    ExecutionState state = ExecutionState::kRunnable;
    while (state == ExecutionState::kRunnable) {
      state = execution_.run(100'000);
      for (const SubRequest& request : execution_.get_new_requests()) {
        ReadRequest read{.request_id = query_number_ << 32 | request.id,
                         .partition = request.partition,
                         .epoch = epoch_,
                         .timeout = 60s,
                         .priority = priority,
                         .payload = request.bytes};
        context_.messenger.send_message(context_.server_id, read);
        // A long read restarts only if it waits for others. Their replies are ignored.
        for (int count = 0; is_long && count < 2; ++count) {
          read.request_id = ++ignored_read_count_;
          context_.messenger.send_message(context_.server_id, read);
        }
      }
    }
    if (state == ExecutionState::kWaiting) return;
    ASSERT_EQ(state, ExecutionState::kFinished) << execution_.get_error().message;
    EXPECT_EQ(execution_.get_result().values.at(0).get_int(), compute_expected_sum(epoch_))
        << kQueries[query_index_] << " at epoch " << epoch_.value;
    MetricSamples samples;
    reader_.collect_metrics(samples);
    threaded_count_ =
        std::ranges::find(samples, "storage_threaded_reads_total", &MetricSample::name)->value;
    ++checked_count_;
    start_query();
  }

  void handle_reply(const ReadReply& reply) {
    if (reply.request_id >> 32 != query_number_) return;
    EXPECT_FALSE(reply.error) << reply.error->message;
    if (reply.status != ReadStatus::kOk) return start_query();
    if (execution_.add_reply(static_cast<std::uint32_t>(reply.request_id), reply.payload)) {
      continue_query();
    }
  }

  ServerContext context_;
  const std::atomic<Epoch>& last_epoch_;
  CatalogPtr catalog_;
  StorageSettings settings_;
  StorageReader reader_;
  PlanCache plan_cache_{settings_.query};
  QueryExecution execution_{settings_.query};
  std::uint64_t query_number_ = 0;
  std::size_t query_index_ = 0;
  std::atomic<bool> sends_long_reads_ = false;
  std::uint64_t ignored_read_count_ = 0;
  Epoch epoch_;
  std::atomic<std::uint64_t> checked_count_ = 0;
  std::atomic<double> threaded_count_ = 0;
};

// The test's thread runs the sequencer's loop.
class StorageReaderTest : public testing::Test {
 protected:
  StorageReaderTest() {
    log_.catalog = *make_initial_catalog({.sequencer_count = 1,
                                          .gateway_count = 1,
                                          .storage_count = 3,
                                          .partition_count = kPartitionCount});
    for (PartitionPlacement& placement : log_.catalog.topology.partitions) {
      placement.replicas = {kServer};
    }
    initial_catalog_ = std::make_shared<const Catalog>(log_.catalog);
    const Result<Schema> schema = parse_schema_json(R"({
      "nodes": {"Item": {"id": "int", "props": {"weight": "int", "flag": "int"}, "index": ["flag"]}},
      "edges": {"LINK": {"endpoints": [["Item", "Item"]], "props": {"note": "string"}}}})");
    last_epoch_ = log_.append_epoch({}, *apply_schema(log_.catalog, *schema));

    sequencer_.emplace(add_endpoint(kSequencer), log_);
    server_.emplace(add_endpoint(kServer), StorageSettings{.wal_segment_bytes = 64 << 10,
                                                           .checkpoint_min_wal_bytes = 8192,
                                                           .checkpoint_wal_percent = 0,
                                                           .checkpoint_disk_percent = 100});
    get_or_throw(server_->start());
    for (std::uint32_t index = 0; index < kWorkerCount; ++index) {
      workers_.emplace_back(add_endpoint(ServerId(kFirstWorkerId + index)),
                            server_->get_shared_replicas(), last_epoch_, log_.catalog);
    }
    for (auto& [id, endpoint] : endpoints_) {
      if (id == kSequencer) continue;
      threads_.emplace_back(
          [&loop = endpoint.get_loop()] { EXPECT_TRUE(loop.run_until_stopped()); });
    }
  }

  ~StorageReaderTest() override {
    for (auto& [id, endpoint] : endpoints_) endpoint.get_loop().request_stop();
    threads_.clear();
    for (auto& [id, endpoint] : endpoints_) endpoint.get_loop().discard_pending_tasks();
  }

  const ServerContext& add_endpoint(ServerId id) {
    Endpoint& endpoint = endpoints_.try_emplace(id, id, endpoints_).first->second;
    contexts_.push_back({id, endpoint.get_loop(), endpoint.get_messenger(), file_system_,
                         directory_.get_path("data"), initial_catalog_, memory_budget_,
                         disk_budget_});
    return contexts_.back();
  }

  void submit_epoch(std::optional<Catalog> new_catalog = {}) {
    const std::string events = make_epoch_events(log_.get_last_epoch() + 1);
    last_epoch_ = log_.append_epoch(parse_event_lines(events, log_.catalog.schema)->records,
                                    std::move(new_catalog));
  }

  // Waits until every replica of the server has the epoch.
  void append_epoch(std::optional<Catalog> new_catalog = {}) {
    submit_epoch(std::move(new_catalog));
    const Epoch epoch = last_epoch_;
    const auto is_durable = [&] {
      const std::vector<ReplicaProgress>& replicas = log_.reports[kServer].replicas;
      return !replicas.empty() &&
             std::ranges::count(replicas, epoch, &ReplicaProgress::durable_epoch) ==
                 std::ssize(replicas);
    };
    ASSERT_TRUE(endpoints_.at(kSequencer).get_loop().run_until(is_durable, 120s));
    log_.closed_epoch = epoch;
    log_.horizon = epoch - 1;
  }

  void append_epochs_until(absl::FunctionRef<bool()> condition) {
    while (!condition() && !HasFailure()) append_epoch();
  }

  void check_more_queries() {
    for (const QueryWorker& worker : workers_) {
      const std::uint64_t target_count = worker.get_checked_count() + 10;
      append_epochs_until([&] { return worker.get_checked_count() >= target_count; });
    }
  }

  void move_last_partition(ServerId server, std::size_t expected_replica_count) {
    Catalog catalog = log_.catalog;
    catalog.topology.partitions.back().replicas = {server};
    append_epoch(catalog);
    append_epochs_until(
        [&] { return log_.reports[kServer].replicas.size() == expected_replica_count; });
  }

  double read_server_metric(std::string_view name) {
    std::promise<MetricSamples> promise;
    std::future<MetricSamples> future = promise.get_future();
    endpoints_.at(kServer).get_loop().post_task([this, promise = std::move(promise)]() mutable {
      MetricSamples samples;
      server_->collect_metrics(samples);
      promise.set_value(samples);
    });
    const MetricSamples samples = future.get();
    return std::ranges::find(samples, name, &MetricSample::name)->value;
  }

  TemporaryDirectory directory_;
  PosixFileSystem file_system_;
  DiskBudget disk_budget_{file_system_};
  LinuxMemoryMonitor memory_monitor_;
  MemoryBudget memory_budget_{memory_monitor_};
  FakeLog log_;
  CatalogPtr initial_catalog_;
  std::atomic<Epoch> last_epoch_;
  std::map<ServerId, Endpoint> endpoints_;
  std::list<ServerContext> contexts_;
  std::optional<FakeSequencer> sequencer_;
  std::optional<StorageServer> server_;
  std::list<QueryWorker> workers_;
  std::vector<std::jthread> threads_;
};

TEST_F(StorageReaderTest, ReadsExactSnapshotsDuringApplyCheckpointsAndMoves) {
  check_more_queries();
  move_last_partition(kSpare, kPartitionCount - 1);
  move_last_partition(kServer, kPartitionCount);
  append_epochs_until([&] { return read_server_metric("storage_checkpoints_total") > 0; });
  check_more_queries();
  EXPECT_GT(read_server_metric("storage_parallel_apply_rounds_total"), 0);
  EXPECT_GT(read_server_metric("replica_oldest_epoch"), kFirstDataEpoch);
}

TEST_F(StorageReaderTest, ReadsExactSnapshotsWhileReplicasApplyDifferentEpochs) {
  const std::uint64_t target_count = workers_.front().get_checked_count() + 10;
  for (int burst = 0; burst < 3 || workers_.front().get_checked_count() < target_count; ++burst) {
    for (int count = 0; count < 6; ++count) submit_epoch();
    ASSERT_NO_FATAL_FAILURE(append_epoch());
  }
  check_more_queries();
}

// CRASH-114.
TEST_F(StorageReaderTest, ReadsExactSnapshotsOnTheThreadsOfLongReads) {
  for (QueryWorker& worker : workers_) worker.enable_long_reads();
  for (const QueryWorker& worker : workers_)
    append_epochs_until([&] { return worker.get_threaded_count() >= 3; });
}

}  // namespace
}  // namespace epochgraph::storage
