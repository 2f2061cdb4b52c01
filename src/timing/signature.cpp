#include "timing/signature.hpp"

#include <sodium.h>

#include "wire/ptp.hpp"

namespace corvane::timing {
namespace {

/// Our organizationId, and a subtype that is none of the extensions'.
constexpr std::uint64_t kSignatureTag = 0x024356'800001;
constexpr std::size_t kCorrectionAt = 8;
constexpr std::size_t kCorrectionEnd = 16;

using Signature = std::array<std::uint8_t, crypto_verify_16_BYTES>;

/// Keyed BLAKE2b, of all that comes before the signature itself.
Signature signature_of(Bytes message, const Key& key) {
  const Bytes tail = message.first(message.size() - sizeof(Signature)).subspan(kCorrectionEnd);
  Signature signature;
  crypto_generichash_state state;
  crypto_generichash_init(&state, key.data(), key.size(), signature.size());
  crypto_generichash_update(&state, message.data(), kCorrectionAt);
  crypto_generichash_update(&state, tail.data(), tail.size());
  crypto_generichash_final(&state, signature.data(), signature.size());
  return signature;
}

}  // namespace

Bytes sign(ByteWriter& message, const Key& key) {
  // linuxptp 3 refuses a Sync whose length takes in a TLV. So there it trails the message, in the same datagram.
  const bool trails = wire::ptp::finish(message)[0] == static_cast<std::uint8_t>(wire::ptp::Type::sync);
  MutableBytes room;
  wire::ptp::write_tlv(message, wire::ptp::TlvType::organization_extension, [&] {
    message.sized<6>(kSignatureTag);
    room = message.take(sizeof(Signature));
  });
  if (!trails) wire::ptp::finish(message);
  copy_bytes(signature_of(message.written(), key), room.data());
  return message.written();
}

bool is_signed(Bytes message, const Key& key) {
  return message.size() >= kCorrectionEnd + sizeof(Signature) &&
         crypto_verify_16(signature_of(message, key).data(), message.last(sizeof(Signature)).data()) == 0;
}

}  // namespace corvane::timing
