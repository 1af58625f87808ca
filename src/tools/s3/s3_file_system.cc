#include "tools/s3/s3_file_system.h"

#include "wal/chunk_file.h"

namespace epochgraph {
namespace {

// An object has at most 10,000 parts, so a file has at most 156 GiB.
constexpr std::size_t kPartBytes = 16 << 20;
constexpr std::size_t kMinReadBytes = 64 << 10;
// A restore has one file open for each partition.
constexpr std::size_t kMaxReadAheadBytes = 4 << 20;

// Refuses every operation.
class ObjectFile : public File {
 public:
  explicit ObjectFile(const std::string& url) : object_(S3Location::parse_url(url)) {}

  Result<std::string> read_at(std::uint64_t /*offset*/, std::size_t /*size*/) override {
    return make_unsupported_error();
  }
  Status write_at(std::uint64_t /*offset*/, std::string_view /*bytes*/) override {
    return make_unsupported_error();
  }
  Status sync_data() override { return make_unsupported_error(); }
  Status truncate_to(std::uint64_t /*size*/) override { return make_unsupported_error(); }
  Status allocate_to(std::uint64_t /*size*/) override { return make_unsupported_error(); }
  Result<std::uint64_t> get_size() override { return make_unsupported_error(); }
  void drop_cached_pages(std::uint64_t /*end_offset*/) override {}

 protected:
  Error make_unsupported_error() const {
    return make_error(ErrorCode::kInternal, "{}: S3 lacks this operation", object_.format_url());
  }

  const S3Location object_;
};

// Reads ahead, by a size that doubles while the reads are sequential.
class Download final : public ObjectFile {
 public:
  Download(const std::string& url, const std::optional<ObjectVersion>& expected_version)
      : ObjectFile(url),
        window_(get_s3_client().read_range(object_, 0, kMinReadBytes, expected_version)) {}

  const ObjectVersion& get_version() const { return window_.version; }
  Result<std::uint64_t> get_size() override { return window_.version.size; }

  Result<std::string> read_at(std::uint64_t offset, std::size_t size) override {
    return catch_error([&] {
      std::string bytes;
      const std::uint64_t end_offset = std::min(offset + size, window_.version.size);
      for (; offset < end_offset; offset = window_offset_ + window_.bytes.size()) {
        if (offset < window_offset_ || offset >= window_offset_ + window_.bytes.size())
          move_window(offset, end_offset - offset);
        bytes.append(window_.bytes, offset - window_offset_, end_offset - offset);
      }
      return bytes;
    });
  }

 private:
  void move_window(std::uint64_t offset, std::size_t min_size) {
    const bool is_sequential = offset == window_offset_ + window_.bytes.size();
    const std::size_t read_ahead_bytes =
        is_sequential ? std::min(2 * window_.bytes.size(), kMaxReadAheadBytes) : kMinReadBytes;
    window_ = get_s3_client().read_range(object_, offset, std::max(min_size, read_ahead_bytes),
                                         window_.version);
    window_offset_ = offset;
  }

  ObjectRange window_;
  std::uint64_t window_offset_ = 0;
};

}  // namespace

class S3FileSystem::Upload final : public ObjectFile {
 public:
  Upload(S3FileSystem& file_system, std::string temporary_path)
      : ObjectFile(temporary_path.substr(0, temporary_path.size() - kTemporaryFileSuffix.size())),
        file_system_(file_system),
        temporary_path_(std::move(temporary_path)) {
    const std::lock_guard lock(file_system_.mutex_);
    GRAPH_CHECK(file_system_.uploads_.emplace(temporary_path_, this).second, "{} is already open",
                temporary_path_);
  }

  ~Upload() override {
    // If this fails, the parts remain until a lifecycle rule of the bucket removes them.
    if (upload_id_)
      std::ignore = catch_error([&] { get_s3_client().abort_upload(object_, *upload_id_); });
    const std::lock_guard lock(file_system_.mutex_);
    file_system_.uploads_.erase(temporary_path_);
  }

  Status sync_data() override { return {}; }

  Status write_at(std::uint64_t offset, std::string_view bytes) override {
    if (offset != entity_tags_.size() * kPartBytes + part_.size()) return make_unsupported_error();
    return catch_error([&] {
      while (!bytes.empty()) {
        if (part_.size() == kPartBytes) upload_part();
        const std::string_view piece = bytes.substr(0, kPartBytes - part_.size());
        part_ += piece;
        bytes.remove_prefix(piece.size());
      }
    });
  }

  void commit_object() {
    if (!upload_id_) return get_s3_client().put_object(object_, part_);
    const std::uint64_t size = entity_tags_.size() * kPartBytes + part_.size();
    upload_part();
    get_s3_client().complete_upload(object_, *upload_id_, entity_tags_, size);
    upload_id_.reset();
  }

 private:
  void upload_part() {
    S3Client& client = get_s3_client();
    if (!upload_id_) upload_id_ = client.begin_upload(object_);
    entity_tags_.push_back(
        client.upload_part(object_, *upload_id_, entity_tags_.size() + 1, part_));
    part_.clear();
  }

  S3FileSystem& file_system_;
  const std::string temporary_path_;
  std::string part_;
  std::optional<std::string> upload_id_;  // Of an incomplete multipart upload.
  std::vector<std::string> entity_tags_;
};

std::unique_ptr<File> S3FileSystem::open_download(const std::string& path) {
  std::unique_lock lock(mutex_);
  const std::optional<ObjectVersion> expected_version = read_versions_[path];
  lock.unlock();
  auto download = std::make_unique<Download>(path, expected_version);
  lock.lock();
  std::optional<ObjectVersion>& version = read_versions_[path];
  if (!version) version = download->get_version();
  if (version == download->get_version()) return download;
  // Another thread has opened another version meanwhile, so this attempt names that one.
  lock.unlock();
  return open_download(path);
}

Result<std::unique_ptr<File>> S3FileSystem::open_file(const std::string& path, OpenMode mode) {
  return catch_error([&]() -> std::unique_ptr<File> {
    if (mode == OpenMode::kRead) return open_download(path);
    GRAPH_CHECK(mode == OpenMode::kCreate && path.ends_with(kTemporaryFileSuffix),
                "{} cannot be written in place", path);
    return std::make_unique<Upload>(*this, path);
  });
}

Result<std::vector<std::string>> S3FileSystem::list_directory(const std::string& path) {
  return catch_error([&] {
    std::vector<std::string> names;
    for (DirectoryEntry& entry : get_s3_client().list_entries(S3Location::parse_url(path)))
      names.push_back(std::move(entry.name));
    return names;
  });
}

Status S3FileSystem::rename_file(const std::string& old_path, const std::string& new_path) {
  std::unique_lock lock(mutex_);
  GRAPH_CHECK(
      uploads_.contains(old_path) && old_path == new_path + std::string(kTemporaryFileSuffix),
      "{} is not the open temporary file of {}", old_path, new_path);
  Upload& upload = *uploads_[old_path];
  read_versions_.erase(new_path);
  lock.unlock();
  return catch_error([&] { upload.commit_object(); });
}

Status S3FileSystem::remove_file(const std::string& path) {
  return catch_error([&] { get_s3_client().delete_object(S3Location::parse_url(path)); });
}

}  // namespace epochgraph
