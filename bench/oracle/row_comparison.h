// The rule by which an answer equals the oracle's.
#pragma once

#include <string>

namespace epochgraph::bench {

// The server and the oracle both sum exactly, so their floats differ by a few roundings of 1e-16.
// A change of one amount by 1 among 5 million payments moves their mean by 8e-12.
inline constexpr double kMaxRelativeError = 1e-14;

// Both are JSON without white space. Two floats are equal if they differ by at most
// kMaxRelativeError of the expected one. Every other value, and every type, must be identical.
bool are_rows_equal(const std::string& received_rows, const std::string& expected_rows);

}  // namespace epochgraph::bench
