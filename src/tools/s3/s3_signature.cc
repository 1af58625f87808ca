#include "tools/s3/s3_signature.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "api/http/http_message.h"
#include "base/bytes.h"

namespace epochgraph {
namespace {

std::string compute_hex_digest(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(get_unsigned_data(bytes), bytes.size(), reinterpret_cast<unsigned char*>(digest.data()));
  return absl::BytesToHexString(digest);
}

std::string compute_hmac(std::string_view key, std::string_view text) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), get_unsigned_data(text), text.size(),
       reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  return digest;
}

}  // namespace

std::string format_signed_head(const S3Request& request, const std::string& host,
                               std::string_view path, const S3Config& config, absl::Time time) {
  const std::string timestamp = absl::FormatTime("%Y%m%dT%H%M%SZ", time, absl::UTCTimeZone());
  const std::string date = timestamp.substr(0, 8);
  const std::string body_digest = compute_hex_digest(request.body);
  SortedFields headers = request.headers;
  headers["host"] = host;
  headers["x-amz-content-sha256"] = body_digest;
  headers["x-amz-date"] = timestamp;
  if (!config.credentials.session_token.empty())
    headers["x-amz-security-token"] = config.credentials.session_token;

  const std::string encoded_path =
      absl::StrReplaceAll(encode_percent_escapes(path), {{"%2F", "/"}});
  std::string query;
  for (const auto& [name, value] : request.query)
    query += fmt::format("{}{}={}", query.empty() ? "" : "&", name, encode_percent_escapes(value));
  std::string head = fmt::format("{} {}{}{} HTTP/1.1\r\n", request.method, encoded_path,
                                 query.empty() ? "" : "?", query);
  std::string header_lines;
  std::string header_names;
  for (const auto& [name, value] : headers) {
    head += fmt::format("{}: {}\r\n", name, value);
    header_lines += fmt::format("{}:{}\n", name, value);
    header_names += (header_names.empty() ? "" : ";") + name;
  }
  const std::string canonical_request =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, encoded_path, query, header_lines,
                  header_names, body_digest);

  const std::string scope = fmt::format("{}/{}/s3/aws4_request", date, config.region);
  std::string key = "AWS4" + config.credentials.secret_access_key;
  for (const char* part : {date.c_str(), config.region.c_str(), "s3", "aws4_request"})
    key = compute_hmac(key, part);
  const std::string signature = absl::BytesToHexString(
      compute_hmac(key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp, scope,
                                    compute_hex_digest(canonical_request))));
  return head +
         fmt::format(
             "authorization: AWS4-HMAC-SHA256 Credential={}/{},SignedHeaders={},Signature={}\r\n"
             "content-length: {}\r\n\r\n",
             config.credentials.access_key_id, scope, header_names, signature, request.body.size());
}

}  // namespace epochgraph
