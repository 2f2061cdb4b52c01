// The receiving half of a device: the routes that it plays, and how they change without a click.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/timeline.hpp"
#include "media/receiver_actions.hpp"
#include "media/route.hpp"
#include "wire/datagram.hpp"

namespace corvane::media {

class Subscription;

/// prepare() and patch() allocate. Everything else is safe in real time.
class Receiver {
 public:
  Receiver(Duration latency, ReceiverActions& actions);
  ~Receiver();

  /// Joins the streams of `routes` ahead of a patch, and plays nothing. It replaces the last preparation.
  void prepare(std::span<const Route> routes);

  /// Makes `routes` all that plays, from the stamp `from` on. Those that play already are not touched.
  ///
  /// Returns the stamp that it used: `from`, unless that is past or before the last patch's, and then the first whole
  /// millisecond that is possible. A patch cannot be taken back, so hold a distant one until shortly before its time.
  /// A route whose stream was not prepared begins with the first packet to arrive. Before show time, `from` is ignored.
  SampleTime patch(std::span<const Route> routes, SampleTime from = {});

  /// Whether the last patch has taken hold: its stamp has come, and the routes that it removed have left their groups.
  bool patched() const;

  /// Whether a sound packet of `stream` has arrived on `leg` at or after `since`.
  bool arrived_since(StreamId stream, Leg leg, LocalTime since) const;

  /// Tells the time of this turn. Until the first call there is no show time, and nothing plays.
  void set_clock(const Timeline& clock, LocalTime now);

  enum class Verdict : std::uint8_t { taken, malformed, unwanted };
  Verdict on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived);

  /// Reports gaps and statistics, and says when it next needs to.
  ShowTime run();

 private:
  Duration latency_;
  ReceiverActions& actions_;
};

}  // namespace corvane::media
