// What a modelled feed from another clock carries, and how its resampled sound is told from any other.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "show/show.hpp"

namespace corvane::physics {

/// Each channel has a sine of its own, at -6 dBFS. `first` counts the sender's samples.
void render_tones(std::int64_t first, std::size_t channels, std::size_t sample_bytes, MutableBytes payload);

/// Whether L24 `content` is those sines, at any phase and within 0.15% of their pitch, with no click.
bool are_tones(std::size_t channels, Bytes content);

/// The wall socket at which the simulator sends the feed of `stream`: the show's first. There is none for a feed that
/// no guest could send, since it names one of the plant's addresses as its source, or another than its device's.
std::optional<NodeId> socket_of_feed(const show::Show& show, const show::Stream& stream);

}  // namespace corvane::physics
