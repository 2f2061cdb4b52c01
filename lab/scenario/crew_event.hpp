// What the crew can be told to do. Whatever an event leaves unsaid is drawn from the run's seed, to fit the show.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <variant>

#include "control/request.hpp"
#include "show/target.hpp"

namespace corvane::show {

struct EditRoutes {
  std::optional<control::Verb> verb;
  std::optional<std::uint32_t> edits;  ///< so many, on receivers drawn from the target; else one on each
  bool together = false;               ///< all in one request and on one sample; else a request for each
  std::optional<media::OutputId> output;
  std::optional<StreamId> stream;
  std::optional<std::uint16_t> first_channel;
  std::optional<std::uint16_t> channels;
  std::optional<std::int32_t> delay_samples;
};

/// One request for all the targets.
struct SetOutputs {
  std::vector<control::OutputEdit> settings;  ///< without their receivers. If there are none, one is drawn
};

struct SaveScene {
  std::string name;
  std::optional<double> changes;  ///< the show file's patch with this share of its sources swapped; else the live one
};

struct RecallScene {
  std::string name;
  bool keeps_delays = false;
};

struct DeleteScene {
  std::string name;
};

/// Withdraws the latest change that the crew has armed and not withdrawn.
struct Withdraw {};

struct ApplyFile {
  std::filesystem::path file;
  bool remove_routes = false;
  bool switched_off = false;  ///< the crew says so of every receiver that cannot be heard
  bool resets = false;        ///< everything gets a new id
};

/// Ends every fork of the show, and lets go of any routes that this removes.
struct KeepShow {
  std::string side;  ///< a box that runs the side to keep. If empty, the side that most boxes run
};

/// Gives each target's place in the show to the spare that is on its cables.
struct ReplaceWithSpare {
  bool insist = false;  ///< the crew allows every removal, and asks again unless it is acknowledged
};

/// Labels an output of one target, or a channel that it plays.
struct SetLabel {};

struct BackUp {};

/// Of the crew's last backup, if it has one.
struct Restore {};

struct CrewEvent {
  Target target;  ///< receivers, or the devices to be replaced
  std::variant<EditRoutes, SaveScene, RecallScene, ApplyFile, ReplaceWithSpare, DeleteScene, SetLabel, BackUp, Restore,
               Withdraw, KeepShow, SetOutputs>
      job;
  bool emergency = false;
  std::optional<Duration> ahead{};  ///< it is armed, to switch this long after a controller is first asked
};

}  // namespace corvane::show
