// Notices that show time has gone back since the last `playback` command, so that the files do not follow it again.
#pragma once

#include <atomic>

#include "media/transport.hpp"

namespace corvane::native {

/// For any threads. Safe in real time.
class PlaybackWatch {
 public:
  void note_time(const media::Transport& transport, media::SampleTime now) {
    const media::SampleTime before = last_time_.exchange(now, std::memory_order_relaxed);
    if (transport.playback.empty()) return;
    const media::Playback& last = transport.playback.back();
    // The earlier time was wrong, and has been put right.
    if (now > before + media::kLongestNotice) outdated_ = media::SampleTime{};
    // A device that has just started cannot tell a coming stop from an old one, and silence is safe in both.
    const bool may_be_old =
        before == media::SampleTime{} && last.mode == media::Playback::Mode::stop && last.from > now;
    if (may_be_old || media::has_time_gone_back(last.from, now)) outdated_ = last.from;
  }

  bool is_outdated(const media::Transport& transport) const {
    return !transport.playback.empty() && transport.playback.back().from == outdated_.load();
  }

  /// What the files do while the transport is outdated: they loop if that was the last command, and else are silent.
  static media::Transport instead_of(const media::Transport& transport) {
    if (transport.playback.empty()) return {};
    return {.playback = {transport.playback.back().after_time_went_back()}};
  }

 private:
  std::atomic<media::SampleTime> last_time_{};
  std::atomic<media::SampleTime> outdated_{};  ///< the sample of a last command that time has gone back behind
};

}  // namespace corvane::native
