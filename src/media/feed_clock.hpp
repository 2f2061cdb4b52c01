// What a receiver has found wrong with the clock of a foreign stream's sender.
#pragma once

#include "base/ids.hpp"
#include "base/time.hpp"

namespace corvane::media {

struct FeedClock {
  StreamId stream = 0;
  Duration behind{};  ///< from a packet's stamp to its arrival, and negative if it is ahead. Zero if that is usual
  Duration drift{};   ///< by how much it falls further behind in a second
  bool is_unplayable = false;  ///< it is so far off that its packets are dropped

  bool is_sound() const { return behind == 0ns && drift == 0ns; }
};

}  // namespace corvane::media
