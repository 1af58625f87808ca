// Finds a quarantined message that a later schema or mapping has made valid. Its source does not
// count as fresh until that message has left the quarantine. Threads: any.
#pragma once

#include <span>

#include "api/kafka/source_records.h"

namespace epochgraph {

// `records` are encoded QuarantinedMessages. `mapping` is empty if the messages are events. A valid
// message without events does not count.
std::optional<QuarantinedMessage> find_valid_message(std::span<const std::string> records,
                                                     const std::string& mapping,
                                                     const CatalogPtr& catalog);

}  // namespace epochgraph
