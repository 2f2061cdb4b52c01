// What a node says about itself. Every call is safe in real time.
#pragma once

#include <cstdint>
#include <string_view>

#include "control/telemetry.hpp"
#include "media/route.hpp"
#include "platform/panel.hpp"
#include "timing/port_fault.hpp"
#include "timing/status.hpp"

namespace corvane::platform {

/// Why a node threw a frame away.
enum class Discard : std::uint8_t {
  malformed,  ///< it does not parse, or fails a checksum
  unwanted,   ///< sound, but nobody here or beyond has asked for it
};

class Reporter {
 public:
  virtual ~Reporter() = default;

  /// On every change but a small one of the bound, at least once a second, and first thing after a pause.
  virtual void clock_status(const timing::ClockStatus& status) = 0;

  /// When a host's port begins to give no time, for each new cause, and when that ends.
  virtual void port_fault(PortId /*port*/, const timing::PortFault& /*fault*/, std::uint8_t /*own_domain*/) {}

  /// `route` plays the samples stamped `from` and later. Said again, with an earlier stamp, if older ones come in time.
  virtual void route_started(const media::Route& route, media::SampleTime from) = 0;

  /// What its route table calls a stream. Said for each new table, before any of that table's routes starts.
  virtual void stream_named(const media::Stream&, std::string_view /*name*/) {}

  /// The route on `output` plays nothing stamped `from` or later.
  virtual void route_stopped(media::OutputId output, media::SampleTime from) = 0;

  /// The route's samples go on unbroken, and the one that would have been stamped `from` is stamped `to`.
  virtual void route_renumbered(const media::Route&, media::SampleTime /*from*/, media::SampleTime /*to*/) {}

  /// At power-up, and on every change. Routes that start from now on have this latency, and the others stop at `from`.
  /// `by_sender` says that a sender's packets have overruled the device's own settings.
  virtual void latency_changed(Duration /*latency*/, media::SampleTime /*from*/, bool /*by_sender*/) {}

  /// When it first plays a table, and on every change. Never, in a show without a controller.
  virtual void table_status(const control::TableStatus& status) = 0;

  /// At every step of the receiver's table, before any output acts on it.
  virtual void table_changed(const control::TableChange& /*change*/) {}

  /// At power-up and on every change. `version` is a digest, or zero for a file. `node` is zero if it has no place.
  virtual void show_running(std::uint64_t /*version*/, Uid /*node*/, std::string_view /*box*/) {}

  /// A running box has left its place in the show, and then all is zero, or has taken one after that.
  virtual void place_changed(Uid /*node*/, timing::ClockIdentity /*clock*/) {}

  /// Just before the clock carries out an operator's order.
  virtual void obeyed(Button /*button*/) {}

  /// Just after its deadline, in case the power goes. gap() follows for the same packets once it is known whether they
  /// are late or lost. The notices for an output lapse when its route is stopped or renumbered.
  virtual void gap_noticed(const media::Stream& /*stream*/, const media::Gap& /*gap*/) {}

  virtual void gap(const media::Stream& stream, const media::Gap& gap) = 0;

  /// Once a second for each route.
  virtual void route_stats(const media::Stream& stream, const media::RouteStats& stats) = 0;

  virtual void discarded(PortId port, Discard why) = 0;
};

}  // namespace corvane::platform
