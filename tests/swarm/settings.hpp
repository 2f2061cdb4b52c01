// Sizes and sources that the usual plant of the swarm lacks. Each function gives text for the show or the scenario.
#pragma once

#include <filesystem>

#include "swarm/dice.hpp"

namespace corvane::swarm {

/// A receiver with up to 256 outputs, and a stream of up to 32 channels.
std::string more_outputs(Dice dice);
std::string random_wide_edits(Duration until, Dice dice);

/// Dozens of scenes are saved, recalled and deleted.
std::string random_scenes(Duration until, Dice dice);

/// A stream loops a file of noise, which this writes in `folder`.
std::string more_from_a_file(const std::filesystem::path& folder, Dice dice);

/// Two streams of one desk name its card's inputs, out of order.
std::string more_from_a_card(Dice dice);

}  // namespace corvane::swarm
