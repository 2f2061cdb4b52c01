// The datagrams of a trunk, before and behind its key.
#include "trunk/trunk.hpp"

#include <deque>
#include <utility>

#include "fuzz/tape.hpp"
#include "wire/ethernet.hpp"

namespace corvane::fuzz {
namespace {

constexpr wire::Endpoint kListener{{1}, 1};
constexpr wire::Endpoint kCaller{{2}, 2};
constexpr wire::Endpoint kStranger{{3}, 3};
constexpr trunk::Key kKey{1};

struct Outbox final : trunk::Transport {
  void send_now(wire::Endpoint, Bytes datagram) override { datagrams.push_back(blob_of(datagram)); }
  MutableBytes queue(wire::Endpoint, std::size_t size) override { return datagrams.emplace_back(size); }
  std::deque<Blob> take() { return std::exchange(datagrams, {}); }

  std::deque<Blob> datagrams;
};

/// A listening trunk, and a caller that has the key and says whatever it likes.
struct Ends {
  Ends() {
    caller.tend(now);
    while (listener.status().channel.sessions == 0) exchange();
  }

  void exchange() {
    for (const Blob& datagram : from_caller.take()) listener.receive(datagram, kCaller, now);
    listener.flush(now += 3ms);
    for (const Blob& datagram : from_listener.take()) {
      handshake.push_back(datagram);
      if (const auto content = caller.receive(datagram, kListener, now)) contents.push_back(blob_of(*content));
    }
    if (caller.has_session()) caller.send_now(Blob(25, 0));  // a probe
  }

  LocalTime now{1'000'000'000};
  Outbox from_caller;
  Outbox from_listener;
  std::size_t frames = 0;
  Inputs handshake;
  Inputs contents;
  trunk::Channel caller{0, {kKey}, kListener, trunk::kLeastMtu, from_caller};
  trunk::Trunk listener{{.keys = {kKey}, .mtu = trunk::kLeastMtu, .latency = 20ms, .bits_per_second = 1'000'000},
                        from_listener,
                        [this](Bytes frame, LocalTime arrived) {
                          CORVANE_ASSERT(frame.size() >= wire::kEthernetHeaderSize);
                          CORVANE_ASSERT(blob_of(frame).size() <= wire::kMaxFrameSize && arrived <= now);
                          ++frames;
                          echoes.push_back(blob_of(frame));
                        }};
  Inputs echoes;
};

void feed(Bytes input) {
  Ends ends;
  for (const Blob& piece : pieces_of(input)) {
    const std::size_t frames = ends.frames;
    ends.listener.receive(piece, kStranger, ends.now);
    CORVANE_ASSERT(!ends.caller.receive(piece, kStranger, ends.now) && ends.frames == frames);
    CORVANE_ASSERT(ends.listener.status().peer == kCaller && ends.listener.status().channel.sessions == 1);
    CORVANE_ASSERT(ends.caller.peer() == kListener && ends.caller.counts().sessions == 1);

    ends.caller.send_now(Bytes(piece).first(std::min(piece.size(), ends.caller.content_bytes())));
    for (const Blob& frame : std::exchange(ends.echoes, {})) ends.listener.send(frame, ends.now);
    ends.exchange();
  }
}

Inputs seeds() {
  Inputs made{joined(Ends().handshake)};
  for (const Blob& frame : sample_frames()) {
    Ends ends;
    while (!ends.listener.has_carrier()) ends.exchange();
    for (int copy = 0; copy < 3; ++copy) ends.listener.send(frame, ends.now);
    ends.exchange();
    ends.contents.push_back({static_cast<std::uint8_t>(trunk::Kind::want), 0, 0, 0, 0, 0, 0, 0, 0});
    made.push_back(joined(ends.contents));
  }
  return made;
}

const Enlist trunk_target("trunk", {feed, seeds});

}  // namespace
}  // namespace corvane::fuzz
