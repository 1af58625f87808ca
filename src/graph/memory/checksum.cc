#include "graph/memory/checksum.h"

#include <fmt/core.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstdio>
#include <cstdlib>

#ifdef __x86_64__
#include <immintrin.h>
#endif

#ifdef EPOCHGRAPH_HAS_XXH3_DISPATCH
// xxh_x86dispatch.h cannot be combined with XXH_INLINE_ALL.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" std::uint64_t XXH3_64bits_dispatch(const void* input, std::size_t size);
#endif

namespace epochgraph::graph_internal {
namespace {

#ifdef __x86_64__

constexpr std::size_t kLaneCount = 8;
constexpr std::size_t kStripeBytes = kLaneCount * sizeof(__m128i);

inline __m128i load_lane(const char* stripe, std::size_t lane) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i_u*>(stripe) + lane);
}

// Each lane absorbs 16 bytes per stripe as the key of an AES round. A round is a bijection whose
// branch number is 5, so later damage cancels earlier damage only if that has at least 5 bytes of
// the right pattern. Three more rounds diffuse each lane fully before the lanes are combined.
// `bytes` has at least one stripe.
[[gnu::target("aes,avx")]] std::uint64_t hash_with_aes(std::string_view bytes) {
  const char* stripe = bytes.data();
  const char* last_stripe = bytes.data() + bytes.size() - kStripeBytes;
  __m128i lanes[kLaneCount];  // A template argument would lose the attributes of its type.
#pragma GCC unroll 8
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) lanes[lane] = load_lane(stripe, lane);
  for (stripe += kStripeBytes; stripe < last_stripe; stripe += kStripeBytes) {
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kLaneCount; ++lane)
      lanes[lane] = _mm_aesenc_si128(lanes[lane], load_lane(stripe, lane));
  }
  const __m128i size_key = _mm_set_epi64x(0x243f6a8885a308d3, std::ssize(bytes));
  __m128i lane_key = size_key;
  __m128i sum = _mm_setzero_si128();
#pragma GCC unroll 8
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    // The last stripe overlaps its predecessor, so two rounds separate the copies of a byte. Each
    // lane has its own key, so that equal lanes do not cancel.
    __m128i state =
        _mm_aesenc_si128(_mm_aesenc_si128(lanes[lane], lane_key), load_lane(last_stripe, lane));
    state = _mm_aesenc_si128(_mm_aesenc_si128(state, size_key), size_key);
    sum = _mm_aesenc_si128(state, sum);
    lane_key = _mm_add_epi64(lane_key, size_key);
  }
  return static_cast<std::uint64_t>(_mm_cvtsi128_si64(sum) ^ _mm_extract_epi64(sum, 1));
}

// The initializers of other files build no graph.
const bool kHasAes = [] {
  __builtin_cpu_init();
  return __builtin_cpu_supports("aes") != 0 && __builtin_cpu_supports("avx") != 0;
}();

#endif

}  // namespace

std::uint64_t compute_memory_checksum(std::string_view bytes) {
#ifdef __x86_64__
  if (kHasAes && bytes.size() >= kStripeBytes) return hash_with_aes(bytes);
#endif
  return hash_string(bytes);
}

std::uint64_t hash_string(std::string_view text) {
#ifdef EPOCHGRAPH_HAS_XXH3_DISPATCH
  // Shorter inputs use no vector instructions. Both functions return the same hash.
  if (text.size() > XXH3_MIDSIZE_MAX) return XXH3_64bits_dispatch(text.data(), text.size());
#endif
  return XXH3_64bits(text.data(), text.size());
}

void abort_on_checksum_mismatch(std::string_view object_name) {
  fmt::print(stderr,
             "the memory of {} is damaged: its values do not match their checksum; a restart "
             "loads it from the disk again\n",
             object_name);
  std::abort();
}

}  // namespace epochgraph::graph_internal
