#include "native/interface_port.hpp"

#include <spdlog/spdlog.h>

#include <boost/circular_buffer.hpp>

#include "native/leg_stamper.hpp"
#include "native/raw_socket.hpp"
#include "wire/arp.hpp"
#include "wire/classify.hpp"

namespace corvane::native {
namespace {

constexpr Duration kLinkCheckInterval = 50ms;

/// A stamp that has not come by then never will.
constexpr Duration kLongestStampWait = 100ms;

constexpr std::size_t kMacBytes = 6;

class InterfacePort final : public ports::Port {
 public:
  InterfacePort(ports::Poller& poller, Interface interface, wire::Ipv4 host, RawSocket others, RawSocket streams)
      : interface_(std::move(interface)),
        host_(host),
        stamper_(interface_.name(), std::bind_front(ask_for_card, interface_.name()), machine_now()),
        others_(poller, std::move(others)),
        streams_(poller, std::move(streams)) {
    check_link(machine_now());
  }

  bool receive(TrueTime now, std::size_t most, Receiver& receiver) override {
    if (!awaited_.empty() || others_.watch.has_fired()) take_departures(now, receiver);
    const bool has_left_others = drain(others_, now, most, receiver);
    return drain(streams_, now, most, receiver) || has_left_others;
  }

  void send(Bytes frame, TrueTime /*at*/, platform::StampTag tag) override {
    if (!has_carrier()) return;
    wire::FrameBuffer buffer;
    if (card_ && frame.size() >= kMacBytes &&
        load_be<std::uint64_t, kMacBytes>(frame.data()) == wire::mac_of(host_).bits)
      frame = with_address(frame, 0, *card_, buffer);
    const std::optional<wire::Datagram> event = tag == platform::kNoStamp ? std::nullopt : wire::peek_udp(frame);
    const TrueTime now = event ? machine_now() : TrueTime{};
    if (!others_.socket.send(frame, event ? stamper_.prepare_departure(event->payload, now) : Stamper::none)) {
      ++losses_;
    } else if (event) {
      awaited_.push_back({tag, now + kLongestStampWait, digest_of(event->payload)});
    }
  }

  TrueTime flush(TrueTime now) override {
    if (now >= link_due_) check_link(now);
    return link_due_;
  }

  TrueTime prepare_to_sleep() override {
    others_.watch.resume();
    streams_.watch.resume();
    return std::min(others_.early ? others_.early->at : TrueTime::never(),
                    streams_.early ? streams_.early->at : TrueTime::never());
  }

  bool has_carrier() const override { return is_enabled_ && is_running_; }
  void set_enabled(bool enabled) override { is_enabled_ = enabled; }
  bool stamps_departures() const override { return true; }
  timing::StampQuality stamp_quality() const override { return stamper_.quality(); }
  std::uint64_t losses() const override { return losses_; }

 private:
  struct Arrival {
    Bytes frame;
    TrueTime at;
  };

  struct Inlet {
    Inlet(ports::Poller& poller, RawSocket opened) : socket(std::move(opened)), watch(poller, socket.number(), [] {}) {}

    RawSocket socket;
    ports::Poller::Watch watch;
    std::optional<Arrival> early;  ///< it came after the turn began, and waits for the next
  };

  /// The kernel gives a stamped frame back whole, perhaps padded, and it is known again by its PTP header.
  struct AwaitedStamp {
    platform::StampTag tag;
    TrueTime until;
    std::size_t digest;
  };

  static std::size_t digest_of(Bytes message) {
    constexpr std::size_t kHeaderBytes = 34;
    return std::hash<std::string_view>()(
        {reinterpret_cast<const char*>(message.data()), std::min(message.size(), kHeaderBytes)});
  }

  static Bytes with_address(Bytes frame, std::size_t offset, wire::Mac address, wire::FrameBuffer& buffer) {
    copy_bytes(frame, buffer.data());
    store_be<std::uint64_t, kMacBytes>(&buffer[offset], address.bits);
    return Bytes(buffer).first(frame.size());
  }

  void check_link(TrueTime now) {
    link_due_ = now + kLinkCheckInterval;
    const LinkState state = interface_.state();
    const bool is_replaced = std::exchange(index_, state.index) != state.index;
    if (is_replaced && index_ != 0) {
      stamper_.note_new_interface();
      const Result<> moved = others_.socket.move_to(index_).and_then([&] { return streams_.socket.move_to(index_); });
      if (!moved) spdlog::warn("{}: {}", interface_.name(), moved.error().message);
    }
    if (state.carrier && !is_running_) stamper_.note_link_up();
    is_running_ = state.carrier && !(is_replaced && is_running_);  // another interface is another cable
    stamper_.review(now);
  }

  bool drain(Inlet& inlet, TrueTime now, std::size_t most, Receiver& receiver) {
    for (std::size_t taken = 0; taken < most; ++taken) {
      if (!inlet.early) {
        const std::optional<Stamped> stamped = inlet.socket.receive();
        if (!stamped) return false;
        inlet.early = date(*stamped, now, taken == 0);
      }
      if (inlet.early && inlet.early->at > now) return false;
      const std::optional<Arrival> arrival = std::exchange(inlet.early, {});
      if (!arrival || arrival->at < now - kOldestFrame) {
        ++losses_;
      } else if (has_carrier()) {
        host_ == wire::Ipv4{} ? receiver.arrived(arrival->frame, arrival->at) : take_from_host(*arrival, receiver);
      }
    }
    return true;
  }

  /// Nothing for a frame that is damaged, or for an event message with no stamp that can be trusted.
  std::optional<Arrival> date(Stamped stamped, TrueTime now, bool is_first) {
    const Bytes frame = stamped.datagram.payload;
    if (frame.size() < wire::kEthernetHeaderSize) return std::nullopt;
    const std::optional<wire::Datagram> datagram = wire::peek_udp(frame);
    const bool is_event = datagram && datagram->destination.port == wire::ptp::kEventPort;
    if (is_event || is_first) stamper_.compare_clocks(is_event);
    if (!is_event) return Arrival{frame, std::min(now, stamper_.kernel_time(stamped).value_or(now))};
    stamped.datagram = *datagram;
    const std::optional<TrueTime> at = stamper_.time_arrival(stamped, now);
    return at ? std::optional(Arrival{frame, *at}) : std::nullopt;
  }

  void take_from_host(const Arrival& arrival, Receiver& receiver) {
    const std::optional<wire::Frame> frame = wire::parse_frame(arrival.frame);
    wire::FrameBuffer buffer;
    if (frame && frame->content == wire::Content::arp) {
      const std::optional<wire::ArpRequest> request = wire::parse_arp_request(frame->datagram.payload);
      if (!request || request->asker != host_ || request->target == host_) return;
      others_.socket.send(wire::build_arp_reply_frame(buffer, *request));
    } else if (frame && frame->datagram.source.address == host_) {
      card_ = frame->source;
      receiver.arrived(with_address(arrival.frame, kMacBytes, wire::mac_of(host_), buffer), arrival.at);
    } else {
      receiver.arrived(arrival.frame, arrival.at);
    }
  }

  void take_departures(TrueTime now, Receiver& receiver) {
    const std::span<const Stamped> batch = others_.socket.departures(*inbox_);
    if (!batch.empty()) stamper_.compare_clocks(true);
    for (const Stamped& stamped : batch) {
      const std::optional<wire::Datagram> sent = wire::peek_udp(stamped.datagram.payload);
      const auto awaited =
          std::ranges::find(awaited_, digest_of(sent ? sent->payload : Bytes{}), &AwaitedStamp::digest);
      const std::optional<TrueTime> at = stamper_.time_departure(stamped, now);
      if (awaited != awaited_.end() && at) receiver.departed(awaited->tag, *at);
    }
    while (!awaited_.empty() && awaited_.front().until < now) awaited_.pop_front();
  }

  Interface interface_;
  wire::Ipv4 host_;
  std::optional<wire::Mac> card_;  ///< the host's own
  LegStamper stamper_;
  Inlet others_;
  Inlet streams_;
  std::unique_ptr<Inbox> inbox_ = std::make_unique<Inbox>();
  boost::circular_buffer<AwaitedStamp> awaited_{64};
  int index_ = 0;
  bool is_running_ = false;
  bool is_enabled_ = true;
  TrueTime link_due_;
  std::uint64_t losses_ = 0;
};

}  // namespace

Result<std::unique_ptr<ports::Port>> open_interface_port(ports::Poller& poller, const std::string& interface,
                                                         wire::Ipv4 host) {
  if (interface.empty() || interface.size() >= IFNAMSIZ)
    return fail("\"{}\" cannot be an interface: a name has 1 to {} bytes", interface, IFNAMSIZ - 1);
  Result<Interface> named = Interface::named(interface, {});
  if (!named) return tl::unexpected(named.error());
  Result<RawSocket> others = RawSocket::open(RawSocket::Takes::others);
  Result<RawSocket> streams = RawSocket::open(RawSocket::Takes::streams);
  if (!others || !streams) return fail("{}: {}", interface, (others ? streams : others).error().message);
  return std::make_unique<InterfacePort>(poller, std::move(*named), host, std::move(*others), std::move(*streams));
}

}  // namespace corvane::native
