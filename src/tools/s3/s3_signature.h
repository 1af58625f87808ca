// Signature Version 4 of S3 requests.
#pragma once

#include <absl/time/time.h>

#include <map>
#include <string>

#include "tools/s3/s3_config.h"

namespace epochgraph {

// The signature depends on their order.
using SortedFields = std::map<std::string, std::string>;

struct S3Request {
  std::string_view method;
  SortedFields query;    // Not percent-encoded.
  SortedFields headers;  // With names in lower case.
  std::string_view body;
};

// Returns the request line and the headers, up to the body. `path` is not percent-encoded.
std::string format_signed_head(const S3Request& request, const std::string& host,
                               std::string_view path, const S3Config& config, absl::Time time);

}  // namespace epochgraph
