#include "trunk/udp_port.hpp"

#include <spdlog/spdlog.h>

#include <boost/circular_buffer.hpp>

#include "native/host_clock.hpp"
#include "trunk/host_lookup.hpp"
#include "trunk/udp_socket.hpp"
#include "wire/address_text.hpp"
#include "wire/classify.hpp"

namespace corvane::trunk {
namespace {

/// More than the clocks at both ends say in a turn.
constexpr std::size_t kMostWaitingStamps = 64;

/// With less, a switch that is kept off its core for so long loses what then has to be repaired.
constexpr Duration kLeastBuffered = 20ms;
constexpr std::size_t kEnoughBuffer = 4 << 20;

/// However much junk comes, it wakes an idle switch no more often than this, or than its tick.
constexpr Duration kBetweenWakes = 1ms;

/// A router that tracked the flow while its NAT was being set up spoils it for as long as the same port keeps sending.
constexpr Duration kSilenceBeforeRedialling = 2s;

constexpr Duration kBetweenWarnings = 10s;

/// A frame that is too late to play may still be wanted by a controller.
constexpr Duration kShortestRepair = 20ms;

std::size_t bytes_in(Duration span, const Settings& settings) {
  return static_cast<std::size_t>(static_cast<double>(settings.bits_per_second) / 8 * seconds(span));
}

/// All that could still play. A switch that is behind would only fall further behind by asking for it again.
std::size_t buffer_for(const Settings& settings) { return bytes_in(settings.latency, settings) + (1 << 20); }

// A trunk takes the machine's raw clock for its oscillator.
LocalTime local(TrueTime time) { return {time.ns}; }
TrueTime raw(LocalTime time) { return {time.ns}; }

class UdpPort final : public ports::Port {
 public:
  UdpPort(ports::Poller& poller, std::string name, std::unique_ptr<UdpSocket> socket, const Settings& settings,
          const std::string& host)
      : name_(std::move(name)),
        poller_(poller),
        settings_(settings),
        socket_(std::move(socket)),
        trunk_(settings, *socket_, [this](Bytes frame, LocalTime at) { deliver(frame, raw(at)); }),
        calls_(settings.listener.has_value()) {
    socket_->set_marks(settings.marks);
    watch_.emplace(poller, socket_->descriptor(), [] {});
    if (const auto address = wire::parse_ipv4(host)) {
      trunk_.set_listeners_address(*address);
    } else if (!host.empty()) {
      lookup_.emplace(host);
    }
  }

  // PTP is read in its place among media. Its stamp does not depend on that.
  bool receive(TrueTime now, std::size_t most, Receiver& receiver) override {
    now_ = now;
    receiver_ = &receiver;
    for (; !departures_.empty() && departures_.front().at <= now; departures_.pop_front())
      receiver.departed(departures_.front().tag, departures_.front().at);
    for (; !early_.empty() && early_.front().at <= now; early_.pop_front())
      receiver.arrived(Bytes(early_.front().bytes).first(early_.front().size), early_.front().at);
    delivered_ = 0;
    for (std::size_t datagrams = 0; datagrams < most && delivered_ < most; ++datagrams) {
      const std::optional<UdpSocket::Datagram> datagram = socket_->receive();
      if (!datagram) return false;
      if (is_enabled_) hear(*datagram);
    }
    return true;
  }

  void send(Bytes frame, TrueTime /*at*/, platform::StampTag tag) override {
    if (!has_carrier()) return;
    const bool is_timing = tag != platform::kNoStamp || wire::classify(frame) == wire::Traffic::timing;
    const TrueTime now = is_timing ? native::machine_now() : now_;
    if (trunk_.send(frame, local(now)) && tag != platform::kNoStamp) departures_.push_back({tag, now});
  }

  TrueTime flush(TrueTime now) override {
    if (!is_enabled_) return TrueTime::never();
    if (calls_) keep_calling(now);
    const TrueTime due = raw(trunk_.flush(local(native::machine_now())));
    socket_->send_queue();
    report(now);
    return departures_.empty() && early_.empty() ? due : now;
  }

  TrueTime prepare_to_sleep() override {
    if (watch_->has_fired()) {
      if (now_ < resumed_ + kBetweenWakes) return now_;
      watch_->resume();
      resumed_ = now_;
    }
    return socket_->holds_datagrams() ? now_ : TrueTime::never();
  }

  void follow(const ShowSettings& show) override {
    socket_->set_marks(show.marks);
    const Duration latency = std::max(show.longest_latency, kShortestRepair);
    if (std::exchange(settings_.latency, latency) == latency) return;
    trunk_.set_latency(latency);
    socket_->set_buffer_bytes(buffer_for(settings_));
  }

  bool has_carrier() const override { return is_enabled_ && trunk_.has_carrier(); }
  void set_enabled(bool enabled) override { is_enabled_ = enabled; }
  bool stamps_departures() const override { return true; }
  timing::StampQuality stamp_quality() const override { return kStampQuality; }
  std::uint64_t losses() const override { return too_old_ + trunk_.status().pieces.unrepaired; }

 private:
  struct Departure {
    platform::StampTag tag;
    TrueTime at;
  };

  /// PTP that came after the turn began. To give it the turn's time would make its stamp early.
  struct Early {
    wire::FrameBuffer bytes;
    std::size_t size;
    TrueTime at;
  };

  // A handshake is answered from wherever it was sent to, but only the caller in service moves the trunk's own address.
  void hear(const UdpSocket::Datagram& datagram) {
    heard_at_ = now_;
    if (!calls_) socket_->send_from(datagram.to);
    if (trunk_.receive(datagram.bytes, datagram.from, local(datagram.arrived)) && !calls_) called_ = datagram.to;
    socket_->send_from(called_);
  }

  void keep_calling(TrueTime now) {
    if (trunk_.has_carrier()) {
      heard_at_ = now;
      return;
    }
    if (lookup_) trunk_.set_listeners_address(lookup_->address());
    if (now - heard_at_ < kSilenceBeforeRedialling) return;
    heard_at_ = now;
    if (lookup_) lookup_->ask_again();
    watch_.reset();
    socket_->take_new_port();
    watch_.emplace(poller_, socket_->descriptor(), [] {});
  }

  void deliver(Bytes frame, TrueTime at) {
    ++delivered_;
    if (at < now_ - kOldestFrame) {
      ++too_old_;
    } else if ((at > now_ || !early_.empty()) && wire::classify(frame) == wire::Traffic::timing) {
      early_.push_back({{}, frame.size(), at});
      copy_bytes(frame, early_.back().bytes.data());
    } else {
      receiver_->arrived(frame, std::min(at, now_));
    }
  }

  void report(TrueTime now) {
    if (trunk_.has_carrier() == had_carrier_ && now < warning_due_) return;
    const Trunk::Status status = trunk_.status();
    if (trunk_.has_carrier() && !had_carrier_) {
      spdlog::info("the trunk {} leads to {}:{}, with a round trip of {:.2f} ms", name_,
                   wire::dotted(status.peer->address), status.peer->port, milliseconds(*status.round_trip));
      if (status.has_narrowed && std::exchange(told_mtu_, status.mtu) != status.mtu) {
        spdlog::warn(
            "the path of the trunk {} drops longer datagrams and fragments, so the trunk now uses an MTU of {}; "
            "lower `mtu` in the machines file, and it will play at once after a restart",
            name_, status.mtu);
      }
    }
    had_carrier_ = trunk_.has_carrier();
    if (now < warning_due_) return;
    warning_due_ = now + kBetweenWarnings;
    if (const std::uint64_t lost = status.pieces.unrepaired - warned_.pieces.unrepaired; lost > 0)
      spdlog::warn("the trunk {} has lost {} datagrams that could not be repaired in time", name_, lost);
    if (status.channel.rivals > warned_.channel.rivals && status.channel.sessions == warned_.channel.sessions) {
      spdlog::warn("a second machine has the keys of the trunk {}; the one at {} keeps it, so switch the other off",
                   name_, wire::dotted(status.peer->address));
    }
    if (lookup_ && lookup_->address() == wire::Ipv4{}) {
      spdlog::warn(
          "the trunk {} cannot find the host \"{}\", and keeps trying; check the name and the name server, or "
          "give its IPv4 address",
          name_, lookup_->host());
    } else if (status.channel.sessions == 0 && status.peer && !std::exchange(has_told_of_no_answer_, true)) {
      spdlog::warn(
          "the trunk {} has no answer from {}:{}; check that its switch runs, that UDP gets there, and that both "
          "machines have their folders from the same deployment",
          name_, wire::dotted(status.peer->address), status.peer->port);
    }
    warned_ = status;
  }

  std::string name_;
  ports::Poller& poller_;
  Settings settings_;
  std::unique_ptr<UdpSocket> socket_;
  std::optional<ports::Poller::Watch> watch_;
  Trunk trunk_;
  bool is_enabled_ = true;

  bool calls_;
  std::optional<HostLookup> lookup_;
  TrueTime heard_at_ = native::machine_now();  ///< or when it last took a new port
  wire::Ipv4 called_;                          ///< of a listener: the address by which its caller knows it

  TrueTime now_;  ///< of the turn
  TrueTime resumed_;
  Receiver* receiver_ = nullptr;
  std::size_t delivered_ = 0;
  boost::circular_buffer<Departure> departures_{kMostWaitingStamps};
  boost::circular_buffer<Early> early_{kMostWaitingStamps};
  std::uint64_t too_old_ = 0;

  bool had_carrier_ = false;
  bool has_told_of_no_answer_ = false;
  std::size_t told_mtu_ = 0;
  TrueTime warning_due_ = native::machine_now() + kBetweenWarnings;
  Trunk::Status warned_;
};

}  // namespace

Result<std::unique_ptr<ports::Port>> UdpPorts::open(ports::Poller& poller, std::string name, const Settings& settings,
                                                    const std::string& host) {
  const std::size_t buffer_bytes = buffer_for(settings);
  if (!settings.listener) listening_.push_back(settings.number);
  Result<std::unique_ptr<UdpSocket>> socket = settings.listener
                                                  ? UdpSocket::open({own_.address, 0}, buffer_bytes)
                                                  : UdpSocket::open_shared(own_, buffer_bytes, listening_);
  if (!socket) return fail("the trunk {}: {}", name, socket.error().message);
  if (const std::size_t least = std::min(bytes_in(kLeastBuffered, settings), kEnoughBuffer);
      (*socket)->buffer_bytes() < least) {
    spdlog::warn("the trunk {} has a buffer of only {} bytes; raise net.core.rmem_max and wmem_max to {} or more", name,
                 (*socket)->buffer_bytes(), least);
  }
  return std::make_unique<UdpPort>(poller, std::move(name), std::move(*socket), settings, host);
}

}  // namespace corvane::trunk
