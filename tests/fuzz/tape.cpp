#include "fuzz/tape.hpp"

#include <set>

#include "scenario/load.hpp"
#include "show/tree.hpp"
#include "sim/simulate.hpp"
#include "wire/classify.hpp"
#include "worlds/modelled_node.hpp"
#include "worlds/scratch.hpp"

namespace corvane::fuzz {
namespace {

constexpr auto kShow = R"(
  name = "Booth"
  latency = "4ms"
  switch = [{ name = "core" }, { name = "edge", uplink = "core" }]
  grandmaster = [{ name = "gm", switch = "core" }, { name = "backup", switch = "edge", priority1 = 200 }]
  controller = [{ name = "controller", switch = "core" }]
  wall = [{ name = "wall", switch = "edge" }]
  device = [{ name = "box", kind = "stage-box", switch = "core" },
            { name = "amp", kind = "amplifier", switch = "edge", outputs = 6, first_display = 3, displays = 1 }]
  stream = [{ name = "drums", from = "box" }, { name = "keys", from = "box", channels = 1 },
            { name = "camera", from = "box", picture = "16x4" }, { name = "talkback", from = "amp", channels = 1 }]
  route = [{ stream = ["drums", "camera"], to = "amp" }, { stream = "talkback", to = "box" }])";

constexpr auto kScenario = R"(
  duration = "3.2s"
  event = [{ at = "2.5s", do = "save-scene", scene = "encore" },
           { at = "3.17s", do = "edit-routes", edits = 2 }])";

constexpr Duration kMediaKept = 25ms;

bool is_media(Bytes frame) {
  return wire::classify(frame) == wire::Traffic::audio || wire::classify(frame) == wire::Traffic::video;
}

/// Stands between a node and its hardware.
class TapeDeck final : public platform::Node, platform::Ports, platform::Disk {
 public:
  TapeDeck(const show::Show& show, NodeId node, const platform::Platform& real, platform::Ports& ports,
           control::ControllerApi** desk, Tape& tape)
      : real_(real), ports_(ports), tape_(tape) {
    tape.entropy = real.entropy;
    tape.calendar = Duration{real.clock.calendar().ns - real.clock.now().ns};
    node_ = worlds::assemble_node(
        show, node, {real.clock, real.converters, real.reporter, *this, real.keys, real.entropy}, *this, desk);
  }

  void on_frame(PortId port, Bytes frame, LocalTime arrived) override {
    events_.push_back({port, Tape::Arrival{blob_of(frame), arrived}});
    node_->on_frame(port, frame, arrived);
  }
  void on_departure(PortId port, platform::StampTag tag, LocalTime departed) override {
    events_.push_back({port, Tape::Departure{tag, departed}});
    node_->on_departure(port, tag, departed);
  }
  void on_carrier(PortId port, bool up) override {
    events_.push_back({port, Tape::Carrier{up}});
    node_->on_carrier(port, up);
  }
  LocalTime run() override {
    const LocalTime next = node_->run();
    tape_.turns.push_back({real_.clock.now(), std::exchange(events_, {}), std::exchange(acted_, false)});
    return next;
  }

 private:
  PortId count() const override { return ports_.count(); }
  void send(PortId port, Bytes frame, platform::StampTag tag) override {
    acted_ |= !is_media(frame);
    ports_.send(port, frame, tag);
  }
  void commit(Transaction transaction, LocalTime now) override {
    corvane::apply(transaction, tape_.disk);
    real_.disk.commit(std::move(transaction), now);
  }
  std::optional<platform::DiskEvent> poll(LocalTime now) override { return real_.disk.poll(now); }
  LocalTime next_poll(LocalTime now) const override { return real_.disk.next_poll(now); }

  platform::Platform real_;
  platform::Ports& ports_;
  Tape& tape_;
  std::vector<Tape::Event> events_;
  bool acted_ = false;
  std::unique_ptr<platform::Node> node_;
};

/// Media is nearly all of a tape, and only its last moments are needed.
void thin_out(std::vector<Tape::Turn>& turns) {
  const LocalTime kept_from = turns.back().now - kMediaKept;
  for (Tape::Turn& turn : turns) {
    std::erase_if(turn.events, [&](const Tape::Event& event) {
      const auto* arrival = std::get_if<Tape::Arrival>(&event.what);
      return arrival && is_media(arrival->frame) && turn.now < kept_from;
    });
  }
  turns.front().spoke = true;  // The first turn is kept, as it says when the node booted.
  std::erase_if(turns, [](const Tape::Turn& turn) { return turn.events.empty() && !turn.spoke; });
}

Recording record(const std::filesystem::path& folder) {
  Recording made{show::parse_show(kShow).value(), {}, folder};
  made.tapes.resize(made.show.nodes.size());
  worlds::RunOptions options{.out = folder};
  options.assemble = [&](const show::Show& show, NodeId node, const platform::Platform& real, platform::Ports& ports,
                         control::ControllerApi** desk) {
    return std::make_unique<TapeDeck>(show, node, real, ports, desk, made.tapes[node]);
  };
  CORVANE_ASSERT(worlds::simulate(made.show, show::parse_scenario(kScenario, made.show).value(), options));
  for (Tape& tape : made.tapes) thin_out(tape.turns);
  return made;
}

}  // namespace

NodeId Recording::node(std::string_view name) const { return show::find_node(show, name).value(); }

const Recording& recording() {
  static const evidence::Scratch folder;
  static const Recording made = record(folder.path());
  return made;
}

Inputs sample_frames() {
  Inputs frames;
  std::set<std::pair<wire::Traffic, std::size_t>> seen;
  for (const Tape& tape : recording().tapes) {
    for (const Tape::Turn& turn : tape.turns) {
      for (const Tape::Event& event : turn.events) {
        const auto* arrival = std::get_if<Tape::Arrival>(&event.what);
        if (arrival && seen.emplace(wire::classify(arrival->frame), arrival->frame.size()).second) {
          frames.push_back(arrival->frame);
        }
      }
    }
  }
  return frames;
}

Inputs sample_payloads(const std::function<bool(const wire::Frame&)>& wanted) {
  Inputs payloads;
  for (const Blob& bytes : sample_frames()) {
    const wire::Frame frame = wire::parse_frame(bytes).value();
    if (wanted(frame)) payloads.push_back(blob_of(frame.datagram.payload));
  }
  return payloads;
}

}  // namespace corvane::fuzz
