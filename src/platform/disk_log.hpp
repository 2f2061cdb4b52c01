// How a device's disk is laid out: a log of checksummed transactions, so that a torn write loses only itself.
#pragma once

#include <cstddef>
#include <vector>

#include "base/bytes.hpp"
#include "base/key_value.hpp"
#include "base/result.hpp"

namespace corvane::platform {

/// The bytes to append.
Blob log_record(const Transaction& transaction);

struct Replayed {
  Contents contents;
  std::vector<std::size_t> ends{0};  ///< zero, then where each sound record ends. Cut at any, it is an older log
};

/// An error if another build wrote it, in a form that replay_log() would take for damage.
Result<> check_log_format(Bytes log);

/// Reads up to the first record that is torn or damaged.
Replayed replay_log(Bytes log);

/// A log holds no more than twice what it says, and some `slack`.
constexpr bool wants_compacting(std::size_t size, std::size_t size_when_last_compacted,
                                std::size_t slack = 1024 * 1024) {
  return size > slack + 2 * size_when_last_compacted;
}

/// One record that says all that `log` does.
Blob compacted(Bytes log);

}  // namespace corvane::platform
