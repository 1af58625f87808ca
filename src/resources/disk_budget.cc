#include "resources/disk_budget.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace epochgraph {
namespace {

// About an hour of empty epochs.
constexpr std::uint64_t kMaxBallastBytes = std::uint64_t{8} << 20;

std::uint64_t get_ballast_bytes(const DiskSpace& space) {
  return std::min(space.get_reserve_bytes() / 8, kMaxBallastBytes);
}

std::uint64_t get_min_free_bytes(const DiskSpace& space, DiskPriority priority) {
  if (priority == DiskPriority::kOptional) return 2 * space.get_reserve_bytes();
  if (priority == DiskPriority::kGrowth) return space.get_reserve_bytes();
  return get_ballast_bytes(space) / (priority == DiskPriority::kLog ? 2 : 4);
}

}  // namespace

DiskReservation::DiskReservation(DiskBudget& budget, const Entry& entry)
    : budget_(&budget), entry_(budget.reservations_.insert(budget.reservations_.end(), entry)) {}

DiskReservation::DiskReservation(DiskReservation&& other) noexcept
    : budget_(std::exchange(other.budget_, nullptr)), entry_(other.entry_) {}

DiskReservation::~DiskReservation() {
  if (budget_ == nullptr) return;
  const std::lock_guard lock(budget_->mutex_);
  if (!entry_->is_claim) entry_->account->add_written_bytes(entry_->byte_count);
  budget_->reservations_.erase(entry_);
}

void DiskReservation::set_bytes(std::uint64_t byte_count) {
  const std::lock_guard lock(budget_->mutex_);
  entry_->byte_count = byte_count;
}

void DiskAccount::measure_space() {
  std::unique_lock lock(budget_.mutex_);
  const std::uint64_t written_bytes = written_bytes_;
  lock.unlock();
  const std::optional<DiskSpace> space = budget_.file_system_.read_disk_space(directory_);
  lock.lock();
  space_ = space;
  measured_written_bytes_ = written_bytes;
}

void DiskAccount::maintain_ballast() {
  measure_space();
  const std::optional<DiskSpace> space = get_space();
  if (!space) return;
  FileSystem& file_system = budget_.file_system_;
  const std::string path = directory_ + "/ballast";
  const std::uint64_t ballast_bytes = get_ballast_bytes(*space);
  if (file_system.open_file(path, OpenMode::kRead)) {
    if (space->available_bytes >= ballast_bytes) return;
    spdlog::warn("only {} bytes of disk space are left; removing {}", space->available_bytes, path);
    (void)file_system.remove_file(path);
  } else {
    if (space->available_bytes < space->get_reserve_bytes()) return;
    // The next call tries again.
    const auto file = file_system.open_file(path, OpenMode::kCreate);
    if (file && !(*file)->allocate_to(ballast_bytes)) (void)file_system.remove_file(path);
  }
  measure_space();
}

std::optional<DiskSpace> DiskAccount::get_space() const {
  const std::lock_guard lock(budget_.mutex_);
  return compute_space();
}

bool DiskAccount::has_room(DiskPriority priority, std::uint64_t byte_count) const {
  const std::lock_guard lock(budget_.mutex_);
  return is_fitting(priority, byte_count);
}

Status DiskAccount::check_room(DiskPriority priority, std::string_view consumer,
                               std::uint64_t byte_count) const {
  const std::lock_guard lock(budget_.mutex_);
  if (!is_fitting(priority, byte_count)) return make_refusal(priority, consumer, byte_count);
  return {};
}

Result<DiskReservation> DiskAccount::reserve_bytes(DiskPriority priority, std::string_view consumer,
                                                   std::uint64_t byte_count) {
  const std::lock_guard lock(budget_.mutex_);
  if (!is_fitting(priority, byte_count)) return make_refusal(priority, consumer, byte_count);
  return DiskReservation(budget_, {this, consumer, byte_count, /*is_claim=*/false});
}

void DiskAccount::record_written_bytes(std::uint64_t byte_count) {
  const std::lock_guard lock(budget_.mutex_);
  add_written_bytes(byte_count);
}

DiskReservation DiskAccount::create_claim(std::string_view consumer) {
  const std::lock_guard lock(budget_.mutex_);
  return {budget_, {this, consumer, 0, /*is_claim=*/true}};
}

std::uint64_t DiskAccount::get_claimed_bytes() const {
  const std::lock_guard lock(budget_.mutex_);
  std::uint64_t byte_count = 0;
  for (const DiskReservation::Entry& entry : budget_.reservations_) {
    if (entry.is_claim && entry.account == this) byte_count += entry.byte_count;
  }
  return byte_count;
}

void DiskAccount::set_neighbor_bytes(std::uint64_t byte_count) {
  const std::lock_guard lock(budget_.mutex_);
  neighbor_bytes_ = byte_count;
}

std::uint64_t DiskAccount::get_foreign_bytes() const {
  const std::lock_guard lock(budget_.mutex_);
  std::uint64_t byte_count = neighbor_bytes_;
  for (const DiskReservation::Entry& entry : budget_.reservations_) {
    if (entry.is_claim && entry.account != this && shares_file_system(*entry.account))
      byte_count += entry.byte_count;
  }
  return byte_count;
}

Headroom DiskAccount::compute_headroom(std::uint64_t amplification) const {
  const std::lock_guard lock(budget_.mutex_);
  const std::optional<DiskSpace> space = compute_space();
  if (!space) return {ResourceKind::kDisk};
  const std::uint64_t available_bytes = space->available_bytes;
  const auto compute_log_bytes = [&](DiskPriority priority) {
    return (available_bytes - std::min(available_bytes, compute_floor_bytes(priority))) /
           amplification;
  };
  return {ResourceKind::kDisk,
          space->size_bytes,
          available_bytes,
          compute_floor_bytes(DiskPriority::kGrowth),
          compute_log_bytes(DiskPriority::kGrowth),
          compute_log_bytes(DiskPriority::kLog)};
}

bool DiskAccount::shares_file_system(const DiskAccount& other) const {
  return &other == this ||
         (space_ && other.space_ && space_->file_system_id == other.space_->file_system_id);
}

std::optional<DiskSpace> DiskAccount::compute_space() const {
  std::optional<DiskSpace> space = space_;
  if (!space) return space;
  space->available_bytes -=
      std::min(space->available_bytes, written_bytes_ - measured_written_bytes_);
  return space;
}

std::uint64_t DiskAccount::compute_floor_bytes(DiskPriority priority) const {
  const bool leaves_claims = priority != DiskPriority::kCheckpoint;
  std::uint64_t byte_count =
      get_min_free_bytes(*space_, priority) + (leaves_claims ? neighbor_bytes_ : 0);
  for (const DiskReservation::Entry& entry : budget_.reservations_) {
    if ((leaves_claims || !entry.is_claim) && shares_file_system(*entry.account))
      byte_count += entry.byte_count;
  }
  return byte_count;
}

bool DiskAccount::is_fitting(DiskPriority priority, std::uint64_t byte_count) const {
  const std::optional<DiskSpace> space = compute_space();
  return !space || space->available_bytes >= compute_floor_bytes(priority) + byte_count;
}

Error DiskAccount::make_refusal(DiskPriority priority, std::string_view consumer,
                                std::uint64_t byte_count) const {
  std::string message = fmt::format(
      "the disk of {} has {} free bytes, and needs {} for {} beyond its reserve of {}", directory_,
      compute_space()->available_bytes, byte_count, consumer, compute_floor_bytes(priority));
  const bool leaves_claims = priority != DiskPriority::kCheckpoint;
  std::map<std::string_view, std::uint64_t> reserved_bytes;
  if (leaves_claims) reserved_bytes["other nodes"] = neighbor_bytes_;
  for (const DiskReservation::Entry& entry : budget_.reservations_) {
    if ((leaves_claims || !entry.is_claim) && shares_file_system(*entry.account))
      reserved_bytes[entry.consumer] += entry.byte_count;
  }
  for (const auto& [name, count] : reserved_bytes) {
    if (count > 0) message += fmt::format("; {} of that are for {}", count, name);
  }
  return {ErrorCode::kLimitExceeded, std::move(message), {{std::string(kDiskFullField), 1}}};
}

void DiskAccount::add_written_bytes(std::uint64_t byte_count) {
  for (auto& [directory, account] : budget_.accounts_) {
    if (shares_file_system(account)) account.written_bytes_ += byte_count;
  }
}

DiskBudget::~DiskBudget() {
  GRAPH_CHECK(reservations_.empty(), "the reservation for {} outlives its DiskBudget",
              reservations_.front().consumer);
}

DiskAccount& DiskBudget::get_account(const std::string& directory) {
  const std::lock_guard lock(mutex_);
  return accounts_.try_emplace(directory, *this, directory).first->second;
}

std::vector<std::string_view> DiskBudget::list_writers() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string_view> consumers;
  for (const DiskReservation::Entry& entry : reservations_) {
    if (!entry.is_claim) consumers.push_back(entry.consumer);
  }
  return consumers;
}

}  // namespace epochgraph
