#include "simulator/fiber.h"

#include <absl/base/config.h>
#include <sys/mman.h>

#include <utility>

#include "base/check.h"

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
#include <sanitizer/asan_interface.h>
#define WITH_ADDRESS_SANITIZER(statement) statement
#else
#define WITH_ADDRESS_SANITIZER(statement)
#endif
#ifdef ABSL_HAVE_THREAD_SANITIZER
#include <sanitizer/tsan_interface.h>
#define WITH_THREAD_SANITIZER(statement) statement
#else
#define WITH_THREAD_SANITIZER(statement)
#endif

namespace epochgraph {
namespace {

constexpr std::size_t kStackBytes = std::size_t{1} << 20;
constexpr std::size_t kGuardBytes = 64 << 10;

// makecontext cannot pass a pointer.
thread_local Fiber* resumed_fiber = nullptr;

// AddressSanitizer prints a warning for swapcontext, although the switches are annotated.
__attribute__((noinline, no_sanitize("address", "thread"))) void switch_context(
    ucontext_t& current, const ucontext_t& next) {
  volatile bool has_switched = false;
  getcontext(&current);
  if (has_switched) return;
  has_switched = true;
  setcontext(&next);
}

}  // namespace

Fiber::Fiber(Task work)
    : work_(std::move(work)),
      stack_(mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE,
                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0)) {
  GRAPH_CHECK(stack_ != MAP_FAILED, "cannot map a stack of {} bytes", kStackBytes);
  mprotect(stack_, kGuardBytes, PROT_NONE);
  getcontext(&context_);
  context_.uc_stack = {.ss_sp = stack_, .ss_size = kStackBytes};
  makecontext(&context_, run_work, 0);
  WITH_THREAD_SANITIZER(sanitizer_fiber_ = __tsan_create_fiber(0));
}

Fiber::~Fiber() {
  GRAPH_CHECK(is_finished_, "a fiber is destroyed before its end");
  WITH_THREAD_SANITIZER(__tsan_destroy_fiber(sanitizer_fiber_));
  WITH_ADDRESS_SANITIZER(__asan_unpoison_memory_region(stack_, kStackBytes));
  munmap(stack_, kStackBytes);
}

void Fiber::resume_execution() {
  GRAPH_CHECK(!is_finished_, "a fiber is resumed after its end");
  resumed_fiber = this;
  [[maybe_unused]] void* fake_stack = nullptr;
  WITH_ADDRESS_SANITIZER(__sanitizer_start_switch_fiber(&fake_stack, stack_, kStackBytes));
  WITH_THREAD_SANITIZER(caller_sanitizer_fiber_ = __tsan_get_current_fiber());
  WITH_THREAD_SANITIZER(__tsan_switch_to_fiber(sanitizer_fiber_, 0));
  switch_context(caller_context_, context_);
  WITH_ADDRESS_SANITIZER(__sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr));
}

void Fiber::suspend_execution() {
  [[maybe_unused]] void* fake_stack = nullptr;
  WITH_ADDRESS_SANITIZER(__sanitizer_start_switch_fiber(is_finished_ ? nullptr : &fake_stack,
                                                        caller_stack_, caller_stack_bytes_));
  WITH_THREAD_SANITIZER(__tsan_switch_to_fiber(caller_sanitizer_fiber_, 0));
  switch_context(context_, caller_context_);
  WITH_ADDRESS_SANITIZER(
      __sanitizer_finish_switch_fiber(fake_stack, &caller_stack_, &caller_stack_bytes_));
}

void Fiber::run_work() noexcept {
  Fiber& fiber = *resumed_fiber;
  WITH_ADDRESS_SANITIZER(
      __sanitizer_finish_switch_fiber(nullptr, &fiber.caller_stack_, &fiber.caller_stack_bytes_));
  std::exchange(fiber.work_, nullptr)();
  fiber.is_finished_ = true;
  fiber.suspend_execution();
}

}  // namespace epochgraph
