// Our own formats: control messages, the rig's bundles, and the datagrams between machines, each before and behind its
// key.
#include "control/codec.hpp"
#include "fuzz/forgery.hpp"
#include "fuzz/tape.hpp"
#include "rig/bundle.hpp"
#include "rig/fleet/agreed_events.hpp"
#include "rig/fleet/peer.hpp"

namespace corvane::fuzz {
namespace {

// ---- Control messages

struct Tray final : control::Outlet {
  void send(Leg, NodeId, Bytes datagram) override { datagrams.push_back(blob_of(datagram)); }
  void commit(Transaction) override {}
  control::KeyStore& keys() override { return key_store; }

  control::KeyStore key_store;
  Inputs datagrams;
};

void feed_control(Bytes input) {
  Tray tray;
  Tray stranger;
  stranger.key_store.replace({"", {control::KeyGeneration::of_show(0, {1})}});
  const NodeId self = input.size() >= 12 ? load_be<NodeId>(&input[8]) : 0;
  control::ControlTransport courier(self, tray);
  for (const Blob& datagram : pieces_of(input)) {
    CORVANE_ASSERT(!control::ControlTransport(self, stranger).receive(datagram).authentic);
    const std::optional<control::Message> message = courier.receive(signed_with_the_key(datagram)).message;
    if (!message) continue;
    control::ControlTransport echo(0, tray);
    echo.send(0, *message, {});
    std::optional<control::Message> again;
    for (const Blob& piece : std::exchange(tray.datagrams, {})) again = echo.receive(piece).message;
    CORVANE_ASSERT(again && control::encode(*again) == control::encode(*message));
  }
}

Inputs control_messages() {
  return sample_payloads([](const wire::Frame& it) { return it.datagram.destination.port == control::kUdpPort; });
}

// ---- Bundles

constexpr rig::RunToken kRun = 0x1122'3344'5566'7788;

struct Ports final : rig::FrameSink {
  void arrive(PortId port, Bytes frame, TrueTime arrival) override {
    CORVANE_ASSERT(port < 2 && !frame.empty() && frame.size() <= wire::kMaxFrameSize);
    CORVANE_ASSERT(arrival >= TrueTime{} && arrival < TrueTime::never());
    frames.push_back(blob_of(frame));
  }

  Inputs frames;
};

Inputs bundled(const Inputs& frames) {
  Inputs bundles;
  rig::BundleWriter writer(kRun, 1, 200);
  const auto ship = [&] { bundles.push_back(blob_of(writer.take())); };
  for (const Blob& frame : frames) writer.add(frame, TrueTime{} + 1s, ship);
  if (!writer.empty()) ship();
  return bundles;
}

Inputs unbundled(const Inputs& bundles, TrueTime origin) {
  Ports ports;
  rig::BundleReader reader(kRun, 2);
  for (const Blob& bundle : bundles) {
    const std::size_t before = ports.frames.size();
    CORVANE_ASSERT(reader.read(bundle, ports, origin) || ports.frames.size() == before);
  }
  return ports.frames;
}

void feed_bundles(Bytes input) {
  const Inputs frames = unbundled(pieces_of(input), TrueTime{} + 1h * (input.size() % 2));
  CORVANE_ASSERT(unbundled(bundled(frames), {}) == frames);
}

Inputs bundles() {
  Inputs seeds;
  for (const Blob& frame : sample_frames()) seeds.push_back(joined(bundled({frame, frame})));
  return seeds;
}

// ---- Between machines

constexpr fleet::TunnelSpec kLine{.content_bytes = 300, .patience = 10ms, .bytes_per_second = 1};
constexpr fleet::MachineTime kNow{1'000'000'000};

void open_parcel(Bytes parcel) {
  if (parcel.empty()) return;
  fleet::unpack(parcel, [](LinkId, Bytes frame, TrueTime) { CORVANE_ASSERT(blob_of(frame).size() <= 1514); });
  fleet::AgreedEvents minutes, copy;
  minutes.merge(std::string(text_of(parcel.subspan(1))));
  for (const std::string& page : minutes.pages()) copy.merge(page);
  CORVANE_ASSERT(copy.digest() == minutes.digest());
}

/// One machine's end of its line to another, in run 1.
struct Machine {
  Machine() { time.begin(kNow, TrueTime{} + 1s); }
  void hear(Bytes content, fleet::MachineTime at) {
    const auto care_of = content.size() % 3 == 0 ? std::optional<show::MachineId>(2) : std::nullopt;
    peer.hear({1, ++letters, 5, {0, 6, care_of}, content}, at, 1);
  }

  Inputs sent;
  std::uint64_t letters = 0;
  fleet::RigTime time{2};
  fleet::Peer peer{
      1,
      {300, 10ms, 0},
      kLine,
      time,
      {[this](const fleet::Address&, Bytes it) { sent.push_back(blob_of(it)); }, open_parcel, [] { return 2; }}};
};

void feed_letters(Bytes input) {
  static fleet::Seal seal("a secret", 0);
  CORVANE_ASSERT(!seal.open(input));
  Machine machine;
  fleet::MachineTime now = kNow;
  for (const Blob& content : pieces_of(input)) {
    machine.hear(seal.open(seal.close({}, content)).value().content, now += 3ms);
    machine.peer.send_parcel(Bytes(content).first(1));
    machine.peer.send_note({.sent = now});
    machine.peer.flush(now);
    machine.peer.compare_time(now);
    machine.time.steer(now);
  }
  // No other machine can do more than lean on this one's time.
  CORVANE_ASSERT(abs(machine.time.at(now) - TrueTime{} - 1s - (now - kNow)) <= (now - kNow) / 100);
  machine.peer.log(now);
}

Inputs letters() {
  Inputs seeds;
  for (const Blob& frame : sample_frames()) {
    Machine machine;
    machine.peer.send_note({.run = 1, .rig_time = TrueTime{} + 1s, .sent = kNow, .echo = kNow});
    machine.hear(Blob(machine.sent.front()), kNow);
    fleet::Packer packer(kLine.batch_bytes(), [&](Bytes parcel) { machine.peer.send_parcel(parcel); });
    for (const LinkId link : {1, 2}) packer.add(link, frame, TrueTime{} + 1s);
    packer.flush();
    machine.peer.send_parcel(after({1}, blob_of("[5,0,1]\n[7,[\"cut\"]]\n")));
    machine.sent.push_back({2, 0, 0, 0, 0, 0, 0, 0, 1});
    seeds.push_back(joined(machine.sent));
  }
  return seeds;
}

const Enlist control("control", {feed_control, control_messages});
const Enlist bundle("bundle", {feed_bundles, bundles});
const Enlist tie_line("tie_line", {feed_letters, letters});

}  // namespace
}  // namespace corvane::fuzz
