// Measures how long machines and the paths between them stall, with none of corvane's code.
//
//   c++ -std=c++20 -O2 -pthread probe.cpp -o probe
//   probe SECONDS BYTES OWN_PLACE HOST...        on each machine
//
// Every 20 ms it sends BYTES to every other host. For each second in which a path or a core was over 30 ms late,
// it prints the Unix time, which it was, and by how much. A path's delay is counted from its quickest.
// One thread has an ordinary priority, like the kernel's own for the network, and shows when those would starve.
#include <netdb.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr double kWorthSayingMs = 30;
constexpr const char* kPort = "7399";

struct Stamp {
  std::size_t from;
  long number;
  double sent_ms;
};

struct Path {
  long next = -1;
  long lost = 0;
  double heard_ms = 0;
  double quickest_ms = 1e18;
  double delay_ms = 0;
  double silence_ms = 0;
};

double now_ms() { return std::chrono::duration<double, std::milli>(Clock::now().time_since_epoch()).count(); }
double unix_s() { return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count(); }

void take_top_priority() {
  const sched_param top{99};
  sched_setscheduler(0, SCHED_FIFO, &top);
}

void watch(const std::string& what, Clock::time_point end) {
  for (double before = now_ms(); Clock::now() < end;) {
    std::this_thread::sleep_for(10ms);
    const double late = now_ms() - before - 10;
    if (late > kWorthSayingMs) std::printf("%.3f %s late %.0f\n", unix_s(), what.c_str(), late);
    before = now_ms();
  }
}

void watch_core(unsigned core, Clock::time_point end) {
  cpu_set_t only{};
  CPU_SET(core, &only);
  sched_setaffinity(0, sizeof only, &only);
  take_top_priority();
  watch("core " + std::to_string(core), end);
}

void send_all(int socket, std::size_t bytes, std::size_t own, const std::vector<sockaddr>& hosts,
              Clock::time_point end) {
  take_top_priority();
  std::vector<char> datagram(std::max(bytes, sizeof(Stamp)));
  long number = 0;
  for (auto due = Clock::now(); due < end; due = std::max(due + 20ms, Clock::now()), ++number) {
    std::this_thread::sleep_until(due);
    const Stamp stamp{own, number, now_ms()};
    std::memcpy(datagram.data(), &stamp, sizeof stamp);
    for (std::size_t to = 0; to < hosts.size(); ++to) {
      if (to != own) sendto(socket, datagram.data(), datagram.size(), MSG_DONTWAIT, &hosts[to], sizeof(sockaddr));
    }
  }
}

void hear(Path& path, const Stamp& stamp) {
  const double now = now_ms();
  if (stamp.number == 0) path = {};  // the sender has restarted, perhaps with another clock
  path.quickest_ms = std::min(path.quickest_ms, now - stamp.sent_ms);
  path.delay_ms = std::max(path.delay_ms, now - stamp.sent_ms - path.quickest_ms);
  if (path.next >= 0) path.silence_ms = std::max(path.silence_ms, now - path.heard_ms);
  if (path.next >= 0) path.lost += std::max(0L, stamp.number - path.next);
  path.next = stamp.number + 1;
  path.heard_ms = now;
}

void report(std::vector<Path>& paths) {
  for (std::size_t from = 0; Path & path : paths) {
    if (std::max(path.delay_ms, path.silence_ms - 20) > kWorthSayingMs || path.lost > 0) {
      std::printf("%.3f from %zu delay %.0f silence %.0f lost %ld\n", unix_s(), from, path.delay_ms, path.silence_ms,
                  path.lost);
    }
    path.delay_ms = path.silence_ms = 0;
    path.lost = 0;
    ++from;
  }
  std::fflush(stdout);
}

void receive_all(int socket, std::size_t hosts, Clock::time_point end) {
  take_top_priority();
  std::vector<Path> paths(hosts);
  std::vector<char> datagram(65536);
  for (auto due = Clock::now(); Clock::now() < end;) {
    Stamp stamp{hosts};
    if (recv(socket, datagram.data(), datagram.size(), 0) > 0) std::memcpy(&stamp, datagram.data(), sizeof stamp);
    if (stamp.from < hosts) hear(paths[stamp.from], stamp);
    if (Clock::now() < due) continue;
    due = Clock::now() + 1s;
    report(paths);
  }
  report(paths);
}

sockaddr address_of(const char* host) {
  const addrinfo wanted{.ai_flags = AI_PASSIVE, .ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(host, kPort, &wanted, &found) == 0) return *found->ai_addr;
  std::fprintf(stderr, "probe: cannot find %s\n", host);
  std::exit(2);
}

}  // namespace

int main(int count, char** words) {
  if (count < 5) return std::fputs("usage: probe SECONDS BYTES OWN_PLACE HOST...\n", stderr), 2;
  const auto end = Clock::now() + 1s * std::atoi(words[1]);
  std::vector<sockaddr> hosts;
  for (int word = 4; word < count; ++word) hosts.push_back(address_of(words[word]));

  const int udp = socket(AF_INET, SOCK_DGRAM, 0);
  const int room = 64 << 20;
  const timeval patience{0, 100'000};
  const sockaddr any = address_of(nullptr);
  setsockopt(udp, SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room);
  setsockopt(udp, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  if (bind(udp, &any, sizeof any) != 0) return std::perror("probe"), 2;
  mlockall(MCL_CURRENT);

  std::vector<std::jthread> threads;
  for (unsigned core = 0; core < std::thread::hardware_concurrency(); ++core)
    threads.emplace_back(watch_core, core, end);
  threads.emplace_back(watch, "ordinary thread", end);
  threads.emplace_back(send_all, udp, std::atoi(words[2]), std::atoi(words[3]), std::cref(hosts), end);
  receive_all(udp, hosts.size(), end);
}
