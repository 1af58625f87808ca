#include "base/check.h"

#include <cstdio>
#include <cstdlib>

#include "base/query_isolation.h"

namespace epochgraph {

void fail_check(const char* file, int line, std::string_view message) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, message);
  isolation_internal::throw_if_isolated(message);
  std::abort();
}

}  // namespace epochgraph
