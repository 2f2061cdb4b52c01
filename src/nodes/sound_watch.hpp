// Turns what a device sends and plays into observations, for the report of breaks in the sound. It is control's.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <memory>
#include <span>
#include <vector>

#include "media/receiver.hpp"
#include "nodes/observation_log.hpp"
#include "nodes/sending.hpp"
#include "platform/clock.hpp"
#include "timing/sample_clock.hpp"

namespace corvane::nodes {

class SoundWatch {
 public:
  SoundWatch(ObservationLog& log, const platform::Clock& clock, const timing::SampleClock& samples,
             const media::Receiver& receiver)
      : log_(log), clock_(clock), samples_(samples), receiver_(receiver) {}

  void set_senders(std::span<const Sending> senders);

  /// `routes` are all that play, from the stamp `from` on.
  void note_patch(std::span<const media::Route> routes, media::SampleTime from);
  void note_mute(media::OutputId output, bool is_muted);
  void note_gap(const media::Gap& gap);
  /// The gap of a route for which the device waited at its start. It may never have been patched.
  void note_wait(const media::Route& route, media::Gap gap);

  /// In each of control's turns.
  void run() {
    if (has_time_ != samples_.count().has_value() || has_new_mutes_) look();
  }

  /// Before each run of the log.
  void look();

 private:
  struct Output {
    bool is_routed = false;
    bool is_muted = false;
    StreamId stream = 0;
    std::int32_t delay_samples = 0;
    std::uint16_t channels = 1;  ///< from this output to the end of its route, or of the last that it had
    bool begins_route = false;
    LocalTime patched{};  ///< when it was given its stream, or that stream a new form
  };

  struct Source {
    control::ObservedStream stream;
    media::Cadence cadence;
    LocalTime since;  ///< routes have had this form
  };

  struct Sent {
    std::shared_ptr<const media::Shortfalls> shortfalls;
    std::array<media::Shortfall::Tally, 4> taken{};
  };

  bool learn(const media::Stream& stream, LocalTime at);
  control::Observation of_route(ObservationLog::Kind kind, media::OutputId output, const Source& source) const;
  ObservationLog::Kind kind_of(const media::Gap& gap, LocalTime from, LocalTime until) const;
  void note_resumed();
  void take_shortfalls(std::uint32_t ssrc, Sent& sent);
  template <class Has>
  std::uint64_t mask_of(std::size_t block, const Has& has) const;
  std::size_t blocks() const;

  ObservationLog& log_;
  const platform::Clock& clock_;
  const timing::SampleClock& samples_;
  const media::Receiver& receiver_;

  std::vector<Output> outputs_;
  std::vector<Output> before_patch_;
  std::vector<StreamId> reformed_;  ///< by the last patch
  /// The last two forms of each stream, since a route's last gaps come after the patch that ends it.
  boost::container::flat_map<StreamId, std::array<Source, 2>> sources_;
  boost::container::flat_map<std::uint32_t, Sent> sent_;

  bool has_time_ = false;
  bool has_new_mutes_ = false;
  bool has_resumed_ = false;
  Duration latency_{};
  Duration renumbering_{};
  LocalTime timed_at_;  ///< when it first had show time
  ShowTime looked_at_;  ///< in the sample clock's count
};

}  // namespace corvane::nodes
