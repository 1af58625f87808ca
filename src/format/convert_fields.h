// Conversion between a stored struct and the struct that holds its data in memory or on the wire.
#pragma once

#include <boost/pfr/core.hpp>
#include <type_traits>
#include <utility>

#include "base/codec.h"

namespace epochgraph::format {

// Converts field by field, in declaration order, through vectors and optionals. An enum or a
// StrongInteger converts to and from its integer type, and a view points into `from`.
// A container with the member type `Elements` converts as that vector.
// It stops compiling when either struct gains or loses a field, or an integer changes its type.
template <typename To, typename From>
To convert_fields(const From& from) {
  using namespace codec_internal;
  if constexpr (std::is_same_v<To, From>) {
    return from;
  } else if constexpr (kIsText<To> && kIsText<From>) {
    return To(from);
  } else if constexpr (kIsInstance<From, StrongInteger>) {
    return convert_fields<To>(from.value);
  } else if constexpr (kIsInstance<To, StrongInteger>) {
    return To(convert_fields<decltype(To::value)>(from));
  } else if constexpr (std::is_enum_v<From>) {
    return convert_fields<To>(static_cast<std::underlying_type_t<From>>(from));
  } else if constexpr (std::is_enum_v<To>) {
    return static_cast<To>(convert_fields<std::underlying_type_t<To>>(from));
  } else if constexpr (kIsInstance<To, std::optional>) {
    return from ? To(convert_fields<typename To::value_type>(*from)) : To();
  } else if constexpr (requires { typename To::Elements; }) {
    return To(convert_fields<typename To::Elements>(from));
  } else if constexpr (kIsInstance<To, std::vector>) {
    To to;
    to.reserve(from.size());
    for (const auto& element : from) to.push_back(convert_fields<typename To::value_type>(element));
    return to;
  } else {
    static_assert(std::is_aggregate_v<To> && std::is_aggregate_v<From> &&
                      boost::pfr::tuple_size_v<To> == boost::pfr::tuple_size_v<From>,
                  "a struct differs from its stored form; see docs/formats.md");
    return [&]<std::size_t... Index>(std::index_sequence<Index...>) {
      return To{
          convert_fields<boost::pfr::tuple_element_t<Index, To>>(boost::pfr::get<Index>(from))...};
    }(std::make_index_sequence<boost::pfr::tuple_size_v<To>>());
  }
}

}  // namespace epochgraph::format
