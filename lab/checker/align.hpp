// Judges `align`: samples with one stamp fire within 20.8 µs on all unmarked outputs, and within a settled island.
#pragma once

#include <map>
#include <vector>

#include "checker/moments.hpp"
#include "checker/spread.hpp"

namespace corvane::checker {

/// A set delay is a count of show time's samples, so two outputs are out of line by the distance between their sample
/// clocks as they fire, plus any samples by which a block was misplaced.
class AlignJudge {
 public:
  explicit AlignJudge(CheckContext& context) : context_(context), devices_(context.node_count()) {}

  /// `slip` is how many samples after its proper place the block was put.
  void hear(NodeId node, std::size_t life, const evidence::Played& played, std::int64_t slip);
  void judge(const Moment& moment);

 private:
  /// When any of a device's outputs fired, by its own clock, for each life and slip. A later life may count the same
  /// samples again, by an earlier time.
  using Firing = std::map<std::pair<std::size_t, std::int64_t>, Spans>;

  struct Device {
    Firing unmarked;
    Firing all;
  };

  std::optional<Spread::Widest> measure_unmarked(const Moment& moment);
  std::vector<std::vector<NodeId>> settled_islands(const Moment& moment) const;
  void add(NodeId node, Firing& firing, const Moment& moment);
  std::optional<Spread::Widest> measure();

  CheckContext& context_;
  std::vector<Device> devices_;
  Spread spread_;
  Onset apart_;
};

}  // namespace corvane::checker
