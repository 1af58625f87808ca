// The dry run of a mapping: the bodies of POST /v1/sources/{name}/preview.
// Threads: any but an event loop's.
#pragma once

#include <chrono>
#include <string>
#include <string_view>

#include "base/result.h"
#include "kafka/formats/message_format.h"
#include "model/catalog.h"

namespace epochgraph {

// Returns the response body. `stored_mapping`, which may be empty, applies if the request has none.
Result<std::string> preview_mapping(std::string_view request_json, std::string_view stored_mapping,
                                    const MappingOptions& stored_options, const CatalogPtr& catalog,
                                    std::chrono::steady_clock::time_point deadline);

}  // namespace epochgraph
