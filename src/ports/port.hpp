// A switch's port to anything outside its process: a node, another switch, an interface or a trunk.
#pragma once

#include "base/bytes.hpp"
#include "base/line_list.hpp"
#include "evidence/true_time.hpp"
#include "platform/ports.hpp"
#include "ports/frame_ring.hpp"
#include "timing/status.hpp"
#include "wire/datagram.hpp"

namespace corvane::ports {

/// For one thread, and no call waits. Times are by the machine's raw clock. A turn of the switch is receive() on every
/// port, any number of send()s, and flush() on every port; then a Waiter sleeps.
class Port {
 public:
  class Receiver {
   public:
    virtual ~Receiver() = default;

    /// `frame` is a private copy of 1 to wire::kMaxFrameSize bytes, which lasts only for this call. Its content is not
    /// checked. `at` is its stamp: not after the turn's `now`, and not over kOldestFrame before it.
    virtual void arrived(Bytes frame, TrueTime at) = 0;

    /// A port that puts the next frame here, before it calls arrived(), spares a copy.
    virtual std::span<std::uint8_t, wire::kMaxFrameSize> next_place() { return spare_; }

    /// Only from a port that stamps_departures(), for a frame that was sent with a tag.
    virtual void departed(platform::StampTag tag, TrueTime at) = 0;

   private:
    static inline thread_local wire::FrameBuffer spare_;
  };

  /// Older frames are dropped, and not given a false stamp.
  static constexpr Duration kOldestFrame = 2s;

  virtual ~Port() = default;

  /// What receive() touches of the port's own state, and what sending streams does. Each includes flush().
  virtual void list_lines(LineList& /*to_receive*/, LineList& /*to_send*/) const {}

  /// Some time before receive().
  virtual void prefetch_frames() {}

  /// Hands over what has come by `now`: all timing and control first, up to `most` frames, and then as much media.
  /// True if it left some.
  virtual bool receive(TrueTime now, std::size_t most, Receiver& receiver) = 0;

  /// `at` is when the frame's first bit reaches the far end, by the switch's own queue. A port that stamps_departures()
  /// ignores it. Without carrier the frame is dropped.
  virtual void send(Bytes frame, TrueTime at, platform::StampTag tag) = 0;

  /// The same for several frames with no tags, each a datagram for a group that wire::is_stream().
  virtual void send_streams(std::span<const TimedFrame> frames) {
    for (const TimedFrame& frame : frames) send(frame.bytes, frame.at, platform::kNoStamp);
  }

  /// Media of about `bytes` in all is to be sent in this turn, so the port may ask for the memory that it will need.
  virtual void expect(std::size_t /*bytes*/) {}

  /// After the turn's last send(): lets the far end see its media, if that is cheap and need not wait for flush().
  virtual void publish() {}

  /// Sends off what it has gathered, and runs its timers. Returns when it next needs a turn for those.
  virtual TrueTime flush(TrueTime now) = 0;

  /// The switch is about to sleep for long. From now on a frame must make one of the port's descriptors in the Poller
  /// ready. Returns the time of a frame that is already waiting, or never().
  virtual TrueTime prepare_to_sleep() = 0;

  /// Cheap enough to ask in every turn.
  virtual bool has_carrier() const = 0;

  /// A port that is disabled has no carrier, and shows the far end none if it can. It starts enabled.
  virtual void set_enabled(bool enabled) = 0;

  /// True if receive() may be given a `now` that is past, and then leaves the later frames where they are.
  virtual bool can_be_read_as_of_the_past() const { return false; }

  /// False if the time given to send() is the stamp, exactly.
  virtual bool stamps_departures() const { return false; }
  virtual timing::StampQuality stamp_quality() const { return {}; }

  /// What a port takes from the show.
  struct ShowSettings {
    Duration shortest_latency{};  ///< see platform::WakeGrid
    Duration longest_latency{};   ///< after which a frame is of no use
    wire::Marks marks;

    bool operator==(const ShowSettings&) const = default;
  };

  /// Before the first turn, and after each change.
  virtual void follow(const ShowSettings& /*settings*/) {}

  /// How often frames have been lost in the port itself, in either direction.
  virtual std::uint64_t losses() const = 0;
};

}  // namespace corvane::ports
