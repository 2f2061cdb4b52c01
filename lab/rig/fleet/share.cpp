#include "rig/fleet/share.hpp"

namespace corvane::fleet {

Share::Share(const show::Show& show, const MachineSlot& slot, worlds::Plant& plant, evidence::Sink& evidence,
             worlds::Intercom* intercom)
    : show_(show), slot_(slot), plant_(plant), evidence_(evidence), intercom_(intercom) {
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].role == show::Role::controller) offices_.push_back(slot.placement[node]);
  }
  if (std::ranges::count(offices_, slot.here) == 0) intercom_ = nullptr;
  has_the_crew_ = intercom_ && offices_.front() == slot.here;
}

void Share::join(TrueTime now) {
  joined_ = now;
  for (const auto& [node, missed] : missed_) write({now, evidence::NodeFaultBegan{0, node, show::PowerOn{}}});
  for (const auto& [id, fact] : std::exchange(standing_, {})) evidence_.write({now, fact});
  for (auto& [node, missed] : std::exchange(missed_, {})) {
    missed.power_up.at = now;
    missed.power_up.disk = show::DiskState::kept;
    power_on(node, missed.power_up);
    for (const physics::Order& each : missed.orders) order(node, each);
    if (missed.frozen) set_frozen(node, true);
  }
}

// ---- Hands

// A life's number seeds its nonces, so a machine that returns must not use those of its last visit again.
void Share::power_on(NodeId node, const physics::PowerUp& power_up) {
  if (!slot_.holds(node)) return;
  if (!joined_) return void(missed_[node] = {power_up});
  physics::PowerUp own = power_up;
  own.life += static_cast<std::uint32_t>((*joined_ - TrueTime{}) / 1ms);
  plant_.power_on(node, own);
}

void Share::power_off(NodeId node) {
  if (slot_.holds(node)) joined_ ? plant_.power_off(node) : void(missed_.erase(node));
}

void Share::set_frozen(NodeId node, bool frozen) {
  if (slot_.holds(node)) joined_ ? plant_.set_frozen(node, frozen) : void(missed_[node].frozen = frozen);
}

void Share::order(NodeId node, const physics::Order& order) {
  if (!slot_.holds(node)) return;
  if (joined_) return plant_.order(node, order);
  if (!std::holds_alternative<platform::Press>(order)) missed_[node].orders.push_back(order);
}

// ---- Evidence

void Share::write(const evidence::Record& record) {
  const std::optional<evidence::Fact> fact = own_part_of(record.fact);
  if (fact) joined_ ? evidence_.write({record.at, *fact}) : keep_for_joining(*fact);
}

// A link fault is made where the frames leave, so each end of a crossing cable answers for one direction.
std::optional<evidence::Fact> Share::own_part_of(const evidence::Fact& fact) {
  if (const auto* on_node = std::get_if<evidence::NodeFaultBegan>(&fact)) {
    if (!slot_.holds(on_node->node)) return std::nullopt;
    own_faults_.insert(on_node->id);
  } else if (const auto* ended = std::get_if<evidence::FaultEnded>(&fact)) {
    if (own_faults_.erase(ended->id) == 0) return std::nullopt;
  } else if (const auto* on_link = std::get_if<evidence::LinkFaultBegan>(&fact)) {
    const auto sends = [&](show::Direction direction) {
      return on_link->fault.direction.value_or(direction) == direction &&
             slot_.holds(show_.links[on_link->link].from(direction).node);
    };
    const bool down = sends(show::Direction::down);
    const bool up = sends(show::Direction::up);
    if (!down && !up) return std::nullopt;
    evidence::LinkFaultBegan own = *on_link;
    if (down != up) own.fault.direction = down ? show::Direction::down : show::Direction::up;
    own_faults_.insert(own.id);
    return own;
  }
  return fact;
}

void Share::keep_for_joining(const evidence::Fact& fact) {
  if (const auto* on_link = std::get_if<evidence::LinkFaultBegan>(&fact)) standing_.emplace(on_link->id, fact);
  if (const auto* ended = std::get_if<evidence::FaultEnded>(&fact)) standing_.erase(ended->id);
  const auto* on_node = std::get_if<evidence::NodeFaultBegan>(&fact);
  if (on_node && show::lasts(on_node->fault)) standing_.emplace(on_node->id, fact);
}

// ---- The crew

void Share::seat_crew(const std::function<bool(MachineId)>& is_there) {
  const auto first = std::ranges::find_if(offices_, [&](MachineId id) { return id == slot_.here || is_there(id); });
  has_the_crew_ = intercom_ && *first == slot_.here;
}

void Share::send(control::Request request, std::optional<Duration> ahead, TrueTime now) {
  if (has_the_crew_ && joined_) intercom_->send(std::move(request), ahead, now);
}

TrueTime Share::collect(TrueTime now, std::vector<worlds::Answer>& answers) {
  return intercom_ && joined_ ? intercom_->collect(now, answers) : TrueTime::never();
}

}  // namespace corvane::fleet
