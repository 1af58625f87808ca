#include "query/plan/plan_hash.h"

#include <xxhash.h>

#include <boost/pfr/core.hpp>
#include <ranges>

#include "base/codec.h"
#include "query/subrequest/wire_format.h"

namespace epochgraph {
namespace {

// Finds the fields of a struct by reflection, so that a new field cannot be forgotten.
template <typename Part>
void encode_plan_part(ByteWriter& writer, const Part& part) {
  const auto encode_member = [&](const auto& member) { encode_plan_part(writer, member); };
  if constexpr (std::is_same_v<Part, const FunctionDefinition*>) {
    writer.write_string(part != nullptr ? part->name : std::string_view());
  } else if constexpr (std::is_same_v<Part, Value>) {
    // The last bit of a folded float, such as sin(1), may depend on the host's math library.
    encode_value(writer, part.get_type());
    if (!part.is_float() && part.get_depth() == 0) part.encode(writer);
  } else if constexpr (std::is_same_v<Part, PushedSortKey::IdOrder>) {
    // Release 0.2.1 compares the hash, and has no such field.
    if (part != Part::kNone) encode_value(writer, part);
  } else if constexpr (std::is_scalar_v<Part> || std::is_same_v<Part, std::string>) {
    encode_value(writer, part);
  } else if constexpr (requires { part.has_value(); }) {
    encode_value(writer, part.has_value());
    if (part) encode_member(*part);
  } else if constexpr (requires { part.valueless_by_exception(); }) {
    writer.write_varint(part.index());
    std::visit(encode_member, part);
  } else if constexpr (std::ranges::range<Part>) {
    writer.write_varint(part.size());
    std::ranges::for_each(part, encode_member);
  } else if constexpr (std::is_aggregate_v<Part>) {
    boost::pfr::for_each_field(part, encode_member);
  } else {
    writer.write_varint(part.value);  // A StrongInteger.
  }
}

void encode_literals(ByteWriter& writer, const PlanExpression& expression) {
  expression.literal.encode(writer);
  for (const PlanExpression& operand : expression.operands) encode_literals(writer, operand);
}

}  // namespace

void encode_expression(ByteWriter& writer, const PlanExpression& expression) {
  encode_plan_part(writer, expression);
  encode_literals(writer, expression);
}

std::uint64_t compute_plan_hash(const QueryPlan& plan) {
  std::string bytes;
  ByteWriter writer(bytes);
  encode_plan_part(writer, plan.subplans);
  encode_plan_part(writer, plan.stages);
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), kRowFormatVersion);
}

}  // namespace epochgraph
