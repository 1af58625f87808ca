#include "query/plan/plan_size.h"

#include <boost/pfr/core.hpp>
#include <ranges>

namespace epochgraph {
namespace {

constexpr std::size_t kAllocationOverheadBytes = 8;

// The heap memory that `part` owns. Finds the fields of a struct by reflection, so that a new field
// cannot be forgotten.
template <typename Part>
std::size_t measure_heap_bytes(const Part& part) {
  std::size_t byte_count = 0;
  const auto add_member = [&](const auto& member) { byte_count += measure_heap_bytes(member); };
  if constexpr (std::is_trivially_copyable_v<Part> || std::is_same_v<Part, CatalogPtr>) {
    // It owns nothing.
  } else if constexpr (std::is_same_v<Part, Value>) {
    byte_count = part.get_byte_size() - sizeof(Value);
  } else if constexpr (std::is_same_v<Part, std::string>) {
    byte_count = part.capacity() < sizeof(part) ? 0 : part.capacity();
  } else if constexpr (requires { part.use_count(); }) {
    if (part) byte_count = (sizeof(*part) + measure_heap_bytes(*part)) / part.use_count();
  } else if constexpr (requires { part.has_value(); }) {
    if (part) add_member(*part);
  } else if constexpr (requires { part.valueless_by_exception(); }) {
    std::visit(add_member, part);
  } else if constexpr (std::ranges::range<Part>) {
    using Element = std::ranges::range_value_t<Part>;
    std::size_t capacity = part.size();
    if constexpr (requires { part.capacity(); }) capacity = part.capacity();
    if (capacity > 0) byte_count = capacity * sizeof(Element) + kAllocationOverheadBytes;
    if constexpr (!std::is_trivially_copyable_v<Element>) std::ranges::for_each(part, add_member);
  } else if constexpr (requires { part.second; }) {
    add_member(part.first);
    add_member(part.second);
  } else {
    boost::pfr::for_each_field(part, add_member);
  }
  return byte_count;
}

}  // namespace

std::size_t measure_plan_bytes(const QueryPlan& plan) {
  return sizeof(plan) + measure_heap_bytes(plan) +
         plan.catalog->topology.servers.size() * sizeof(ServerDescriptor);
}

}  // namespace epochgraph
