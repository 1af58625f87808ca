// The names that tie a stream to a Kafka source, on which gateways and sequencers agree.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

namespace epochgraph {

struct SourceStream {
  std::string_view source;
  std::size_t partition = 0;
};

inline constexpr std::string_view kSourceDefinitionPrefix = "source/definition/";
inline constexpr std::string_view kSourceLeasePrefix = "source/lease/";
inline constexpr std::string_view kSourceTopicPrefix = "source/topic/";
inline constexpr std::string_view kSourceBindingPrefix = "source/binding/";
inline constexpr std::string_view kSourceAnchorPrefix = "source/anchor/";
// Present, with an empty value, in a cluster that descends from a recovery whose sources were older
// than its graph. Any source name may then have been in use before the failure.
inline constexpr std::string_view kLostSourcesKey = "source/lost-in-recovery";

// Present while the source exists.
std::string make_lease_key(std::string_view source);
// Each PUT of the source writes it. It outlives the source, as its stream positions do.
std::string make_topic_key(std::string_view source);
// Splits a stream name of the form SOURCE/PARTITION.
std::optional<SourceStream> parse_source_stream(std::string_view stream);

}  // namespace epochgraph
