#include "rig/fleet/seal.hpp"

#include <sodium.h>

#include <string>

#include "base/byte_cursor.hpp"

namespace corvane::fleet {

// The envelope's start never repeats, so it is the nonce. The rest goes in as associated data, which costs only
// Poly1305.
constexpr std::size_t kNonceBytes = crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;
static_assert(kEnvelopeBytes == kNonceBytes + 2 * sizeof(show::MachineId));
static_assert(kTagBytes == crypto_aead_xchacha20poly1305_ietf_ABYTES);

Seal::Seal(std::string_view key, show::MachineId here) : here_(here), datagram_(1 << 16) {
  CORVANE_ASSERT(sodium_init() >= 0);
  const std::string secret = "corvane tie line " + std::string(key);
  crypto_generichash(key_.data(), key_.size(), reinterpret_cast<const std::uint8_t*>(secret.data()), secret.size(), {},
                     0);
  while (life_ == 0) randombytes_buf(&life_, sizeof life_);
}

Bytes Seal::close(const Address& to, Bytes content) {
  ByteWriter out(datagram_);
  out(here_);
  out.sized<6>(counter_++);
  out(life_, to.life, to.machine, to.care_of.value_or(to.machine));
  copy_bytes(content, out.take(content.size()).data());
  const Bytes proved = out.written().subspan(kNonceBytes);
  crypto_aead_xchacha20poly1305_ietf_encrypt(out.take(kTagBytes).data(), nullptr, nullptr, 0, proved.data(),
                                             proved.size(), nullptr, datagram_.data(), key_.data());
  return out.written();
}

std::optional<Letter> Seal::open(Bytes datagram) const {
  if (datagram.size() <= kEnvelopeBytes + kTagBytes) return std::nullopt;
  Letter letter;
  show::MachineId first_stop = 0;
  ByteReader in(datagram.first(datagram.size() - kTagBytes));
  in(letter.from);
  in.sized<6>(letter.counter);
  in(letter.sender, letter.to.life);
  const Bytes proved = in.rest();
  in(letter.to.machine, first_stop);
  if (first_stop != letter.to.machine) letter.to.care_of = first_stop;
  letter.content = in.rest();
  const int forged =
      crypto_aead_xchacha20poly1305_ietf_decrypt(nullptr, nullptr, nullptr, datagram.last(kTagBytes).data(), kTagBytes,
                                                 proved.data(), proved.size(), datagram.data(), key_.data());
  return forged ? std::nullopt : std::optional(letter);
}

}  // namespace corvane::fleet
