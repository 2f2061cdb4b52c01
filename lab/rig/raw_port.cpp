#include "rig/raw_port.hpp"

#include <fcntl.h>
#include <linux/ethtool.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include "wire/checksum.hpp"

namespace corvane::native {
namespace {

/// The kernel's virtio_net_hdr, whose own header is not valid C++. It goes before each frame.
struct Offload {
  std::uint8_t flags;
  std::uint8_t segmentation;
  std::uint16_t header_size;
  std::uint16_t segment_size;
  std::uint16_t checksum_from;
  std::uint16_t checksum_offset;
};

constexpr std::uint8_t kChecksumUnfinished = 1;

bool is_tap(const std::string& interface) {
  const Descriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ethtool_drvinfo driver{.cmd = ETHTOOL_GDRVINFO};
  ifreq request = request_for(interface, &driver);
  return ioctl(control.number(), SIOCETHTOOL, &request) == 0 && std::string_view(driver.driver) == "tun";
}

Result<Descriptor> attach_to_tap(const std::string& interface) {
  Descriptor tap(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request = request_for(interface);
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  if (!tap || ioctl(tap.number(), TUNSETIFF, &request) != 0) return refused("attach to the tap " + interface);
  return tap;
}

Result<Descriptor> open_packet_socket(const std::string& interface, int index) {
  Descriptor raw(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const packet_mreq everything{.mr_ifindex = index, .mr_type = PACKET_MR_PROMISC};
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = index};
  const bool set_up = raw && set_option(raw, SOL_PACKET, PACKET_VNET_HDR, 1) &&
                      set_option(raw, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1) &&
                      set_option(raw, SOL_PACKET, PACKET_ADD_MEMBERSHIP, everything) &&
                      bind(raw.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  if (!set_up) return refused(fmt::format("take frames from {}, which needs cap_net_raw", interface));
  enlarge_buffers(raw);
  return raw;
}

/// A sender on this machine leaves its checksum to a network card, and a veth has none.
void finish_checksum(MutableBytes frame, const Offload& offload) {
  const std::size_t field = std::size_t{offload.checksum_from} + offload.checksum_offset;
  if ((offload.flags & kChecksumUnfinished) == 0 || field + 2 > frame.size()) return;
  const std::uint16_t checksum = wire::internet_checksum(frame.subspan(offload.checksum_from));
  store_be<std::uint16_t>(&frame[field], checksum == 0 ? 0xffff : checksum);
}

}  // namespace

Result<RawPort> RawPort::open(const std::string& interface, int index) {
  return (is_tap(interface) ? attach_to_tap(interface) : open_packet_socket(interface, index)).map([](Descriptor it) {
    return RawPort(std::move(it));
  });
}

bool RawPort::send(Bytes frame) const {
  Offload none{};
  const iovec parts[] = {{&none, sizeof none}, {const_cast<std::uint8_t*>(frame.data()), frame.size()}};
  return writev(descriptor_.number(), parts, 2) >= 0;
}

std::optional<Bytes> RawPort::receive() {
  Offload offload{};
  const iovec parts[] = {{&offload, sizeof offload}, {buffer_.data(), buffer_.size()}};
  const ssize_t size = readv(descriptor_.number(), parts, 2) - static_cast<ssize_t>(sizeof offload);
  if (size < 0) return {};
  if (static_cast<std::size_t>(size) > wire::kMaxFrameSize) return Bytes{};
  const MutableBytes frame(buffer_.data(), static_cast<std::size_t>(size));
  finish_checksum(frame, offload);
  return frame;
}

}  // namespace corvane::native
