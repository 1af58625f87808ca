// The address of an S3 object, and the settings of the usual AWS_ variables. Errors are thrown as
// ErrorException, and never quote a credential or an invalid URL, which may contain one.
#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace epochgraph {

inline constexpr std::string_view kS3Prefix = "s3://";

struct S3Location {
  // Requires kS3Prefix. As in a path, repeated and trailing slashes mean nothing.
  static S3Location parse_url(std::string_view url);
  std::string format_url() const;

  std::string bucket;
  std::string key;
};

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
};

struct S3Config {
  // The URL to which a key is appended.
  std::string format_bucket_url(const std::string& bucket) const;

  S3Credentials credentials;
  std::string region;
  std::string endpoint_url;  // Empty for AWS.
  std::string ca_path;
};

// `get_variable` returns "" for an unset variable. Credentials come from the variables or from a
// shared credentials file, and from nowhere else.
S3Config load_s3_config(const std::function<std::string(const char*)>& get_variable);

}  // namespace epochgraph
