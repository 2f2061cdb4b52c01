// What a device's media engine is given, and the thread that a world may give it to run on.
#pragma once

#include <span>
#include <vector>

#include "base/forecast.hpp"
#include "platform/converters.hpp"
#include "platform/reporter.hpp"
#include "platform/wake_grid.hpp"
#include "wire/datagram.hpp"

namespace corvane::platform {

/// An older packet can no longer be played, and is only counted.
inline std::size_t packets_to_hold(double packets_per_second, Duration latency) {
  return static_cast<std::size_t>(packets_per_second * seconds(latency + 20ms));
}

/// Only the engine calls these, and each is safe in real time.
class MediaPlatform {
 public:
  virtual ~MediaPlatform() = default;

  virtual Converters& converters() = 0;
  virtual Reporter& reporter() = 0;

  /// The datagram may wait until flush(), which must come before the turn's run() ends.
  virtual void send(Leg leg, const wire::Datagram& datagram) = 0;
  /// The same, for a stream so fast that its packets go several at a time.
  virtual void send_in_burst(Leg leg, const wire::Datagram& datagram) { send(leg, datagram); }
  virtual void flush() {}

  /// The engine has news that cannot wait for control's next turn.
  virtual void wake_control() = 0;
};

/// A lane leaves the packets that arrive after `from` unread, for `patience` at most. See media::ChangeHold.
struct Hold {
  LocalTime from = LocalTime::never();
  Duration patience{};
  bool is_brief = false;  ///< some packets cannot wait, so it holds only just after a stall of the lane itself
};

/// A turn is begin_turn(), any number of on_datagram() calls, and then run().
class MediaTask {
 public:
  virtual ~MediaTask() = default;

  virtual void begin_turn(LocalTime now) = 0;
  virtual void on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) = 0;

  /// The payloads of the datagrams that come next, in order, so that it may work on several at once. They and the list
  /// must stay as they are until the next call, which is an empty one at the latest when the last has been given.
  virtual void foresee(std::span<const Bytes> /*payloads*/) {}

  /// Says when it next needs a turn.
  virtual LocalTime run() = 0;

  /// Before each turn.
  virtual Hold hold() { return {}; }

  /// Until the next call, packets that arrived after `time` may be waiting unread. Never, once the lane has caught up.
  virtual void read_until(LocalTime /*time*/) {}

  /// After begin_turn(): the lane has read nothing since `from`.
  virtual void note_stall(LocalTime /*from*/) {}

  /// The turn after this one comes within `rest` in any case, so what can be done early need not ask for its own.
  virtual void expect_rest(Duration /*rest*/) {}

  /// Until the next call, packets that are to be sent may wait for the grid's next instant.
  virtual void send_on(const WakeGrid& /*grid*/) {}

  /// After a turn, for the next.
  virtual void forecast(Forecast& /*forecast*/) {}

  /// The shortest time from a packet's arrival until it fires, of those that it has played since the last call.
  virtual Duration take_least_margin() { return Duration::max(); }
};

/// The datagrams of streams go to its task, and no longer to the Host. Only control calls these.
class MediaThread : public MediaPlatform {
 public:
  virtual void start(MediaTask& task) = 0;

  /// Returns when the task has had its last turn. Control may then call the task itself.
  virtual void stop() = 0;

  /// The thread of a second lane, if there is one. It is stopped and woken with this one.
  virtual MediaThread* standby() = 0;

  /// For the log: how many times the standby has done this thread's work.
  virtual void note_takeovers(std::uint64_t total) = 0;

  /// Gives the task a turn soon. Never waits.
  virtual void wake() = 0;
  /// The same, but a standby sleeps on.
  virtual void hurry() = 0;

  /// So many packets, coming and going, may have to wait on each leg while the task is held up.
  virtual void make_room_for(std::size_t packets) = 0;

  /// Of any receiver in the show.
  virtual void set_shortest_latency(Duration /*latency*/) {}

  struct SourcePort {
    std::uint16_t wanted = 0;
    std::uint16_t fallback = 0;  ///< should another program have the wanted one
  };

  /// The UDP ports that the task will send from.
  virtual void set_source_ports(std::vector<SourcePort> ports) = 0;

  /// What is sent to the device's own addresses on these UDP ports goes to the task.
  virtual void set_unicast_ports(const std::vector<std::uint16_t>& /*ports*/) {}

  /// Whether another program has one of those. It is tried again each second.
  virtual bool is_port_in_use(Leg /*leg*/, std::uint16_t /*port*/) const { return false; }
};

}  // namespace corvane::platform
