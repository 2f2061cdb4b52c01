#include "swarm/plant.hpp"

#include "base/ids.hpp"
#include "show/words.hpp"

namespace corvane::swarm {
namespace {

class Draft {
 public:
  explicit Draft(Dice dice) : dice_(dice), switches_{draw_switches(), draw_switches()} {}

  std::string write(show::Voters voters, double referenced, bool own_latencies) {
    text_ = "name = \"swarm\"\nlatency = \"4ms\"\n";
    text_ += fmt::format("voters = \"{}\"\n", word_for(voters, show::kVotersWords));
    if (dice_.harsh_chance(0.4)) text_ += fmt::format("stamp_noise = \"{}ns\"\n", dice_.one_of<int>({0, 4, 8, 30}));
    if (dice_.harsh() && dice_.fork(1).chance(0.3)) text_ += "surveyed = true\n";
    for (const Leg leg : kLegs) tree(leg);
    for (int n = dice_.one_of<int>({1, 2, 2, 2, 3, 3}) + 2 * dice_.harsh_chance(0.2); n > 0; --n) {
      host("grandmaster", fmt::format("gm-{}", n));
      text_ += fmt::format("priority1 = {}\n", dice_.one_of<int>({1, 100, 128}));
      if (dice_.fork(100 + n).chance(referenced)) text_ += "reference = true\n";
    }
    host("controller", "controller");
    const int devices = dice_.between(2, 12);
    for (int n = 1; n <= devices; ++n) {
      host("device", fmt::format("amp-{}", n));
      text_ += "kind = \"amplifier\"\noutputs = 4\n";
      if (n > 1 && dice_.harsh_chance(0.15)) text_ += "voter = false\n";
      if (dice_.harsh_chance(0.1)) text_ += "mute_when_unlocked = true\n";
      if (Dice own(dice_.fork(200 + n)); own_latencies && own.chance(0.5))
        text_ += fmt::format("latency = \"{}\"\n", random_own_latency(own));
    }
    media(devices);
    return text_;
  }

 private:
  int draw_switches() { return dice_.between(1, dice_.harsh() ? 12 : 7); }

  void tree(Leg leg) {
    const double chain = dice_.uniform();
    for (int n = 1; n <= switches_[leg]; ++n) {
      node("switch", fmt::format("{}-{}", name(leg), n));
      text_ += fmt::format("network = \"{}\"\n", name(leg));
      if (dice_.harsh_chance(0.1)) text_ += "timing_priority = false\n";
      if (transparent_ && dice_.chance(0.4)) text_ += "ptp = \"transparent\"\n";
      if (n == 1) continue;
      text_ += fmt::format("uplink = \"{}-{}\"\n", name(leg), dice_.chance(chain) ? n - 1 : dice_.between(1, n - 1));
      cable(2500);
    }
  }

  void host(std::string_view role, const std::string& host_name) {
    node(role, host_name);
    for (const Leg leg : kLegs)
      text_ += fmt::format("{0} = \"{0}-{1}\"\n", name(leg), dice_.between(1, switches_[leg]));
    cable(100);
  }

  void node(std::string_view role, const std::string& node_name) {
    text_ += fmt::format("\n[[{}]]\nname = \"{}\"\n", role, node_name);
    if (dice_.chance(0.3)) text_ += fmt::format("error_ppm = {}\n", dice_.one_of<int>({-20, 20}));
    if (dice_.harsh_chance(0.2)) text_ += fmt::format("wander_ppb = {}\n", dice_.one_of<int>({0, 2, 3}));
  }

  /// Some have a fixed asymmetry, calibrated to within what a show allows by default.
  void cable(double longest_m) {
    const int length_m = static_cast<int>(dice_.scale(2, longest_m));
    const int known = dice_.chance(0.2) ? dice_.between(-4 * length_m, 4 * length_m) : 0;
    text_ += fmt::format("link = {{ length_m = {}, asymmetry = \"{}ns\", calibration = \"{}ns\" }}\n", length_m,
                         known + dice_.between(-8, 8), known);
  }

  /// Enough sound to judge alignment by, and no more, as media is what a simulation spends its time on.
  void media(int devices) {
    text_ += "\n[[stream]]\nname = \"main\"\nfrom = \"amp-1\"\nchannels = 1\n";
    text_ += fmt::format("\n[[route]]\nstream = \"main\"\nto = \"amp-{{2..{}}}\"\n", std::min(devices, 5));
  }

  Dice dice_;
  PerLeg<int> switches_;
  bool transparent_ = dice_.harsh_chance(0.15);
  std::string text_;
};

}  // namespace

// None is under 3.5 ms, because a night may delay a packet by 2 ms and it is still owed.
std::string random_own_latency(Dice& dice) {
  return dice.one_of<std::string>({"3.5ms", "4ms", "4.5ms", "10ms", "50ms", "50ms", "200ms"});
}

std::string random_plant(Dice dice, show::Voters voters, double referenced, bool own_latencies) {
  return Draft(dice).write(voters, referenced, own_latencies);
}

}  // namespace corvane::swarm
