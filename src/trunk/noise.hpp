// The handshake Noise_NNpsk0_25519_AESGCM_SHA256, or the same with ChaChaPoly (The Noise Protocol Framework, revision
// 34), and its ciphers.
//
//   -> psk, e
//   <- e, ee
#pragma once

#include <sodium.h>

#include <array>
#include <optional>

#include "base/bytes.hpp"

namespace corvane::trunk {

using Key = std::array<std::uint8_t, 32>;

inline constexpr std::size_t kTagBytes = 16;

Key random_key();

enum class Suite : std::uint8_t { chacha_poly, aes_gcm };

/// AES-GCM takes half the time, but libsodium has it only where the processor has instructions for it.
Suite best_suite();

/// The specification's CipherState, with the nonce handed in, since datagrams come in any order (§11.4).
class Cipher {
 public:
  Cipher() = default;
  Cipher(Suite suite, const Key& key);

  /// `out` has room for `plain` and a tag. No nonce may be used twice.
  void encrypt(std::uint64_t nonce, Bytes plain, MutableBytes out, Bytes associated = {}) const;

  /// `out` has room for `sealed` less its tag, and is spoilt if that is not authentic.
  bool decrypt(std::uint64_t nonce, Bytes sealed, MutableBytes out, Bytes associated = {}) const;

 private:
  Suite suite_ = Suite::chacha_poly;
  Key key_{};
  crypto_aead_aes256gcm_state expanded_{};
};

/// One end of one handshake. The end that writes first is the initiator.
class Handshake {
 public:
  /// A message is so much longer than its payload, and begins with its writer's ephemeral public key.
  static constexpr std::size_t kOverhead = sizeof(Key) + kTagBytes;

  struct Ciphers {
    Cipher out;
    Cipher in;
  };

  /// `ephemeral` is a private key that no other handshake may use.
  Handshake(Suite suite, const Key& shared_key, Bytes prologue, const Key& ephemeral);

  /// `message` is kOverhead longer than `payload`. False if the other end's key is one that no honest end sends.
  bool write(Bytes payload, MutableBytes message);

  /// False unless `message` is authentic, and kOverhead longer than `payload`. The handshake is then as it was.
  bool read(Bytes message, MutableBytes payload);

  /// After both messages.
  Ciphers split() const;
  const Key& hash() const { return hash_; }

 private:
  void mix_hash(Bytes data);
  void mix_key(Bytes material);
  bool mix_ephemeral(Bytes public_key);

  Suite suite_;
  Key ephemeral_;
  Key theirs_{};
  Key chaining_key_{};
  Key hash_{};
  Cipher cipher_;
  int messages_ = 0;
  bool initiates_ = false;
};

}  // namespace corvane::trunk
