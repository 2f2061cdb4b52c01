// How much one request may ask for, so that none holds the controller up. docs/design/routes.md states these.
#pragma once

#include <cstddef>

namespace corvane::control {

/// Each is compared with every receiver's name.
inline constexpr std::size_t kMostPatterns = 100;

/// Each is compared with every stream of the show, and with the others. A restore may have more.
inline constexpr std::size_t kMostForeignStreams = 2048;

/// Of the changes that are armed at one receiver. With its scenes, its table must fit in one message.
inline constexpr std::size_t kMostArmedBytes = 8 << 20;

/// A request's edits may act on so many outputs, counting repeats, and on each output of its receivers so many times
/// more.
inline constexpr std::size_t kMostOutputsCovered = 100'000;
inline constexpr std::size_t kMostEditsOfAnOutput = 16;

/// The reason of a large restore that is `unavailable` only because other requests are to come between its parts.
inline constexpr char kBeingRead[] = "the controller is still reading its scenes: send it again";

}  // namespace corvane::control
