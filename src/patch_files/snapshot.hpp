// All that the receivers' tables hold at one moment, by name, and how two such moments differ.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "control/controller_api.hpp"
#include "show/diff.hpp"

namespace corvane::patch_files {

struct Snapshot {
  std::map<std::string, std::vector<control::ListedOutput>> outputs;  ///< of each receiver
  std::vector<control::Edit> routes;  ///< additions, each followed by its backup if it has one
  std::vector<control::SaveScene> scenes;
  // No file holds these two.
  std::vector<control::Edit> outgoing{};  ///< routes that play on, in place of pending ones
  std::set<std::string> in_doubt{};       ///< receivers that may hold more than this
};

Snapshot snapshot_of(const std::vector<control::ListedDevice>& devices, std::vector<control::ListedScene> scenes = {});

/// `devices`, with the routes that are known to play on in place of the pending ones. A file holds these.
std::vector<control::ListedDevice> as_playing(std::vector<control::ListedDevice> devices);

/// One channel of a stream, or silence.
struct Channel {
  std::string stream;
  int index = 0;
  StreamId foreign = 0;  ///< tells apart foreign streams of one name

  bool operator==(const Channel&) const = default;
};

struct OutputFeed {
  Channel source;
  Channel backup;
  std::int32_t delay_samples = 0;

  bool operator==(const OutputFeed&) const = default;
};

using OutputName = std::pair<std::string, media::OutputId>;
using OutputFeeds = std::map<OutputName, OutputFeed>;

/// What additions, removals and backups make of `feeds`. Each must give its `channels`.
OutputFeeds feeds_after(const std::vector<control::Edit>& edits, OutputFeeds feeds = {});

/// Of every output, the silent ones too.
OutputFeeds feeds_in(const Snapshot& snapshot);

/// One for each output. An output that a side lacks is silent there.
std::vector<show::Difference> differences(const OutputFeeds& before, const OutputFeeds& after);

/// What `patch` changes of the routes that play, and then of those that are only pending.
std::vector<show::Difference> changes_of_routes(const Snapshot& live,
                                                const std::function<OutputFeeds(const OutputFeeds&)>& patch);

/// Of routes, outputs' settings and scenes.
std::vector<show::Difference> differences(const Snapshot& before, const Snapshot& after);

/// The same in two parts, since a restore that is under way changes mutes.
std::vector<show::Difference> differences_but_mutes(const Snapshot& before, const Snapshot& after);
std::vector<show::Difference> differences_of_mutes(const Snapshot& before, const Snapshot& after);

/// What an apply does to the live patch, beyond the differences between the two files.
struct LiveDifferences {
  std::vector<show::Difference> left;     ///< from the live patch to the file's routes, where the apply leaves it be
  std::vector<show::Difference> delayed;  ///< the outputs that get a delay only because the file now names it
};

/// `next` is from revise().
LiveDifferences live_differences(const show::Show& running, const show::Show& next,
                                 const std::vector<control::ListedDevice>& devices);

}  // namespace corvane::patch_files
