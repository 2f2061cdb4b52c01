// Sends stereo streams of the test signal as raw frames, for bench/receivers. Real senders would take thirty cores.
//
//   feeder LEG INTERFACE SHOW FIRST END     the last two are positions in the show's list of streams
//
// Blue is 2 ms behind red, and each is silent for 20 ms of each second, in turn. It prints each new worst lateness.
#include <fmt/format.h>
#include <linux/if_packet.h>

#include <thread>

#include "base/assert.hpp"
#include "media/packetiser.hpp"
#include "native/system.hpp"
#include "physics/test_signal.hpp"
#include "scenario/load.hpp"
#include "wire/frame.hpp"

using namespace corvane;

namespace {

/// What a native grandmaster on this machine founds show time from.
Duration calendar() { return std::chrono::system_clock::now().time_since_epoch() + 37s; }

class Cable {
 public:
  Cable(const char* interface, Leg leg, std::vector<media::Stream> streams)
      : leg_(leg),
        streams_(std::move(streams)),
        frames_(streams_.size()),
        spans_(frames_.size()),
        headers_(frames_.size()) {
    const sockaddr_ll address{.sll_family = AF_PACKET, .sll_ifindex = static_cast<int>(if_nametoindex(interface))};
    CORVANE_ASSERT(bind(socket_.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
    native::set_option(socket_, SOL_PACKET, PACKET_QDISC_BYPASS, 1);
  }

  void send(media::PacketNumber packet) {
    if ((packet + (leg_ == Leg::red ? 0 : 500)) % 1000 < 20) return;
    std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer;
    for (std::size_t i = 0; i < streams_.size(); ++i) {
      const media::Packetiser packetiser(streams_[i]);
      const auto blank = packetiser.begin(packet, buffer);
      physics::TestSignal(2).render(streams_[i].id, packet, packetiser.cadence().stamp(packet), blank.content);
      const auto [source, group] = streams_[i].flows[leg_];
      const Bytes frame = wire::build_udp_frame(frames_[i], {{source, group.port}, group, 0, blank.packet});
      spans_[i] = {frames_[i].data(), frame.size()};
      headers_[i].msg_hdr = {.msg_iov = &spans_[i], .msg_iovlen = 1};
    }
    sendmmsg(socket_.number(), headers_.data(), static_cast<unsigned>(headers_.size()), 0);
  }

 private:
  Leg leg_;
  std::vector<media::Stream> streams_;
  std::vector<wire::FrameBuffer> frames_;
  std::vector<iovec> spans_;
  std::vector<mmsghdr> headers_;
  Descriptor socket_{socket(AF_PACKET, SOCK_RAW, 0)};
};

}  // namespace

int main(int count, char** words) {
  if (count != 6) return 2;
  const Result<show::Show> show = show::load_show(words[3]);
  if (!show) return 2;
  std::vector<media::Stream> streams;
  for (StreamId id = std::stoi(words[4]); id < std::stoul(words[5]); ++id) {
    streams.push_back(show->streams.at(id).media);
  }
  const Leg leg = words[1] == name(Leg::red) ? Leg::red : Leg::blue;
  Cable cable(words[2], leg, streams);
  std::int64_t worst_ms = 0;
  for (media::PacketNumber packet = calendar() / 1ms;; ++packet) {
    std::this_thread::sleep_for((packet + 1) * 1ms - calendar());
    cable.send(leg == Leg::red ? packet : packet - 2);
    if (calendar() / 1ms - packet <= worst_ms) continue;
    fmt::print(stderr, "{}\n", worst_ms = calendar() / 1ms - packet);
  }
}
