// A second act for some nights, after the first has healed: the plant comes to hold two times, and they meet.
#pragma once

#include <optional>

#include "swarm/schedule.hpp"

namespace corvane::swarm {

enum class Meeting { after_a_blackout, after_an_hour_apart };

/// One night in eight has a blackout with survivors, and one in 500 a split of an hour.
std::optional<Meeting> draw_meeting(Dice dice);

/// For the end of a show file: sound that goes the other way, a delayed output, and pictures.
std::string more_to_align(Dice dice);

/// Goes on from the end of `night`, which is left as it was.
Schedule with_meeting(const show::Show& show, const Schedule& night, Meeting meeting, Dice dice);

}  // namespace corvane::swarm
