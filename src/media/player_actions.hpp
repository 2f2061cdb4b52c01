// What a player asks of the device around it. Every call is made by the media engine, and must be safe in real time.
#pragma once

#include <cstdint>
#include <optional>

#include "media/block.hpp"
#include "media/outage.hpp"
#include "media/route.hpp"

namespace corvane::media {

enum class HandOver : std::uint8_t { played, too_late, muted, no_table };

class PlayerActions {
 public:
  virtual ~PlayerActions() = default;

  virtual HandOver play(Block block) = 0;

  /// See platform::Converters. Control asks.
  virtual bool takes_groups() const { return false; }

  /// Whether a new `address` on `leg` may be the sender of one of the show's own streams, given its packet's `tag`.
  virtual bool admits(const Stream&, Leg, wire::Ipv4 /*address*/, std::optional<std::uint32_t> /*tag*/) { return true; }

  /// See MediaClock.
  virtual ShowTime heard_until() const { return ShowTime::never(); }

  /// Whether a packet that both legs have gone past may still come, as a trunk's repair does.
  virtual bool gets_repairs() const { return false; }

  /// See platform::Converters.
  virtual std::optional<Outage> take_outage(SampleTime /*now*/) { return std::nullopt; }

  virtual void route_started(const Route& route, SampleTime from) = 0;
  virtual void route_stopped(OutputId output, SampleTime from) = 0;

  /// A late output moves to its place: the sample that would have been stamped `from` is stamped `to`.
  virtual void route_renumbered(const Route&, SampleTime /*from*/, SampleTime /*to*/) {}

  /// Two copies of one packet of `stream` have had different content, so one of them was forged.
  virtual void copies_differ(const Stream&) {}

  /// A sender has claimed a latency. Receiver::hear_senders() is to be called now, or soon on control's own thread.
  virtual void latency_claimed() = 0;

  // See platform::Reporter.
  virtual void latency_changed(Duration /*latency*/, SampleTime /*from*/, bool /*by_sender*/) {}
  virtual void gap_noticed(const Stream&, const Gap&) {}
  virtual void gap(const Stream& stream, const Gap& gap) = 0;
  virtual void route_stats(const Stream& stream, const RouteStats& stats) = 0;
};

}  // namespace corvane::media
