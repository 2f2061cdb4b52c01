// How a device's disk is laid out: a log of checksummed transactions, each written twice. A torn write loses only
// itself, and damage to one copy loses nothing.
#pragma once

#include <cstddef>
#include <vector>

#include "base/bytes.hpp"
#include "base/key_value.hpp"
#include "base/result.hpp"

namespace corvane::platform {

/// One copy is enough in a store that replicates what it is given.
enum class Copies : std::uint8_t { one, two };

/// The bytes to append.
Blob log_record(const Transaction& transaction, Copies copies = Copies::two);

struct Replayed {
  Contents contents;
  std::vector<std::size_t> ends{0};  ///< zero, then where each readable record ends. Cut at any, it is an older log
  std::size_t repaired = 0;          ///< records that were read from their one good copy
  std::size_t lost = 0;              ///< damaged stretches that had no good copy, and were skipped
  Result<> format;                   ///< an error if another build wrote the log, which must then be left as it is

  /// For people. Empty if there was no damage.
  std::string damage() const;
};

/// Skips damaged bytes and goes on with the next good record. Whatever follows the last one is a torn write.
Replayed replay_log(Bytes log);

/// A log holds no more than twice what it says, and some `slack`.
constexpr bool wants_compacting(std::size_t size, std::size_t size_when_last_compacted,
                                std::size_t slack = 1024 * 1024) {
  return size > slack + 2 * size_when_last_compacted;
}

/// One record that says all that `log` does.
Blob compacted(Bytes log);

}  // namespace corvane::platform
