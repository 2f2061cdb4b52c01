#include "swarm/show_changes.hpp"

#include <algorithm>
#include <fstream>
#include <map>

#include "swarm/show_editor.hpp"

namespace corvane::swarm {
namespace {

class Night {
 public:
  Night(const show::Show& show, Duration until, bool all_start, std::filesystem::path folder, Dice dice)
      : until_(until), all_start_(all_start), folder_(std::move(folder)), dice_(dice), editor_(show), first_(editor_) {}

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
    // Part of the healing. A spare whose command was refused or superseded has no place, so requests wait for it.
    for (const auto& [device, spare] : spares_) editor_.set_box(device, spare);
    if (!spares_.empty())
      event(until_ + 3s, fmt::format("do = \"apply-show\"\nfile = \"{}\"\nremove_routes = true", save(editor_).name));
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
  std::optional<Duration> power_cut(Duration at, const std::string& keys) {
    const Duration length = dice_.span(10ms, 3s);
    if (at + length >= until_) return std::nullopt;
    event(at, fmt::format("do = \"power-off\"\nfor = {}\n{}", quoted(length), keys));
    return at + length;
  }

  /// Often a node loses its power while the apply is on its way.
  void apply(Duration at) {
    editor_.edit(dice_);
    applied_.push_back(save(editor_));
    event(at, fmt::format("do = \"apply-show\"\nfile = \"{}\"\nremove_routes = {}", applied_.back().name,
                          always_removes_ || dice_.chance(0.5)));
    if (dice_.chance(share_cut_)) reboot(at + dice_.span(500us, 300ms) - dice_.one_of<Duration>({0s, 0s, 300ms}));
  }

  /// With the file that it had, an older one, or one that was edited and never applied.
  void reboot(Duration at) {
    ShowEditor draft = editor_;
    draft.edit(dice_);
    const File file = dice_.chance(0.4) ? save(draft) : dice_.one_of(applied_);
    const std::string show = dice_.chance(0.7) ? fmt::format("\nshow = \"{}\"", file.name) : "";
    if (dice_.chance(0.35)) {
      const auto disk = dice_.one_of<std::string>({"kept", "kept", "older", "empty"});
      // With no store, a controller rightly takes its file for the show. Nobody applied a draft, so it gets none.
      power_cut(at, fmt::format("role = \"controller\"\npick = \"any\"\ndisk = \"{}\"{}", disk,
                                disk == "kept" && all_start_ && at > 4s ? show : ""));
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
    const std::string dead = dice_.one_of(editor_.first_names_of_devices());
    const std::string spare = fmt::format("spare-{}", ++files_);
    const Duration plugged_in = at + dice_.span(10ms, 2s);
    const Duration command = plugged_in + dice_.span(1ms, 2s);
    if (!always_removes_ || command >= until_) return at;
    event(at,
          fmt::format("do = \"power-off\"\nfor = {}\nnode = \"{}\"\nspare = \"{}\"\ndisk = \"{}\"",
                      quoted(plugged_in - at), dead, spare, dice_.one_of<std::string>({"empty", "empty", "foreign"})));
    event(command, fmt::format("do = \"replace\"\nnode = \"{}\"", dead));
    spares_[dead] = spare;
    return command;
  }

  Duration until_;
  bool all_start_;
  std::filesystem::path folder_;
  Dice dice_;
  ShowEditor editor_;
  ShowEditor first_;
  int files_ = 0;
  std::map<std::string, std::string> spares_;  ///< by device. Until the healing, the crew's files know nothing of them
  std::vector<File> applied_{save(first_)};
  bool always_removes_ = dice_.chance(0.7);
  double share_cut_ = dice_.uniform(0, 0.7);
  std::string text_;
};

}  // namespace

std::string random_show_changes(const show::Show& show, Duration until, bool all_start,
                                const std::filesystem::path& folder, Dice dice) {
  return Night(show, until, all_start, folder, dice).write();
}

}  // namespace corvane::swarm
