// The failure of a command whose exit status is 2.
#pragma once

#include <stdexcept>

#include "base/result.h"

namespace epochgraph {

// An argument is invalid, whatever the files and the cluster hold.
class UsageError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Returns the result of `parse`, and rethrows its ErrorException as a UsageError.
template <typename Parse>
auto parse_arguments(const Parse& parse) {
  try {
    return parse();
  } catch (const ErrorException& error) {
    throw UsageError(error.what());
  }
}

}  // namespace epochgraph
