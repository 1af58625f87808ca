#include "storage/storage_reader.h"

#include "storage/reads/read_service.h"

namespace epochgraph {

StorageReader::StorageReader(const ServerContext& context, const StorageSettings& settings,
                             storage::SharedReplicas& replicas)
    : service_(std::make_unique<storage::ReadService>(context, settings, replicas)) {
  context.messenger.register_handler<ReadRequest>([this](ServerId sender, ReadRequest&& request) {
    service_->handle_request(sender, request);
  });
  context.messenger.register_handler<ReadCancel>(
      [this](ServerId sender, ReadCancel&& cancel) { service_->handle_cancel(sender, cancel); });
  context.messenger.register_handler<ReplyRouteAnnouncement>(
      [this](ServerId sender, ReplyRouteAnnouncement&& announcement) {
        service_->get_replier().handle_announcement(sender, announcement);
      });
}

StorageReader::~StorageReader() = default;

void StorageReader::collect_metrics(MetricSamples& samples) const {
  service_->append_samples(samples);
}

}  // namespace epochgraph
