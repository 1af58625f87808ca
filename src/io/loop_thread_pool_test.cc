#include "io/loop_thread_pool.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <future>
#include <thread>

#include "io/stream.h"
#include "io/tls.h"

namespace epochgraph {
namespace {

class EchoHandler final : public StreamHandler {
 public:
  EchoHandler(EpollEventLoop& loop, FileDescriptor socket)
      : stream_(loop, std::move(socket), nullptr) {
    stream_.set_handler(*this);
  }
  void handle_input() override {
    stream_.get_output() += stream_.get_input();
    stream_.consume_input(stream_.get_input().size());
  }
  void handle_close(std::string_view /*reason*/) override {}

 private:
  Stream stream_;
};

// Each step waits for its result, so a lost event, task or timer blocks the test.
TEST(LoopTakeoverTest, LosesNoWorkWhileThreadsCompeteForALoop) {
  constexpr int kMinTakeoverCount = 300;
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
  fcntl(sockets[1], F_SETFL, O_NONBLOCK);
  const FileDescriptor client(sockets[0]);
  EpollEventLoop loop;
  const EchoHandler handler(loop, FileDescriptor(sockets[1]));
  std::atomic<int> takeover_count = 0;
  std::atomic<bool> has_stopped = false;
  std::vector<std::jthread> threads;
  for (const bool is_first : {true, false, false}) {
    threads.emplace_back([&, is_owner = is_first]() mutable {
      while (!has_stopped) {
        if (std::exchange(is_owner, false) && loop.run_until_taken_over()) has_stopped = true;
        std::this_thread::sleep_for(20us);
        is_owner = loop.try_take_over(0us);
        takeover_count += is_owner ? 1 : 0;
      }
    });
  }
  int timer_count = 0;  // The loop's.
  for (int step = 0; takeover_count < kMinTakeoverCount; ++step) {
    const auto fired = std::make_shared<std::promise<int>>();
    loop.post_task(
        [&, fired] { loop.start_timer(30us, [&, fired] { fired->set_value(timer_count++); }); });
    int echo = 0;
    EXPECT_EQ(send(client.get_number(), &step, sizeof(step), 0), sizeof(step));
    EXPECT_EQ(recv(client.get_number(), &echo, sizeof(echo), MSG_WAITALL), sizeof(echo));
    EXPECT_EQ(echo, step);
    EXPECT_EQ(fired->get_future().get(), step);
    if (step % 64 == 0) loop.set_long_polling_enabled(step % 128 == 0);
    loop.set_long_polling_allowed(true);
  }
  loop.request_stop();
}

TEST(LoopTakeoverTest, NeverTakesOverALoopThatRunsATask) {
  EpollEventLoop loop;
  std::promise<void> started;
  std::promise<void> released;
  loop.post_task([&] {
    started.set_value();
    released.get_future().wait();
  });
  const std::jthread thread([&] { EXPECT_TRUE(loop.run_until_taken_over()); });
  started.get_future().wait();
  loop.post_task([&] { loop.request_stop(); });
  EXPECT_FALSE(loop.try_take_over(0us));
  released.set_value();
}

TEST(LoopThreadPoolTest, StandbysWakeUpOnlyWhileALoopIsLoaded) {
  EpollEventLoop loop;
  std::promise<std::string> failure;
  LoopThreadPool pool(
      {&loop}, "test",
      {[](std::size_t) {}, [&](const Error& error) { failure.set_value(error.message); }});
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(pool.get_wake_up_count(), 0U);
  pool.set_loaded(loop, true);
  while (pool.get_wake_up_count() < 10) std::this_thread::sleep_for(1ms);
  pool.set_loaded(loop, false);
  const std::uint64_t count = pool.get_wake_up_count();
  std::this_thread::sleep_for(20ms);
  EXPECT_LE(pool.get_wake_up_count(), count + LoopThreadPool::kStandbyCount);

  loop.post_task([&] { loop.stop_with_failure("disk"); });
  EXPECT_EQ(failure.get_future().get(), "disk");
}

}  // namespace
}  // namespace epochgraph
