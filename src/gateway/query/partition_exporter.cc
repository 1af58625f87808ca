#include "gateway/query/partition_exporter.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxPendingPageCount = 256;

}  // namespace

void PartitionExporter::export_page(PartitionId partition, Epoch epoch, std::string cursor,
                                    MonotonicTime deadline, Callback callback) {
  const std::size_t partition_count = view_.get_topology().partitions.size();
  if (partition.value >= partition_count) {
    return callback(make_error(ErrorCode::kInvalidRequest,
                               "partition {} does not exist; the cluster has {} partitions",
                               partition, partition_count));
  }
  if (const Epoch closed_epoch = view_.get_timeline().get_closed_epoch(); epoch > closed_epoch) {
    // Retryable: another gateway may have seen the epoch close first.
    return callback(make_error(ErrorCode::kUnavailable,
                               "epoch {} is not closed; the closed epoch is {}", epoch,
                               closed_epoch));
  }
  if (pages_.size() >= kMaxPendingPageCount) {
    return callback(
        make_error(ErrorCode::kThrottled, "{} export requests are pending", pages_.size()));
  }
  const std::uint64_t id = next_id_++;
  const MonotonicTime now = loop_.get_time();
  const Result<std::uint64_t> read_id =
      dispatcher_.start_read({.listener = this,
                              .owner_id = id,
                              .partition = partition,
                              .epoch = epoch,
                              .priority = ReadPriority::kBackground,
                              .kind = ReadKind::kExport,
                              .deadline = deadline},
                             cursor, now);
  if (!read_id) return callback(read_id.get_error());
  const TimerId timer = loop_.start_timer(deadline - now, [this, id, partition] {
    finish_page(id,
                make_error(ErrorCode::kUnavailable,
                           "no replica of partition {} answered within the timeout", partition));
  });
  pages_[id] = {*read_id, timer, std::move(callback)};
}

void PartitionExporter::handle_read_reply(const ReadParameters& read, std::string_view payload,
                                          MonotonicTime /*now*/) {
  finish_page(read.owner_id, std::string(payload));
}

void PartitionExporter::handle_read_failure(const ReadParameters& read, Error error) {
  finish_page(read.owner_id, std::move(error));
}

void PartitionExporter::finish_page(std::uint64_t id, Result<std::string> result) {
  Page page = std::move(pages_.extract(id).mapped());
  dispatcher_.cancel_read(page.read_id);
  loop_.cancel_timer(page.timer);
  page.callback(std::move(result));
}

}  // namespace epochgraph
