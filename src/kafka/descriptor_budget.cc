#include "kafka/descriptor_budget.h"

#include <fcntl.h>

#include <climits>

#include "io/descriptor_limit.h"

namespace epochgraph {
namespace {

constexpr std::size_t kDescriptorsForClients = 128;
constexpr Duration kConnectionPhaseDuration = 3s;

// The kernel assigns the lowest free number, so a search from the top ends early.
bool has_free_descriptors(std::size_t required_count) {
  std::size_t number = std::min<std::size_t>(get_client_descriptor_limit(), INT_MAX);
  while (required_count > 0 && number > 0) {
    if (fcntl(static_cast<int>(--number), F_GETFD) < 0) --required_count;
  }
  return required_count == 0;
}

}  // namespace

Status DescriptorBudget::check_capacity(MonotonicTime now) {
  while (!start_times_.empty() && now - start_times_.front() > kConnectionPhaseDuration)
    start_times_.pop_front();
  if (has_free_descriptors(kDescriptorsForClients +
                           descriptors_per_consumer_ * (start_times_.size() + 1))) {
    return {};
  }
  return make_error(ErrorCode::kLimitExceeded,
                    "the gateway has too few free file descriptors for another source; raise its "
                    "limit (ulimit -n) from {}",
                    get_descriptor_limit());
}

}  // namespace epochgraph
