// The keys that one node holds, and how a box's keys are derived from the show's.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"
#include "base/key_value.hpp"

namespace corvane::control {

using Key = std::array<std::uint8_t, 32>;

/// Counts key changes from 1. Generation 0 is the public key of a plant that was given none.
using Generation = std::uint32_t;

/// Says in a datagram whose key signed it: a digest of the name on a box, or kControllers.
using Holder = std::uint32_t;
inline constexpr Holder kControllers = 0;
Holder holder_of(std::string_view box);

struct KeyGeneration {
  Generation number = 0;
  Key secret{};          ///< the show key, or the key that one box shares with the controllers
  Key plant{};           ///< the same in every node. It signs PTP, and what controllers send to all
  bool retired = false;  ///< a box that has only this generation may fetch the newest, and do nothing else

  static KeyGeneration of_show(Generation number, const Key& secret);
  bool operator==(const KeyGeneration&) const = default;
};

struct Keyring {
  /// A box signs PTP with each of its generations, and the longest PTP message has room for no more.
  static constexpr std::size_t kMostInABox = 3;

  std::string box;                         ///< the name that the keys were made for. Empty if they are the show's
  std::vector<KeyGeneration> generations;  ///< oldest first, and never empty

  /// Tells this plant's streams from those of another show of the same name. It is no secret, and outlives every
  /// generation. Zero in a key file that has no such line.
  std::uint32_t plant_id = 0;

  /// The show keys of a plant that was given none. Anyone can derive them.
  static Keyring none();

  bool is_secret() const { return newest().number > 0; }
  const KeyGeneration& oldest() const { return generations.front(); }
  const KeyGeneration& newest() const { return generations.back(); }
  const KeyGeneration* find(Generation number) const;

  /// The key between `holder` and the controllers. Empty if this ring neither has it nor can derive it.
  std::optional<Key> key_of(Holder holder, Generation number) const;

  /// What a box of that name is given: the generations that are not retired. Only for the show's keys.
  Keyring for_box(std::string_view name) const;

  bool operator==(const Keyring&) const = default;
};

/// Keyed BLAKE2b.
Key derive_key(const Key& key, std::string_view purpose);

/// Names a key or a secret, and does not give it away.
std::uint64_t mark_of(const Key& key, std::string_view purpose);
std::uint64_t lock_of(std::uint64_t secret);

/// Authenticated encryption. The nonce is a keyed digest of the content, so the same content gives the same bytes.
Blob encrypt(Bytes content, const Key& key);
std::optional<Blob> decrypt(Bytes encrypted, const Key& key);

/// The generations before this one are retired.
struct Retirement {
  Generation before = 0;
  std::uint64_t mark = 0;  ///< of that generation's key, since another key file has the same numbers
  std::uint32_t show = 0;  ///< another show with the same keys has other nodes to wait for

  bool operator==(const Retirement&) const = default;
};

/// A node's keys while it runs. This class keeps them in memory; a world that has files overrides it.
class KeyStore {
 public:
  explicit KeyStore(Keyring ring = Keyring::none()) : ring_(std::move(ring)) {}
  virtual ~KeyStore() = default;

  const Keyring& ring() const { return ring_; }

  /// Changes whenever ring() does.
  std::uint32_t revision() const { return revision_; }

  /// A controller has said that the generations before this one are retired. A box saves that with its keys.
  Generation retired_before() const { return retired_before_; }
  void note_retired_before(Generation oldest) {
    if (oldest <= retired_before_) return;
    retired_before_ = oldest;
    ++revision_;
  }

  /// Takes effect at once, and never waits for a disk.
  virtual void replace(Keyring ring) {
    ring_ = std::move(ring);
    ++revision_;
  }

  /// Whether the node would have ring() after a power cut. Call it now and then: it also retries a failed write.
  virtual bool is_saved() { return true; }

  /// Reads a controller's key file again. Returns what is wrong with the file, for people, or an empty string.
  /// `used` is the latest generation of ring() with which a box has been heard since the last call.
  virtual std::string reload(Generation /*used*/) { return {}; }

  /// What a controller keeps with its keys, so that it outlives the store.
  virtual std::vector<Retirement> retirements() const { return {}; }
  virtual void keep(Retirement /*retirement*/) {}

 private:
  Keyring ring_;
  Generation retired_before_ = 0;
  std::uint32_t revision_ = 1;
};

}  // namespace corvane::control
