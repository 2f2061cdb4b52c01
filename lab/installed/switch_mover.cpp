#include "installed/switch_mover.hpp"

#include "installed/spare_core.hpp"
#include "installed/switch_groups.hpp"

namespace corvane::installed {
namespace {

constexpr Duration kBetweenLooks = 500us;

}  // namespace

SwitchMover::SwitchMover(const NativePlant& plant) : plant_(plant) {
  const CorePlan& plan = plant.parts().cores;
  if (!plan.spare) return;
  for (const NodeId node : all_switches(plant.parts().show)) switches_.emplace(plan.places[node].cores.front(), node);
  thread_ = std::jthread(std::bind_front(&SwitchMover::run, this));
}

void SwitchMover::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "mover");
  os::set_priority(os::Priority::balancer);
  SpareCore spare;
  for (std::optional<os::Core> guest; !stop.stop_requested(); std::this_thread::sleep_for(kBetweenLooks)) {
    const TrueTime now = native::machine_now();
    const std::optional<os::Core> last = std::exchange(guest, spare.choose_guest(now, last_work()));
    if (guest == last) continue;
    if (last) move(*last, *last);
    if (guest) move(*guest, *plant_.parts().cores.spare);
  }
}

std::map<os::Core, TrueTime> SwitchMover::last_work() const {
  std::map<os::Core, TrueTime> worked;
  for (const auto& [core, node] : switches_) {
    const ProbeChannel::Header& header = plant_.channel(node).header();
    const TrueTime at = header.switch_worked.load(std::memory_order_relaxed);
    if (header.process != 0 && at != TrueTime{}) worked[core] = std::max(worked[core], at);
  }
  return worked;
}

// A sleeper's timer stays on its old core, so it is woken too.
void SwitchMover::move(os::Core home, os::Core to) const {
  for (auto [each, end] = switches_.equal_range(home); each != end; ++each) {
    const ProbeChannel::Header& header = plant_.channel(each->second).header();
    const int process = header.process;
    if (process != 0 && header.switch_worked.load() != TrueTime{} && os::keep_to({&to, 1}, process)) os::rouse(process);
  }
}

}  // namespace corvane::installed
