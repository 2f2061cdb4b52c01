#include "sim/foreign_disks.hpp"

#include "scenario/load.hpp"
#include "show/identity.hpp"
#include "sim/desk_intercom.hpp"
#include "worlds/scratch.hpp"

namespace corvane::worlds::sim {
namespace {

constexpr std::string_view kOtherNight = R"(
duration = "3s"
event = [
  { at = "1.5s", do = "add-route", role = "device" },
  { at = "1.8s", do = "save-scene", role = "device", scene = "1" },
  { at = "2.1s", do = "add-route", role = "device" },
]
)";

show::Show another_show_like(show::Show show) {
  show.name += " on another day";
  show.was.clear();
  show.uid = 0;
  show.start += 24h;
  show.routes.clear();
  for (show::Node& node : show.nodes) node.uid = 0;
  for (show::Stream& stream : show.streams) stream.media = {stream.media.id, stream.media.format};
  assign_identities(show);
  return show;
}

}  // namespace

std::vector<Blob> disks_of_another_show(const show::Show& show, std::uint64_t seed) {
  const show::Show other = another_show_like(show);
  const show::Scenario night = show::parse_scenario(kOtherNight, other).value();
  const evidence::Scratch folder;
  const RunOptions options{.out = folder.path(), .seed = ~seed, .threads = 1};
  const physics::Sources sources = physics::Sources::load(other).value();
  const std::unique_ptr<Recorder> recorder = Recorder::open("sim", other, night, options).value();

  VirtualPlant plant(other, night.inventory, sources, options, *recorder, [](NodeId, const timing::ClockStatus&) {});
  DeskIntercom intercom(plant);
  Conductor conductor(other, night, options.seed, plant, recorder->conductor(), &intercom);
  for (const TrueTime end = TrueTime{} + night.duration; plant.now() < end;) {
    plant.step(std::min(end, conductor.advance(plant.now())));
  }
  std::vector<Blob> disks;
  for (NodeId node = 0; node < other.nodes.size(); ++node) disks.push_back(plant.medium(node).log);
  return disks;
}

}  // namespace corvane::worlds::sim
