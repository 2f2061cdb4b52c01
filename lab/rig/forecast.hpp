// The memory that a node's next turn is sure to touch, all asked for at once as it wakes.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstddef>

#include "base/prefetch.hpp"

namespace corvane::rig {

/// Thirty processes share a core, so each wakes to find nothing of its own in the caches. A turn that came on each page
/// as it needed it would wait for them one after another (journal/cold-turns.md).
class Forecast {
 public:
  /// What there is no room for is left to be found in the usual way.
  void will_read(const void* from, std::size_t bytes = 1) { note(read_, from, bytes); }
  void will_write(const void* from, std::size_t bytes = 1) { note(written_, from, bytes); }

  /// The far-flung parts of the program and of the C library that every turn runs.
  void will_run_code();

  [[gnu::always_inline]] void fetch() const {
    for (const void* line : read_) __builtin_prefetch(line);
    for (const void* line : written_) prefetch_to_write(line);
  }

 private:
  using Lines = boost::container::static_vector<const void*, 160>;

  static void note(Lines& lines, const void* from, std::size_t bytes);

  Lines read_;
  Lines written_;
};

}  // namespace corvane::rig
