#include "fuzz/stand.hpp"

#include "assembly/assemble.hpp"
#include "base/overloaded.hpp"
#include "worlds/modelled_node.hpp"
#include "worlds/run.hpp"

namespace corvane::fuzz {

Stand::Stand(std::string_view node, Contents disk)
    : tape_(recording().tapes[recording().node(node)]),
      ports_(static_cast<PortId>(recording().show.nodes[recording().node(node)].ports.size())),
      keys_(worlds::keys_given_to({std::string(node), recording().show.nodes[recording().node(node)].role},
                                  control::Keyring::none())),
      now_(tape_.turns.front().now),
      disk_news_(platform::DiskOpened{std::move(disk)}) {
  const platform::Platform platform{*this, *this, *this, *this, keys_, tape_.entropy};
  node_ = worlds::assemble_node(recording().show, recording().node(node), platform, *this, &desk_);
}

Stand& Stand::warm_up() {
  play(tape_.turns.size() - std::min(kOpenTurns, tape_.turns.size()));
  return *this;
}

void Stand::play(std::size_t turns) {
  for (; turns > 0 && played_ < tape_.turns.size(); --turns) {
    const Tape::Turn& turn = tape_.turns[played_++];
    now_ = turn.now;
    for (const Tape::Event& event : turn.events) deliver(event);
    run();
  }
}

void Stand::play_out() {
  play(tape_.turns.size());
  for (Duration pause = 500us; pause < 100s; pause *= 3) {
    now_ += pause;
    run();
  }
}

void Stand::give(const Tape::Event& event) {
  deliver(event);
  run();
}

void Stand::deliver(const Tape::Event& event) {
  std::visit(Overloaded{[&](const Tape::Arrival& it) { node_->on_frame(event.port, it.frame, it.at); },
                        [&](const Tape::Departure& it) { node_->on_departure(event.port, it.tag, it.at); },
                        [&](const Tape::Carrier& it) { node_->on_carrier(event.port, it.up); }},
             event.what);
}

void Stand::run() { node_->run(); }

// Once set, a clock only slews.
void Stand::steer(const Timeline& timeline) {
  CORVANE_ASSERT(!timeline_ || abs(timeline.show_time(now_) - timeline_->show_time(now_)) < 10ns);
  CORVANE_ASSERT(std::abs(timeline.rate) < 1e-3);
  timeline_ = timeline;
}

bool Stand::capture(const media::Stream&, media::PacketNumber, MutableBytes content) {
  std::ranges::fill(content, 0);
  return false;
}

// Nothing plays twice.
bool Stand::play(const media::Block& block) {
  CORVANE_ASSERT(!blob_of(block.content).empty());
  const bool video = std::holds_alternative<media::VideoFormat>(block.route.stream.format);
  CORVANE_ASSERT(fired_.emplace(block.route.output, video ? block.packet : block.fire.n).second);
  return true;
}

void Stand::send(PortId port, Bytes frame, platform::StampTag) {
  CORVANE_ASSERT(port < ports_ && wire::parse_frame(frame));
}

void Stand::commit(Transaction, LocalTime) {
  CORVANE_ASSERT(!disk_news_);
  disk_news_ = platform::DiskCommitted{};
}

}  // namespace corvane::fuzz
