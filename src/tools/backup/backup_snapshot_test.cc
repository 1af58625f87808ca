#include "tools/backup/backup_snapshot.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace epochgraph {
namespace {

// Restarts before its first status, which it answers without having received an epoch.
class RestartingGateway final : public HttpTransport {
 public:
  Result<HttpResponse> send_request(std::string_view /*method*/, std::string_view target,
                                    std::string_view /*body*/, Duration /*timeout*/) override {
    if (target == "/v1/restore")
      return HttpResponse{200, encode_to_string(RestoreStatus{Epoch(90)})};
    return HttpResponse{200, std::exchange(has_restarted_, true)
                                 ? R"({"committed_epoch": 90, "cluster_version": 4})"
                                 : R"({"committed_epoch": 0, "cluster_version": 1})"};
  }

 private:
  bool has_restarted_ = false;
};

TEST(BackupSnapshotTest, IgnoresTheClusterVersionOfARestartedGateway) {
  ClientOptions options;
  options.create_transport = [](const HttpEndpoint&) {
    return std::make_unique<RestartingGateway>();
  };
  ApiClient client(options);
  EXPECT_EQ(fetch_cluster_version(client, 1h), kFourthClusterVersion);
}

}  // namespace
}  // namespace epochgraph
