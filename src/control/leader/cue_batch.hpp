// Tables leave one by one, and the leader may die among them. So receivers hold a table with a new cue aside, until one
// multicast datagram releases it to all of them.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "control/messages.hpp"

namespace corvane::control {

/// The first sample of the cues that `after` adds, moves or withdraws, if that is too near for a successor to finish.
std::optional<media::SampleTime> first_near_cue(const Table& before, const Table& after, ShowTime time);

/// One batch is open at a time. Devices are positions in Plant::devices.
class CueBatch {
 public:
  /// Until the release, every table for `device` belongs to the batch. `lead` is the time left before its cue.
  void add(std::size_t device, Duration lead, LocalTime now);

  /// The release waits a little for `device` to have this version.
  void await(std::size_t device, Version version) { awaited_[device] = {version}; }

  /// While a receiver has yet to be given its part of a scene, the release waits for as long as it can.
  void set_incomplete(bool is_incomplete) { is_incomplete_ = is_incomplete; }

  bool is_open() const { return !members_.empty(); }

  /// For Directive::batch.
  std::uint64_t number_for(std::size_t device) const { return members_.contains(device) ? number_ : 0; }

  /// A table that is paced has only begun to leave.
  void note_sent(std::size_t device, bool is_paced, LocalTime now);
  void hear(std::size_t device, const Status& status);

  /// When the batch is to be released.
  LocalTime due() const;

  /// Closes the batch, and returns its number.
  std::uint64_t release();

 private:
  struct Awaited {
    Version version = 0;
    std::optional<LocalTime> sent{};
  };

  std::uint64_t number_ = 1;
  std::set<std::size_t> members_;
  std::map<std::size_t, Awaited> awaited_;
  LocalTime deadline_ = LocalTime::never();
  bool is_incomplete_ = false;
};

}  // namespace corvane::control
