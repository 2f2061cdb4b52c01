// Relates a stream's number in one show file to its number in the plant.
#pragma once

#include "base/ids.hpp"

namespace corvane::show {

/// A node that has only a file sends or plays the stream `numbered`, where the file's author meant `meant`.
struct Meaning {
  StreamId numbered = 0;
  StreamId meant = 0;
};

}  // namespace corvane::show
