// The disk space of one process. Whatever writes in bulk reserves its bytes here first.
//
// Each role has a DiskAccount, because its directory may be a file system of its own. The accounts
// of one file system count each other's reservations.
// Threads: any. Ownership: the budget outlives its accounts' users, and every reservation.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "io/file_system.h"
#include "resources/resource_headroom.h"

namespace epochgraph {

// Lower priorities are refused first. Each leaves the reservations and this much free space:
enum class DiskPriority : std::uint8_t {
  kOptional,  // Spill files, history files and spare log segments: the claims and two reserves.
  kGrowth,    // Upserts and the runs of a bulk load: the claims and the reserve.
  kLog,       // Deletes and catch-up: the claims and half of the ballast.
  // A quarter of the ballast, so that epochs go on closing. This work is what claims are for.
  kCheckpoint,
};

class DiskAccount;
class DiskBudget;

// Either the bytes of a write, which count as used from its end until the next measurement, or a
// claim: the space that is kept free for a role's next checkpoints or snapshot.
class [[nodiscard]] DiskReservation {
 public:
  DiskReservation(DiskReservation&& other) noexcept;
  DiskReservation& operator=(DiskReservation&&) = delete;
  ~DiskReservation();

  void set_bytes(std::uint64_t byte_count);

 private:
  friend class DiskAccount;
  friend class DiskBudget;

  struct Entry {
    DiskAccount* account;
    std::string_view consumer;
    std::uint64_t byte_count;
    bool is_claim;
  };

  // Requires the budget's mutex.
  DiskReservation(DiskBudget& budget, const Entry& entry);

  DiskBudget* budget_;  // Null after a move.
  std::list<Entry>::iterator entry_;
};

class DiskAccount {
 public:
  DiskAccount(DiskBudget& budget, std::string directory)
      : budget_(budget), directory_(std::move(directory)) {}
  DiskAccount(const DiskAccount&) = delete;
  DiskAccount& operator=(const DiskAccount&) = delete;

  // Blocks on the disk. All other functions use the last measurement, and set no limit without one.
  void measure_space();
  // As measure_space, but first creates the file `ballast`, or deletes it if another program has
  // filled the disk, so that the role can still restart, close epochs and trim its log.
  void maintain_ballast();
  // Less the writes since the measurement.
  std::optional<DiskSpace> get_space() const;

  // True if `byte_count` more bytes leave the free space of `priority`.
  bool has_room(DiskPriority priority, std::uint64_t byte_count = 0) const;
  // As has_room. The error is a kLimitExceeded with is_disk_full, and names the reservations.
  Status check_room(DiskPriority priority, std::string_view consumer,
                    std::uint64_t byte_count) const;
  // Fails like check_room. `consumer` is a string literal.
  Result<DiskReservation> reserve_bytes(DiskPriority priority, std::string_view consumer,
                                        std::uint64_t byte_count);
  // For a write that is not refused.
  void record_written_bytes(std::uint64_t byte_count);

  // A claim of 0 bytes. It is never refused, since only its work frees disk space.
  DiskReservation create_claim(std::string_view consumer);
  // The sum of this account's claims.
  std::uint64_t get_claimed_bytes() const;
  // The claims of other processes on the file system.
  void set_neighbor_bytes(std::uint64_t byte_count);
  // Those, and the claims of this process's other accounts on it.
  std::uint64_t get_foreign_bytes() const;

  // `amplification` is the disk space that one byte of the log takes.
  Headroom compute_headroom(std::uint64_t amplification) const;

 private:
  friend class DiskReservation;

  // These require the budget's mutex.
  bool shares_file_system(const DiskAccount& other) const;
  std::optional<DiskSpace> compute_space() const;
  // Requires a measurement.
  std::uint64_t compute_floor_bytes(DiskPriority priority) const;
  bool is_fitting(DiskPriority priority, std::uint64_t byte_count) const;
  Error make_refusal(DiskPriority priority, std::string_view consumer,
                     std::uint64_t byte_count) const;
  void add_written_bytes(std::uint64_t byte_count);

  DiskBudget& budget_;
  const std::string directory_;
  std::optional<DiskSpace> space_;
  std::uint64_t written_bytes_ = 0;           // By all accounts of the file system.
  std::uint64_t measured_written_bytes_ = 0;  // The part that `space_` includes.
  std::uint64_t neighbor_bytes_ = 0;
};

class DiskBudget {
 public:
  explicit DiskBudget(FileSystem& file_system) : file_system_(file_system) {}
  // Requires that every reservation has ended.
  ~DiskBudget();

  DiskAccount& get_account(const std::string& directory);
  // The consumers of the reservations that are no claims.
  std::vector<std::string_view> list_writers() const;

 private:
  friend class DiskAccount;
  friend class DiskReservation;

  FileSystem& file_system_;
  mutable std::mutex mutex_;  // Also guards the accounts. Never held during I/O.
  std::map<std::string, DiskAccount> accounts_;
  std::list<DiskReservation::Entry> reservations_;
};

}  // namespace epochgraph
