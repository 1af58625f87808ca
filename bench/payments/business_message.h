// The events as a payment system would publish them. mapping.json derives the same events again.
#pragma once

#include "bench/payments/event.h"

namespace epochgraph::bench {

// A BatchFormatter that writes one message on each line.
void format_business_messages(std::span<const Event> events, std::uint64_t first_seq,
                              std::string& body);

}  // namespace epochgraph::bench
