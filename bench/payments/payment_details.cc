#include "bench/payments/payment_details.h"

#include <cmath>
#include <string>
#include <vector>

#include "bench/driver/random.h"

namespace epochgraph::bench {
namespace {

// The rank table's entries for the most frequent value.
constexpr double kFirstRankEntryCount = 2400;

struct DetailColumn {
  explicit DetailColumn(std::vector<std::string> texts) : values(std::move(texts)) {
    for (std::size_t rank = 0; rank < values.size(); ++rank) {
      ranks.insert(ranks.end(), std::lround(kFirstRankEntryCount / static_cast<double>(rank + 1)),
                   static_cast<std::uint16_t>(rank));
    }
  }

  std::vector<std::string> values;
  std::vector<std::uint16_t> ranks;  // Each occurs in proportion to its probability.
};

// The codes are distinct, because the multiplier is coprime to the size of either alphabet.
std::vector<std::string> make_codes(std::size_t code_count, std::size_t length,
                                    std::string_view alphabet) {
  std::vector<std::string> codes(code_count);
  for (std::size_t index = 0; index < code_count; ++index) {
    for (std::size_t value = (index + 1) * 7919; codes[index].size() < length;
         value /= alphabet.size()) {
      codes[index] += alphabet[value % alphabet.size()];
    }
  }
  return codes;
}

const std::array<DetailColumn, kDetailNames.size()>& get_columns() {
  constexpr std::string_view kLetters = "ABCDEFGHIJKLMNOPQRSTUVWXYZ";
  static const std::array columns = {
      DetailColumn(make_codes(40, 3, kLetters)),
      DetailColumn(make_codes(400, 4, "0123456789")),
      DetailColumn(make_codes(200, 2, kLetters)),
      DetailColumn({"settled", "authorized", "pending", "refunded", "reversed"}),
      DetailColumn({"online", "in_store", "mobile", "recurring", "phone", "atm"}),
      DetailColumn({"contactless", "chip", "ecommerce", "card_on_file", "wallet", "swipe", "manual",
                    "fallback"})};
  return columns;
}

}  // namespace

PaymentDetails draw_payment_details(std::uint64_t seed) {
  Random random(seed);
  PaymentDetails details{};
  for (std::size_t index = 0; index < details.size(); ++index) {
    details[index] = draw_detail_rank(index, random.draw_bits());
  }
  return details;
}

std::uint16_t draw_detail_rank(std::size_t detail_index, std::uint64_t bits) {
  const std::vector<std::uint16_t>& ranks = get_columns()[detail_index].ranks;
  return ranks[reduce_to_range(bits, ranks.size())];
}

std::string_view get_detail_text(std::size_t detail_index, std::uint16_t rank) {
  return get_columns()[detail_index].values[rank];
}

}  // namespace epochgraph::bench
