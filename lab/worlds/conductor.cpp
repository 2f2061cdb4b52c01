#include "worlds/conductor.hpp"

#include <algorithm>
#include <tuple>

#include "base/overloaded.hpp"
#include "evidence/clock_number.hpp"
#include "physics/draws.hpp"

namespace corvane::worlds {
namespace {

using physics::Draw;

/// No two racks on one breaker boot in the same millisecond, and their timers must not line up by accident.
constexpr Duration kPowerUpScatter = 200ms;

/// A grandmaster's battery clock is a good one, and still thousands of times worse than show time must be.
Duration own_calendar_error(const show::Node& node, Random random) {
  return from_seconds(random.uniform(-1, 1) * (node.is_grandmaster() ? 0.005 : 2));
}

std::set<Uid> voters_of(const show::Show& file) {
  std::set<Uid> voters;
  for (const show::Node& node : file.nodes) {
    if (node.votes()) voters.insert(node.uid);
  }
  return voters;
}

}  // namespace

Conductor::Conductor(const show::Show& show, const show::Scenario& scenario, std::uint64_t seed, Plant& plant,
                     evidence::Sink& evidence, Intercom* intercom)
    : show_(show),
      inventory_(scenario.inventory),
      seed_(seed),
      plant_(plant),
      evidence_(evidence),
      intercom_(intercom),
      crew_(show, inventory_, physics::draws(seed, Draw::crew, 0), intercom ? intercom->call_sign() : ""),
      show_records_(show, inventory_, evidence),
      nodes_(show.nodes.size()),
      links_(show.links.size()) {
  for (const show::Event& event : scenario.events) schedule(TrueTime{} + event.at, [this, &event] { perform(event); });
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    inventory_.first_file_with(node, show) == 0 ? install(node) : void(not_installed_.insert(node));
  }
}

void Conductor::install(NodeId node) {
  not_installed_.erase(node);
  const Duration wait{1 + physics::draws(seed_, Draw::power_up, node).below(kPowerUpScatter.count())};
  schedule(now_ + wait, [this, node] {
    if (!nodes_[node].touched) power_on(node, {});
  });
}

Result<> Conductor::check(const show::Event& event) const {
  std::filesystem::path file;
  if (const auto* on_node = std::get_if<show::NodeEvent>(&event.action)) file = on_node->boot.file;
  if (const auto* by_crew = std::get_if<show::CrewEvent>(&event.action)) {
    if (const auto* job = std::get_if<show::ApplyFile>(&by_crew->job)) file = job->file;
  }
  if (file.empty() || inventory_.find(file)) return {};
  return fail("this plant was not started with {0}; start it with --also {0}, or use `corvane show apply`",
              file.string());
}

TrueTime Conductor::advance(TrueTime now) {
  now_ = now;
  while (!agenda_.empty() && agenda_.begin()->first <= now) agenda_.extract(agenda_.begin()).mapped()();
  if (answers_due_ <= now) hear_answers();
  return std::min(answers_due_, agenda_.empty() ? TrueTime::never() : agenda_.begin()->first);
}

std::size_t Conductor::inject(const show::Event& event, TrueTime now) {
  advance(now);
  return perform(event);
}

void Conductor::finish(TrueTime now) {
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (!std::exchange(nodes_[node].freezes, {}).empty()) plant_.set_frozen(node, false);
  }
  evidence_.write({now, evidence::End{}});
}

Progress Conductor::progress(TrueTime now) const {
  Progress progress{.now = now, .grandmaster = grandmaster(), .event = last_note_};
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (show_.nodes[node].role != show::Role::device || !nodes_[node].power) continue;
    if (company_ && !company_->runs_here(node)) continue;
    ++progress.clocks;
    progress.locked += nodes_[node].status.state == timing::LockState::locked;
  }
  return progress;
}

std::vector<Following> Conductor::followings() const {
  std::vector<Following> all;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (!show_.nodes[node].is_grandmaster()) continue;
    const auto follows = [&](const NodeState& state) {
      return state.power && state.freezes.empty() && state.status.grandmaster == evidence::clock_number(node);
    };
    all.push_back({node, static_cast<std::uint32_t>(std::ranges::count_if(nodes_, follows)), follows(nodes_[node])});
  }
  return all;
}

std::optional<NodeId> most_followed(const std::vector<Following>& followings) {
  const auto best = std::ranges::max_element(followings, {}, [](const Following& it) { return it.leads * it.nodes; });
  return best != followings.end() && best->leads ? std::optional(best->grandmaster) : std::nullopt;
}

std::optional<NodeId> Conductor::grandmaster() const {
  return company_ ? company_->grandmaster() : most_followed(followings());
}

std::size_t Conductor::perform(const show::Event& event) {
  last_note_ = event.note;
  const show::Situation situation{seed_, company_ ? company_->grandmaster_for(event) : grandmaster(), not_installed_};
  return std::visit(Overloaded{
                        [&](const show::LinkEvent& action) {
                          const std::vector<LinkId> links = resolve_links(show_, action.target, situation);
                          for (const LinkId link : links) begin(link, action.fault, event.length);
                          return links.size();
                        },
                        [&](const show::NodeEvent& action) {
                          const std::vector<NodeId> nodes = resolve_nodes(show_, action.target, situation);
                          for (const NodeId node : nodes) begin(node, action, event.length);
                          return nodes.size();
                        },
                        [&](const show::CrewEvent& action) { return call_crew(action, situation); },
                        [&](show::KeyEvent action) { return edit_keys(action); },
                        [&](const show::LeadEvent& action) {
                          const std::vector<NodeId> nodes = resolve_nodes(show_, action.target, situation);
                          if (intercom_) intercom_->command_to_lead(nodes, now_);
                          answers_due_ = now_;
                          return nodes.size();
                        },
                    },
                    event.action);
}

// ---- The crew

std::size_t Conductor::call_crew(const show::CrewEvent& event, const show::Situation& situation) {
  if (!intercom_ || std::ranges::count(show_.nodes, show::Role::controller, &show::Node::role) == 0) return 0;
  if (const auto* job = std::get_if<show::ApplyFile>(&event.job)) {
    const show::Show& file = inventory_.files[inventory_.find(job->file).value()].show;
    for (const NodeId node : situation.not_installed) {
      if (inventory_.node_in(file, node, show_)) install(node);
    }
  }
  std::vector<control::Request> requests = crew_.requests_for(event, resolve_nodes(show_, event.target, situation));
  for (control::Request& request : requests) intercom_->send(std::move(request), event.ahead, now_);
  answers_due_ = now_;
  return requests.size();
}

std::size_t Conductor::edit_keys(show::KeyEvent event) {
  key_edits_.changes += !event.retire;
  if (event.retire) key_edits_.retired = key_edits_.changes;
  std::size_t controllers = 0;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (show_.nodes[node].role != show::Role::controller) continue;
    if (has_power(node)) plant_.order(node, key_edits_);
    ++controllers;
  }
  return controllers;
}

void Conductor::hear_answers() {
  std::vector<Answer> answers;
  answers_due_ = intercom_->collect(now_, answers);
  for (const Answer& answer : answers) {
    evidence_.write({now_, evidence::Told{key_of(answer.id), answer.outcome, answer.took}});
    if (!crew_.insists(answer.id, answer.outcome)) continue;
    schedule(now_ + 500ms, [this] { send(crew_.repeat()); });
  }
}

void Conductor::send(control::Request request) {
  intercom_->send(std::move(request), std::nullopt, now_);
  answers_due_ = now_;
}

// ---- Links

void Conductor::begin(LinkId link, const show::LinkFault& fault, std::optional<Duration> length) {
  const evidence::FaultId id = ++last_fault_;
  evidence_.write({now_, evidence::LinkFaultBegan{id, link, fault}});
  for (const show::Direction direction : {show::Direction::down, show::Direction::up}) {
    if (fault.direction.value_or(direction) != direction) continue;
    const show::LinkEnd& end = show_.links[link].from(direction);
    impose(end.node, id, physics::BeginLinkFault{id, end.port, now_, fault.impairment, fault.traffic});
  }
  schedule(end_of(length), [this, id, link] {
    evidence_.write({now_, evidence::FaultEnded{id}});
    lift(show_.links[link].upper.node, id);
    lift(show_.links[link].lower.node, id);
  });

  if (const auto* cut = std::get_if<show::Cut>(&fault.impairment); cut && cut->carrier_down) {
    unplug(link, end_of(length));
  } else if (const auto* flap = std::get_if<show::Flap>(&fault.impairment); flap && flap->carrier_down) {
    flap_carrier(link, *flap, now_, end_of(length));
  }
}

void Conductor::flap_carrier(LinkId link, show::Flap flap, TrueTime down_at, TrueTime until) {
  if (down_at >= until) return;
  schedule(down_at, [=, this] {
    unplug(link, std::min(down_at + flap.down, until));
    flap_carrier(link, flap, down_at + flap.down + flap.up, until);
  });
}

void Conductor::unplug(LinkId link, TrueTime until) {
  ++links_[link].unplugs;
  update_carrier(link);
  schedule(until, [this, link] {
    --links_[link].unplugs;
    update_carrier(link);
  });
}

void Conductor::update_carrier(LinkId link) {
  const show::Link& cable = show_.links[link];
  const bool carrier = links_[link].unplugs == 0 && has_power(cable.upper.node) && has_power(cable.lower.node);
  if (std::exchange(links_[link].carrier, carrier) == carrier) return;
  for (const show::LinkEnd& end : {cable.upper, cable.lower}) {
    if (has_power(end.node)) plant_.order(end.node, physics::SetCarrier{end.port, carrier});
  }
}

// ---- Nodes

void Conductor::begin(NodeId node, const show::NodeEvent& event, std::optional<Duration> length) {
  std::visit(Overloaded{
                 [&](const show::PowerOff&) {
                   power_off(node);
                   schedule(end_of(length), [this, node, event] { power_on(node, event.power_back, event.boot); });
                 },
                 [&](const show::PowerOn& how) {
                   power_on(node, how, event.boot);
                   schedule(end_of(length), [this, node] { power_off(node); });
                 },
                 [&](const show::Freeze&) { freeze(node, length); },
                 [&](const show::Press& press) {
                   if (!has_power(node)) return;
                   record(node, press);
                   plant_.order(node, platform::Press{press.button});
                 },
                 [&](const show::AcceptCable& order) {
                   if (!has_power(node)) return;
                   record(node, order);
                   plant_.order(node, platform::Press{platform::Button::accept_cable, order.port});
                 },
                 [&](const show::Heat& heat) {
                   const evidence::FaultId id = record(node, heat);
                   impose_for(length, node, id, physics::BeginHeat{id, now_, heat});
                 },
                 [&](const show::ReferenceFault& fault) {
                   const evidence::FaultId id = record(node, fault);
                   impose_for(length, node, id, physics::BeginReferenceFault{id, now_, fault});
                 },
                 [&](const show::BadStamps& bad) {
                   const evidence::FaultId id = record(node, bad);
                   impose_for(length, node, id, physics::BeginBadStamps{id, bad});
                 },
             },
             event.fault);
}

void Conductor::power_on(NodeId node, show::PowerOn how, const show::BootWith& boot) {
  NodeState& state = nodes_[node];
  state.touched = true;
  if (!boot.spare.empty()) power_off(node);  // the cables go to the spare, even if the old box has come back
  if (std::exchange(state.power, true)) return;
  not_installed_.erase(node);
  if (!boot.spare.empty() && how.disk != show::DiskState::foreign) how.disk = show::DiskState::empty;
  const std::uint32_t life = state.lives++;
  const Duration error = own_calendar_error(show_.nodes[node], physics::draws(seed_, Draw::calendar, node, life));
  state.status = {};
  physics::PowerUp power_up{now_, life, error + how.clock_error, how.disk};
  choose_file(node, boot, power_up);
  record(node, how);
  plant_.power_on(node, power_up);
  if (key_edits_.changes > 0 && show_.nodes[node].role == show::Role::controller) plant_.order(node, key_edits_);
  for (const auto& [id, order] : state.faults) plant_.order(node, order);
  for (const LinkId link : show_.nodes[node].ports) update_carrier(link);
}

void Conductor::choose_file(NodeId node, const show::BootWith& boot, physics::PowerUp& power_up) {
  NodeState& state = nodes_[node];
  if (!boot.spare.empty()) crew_.note_spare(node, state.spare = boot.spare);
  if (!inventory_.files.empty()) show_records_.write_first(now_);
  if (!state.spare.empty()) {
    state.spare.copy(power_up.spare.data(), power_up.spare.size() - 1);
    show_records_.write_first(now_);
    return evidence_.write({now_, evidence::BootsWith{node, evidence::BootKind::spare, key_of(state.spare)}});
  }
  power_up.file = boot.file.empty() ? inventory_.first_file_with(node, show_) : inventory_.find(boot.file).value();
  if (power_up.file == 0) return;
  const show::Show& file = inventory_.files[power_up.file].show;
  const auto kind = file.uid != show_.uid                                    ? evidence::BootKind::other_show
                    : voters_of(file) != voters_of(inventory_.files[0].show) ? evidence::BootKind::other_voters
                                                                             : evidence::BootKind::file;
  evidence_.write({now_, evidence::BootsWith{node, kind, show_records_.write(file, now_)}});
}

void Conductor::power_off(NodeId node) {
  NodeState& state = nodes_[node];
  state.touched = true;
  if (!std::exchange(state.power, false)) return;
  record(node, show::PowerOff{});
  for (const evidence::FaultId id : std::exchange(state.freezes, {})) evidence_.write({now_, evidence::FaultEnded{id}});
  plant_.power_off(node);
  for (const LinkId link : show_.nodes[node].ports) update_carrier(link);
}

void Conductor::freeze(NodeId node, std::optional<Duration> length) {
  if (!has_power(node)) return;
  const evidence::FaultId id = record(node, show::Freeze{});
  if (!is_frozen(node)) plant_.set_frozen(node, true);
  nodes_[node].freezes.insert(id);
  schedule(end_of(length), [this, node, id] {
    if (nodes_[node].freezes.erase(id) == 0) return;  // a power-off has ended it
    evidence_.write({now_, evidence::FaultEnded{id}});
    if (!is_frozen(node)) plant_.set_frozen(node, false);
  });
}

// ---- Bookkeeping

evidence::FaultId Conductor::record(NodeId node, const show::NodeFault& fault) {
  evidence_.write({now_, evidence::NodeFaultBegan{++last_fault_, node, fault}});
  return last_fault_;
}

void Conductor::impose(NodeId node, evidence::FaultId id, const physics::Order& order) {
  nodes_[node].faults.emplace(id, order);
  if (has_power(node)) plant_.order(node, order);
}

void Conductor::impose_for(std::optional<Duration> length, NodeId node, evidence::FaultId id,
                           const physics::Order& order) {
  impose(node, id, order);
  schedule(end_of(length), [this, node, id] {
    evidence_.write({now_, evidence::FaultEnded{id}});
    lift(node, id);
  });
}

void Conductor::lift(NodeId node, evidence::FaultId id) {
  if (nodes_[node].faults.erase(id) > 0 && has_power(node)) plant_.order(node, physics::EndFault{id});
}

void Conductor::schedule(TrueTime at, Job job) {
  if (at != TrueTime::never()) agenda_.emplace(at, std::move(job));
}

}  // namespace corvane::worlds
