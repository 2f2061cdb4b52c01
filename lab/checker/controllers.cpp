#include "checker/controllers.hpp"

#include <algorithm>

#include "checker/limits.hpp"
#include "checker/outages.hpp"
#include "checker/passage.hpp"
#include "checker/running_versions.hpp"

namespace corvane::checker {
namespace {

/// Enough to take over, and then to fetch the show or to found it.
constexpr Duration kLongestWithoutLeader = 2 * kTakeOver;

/// When any fault lasted, any node that had been on was off, a controller had another show's file or store, or all
/// awaited the crew's command.
Spans troubled_times(const CheckContext& context) {
  Spans times = context.history.store_outages();
  const std::vector<NodeId> controllers = controllers_of(context.show);
  // The boxes' files must keep another show out of a shared store, so nothing is excused there.
  for (const NodeId controller : controllers) {
    if (controllers.size() == 1 || context.has_separate_stores) times += outages_of(context, controller);
  }
  Spans all_wait(between({}, TrueTime::never()));
  for (const NodeId controller : controllers) all_wait &= context.lineage.standing_by(controller);
  times += all_wait;
  for (NodeId node = 0; node < context.node_count(); ++node) {
    const NodeHistory& history = context.history.node(node);
    if (history.ever_runs() || context.versions.at_start(node)) times += history.off() + history.frozen;
    for (const Span life : history.lives) {
      if (context.versions.boot_at(node, start_of(life)).kind == evidence::BootKind::other_show) times += life;
    }
  }
  for (LinkId link = 0; link < context.show.links.size(); ++link) {
    for (const LinkEpisode& episode : context.history.link(link)) times += episode.span;
  }
  return times;
}

/// A request that no controller takes leaves no record, so a plant with no leader would break no other rule.
/// Outside the sim a store can fail with no record either.
void judge_leadership(CheckContext& context) {
  if (context.report.manifest.world != "sim" || controllers_of(context.show).empty()) return;
  const TrueTime due = first_clear(troubled_times(context) + context.lineage.times_with(0), {}, kLongestWithoutLeader);
  if (due >= context.history.end()) return;
  context.report[Promise::ack].add(
      {due, "no controller", fmt::format("led, after {} s with no fault", kLongestWithoutLeader / 1s)});
}

/// Of controllers with stores of their own, the first leads until the crew has told another to. Any other leads only on
/// command, and so does one that has stood by, unless its store has since been lost or put back.
void judge_takeovers(CheckContext& context) {
  const std::vector<NodeId> controllers = controllers_of(context.show);
  if (context.report.manifest.world != "sim" || controllers.empty()) return;
  const auto add = [&](TrueTime at, NodeId controller, const char* what) {
    context.report[Promise::ack].add({at, context.name(controller), what});
  };
  TrueTime first_command = TrueTime::never();
  for (const NodeId controller : controllers) {
    for (const TrueTime at : context.lineage.commands(controller)) first_command = std::min(first_command, at);
  }
  for (const NodeId controller : controllers) {
    const bool is_trusted = controller == controllers.front() || !context.has_separate_stores;
    const Spans standing_by = context.lineage.standing_by(controller);
    if (is_trusted && !standing_by.empty() && start_of(*standing_by.begin()) < first_command)
      add(start_of(*standing_by.begin()), controller, "waited for a command, though no other store had led");
    const std::set<TrueTime> commands = context.lineage.commands(controller);
    for (const Span term : context.lineage.led_by(controller)) {
      const auto next = commands.upper_bound(start_of(term));
      const TrueTime commanded = next == commands.begin() ? TrueTime{} : *std::prev(next);
      TrueTime since = commanded;
      for (const TrueTime loss : context.history.node(controller).lost_disks) {
        if (loss <= start_of(term)) since = std::max(since, loss);
      }
      const bool has_stood_by =
          since + 1ms < start_of(term) && intersects(standing_by, between(since + 1ms, start_of(term)));
      if (has_stood_by || (!is_trusted && next == commands.begin()))
        add(start_of(term), controller, "took over from a store of its own, with no command");
    }
  }
}

/// A backup or an export is given only of a show that the controller confirms.
void judge_confirmations(CheckContext& context) {
  for (const auto& [at, version] : context.lineage.confirmations()) {
    for (const Request* apply : context.requests.applies()) {
      if (!apply->is_acknowledged() || apply->closed > at || context.lineage.includes(version, apply->version))
        continue;
      // An apply that was told of nodes that are off may be on too few keepers to be missed.
      if (apply->asked.switched_off || may_be_beyond_recall(context, *apply, at)) continue;
      context.report[Promise::keep].add(
          {at, "a controller",
           fmt::format("confirmed a show that lacks request {}, as it does for a backup", apply->reply.order)});
    }
  }
}

/// The mark of a restore keeps a file's routes from being patched, so an apply that changes those must clear it.
void judge_marks_of_restores(CheckContext& context) {
  for (const Request* apply : context.requests.applies()) {
    const Lineage::Version& made = *context.lineage.find(apply->version);
    const Lineage::Version* parent = context.lineage.parent_of(made);
    if (!parent || apply->restores || apply->head.deed == evidence::Deed::keep) continue;
    for (const auto& [node, mark] : context.versions.at(made.show).restored) {
      AllowedRoutes before;
      for (const Feed& feed : context.versions.at(parent->show).patch_of(node).feeds)
        before.put(context.versions.original_of(feed));
      const auto is_old = [&](const Feed& it) {
        return contains(before.allowing(context.versions.original_of(it)), it.outputs());
      };
      if (std::ranges::all_of(context.versions.at(made.show).patch_of(node).feeds, is_old)) continue;
      context.report[Promise::ack].add(
          {made.led, context.name(node),
           fmt::format("was not given the new routes of request {}, which is no restore", apply->reply.order)});
    }
  }
}

}  // namespace

void judge_controllers(CheckContext& context) {
  judge_leadership(context);
  judge_takeovers(context);
  judge_confirmations(context);
  judge_marks_of_restores(context);
}

}  // namespace corvane::checker
