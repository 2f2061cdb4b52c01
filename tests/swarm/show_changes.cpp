#include "swarm/show_changes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <map>

#include "swarm/show_editor.hpp"

namespace corvane::swarm {
namespace {

class Night {
 public:
  Night(const show::Show& show, Duration until, EditDraws draws, std::filesystem::path folder, Dice dice)
      : until_(until), draws_(draws), folder_(std::move(folder)), dice_(dice), editor_(show), first_(editor_) {
    for (const show::Node& node : show.nodes) {
      if (node.role == show::Role::device || node.role == show::Role::grandmaster) hosts_.push_back(node.name);
    }
    if (draws.voters) editor_.allow_removing_voters();
  }

  std::string write() {
    for (Duration at = 1s + dice_.span(1ms, 3s); at < until_; at += dice_.span(20ms, 4s)) {
      const double kind = dice_.uniform();
      if (kind < 0.45) {
        apply(at);
      } else if (kind < 0.6) {
        at = replace(at);
      } else if (kind < 0.7) {
        boot_in_another_show(at);
      } else {
        reboot(at);
      }
    }
    if (draws_.stores == Stores::any) return text_;
    // Part of the healing. A spare whose command was refused or superseded has no place, so requests wait for it.
    for (const auto& [device, spare] : spares_) editor_.set_box(device, spare);
    if (!spares_.empty())
      event(until_ + 3s, fmt::format("do = \"apply-show\"\nfile = \"{}\"\nremove_routes = true\nswitched_off = true",
                                     save(editor_).name));
    return text_;
  }

 private:
  struct File {
    std::string name;
    std::vector<std::string> devices;
  };

  File save(ShowEditor& editor) {
    File file{fmt::format("show-{}.toml", ++files_), editor.first_names_of_devices()};
    std::ofstream(folder_ / file.name) << editor.text();
    return file;
  }

  void event(Duration at, const std::string& keys) {
    text_ += fmt::format("\n[[event]]\nat = {}\n{}\n", quoted(at), keys);
  }

  /// Returns when the power is back, unless it is too late for a power cut.
  std::optional<Duration> power_cut(Duration at, const std::string& keys, Duration longest = 3s) {
    const Duration length = dice_.span(longest > 3s ? 2s : 10ms, longest);
    if (at + length >= until_) return std::nullopt;
    event(at, fmt::format("do = \"power-off\"\nfor = {}\n{}", quoted(length), keys));
    return at + length;
  }

  void edit(ShowEditor& editor) {
    editor.edit(dice_);
    if (draws_.names && dice_.chance(0.5)) editor.rename_and_reuse(dice_);
    if (draws_.venues && dice_.chance(0.5)) editor.set("venue", dice_.one_of<std::string>({"here", "there", "away"}));
    while (draws_.own_latencies && dice_.chance(0.6)) editor.change_own_latency(dice_);
    if (draws_.latency && dice_.chance(0.5))
      editor.set("latency", dice_.one_of<std::string>({"4ms", "4ms", "4.5ms", "10ms", "54ms", "200ms"}));
  }

  /// An end of a renamed stream boots from a file that has lost its `was` lines, often with no controller to ask.
  bool boot_tidied(Duration at) {
    ShowEditor tidied = editor_;
    const std::vector<std::string> ends = tidied.forget_renames(dice_);
    if (ends.empty()) return false;
    if (dice_.chance(0.7)) power_cut(at, "role = \"controller\"", 6s);
    power_cut(at, fmt::format("node = \"{}\"\ndisk = \"empty\"\nshow = \"{}\"", dice_.one_of(ends), save(tidied).name),
              1s);
    return true;
  }

  /// Often a node loses its power while the apply is on its way.
  void apply(Duration at) {
    edit(editor_);
    applied_.push_back(save(editor_));
    const bool removes = always_removes_ || dice_.chance(0.5);
    event(at,
          fmt::format("do = \"apply-show\"\nfile = \"{}\"\nremove_routes = {}\nswitched_off = {}", applied_.back().name,
                      removes, (draws_.latency || draws_.own_latencies) && dice_.chance(0.6)));
    if (draws_.splits && dice_.chance(0.4)) split(at);
    if (dice_.chance(share_cut_)) reboot(at + dice_.span(500us, 300ms) - dice_.one_of<Duration>({0s, 0s, 300ms}));
  }

  /// Around the apply at `at`.
  void split(Duration at) {
    const Duration lost = at + dice_.span(20ms, 2s);
    const Duration healed = lost + dice_.span(1s, 9s);
    if (healed >= until_) return;
    std::vector<std::string> missed;
    std::vector<std::string> took;
    const double share = dice_.uniform(0.2, 0.9);
    for (const std::string& node : hosts_) (dice_.chance(share) ? missed : took).push_back('"' + node + '"');
    const auto cut = [&](Duration from, Duration to, const std::vector<std::string>& nodes) {
      if (nodes.empty()) return;
      event(from, fmt::format("do = \"cut\"\ntraffic = \"control\"\nfor = {}\nnode = [{}]", quoted(to - from),
                              fmt::join(nodes, ", ")));
    };
    cut(std::max<Duration>(at - 3500ms, 1ms), lost, missed);
    cut(lost, healed, took);
    power_cut(lost, fmt::format("role = \"controller\"\ndisk = \"{}\"", dice_.one_of<std::string>({"older", "empty"})),
              1s);
  }

  /// With the file that it had, an older one, or one that was edited and never applied.
  void reboot(Duration at) {
    ShowEditor draft = editor_;
    edit(draft);
    if (draws_.names && dice_.chance(0.5) && boot_tidied(at)) return;
    const bool is_draft = dice_.chance(0.4);
    const File file = is_draft ? save(draft) : dice_.one_of(applied_);
    const std::string show = dice_.chance(0.7) ? fmt::format("\nshow = \"{}\"", file.name) : "";
    if (dice_.chance(0.35)) {
      const auto disk = dice_.one_of<std::string>({"kept", "kept", "older", "empty"});
      const bool any_file =
          draws_.stores == Stores::any || (draws_.stores == Stores::kept && disk == "kept" && at > 4s);
      const bool is_cut = power_cut(at, fmt::format("role = \"controller\"\npick = \"any\"\ndisk = \"{}\"{}", disk,
                                                    any_file ? show : ""))
                              .has_value();
      // The draft may become the show, and then requests wait for the boxes that only it has.
      if (!is_cut || !is_draft || show.empty() || draws_.stores != Stores::any) return;
      for (const std::string& node : draft.nodes_added_since(editor_))
        event(until_, fmt::format("do = \"power-on\"\nnode = \"{}\"", node));
      return;
    }
    const std::string device = dice_.one_of(editor_.first_names_of_devices());
    const auto disk = dice_.one_of<std::string>({"kept", "kept", "older", "empty", "foreign"});
    power_cut(at, fmt::format("node = \"{}\"\ndisk = \"{}\"{}", device, disk,
                              std::ranges::count(file.devices, device) > 0 ? show : ""));
  }

  /// The crew notices, and restarts it with the right file.
  void boot_in_another_show(Duration at) {
    ShowEditor other = first_;
    other.set("name", "another show");
    const std::string target = fmt::format("node = \"{}\"", dice_.one_of(other.first_names_of_devices()));
    const Duration back = at + dice_.span(10ms, 1s);
    if (!power_cut(back + dice_.span(100ms, 4s), target)) return;
    event(at,
          fmt::format("do = \"power-off\"\nfor = {}\n{}\nshow = \"{}\"", quoted(back - at), target, save(other).name));
  }

  /// The crew's command builds on its last file, so it is refused after an apply that was. Returns when it is given.
  Duration replace(Duration at) {
    std::string dead = dice_.one_of(editor_.first_names_of_devices());
    for (int tries = draws_.voters ? 5 : 0; tries > 0 && !editor_.is_voter(dead); --tries)
      dead = dice_.one_of(editor_.first_names_of_devices());
    const std::string spare = fmt::format("spare-{}", ++files_);
    const Duration plugged_in = at + dice_.span(10ms, 2s);
    const Duration command = plugged_in + dice_.span(1ms, 2s);
    if (!always_removes_ || command >= until_) return at;
    event(at,
          fmt::format("do = \"power-off\"\nfor = {}\nnode = \"{}\"\nspare = \"{}\"\ndisk = \"{}\"",
                      quoted(plugged_in - at), dead, spare, dice_.one_of<std::string>({"empty", "empty", "foreign"})));
    event(command, fmt::format("do = \"replace\"\nnode = \"{}\"{}", dead,
                               draws_.stores == Stores::any ? "\ninsist = true" : ""));
    spares_[dead] = spare;
    return command;
  }

  Duration until_;
  EditDraws draws_;
  std::filesystem::path folder_;
  Dice dice_;
  ShowEditor editor_;
  ShowEditor first_;
  std::vector<std::string> hosts_;  ///< that report to the controller
  int files_ = 0;
  std::map<std::string, std::string> spares_;  ///< by device. Until the healing, the crew's files know nothing of them
  std::vector<File> applied_{save(first_)};
  bool always_removes_ = dice_.chance(0.7);
  double share_cut_ = dice_.uniform(0, 0.7);
  std::string text_;
};

}  // namespace

std::string random_show_changes(const show::Show& show, Duration until, EditDraws draws,
                                const std::filesystem::path& folder, Dice dice) {
  return Night(show, until, draws, folder, dice).write();
}

std::string random_forks(const show::Show& show, Duration until, const std::filesystem::path& folder, Dice dice) {
  ShowEditor other(show);
  other.set("venue", "elsewhere");
  std::ofstream(folder / "forked.toml") << other.text();
  std::string text;
  const auto event = [&](Duration at, const std::string& keys) {
    text += fmt::format("\n[[event]]\nat = {}\n{}\n", quoted(at), keys);
  };
  for (Duration at = 2s + dice.span(100ms, 10s);; at += dice.span(1s, 20s)) {
    const Duration apart = dice.span(1s, 6s);
    const Duration noticed = at + apart + dice.span(10ms, 4s);
    if (noticed >= until) return text;
    std::vector<std::string> blank{"controller"};
    std::vector<std::string> away;
    const double share = dice.uniform(0.2, 0.8);
    for (const show::Node& node : show.nodes) {
      if (node.role == show::Role::device || node.role == show::Role::grandmaster)
        (dice.chance(share) ? blank : away).push_back(node.name);
    }
    if (!away.empty() && dice.chance(0.8)) {
      event(at, fmt::format("do = \"cut\"\ntraffic = \"control\"\nfor = {}\nnode = [\"{}\"]", quoted(apart),
                            fmt::join(away, "\", \"")));
      event(at,
            fmt::format("do = \"power-off\"\nfor = \"50ms\"\ndisk = \"empty\"\nshow = \"forked.toml\"\nnode = [\"{}\"]",
                        fmt::join(blank, "\", \"")));
    }
    const std::string keep = "do = \"keep-show\"";
    const std::string side = dice.one_of(away.empty() || dice.chance(0.5) ? blank : away);
    if (dice.chance(0.8))
      event(noticed, dice.one_of<std::string>({keep, fmt::format("{}\nside = \"{}\"", keep, side),
                                               "do = \"reset-show\"\nfile = \"show.toml\""}));
    at = noticed;
  }
}

std::string ending_of_forks(Duration healed) {
  return fmt::format(
      "\n[[event]]\nat = {}\ndo = \"keep-show\"\n\n[[event]]\nat = {}\ndo = \"replace\"\nrole = \"device\"\ninsist = "
      "true\n",
      quoted(healed + 3s), quoted(healed + 4s));
}

std::string random_wrong_controllers(const show::Show& show, Duration until, bool all_start,
                                     const std::filesystem::path& folder, Dice dice) {
  ShowEditor other(show);
  other.set("name", "another show");
  std::ofstream(folder / "other-show.toml") << other.text();
  const std::string other_file = "show = \"other-show.toml\"\n";
  const bool shared = std::ranges::count(show.nodes, show::Role::controller, &show::Node::role) > 1;

  std::string text;
  for (Duration at = 1s + from_seconds(dice.uniform(0, 40));; at += dice.span(1s, 60s)) {
    const auto restart = [&](Duration off, std::string_view disk, const std::string& file = "") {
      if (at + off >= until) return false;
      text += fmt::format("\n[[event]]\nat = {}\nfor = {}\ndo = \"power-off\"\nnode = \"{}\"\ndisk = \"{}\"\n{}",
                          quoted(at), quoted(off), shared ? "standby" : "controller", disk, file);
      at += off + dice.span(100ms, 3s);
      return true;
    };
    // No event can empty a shared store, so another show must never be the first in one.
    if (shared && !all_start) return text;
    const std::size_t before = text.size();
    const auto disk = shared ? "kept" : dice.one_of<std::string>({"kept", "older", "empty", "foreign", "foreign"});
    restart(dice.span(10ms, 3s), disk, disk != "foreign" || dice.chance(0.3) ? other_file : "");
    restart(dice.span(10ms, 1s), "kept");
    // The store may have been empty, and so have taken the other show. This cut is too short to overlap another.
    if (!restart(1us, "empty")) return text.substr(0, before);
  }
}

}  // namespace corvane::swarm
