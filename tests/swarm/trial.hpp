// One seed of the swarm: a random plant has a random night in the simulator, and the checker judges it.
#pragma once

#include <filesystem>

#include "base/result.hpp"
#include "checker/report.hpp"
#include "swarm/meeting.hpp"

namespace corvane::swarm {

struct Draws {
  Temper temper = Temper::usual;

  /// Every device votes and the whole plant starts together, as in the seeds that tests name.
  bool all_devices_vote = false;

  /// For every night. Otherwise the seed says whether two times meet, and they never do in the seeds that tests name.
  std::optional<Meeting> meeting;

  /// The show changes too, on top of all that the seed draws without this.
  bool edits = false;
  bool stores = false;   ///< with `edits`: a controller may boot with any file on any store
  bool names = false;    ///< with `edits`: files lose their `was` lines, and old names go to new streams
  bool latency = false;  ///< with `edits`: files have other latencies
  bool splits = false;   ///< with `stores`: an apply reaches some nodes, and the next store hears only the others
  bool copies = false;   ///< the crew sends late copies of its requests, and arms relative edits
  bool forks = false;    ///< with `stores`: parts of the plant are founded apart, and the crew keeps a side or resets
  bool two_stores = false;   ///< a second controller has a store of its own
  bool ranges = false;       ///< the crew also swaps, delays and removes parts of routes
  bool outputs = false;      ///< the crew also sets outputs' settings, and sounds tones
  bool venues = false;       ///< with `edits`: files name other venues
  bool restores = false;     ///< the crew also labels, backs up and restores
  bool armed = false;        ///< the crew also arms changes for a given time
  bool mutes_ahead = false;  ///< with `outputs`: mutes pass the controller's long work
  bool backups = false;      ///< some routes have a backup source, and their desks fail

  /// Likewise, the plant has keys, and they are changed once or twice.
  bool keys = false;

  /// Delays also come before a link is first measured, or after both its ends have lost their disks.
  bool unseen_delays = false;
  bool asymmetry = false;  ///< delays one way from power-up

  /// Declarations that some clocks miss, and files with other voters. With `edits`, voters are also removed and
  /// replaced.
  bool voters = false;
  bool sick_leaders = false;
  bool stock_election = false;
  bool own_latencies = false;  ///< devices have latencies of their own, which `edits` change
  bool feeds = false;          ///< a device takes in a feed from another clock, and both of its ends fail

  bool wide = false;  ///< one receiver has many outputs
  bool many_scenes = false;
  bool wavs = false;           ///< a stream loops a file
  bool card_inputs = false;    ///< streams name their card's inputs
  bool second_sender = false;  ///< with `feeds`: another guest sends another sound to the feed's groups
};

/// Leaves show.toml, scenario.toml and the evidence in `folder`, which exists and is empty.
Result<checker::Report> run_trial(std::uint64_t seed, Draws draws, const std::filesystem::path& folder);

/// No promise broke, and once healed every device locked to one grandmaster.
/// With few voters a second time may be founded, hours from the first, so some clocks may still be slewing.
bool passed(const checker::Report& report);

struct WrongAnswer {
  std::string_view promise;
  checker::Violation violation;
};

/// Empty if every violation of the night was a reported gap or a missed limit in time. All else, and any echo, is
/// wrong.
std::optional<WrongAnswer> wrong_answer(const checker::Report& report);

}  // namespace corvane::swarm
