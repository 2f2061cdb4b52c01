// A real disk in lockstep. While the host is slow to open or sync it, rig time crawls, so the node sees a quick disk.
#pragma once

#include "platform/disk.hpp"
#include "rig/lockstep.hpp"

namespace corvane::rig {

class PacedDisk final : public platform::Disk {
 public:
  PacedDisk(platform::Disk& disk, const Lockstep& lockstep) : disk_(disk), lockstep_(lockstep) {}

  void commit(Transaction transaction, LocalTime now) override {
    busy_since_ = now;
    disk_.commit(std::move(transaction), now);
  }

  std::optional<platform::DiskEvent> poll(LocalTime now) override {
    if (!std::exchange(was_polled_, true)) busy_since_ = now;
    std::optional<platform::DiskEvent> event = disk_.poll(now);
    if (event) busy_since_.reset();
    if (busy_since_ && now - *busy_since_ > kUsual && now - *busy_since_ < kStuck) lockstep_.crawl();
    return event;
  }

  void set_deaf(bool deaf) override { disk_.set_deaf(deaf); }
  LocalTime next_poll(LocalTime now) const override { return disk_.next_poll(now); }

 private:
  /// The plant is still tested with a commit under way for so long.
  static constexpr Duration kUsual = 25ms;
  /// The plant must play on beside a disk that never answers.
  static constexpr Duration kStuck = 75ms;

  platform::Disk& disk_;
  Lockstep lockstep_;
  bool was_polled_ = false;
  std::optional<LocalTime> busy_since_;
};

}  // namespace corvane::rig
