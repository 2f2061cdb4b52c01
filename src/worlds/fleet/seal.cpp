#include "worlds/fleet/seal.hpp"

#include <sodium.h>

#include <string>

#include "base/byte_cursor.hpp"

namespace corvane::fleet {

// The envelope never repeats, so it is the nonce. The content goes in as associated data, which costs only Poly1305.
static_assert(kEnvelopeBytes == crypto_aead_xchacha20poly1305_ietf_NPUBBYTES);
static_assert(kTagBytes == crypto_aead_xchacha20poly1305_ietf_ABYTES);

Seal::Seal(std::string_view key, show::MachineId here) : here_(here), datagram_(1 << 16) {
  CORVANE_ASSERT(sodium_init() >= 0);
  const std::string secret = "corvane tie line " + std::string(key);
  crypto_generichash(key_.data(), key_.size(), reinterpret_cast<const std::uint8_t*>(secret.data()), secret.size(), {},
                     0);
  while (life_ == 0) randombytes_buf(&life_, sizeof life_);
}

Bytes Seal::close(Life recipient, Bytes content) {
  ByteWriter out(datagram_);
  out(here_);
  out.sized<6>(counter_++);
  out(life_, recipient);
  copy_bytes(content, out.take(content.size()).data());
  crypto_aead_xchacha20poly1305_ietf_encrypt(out.take(kTagBytes).data(), nullptr, nullptr, 0, content.data(),
                                             content.size(), nullptr, datagram_.data(), key_.data());
  return out.written();
}

std::optional<Letter> Seal::open(Bytes datagram) const {
  if (datagram.size() <= kEnvelopeBytes + kTagBytes) return std::nullopt;
  Letter letter;
  ByteReader in(datagram.first(datagram.size() - kTagBytes));
  in(letter.from);
  in.skip(6);
  in(letter.sender, letter.recipient);
  letter.content = in.rest();
  const int forged = crypto_aead_xchacha20poly1305_ietf_decrypt(
      nullptr, nullptr, nullptr, datagram.last(kTagBytes).data(), kTagBytes, letter.content.data(),
      letter.content.size(), datagram.data(), key_.data());
  return forged ? std::nullopt : std::optional(letter);
}

}  // namespace corvane::fleet
