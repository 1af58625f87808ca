#include "storage/recovery/transfer_stream.h"

#include <xxhash.h>

namespace epochgraph::storage {
namespace {

constexpr Duration kRequestTimeout = 500ms;
// A peer that has sent nothing is probably down; one that has is worth waiting for.
constexpr int kMaxUnansweredFirstRequests = 4;
constexpr int kMaxUnansweredRequests = 20;
// One batch is transferred while the previous one is stored.
constexpr int kMaxUnstoredBatches = 2;

}  // namespace

TransferStream::TransferStream(StorageContext& context, ServerId peer,
                               const TransferRequest& request, Task on_timeout)
    : context_(context),
      peer_(peer),
      request_(request),
      on_timeout_(std::move(on_timeout)),
      timer_(context.loop, [this] { handle_timer(); }) {
  send_request();
}

bool TransferStream::is_next_batch(const TransferBatch& batch) const {
  return batch.batch_number == request_.batch_number && !has_last_batch_ &&
         batch.checksum == XXH3_64bits(batch.bytes.data(), batch.bytes.size());
}

void TransferStream::handle_pending() {
  has_peer_answered_ = true;
  unanswered_request_count_ = 0;
}

void TransferStream::accept_batch(bool is_last) {
  timer_.cancel_timer();
  handle_pending();
  has_last_batch_ = is_last;
  ++request_.batch_number;
  if (++unstored_batch_count_ < kMaxUnstoredBatches && !has_last_batch_) send_request();
}

void TransferStream::release_batch() {
  --unstored_batch_count_;
  if (!has_last_batch_ && !timer_.is_running()) send_request();
}

void TransferStream::end_transfer() {
  context_.messenger.send_message(peer_, TransferEnd{request_.transfer_id});
}

void TransferStream::send_request(bool is_receiving) {
  ++unanswered_request_count_;
  request_.is_receiving = is_receiving;
  context_.messenger.send_message(peer_, request_);
  timer_.restart_timer(kRequestTimeout);
}

void TransferStream::handle_timer() {
  if (context_.messenger.is_receiving<TransferBatch>(peer_,
                                                     context_.loop.get_time() - kRequestTimeout)) {
    handle_pending();
    return send_request(true);
  }
  const int max_count = has_peer_answered_ ? kMaxUnansweredRequests : kMaxUnansweredFirstRequests;
  if (unanswered_request_count_ >= max_count) return std::exchange(on_timeout_, nullptr)();
  send_request();
}

}  // namespace epochgraph::storage
