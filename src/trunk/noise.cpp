#include "trunk/noise.hpp"

#include <sodium.h>

#include <algorithm>
#include <initializer_list>
#include <string_view>

#include "base/assert.hpp"

namespace corvane::trunk {
namespace {

constexpr std::string_view kProtocol = "Noise_NNpsk0_25519_ChaChaPoly_SHA256";

static_assert(kTagBytes == crypto_aead_chacha20poly1305_ietf_ABYTES);

Key sha256(std::initializer_list<Bytes> parts) {
  crypto_hash_sha256_state state;
  crypto_hash_sha256_init(&state);
  for (const Bytes part : parts) crypto_hash_sha256_update(&state, part.data(), part.size());
  Key digest{};
  crypto_hash_sha256_final(&state, digest.data());
  return digest;
}

Key hmac(const Key& key, std::initializer_list<Bytes> parts) {
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, key.data(), key.size());
  for (const Bytes part : parts) crypto_auth_hmacsha256_update(&state, part.data(), part.size());
  Key digest{};
  crypto_auth_hmacsha256_final(&state, digest.data());
  return digest;
}

/// §4.3. libsodium has HKDF only from 1.0.19 on.
template <std::size_t Count>
std::array<Key, Count> hkdf(const Key& chaining_key, Bytes material) {
  const Key extracted = hmac(chaining_key, {material});
  std::array<Key, Count> outputs{};
  for (std::uint8_t number = 1; number <= Count; ++number) {
    outputs[number - 1] = hmac(extracted, {number == 1 ? Bytes() : Bytes(outputs[number - 2]), Bytes(&number, 1)});
  }
  return outputs;
}

/// §12.3: four zeros, and then the number with its least byte first.
std::array<std::uint8_t, crypto_aead_chacha20poly1305_ietf_NPUBBYTES> nonce_bytes(std::uint64_t nonce) {
  std::array<std::uint8_t, crypto_aead_chacha20poly1305_ietf_NPUBBYTES> bytes{};
  store_be(&bytes[4], __builtin_bswap64(nonce));
  return bytes;
}

void start_sodium() {
  static const bool started = sodium_init() >= 0;
  CORVANE_ASSERT(started);
}

}  // namespace

Key random_key() {
  start_sodium();
  Key key{};
  randombytes_buf(key.data(), key.size());
  return key;
}

void Cipher::encrypt(std::uint64_t nonce, Bytes plain, MutableBytes out, Bytes associated) const {
  CORVANE_ASSERT(out.size() == plain.size() + kTagBytes);
  crypto_aead_chacha20poly1305_ietf_encrypt(out.data(), nullptr, plain.data(), plain.size(), associated.data(),
                                            associated.size(), nullptr, nonce_bytes(nonce).data(), key.data());
}

bool Cipher::decrypt(std::uint64_t nonce, Bytes sealed, MutableBytes out, Bytes associated) const {
  CORVANE_ASSERT(out.size() + kTagBytes == sealed.size());
  return crypto_aead_chacha20poly1305_ietf_decrypt(out.data(), nullptr, nullptr, sealed.data(), sealed.size(),
                                                   associated.data(), associated.size(), nonce_bytes(nonce).data(),
                                                   key.data()) == 0;
}

Handshake::Handshake(const Key& shared_key, Bytes prologue, const Key& ephemeral) : ephemeral_(ephemeral) {
  start_sodium();
  hash_ = chaining_key_ = sha256({{reinterpret_cast<const std::uint8_t*>(kProtocol.data()), kProtocol.size()}});
  mix_hash(prologue);
  // The token "psk". The "e" that follows it replaces the cipher's key.
  const std::array<Key, 2> outputs = hkdf<2>(chaining_key_, shared_key);
  chaining_key_ = outputs[0];
  mix_hash(outputs[1]);
}

void Handshake::mix_hash(Bytes data) { hash_ = sha256({hash_, data}); }

void Handshake::mix_key(Bytes material) {
  const std::array<Key, 2> outputs = hkdf<2>(chaining_key_, material);
  chaining_key_ = outputs[0];
  cipher_.key = outputs[1];
}

// The token "e" as §9.2 has it, and in the second message "ee".
bool Handshake::mix_ephemeral(Bytes public_key) {
  CORVANE_ASSERT(messages_ < 2);
  mix_hash(public_key);
  mix_key(public_key);
  if (++messages_ == 1) return true;
  Key secret{};
  const bool is_sound = crypto_scalarmult(secret.data(), ephemeral_.data(), theirs_.data()) == 0;
  mix_key(secret);
  sodium_memzero(secret.data(), secret.size());
  sodium_memzero(ephemeral_.data(), ephemeral_.size());
  return is_sound;
}

bool Handshake::write(Bytes payload, MutableBytes message) {
  CORVANE_ASSERT(message.size() == payload.size() + kOverhead);
  initiates_ = messages_ == 0;
  crypto_scalarmult_base(message.data(), ephemeral_.data());
  if (!mix_ephemeral(message.first(sizeof(Key)))) return false;
  cipher_.encrypt(0, payload, message.subspan(sizeof(Key)), hash_);
  mix_hash(message.subspan(sizeof(Key)));
  return true;
}

bool Handshake::read(Bytes message, MutableBytes payload) {
  if (message.size() != payload.size() + kOverhead) return false;
  Handshake next = *this;
  copy_bytes(message.first(sizeof(Key)), next.theirs_.data());
  const Bytes sealed = message.subspan(sizeof(Key));
  if (!next.mix_ephemeral(next.theirs_) || !next.cipher_.decrypt(0, sealed, payload, next.hash_)) return false;
  next.mix_hash(sealed);
  *this = next;
  return true;
}

Handshake::Ciphers Handshake::split() const {
  CORVANE_ASSERT(messages_ == 2);
  const std::array<Key, 2> keys = hkdf<2>(chaining_key_, {});
  return initiates_ ? Ciphers{{keys[0]}, {keys[1]}} : Ciphers{{keys[1]}, {keys[0]}};
}

}  // namespace corvane::trunk
