#include "wire/sap.hpp"

#include <algorithm>

namespace corvane::wire {
namespace {

constexpr std::size_t kHeaderSize = 8;
constexpr std::uint8_t kVersion1 = 0x20, kIpv6 = 0x10, kDeletion = 0x04, kEncrypted = 0x02, kCompressed = 0x01;
constexpr std::string_view kPayloadType("application/sdp\0", 16);

}  // namespace

Result<Sap> parse_sap(Bytes packet) {
  if (packet.size() < kHeaderSize || (packet[0] & 0xe0) != kVersion1) return fail("it is not SAP of version 1");
  if (packet[0] & (kIpv6 | kEncrypted | kCompressed)) return fail("SAP must be IPv4, and not encrypted or compressed");
  const std::size_t begin = kHeaderSize + 4u * packet[1];
  if (packet.size() < begin) return fail("the SAP packet ends within its authentication data");

  std::string_view text(reinterpret_cast<const char*>(packet.data()) + begin, packet.size() - begin);
  // The payload type may be left out (section 6).
  if (text.starts_with(kPayloadType)) text.remove_prefix(kPayloadType.size());
  const bool deletion = packet[0] & kDeletion;
  if (!deletion && !text.starts_with("v=0")) return fail("the SAP packet does not hold an SDP");
  return Sap{deletion, load_be<std::uint16_t>(&packet[2]), {load_be<std::uint32_t>(&packet[4])}, text};
}

std::vector<std::uint8_t> write_sap(const Sap& sap) {
  std::vector<std::uint8_t> packet(kHeaderSize + kPayloadType.size() + sap.sdp.size());
  packet[0] = kVersion1 | (sap.deletion ? kDeletion : 0);
  store_be(&packet[2], sap.hash);
  store_be(&packet[4], sap.origin.bits);
  std::ranges::copy(sap.sdp, std::ranges::copy(kPayloadType, &packet[kHeaderSize]).out);
  return packet;
}

}  // namespace corvane::wire
