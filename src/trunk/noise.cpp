#include "trunk/noise.hpp"

#include <algorithm>
#include <initializer_list>
#include <string_view>

#include "base/assert.hpp"

namespace corvane::trunk {
namespace {

static_assert(kTagBytes == crypto_aead_chacha20poly1305_ietf_ABYTES);
static_assert(kTagBytes == crypto_aead_aes256gcm_ABYTES);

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

/// §5.2: a name that fits in a hash stands for itself.
Key first_hash(Suite suite) {
  const std::string_view name =
      suite == Suite::aes_gcm ? "Noise_NNpsk0_25519_AESGCM_SHA256" : "Noise_NNpsk0_25519_ChaChaPoly_SHA256";
  const Bytes bytes(reinterpret_cast<const std::uint8_t*>(name.data()), name.size());
  if (bytes.size() > sizeof(Key)) return sha256({bytes});
  Key hash{};
  copy_bytes(bytes, hash.data());
  return hash;
}

/// §12.3 and §12.4: four zeros, and then the number, which only AES-GCM has with its greatest byte first.
std::array<std::uint8_t, 12> nonce_bytes(Suite suite, std::uint64_t nonce) {
  std::array<std::uint8_t, 12> bytes{};
  store_be(&bytes[4], suite == Suite::aes_gcm ? nonce : __builtin_bswap64(nonce));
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

Suite best_suite() {
  start_sodium();
  return crypto_aead_aes256gcm_is_available() != 0 ? Suite::aes_gcm : Suite::chacha_poly;
}

Cipher::Cipher(Suite suite, const Key& key) : suite_(suite), key_(key) {
  CORVANE_ASSERT(suite <= best_suite());
  if (suite == Suite::aes_gcm) crypto_aead_aes256gcm_beforenm(&expanded_, key.data());
}

void Cipher::encrypt(std::uint64_t nonce, Bytes plain, MutableBytes out, Bytes associated) const {
  CORVANE_ASSERT(out.size() == plain.size() + kTagBytes);
  const auto by = [&](auto function, const auto* key) {
    function(out.data(), nullptr, plain.data(), plain.size(), associated.data(), associated.size(), nullptr,
             nonce_bytes(suite_, nonce).data(), key);
  };
  suite_ == Suite::aes_gcm ? by(crypto_aead_aes256gcm_encrypt_afternm, &expanded_)
                           : by(crypto_aead_chacha20poly1305_ietf_encrypt, key_.data());
}

bool Cipher::decrypt(std::uint64_t nonce, Bytes sealed, MutableBytes out, Bytes associated) const {
  CORVANE_ASSERT(out.size() + kTagBytes == sealed.size());
  const auto by = [&](auto function, const auto* key) {
    return function(out.data(), nullptr, nullptr, sealed.data(), sealed.size(), associated.data(), associated.size(),
                    nonce_bytes(suite_, nonce).data(), key) == 0;
  };
  return suite_ == Suite::aes_gcm ? by(crypto_aead_aes256gcm_decrypt_afternm, &expanded_)
                                  : by(crypto_aead_chacha20poly1305_ietf_decrypt, key_.data());
}

Handshake::Handshake(Suite suite, const Key& shared_key, Bytes prologue, const Key& ephemeral)
    : suite_(suite), ephemeral_(ephemeral) {
  start_sodium();
  hash_ = chaining_key_ = first_hash(suite);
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
  cipher_ = {suite_, outputs[1]};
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
  return {{suite_, keys[initiates_ ? 0 : 1]}, {suite_, keys[initiates_ ? 1 : 0]}};
}

}  // namespace corvane::trunk
