#include "control/keyring.hpp"

#include <sodium.h>
#include <xxhash.h>

#include <algorithm>

#include "base/assert.hpp"

namespace corvane::control {
namespace {

constexpr std::size_t kNonceSize = crypto_secretbox_NONCEBYTES;
constexpr std::size_t kOverhead = kNonceSize + crypto_secretbox_MACBYTES;

Key keyed_digest(const Key& key, Bytes content) {
  [[maybe_unused]] static const bool ready = sodium_init() >= 0;
  Key digest;
  crypto_generichash(digest.data(), digest.size(), content.data(), content.size(), key.data(), key.size());
  return digest;
}

Key key_for_holder(const Key& show_key, Holder holder) {
  std::array<std::uint8_t, 3 + sizeof holder> purpose{'b', 'o', 'x'};
  store_be(&purpose[3], holder);
  return keyed_digest(show_key, purpose);
}

}  // namespace

Holder holder_of(std::string_view box) {
  return std::max(static_cast<Holder>(XXH3_64bits(box.data(), box.size())), kControllers + 1);
}

Key derive_key(const Key& key, std::string_view purpose) {
  return keyed_digest(key, {reinterpret_cast<const std::uint8_t*>(purpose.data()), purpose.size()});
}

std::uint64_t mark_of(const Key& key, std::string_view purpose) {
  return load_be<std::uint64_t>(derive_key(key, purpose).data());
}

std::uint64_t lock_of(std::uint64_t secret) {
  Key key{};
  store_be(key.data(), secret);
  return mark_of(key, "lock");
}

KeyGeneration KeyGeneration::of_show(Generation number, const Key& secret) {
  return {number, secret, derive_key(secret, "plant")};
}

Keyring Keyring::none() { return {"", {KeyGeneration::of_show(0, {})}}; }

const KeyGeneration* Keyring::find(Generation number) const {
  const auto found = std::ranges::find(generations, number, &KeyGeneration::number);
  return found == generations.end() ? nullptr : &*found;
}

std::optional<Key> Keyring::key_of(Holder holder, Generation number) const {
  const KeyGeneration* generation = find(number);
  if (!generation) return std::nullopt;
  if (box.empty()) return key_for_holder(generation->secret, holder);
  return holder == holder_of(box) ? std::optional(generation->secret) : std::nullopt;
}

Keyring Keyring::for_box(std::string_view name) const {
  CORVANE_ASSERT(box.empty() && !name.empty());
  Keyring ring{.box = std::string(name), .plant_id = plant_id};
  for (const KeyGeneration& each : generations) {
    if (each.retired && each.number != newest().number) continue;
    if (ring.generations.size() == kMostInABox) ring.generations.erase(ring.generations.begin());
    ring.generations.push_back({each.number, key_for_holder(each.secret, holder_of(name)), each.plant});
  }
  return ring;
}

Blob encrypt(Bytes content, const Key& key) {
  Blob out(kOverhead + content.size());
  std::copy_n(keyed_digest(derive_key(key, "nonce"), content).begin(), kNonceSize, out.begin());
  crypto_secretbox_easy(&out[kNonceSize], content.data(), content.size(), out.data(), derive_key(key, "cipher").data());
  return out;
}

std::optional<Blob> decrypt(Bytes encrypted, const Key& key) {
  if (encrypted.size() <= kOverhead) return std::nullopt;
  Blob content(encrypted.size() - kOverhead);
  const Bytes boxed = encrypted.subspan(kNonceSize);
  const Key cipher = derive_key(key, "cipher");
  if (crypto_secretbox_open_easy(content.data(), boxed.data(), boxed.size(), encrypted.data(), cipher.data()) != 0) {
    return std::nullopt;
  }
  return content;
}

}  // namespace corvane::control
