// Decides whether routes can play: for `plan`, for start-up, for an apply and for each live edit.
#pragma once

#include <boost/container/flat_set.hpp>
#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "base/result.hpp"
#include "control/plant.hpp"
#include "control/table/streams.hpp"
#include "control/table/trunk_room.hpp"
#include "control/telemetry.hpp"
#include "media/catch_up_limits.hpp"

namespace corvane::control {

/// A stream crosses a link once, however many want it there. Devices and streams that the plant lacks count for
/// nothing.
class Admission {
 public:
  explicit Admission(const Plant& plant) : plant_(plant) { reset(); }

  /// Forgets every claim, for a plant that has changed.
  void reset();

  /// All that `device` takes or is about to, old and new alike: during a switch it has both.
  void claim(Uid device, const Streams& streams);

  /// As the device last reported. reset() does not forget it.
  void set_sound_system(Uid device, SoundSystem delays);

  /// Whether there is room for these devices to take these streams too. If not, it names the fullest link, one whose
  /// buffer would overflow, a machine whose trunks would, or a route that the latency would no longer hold.
  Result<> admit(const std::map<Uid, Streams>& more) const;

  /// Whether the trunks have room for all that is claimed, or carry no more than they do for `before`, which is of
  /// another version of the show on the same machines.
  Result<> check_trunks_against(const Admission& before) const;

  /// Whether there is room for them even if the `unheard` devices take more than they claim: two of the show's streams
  /// for each output, the one that plays and one that is armed, or as many foreign ones as their links carry. If not,
  /// it names a link and a device.
  Result<> admit_beside(const std::vector<Uid>& unheard, const std::map<Uid, Streams>& more) const;

  /// Whether every link has room for what is claimed. If not, it names the fullest, or a route for which its sound
  /// systems leave no time.
  Result<> check() const;

  /// What the claims leave to each sender of at least that rate, when it catches up after a pause.
  std::map<Uid, media::CatchUpLimits> catch_up_limits(double least_bits_per_second = 0) const;

  /// Changes whenever a link's load does.
  std::uint64_t revision() const { return revision_; }

 private:
  friend Result<> admit_file(const Plant& plant);

  /// A link in one direction: twice its id, plus one for up.
  using Lane = std::uint32_t;
  using StreamIds = boost::container::flat_set<StreamId>;
  using Wanted = std::map<std::size_t, StreamIds>;  ///< by position in Plant::devices

  /// What an audio route needs of the latency on its slower network.
  struct Needs {
    Duration network{};
    SoundSystem ends{};
  };
  /// Bounds what any claimed audio route needs of the network. A route has at most one lane of each tier.
  struct Slowest {
    Duration packet{};
    std::vector<Duration> lanes{};  ///< by twice the link's distance from the root, plus one for up
  };
  template <class AudioBytes>
  Needs needs(StreamId stream, std::size_t receiver, const AudioBytes& audio_bytes) const;
  Result<> check_sound_systems(StreamId stream, std::size_t receiver, const Needs& needs) const;
  template <class Visit>
  void walk(StreamId stream, std::size_t receiver, Leg leg, const Visit& visit) const;

  StreamIds ids_of(const Streams& keys) const;
  Wanted positions_of(const std::map<Uid, Streams>& streams) const;
  void claim_at(std::size_t device, const StreamIds& streams);
  static std::uint64_t crossing(Lane lane, StreamId stream) { return std::uint64_t{lane} << 32 | stream; }
  std::vector<Lane> path(StreamId stream, std::size_t receiver) const;
  std::map<Lane, double> loads_with(const Wanted& more) const;
  double most_on(Lane lane, std::size_t sounds, std::size_t pictures) const;
  Result<> check(const std::map<Lane, double>& loads) const;
  LinkId slowest_before(Lane lane, std::size_t sender, std::size_t receiver) const;
  Result<> check_bursts(const Wanted& more) const;
  TrunkRoom& trunks() const;
  Result<> check_trunks(const Wanted& more) const;
  Result<> check_latency(const Wanted& more) const;
  void allow_for(Slowest& slowest, Lane lane, double audio_bytes) const;
  void count(Lane lane, StreamId stream, int step);

  const Plant& plant_;
  std::unordered_map<Uid, std::size_t> devices_;
  std::unordered_map<StreamKey, StreamId> streams_;
  std::vector<StreamIds> claims_;
  std::vector<Streams> claimed_keys_;
  std::vector<std::size_t> tiers_;  ///< each link's distance from the root
  Slowest slowest_;                 ///< it only rises, until reset()
  Duration least_allowed_{};        ///< of any device's latency, without its skew window
  std::vector<double> load_;
  std::vector<double> audio_bytes_;
  std::unordered_map<Uid, SoundSystem> sound_systems_;
  std::unordered_map<std::uint64_t, int> takers_;  ///< by crossing
  std::uint64_t revision_ = 0;
  mutable std::optional<TrunkRoom> trunks_;  ///< made when it is first needed
};

/// With the claims of the show file's routes.
Admission admission_of_file(const Plant& plant);

/// Whether the routes of a show file leave room for longer headers. Reading the file has checked the rest.
Result<> admit_file(const Plant& plant);

}  // namespace corvane::control
