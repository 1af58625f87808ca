#include "api/bolt/metadata.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/text.h"
#include "cypher/value/unicode.h"
#include "gateway/deadline.h"
#include "gateway/query/query_options.h"

namespace epochgraph::bolt {
namespace {

constexpr std::string_view kBookmarkPrefix = "epochgraph:";
constexpr std::size_t kMaxMetadataKeyCount = 1000;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;

Epoch parse_bookmark(const Value& bookmark) {
  const std::string_view text = bookmark.is_string() ? bookmark.get_string() : "";
  if (text.starts_with(kBookmarkPrefix)) {
    Epoch epoch;
    const auto [end, error] = std::from_chars(text.data() + kBookmarkPrefix.size(),
                                              text.data() + text.size(), epoch.value);
    if (error == std::errc() && end == text.data() + text.size()) return epoch;
  }
  throw_error(kInvalid, "the bookmark {} is not \"{}EPOCH\"", quote_text(text), kBookmarkPrefix);
}

// An edit inserts, deletes or replaces a character, or swaps two adjacent ones.
bool is_within_edits(std::string_view left, std::string_view right, int edit_count) {
  const auto [left_rest, right_rest] = std::ranges::mismatch(left, right);
  left = {left_rest, left.end()};
  right = {right_rest, right.end()};
  if (left.empty() || right.empty()) return std::ssize(left) + std::ssize(right) <= edit_count;
  if (edit_count == 0) return false;
  const auto matches_after = [&](std::size_t left_size, std::size_t right_size) {
    return is_within_edits(left.substr(left_size), right.substr(right_size), edit_count - 1);
  };
  const bool is_swapped =
      left.size() > 1 && right.size() > 1 && left[0] == right[1] && left[1] == right[0];
  return matches_after(1, 0) || matches_after(0, 1) || matches_after(1, 1) ||
         (is_swapped && matches_after(2, 2));
}

std::string normalize_key(std::string_view key) {
  std::string normalized = absl::AsciiStrToLower(std::string(key));
  std::erase_if(normalized, [](char character) { return !absl::ascii_isalnum(character); });
  return normalized;
}

// Other keys are the application's own, but one that resembles an option would drop its guarantee.
void check_option_spelling(std::string_view key) {
  static constexpr auto kOptionNames =
      std::to_array<std::string_view>({"max_staleness_ms", "min_epoch", "min_positions", "at_epoch",
                                       "include_positions", "timeout_ms", "fresh_sources"});
  if (std::ranges::find(kOptionNames, key) != kOptionNames.end()) return;
  const std::string normalized = normalize_key(key);
  const bool names_staleness =
      normalized.starts_with("maxstale") || normalized.find("staleness") != std::string::npos;
  for (const std::string_view name : kOptionNames) {
    if (names_staleness ||
        is_within_edits(normalized, normalize_key(name), name.size() >= 10 ? 2 : 1)) {
      throw_error(
          kInvalid,
          "the transaction metadata key {} resembles the option \"{}\"; correct or rename it",
          quote_text(key), name);
    }
  }
}

}  // namespace

const Value& get_entry(const Value& map, std::string_view key) {
  static const Value kNull;
  const Value* value = map.is_map() ? map.find_entry(key) : nullptr;
  return value != nullptr ? *value : kNull;
}

std::string_view get_text(const Value& map, std::string_view key, std::string_view fallback) {
  const Value& value = get_entry(map, key);
  return value.is_string() ? value.get_string() : fallback;
}

TransactionOptions parse_transaction_options(const Value& extra) {
  TransactionOptions options;
  if (const Value& timeout = get_entry(extra, "tx_timeout"); !timeout.is_null()) {
    options.has_client_timeout = true;
    // 0 asks for no timeout, which becomes the longest one.
    const std::uint64_t milliseconds = convert_to_unsigned(timeout, "tx_timeout");
    options.query.timeout =
        convert_client_milliseconds(milliseconds == 0 ? UINT64_MAX : milliseconds);
  }
  if (const Value& metadata = get_entry(extra, "tx_metadata"); metadata.is_map()) {
    if (metadata.get_entries().size() > kMaxMetadataKeyCount) {
      throw_error(ErrorCode::kLimitExceeded, "the transaction metadata has more than {} keys",
                  kMaxMetadataKeyCount);
    }
    for (const MapEntry& entry : metadata.get_entries()) {
      check_option_spelling(entry.key);
      options.has_client_timeout |= entry.key == "timeout_ms" && !entry.value.is_null();
      set_query_option(entry.key, entry.value, options.query);
    }
  }
  if (const Value& bookmarks = get_entry(extra, "bookmarks"); bookmarks.is_list()) {
    for (const Value& bookmark : bookmarks.get_elements()) {
      options.bookmark_epoch = std::max(options.bookmark_epoch, parse_bookmark(bookmark));
    }
  }
  // Drivers send bookmarks unasked, so they must not conflict with at_epoch.
  if (options.bookmark_epoch > options.query.min_epoch.value_or(Epoch()) &&
      !options.query.at_epoch) {
    options.query.min_epoch = options.bookmark_epoch;
  }
  return options;
}

std::string select_database(const Value& extra, bool is_routing) {
  // Some drivers hide the cause of a failed ROUTE, so the transaction reports impersonation.
  if (!is_routing && !get_text(extra, "imp_user").empty()) {
    throw_error(ErrorCode::kForbidden,
                "impersonation is unsupported; connect with a token that has the intended role");
  }
  const std::string_view name = get_text(extra, "db");
  if (name.empty()) return "neo4j";
  // Drivers route to "system" to verify their credentials.
  if (!are_equal_ignoring_case(name, "neo4j") && !are_equal_ignoring_case(name, "epochgraph") &&
      !(is_routing && name == "system")) {
    throw_error(ErrorCode::kNotFound,
                "the database {} does not exist; name none, \"neo4j\" or \"epochgraph\"",
                quote_text(name));
  }
  return std::string(name);
}

std::string format_bookmark(Epoch epoch) { return fmt::format("{}{}", kBookmarkPrefix, epoch); }

std::string_view get_neo4j_error_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidRequest:
      return "Neo.ClientError.Request.Invalid";
    case ErrorCode::kInvalidQuery:
      return "Neo.ClientError.Statement.SyntaxError";
    case ErrorCode::kEvaluationError:
      return "Neo.ClientError.Statement.ArgumentError";
    case ErrorCode::kUnauthenticated:
      return "Neo.ClientError.Security.Unauthorized";
    case ErrorCode::kForbidden:
      return "Neo.ClientError.Security.Forbidden";
    case ErrorCode::kNotFound:
      return "Neo.ClientError.Database.DatabaseNotFound";
    case ErrorCode::kSnapshotExpired:
      return "Neo.ClientError.Transaction.SnapshotExpired";
    case ErrorCode::kRequestTooLarge:
    case ErrorCode::kLimitExceeded:
      return "Neo.ClientError.Request.LimitExceeded";
    case ErrorCode::kCancelled:
      return "Neo.ClientError.Transaction.Terminated";
    case ErrorCode::kThrottled:
      return "Neo.TransientError.Request.Throttled";
    case ErrorCode::kUnavailable:
      return "Neo.TransientError.General.Unavailable";
    case ErrorCode::kStaleSnapshot:
      return "Neo.TransientError.Transaction.StaleSnapshot";
    case ErrorCode::kDeadlineExceeded:
      return "Neo.ClientError.Transaction.TransactionTimedOut";
    default:
      return "Neo.DatabaseError.General.UnknownError";
  }
}

}  // namespace epochgraph::bolt
