// One node's sample clock against true time: its count, and the renumbering that makes show time of that.
#pragma once

#include <map>

#include "checker/clock_track.hpp"
#include "checker/spans.hpp"
#include "evidence/sample_readings.hpp"

namespace corvane::checker {

class SampleTrack {
 public:
  void hear(TrueTime at, std::size_t life, const evidence::Fact& fact) {
    if (const std::optional<ShowTime> reading = readings_.take(fact)) {
      count.add({at, Duration{reading->ns - at.ns}, life});
    } else if (const auto* jump = std::get_if<evidence::Renumbered>(&fact)) {
      renumberings_[at] = renumbering_at(at) + (media::time_of(jump->to) - media::time_of(jump->from));
      renumbered_ += between(at, at + 1ns);
    } else if (std::holds_alternative<evidence::Boot>(fact)) {
      if (!renumberings_.empty()) renumberings_[at] = {};
    }
  }

  Duration renumbering_at(TrueTime at) const {
    const auto next = renumberings_.upper_bound(at);
    return next == renumberings_.begin() ? 0ns : std::prev(next)->second;
  }

  /// The instants at which it was renumbered.
  const Spans& renumbered() const { return renumbered_; }

  /// The latest of those instants up to `at`, or else the start of the run.
  TrueTime last_renumbered(TrueTime at) const {
    const auto next = renumbered_.upper_bound({at.ns, at.ns + 1});
    return next == renumbered_.begin() ? TrueTime{} : start_of(*std::prev(next));
  }

  /// Show time, as its converters have it, less true time.
  std::optional<Duration> show_offset_at(TrueTime at) const {
    const std::optional<Duration> offset = count.offset_at(at);
    return offset ? std::optional(*offset + renumbering_at(at)) : std::nullopt;
  }

  ClockTrack count;

 private:
  evidence::SampleReadings readings_;
  std::map<TrueTime, Duration> renumberings_;
  Spans renumbered_;
};

}  // namespace corvane::checker
