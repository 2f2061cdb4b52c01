#include "rig/plant_requests.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "scenario/load.hpp"
#include "show/tree.hpp"

namespace corvane::rig {
namespace {

/// `boxes` has a name for each, with commas between. The rig knows a box only by the name that it was started with, so
/// a name that an apply may have changed is followed by a space and the node's uid. A spare is found on
/// whichever cables it has. Empty if a box is missing because another's spare has its cables.
std::vector<std::string> names_of_boxes(const show::Show& hardware, const RunningPlant& plant,
                                        const worlds::Conductor& conductor, const std::string& boxes) {
  std::map<NodeId, control::Holder> spares;
  for (const NodeId node : plant.nodes()) {
    if (const control::Holder spare = plant.process(node).spare) spares[node] = spare;
  }
  std::vector<std::string> names;
  std::istringstream list(boxes);
  for (std::string box; std::getline(list, box, ',');) {
    std::istringstream words(box);
    std::string name;
    Uid uid = 0;
    const bool has_uid = static_cast<bool>(words >> name >> uid);
    std::optional<NodeId> cables;
    for (const auto& [node, spare] : spares) {
      if (spare == control::holder_of(name) && (!cables || conductor.has_power(node))) cables = node;
    }
    const auto own = std::ranges::find(hardware.nodes, uid, &show::Node::uid);
    if (!cables && has_uid && own != hardware.nodes.end()) {
      cables = static_cast<NodeId>(own - hardware.nodes.begin());
      if (spares.contains(*cables)) return {};
    }
    names.push_back(cables ? hardware.nodes[*cables].name : name);
  }
  return names;
}

std::string target_of_order(const std::vector<std::string>& names) {
  return names.size() == 1 ? "node=" + names.front() : fmt::format("node={{{}}}", fmt::join(names, ","));
}

/// An order for many clocks goes to every switch besides, and does not wait for those.
bool can_take_order(const show::Show& hardware, const worlds::Conductor& conductor,
                    const std::vector<std::string>& names) {
  return std::ranges::all_of(names, [&](const std::string& name) {
    const std::optional<NodeId> node = show::find_node(hardware, name);
    if (!node || (names.size() > 1 && hardware.nodes[*node].role == show::Role::network_switch)) return true;
    return conductor.has_power(*node) && !conductor.is_frozen(*node);
  });
}

}  // namespace

Result<> PlantRequests::listen(bool rehearsal) {
  const auto hand_over = [this](const std::string& request) { return errands_.await([&] { return answer(request); }); };
  return os::ControlSocket::open({getpid(), rehearsal, parts_.show.name}, hand_over)
      .map([this](std::unique_ptr<os::ControlSocket>&& socket) { socket_ = std::move(socket); });
}

std::string PlantRequests::answer(const std::string& request) {
  const show::Show& show = parts_.show;
  const auto words = Json::parse(request, nullptr, false);
  Json reply{{"error", "the plant did not understand the request"}};
  if (words == Json::array({"status"})) {
    reply = plant_status(show, parts_.conductor, parts_.plant, parts_.board, parts_.measure());
  } else if (words == Json::array({"controllers"})) {
    reply = {{"controllers", controllers_json(show, parts_.plant.controllers())}};
  } else if (words.is_array() && words.size() > 1 && words[0] == "fault" &&
             std::ranges::all_of(words, &Json::is_string)) {
    reply = inject({words.begin() + 1, words.end()});
  } else if (words.is_array() && words.size() > 3 && words[0] == "order" &&
             std::ranges::all_of(words, &Json::is_string)) {
    const auto id = words[1].get<std::string>();
    std::vector<std::string> event(words.begin() + 3, words.end());
    const std::vector<std::string> names =
        names_of_boxes(show, parts_.plant, parts_.conductor, words[2].get<std::string>());
    event.push_back(target_of_order(names));
    const bool is_due = !names.empty() && !orders_.contains(id) && can_take_order(show, parts_.conductor, names);
    reply = is_due ? inject(event) : Json{{"targets", orders_.count(id)}};
    if (reply.contains("targets") && reply["targets"] != 0) orders_.insert(id);
  }
  return reply.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Json PlantRequests::inject(const std::vector<std::string>& words) {
  const Result<show::Event> event = show::parse_event(words, parts_.show);
  if (!event) return {{"error", event.error().message}};
  const Result<Injected> done = parts_.conductor.check(*event).and_then([&] { return parts_.inject(words, *event); });
  if (!done) return {{"error", done.error().message}};
  return {{"event", event->note}, {"at_s", seconds(done->first - TrueTime{})}, {"targets", done->second}};
}

}  // namespace corvane::rig
