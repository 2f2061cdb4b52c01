// The least that one hop can do: eight channels in 125 µs packets on both legs, with no clock to follow and no keys.
//   bare_pair send|receive SECONDS LATENCY_US
// The receiver prints how many packets it read later than that after their first sample. bench/sending runs it.
//   bare_pair picture SECONDS 0
// The least that a camera can do: the bursts that ST 2110-21 allows 1080p50, of bytes that never change.
#include <arpa/inet.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <poll.h>
#include <sys/mman.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr Clock::duration kPacketTime = 125us;

struct Packet {
  Clock::time_point first_sample;
  std::array<char, 148> rest{};  ///< which makes it as long as RTP's header and the samples
};

struct Leg {
  Leg(const char* name, const char* address, bool sends) : group{AF_INET, htons(5006), {inet_addr(address)}} {
    const ip_mreqn join{group.sin_addr, {}, static_cast<int>(if_nametoindex(name))};
    if (setsockopt(number, IPPROTO_IP, sends ? IP_MULTICAST_IF : IP_ADD_MEMBERSHIP, &join, sizeof join) != 0 ||
        (!sends && bind(number, place(), sizeof group) != 0))
      std::_Exit(1);
  }
  const sockaddr* place() const { return reinterpret_cast<const sockaddr*>(&group); }

  sockaddr_in group;
  int number = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
};

void send_until(const std::array<Leg, 2>& legs, Clock::time_point end) {
  for (Packet packet{Clock::now()}; packet.first_sample < end; packet.first_sample += kPacketTime) {
    std::this_thread::sleep_until(packet.first_sample + kPacketTime);
    for (const Leg& leg : legs) sendto(leg.number, &packet, sizeof packet, 0, leg.place(), sizeof leg.group);
  }
}

void send_picture_until(const std::array<Leg, 2>& legs, Clock::time_point end) {
  constexpr int kPacketBytes = 1228;
  constexpr int kBurst = 12;
  const std::vector<char> burst(std::size_t{kBurst} * kPacketBytes);
  for (const Leg& leg : legs) setsockopt(leg.number, SOL_UDP, UDP_SEGMENT, &kPacketBytes, sizeof kPacketBytes);
  for (Clock::time_point due = Clock::now(); due < end; due += Clock::duration{1s} * kBurst / 216'000) {
    std::this_thread::sleep_until(due);
    for (const Leg& leg : legs) sendto(leg.number, burst.data(), burst.size(), 0, leg.place(), sizeof leg.group);
  }
}

void receive_until(const std::array<Leg, 2>& legs, Clock::time_point end, Clock::duration latency) {
  std::array watched{pollfd{legs[0].number, POLLIN}, pollfd{legs[1].number, POLLIN}};
  long late = 0;
  long packets = 0;
  const Clock::time_point start = Clock::now() + 1s;  // by when the bridges have seen the joins
  for (Clock::time_point newest = start; Clock::now() < end + 1s;) {
    poll(watched.data(), watched.size(), 100);
    for (const pollfd& leg : watched) {
      Packet packet;
      if (leg.revents == 0 || recv(leg.fd, &packet, sizeof packet, 0) <= 0 || packet.first_sample <= newest) continue;
      const long skipped = packets == 0 ? 0 : (packet.first_sample - newest) / kPacketTime - 1;
      newest = packet.first_sample;
      packets += 1 + skipped;
      late += skipped + (Clock::now() - newest > latency ? 1 : 0);
    }
  }
  std::printf("late %ld of %ld\n", late, packets);
}

}  // namespace

int main(int count, char** arguments) {
  const std::vector<std::string> words(arguments, arguments + count);
  if (words.size() != 4) return 2;
  const bool sends = words[1] != "receive";
  const std::array legs{Leg("red", "239.200.0.1", sends), Leg("blue", "239.201.0.1", sends)};
  const Clock::time_point end = Clock::now() + std::stol(words[2]) * 1s;
  mlockall(MCL_CURRENT);
  if (words[1] == "picture") return send_picture_until(legs, end), 0;
  sends ? send_until(legs, end + 2s) : receive_until(legs, end, std::stol(words[3]) * 1us);
}
