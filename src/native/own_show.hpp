// The show that a native node's converters, listener and log are set up from: its file, as far as that is still true.
#pragma once

#include <filesystem>
#include <optional>

#include "assembly/assemble.hpp"
#include "control/show/show_messages.hpp"
#include "evidence/segment.hpp"

namespace corvane::native {

/// What the node will start from: its disk's settings if they outrank its file's. Empty if it has neither.
std::optional<control::NodeSettings> starting_settings(const assembly::Boot& boot,
                                                       const std::optional<std::filesystem::path>& disk);

struct OwnShow {
  show::Show show;
  NodeId node = 0;
  bool has_file = false;
  std::optional<control::NodeSettings> settings{};

  /// True if a controller gave the settings. They must not stop the node from starting, or it could never get better
  /// ones.
  bool is_told() const { return settings && settings->show.version > 0; }
};

/// The file, or else a show of one node, with the node's latency, outputs and streams as `settings` has them.
OwnShow own_show(const assembly::Boot& boot, const std::optional<control::NodeSettings>& settings);

/// For the evidence of a node whose records number nodes and streams as `numbered` does. It lacks what is new at each
/// start.
evidence::SegmentHeader segment_header(const OwnShow& own, const OwnShow& numbered);

}  // namespace corvane::native
