// For tests: real sequencers in the simulator, with a fake gateway and fake storage servers.
#pragma once

#include <spdlog/spdlog.h>

#include <numeric>

#include "sequencer/sequencer.h"
#include "sequencer/test_peers.h"
#include "simulator/simulator.h"
#include "simulator/site_layout.h"

namespace epochgraph {

// Upserts of the nodes with the ids `first_id` to `last_id`.
inline std::string make_records(std::int64_t first_id, std::int64_t last_id) {
  std::string records;
  for (std::int64_t id = first_id; id <= last_id; ++id) {
    append_record({.operation = Operation::kUpsertNode, .node = {LabelId(), Scalar::make_int(id)}},
                  records);
  }
  return records;
}

inline std::vector<std::int64_t> make_id_range(std::int64_t last_id) {
  std::vector<std::int64_t> ids(last_id);
  std::iota(ids.begin(), ids.end(), 1);
  return ids;
}

class TestCluster {
 public:
  // If `sequencer_domain_count` is not 0, sequencer N is in the failure domain "zone-M", where M is
  // N modulo that count.
  explicit TestCluster(const ClusterShape& shape = {}, SequencerSettings initial_settings = {},
                       std::uint64_t seed = 1,
                       ClusterVersion cluster_version = kNewestClusterVersion,
                       std::uint32_t sequencer_domain_count = 0, bool has_sites = false)
      : simulator(seed), settings(initial_settings) {
    spdlog::set_level(spdlog::level::off);
    settings.segment_bytes = 16 << 10;
    Catalog with_schema = *make_initial_catalog(shape);
    with_schema.schema.labels.push_back({.name = "Account"});
    with_schema.cluster_version = cluster_version;
    for (ServerDescriptor& server : with_schema.topology.servers) {
      if (server.is_sequencer && sequencer_domain_count != 0)
        server.failure_domain = fmt::format("zone-{}", server.id.value % sequencer_domain_count);
    }
    if (has_sites) assign_sites(with_schema.topology);
    catalog = std::make_shared<const Catalog>(std::move(with_schema));
    for (const ServerDescriptor& server : catalog->topology.servers) add_machine(server, true);
  }

  void add_machine(const ServerDescriptor& descriptor, bool is_initial) {
    SimulatedServer& server = simulator.add_server(descriptor.id, catalog);
    if (descriptor.is_sequencer) {
      if (is_initial) {
        EXPECT_TRUE(format_sequencer_directory(server.disk, SimulatedServer::kDataDirectory));
      }
      EXPECT_TRUE(start_sequencer(descriptor.id));
      return;
    }
    server.start_process();
    if (descriptor.is_storage) {
      storages[descriptor.id] = &server.add_role<FakeStorage>();
    } else {
      gateways.push_back(&server.add_role<FakeGateway>());
    }
  }

  Status start_sequencer(ServerId id) {
    SimulatedServer& server = simulator.get_server(id);
    server.start_process();
    sequencers[id] = &server.add_role<Sequencer>(settings);
    return sequencers[id]->start();
  }
  void cut_power(ServerId id) {
    sequencers.erase(id);
    storages.erase(id);
    simulator.get_server(id).cut_power();
  }

  void run_for(Duration duration) { simulator.scheduler.run_for(duration); }
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> condition, Duration timeout = 10s) {
    return simulator.scheduler.run_until(condition, timeout);
  }
  FakeGateway& get_gateway() { return *gateways.front(); }
  FakeStorage& get_storage(std::size_t index = 0) {
    return *std::next(storages.begin(), static_cast<std::ptrdiff_t>(index))->second;
  }

  std::optional<ServerId> find_leader() {
    const std::optional<ServerId> hinted = get_gateway().hint.leader;
    if (!hinted || !sequencers.contains(*hinted) || !sequencers[*hinted]->is_leader()) return {};
    return hinted;
  }
  // Also waits until every running member has rejoined.
  ServerId wait_for_leader() {
    EXPECT_TRUE(run_until([&] {
      return find_leader() && std::ranges::none_of(sequencers, [](const auto& member) {
               return member.second->is_recovering();
             });
    }));
    return find_leader().value_or(ServerId(1));
  }

  template <typename Request>
  std::uint64_t send_request(Request request) {
    request.request_id = ++last_request_id_;
    get_gateway().send_message(get_gateway().hint.leader.value_or(ServerId(1)), request);
    return request.request_id;
  }
  // The event with seq N upserts the node N + id_offset.
  std::uint64_t send_events(std::int64_t first_seq, std::int64_t last_seq,
                            std::int64_t id_offset = 0, const std::string& stream = "s") {
    const std::string records = make_records(first_seq + id_offset, last_seq + id_offset);
    return send_request(SubmitBatch{.timeout = 2s,
                                    .stream = stream,
                                    .previous_position = static_cast<std::uint64_t>(first_seq - 1),
                                    .last_position = static_cast<std::uint64_t>(last_seq),
                                    .records = records});
  }
  SubmitReply wait_for_reply(std::uint64_t request_id) {
    EXPECT_TRUE(run_until([&] { return get_gateway().replies.contains(request_id); }));
    return get_gateway().replies[request_id];
  }
  SubmitReply submit_events(std::int64_t first_seq, std::int64_t last_seq,
                            std::int64_t id_offset = 0) {
    return wait_for_reply(send_events(first_seq, last_seq, id_offset));
  }
  SubmitReply submit_command(Command command) {
    return wait_for_reply(send_request(SubmitCommand{.command = std::move(command)}));
  }
  [[nodiscard]] bool wait_for_close(Epoch epoch, Duration timeout = 10s) {
    return run_until([&] { return get_gateway().closed_epoch >= epoch; }, timeout);
  }
  ClusterStatusReply fetch_status() {
    get_gateway().status.reset();
    send_request(ClusterStatusRequest{});
    EXPECT_TRUE(run_until([&] { return get_gateway().status.has_value(); }));
    return get_gateway().status.value_or(ClusterStatusReply{});
  }
  double get_metric(ServerId member, std::string_view name) {
    MetricSamples samples;
    sequencers.at(member)->collect_metrics(samples);
    const auto found = std::ranges::find(samples, name, &MetricSample::name);
    GRAPH_CHECK(found != samples.end(), "no metric is named {}", name);
    return found->value;
  }

  Simulator simulator;
  SequencerSettings settings;
  CatalogPtr catalog;
  std::map<ServerId, Sequencer*> sequencers;
  std::map<ServerId, FakeStorage*> storages;
  std::vector<FakeGateway*> gateways;

 private:
  std::uint64_t last_request_id_ = 0;
};

inline std::optional<ErrorCode> get_error_code(const SubmitReply& reply) {
  if (reply.outcome == SubmitOutcome::kAccepted) return std::nullopt;
  return reply.error ? reply.error->code : ErrorCode::kInternal;
}

}  // namespace epochgraph
