#include "swarm/crew.hpp"

namespace corvane::swarm {
namespace {

std::string event(Duration at, const std::string& keys) {
  return fmt::format("\n[[event]]\nat = {}\n{}\n", quoted(at), keys);
}

std::string job(Dice& dice) {
  const std::string scene = fmt::format("scene = \"{}\"", dice.between(1, 2));
  const std::string edits = fmt::format("do = \"edit-routes\"\nedits = {}", static_cast<int>(dice.scale(1, 12)));
  return dice.one_of<std::string>({
      edits,
      edits,
      edits + "\npick = \"busy\"\nrole = \"receiver\"",
      edits + "\ntogether = true",
      edits + "\nemergency = true",
      "do = \"save-scene\"\n" + scene,
      "do = \"save-scene\"\nchanges = 0.5\ncount = 3\n" + scene,
      "do = \"recall-scene\"\n" + scene,
      "do = \"recall-scene\"\n" + scene,
  });
}

/// A modelled disk takes 1 to 5 ms to sync, and a write that the power interrupts is lost, torn or whole.
std::string power_cut(Duration length, Dice& dice) {
  return fmt::format(
      "do = \"power-off\"\nfor = {}\ndisk = \"{}\"\n{}", quoted(length),
      dice.one_of<std::string>({"kept", "kept", "older", "empty"}),
      dice.one_of<std::string>({"role = \"controller\"\npick = \"any\"", "role = \"receiver\"\npick = \"busy\"",
                                "role = \"receiver\"\npick = \"any\""}));
}

}  // namespace

std::string more_to_patch(Dice dice, bool needs_a_standby) {
  std::string text = "\n[[stream]]\nname = \"spare\"\nfrom = \"amp-2\"\nchannels = 4\n";
  if (dice.chance(0.2) || needs_a_standby)
    text += "\n[[controller]]\nname = \"standby\"\nred = \"red-1\"\nblue = \"blue-1\"\n";
  return text;
}

std::string random_crew(Duration from, Duration until, Dice dice) {
  const double share_cut = dice.uniform(0, 0.4);
  std::string text;
  for (Duration at = from + dice.span(1ms, 3s); at < until; at += dice.span(5ms, 3s)) {
    text += event(at, job(dice));
    const Duration cut = at + dice.span(500us, 300ms);
    const Duration length = dice.span(10ms, 4s);
    if (dice.chance(share_cut) && cut + length < until) text += event(cut, power_cut(length, dice));
  }
  return text;
}

std::string random_commands_to_lead(Duration healed, Dice dice) {
  const auto command = [](const char* controller) { return fmt::format("do = \"lead\"\nnode = \"{}\"", controller); };
  std::string text;
  // The crew cannot tell a dead leader from one beyond a split, so it commands at any time.
  for (Duration at = dice.span(1ms, 6s); at < healed; at += dice.span(500ms, 6s))
    text += event(at, command(dice.chance(0.7) ? "standby" : "controller"));
  const bool prefers_standby = dice.chance(0.5);
  for (const Duration at : {healed, healed + 3s})
    text += event(at, command((at == healed) == prefers_standby ? "standby" : "controller"));
  return text;
}

std::string random_armed_changes(Duration until, Dice dice) {
  std::string text;
  for (Duration at = 3s + dice.span(1ms, 8s); at + 4s < until; at += 1s + dice.span(100ms, 8s)) {
    const std::string scene = fmt::format("scene = \"{}\"", dice.between(1, 2));
    const Duration ahead = dice.span(300ms, 3s);
    const auto meanwhile = [&] { return at + from_seconds(dice.uniform(0, seconds(ahead))); };
    const auto change =
        dice.one_of<std::string>({"do = \"recall-scene\"\n" + scene, "do = \"add-route\"\nedits = 3\ntogether = true"});
    text += event(at, fmt::format("{}\nin = {}", change, quoted(ahead)));
    if (dice.chance(0.6)) text += event(meanwhile(), "do = \"withdraw\"");
    if (dice.chance(0.3))
      text +=
          event(meanwhile(), dice.one_of<std::string>({"do = \"save-scene\"\n", "do = \"delete-scene\"\n"}) + scene);
    if (dice.chance(0.2)) text += event(meanwhile(), power_cut(dice.span(10ms, 1s), dice));
  }
  return text;
}

std::string random_restores(Duration until, Dice dice) {
  std::string text = event(3s, "do = \"back-up\"");
  for (Duration at = 3s + dice.span(1ms, 2s); at + 2s < until; at += dice.span(20ms, 5s)) {
    const auto verb = dice.one_of<std::string>({"label", "label", "label", "back-up", "restore", "restore"});
    text += event(at, fmt::format("do = \"{}\"", verb));
    if (dice.chance(0.2)) text += event(at + dice.span(500us, 300ms), power_cut(dice.span(10ms, 1s), dice));
  }
  return text;
}

std::string random_ranges(Duration until, Dice dice) {
  std::string text;
  for (Duration at = 2s + dice.span(1ms, 3s); at < until; at += dice.span(5ms, 2s)) {
    const auto verb = dice.one_of<std::string>({"add", "add", "swap", "delay", "delay", "remove"});
    const int first = dice.between(1, verb == "add" ? 2 : 4);
    const int channels = verb == "add" ? 5 - first : dice.between(1, 5 - first);
    const std::string ahead = dice.chance(0.2) && at + 2s < until ? "\nin = " + quoted(dice.span(300ms, 2s)) : "";
    text += event(at, fmt::format("do = \"{}-route\"\nnode = \"amp-1\"\noutput = {}\nchannels = {}{}", verb, first,
                                  channels, ahead));
  }
  return text;
}

std::string random_output_settings(Duration until, Dice dice) {
  std::string text;
  for (Duration at = 1s + dice.span(1ms, 3s); at < until; at += dice.span(5ms, 3s)) {
    const std::string set = "do = \"set-outputs\"";
    const std::string one = set + "\nrole = \"receiver\"\npick = \"busy\"";
    const std::string recall =
        fmt::format("do = \"recall-scene\"\nscene = \"{}\"\nkeep_delays = true", dice.between(1, 2));
    text += event(at, dice.one_of<std::string>({set, set, one, one, one + "\nemergency = true", recall}));
    const Duration cut = at + dice.span(100us, 300ms);
    const Duration length = dice.span(10ms, 4s);
    if (dice.chance(0.15) && cut + length < until) text += event(cut, power_cut(length, dice));
  }
  return text;
}

std::string random_armed_edits(Duration until, Dice dice) {
  const auto edit = [&] {
    return fmt::format("do = \"{}-route\"\nedits = 2", dice.one_of<std::string>({"swap", "delay", "remove", "add"}));
  };
  std::string text;
  for (Duration at = 3s + dice.span(1ms, 8s); at + 4s < until; at += 1s + dice.span(100ms, 8s)) {
    const Duration ahead = dice.span(300ms, 3s);
    text += event(at, fmt::format("{}\nin = {}", edit(), quoted(ahead)));
    text += event(at + from_seconds(dice.uniform(0, seconds(ahead))), edit());
  }
  return text;
}

}  // namespace corvane::swarm
