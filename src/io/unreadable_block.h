// Tells a read that the device has refused from a checksum mismatch. Both are kDataLoss, but only
// the mismatch proves that the stored bytes are lost.
#pragma once

#include <string_view>

#include "base/result.h"

namespace epochgraph {

inline constexpr std::string_view kUnreadableBlockPrefix = "unreadable block: ";

inline Error make_unreadable_block_error(const Error& read_error) {
  return make_error(ErrorCode::kDataLoss, "{}{}", kUnreadableBlockPrefix, read_error.message);
}

// Also if a caller has added context to the message.
inline bool is_unreadable_block_error(const Error& error) {
  return error.code == ErrorCode::kDataLoss &&
         error.message.find(kUnreadableBlockPrefix) != std::string_view::npos;
}

}  // namespace epochgraph
