// The six string properties of a payment in the production profile.
// Threads: any thread.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace epochgraph::bench {

inline constexpr std::array<std::string_view, 6> kDetailNames = {
    "currency", "mcc", "country", "status", "channel", "entry_mode"};
inline constexpr std::size_t kCurrencyDetail = 0;
inline constexpr std::size_t kStatusDetail = 3;
inline constexpr std::uint8_t kPendingStatus = 2;  // The rank of "pending".

// For each of kDetailNames, the rank of its value.
using PaymentDetails = std::array<std::uint16_t, kDetailNames.size()>;

// The ranks are independent, and each has a Zipf distribution with exponent 1.
PaymentDetails draw_payment_details(std::uint64_t seed);
// One such rank, from uniform `bits`.
std::uint16_t draw_detail_rank(std::size_t detail_index, std::uint64_t bits);
std::string_view get_detail_text(std::size_t detail_index, std::uint16_t rank);

}  // namespace epochgraph::bench
