// What a receiver asks of the device around it.
#pragma once

#include <cstdint>
#include <optional>

#include "media/block.hpp"
#include "media/route.hpp"

namespace corvane::media {

enum class HandOver : std::uint8_t { played, too_late, muted };

class ReceiverActions {
 public:
  virtual ~ReceiverActions() = default;

  /// On each leg that it has.
  virtual void join(const Stream& stream) = 0;
  virtual void leave(const Stream& stream) = 0;

  /// During a patch, and so off the media path: the time to make any room that the route's blocks will need.
  virtual void route_added(const Route&) {}

  virtual HandOver play(Block block) = 0;

  /// Whether a new `address` on `leg` may be the sender of one of the show's own streams, given its packet's `tag`.
  virtual bool admits(const Stream&, Leg, wire::Ipv4 /*address*/, std::optional<std::uint32_t> /*tag*/) { return true; }

  /// See platform::Converters.
  virtual std::optional<SampleSpan> take_outage(SampleTime /*now*/) { return std::nullopt; }

  virtual void route_started(const Route& route, SampleTime from) = 0;
  virtual void route_stopped(OutputId output, SampleTime from) = 0;

  /// A late output moves to its place: the sample that would have been stamped `from` is stamped `to`.
  virtual void route_renumbered(const Route&, SampleTime /*from*/, SampleTime /*to*/) {}

  /// Routes that start from now on have this latency, and the others stop at `from`.
  virtual void latency_changed(Duration /*latency*/, SampleTime /*from*/) {}

  /// See platform::Reporter.
  virtual void gap_noticed(const Gap&) {}

  /// Two copies of one packet of `stream` have had different content, so one of them was forged.
  virtual void copies_differ(const Stream&) {}

  virtual void gap(const Gap& gap) = 0;
  virtual void route_stats(const RouteStats& stats) = 0;
};

}  // namespace corvane::media
