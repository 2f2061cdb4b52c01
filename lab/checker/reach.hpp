// Which nodes timing messages can join, given the faults in force. It knows nothing of what the nodes say.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "checker/even_delays.hpp"
#include "checker/history.hpp"

namespace corvane::checker {

/// The plant in connected parts, each named by one of its nodes. A node that is off or frozen is alone in its part.
using Parts = std::vector<NodeId>;

/// Faults can leave a path in doubt, so promises are held to the view that is certain: at least one grandmaster where
/// anything may pass, at most one where everything does.
class Reach {
 public:
  /// With `faults_only`, a link is sound unless a fault is on it, whatever its switches do to PTP.
  Reach(const show::Show& show, const History& history, bool faults_only = false);

  TrueTime next_change() const { return next_ < changes_.size() ? changes_[next_].at : TrueTime::never(); }

  /// Makes every change that falls at next_change().
  void advance();

  bool has_power(NodeId node) const { return nodes_[node].power > 0; }
  bool is_awake(NodeId node) const { return has_power(node) && nodes_[node].frozen == 0; }

  /// Joined by links that pass something, at least one way.
  const Parts& possible() const { return possible_; }

  /// Joined by links that pass timing both ways alike, with no more than light loss.
  const Parts& usable() const { return usable_; }

  /// Joined by links that pass all timing both ways alike.
  const Parts& sound() const { return sound_; }

  /// The same two, less the links with a delay both ways that the crew has not accepted.
  const Parts& usable_for_a_lock() const { return usable_for_a_lock_; }
  const Parts& sound_for_a_lock() const { return sound_for_a_lock_; }

  /// Whether anything that a running grandmaster sends can come to `node`.
  bool may_hear_grandmaster(NodeId node) const { return hears_[node]; }

  /// Whether neither timing nor audio can come to `node` on either network.
  bool is_cut_off(NodeId node) const;

  /// Whether some link is half failing: losing, delaying or flapping faster than is followed here.
  bool is_fitful() const { return fitful_ > 0; }

  /// Whether the last change fell only on devices and their own links.
  bool only_devices_changed() const { return only_devices_; }

  /// Whether the last change held a fault, or the end of one; and whether it held an operator's order.
  bool was_faulted() const { return faulted_; }
  bool was_ordered() const { return orders_ > 0; }

 private:
  /// Each counts the faults that make it so, for one direction of a link.
  struct Way {
    int lossy = 0;
    int unsound = 0;
    int evenly_delayed = 0;  ///< which is sound, but for a lock
    int accepted_delay = 0;  ///< which is sound, but its coming and going are faults like any other
    int dead = 0;
    int dead_to_audio_too = 0;
  };
  struct NodeState {
    int power = 0;
    int frozen = 0;
  };
  struct Change {
    TrueTime at;
    int* counter;
    int step;
    NodeId node;  ///< or a link's lower end
  };

  void plan(LinkId link, show::Direction direction, const LinkEpisode& episode, const EvenSpans& even);
  void plan(const BadStampsEpisode& episode);
  void plan(int& counter, Span span, NodeId node);
  Parts parts_joined_by(const auto& passes) const;
  void spread_from_grandmasters();

  const show::Show& show_;
  std::vector<NodeState> nodes_;
  std::vector<std::array<Way, 2>> ways_;  ///< by link, then direction
  std::vector<Change> changes_;
  std::size_t next_ = 0;
  Parts possible_;
  Parts usable_;
  Parts sound_;
  Parts usable_for_a_lock_;
  Parts sound_for_a_lock_;
  std::vector<bool> hears_;
  int fitful_ = 0;
  int orders_ = 0;
  bool faulted_ = false;
  bool only_devices_ = false;
};

}  // namespace corvane::checker
