// Follows the broker connections of one librdkafka handle by its log lines of the debug context
// "broker". librdkafka has no other interface that reports them before it fetches again.
// Threads: any.
#pragma once

#include <atomic>
#include <string_view>

namespace epochgraph {

class ConnectionTracker {
 public:
  void handle_log_line(std::string_view line);
  // has_reconnected considers only the connections that are lost after this call.
  void start_fetching() { is_fetching_ = true; }

  // See KafkaClient.
  bool is_disconnected() const { return has_connected_ && connection_count_ == 0; }
  bool has_reconnected() const { return has_reconnected_; }

 private:
  std::atomic<int> connection_count_ = 0;
  std::atomic<bool> has_connected_ = false;
  std::atomic<bool> is_fetching_ = false;
  std::atomic<bool> has_lost_connection_ = false;
  std::atomic<bool> has_reconnected_ = false;
};

}  // namespace epochgraph
