#include "storage/recovery/transfer_stream.h"

#include <xxhash.h>

namespace epochgraph::storage {
namespace {

constexpr Duration kRequestTimeout = 500ms;
// A peer that has sent nothing is probably down; one that has is worth waiting for.
constexpr int kMaxTimeoutsBeforeOffer = 4;
constexpr int kMaxTimeouts = 20;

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

void TransferStream::send_request(bool is_batch_missing) {
  request_.end_batch_number = request_.batch_number + kTransferWindowSize - unreleased_batch_count_;
  request_.is_batch_missing = is_batch_missing;
  context_.messenger.send_message(peer_, request_);
  timer_.restart_timer(kRequestTimeout);
}

void TransferStream::handle_timer() {
  const bool is_receiving = context_.messenger.is_receiving<TransferBatch>(
      peer_, context_.loop.get_time() - kRequestTimeout);
  timeout_count_ = is_receiving ? 0 : timeout_count_ + 1;
  if (timeout_count_ < (offer_ ? kMaxTimeouts : kMaxTimeoutsBeforeOffer))
    return send_request(!is_receiving);
  std::exchange(on_timeout_, nullptr)();
}

void TransferStream::handle_offer(const TransferPending& offer) {
  offer_ = offer;
  timeout_count_ = 0;
}

void TransferStream::request_section(Epoch epoch, std::uint32_t index, std::uint32_t count) {
  request_.min_epoch = epoch;
  request_.section_index = index;
  request_.section_count = count;
  request_.batch_number = 0;
  is_section_complete_ = false;
  send_request();
}

std::vector<std::string> TransferStream::receive_batch(const TransferBatch& batch) {
  if (is_section_complete_ || batch.section_index != request_.section_index ||
      batch.batch_number < request_.batch_number ||
      batch.batch_number >= request_.end_batch_number ||
      batch.checksum != XXH3_64bits(batch.bytes.data(), batch.bytes.size())) {
    return {};
  }
  timeout_count_ = 0;
  early_batches_[batch.batch_number] = {std::string(batch.bytes), batch.is_last};
  std::vector<std::string> batches;
  while (auto next = early_batches_.extract(request_.batch_number)) {
    batches.push_back(std::move(next.mapped().bytes));
    is_section_complete_ = next.mapped().is_last;
    ++request_.batch_number;
    ++unreleased_batch_count_;
  }
  is_section_complete_ ? timer_.cancel_timer() : timer_.restart_timer(kRequestTimeout);
  return batches;
}

void TransferStream::release_batch() {
  --unreleased_batch_count_;
  if (!is_section_complete_) send_request();
}

void TransferStream::end_transfer() {
  timer_.cancel_timer();
  context_.messenger.send_message(peer_, TransferEnd{request_.transfer_id});
}

}  // namespace epochgraph::storage
