// Counts what the receivers' streams put on every link, so that a route that would overload one can be refused.
#pragma once

#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "base/result.hpp"
#include "control/plant.hpp"

namespace corvane::control {

using Streams = std::set<StreamKey>;

/// A stream crosses a link once, however many want it there. Devices and streams that the plant lacks count for
/// nothing.
class Admission {
 public:
  explicit Admission(const Plant& plant) : plant_(plant) { reset(); }

  /// Forgets every claim, for a plant that has changed.
  void reset();

  /// All that `device` takes or is about to, old and new alike: during a switch it has both.
  void claim(Uid device, const Streams& streams);

  /// Whether there is room for these devices to take these streams too. If not, it names the fullest link, or one whose
  /// buffer would overflow.
  Result<> admit(const std::map<Uid, Streams>& more) const;

  /// Whether there is room for them even if the `unheard` devices take more than they claim: two of the show's streams
  /// for each output, the one that plays and one that is armed. If not, it names a link and a device.
  Result<> admit_beside(const std::vector<Uid>& unheard, const std::map<Uid, Streams>& more) const;

  /// Whether every link has room for what is claimed. If not, it names the fullest.
  Result<> check() const;

 private:
  /// A link in one direction: twice its id, plus one for up.
  using Lane = std::uint32_t;
  using StreamIds = std::set<StreamId>;
  using Wanted = std::map<std::size_t, StreamIds>;  ///< by position in Plant::devices

  Wanted positions_of(const std::map<Uid, Streams>& streams) const;
  void claim_at(std::size_t device, const StreamIds& streams);
  static std::uint64_t crossing(Lane lane, StreamId stream) { return std::uint64_t{lane} << 32 | stream; }
  std::vector<Lane> path(StreamId stream, std::size_t receiver) const;
  std::map<Lane, double> loads_with(const Wanted& more) const;
  double most_on(Lane lane, std::size_t sounds, std::size_t pictures) const;
  Result<> check(const std::map<Lane, double>& loads) const;
  LinkId slowest_before(Lane lane, std::size_t sender, std::size_t receiver) const;
  Result<> check_bursts(const Wanted& more) const;
  void count(Lane lane, StreamId stream, int step);

  const Plant& plant_;
  std::unordered_map<Uid, std::size_t> devices_;
  std::unordered_map<StreamKey, StreamId> streams_;
  std::vector<StreamIds> claims_;
  std::vector<double> load_;
  std::unordered_map<std::uint64_t, int> takers_;  ///< by crossing
};

}  // namespace corvane::control
