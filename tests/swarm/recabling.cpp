#include "swarm/recabling.hpp"

#include <toml++/toml.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <sstream>
#include <vector>

#include "scenario/load.hpp"
#include "show/export.hpp"
#include "sim/simulate.hpp"
#include "swarm/plant.hpp"

namespace corvane::swarm {
namespace {

std::string text_at(const toml::node& block, std::string_view key) { return block.at_path(key).value_or(""); }

/// Hangs whatever hangs from the switch `from` on the switch `to`, each with that `chance`.
void rehang(toml::table& file, const std::string& from, const std::string& to, double chance, Dice& dice) {
  for (const char* kind : {"switch", "device", "grandmaster", "controller"}) {
    for (toml::node& block : *file[kind].as_array()) {
      for (const char* key : {"uplink", "red", "blue"}) {
        if (text_at(block, key) == from && dice.chance(chance)) block.as_table()->insert_or_assign(key, to);
      }
    }
  }
}

void erase_named(toml::array& blocks, const std::string& name) {
  const auto found = std::ranges::find(blocks, name, [](const toml::node& block) { return text_at(block, "name"); });
  if (found != blocks.end()) blocks.erase(found);
}

/// The result may be no show at all, as when it has a ring.
toml::table edited(toml::table file, Dice& dice) {
  toml::array& switches = *file["switch"].as_array();
  toml::table& one = *switches[dice.below(switches.size())].as_table();
  toml::table& other = *switches[dice.below(switches.size())].as_table();
  const std::string name = text_at(one, "name");
  const std::string uplink = text_at(one, "uplink");
  const double kind = dice.uniform();
  if (kind < 0.25) {
    one.insert_or_assign("ptp", dice.one_of<std::string>({"boundary", "transparent", "transparent", "unaware"}));
  } else if (kind < 0.55) {
    one.insert_or_assign("uplink", text_at(other, "name"));
  } else if (kind < 0.7) {
    rehang(file, name, text_at(other, "name"), 0.5, dice);
  } else if (kind < 0.85 && text_at(other, "uplink").empty() && !uplink.empty()) {
    // It becomes the root, above the old one.
    one.erase("uplink");
    other.insert_or_assign("uplink", name);
    erase_named(*file["link"].as_array(), name + ".up");
  } else if (!uplink.empty()) {
    rehang(file, name, uplink, 1, dice);
    erase_named(*file["link"].as_array(), name + ".up");
    erase_named(switches, name);
  }
  return file;
}

std::string text_of(const toml::table& file) { return (std::ostringstream() << file << '\n').str(); }

Result<show::Show> read(const toml::table& file) {
  return show::parse_show(text_of(file), "show.toml", {.any_address = true});
}

std::string event(Duration at, const std::string& keys) {
  return fmt::format("\n[[event]]\nat = {}\n{}\n", quoted(at), keys);
}

struct Night {
  std::string text;
  std::map<std::string, toml::table> files;  ///< by name
  Duration last_apply{};
};

Night draw_night(const toml::table& first, Dice dice) {
  Night night;
  toml::table file = first;
  const auto apply = [&](Duration at) {
    const std::string name = fmt::format("show-{}.toml", night.files.size() + 1);
    night.files[name] = file;
    night.text += event(at, fmt::format("do = 'apply-show'\nfile = '{}'\nremove_routes = true", name));
  };
  Duration at = 2s;
  for (int steps = dice.between(3, 10); steps > 0; --steps) {
    if (dice.chance(0.15)) file = first;
    for (int edits = dice.between(1, 8); edits > 0; --edits) {
      if (toml::table next = edited(file, dice); read(next)) file = std::move(next);
    }
    apply(at);
    at += dice.span(1ms, 1s);
    if (!dice.chance(0.5)) continue;
    const auto role = dice.one_of<std::string>({"controller", "controller", "switch", "device", "grandmaster"});
    const auto disk = dice.one_of<std::string>({"kept", "kept", "kept", "older", "empty"});
    night.text +=
        event(at, fmt::format("do = 'power-off'\nfor = '50ms'\nrole = '{}'\npick = 'any'\ndisk = '{}'", role, disk));
    at += 1500ms;
  }
  night.text += event(at + 1s, "do = 'power-off'\nfor = '50ms'\nnode = '*'");
  apply(night.last_apply = at + 4s);
  return night;
}

Result<int> count_acknowledged(const std::filesystem::path& folder, Duration last_apply) {
  int acknowledged = 0;
  std::string last;
  std::ifstream told(folder / "evidence" / "conductor.txt");
  for (std::string line; std::getline(told, line);) {
    if (line.find(" told ") == std::string::npos) continue;
    acknowledged += line.find(" acknowledged") != std::string::npos;
    if (Duration{std::stoll(line)} >= last_apply) last = line;
  }
  if (last.find(" acknowledged") == std::string::npos) return fail("the last apply was not acknowledged: {}", last);
  return acknowledged;
}

}  // namespace

Result<int> run_recabling(std::uint64_t seed, const std::filesystem::path& folder) {
  const Random random(seed);
  const std::string plant = random_plant(Dice(random.fork(1), Temper::harsh), show::Voters::few, 0);
  const show::Show show = show::parse_show(plant).value();
  const Night night = draw_night(toml::parse(to_toml(show)), Dice(random.fork(2)));

  // A scenario refuses files that move a cable, so it is read with the first show in their place.
  std::filesystem::create_directories(folder);
  std::ofstream(folder / "show.toml") << plant;
  for (const auto& [name, file] : night.files) std::ofstream(folder / name) << plant;
  std::ofstream(folder / "scenario.toml") << "duration = " << quoted(night.last_apply + 4s) << '\n' << night.text;
  Result<show::Scenario> scenario = show::load_scenario(folder / "scenario.toml", show);
  if (!scenario) return tl::unexpected(scenario.error());
  for (show::Inventory::File& each : scenario->inventory.files) {
    if (each.path.empty()) continue;
    const toml::table& file = night.files.at(each.path.filename());
    each.show = read(file).value();
    std::ofstream(each.path) << text_of(file);
  }
  return worlds::simulate(*scenario->hardware, *scenario, {.out = folder, .seed = seed, .threads = 1})
      .and_then([&](const worlds::RunOutcome&) { return count_acknowledged(folder, night.last_apply); });
}

}  // namespace corvane::swarm
