#include "tools/s3/s3_config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/property_tree/ini_parser.hpp>
#include <sstream>

#include "base/text.h"
#include "io/posix_file_system.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;

bool is_host_name(std::string_view name) {
  return !name.empty() && std::ranges::all_of(name, [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '.' ||
           character == '_';
  });
}

// Returns empty values if the file or the profile is missing.
S3Credentials read_credentials_file(const std::string& path, const std::string& profile) {
  Result<std::string> text = read_whole_file(path);
  if (!text && text.get_error().code == ErrorCode::kNotFound) return {};
  std::istringstream stream(get_or_throw(std::move(text)));
  boost::property_tree::ptree profiles;
  try {
    boost::property_tree::read_ini(stream, profiles);
  } catch (const boost::property_tree::ini_parser_error& error) {
    throw_error(kInvalid, "{}: line {}: {}", path, error.line(), error.message());
  }
  const auto entry = profiles.find(profile);
  if (entry == profiles.not_found()) return {};
  return {entry->second.get("aws_access_key_id", ""),
          entry->second.get("aws_secret_access_key", ""),
          entry->second.get("aws_session_token", "")};
}

S3Credentials load_credentials(const std::function<std::string(const char*)>& get_variable) {
  S3Credentials credentials{get_variable("AWS_ACCESS_KEY_ID"),
                            get_variable("AWS_SECRET_ACCESS_KEY"),
                            get_variable("AWS_SESSION_TOKEN")};
  std::string path = get_variable("AWS_SHARED_CREDENTIALS_FILE");
  if (path.empty()) path = get_variable("HOME") + "/.aws/credentials";
  std::string profile = get_variable("AWS_PROFILE");
  if (profile.empty()) profile = "default";
  if (credentials.access_key_id.empty() && credentials.secret_access_key.empty())
    credentials = read_credentials_file(path, profile);
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    throw_error(kInvalid,
                "an s3:// location needs both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or the "
                "keys of the profile {} in {}",
                quote_text(profile), path);
  }
  if (!std::ranges::all_of(
          credentials.access_key_id + credentials.secret_access_key + credentials.session_token,
          absl::ascii_isgraph)) {
    throw_error(kInvalid, "the AWS credentials contain a space, a line break or a non-ASCII byte");
  }
  return credentials;
}

}  // namespace

S3Location S3Location::parse_url(std::string_view url) {
  const std::vector<std::string> parts =
      absl::StrSplit(std::string(url.substr(kS3Prefix.size())), '/', absl::SkipEmpty());
  // A secret key may contain slashes, but its URL then has a colon before the first.
  if (parts.empty() || !is_host_name(parts.front()) || url.find('?') != url.npos) {
    throw_error(kInvalid,
                "an S3 location is s3://BUCKET/KEY, without credentials, a port or a query; set "
                "AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_ENDPOINT_URL instead");
  }
  return {parts.front(), fmt::to_string(fmt::join(parts.begin() + 1, parts.end(), "/"))};
}

std::string S3Location::format_url() const {
  return fmt::format("{}{}/{}", kS3Prefix, bucket, key);
}

std::string S3Config::format_bucket_url(const std::string& bucket) const {
  if (!endpoint_url.empty()) return fmt::format("{}/{}", endpoint_url, bucket);
  const std::string host =
      fmt::format("s3.{}.amazonaws.com{}", region, region.starts_with("cn-") ? ".cn" : "");
  // The wildcard certificate covers one label of a host name.
  return bucket.find_first_of("._") == std::string::npos
             ? fmt::format("https://{}.{}", bucket, host)
             : fmt::format("https://{}/{}", host, bucket);
}

S3Config load_s3_config(const std::function<std::string(const char*)>& get_variable) {
  const auto get_first_variable = [&](const char* name, const char* other_name) {
    const std::string value = get_variable(name);
    return value.empty() ? get_variable(other_name) : value;
  };
  S3Config config{
      load_credentials(get_variable), get_first_variable("AWS_REGION", "AWS_DEFAULT_REGION"),
      get_first_variable("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"), get_variable("AWS_CA_BUNDLE")};
  if (config.region.empty() && !config.endpoint_url.empty()) config.region = "us-east-1";
  if (!is_host_name(config.region)) {
    throw_error(kInvalid,
                "an s3:// location needs AWS_REGION, such as eu-west-1, or AWS_ENDPOINT_URL");
  }
  if (!config.endpoint_url.empty() &&
      (config.endpoint_url.find_first_of("@?# ") != std::string::npos ||
       !(config.endpoint_url.starts_with("http://") ||
         config.endpoint_url.starts_with("https://")))) {
    throw_error(kInvalid, "AWS_ENDPOINT_URL must be https://HOST[:PORT] or http://HOST[:PORT]");
  }
  while (config.endpoint_url.ends_with('/')) config.endpoint_url.pop_back();
  return config;
}

}  // namespace epochgraph
