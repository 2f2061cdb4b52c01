// Puts what the switches saw go down a device's cables among that device's own records, which come later.
#pragma once

#include <deque>
#include <map>

#include "evidence/records.hpp"

namespace corvane::installed {

class ArrivalLog {
 public:
  /// For a flow's `stream`: the switch has started, and all that went down that cable before has ceased.
  static constexpr StreamId kEveryStream = media::kForeignBit;

  /// `flow.ago` counts back from `at`.
  void add(TrueTime at, const evidence::Arriving& flow) { waiting_.emplace_back(at, flow); }

  /// Writes what was seen by `latest`, which is the date of the device's last record.
  void release(TrueTime latest, evidence::Sink& sink) {
    std::erase_if(waiting_, [&](auto each) {
      auto& [at, flow] = each;
      if (at > latest) return false;
      flow.ago += latest - at;
      flow.stream == kEveryStream ? end_all(latest, flow, sink) : write(latest, flow, sink);
      return true;
    });
  }

  /// The device has booted. A switch may not have noticed, and the checker follows each life by itself.
  void repeat(TrueTime boot, evidence::Sink& sink) const {
    for (const auto& [flow, count] : open_) {
      for (int each = 0; each < count; ++each) sink.write({boot, evidence::Arriving{flow.first, flow.second, true}});
    }
  }

 private:
  void write(TrueTime at, const evidence::Arriving& flow, evidence::Sink& sink) {
    open_[{flow.port, flow.stream}] += flow.on ? 1 : -1;
    sink.write({at, flow});
  }

  void end_all(TrueTime at, const evidence::Arriving& cable, evidence::Sink& sink) {
    for (const auto& [flow, count] : open_) {
      while (flow.first == cable.port && count > 0) write(at, {cable.port, flow.second, false, cable.ago}, sink);
    }
  }

  std::deque<std::pair<TrueTime, evidence::Arriving>> waiting_;
  std::map<std::pair<PortId, StreamId>, int> open_;  ///< a stream may be several flows
};

}  // namespace corvane::installed
