// Reads or changes objects that belong to other event loops, without locks.
#pragma once

#include <span>

#include "io/event_loop.h"

namespace epochgraph {

// Runs `task` at once if `target` is the caller's loop `current`, and otherwise posts it.
inline void run_on_loop(const EventLoop& current, EventLoop& target, Task task) {
  &current == &target ? task() : target.post_task(std::move(task));
}

// Calls `visitor(*member)` on `member->get_loop()` for one of `members` after another, and then
// `completion` on `origin`. The elements of `members` outlive the loops' tasks.
template <typename MemberPointer, typename Visitor>
void visit_on_loops(EventLoop& origin, std::span<MemberPointer> members, Visitor visitor,
                    Task completion) {
  if (members.empty()) return origin.post_task(std::move(completion));
  members.front()->get_loop().post_task([&origin, members, visitor = std::move(visitor),
                                         completion = std::move(completion)]() mutable {
    visitor(*members.front());
    visit_on_loops(origin, members.subspan(1), std::move(visitor), std::move(completion));
  });
}

}  // namespace epochgraph
