// The crew's part in a trial: more to patch, edits and scenes all through the storms, and power cuts aimed at them.
#pragma once

#include <string>

#include "swarm/dice.hpp"

namespace corvane::swarm {

/// To follow random_plant()'s text.
std::string more_to_patch(Dice dice, bool needs_a_standby = false);

/// To follow random_schedule()'s text. All of it is over by `until`.
std::string random_crew(Duration from, Duration until, Dice dice);

/// Changes for a given time. Before that time some are withdrawn, some have their scene changed, and some meet a power
/// cut.
std::string random_armed_changes(Duration until, Dice dice);

/// For controllers with stores of their own. The last commands come once all is `healed`.
std::string random_commands_to_lead(Duration healed, Dice dice);

/// Wide routes, and swaps, delays and removals of some of their outputs.
std::string random_ranges(Duration until, Dice dice);

/// Mutes, gains, polarities, locks and tones, some met by a power cut, and recalls that keep the delays.
std::string random_output_settings(Duration until, Dice dice);

/// Labels, backups and restores, some with a power cut in their midst.
std::string random_restores(Duration until, Dice dice);

/// Armed swaps, delays and removals, each with another edit before its time.
std::string random_armed_edits(Duration until, Dice dice);

}  // namespace corvane::swarm
