// One leg of a node as a media lane has it.
#pragma once

#include <poll.h>

#include <optional>
#include <span>
#include <vector>

#include "base/forecast.hpp"
#include "base/relaxed.hpp"
#include "evidence/records.hpp"
#include "wire/datagram.hpp"

namespace corvane::native {

/// The media in one turn's batches.
struct Haul {
  std::size_t packets = 0;
  bool full = false;  ///< so more may be waiting

  Haul& operator+=(const Haul& more) {
    packets += more.packets;
    full |= more.full;
    return *this;
  }
};

/// Only its lane calls it, but for add_counters_to(). Every method is safe in real time.
class MediaLeg {
 public:
  /// For a lane that is behind.
  struct Limit {
    TrueTime until = TrueTime::never();  ///< what arrived later is left
    bool is_strict = false;              ///< a socket cannot stop there, and is then left altogether
  };

  /// Takes what a leg has collected.
  class Taker {
   public:
    virtual ~Taker() = default;

    /// Comes after the batch is read, so that no stamp lies in the turn's future. Returns the turn's time, or
    /// the limit if that is earlier.
    virtual TrueTime begin_batch() = 0;
    virtual Limit limit() const { return {}; }

    /// `at` is never() when the stamp is missing.
    virtual void arrived(Leg leg, const wire::Datagram& datagram, TrueTime at) = 0;

    /// See platform::MediaTask, and ArrivalBatch.
    virtual void foresee(std::span<const Bytes> /*payloads*/) {}
  };

  /// About a tenth of a millisecond's work, so that a flood on one leg cannot keep the lane from the other.
  static constexpr std::size_t kRingBatch = 512;

  virtual ~MediaLeg() = default;

  /// Takes up what control has published. Not between watch() and collect(), nor between send() and flush().
  virtual void update(TrueTime now) = 0;

  /// For a lane that is to be woken by the next packet: adds the descriptors to poll, and returns when a packet that
  /// is already on its way arrives.
  virtual TrueTime watch(std::vector<pollfd>& watched) = 0;

  /// Reads one batch at most from each of its sources. `polled` may hold other descriptors than this leg's, or none.
  virtual Haul collect(std::span<const pollfd> polled, Taker& taker) = 0;

  /// The same for a standby lane, which never calls watch(). It may leave out what the first lane has finished with.
  virtual Haul collect_as_standby(Taker& taker) = 0;

  /// For either lane, from every source, and leaving nothing out.
  virtual Haul collect_all(Taker& taker) = 0;

  /// After a batch: when the oldest packet arrived that is still waiting, or never(). Zero if the leg cannot tell.
  virtual TrueTime oldest_unread() = 0;

  /// Whether unread packets take more than that part of any of its rings or sockets.
  virtual bool is_fuller_than(double part) = 0;

  /// For a standby lane: when the oldest packet arrived that the first lane has yet to finish with, or never().
  /// Empty if the leg cannot tell, and so must be collected from in any case.
  virtual std::optional<TrueTime> oldest_left_by_first_lane() { return std::nullopt; }

  /// For the first lane: from `at` on, the switch is to wake a standby that has called watch_alarm(). An alarm is only
  /// ever moved, and never cancelled, so the lane may stall at any point.
  virtual void set_alarm(TrueTime /*at*/) {}

  /// For a standby lane: when the switch will wake it. Never, if the leg carries nothing.
  virtual TrueTime alarm() const { return {}; }

  /// For a standby lane that is about to sleep until then: adds the descriptor to poll.
  virtual void watch_alarm(std::vector<pollfd>& /*watched*/) {}
  virtual void end_alarm_watch(std::span<const pollfd> /*polled*/) {}

  /// See platform::MediaPlatform.
  virtual void send(const wire::Datagram& datagram, bool is_of_a_burst) = 0;
  virtual void flush() = 0;

  /// After each turn of the first lane, for the next.
  virtual void forecast(Forecast& /*forecast*/) {}

  void count_discard(bool is_malformed) { (is_malformed ? counts_.malformed : counts_.unwanted).add(1); }

  /// For control.
  void add_counters_to(evidence::PortCounters& counters) const {
    counters.frames_in += counts_.frames_in.get();
    counters.frames_out += counts_.frames_out.get();
    counters.bytes_out += counts_.bytes_out.get();
    counters.overflowed += counts_.overflowed.get();
    counters.no_carrier += counts_.no_carrier.get();
    counters.malformed += counts_.malformed.get();
    counters.unwanted += counts_.unwanted.get();
  }

 protected:
  struct Counts {
    Relaxed<std::uint64_t> frames_in;
    Relaxed<std::uint64_t> frames_out;
    Relaxed<std::uint64_t> bytes_out;
    Relaxed<std::uint64_t> overflowed;
    Relaxed<std::uint64_t> no_carrier;
    Relaxed<std::uint64_t> malformed;
    Relaxed<std::uint64_t> unwanted;
  };

  Counts& counts() { return counts_; }

 private:
  Counts counts_;
};

}  // namespace corvane::native
