// Keeps a clock's round trips and the ids of its last orders on its disk, and recalls them at power-up.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "platform/disk.hpp"
#include "timing/ptp_clock.hpp"

namespace corvane::nodes {

class LinkStore {
 public:
  /// Without a disk it does nothing, and the clock has only its neighbours' memories.
  LinkStore(platform::Disk* disk, LocalTime boot);

  bool is_opening(LocalTime now) const { return state_ == State::opening && now < patient_until_; }

  /// True when the disk is so slow to open that a link might be trusted before its round trip is recalled.
  bool is_late(LocalTime now) const { return is_opening(now) && now - boot_ > timing::kInterval; }

  /// Returns when it next needs a turn. It seldom does, since a clock has several each second.
  LocalTime run(timing::PtpClock& clock, LocalTime now) { return now < due_ ? LocalTime::never() : serve(clock, now); }

  /// A voter answers a declaration as soon as it hears it, and after a restart takes it again only from its disk.
  void save_declaration(timing::PtpClock& clock, LocalTime now) {
    if (disk_ && std::exchange(declaration_, clock.declaration()) != clock.declaration()) serve(clock, now);
  }

  /// False if the clock has obeyed an order with this id already, in this life or an earlier one.
  bool note_order(std::uint64_t id, LocalTime now);

 private:
  enum class State : std::uint8_t { opening, idle, writing };

  LocalTime serve(timing::PtpClock& clock, LocalTime now);
  void take(const platform::DiskEvent& event, timing::PtpClock& clock, LocalTime now);

  platform::Disk* disk_;
  State state_;
  LocalTime boot_;
  LocalTime patient_until_;
  LocalTime due_;
  std::uint32_t declaration_ = 0;
  timing::LinkMemory saved_;
  timing::LinkMemory present_;
  std::vector<std::uint64_t> orders_;  ///< oldest first
  bool has_unsaved_orders_ = false;
};

}  // namespace corvane::nodes
