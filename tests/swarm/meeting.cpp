#include "swarm/meeting.hpp"

#include <algorithm>

namespace corvane::swarm {
namespace {

using show::Role;

/// Any further, and the night would last too long if the clocks were left to slew.
constexpr Duration kLongestSlew = 12ms;

class Act {
 public:
  Act(const show::Show& show, Dice dice) : show_(show), dice_(dice), apart_(show.nodes.size()) {}

  /// Returns when the two times can meet.
  Duration black_out(Duration start) {
    divide(dice_.uniform(0.1, 0.5));
    const Duration dark = dice_.span(100ms, 4s);
    const Duration length = dark + dice_.span(1s, 16s);
    error_ = dice_.span(100us, dice_.chance(0.6) ? kLongestSlew / 2 : 48h) * (dice_.chance(0.5) ? 1 : -1);
    add(start, fmt::format("for = {}\ndo = \"power-off\"\nclock_error = {}\nnode = {}", quoted(dark), quoted(error_),
                           nodes([&](NodeId node) { return !apart_[node]; })));
    cut(start, length);
    return start + length;
  }

  Duration split(Duration start) {
    divide(0.5);
    cut(start, 1h);
    add(start + 5s, fmt::format("do = \"heat\"\nppm = {:.3f}\nramp = \"20s\"\nnode = {}", dice_.uniform(-2, 2),
                                nodes([&](NodeId node) { return apart_[node] && show::keeps_time(role(node)); })));
    return start + 1h;
  }

  /// Returns when every clock can have arrived.
  Duration bring_clocks_in(Duration met) {
    if (abs(error_) <= kLongestSlew / 2 && dice_.chance(0.5)) return met + 2 * kLongestSlew * 2000;
    return set_clocks(met + 3s + dice_.span(100ms, 8s));
  }

  Duration set_clocks(Duration at) {
    // By a pattern, so that it takes in the nodes that an apply adds.
    const std::string others = nodes([&](NodeId node) { return !show::keeps_time(role(node)); });
    add(at, "do = \"set-clock\"\nnode = \"*\"" + (others == "[]" ? "" : "\nexcept = " + others));
    return at;
  }

  const std::string& text() const { return text_; }

 private:
  Role role(NodeId node) const { return show_.nodes[node].role; }

  /// Sets some nodes apart, with a device among them and one not. Most others stay with their switches.
  void divide(double share) {
    for (NodeId node = 0; node < apart_.size(); ++node) apart_[node] = dice_.chance(share);
    for (const show::Link& link : show_.links) {
      if (dice_.chance(0.5)) apart_[link.lower.node] = apart_[link.upper.node];
    }
    const bool sender_is_apart = dice_.chance(0.3);
    apart_[show_.streams.front().sender] = sender_is_apart;
    apart_[show_.routes.front().receiver] = !sender_is_apart;
  }

  void cut(Duration start, Duration length) {
    std::string names;
    for (const show::Link& link : show_.links) {
      if (apart_[link.lower.node] != apart_[link.upper.node]) names += fmt::format("\"{}\", ", link.name);
    }
    const std::string how = dice_.one_of<std::string>({"", "carrier_down = true", "traffic = \"timing\""});
    add(start, fmt::format("for = {}\ndo = \"cut\"\nlink = [{}]\n{}", quoted(length), names, how));
  }

  std::string nodes(auto chosen) const {
    std::string names;
    for (NodeId node = 0; node < apart_.size(); ++node) {
      if (chosen(node)) names += fmt::format("\"{}\", ", show_.nodes[node].name);
    }
    return "[" + names + "]";
  }

  void add(Duration at, const std::string& keys) {
    text_ += fmt::format("\n[[event]]\nat = {}\n{}\n", quoted(at), keys);
  }

  const show::Show& show_;
  Dice dice_;
  std::vector<bool> apart_;
  Duration error_{};
  std::string text_;
};

}  // namespace

std::optional<Meeting> draw_meeting(Dice dice) {
  if (dice.chance(1.0 / 500)) return Meeting::after_an_hour_apart;
  return dice.chance(1.0 / 8) ? std::optional(Meeting::after_a_blackout) : std::nullopt;
}

std::string more_to_align(Dice dice) {
  std::string text = "\n[[stream]]\nname = \"back\"\nfrom = \"amp-2\"\nchannels = 1\n";
  text += "\n[[route]]\nstream = \"back\"\nto = \"amp-*\"\noutput = 3\n";
  if (dice.chance(0.3)) text += fmt::format("delay = \"{}ms\"\n", static_cast<int>(dice.scale(1, 2000)));
  if (dice.chance(0.7)) return text;
  text += "\n[[device]]\nname = \"screen\"\nkind = \"led-processor\"\nred = \"red-1\"\nblue = \"blue-1\"\n";
  text += fmt::format("\n[[stream]]\nname = \"view\"\nfrom = \"amp-2\"\npicture = \"16x6\"\nrate = {}\n",
                      dice.one_of<std::string>({"25", "50", "\"60000/1001\""}));
  return text + "\n[[route]]\nstream = \"view\"\nto = \"screen\"\n";
}

Schedule with_meeting(const show::Show& show, const Schedule& night, Meeting meeting, Dice dice) {
  Act act(show, Dice(dice.fork(1)));
  const Duration met = meeting == Meeting::after_a_blackout ? act.black_out(night.length) : act.split(night.length);
  Schedule whole{night.text, met};
  if (dice.chance(0.4)) whole.healed = std::max(met, add_link_storm(show, dice, met - 2s, whole.text));
  whole.length = act.bring_clocks_in(whole.healed) + kCalm;
  // A reference or a wrong calendar can put the two times any distance apart, further than clocks can slew in a night.
  if (std::ranges::any_of(show.nodes, &show::Node::reference) || night.text.find("clock_error") != std::string::npos)
    whole.length = act.set_clocks(whole.length) + kCalm;
  whole.text += act.text();
  whole.met = met;
  return whole;
}

}  // namespace corvane::swarm
