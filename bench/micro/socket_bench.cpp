// Rival ways to send one turn's bundles over loopback and read them again, all on one core (journal/cables.md).
#include <benchmark/benchmark.h>
#include <netinet/udp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <vector>

#include <netinet/in.h>
#include "base/assert.hpp"

namespace {

enum class Way { one_call, call_for_each, connected, no_checksum, no_fragments, segmented };

constexpr std::size_t kTurnBytes = 240'000;
constexpr int kSegmentBytes = 15'000;

class Loopback {
 public:
  explicit Loopback(Way way) {
    socklen_t size = sizeof address;
    CORVANE_ASSERT(bind(in, reinterpret_cast<sockaddr*>(&address), size) == 0);
    getsockname(in, reinterpret_cast<sockaddr*>(&address), &size);
    set(in, SOL_SOCKET, SO_RCVBUF, 4 << 20);
    if (way == Way::connected) CORVANE_ASSERT(connect(out, reinterpret_cast<sockaddr*>(&address), size) == 0);
    if (way == Way::no_checksum) set(out, SOL_SOCKET, SO_NO_CHECK, 1);
    if (way == Way::no_fragments) set(out, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
    if (way == Way::segmented) set(out, SOL_UDP, UDP_SEGMENT, kSegmentBytes);
    if (way == Way::segmented) set(in, SOL_UDP, UDP_GRO, 1);
  }
  Loopback(const Loopback&) = delete;
  ~Loopback() {
    close(in);
    close(out);
  }

  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  int in = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  int out = socket(AF_INET, SOCK_DGRAM, 0);

 private:
  static void set(int socket, int level, int name, int value) { setsockopt(socket, level, name, &value, sizeof value); }
};

void sockets(benchmark::State& state, Way way) {
  const auto bytes = static_cast<std::size_t>(state.range(0));
  const auto count = static_cast<unsigned>(std::min<std::size_t>(20, kTurnBytes / bytes));
  Loopback cable(way);
  std::vector<char> space(count * bytes);
  std::vector<iovec> buffers(count);
  std::vector<mmsghdr> sent(count);
  std::vector<mmsghdr> read(count);
  for (unsigned i = 0; i < count; ++i) {
    buffers[i] = {&space[i * bytes], bytes};
    sent[i].msg_hdr = read[i].msg_hdr = {.msg_iov = &buffers[i], .msg_iovlen = 1};
    if (way == Way::connected) continue;
    sent[i].msg_hdr.msg_name = &cable.address;
    sent[i].msg_hdr.msg_namelen = sizeof cable.address;
  }
  const unsigned at_once = way == Way::call_for_each ? 1 : count;
  for (auto _ : state) {
    for (unsigned i = 0; i < count; i += at_once) sendmmsg(cable.out, &sent[i], at_once, 0);
    if (recvmmsg(cable.in, read.data(), count, 0, nullptr) != static_cast<int>(count)) {
      return state.SkipWithError("datagrams were lost");
    }
  }
  state.counters["each"] = {static_cast<double>(count),
                            benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

BENCHMARK_CAPTURE(sockets, one_call, Way::one_call)->Arg(3500)->Arg(15'000)->Arg(60'000);
BENCHMARK_CAPTURE(sockets, call_for_each, Way::call_for_each)->Arg(3500);
BENCHMARK_CAPTURE(sockets, connected, Way::connected)->Arg(3500);
BENCHMARK_CAPTURE(sockets, no_checksum, Way::no_checksum)->Arg(3500);
BENCHMARK_CAPTURE(sockets, no_fragments, Way::no_fragments)->Arg(3500);
BENCHMARK_CAPTURE(sockets, segmented, Way::segmented)->Arg(60'000);

}  // namespace
