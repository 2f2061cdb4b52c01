// What one end of a route calls a stream, and whether two ends that call it differently mean the same stream.
//
// A file derives a stream's uid from a name and knows no history, so two files can give one uid to different streams.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.hpp"

namespace corvane::media {

/// A Bloom filter of the digests of names. A false positive silences a route, and never plays a wrong one.
struct NameFilter {
  std::uint64_t low = 0;
  std::uint64_t high = 0;

  constexpr void add(Uid name) {
    for (int byte = 0; byte < 4; ++byte, name >>= 8) (name & 64 ? high : low) |= std::uint64_t{1} << (name & 63);
  }
  constexpr bool may_have(Uid name) const {
    NameFilter with = *this;
    with.add(name);
    return with == *this;
  }
  bool operator==(const NameFilter&) const = default;
};

/// A digest of something that one file says about a stream: which streams its sender has, its `wav`, or its routes.
///
/// A file with `mix` and `support` may have added `support`, or may have renamed `mix` and given its name to a new
/// stream. So a file's word for a stream is taken only by an end that knows one of its fingerprints. Each is even.
using Fingerprint = std::uint32_t;

/// Marks a fingerprint of routes. A new stream may have taken those over, so only an end that expects to have heard of
/// any rename goes by it.
inline constexpr Fingerprint kOfRoutes = 2;

struct Naming {
  Uid stream = 0;
  Uid name = 0;         ///< the uid that the present name would give, which is `stream` until it is renamed
  bool reused = false;  ///< the name that gave the stream its uid has since been given to another stream

  /// The names of the sender's other streams. Set only where the uid comes from a file, and not from a controller.
  std::optional<NameFilter> siblings{};
  std::vector<Fingerprint> fingerprints{};  ///< in that file
  /// That file has no `was` for it. Its uid is not its name's only because another stream's `was` has taken that one.
  bool is_displaced = false;

  constexpr bool is_renamed() const { return name != stream; }
  constexpr bool has_was() const { return is_renamed() && !is_displaced; }
  constexpr bool is_from_file() const { return siblings.has_value(); }
  bool operator==(const Naming&) const = default;
};

/// A stream that is not listed has its first name, on a controller's word.
inline Naming naming_of(Uid stream, std::span<const Naming> listed) {
  const auto found = std::ranges::find(listed, stream, &Naming::stream);
  return found == listed.end() ? Naming{stream, stream} : *found;
}

/// Both ends have one uid. True unless one end's file may mean another stream by it.
constexpr bool mean_the_same(const Naming& one, const Naming& other) {
  const auto is_mistaken = [](const Naming& file, const Naming& peer) {
    if (!file.is_from_file()) return false;
    // The controller knows of no rename, so the file is ahead of it and its `was` names this stream.
    if (!peer.is_from_file() && !peer.is_renamed()) return false;
    return file.siblings->may_have(peer.name) || peer.reused;
  };
  return one.name == other.name || (!is_mistaken(one, other) && !is_mistaken(other, one));
}

}  // namespace corvane::media
