// A path between machines that delays, reorders and loses UDP, for kernels that have no netem. It is a NAT too: each
// caller's datagrams go on from a socket of their own. SIGUSR1 moves all of those to the next source address.
//
// Usage: rough_path SEED LEAST_MS MEDIAN_JITTER_MS LOSS SOURCE,SOURCE... PORT OWN=TARGET...
#include <poll.h>

#include <atomic>
#include <csignal>
#include <deque>
#include <map>

#include "base/random.hpp"
#include "native/host_clock.hpp"
#include "trunk/udp_socket.hpp"
#include "wire/address_text.hpp"

namespace corvane {
namespace {

using trunk::UdpSocket;
using Socket = std::shared_ptr<UdpSocket>;

/// With this, p99 is eight times the median, as between rented machines.
constexpr double kSpread = 0.89;

std::atomic<int> moves = 0;

Socket open_socket(wire::Endpoint own) { return UdpSocket::open(own, 4 << 20).value(); }

class Path {
 public:
  explicit Path(const std::vector<std::string>& words)
      : random_(std::stoull(words.at(0))),
        least_(from_seconds(std::stod(words.at(1)) / 1e3)),
        jitter_(std::stod(words.at(2)) / 1e3),
        loss_(std::stod(words.at(3))) {
    for (const std::string_view source : split(words.at(4), ',')) sources_.push_back(wire::parse_ipv4(source).value());
    const auto port = static_cast<std::uint16_t>(std::stoi(words.at(5)));
    for (const std::string& pair : std::span(words).subspan(6)) {
      const auto ends = split(pair, '=');
      forwarders_.push_back(
          {open_socket({wire::parse_ipv4(ends.at(0)).value(), port}), {wire::parse_ipv4(ends.at(1)).value(), port}});
    }
  }

  void take_turn() {
    if (moved_ != moves) {
      moved_ = moves;
      for (Forwarder& forwarder : forwarders_) forwarder.callers.clear();
    }
    for (Forwarder& forwarder : forwarders_) {
      while (const auto datagram = forwarder.socket->receive()) {
        Socket& onward = forwarder.callers[datagram->from];
        if (!onward) onward = open_socket({sources_.at(moved_ % sources_.size()), 0});
        hold(onward, forwarder.target, *datagram);
      }
      for (const auto& [caller, onward] : forwarder.callers) {
        while (const auto datagram = onward->receive()) hold(forwarder.socket, caller, *datagram);
      }
    }
    const TrueTime now = native::machine_now();
    while (!held_.empty() && held_.begin()->first <= now) {
      const Held due = std::move(held_.extract(held_.begin()).mapped());
      if (const Socket from = due.from.lock()) from->send_now(due.to, due.bytes);
    }
    if (now >= report_due_) {
      report_due_ = now + 1s;
      fmt::print("passed {} lost {} reordered {}\n", passed_, lost_, reordered_);
      std::fflush(stdout);
    }
    // A datagram's delay counts from its stamp, so the path need not be woken by each.
    const timespec tick{0, 100'000};
    ppoll(nullptr, 0, &tick, nullptr);
  }

 private:
  struct Forwarder {
    Socket socket;
    wire::Endpoint target;
    std::map<wire::Endpoint, Socket> callers{};
  };
  struct Held {
    std::weak_ptr<UdpSocket> from;
    wire::Endpoint to;
    std::vector<std::uint8_t> bytes;
  };

  void hold(const Socket& from, wire::Endpoint to, const UdpSocket::Datagram& datagram) {
    if (random_.chance(loss_)) {
      ++lost_;
      return;
    }
    ++passed_;
    const TrueTime due = datagram.arrived + least_ + from_seconds(jitter_ * std::exp(kSpread * random_.normal()));
    TrueTime& latest = latest_[{from.get(), to}];
    reordered_ += due < latest ? 1 : 0;
    latest = std::max(latest, due);
    held_.emplace(due, Held{from, to, {datagram.bytes.begin(), datagram.bytes.end()}});
  }

  Random random_;
  Duration least_;
  double jitter_;
  double loss_;
  std::vector<wire::Ipv4> sources_;
  std::deque<Forwarder> forwarders_;
  std::multimap<TrueTime, Held> held_;
  std::map<std::pair<UdpSocket*, wire::Endpoint>, TrueTime> latest_;
  int moved_ = 0;
  TrueTime report_due_;
  std::uint64_t passed_ = 0;
  std::uint64_t lost_ = 0;
  std::uint64_t reordered_ = 0;
};

}  // namespace
}  // namespace corvane

int main(int count, char** words) {
  std::signal(SIGUSR1, [](int) { ++corvane::moves; });
  corvane::Path path({words + 1, words + count});
  for (;;) path.take_turn();
}
