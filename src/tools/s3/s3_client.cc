#include "tools/s3/s3_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/clock.h>

#include <boost/property_tree/xml_parser.hpp>
#include <sstream>
#include <thread>

#include "base/text.h"

namespace epochgraph {
namespace {

using XmlTree = boost::property_tree::ptree;

constexpr Duration kAttemptTimeout = 30s;
constexpr Duration kRetryDuration = 60s;
constexpr Duration kMaxRetryDelay = 4s;
constexpr int kPreconditionFailed = 412;
constexpr int kRangeNotSatisfiable = 416;

std::string format_range(std::uint64_t offset, std::size_t size) {
  return fmt::format("bytes={}-{}", offset, offset + size - 1);
}

// Returns an empty tree for other text, such as a proxy's error page.
XmlTree parse_xml(const std::string& text) {
  XmlTree tree;
  try {
    std::istringstream stream(text);
    boost::property_tree::read_xml(stream, tree);
  } catch (const boost::property_tree::xml_parser_error&) {
    tree.clear();
  }
  return tree;
}

[[noreturn]] void throw_invalid_response(const S3Location& object, std::string_view problem) {
  throw_error(ErrorCode::kUnavailable, "{}: the S3 server's response {}", object.format_url(),
              problem);
}

XmlTree parse_result(const S3Location& object, const std::string& body, const std::string& name) {
  const XmlTree document = parse_xml(body);
  const auto result = document.find(name);
  if (result == document.not_found()) throw_invalid_response(object, "is no " + name);
  return result->second;
}

}  // namespace

struct S3Client::Response {
  bool is_success() const { return status / 100 == 2 && error_code.empty(); }
  bool is_transient_failure() const {
    return (status >= 500 && status != 501) || status == 429 || (status == 200 && !is_success()) ||
           error_code == "RequestTimeout" || error_code == "ConditionalRequestConflict";
  }
  Error make_failure(const S3Location& object, std::string_view method) const {
    std::string advice;
    if (status == 401 || status == 403)
      advice = "; check the AWS credentials and their permissions";
    if (!region.empty()) advice = "; the bucket's AWS_REGION is " + quote_text(region);
    Error error =
        make_error(error_code == "NoSuchKey" ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                   "{} {} failed with HTTP status {}{}{}{}", method, object.format_url(), status,
                   error_code.empty() ? "" : " ", error_code, advice);
    if (status == 403) error.fields.push_back({std::string(kS3DeniedErrorField), 1});
    return error;
  }

  int status = 0;
  std::string body;
  std::string entity_tag;
  std::string content_range;
  std::string region;  // Of the bucket, if it is not the configured one.
  std::string error_code;
};

Result<S3Client::Response> S3Client::send_attempt(const S3Location& object,
                                                  const S3Request& request) {
  std::unique_lock lock(mutex_);
  if (!buckets_.contains(object.bucket)) {
    HttpEndpoint endpoint =
        get_or_throw(parse_endpoint(config_.format_bucket_url(object.bucket), config_.ca_path));
    buckets_[object.bucket].endpoint = std::move(endpoint);
  }
  auto& [endpoint, idle_connections] = buckets_[object.bucket];
  if (idle_connections.empty()) idle_connections.push_back(std::make_unique<HttpClient>(endpoint));
  std::unique_ptr<HttpClient> connection = std::move(idle_connections.back());
  idle_connections.pop_back();
  lock.unlock();

  std::string host = endpoint.address;
  if (host.ends_with(endpoint.tls ? ":443" : ":80")) host.resize(host.rfind(':'));
  const std::string head = format_signed_head(
      request, host, endpoint.path_prefix + "/" + object.key, config_, absl::Now());
  Result<HttpResponse> reply = connection->send_message(head, request.body, kAttemptTimeout);
  if (!reply) {
    return make_error(reply.get_error().code, "{} {}: {}", request.method, object.format_url(),
                      reply.get_error().message);
  }
  const auto get_header = [&](std::string_view name) {
    return std::string(connection->find_response_header(name).value_or(""));
  };
  Response response{reply->status, std::move(reply->body), get_header("etag"),
                    get_header("content-range"), get_header("x-amz-bucket-region")};
  if (response.region == config_.region) response.region.clear();
  // The completion of an upload can fail after its status 200 was sent.
  if (response.status / 100 != 2 || request.method == "POST") {
    response.error_code = parse_xml(response.body).get("Error.Code", "").substr(0, 64);
    std::erase_if(response.error_code, [](char byte) { return !absl::ascii_isalnum(byte); });
  }
  is_reachable_ = true;
  lock.lock();
  idle_connections.push_back(std::move(connection));
  return response;
}

S3Client::Response S3Client::send_request(const S3Location& object, const S3Request& request,
                                          std::initializer_list<int> accepted_statuses) {
  const auto deadline = std::chrono::steady_clock::now() + kRetryDuration;
  for (Duration delay = 50ms;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    Result<Response> response = send_attempt(object, request);
    if (response &&
        (response->is_success() || std::ranges::count(accepted_statuses, response->status) > 0))
      return *std::move(response);
    const bool is_late = std::chrono::steady_clock::now() >= deadline;
    if (is_late) is_reachable_ = false;
    if (!is_reachable_ || (response && !response->is_transient_failure())) {
      throw ErrorException(response ? response->make_failure(object, request.method)
                                    : response.get_error());
    }
    std::this_thread::sleep_for(delay);
  }
}

ObjectRange S3Client::parse_range(const S3Location& object, std::uint64_t offset, std::size_t size,
                                  Response response) {
  if (offset == 0 && (response.status == kRangeNotSatisfiable || response.body.empty())) return {};
  ObjectRange result{std::move(response.body), {.entity_tag = std::move(response.entity_tag)}};
  std::uint64_t& object_size = result.version.size;
  const std::string& text = response.content_range;
  // A server may ignore a range that covers the object.
  if (offset == 0 && response.status == 200 && text.empty() && result.bytes.size() < size) {
    object_size = result.bytes.size();
  } else if (!text.starts_with(fmt::format("bytes {}-", offset)) ||
             !absl::SimpleAtoi(text.substr(text.find('/') + 1), &object_size) ||
             result.bytes.size() != std::min(size, object_size - offset)) {
    throw_invalid_response(object, "lacks the range " + format_range(offset, size));
  }
  return result;
}

ObjectRange S3Client::read_range(const S3Location& object, std::uint64_t offset, std::size_t size,
                                 const std::optional<ObjectVersion>& expected_version) {
  S3Request request{.method = "GET", .headers = {{"range", format_range(offset, size)}}};
  // If-Match never matches a weak tag, which a proxy may return.
  if (expected_version && expected_version->entity_tag.starts_with('"'))
    request.headers["if-match"] = expected_version->entity_tag;
  Response response = send_request(object, request, {kRangeNotSatisfiable, kPreconditionFailed});
  if (response.status != kPreconditionFailed) {
    ObjectRange range = parse_range(object, offset, size, std::move(response));
    // A server may ignore If-Match.
    if (!expected_version || range.version == *expected_version) return range;
  }
  throw_error(ErrorCode::kDataLoss, "{} changed while it was read", object.format_url());
}

std::vector<DirectoryEntry> S3Client::list_entries(const S3Location& directory) {
  const std::string prefix = directory.key.empty() ? "" : directory.key + "/";
  S3Request request{"GET", {{"delimiter", "/"}, {"list-type", "2"}, {"prefix", prefix}}};
  std::vector<DirectoryEntry> entries;
  for (bool is_truncated = true; is_truncated;) {
    const XmlTree page =
        parse_result(directory, send_request({directory.bucket}, request).body, "ListBucketResult");
    for (const auto& [element_name, element] : page) {
      if (element_name != "Contents" && element_name != "CommonPrefixes") continue;
      std::string key = element.get(element_name == "Contents" ? "Key" : "Prefix", "");
      if (!key.starts_with(prefix)) throw_invalid_response(directory, "lists another prefix");
      // Consoles mark a directory with an empty object.
      if (key == prefix) continue;
      const bool is_directory = key.ends_with('/');
      if (is_directory) key.pop_back();
      entries.push_back({key.substr(prefix.size()), is_directory});
    }
    is_truncated = page.get("IsTruncated", "") == "true";
    const std::string token = page.get("NextContinuationToken", "");
    if (std::exchange(request.query["continuation-token"], token) == token && is_truncated)
      throw_invalid_response(directory, "is truncated, but has no new continuation token");
  }
  std::ranges::sort(entries);
  return entries;
}

void S3Client::put_object(const S3Location& object, std::string_view contents) {
  send_request(object, {.method = "PUT", .body = contents});
}

bool S3Client::create_object(const S3Location& object, std::string_view contents) {
  const S3Request request{"PUT", {}, {{"if-none-match", "*"}}, contents};
  // An attempt whose response was lost may have created it.
  return send_request(object, request, {kPreconditionFailed}).is_success() ||
         read_range(object, 0, contents.size() + 1).bytes == contents;
}

void S3Client::delete_object(const S3Location& object) { send_request(object, {"DELETE"}, {404}); }

std::string S3Client::begin_upload(const S3Location& object) {
  const Response response = send_request(object, {"POST", {{"uploads", ""}}});
  return parse_result(object, response.body, "InitiateMultipartUploadResult").get("UploadId", "");
}

std::string S3Client::upload_part(const S3Location& object, const std::string& upload_id,
                                  std::size_t part_number, std::string_view bytes) {
  const SortedFields query{{"partNumber", std::to_string(part_number)}, {"uploadId", upload_id}};
  return send_request(object, {"PUT", query, {}, bytes}).entity_tag;
}

void S3Client::complete_upload(const S3Location& object, const std::string& upload_id,
                               std::span<const std::string> entity_tags, std::uint64_t size) {
  XmlTree document;
  for (std::size_t index = 0; index < entity_tags.size(); ++index) {
    XmlTree& part = document.add_child("CompleteMultipartUpload.Part", {});
    part.put("PartNumber", index + 1);
    part.put("ETag", entity_tags[index]);
  }
  std::ostringstream body;
  boost::property_tree::write_xml(body, document);
  const Response response =
      send_request(object, {"POST", {{"uploadId", upload_id}}, {}, body.view()}, {404});
  if (response.status == 404) {
    // An attempt whose response was lost may have completed the upload.
    const auto range = catch_error([&] { return read_range(object, 0, 1); });
    if (response.error_code == "NoSuchUpload" && range && range->version.size == size) return;
    throw ErrorException(response.make_failure(object, "POST"));
  }
  parse_result(object, response.body, "CompleteMultipartUploadResult");
}

void S3Client::abort_upload(const S3Location& object, const std::string& upload_id) {
  send_request(object, {"DELETE", {{"uploadId", upload_id}}}, {404});
}

S3Client& get_s3_client() {
  static S3Client client(load_s3_config([](const char* name) {
    const char* value = std::getenv(name);
    return std::string(value == nullptr ? "" : value);
  }));
  return client;
}

}  // namespace epochgraph
