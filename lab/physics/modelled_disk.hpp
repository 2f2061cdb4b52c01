// The stand-in for a disk, and for a store that controllers share: it takes time, and it loses what was not synced.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "base/random.hpp"
#include "evidence/true_time.hpp"
#include "platform/disk.hpp"
#include "show/disk_state.hpp"

namespace corvane::physics {

/// What outlives the power.
struct Medium {
  Blob log;
  std::size_t compacted_size = 0;
  bool full = false;

  /// Several controllers use it, each in turn under a lease, as they would etcd. It is on none of their machines.
  bool shared = false;
  std::mutex mutex;
  std::uint64_t term = 0;
  TrueTime lease_ends;
  TrueTime standby_asked;
};

/// One life's use of a medium. To cut the power, destroy it.
class ModelledDisk final : public platform::Disk {
 public:
  static constexpr Duration kLease = 2s;

  /// `true_now` is for the lease, and need only be right to a millisecond.
  ModelledDisk(Medium& medium, show::DiskState state, Random random, std::function<TrueTime()> true_now);
  ~ModelledDisk() override;

  void commit(Transaction transaction, LocalTime now) override;
  std::optional<platform::DiskEvent> poll(LocalTime now) override;
  void set_deaf(bool deaf) override { deaf_ = deaf; }
  LocalTime next_poll(LocalTime now) const override { return due_.value_or(now); }

 private:
  Duration latency();
  std::optional<platform::DiskEvent> open();
  std::optional<platform::DiskEvent> serve();

  Medium& medium_;
  Random random_;
  std::function<TrueTime()> true_now_;
  std::optional<LocalTime> due_;
  std::optional<std::uint64_t> term_;  ///< while it is open
  std::optional<Blob> writing_;
  bool deaf_ = false;
  TrueTime abstains_until_;
};

}  // namespace corvane::physics
