#include "control/table/operation.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/overloaded.hpp"

namespace corvane::control {
namespace {

// These bound a table, which travels whole.
constexpr std::size_t kMostShares = 256;
constexpr std::size_t kMostCues = 256;

/// Holds the place of a route whose stream an apply has removed, since a later step of that cue may swap it.
constexpr StreamId kGone = ~StreamId{};

/// A route that a later apply has narrowed or removed still replaces whatever fed its outputs.
Change add_what_fits(const Feed& feed, const Plant::Device& device, const Plant& plant) {
  const std::optional<Feed> part = plant.part_that_fits(feed, plant.stream(feed.stream).source.stream.format, device);
  return {{feed.outputs}, part ? Feeds{*part} : Feeds{}};
}

Result<Change> resolve_step(const Step& step, const Feeds& feeds, const Plant::Device& device, const Plant& plant) {
  const Span asked = step.feed.outputs;
  const auto there = std::ranges::find_if(feeds, [&](const Feed& feed) {
    return feed.outputs.overlaps({asked.first, 1});
  });
  if (step.verb == Verb::remove && step.cut && (asked.count > 0 || there != feeds.end())) {
    Feed place = asked.count > 0 ? step.feed : *there;
    place.stream = kGone;
    return Change{{place.outputs}, {place}};
  }
  if (step.verb == Verb::remove) {
    if (asked.count > 0) return Change{{asked}};
    return Change{{there == feeds.end() ? Span{asked.first, 1} : there->outputs}};
  }

  Feed feed = step.feed;
  if (step.verb != Verb::add) {
    if (there == feeds.end()) return fail("nothing feeds output {} of {}: add a route", asked.first + 1, device.name);
    feed = *there;
  }
  if (step.verb == Verb::swap) {
    feed.stream = step.feed.stream;
    feed.first_channel = step.feed.first_channel;
  }
  if (step.verb == Verb::delay) feed.delay_samples = step.feed.delay_samples;
  if (feed.stream == kGone) return Change{{feed.outputs}, {feed}};
  if (step.cut) return add_what_fits(feed, device, plant);
  return check_fit(feed, device, plant).map([&] { return Change{{feed.outputs}, {feed}}; });
}

/// Carries out one step's change on `feeds`, and adds it to `whole`.
void take_step(const Change& change, Feeds& feeds, Change& whole) {
  control::apply(change, feeds);
  control::apply(change, whole.added);
  const Span cleared = change.cleared.front();
  if (std::ranges::count(whole.cleared, cleared) == 0) whole.cleared.push_back(cleared);
}

/// Leaves out the steps that cannot be carried out on `feeds`. The flag is true if there are none, and none is cut.
std::pair<Change, bool> resolve_what_can_be(const std::vector<Step>& steps, Feeds feeds, const Plant::Device& device,
                                            const Plant& plant) {
  Change whole;
  bool in_full = true;
  for (const Step& step : steps) {
    const Result<Change> change = resolve_step(step, feeds, device, plant);
    if (change) take_step(*change, feeds, whole);
    in_full &= change && !step.cut;
  }
  std::erase_if(whole.added, [](const Feed& it) { return it.stream == kGone; });
  return {whole, in_full};
}

/// An apply has changed the show already, so it cannot be refused here.
Result<Change> resolve_steps(const Steps& steps, bool of_apply, Feeds feeds, const Plant::Device& device,
                             const Plant& plant) {
  Change whole;
  for (const Step& listed : steps.list) {
    // A file's route that plays already as a part of a wider one leaves that whole.
    const bool is_part =
        std::ranges::count(feeds, listed.feed) == 0 && holds({{listed.feed.outputs}, {listed.feed}}, feeds);
    if (of_apply && listed.verb == Verb::add && !listed.only_if_playing && is_part) continue;
    for (const Step& step : unconditional(listed, feeds)) {
      Result<Change> change = resolve_step(step, feeds, device, plant);
      if (!change && of_apply) change = add_what_fits(step.feed, device, plant);
      if (!change) return change;
      take_step(*change, feeds, whole);
    }
  }
  return whole;
}

/// An armed recall has its own copy of the scene, so it would fire what the crew believes to be gone.
Result<Change> check_unarmed(const std::string& scene, const Table& table) {
  const auto cue = std::ranges::find(table.cues, scene, &Cue::scene);
  if (scene.empty() || cue == table.cues.end()) return Change{};
  return fail("scene \"{}\" is armed by request {}: withdraw that first, or wait until it has switched", scene,
              cue->id);
}

Cue cue_of(const Operation& operation, const Change& change) {
  const Ticket& ticket = operation.ticket;
  const auto* recall = std::get_if<RecallScene>(&operation.deed);
  Cue cue{*ticket.at, ticket.scheduled, ticket.request,
          change,     operation.id,     recall && ticket.scheduled ? recall->name : ""};
  // Even a cue for the earliest safe sample may be overtaken, by a later request that is armed for sooner.
  const auto* steps = std::get_if<Steps>(&operation.deed);
  if (steps && is_relative(operation)) cue.steps = steps->list;
  return cue;
}

}  // namespace

std::vector<Step> unconditional(const Step& step, const Feeds& feeds) {
  if (!step.only_if_playing) return {step};
  std::vector<Step> steps;
  for (const Feed& live : within(feeds, step.feed.outputs)) {
    const bool is_meant = step.feed.outputs == kAllOutputs ? live.stream == step.feed.stream
                                                           : holds({{live.outputs}, {live}}, {step.feed});
    if (is_meant) steps.push_back({step.verb, live});
  }
  return steps;
}

bool is_relative(const Operation& operation) {
  const auto* steps = std::get_if<Steps>(&operation.deed);
  if (!steps) return std::holds_alternative<RecallScene>(operation.deed);
  return std::ranges::any_of(steps->list, [](const Step& step) {
    return step.only_if_playing ||
           (step.verb != Verb::add && (step.verb != Verb::remove || step.feed.outputs.count == 0));
  });
}

Result<> check_fit(const Feed& feed, const Plant::Device& device, const Plant& plant) {
  const Plant::Stream& stream = plant.stream(feed.stream);
  const std::string& name = stream.source.name;
  if (stream.removed) return fail("{} has been removed from the show", name);
  const auto* audio = std::get_if<media::AudioFormat>(&stream.source.stream.format);
  const int channels = audio ? audio->channels : 1;

  const bool to_display = device.displays.count > 0 && device.displays.overlaps(feed.outputs);
  if (audio && to_display) {
    return fail("{} is audio, and output {} of {} is a display", name,
                std::max(feed.outputs.first, device.displays.first) + 1, device.name);
  }
  if (!audio && !to_display)
    return fail("{} is video, and output {} of {} is audio", name, feed.outputs.first + 1, device.name);
  if (const int last = feed.first_channel + std::max<int>(feed.outputs.count, 1); last > channels) {
    return fail("{} has no channel {}: it has {}", name, last, channels);
  }
  if (feed.outputs.count == 0) return fail("a route needs at least one channel");
  if (feed.outputs.end() > device.outputs) {
    return fail("{} has no output {}: it has {}", device.name, feed.outputs.end(), device.outputs);
  }
  if (feed.delay_samples < 0 || feed.delay_samples > media::kMaxDelaySamples) {
    return fail("a delay of {} samples is out of range: give 0 to {}", feed.delay_samples, media::kMaxDelaySamples);
  }
  return {};
}

Result<Change> resolve(const Operation& operation, const Table& table, const Plant::Device& device,
                       const Plant& plant) {
  const Ticket& ticket = operation.ticket;
  if (ticket.at && table.cues.size() >= kMostCues)
    return fail("{} has {} cues waiting already", device.name, kMostCues);
  return std::visit(Overloaded{
                        [&](const Steps& steps) -> Result<Change> {
                          // Others are armed for it, and by its time it may be possible here too.
                          if (ticket.scheduled && ticket.parts > 1 && operation.accepted && is_relative(operation))
                            return resolve_what_can_be(steps.list, table.feeds_at(*ticket.at), device, plant).first;
                          return resolve_steps(steps, ticket.show > 0,
                                               ticket.scheduled ? table.feeds_at(*ticket.at) : table.feeds_soon(),
                                               device, plant);
                        },
                        [&](const SaveShare& save) -> Result<Change> {
                          for (const Feed& feed : save.feeds.value_or(Feeds{})) {
                            if (const Result<> fits = check_fit(feed, device, plant); !fits)
                              return tl::unexpected(fits.error());
                          }
                          if (table.shares.size() < kMostShares || table.share(save.scene))
                            return check_unarmed(save.scene, table);
                          return fail("{} is in {} scenes already: delete one", device.name, kMostShares);
                        },
                        [&](const RecallScene& recall) -> Result<Change> {
                          const Share* share = table.share(recall.name);
                          return share ? Change{{kAllOutputs}, share->feeds} : Change{};
                        },
                        [&](const DeleteScene& deletion) { return check_unarmed(deletion.name, table); },
                        [](const Withdrawal&) -> Result<Change> { return Change{}; },
                        [](const Lost&) -> Result<Change> { return Change{}; },
                    },
                    operation.deed);
}

std::vector<RequestKey> resolve_cues(Table& table, const Plant::Device& device, const Plant& plant) {
  std::vector<RequestKey> incomplete;
  if (std::ranges::all_of(table.cues, [](const Cue& cue) { return cue.steps.empty(); })) return incomplete;
  Feeds feeds = table.feeds;
  for (Cue& cue : table.cues) {
    bool in_full = true;
    if (!cue.steps.empty()) std::tie(cue.change, in_full) = resolve_what_can_be(cue.steps, feeds, device, plant);
    if (!in_full) incomplete.push_back(cue.request);
    control::apply(cue.change, feeds);
  }
  return incomplete;
}

void enact(const Operation& operation, const Change& change, Table& table) {
  const Ticket& ticket = operation.ticket;
  const auto forget = [&](const std::string& scene) {
    std::erase_if(table.shares, [&](const Share& share) { return share.scene == scene; });
  };
  if (const auto* save = std::get_if<SaveShare>(&operation.deed)) {
    forget(save->scene);
    table.shares.push_back({save->scene, save->feeds.value_or(table.feeds_soon())});
  } else if (const auto* deletion = std::get_if<DeleteScene>(&operation.deed)) {
    forget(deletion->name);
  } else if (const auto* withdrawal = std::get_if<Withdrawal>(&operation.deed)) {
    std::erase_if(table.cues, [&](const Cue& cue) { return cue.request == withdrawal->request; });
    if (table.withdrawn.size() >= kMostCues) table.withdrawn.erase(table.withdrawn.begin());
    table.withdrawn.push_back(*withdrawal);
  } else if (!ticket.at) {
    apply(change, table.feeds);
  } else if (Cue cue = cue_of(operation, change); !change.cleared.empty() || !cue.steps.empty()) {
    table.cues.insert(std::ranges::upper_bound(table.cues, *ticket.at, {}, &Cue::at), std::move(cue));
  }
  if (ticket.parts == 0) return close_receipt(table.recent, {ticket.request});
  table.recent.push_back(seal_of(ticket.request, ticket.digest));
  add_open_receipt(table.recent, ticket.receipt(Outcome::pending));
}

}  // namespace corvane::control
