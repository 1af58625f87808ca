#include "gateway/view/view_publisher.h"

#include <algorithm>
#include <ranges>

#include "gateway/view/cluster_view.h"
#include "io/loop_visit.h"

namespace epochgraph {

void ViewPublisher::request_probe(const EventLoop& current_loop) {
  run_on_loop(current_loop, main_loop_, [this] { probe_handler_(); });
}

void ViewPublisher::publish_update(ViewUpdate update) {
  // Before any loop can acknowledge or read the epoch. A worker may read a request before it runs
  // the task that is posted here.
  closed_epoch_ = update.state.closed_epoch.value;
  const bool has_new_catalog = published_catalog_ != update.state.configured_catalog;
  published_catalog_ = update.state.configured_catalog;
  const auto shared_update = std::make_shared<const ViewUpdate>(std::move(update));
  for (ClusterView* view : views_) {
    if (&view->context_.loop == &main_loop_) {
      view->apply_update(*shared_update);
    } else {
      view->queue_update(shared_update, main_loop_.get_iteration_time(), has_new_catalog);
    }
  }
}

Epoch ViewPublisher::find_min_horizon() const {
  const auto get_horizon = [](const ClusterView* view) { return view->published_horizon_.load(); };
  return Epoch(std::ranges::min(views_ | std::views::transform(get_horizon)));
}

}  // namespace epochgraph
