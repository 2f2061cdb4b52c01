// Knows how long each output goes on sounding a source that a patch has taken from it.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "control/table/table.hpp"

namespace corvane::control {

/// A route is cut at a stamp. Its tail is what fires after that, through the latency and the route's delay.
class Tails {
 public:
  void note_latency(Duration latency, LocalTime now);
  /// A stream that an apply moves keeps its key, but its old sender is a source that the outputs lose.
  void note_table(const Table& table);
  /// An output may fail over after a cue that reverts it has been patched, and then no patch selects its backup.
  void note_failovers(const Outputs& playing);
  /// `routes` are all that the outputs have been patched to play.
  void note_patch(std::span<const media::Route> routes);
  /// The stamp of every patch so far has come.
  void note_hold(LocalTime now);

  /// True if the output must lose a source to play `wanted`, or a patch that takes one away has yet to take hold.
  bool is_losing_a_source(std::size_t output, const OutputState& wanted) const;
  /// When the sources that the output has lost have played out.
  LocalTime played_out(std::size_t output) const;
  /// When the output would fall silent if its route were cut at `now`.
  LocalTime silent_from(std::size_t output, LocalTime now) const;

 private:
  struct Channel {
    StreamKey stream = 0;
    std::uint32_t number = 0;
    std::uint64_t origin = 0;         ///< its sender, and the salt that changes with its file or its inputs
    bool is_selected_backup = false;  ///< a revert takes its sound away, though the route keeps it
    bool is_moved = false;            ///< the table gives the stream another origin
  };
  /// Of a route's first source, and of its backup.
  using Sources = std::array<Channel, 2>;

  struct Output {
    Sources sources{};
    std::optional<Duration> delay{};      ///< empty if it has no route
    std::optional<Duration> cut_delay{};  ///< the longest of the routes that were cut since the last hold
    bool is_losing_a_source = false;
    LocalTime loaded_until{};  ///< by routes that have been cut, whatever their sources
    LocalTime played_out{};
  };

  static bool loses_any(const Sources& old, const Sources& next);
  LocalTime end_of(const Output& output, std::optional<Duration> delay, LocalTime now) const;

  std::vector<Output> outputs_;
  Duration latency_{};
};

}  // namespace corvane::control
