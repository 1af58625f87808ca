// For tests: storage servers in the simulator, fed by fake sequencers. Three servers host both of
// two partitions, and a fourth is a spare.
#pragma once

#include <gtest/gtest.h>

#include "graph/partition.h"
#include "model/event_parser.h"
#include "model/schema_json.h"
#include "rpc/read_messages.h"
#include "simulator/simulator.h"
#include "storage/fake_sequencer.h"
#include "storage/reads/replica_view.h"
#include "storage/storage_server.h"

namespace epochgraph::storage {

class StorageTest : public testing::Test {
 protected:
  static constexpr ServerId kGateway{4};
  static constexpr std::array kReplicas{ServerId(5), ServerId(6), ServerId(7)};
  static constexpr ServerId kServer = kReplicas[0];
  static constexpr ServerId kSpare{8};
  static constexpr std::uint32_t kPartitionCount = 2;

  struct ReceivedReply {
    ReadStatus status = ReadStatus::kOk;
    std::string payload;
  };

  StorageTest() {
    settings_.wal_segment_bytes = 4096;
    settings_.checkpoint_min_wal_bytes = 8192;
    settings_.checkpoint_wal_percent = 0;
  }

  void start_cluster(std::size_t replica_count = 3) {
    log_.catalog = *make_initial_catalog(
        {.gateway_count = 1, .storage_count = 4, .partition_count = kPartitionCount});
    for (PartitionPlacement& placement : log_.catalog.topology.partitions) {
      placement.replicas.assign(kReplicas.begin(), kReplicas.begin() + replica_count);
    }
    const auto catalog = std::make_shared<const Catalog>(log_.catalog);
    for (const ServerDescriptor& server : catalog->topology.servers) {
      simulator_.add_server(server.id, catalog);
      start_server(server.id);
    }
    const Result<Schema> schema = parse_schema_json(R"({
      "nodes": {"Item": {"id": "int", "props": {"weight": "int"}}},
      "edges": {"LINK": {"endpoints": [["Item", "Item"]]}}})");
    log_.append_epoch({}, *apply_schema(log_.catalog, *schema));
    ASSERT_TRUE(wait_until_durable(kServer));
  }

  void start_server(ServerId id) {
    SimulatedServer& server = simulator_.get_server(id);
    ServerContext& context = server.start_process();
    if (id < kGateway) {
      sequencers_[id] = &server.add_role<FakeSequencer>(log_);
    } else if (id == kGateway) {
      context.messenger.register_handler<ReadReply>([this](ServerId, ReadReply&& reply) {
        replies_[reply.request_id] = {reply.status, std::string(reply.payload)};
      });
    } else {
      storage_servers_[id] = &server.add_role<StorageServer>(settings_);
      start_status_ = storage_servers_[id]->start();
    }
    log_.reports.erase(id);
  }

  // Each edge creates one node, so an epoch has one node more than its edge count.
  Epoch append_edges(int edge_count) {
    std::string events;
    for (int index = 1; index <= edge_count; ++index) {
      events += fmt::format(R"({{"seq":{},"op":"upsert_edge","type":"LINK",)"
                            R"("from":{{"label":"Item","id":0}},"to":{{"label":"Item","id":{}}}}})"
                            "\n",
                            index, ++edge_count_);
    }
    return log_.append_epoch(
        events.empty() ? std::string() : parse_event_lines(events, log_.catalog.schema)->records);
  }

  // Appends an epoch every 50 ms, closes it, and keeps 20 epochs above the horizon.
  void run_workload(int epoch_count, int edges_per_epoch = 10) {
    for (int count = 0; count < epoch_count; ++count) {
      const Epoch epoch = append_edges(edges_per_epoch);
      simulator_.scheduler.run_for(50ms);
      log_.closed_epoch = epoch;
      if (epoch.value > 20) log_.horizon = epoch - 20;
    }
  }

  bool is_durable(ServerId server) {
    const std::vector<ReplicaProgress>& replicas = log_.reports[server].replicas;
    return !replicas.empty() && std::ranges::all_of(replicas, [&](const ReplicaProgress& replica) {
      return replica.durable_epoch == log_.get_last_epoch() &&
             replica.state == ReplicaState::kServing;
    });
  }

  bool wait_until_durable(ServerId server, Duration timeout = 10s) {
    return simulator_.scheduler.run_until([&] { return is_durable(server); }, timeout);
  }

  // Checks the digests that `server` reports for a new epoch against a replay of the whole log.
  void expect_correct_state(ServerId server) {
    ASSERT_TRUE(wait_until_durable(server));
    do {
      run_workload(1);
    } while (!log_.entries.back().epoch.is_digest_epoch);
    simulator_.scheduler.run_for(1100ms);
    for (const PartitionId id : log_.catalog.topology.get_hosted_partitions(server)) {
      Partition expected(id, simulator_.get_server(server).get_context().initial_catalog);
      for (const auto& [epoch, slices] : log_.entries) {
        expected.apply_epoch(epoch.position.epoch, epoch.timestamp,
                             epoch.catalog ? std::make_shared<Catalog>(*epoch.catalog) : nullptr,
                             slices[id.value]);
      }
      EXPECT_TRUE(std::ranges::any_of(log_.digests[server],
                                      [&](const ReplicaDigest& digest) {
                                        return digest.partition == id &&
                                               digest.epoch == log_.get_last_epoch() &&
                                               digest.digest ==
                                                   expected.get_latest_snapshot().get_digest();
                                      }))
          << "partition " << id.value;
    }
  }

  // Valid while the server keeps the replica.
  const Replica& find_replica(ServerId server, PartitionId partition) {
    ReplicaView view(storage_servers_.at(server)->get_shared_replicas(),
                     simulator_.get_server(server).get_loop(), [] {});
    return *view.get_directory().find_replica(partition);
  }

  double get_metric(ServerId server, std::string_view name) {
    MetricSamples samples;
    storage_servers_.at(server)->collect_metrics(samples);
    double sum = 0;
    for (const MetricSample& sample : samples) sum += sample.name == name ? sample.value : 0;
    return sum;
  }

  // Returns the request's id.
  std::uint64_t send_read(ServerId server, ReadRequest request) {
    request.request_id = ++last_request_id_;
    if (request.timeout == 0us) request.timeout = 10s;
    simulator_.get_server(kGateway).get_context().messenger.send_message(server, request);
    return request.request_id;
  }

  ReceivedReply wait_for_reply(std::uint64_t request_id) {
    simulator_.scheduler.run_until([&] { return replies_.contains(request_id); }, 10s);
    return replies_.at(request_id);
  }

  // A request without a payload gets kOk whenever its epoch is readable.
  ReadStatus probe_epoch(ServerId server, Epoch epoch, bool is_epoch_closed = true) {
    return wait_for_reply(send_read(server, {.epoch = epoch, .is_epoch_closed = is_epoch_closed}))
        .status;
  }

  std::string get_stop_reason(ServerId server) {
    return simulator_.get_server(server).get_loop().get_stop_reason().value_or("");
  }

  FakeLog log_;
  StorageSettings settings_;
  Simulator simulator_{1};
  std::map<ServerId, FakeSequencer*> sequencers_;
  std::map<ServerId, StorageServer*> storage_servers_;
  Status start_status_;
  std::map<std::uint64_t, ReceivedReply> replies_;
  std::uint64_t last_request_id_ = 0;
  std::int64_t edge_count_ = 0;
};

}  // namespace epochgraph::storage
