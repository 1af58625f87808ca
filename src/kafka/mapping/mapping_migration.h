// Translates a mapping that was stored below cluster version 4. In that legacy language an absent
// field was null, and left a property unchanged if it made the property's value null.
// Threads: any.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace epochgraph {

// Expressions about an entry's condition. Each is "" if it cannot be false.
struct PresenceTests {
  std::string condition_test;  // False if an absent field makes the condition null.
  std::string filter_test;     // See ExpressionRole::kFilterPresence.
};

// The result accepts every message that `legacy_json` accepted, and gives the same events, except
// for some computed nulls that depend on both an absent field and another null.
// Copies whatever it cannot parse, so that MessageMapper reports it. Fails with kInvalidRequest for
// a feature that the legacy language lacks.
// `presence_tests` gets an element for each entry.
Result<std::string> migrate_mapping(std::string_view legacy_json,
                                    std::vector<PresenceTests>* presence_tests = nullptr);

}  // namespace epochgraph
