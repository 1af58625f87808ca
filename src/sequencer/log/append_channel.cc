#include "sequencer/log/append_channel.h"

namespace epochgraph {

AppendChannel::AppendChannel(const ServerContext& context, std::size_t part_bytes,
                             RequestHandler handler)
    : context_(context), part_bytes_(part_bytes), handler_(std::move(handler)) {
  context_.messenger.register_handler<raft::AppendRequest>(
      [this](ServerId sender, raft::AppendRequest&& request) {
        handler_(sender, std::move(request));
      });
  context_.messenger.register_handler<EntryPart>(
      [this](ServerId sender, EntryPart&& part) { handle_part(sender, part); });
}

bool AppendChannel::is_large(const raft::AppendRequest& request) const {
  return !request.entries.empty() &&
         request.entries.back().payload.get_size() >= kMinPartCount * part_bytes_;
}

void AppendChannel::send_request(ServerId receiver, raft::AppendRequest request) {
  if (!is_large(request) && !queues_.contains(receiver)) {
    return context_.messenger.send_message(receiver, request);
  }
  if (queues_.empty()) schedule_parts();
  queues_[receiver].requests.push_back(std::move(request));
}

void AppendChannel::schedule_parts() {
  context_.loop.start_timer(Duration(), [this] {
    for (auto& [receiver, queue] : queues_) send_part(receiver, queue);
    std::erase_if(queues_, [](const auto& entry) { return entry.second.requests.empty(); });
    if (!queues_.empty()) schedule_parts();
  });
}

void AppendChannel::send_part(ServerId receiver, SendQueue& queue) {
  std::deque<raft::AppendRequest>& requests = queue.requests;
  const raft::Entry entry = requests.front().entries.back();
  EntryPart part{requests.front().previous_index + requests.front().entries.size(), entry.term,
                 entry.payload.get_size(), queue.sent_bytes,
                 entry.payload.get_view().substr(queue.sent_bytes, part_bytes_)};
  queue.sent_bytes += part.bytes.size();
  if (queue.sent_bytes < part.total_bytes) return context_.messenger.send_message(receiver, part);

  part.request.emplace(std::move(requests.front())).entries.back().payload = {};
  context_.messenger.send_message(receiver, part);
  queue.sent_bytes = 0;
  for (requests.pop_front(); !requests.empty() && !is_large(requests.front());
       requests.pop_front()) {
    context_.messenger.send_message(receiver, requests.front());
  }
}

void AppendChannel::handle_part(ServerId sender, EntryPart& part) {
  if (part.offset == 0) {
    partial_entry_ = PartialEntry{part.index, part.term};
    partial_entry_->bytes.reserve(std::min<std::uint64_t>(part.total_bytes, kMaxMessageBytes));
  }
  // The index and the term determine the payload, whichever leader sends it.
  if (!partial_entry_ || partial_entry_->index != part.index || partial_entry_->term != part.term ||
      partial_entry_->bytes.size() != part.offset) {
    return;
  }
  std::string& bytes = partial_entry_->bytes.append(part.bytes);
  if (bytes.size() != part.total_bytes || !part.request || part.request->entries.empty()) return;
  part.request->entries.back().payload = raft::SharedBytes(std::move(bytes));
  partial_entry_.reset();
  handler_(sender, *std::move(part.request));
}

}  // namespace epochgraph
