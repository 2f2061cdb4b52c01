#include "installed/modelled_hardware.hpp"

#include "base/overloaded.hpp"
#include "native/host_clock.hpp"
#include "physics/draws.hpp"

namespace corvane::installed {

using physics::Draw;
using physics::draws;

ModelledHardware::ModelledHardware(const SharedRun& run, NodeId node, const physics::PowerUp& power_up)
    : crystal_({run.hardware.nodes[node].oscillator, draws(run.seed, Draw::crystal, node),
                draws(run.seed, Draw::wander, node, power_up.life), power_up.at},
               power_up.at),
      stamp_noise_(run.hardware.stamp_noise),
      stamps_(draws(run.seed, Draw::stamp_noise, node, power_up.life)),
      gnss_(run.hardware.start - (run.epoch - TrueTime{}), draws(run.seed, Draw::gnss, node, power_up.life)) {}

std::optional<native::Reference::Reading> ModelledHardware::read() {
  const TrueTime now = native::machine_now();
  const std::optional<ShowTime> time = gnss_.read(now);
  return time ? std::optional(Reading{now, *time, physics::Gnss::kNoise}) : std::nullopt;
}

void ModelledHardware::obey(const physics::Order& order, TrueTime now) {
  std::visit(Overloaded{
                 [&](const physics::BeginHeat& heat) { crystal_.begin_heat(heat); },
                 [&](const physics::BeginBadStamps& fault) { stamps_.begin_fault(fault); },
                 [&](const physics::BeginReferenceFault& fault) { gnss_.begin_fault(fault); },
                 [&](const physics::EndFault& fault) {
                   crystal_.end_heat(fault.id, now);
                   stamps_.end_fault(fault.id);
                   gnss_.end_fault(fault.id);
                 },
                 [](const auto&) {},
             },
             order);
}

}  // namespace corvane::installed
