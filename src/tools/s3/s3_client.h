// The operations of S3, with retries. Errors are thrown as ErrorException. They name the object and
// the server's error code, but not its message, which may quote the request's credentials.
// Threads: any.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "api/http/http_client.h"
#include "tools/directory_entry.h"
#include "tools/s3/s3_signature.h"

namespace epochgraph {

// Marks the error of a request that the credentials do not permit.
inline constexpr std::string_view kS3DeniedErrorField = "is_denied";
struct ObjectVersion {
  std::uint64_t size = 0;
  std::string entity_tag;  // Empty for an empty object.
  bool operator==(const ObjectVersion&) const = default;
};

struct ObjectRange {
  std::string bytes;
  ObjectVersion version;
};

class S3Client {
 public:
  explicit S3Client(S3Config config) : config_(std::move(config)) {}

  // Returns fewer than `size` bytes only at the object's end. Fails with kNotFound if the object is
  // missing, and with kDataLoss if it does not have `expected_version`.
  ObjectRange read_range(const S3Location& object, std::uint64_t offset, std::size_t size,
                         const std::optional<ObjectVersion>& expected_version = {});
  // The objects and prefixes directly below `directory`, sorted by name.
  std::vector<DirectoryEntry> list_entries(const S3Location& directory);
  void put_object(const S3Location& object, std::string_view contents);
  // Returns false, and changes nothing, if the object exists with other contents.
  bool create_object(const S3Location& object, std::string_view contents);
  void delete_object(const S3Location& object);

  // A multipart upload changes its object only when it is completed. Returns its id.
  std::string begin_upload(const S3Location& object);
  // Parts are numbered from 1. Returns the part's entity tag.
  std::string upload_part(const S3Location& object, const std::string& upload_id,
                          std::size_t part_number, std::string_view bytes);
  // `size` is the total of the parts. No object may have this key before the upload.
  void complete_upload(const S3Location& object, const std::string& upload_id,
                       std::span<const std::string> entity_tags, std::uint64_t size);
  void abort_upload(const S3Location& object, const std::string& upload_id);

 private:
  struct Response;

  Result<Response> send_attempt(const S3Location& object, const S3Request& request);
  static ObjectRange parse_range(const S3Location& object, std::uint64_t offset, std::size_t size,
                                 Response response);
  // Fails unless the request succeeds or gets one of `accepted_statuses`.
  Response send_request(const S3Location& object, const S3Request& request,
                        std::initializer_list<int> accepted_statuses = {});

  const S3Config config_;
  // Until a server has answered, a failure is more likely a wrong endpoint than an outage. It is
  // reset when retries are exhausted, so that the requests of a clean-up fail quickly.
  std::atomic<bool> is_reachable_ = false;
  struct Bucket {
    HttpEndpoint endpoint;
    std::vector<std::unique_ptr<HttpClient>> idle_connections;
  };
  std::mutex mutex_;
  std::map<std::string, Bucket> buckets_;  // Guarded by mutex_.
};

// Configured by the environment at its first use.
S3Client& get_s3_client();

}  // namespace epochgraph
