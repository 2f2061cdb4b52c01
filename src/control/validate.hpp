// Whether a value that has been decoded is one that a node could have written. decode() asks of every field.
#pragma once

#include "control/messages.hpp"
#include "control/show/show_messages.hpp"

namespace corvane::control {

/// Most types have no values that could do harm.
template <class T>
constexpr bool makes_sense(const T& /*value*/) {
  return true;
}

// These index tables of words.
bool makes_sense(Leg leg);
bool makes_sense(Verb verb);
bool makes_sense(Outcome outcome);
bool makes_sense(Setting setting);
bool makes_sense(media::GapCause cause);
bool makes_sense(timing::LockState state);
bool makes_sense(timing::Reason reason);

// These are added, and turned into one another.
bool makes_sense(Duration span);
bool makes_sense(ShowTime time);
bool makes_sense(media::SampleTime time);
bool makes_sense(const media::Gap& gap);

// These size buffers, and index them.
bool makes_sense(const media::Stream& stream);
bool makes_sense(const media::ForeignFeed& feed);
bool makes_sense(media::FeedState state);
bool makes_sense(const media::Thumbnail& picture);
bool makes_sense(const Feed& feed);
bool makes_sense(const NodeSettings& settings);
bool makes_sense(const SwitchSettings& settings);
bool makes_sense(Refusal refusal);
bool makes_sense(const Keyring& ring);

}  // namespace corvane::control
