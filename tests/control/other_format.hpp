// A sound record, as a build with another stored format would have labelled it.
#pragma once

#include "control/stored.hpp"

namespace corvane::test {

inline Blob in_format(std::uint8_t format, Blob stored) {
  stored.front() = format;
  const std::size_t body = stored.size() - sizeof(std::uint64_t);
  store_be(&stored[body], control::digest_of(Bytes(stored).first(body)));
  return stored;
}

}  // namespace corvane::test
