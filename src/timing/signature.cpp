#include "timing/signature.hpp"

#include <sodium.h>

#include <algorithm>

#include "wire/ptp.hpp"

namespace corvane::timing {
namespace {

/// Our organizationId, and a subtype that is none of the extensions'.
constexpr std::uint64_t kSignatureTag = 0x024356'800001;
constexpr std::size_t kCorrectionAt = 8;
constexpr std::size_t kCorrectionEnd = 16;

using Signature = std::array<std::uint8_t, crypto_verify_16_BYTES>;

/// Keyed BLAKE2b, of all that comes before the signatures themselves.
Signature signature_of(Bytes message, std::size_t signatures, const Key& key) {
  const Bytes tail = message.first(message.size() - signatures * sizeof(Signature)).subspan(kCorrectionEnd);
  Signature signature;
  crypto_generichash_state state;
  crypto_generichash_init(&state, key.data(), key.size(), signature.size());
  crypto_generichash_update(&state, message.data(), kCorrectionAt);
  crypto_generichash_update(&state, tail.data(), tail.size());
  crypto_generichash_final(&state, signature.data(), signature.size());
  return signature;
}

/// How many signatures the message ends with, by the length and the tag of its last TLV.
std::size_t count_signatures(Bytes message) {
  for (std::size_t count = 1; count <= kMostKeys; ++count) {
    const std::size_t length = 6 + count * sizeof(Signature);
    if (message.size() < kCorrectionEnd + 2 + length) break;
    if (load_be<std::uint64_t>(message.last(2 + length).data()) == (length << 48 | kSignatureTag)) return count;
  }
  return 0;
}

}  // namespace

Bytes sign(ByteWriter& message, std::span<const Key> keys) {
  MutableBytes room;
  wire::ptp::write_tlv(message, wire::ptp::TlvType::organization_extension, [&] {
    message.sized<6>(kSignatureTag);
    room = message.take(keys.size() * sizeof(Signature));
  });
  wire::ptp::finish(message);
  std::uint8_t* next = room.data();
  for (const Key& key : keys) next = copy_bytes(signature_of(message.written(), keys.size(), key), next);
  return message.written();
}

bool is_signed(Bytes message, std::span<const Key> keys) {
  const std::size_t count = count_signatures(message);
  for (const Key& key : keys.first(count > 0 ? keys.size() : 0)) {
    const Signature expected = signature_of(message, count, key);
    for (std::size_t from_end = 1; from_end <= count; ++from_end) {
      if (crypto_verify_16(expected.data(), message.last(from_end * sizeof(Signature)).data()) == 0) return true;
    }
  }
  return false;
}

SyncNonce make_sync_nonce(const Key& key, std::uint64_t life, std::uint64_t count) {
  std::array<std::uint8_t, 16> input{};  // shorter than any message, so that no signature is the same hash
  store_be(input.data(), life);
  store_be(&input[8], count);
  Signature hash;
  crypto_generichash(hash.data(), hash.size(), input.data(), input.size(), key.data(), key.size());
  return nonce_of({static_cast<std::int64_t>(load_be<std::uint64_t>(hash.data()) >> 1)});
}

ShowTime with_nonce(ShowTime estimate, SyncNonce nonce) {
  const ShowTime earliest = std::max(estimate - 500ms, ShowTime{});
  return earliest + (1s + Duration{nonce} - Duration{nonce_of(earliest)}) % 1s;
}

}  // namespace corvane::timing
