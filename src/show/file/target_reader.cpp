// Reads the keys by which an event chooses its nodes or links.
#include <xxhash.h>

#include "show/file/directory.hpp"
#include "show/file/fault_reader.hpp"

namespace corvane::show::file {
namespace {

constexpr Word<Part> kPartWords[] = {{"grandmaster", Part::grandmaster},
                                     {"backup", Part::backup},
                                     {"candidate", Part::candidate},
                                     {"controller", Part::controller},
                                     {"device", Part::device},
                                     {"sender", Part::sender},
                                     {"receiver", Part::receiver},
                                     {"stage-box", Part::stage_box},
                                     {"console", Part::console},
                                     {"camera", Part::camera},
                                     {"amplifier", Part::amplifier},
                                     {"led-processor", Part::led_processor},
                                     {"switch", Part::network_switch},
                                     {"root-switch", Part::root_switch},
                                     {"inner-switch", Part::inner_switch},
                                     {"leaf-switch", Part::leaf_switch},
                                     {"uplink", Part::uplink}};

Directory zones_of(const Show& show) {
  Directory zones("zone");
  for (const Node& node : show.nodes) {
    if (!node.zone.empty() && !zones.knows(node.zone)) zones.add(node.zone, 0, {});
  }
  return zones;
}

/// The names as written, once each is known to match something.
std::vector<std::string> checked(const Value& names, const Directory& directory) {
  directory.select(names);
  return names.names();
}

/// `pick` is a place among the matches, or a label for a seeded draw. The label "any" draws afresh each time.
std::optional<Pick> read_pick(Table& table, std::uint64_t draw) {
  const auto which = table.find("pick");
  if (!which && !table.find("count")) return std::nullopt;
  Pick pick{.draw = draw};
  table.read("count", pick.count, 1, kMostNames);
  if (which && which->is_text()) {
    const std::string label = which->text();
    if (label != "any") pick.draw = XXH64(label.data(), label.size(), 0);
  } else if (which) {
    const auto most = static_cast<std::int64_t>(kMostNames);
    const std::int64_t place = which->integer(-most, most);
    if (place == 0) which->expected("1 for the first, -1 for the last, or \"any\"");
    pick.first = static_cast<std::int32_t>(place > 0 ? place - 1 : place);
  }
  return pick;
}

}  // namespace

Target read_target(Table& table, const Show& show, std::uint64_t draw) {
  Target target;
  table.read("role", target.part, kPartWords);
  if (const auto names = table.find("node")) target.nodes = checked(*names, Directory("node", show.nodes));
  if (const auto names = table.find("link")) target.links = checked(*names, Directory("link", show.links));
  if (const auto names = table.find("zone")) target.zones = checked(*names, zones_of(show));
  if (const auto names = table.find("except")) target.except = checked(*names, Directory("node", show.nodes));
  table.read("network", target.network, kLegWords);
  target.pick = read_pick(table, draw);
  return target;
}

}  // namespace corvane::show::file
