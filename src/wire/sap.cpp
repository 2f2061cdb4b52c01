#include "wire/sap.hpp"

#include <libdeflate.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <memory>

#include "wire/sdp.hpp"

namespace corvane::wire {
namespace {

constexpr std::size_t kHeaderSize = 8;
constexpr std::uint8_t kVersion1 = 0x20, kIpv6 = 0x10, kDeletion = 0x04, kEncrypted = 0x02, kCompressed = 0x01;
constexpr std::string_view kPayloadType("application/sdp\0", 16);

Result<std::string> inflated(Bytes zlib) {
  const std::unique_ptr<libdeflate_decompressor, void (*)(libdeflate_decompressor*)> inflater(
      libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
  std::string text(kPayloadType.size() + kLongestSdp, '\0');
  std::size_t size = 0;
  if (!inflater || libdeflate_zlib_decompress(inflater.get(), zlib.data(), zlib.size(), text.data(), text.size(),
                                              &size) != LIBDEFLATE_SUCCESS)
    return fail("the compressed SAP packet is damaged, or holds over {} bytes", kLongestSdp);
  text.resize(size);
  return text;
}

}  // namespace

bool is_compressed_sap(Bytes packet) { return !packet.empty() && (packet[0] & kCompressed) != 0; }

Result<Sap> parse_sap(Bytes packet) {
  if (packet.size() < kHeaderSize || (packet[0] & 0xe0) != kVersion1) return fail("it is not SAP of version 1");
  if (packet[0] & kEncrypted) return fail("the SAP packet is encrypted");
  const bool is_ipv6 = packet[0] & kIpv6;
  const std::size_t begin = kHeaderSize + (is_ipv6 ? 12 : 0) + 4u * packet[1];
  if (packet.size() < begin) return fail("the SAP packet ends within its authentication data");

  const Bytes payload = packet.subspan(begin);
  Result<std::string> text =
      is_compressed_sap(packet) ? inflated(payload) : std::string(payload.begin(), payload.end());
  if (!text) return tl::unexpected(text.error());
  // The payload type may be left out (section 6).
  if (boost::algorithm::istarts_with(*text, kPayloadType)) text->erase(0, kPayloadType.size());
  const bool deletion = packet[0] & kDeletion;
  if (!deletion && !text->starts_with("v=0")) return fail("the SAP packet does not hold an SDP");
  return Sap{deletion,
             load_be<std::uint16_t>(&packet[2]),
             {is_ipv6 ? 0 : load_be<std::uint32_t>(&packet[4])},
             std::move(*text)};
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
