// The swarm's options, each of which adds a kind of trouble to a night, and the drawing of them from a seed.
#pragma once

#include <algorithm>
#include <array>

#include "swarm/trial.hpp"

namespace corvane::swarm {

/// Tests and documents name mixed nights from here on.
inline constexpr std::uint64_t kFirstListedSeed = 500'000'000;

/// Tests name mixed nights both below and above kFirstListedSeed, so no lower seed than this draws the later options.
inline constexpr std::uint64_t kFirstSeedWithSettings = 2'000'000'000;

struct Option {
  std::string_view flag;
  bool Draws::*is_on;
  double share;  ///< of the mixed nights that have what the option needs
  std::string_view needs;
  std::string_view help;
  std::uint64_t added_at_seed =
      0;  ///< no seed from kFirstListedSeed until this draws it, so that those keep their nights
};

/// An option stands after the one that it needs. A new one goes last, so that mixed seeds keep their other options.
inline constexpr auto kOptions = std::to_array<Option>({
    {"--all-devices-vote", &Draws::all_devices_vote, 0, "", "Draw no plant with few voters, and none partly off"},
    {"--edits", &Draws::edits, 0.75, "", "Also applies, spares, and boots with other files and disks"},
    {"--stores", &Draws::stores, 0.5, "--edits", "Controllers too boot with any file, on any store"},
    {"--names", &Draws::names, 0.5, "--edits", "Files lose their `was` lines, and reuse names"},
    {"--splits", &Draws::splits, 0.5, "--stores", "An apply reaches some nodes, and the next store hears the others"},
    {"--copies", &Draws::copies, 0.5, "", "Late copies of requests, and armed swaps, delays and removals"},
    {"--forks", &Draws::forks, 0.4, "--stores", "Parts are founded apart; the crew keeps a side, or resets"},
    {"--two-stores", &Draws::two_stores, 0, "", "A second controller has a store of its own"},
    {"--ranges", &Draws::ranges, 0.5, "", "The crew also swaps, delays and removes parts of routes"},
    {"--backups", &Draws::backups, 0.5, "", "Also routes with a backup source, whose desks fail"},
    {"--latency", &Draws::latency, 0.3, "--edits", "Files have other latencies"},
    {"--own-latencies", &Draws::own_latencies, 0.3, "", "Devices have latencies of their own, which --edits change"},
    {"--keys", &Draws::keys, 0.3, "", "Also changes of keys"},
    {"--armed", &Draws::armed, 0.5, "", "The crew also arms changes for a given time, and withdraws some"},
    {"--unseen-delays", &Draws::unseen_delays, 0.15, "", "Also delays that neither end of a link saw come"},
    {"--asymmetry", &Draws::asymmetry, 0.15, "", "Also delays one way that are there from power-up"},
    {"--venues", &Draws::venues, 0.2, "--edits", "Files name other venues"},
    {"--voters", &Draws::voters, 0.15, "", "Also declarations that some clocks miss, and files with other voters"},
    {"--sick-leaders", &Draws::sick_leaders, 0.15, "", "Also grandmasters whose stamps or cables go bad"},
    {"--stock", &Draws::stock_election, 0.1, "", "The clocks hold a stock election"},
    {"--outputs", &Draws::outputs, 0.5, "", "The crew also mutes, trims, inverts and locks outputs, and sounds tones"},
    {"--restores", &Draws::restores, 0.5, "", "The crew also labels, backs up and restores"},
    {"--feeds", &Draws::feeds, 0.2, "", "A device also takes in a feed from another clock", 771'000'000},
    {"--mutes-ahead", &Draws::mutes_ahead, 0.6, "--outputs", "Mutes pass the controller's long work", 780'000'000},
    {"--wide", &Draws::wide, 0.15, "", "A receiver has up to 256 outputs", kFirstSeedWithSettings},
    {"--many-scenes", &Draws::many_scenes, 0.2, "", "The crew has dozens of scenes", kFirstSeedWithSettings},
    {"--wavs", &Draws::wavs, 0.2, "", "A stream loops a WAV file", kFirstSeedWithSettings},
    {"--card-inputs", &Draws::card_inputs, 0.2, "", "Streams name their card's inputs", kFirstSeedWithSettings},
    {"--second-sender", &Draws::second_sender, 0.5, "--feeds", "Another guest sends to the feed's groups",
     kFirstSeedWithSettings},
});

/// `draws`, and the further options that the seed draws. The night is the one that the seed has with those flags.
inline Draws mixed(Draws draws, std::uint64_t seed) {
  Random dice = Random(seed).fork(500);
  if (dice.chance(0.15)) draws.temper = Temper::harsh;
  for (const Option& option : kOptions) {
    const bool is_unlisted = seed < kFirstListedSeed && option.added_at_seed < kFirstSeedWithSettings;
    const bool is_drawn = dice.chance(option.share) && (is_unlisted || seed >= option.added_at_seed);
    if (option.needs.empty() || draws.*std::ranges::find(kOptions, option.needs, &Option::flag)->is_on)
      draws.*option.is_on |= is_drawn;
  }
  return draws;
}

/// As on the command line, each after a space.
inline std::string flags_of(const Draws& draws) {
  std::string flags = draws.temper == Temper::harsh ? " --harsh" : "";
  for (const Option& option : kOptions) {
    if (draws.*option.is_on) flags += fmt::format(" {}", option.flag);
  }
  if (draws.meeting) flags += draws.meeting == Meeting::after_a_blackout ? " --meet blackout" : " --meet hour";
  return flags;
}

}  // namespace corvane::swarm
