// The one time that all the machines keep. It has no master: each leans gently towards the median of those that it
// hears.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "rig/fleet/note.hpp"
#include "scenario/machines.hpp"

namespace corvane::fleet {

class RigTime {
 public:
  /// One comparison with another machine.
  struct Sample {
    MachineTime at;
    TrueTime theirs;  ///< at that instant, if the path takes as long each way
    Duration round_trip{};
  };

  struct Difference {
    Duration ahead{};  ///< of this machine
    Duration doubt{};
  };

  explicit RigTime(std::size_t machines) : peers_(machines) { differences_.reserve(machines + 1); }

  void begin(MachineTime now, TrueTime reading);

  /// Takes up the time of another, once enough has been heard of it. False until then.
  bool adopt(show::MachineId from, MachineTime now);

  bool has_begun() const { return course_.has_value(); }

  /// Zero until it has begun.
  TrueTime at(MachineTime now) const;

  void hear(show::MachineId from, const Sample& sample);

  /// Changes only the rate, and that by little. To be called several times a second.
  void steer(MachineTime now);

  /// By the quickest recent round trip. Nothing while the machine is silent, or the path to it is choked.
  std::optional<Difference> difference(show::MachineId from, MachineTime now) const;

 private:
  struct Course {
    MachineTime since;
    TrueTime reading;
    double rate = 0;
  };
  struct Comparison {
    Sample sample;
    std::optional<Duration> ahead;  ///< once this machine has a time to compare
  };
  struct Peer {
    std::array<Comparison, 32> latest;
    std::size_t heard = 0;
    Duration quickest = 1h;
  };

  const Comparison* best(const Peer& peer, MachineTime now) const;

  std::optional<Course> course_;
  double learnt_rate_ = 0;
  std::vector<Peer> peers_;
  std::vector<Duration> differences_;
};

}  // namespace corvane::fleet
