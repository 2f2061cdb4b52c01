// All that the receivers' tables hold at one moment, by name, and how two such moments differ.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/controller_api.hpp"
#include "show/diff.hpp"

namespace corvane::patch_files {

struct Snapshot {
  std::map<std::string, std::vector<control::ListedOutput>> outputs;  ///< of each receiver
  std::vector<control::Edit> routes;  ///< additions, each followed by its backup if it has one
  std::vector<control::SaveScene> scenes;
};

Snapshot snapshot_of(const std::vector<control::ListedDevice>& devices, std::vector<control::ListedScene> scenes = {});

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

/// Of routes, outputs' settings and scenes.
std::vector<show::Difference> differences(const Snapshot& before, const Snapshot& after);

/// From the live patch to the routes of `next`, which revise() has made, where an apply would leave the live patch be.
std::vector<show::Difference> differences_left_by_apply(const show::Show& running, const show::Show& next,
                                                        const std::vector<control::ListedDevice>& devices);

}  // namespace corvane::patch_files
