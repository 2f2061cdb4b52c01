// What a stereo packet costs by each way of using a packet socket, in batches of 16, in the sender's processor time.
//   packet_socket INTERFACE
// The ways take turns, so that a busy host slows them alike. journal/sending.md has the figures.
#include "probe.h"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/mman.h>

#define SET(fd, name, ...) MUST(!setsockopt(fd, SOL_PACKET, name, &(__VA_ARGS__), sizeof(__VA_ARGS__)))
enum { kBatch = 16, kBytes = 366, kFrames = 256, kFrame = 2048, kRounds = 4000 };
enum { kAddressed, kBound, kBypass, kRing, kWays };

int main(int count, char** words) {
  MUST(count == 2);
  const char* names[] = {"SOCK_DGRAM, addressed", "SOCK_RAW, bound", "the same, past the qdisc", "a transmit ring"};
  static uint8_t frame[kBytes] = "\x01\x00\x5e\x01\x00\x01\x02\0\0\0\0\x01\x08\x00\x45\0\x01\x60\0\0\0\0\x20\x11";
  struct sockaddr_ll to = {AF_PACKET, htons(ETH_P_IP), if_nametoindex(words[1]), .sll_halen = 6, .sll_addr = {1}};
  int sockets[kWays];
  for (int way = 0; way < kWays; ++way) {
    sockets[way] = socket(AF_PACKET, SOCK_NONBLOCK | (way == kAddressed ? SOCK_DGRAM : SOCK_RAW), 0);
    MUST(!bind(sockets[way], (void*)&(struct sockaddr_ll){AF_PACKET, 0, to.sll_ifindex}, sizeof to));
  }
  SET(sockets[kBypass], PACKET_QDISC_BYPASS, (int){1});
  SET(sockets[kRing], PACKET_VERSION, (int){TPACKET_V2});
  SET(sockets[kRing], PACKET_TX_RING, (struct tpacket_req){1 << 16, kFrames * kFrame >> 16, kFrame, kFrames});
  uint8_t* ring = mmap(NULL, kFrames * kFrame, PROT_READ | PROT_WRITE, MAP_SHARED, sockets[kRing], 0);

  int64_t spent[kWays] = {0};
  for (int round = 0; round < kRounds * kWays; ++round) {
    const int way = round % kWays, skipped = way == kAddressed ? ETH_HLEN : 0;
    struct iovec span = {frame + skipped, kBytes - skipped};
    struct mmsghdr messages[kBatch];
    const int64_t began = now_ns();
    for (int i = 0; i < kBatch; ++i) {
      messages[i].msg_hdr = (struct msghdr){skipped ? &to : NULL, skipped ? sizeof to : 0, &span, 1};
      if (way != kRing) continue;
      struct tpacket2_hdr* header = (void*)(ring + (round / kWays * kBatch + i) % kFrames * kFrame);
      memcpy((uint8_t*)header + TPACKET_ALIGN(sizeof *header), frame, header->tp_len = kBytes);
      header->tp_status = TP_STATUS_SEND_REQUEST;
    }
    MUST(way == kRing ? send(sockets[way], NULL, 0, MSG_DONTWAIT) == kBatch * kBytes
                      : sendmmsg(sockets[way], messages, kBatch, 0) == kBatch);
    spent[way] += now_ns() - began;
  }
  for (int way = 0; way < kWays; ++way) printf("%-26s %5.0f ns\n", names[way], 1.0 * spent[way] / kRounds / kBatch);
}
