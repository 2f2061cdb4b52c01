// Senders report where their files are. The leader passes the best report on to any sender that differs.
#pragma once

#include "control/show/box_directory.hpp"
#include "media/file_place.hpp"

namespace corvane::control {

media::FilePlace place_of(const proto::FilePlace& place);

/// The place in terms of the leader's own `time` of the report. The two may hear of a jump some seconds apart.
media::FilePlace place_by(const proto::FileReport& report, std::optional<ShowTime> time);

void fill_in(proto::FileReport& message, const media::FileReport& report);

/// Whether a sender was off during a jump that the `other` has on its disk.
bool has_missed_a_jump(const proto::FilePlace& place, const proto::FileReport& other);

/// Whether the `own` sender may yet see a jump that the `other` has had, or the reverse.
bool may_be_of_two_times(const proto::FileReport& own, const proto::FileReport& other, Duration heard_later_by);

/// Of two senders that follow one command. best_placed() never prefers the other.
bool knows_better(const proto::FileReport& one, const proto::FileReport& other);

/// Of the senders in reach that follow `command`, the one that has seen most of show time since. Null if none does.
const Box* best_placed(const BoxDirectory& boxes, media::SampleTime command, LocalTime now);

/// For a box that has just reported. Nothing unless it should move its files.
std::optional<proto::ShowDirective> correct_files(const BoxDirectory& boxes, const Box& box);

}  // namespace corvane::control
