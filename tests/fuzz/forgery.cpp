#include "fuzz/forgery.hpp"

#include <sodium.h>

#include "fuzz/tape.hpp"
#include "wire/checksum.hpp"
#include "wire/classify.hpp"

namespace corvane::fuzz {

Blob signed_with_the_key(Bytes datagram) {
  constexpr std::size_t kHeaderSize = 36;
  constexpr std::size_t kTagSize = 16;
  Blob forged = blob_of(datagram);
  if (forged.size() <= kHeaderSize + kTagSize) return forged;
  const control::Keyring ring = control::Keyring::none();
  const control::Key key = control::ControlTransport::is_multicast(load_be<NodeId>(&forged[8]))
                               ? control::derive_key(ring.newest().plant, "everyone")
                               : *ring.key_of(load_be<control::Holder>(&forged[16]), 0);
  const std::size_t body = forged.size() - kTagSize;
  crypto_generichash(&forged[body], kTagSize, forged.data(), body, key.data(), key.size());
  return forged;
}

Blob mended(Bytes frame) {
  constexpr std::size_t kIgmpAt = 38;
  frame = frame.first(std::min(frame.size(), wire::kMaxFrameSize));
  wire::FrameBuffer buffer;
  if (std::optional<wire::Datagram> datagram = wire::peek_udp(frame)) {
    const bool control = datagram->destination.port == control::kUdpPort;
    const Blob payload = control ? signed_with_the_key(datagram->payload) : blob_of(datagram->payload);
    datagram->payload = payload;
    return blob_of(wire::build_udp_frame(buffer, *datagram));
  }
  if (frame.size() < kIgmpAt + 4 || frame[23] != 2) return blob_of(frame);
  Blob message = blob_of(frame.subspan(kIgmpAt));
  store_be<std::uint16_t>(&message[2], 0);
  store_be(&message[2], wire::internet_checksum(message));
  return blob_of(wire::build_igmp_frame(buffer, {load_be<std::uint32_t>(&frame[26])},
                                        {load_be<std::uint32_t>(&frame[30])}, message));
}

}  // namespace corvane::fuzz
