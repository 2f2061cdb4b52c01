// Senders report where their files are. The leader passes the best report on to any sender that differs.
#pragma once

#include "control/show/box_directory.hpp"
#include "media/file_place.hpp"

namespace corvane::control {

media::FilePlace place_of(const proto::FilePlace& place);

/// The place in terms of the leader's own `time` of the report. The two may hear of a jump some seconds apart.
media::FilePlace place_by(const proto::FileReport& report, std::optional<ShowTime> time);

void fill_in(proto::FileReport& message, const media::FileReport& report);

/// Of the senders in reach that follow `command`, the one that has seen most of show time since. Null if none does.
const Box* best_placed(const BoxDirectory& boxes, media::SampleTime command, LocalTime now);

/// For a box that has just reported. Nothing unless it should move its files.
std::optional<proto::ShowDirective> correct_files(const BoxDirectory& boxes, const Box& box);

}  // namespace corvane::control
