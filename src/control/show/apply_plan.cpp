#include "control/show/show_change.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <unordered_map>

namespace corvane::control {
namespace {

bool plays_in(const Feed& feed, const Feeds& feeds) { return holds({{feed.outputs}, {feed}}, feeds); }

bool sounds_the_same(const NodeSettings& one, const NodeSettings& other) {
  const auto stream_of = [](const Input& input) { return input.source.stream; };
  return one.latency == other.latency && one.mute_when_unlocked == other.mute_when_unlocked &&
         std::ranges::equal(one.inputs, other.inputs, {}, stream_of, stream_of);
}

/// In the table or the queue. The outlook would not do, since a request that replaces a route may yet be refused.
Streams streams_named_in(const Ledger& ledger) {
  Streams streams;
  for (const Source& source : ledger.table().sources) streams.insert(source.stream.id);
  for (const Operation& operation : ledger.queued()) {
    if (const auto* steps = std::get_if<Steps>(&operation.deed)) {
      for (const Step& step : steps->list) {
        if (step.verb == Verb::add || step.verb == Verb::swap) streams.insert(step.feed.stream);
      }
    } else if (const auto* save = std::get_if<SaveShare>(&operation.deed)) {
      for (const Feed& feed : save->feeds.value_or(Feeds{})) streams.insert(feed.stream);
    }
  }
  return streams;
}

/// The swaps of a cue that find no route at present. The crew may yet give them one.
Feeds idle_swaps(const Cue& cue) {
  Feeds feeds;
  for (const Step& step : cue.steps) {
    const Span output{step.feed.outputs.first, 1};
    if (step.verb == Verb::swap && !step.cut && within(cue.change.added, output).empty())
      feeds.push_back({output, step.feed.stream, step.feed.first_channel});
  }
  return feeds;
}

/// The old routes that a receiver has said it plays on, because the streams of their successors have not come.
Feeds sounding_under_swaps(const Station& station) {
  const std::optional<Table> old = station.ledger.outgoing();
  const std::optional<Status>& status = station.session.status();
  Feeds feeds;
  if (!old || !status || status->switches.empty()) return feeds;
  for (const Feed& successor : status->switches.back().deferred)
    std::ranges::copy(within(old->feeds, successor.outputs), std::back_inserter(feeds));
  return feeds;
}

/// The nodes whose places `next` gives to other boxes.
std::set<Uid> with_new_boxes(const CompiledShow& current, const CompiledShow& next) {
  std::set<Uid> nodes;
  for (std::size_t each = 0; each < std::min(current.members.size(), next.members.size()); ++each) {
    if (std::ranges::count(next.members[each].names, current.members[each].names.front()) == 0)
      nodes.insert(next.members[each].uid);
  }
  return nodes;
}

/// One device's part of the change.
class DevicePlan {
 public:
  DevicePlan(const Plant& current, const Plant& next, const Plant::Device& old, const Plant::Device& device,
             std::vector<Loss>& losses)
      : current_(current), next_(next), old_(old), device_(device), losses_(losses) {}

  /// Leaves in `table` what will play. Returns the steps that make it so, unless nothing of the table is touched.
  std::optional<Steps> plan(Table& table, const Station& station, bool has_new_box) {
    keep_what_fits(table.feeds, {});
    for (Cue& cue : table.cues) {
      Feeds idle = idle_swaps(cue);
      keep_what_fits(idle, {.armed = true});
      keep_what_fits(cue.change.added, {.armed = true});
    }
    for (Share& share : table.shares) keep_what_fits(share.feeds, {.scene = share.scene});
    if (device_.removed) return std::nullopt;
    Feeds outgoing = sounding_under_swaps(station);
    keep_what_fits(outgoing, {});

    // The receiver's own table may prove to have other routes of these streams.
    Streams streams = streams_named_in(station.ledger);
    // An old route that is in no table any more plays on until its successor's stream comes.
    if (station.reconciled()) {
      for (const Playing& each : station.session.status()->playing) {
        if (current_.knows(each.feed.stream) && !media::is_foreign(each.feed.stream)) streams.insert(each.feed.stream);
      }
    }
    // One that has not been heard may play any stream.
    for (const Plant::Stream& each : current_.streams) {
      const StreamId id = each.source.stream.id;
      if (!station.reconciled() && device_.outputs > 0 && !next_.stream(id).removed) streams.insert(id);
    }
    for (const StreamId stream : streams) {
      if (is_altered(stream)) steps_.list.push_back({Verb::add, {kAllOutputs, stream}, true});
    }
    follow_the_file(table.feeds);
    return has_new_box || touched_ || !steps_.list.empty() ? std::optional(steps_) : std::nullopt;
  }

 private:
  bool is_altered(StreamId stream) const {
    return current_.stream(stream).source.stream != next_.stream(stream).source.stream ||
           current_.stream(stream).removed != next_.stream(stream).removed;
  }

  void lose(const Feed& feed, Loss loss, std::string why) {
    loss.receiver = old_.name;
    loss.output = feed.outputs.first;
    loss.channels = feed.outputs.count;
    loss.stream = current_.stream(feed.stream).source.name;
    loss.why = std::move(why);
    losses_.push_back(std::move(loss));
  }

  void keep_what_fits(Feeds& feeds, const Loss& where) {
    Feeds kept;
    for (const Feed& feed : feeds) {
      const Source& source = current_.stream(feed.stream).source;
      const std::optional<Feed> part = next_.part_that_fits(feed, source.stream.format, device_);
      touched_ |= part != feed || is_altered(feed.stream);
      if (part) kept.push_back(*part);
      if (part == feed) continue;
      const std::uint16_t fitting = part ? part->outputs.count : 0;
      const Span rest{static_cast<media::OutputId>(feed.outputs.first + fitting),
                      static_cast<std::uint16_t>(feed.outputs.count - fitting)};
      const Feed lost = within({feed}, rest).front();
      lose(lost, where, why_lost(lost));
    }
    feeds = std::move(kept);
  }

  std::string why_lost(const Feed& feed) const {
    const Plant::Stream& stream = next_.stream(feed.stream);
    if (device_.removed) return old_.name + " is removed";
    if (stream.removed) return stream.source.name + " is removed";
    const Result<> fits = check_fit(feed, device_, next_);
    return fits ? stream.source.name + " changes between sound and pictures" : fits.error().message;
  }

  /// Only what differs from the last file is patched, so the crew's own edits stay.
  void follow_the_file(Feeds& feeds) {
    for (const Feed& dropped : old_.feeds) {
      if (std::ranges::count(device_.feeds, dropped) > 0) continue;
      // Even if it seems to be gone already: the request that would replace it may yet be refused.
      steps_.list.push_back({Verb::remove, dropped, true});
      for (const Feed& live : within(feeds, dropped.outputs)) {
        if (plays_in(live, {dropped})) apply({{live.outputs}, {}}, feeds);
      }
    }
    for (const Feed& added : device_.feeds) {
      if (std::ranges::count(old_.feeds, added) > 0) continue;
      for (const Feed& live : within(feeds, added.outputs)) {
        if (plays_in(live, {added})) continue;
        lose(live, {}, fmt::format("the file puts {} there", next_.stream(added.stream).source.name));
      }
      // Even if it seems to be there already: that may be by a request that is still pending.
      steps_.list.push_back({Verb::add, added});
      apply({{added.outputs}, {added}}, feeds);
    }
  }

  const Plant& current_;
  const Plant& next_;
  const Plant::Device& old_;
  const Plant::Device& device_;
  std::vector<Loss>& losses_;
  Steps steps_;
  bool touched_ = false;
};

Streams streams_of(const Table& table) {
  Streams streams;
  for (const Feed& feed : table.feeds) streams.insert(feed.stream);
  for (const Cue& cue : table.cues) {
    for (const Feed& feed : cue.change.added) streams.insert(feed.stream);
  }
  return streams;
}

/// The devices that have, or whose streams have, had a name that `next` gives to another device or stream.
std::set<Uid> former_holders_of_names(const Plant& current, const Plant& next) {
  using Name = std::pair<bool, std::string_view>;  // streams and devices can share a name
  const auto names_in = [](const Plant& plant) {
    std::map<Name, Uid> names;
    for (const Plant::Stream& it : plant.streams) {
      if (!it.removed) names[{true, it.source.name}] = it.source.stream.uid;
    }
    for (const Plant::Device& it : plant.devices) {
      if (!it.removed) names[{false, it.name}] = it.uid;
    }
    return names;
  };
  const std::map<Name, Uid> before = names_in(current);
  const std::map<Name, Uid> after = names_in(next);
  const auto is_given_away = [&](const Name& name, Uid holder) {
    const auto taker = after.find(name);
    const auto had = before.find(name);
    return taker != after.end() && taker->second != holder && (had == before.end() || had->second != taker->second);
  };
  std::set<Uid> holders;
  for (const Plant::Stream& it : current.streams) {
    const Uid uid = it.source.stream.uid;
    if (is_given_away({true, it.source.name}, uid) || is_given_away({true, it.was}, uid))
      holders.insert(current.devices[*it.sender].uid);
  }
  for (const Plant::Device& it : current.devices) {
    if (is_given_away({false, it.name}, it.uid) || is_given_away({false, it.was}, it.uid)) holders.insert(it.uid);
  }
  return holders;
}

/// The streams and devices that a patch can name or use in `next` as it cannot in `current`.
void add_altered(const Plant& current, const Plant& next, std::vector<Uid>& altered) {
  std::set<Uid> all(altered.begin(), altered.end());
  for (const Plant::Stream& it : next.streams) {
    const media::Stream& stream = it.source.stream;
    const Source* old = current.knows(stream.id) ? &current.stream(stream.id).source : nullptr;
    if (!old || old->name != it.source.name || old->stream.format != stream.format) all.insert(stream.uid);
  }
  std::unordered_map<Uid, const Plant::Device*> known;
  for (const Plant::Device& it : current.devices) known[it.uid] = &it;
  for (const Plant::Device& it : next.devices) {
    const Plant::Device* old = known[it.uid];
    if (!old || old->name != it.name || old->outputs < it.outputs || old->displays != it.displays) all.insert(it.uid);
  }
  altered.assign(all.begin(), all.end());
}

}  // namespace

/// A controller takes an apply on its store's word once it has heard most of that store's nodes, so half of them must
/// know better. It reads a name on the word of the name's holder too, so that node must know if the name has moved.
void plan_quorums(const CompiledShow& current, const CompiledShow& next, const std::vector<std::string>& switched_off,
                  bool may_undo_later, StoredShow& stored) {
  Quorum half;
  for (const Member& member : current.members) {
    if (member.has_settings() && !member.removed) half.nodes.push_back(member.uid);
  }
  half.needed = static_cast<std::uint32_t>(half.nodes.size() + 1 + may_undo_later) / 2;
  std::vector<Quorum> quorums = std::exchange(stored.quorums, {});
  quorums.push_back(std::move(half));
  for (const Uid holder : former_holders_of_names(current.plant, next.plant)) quorums.push_back({{holder}, 1});

  const auto is_named = [&](std::string_view name) { return std::ranges::count(switched_off, name) > 0; };
  std::set<Uid> awaited;
  for (const Member& member : next.members) {
    const bool is_off = is_named(ApplyShow::kEverything) || std::ranges::any_of(member.names, is_named) ||
                        std::ranges::any_of(member.replaced, is_named);
    if (!member.removed && !is_off) awaited.insert(member.uid);
  }
  for (Quorum& quorum : quorums) {
    std::erase_if(quorum.nodes, [&](Uid uid) { return !awaited.contains(uid); });
    quorum.needed = std::min(quorum.needed, static_cast<std::uint32_t>(quorum.nodes.size()));
    if (quorum.needed > 0 && std::ranges::count(stored.quorums, quorum) == 0) stored.quorums.push_back(quorum);
  }
  add_altered(current.plant, next.plant, stored.altered);
}

ShowChange plan_change(const CompiledShow& current, const CompiledShow& next, const std::vector<Station>& stations,
                       LocalTime now, std::optional<ShowTime> accepted, const std::vector<Removal>& removals) {
  next.plant.foreign.insert(current.plant.foreign.begin(), current.plant.foreign.end());
  std::unordered_map<Uid, std::size_t> known;
  for (std::size_t each = 0; each < stations.size(); ++each) known[current.plant.devices[each].uid] = each;

  const std::set<Uid> replaced = with_new_boxes(current, next);
  ShowChange change;
  Admission admission(next.plant);
  Admission meanwhile(next.plant);  // a switch counts the old stream and the new
  std::map<std::size_t, Streams> wanted;
  std::vector<std::size_t> unheard;
  for (std::size_t position = 0; position < next.plant.devices.size(); ++position) {
    const Plant::Device& device = next.plant.devices[position];
    const auto old = known.find(device.uid);
    if (old == known.end()) {
      admission.claim(position, wanted[position] = streams_of({.feeds = device.feeds}));
      continue;
    }
    const Station& station = stations[old->second];
    // A cue that is due by then comes before the apply, though slow reports have not told of it yet.
    const std::optional<ShowTime> time = station.session.device_time(now);
    Table table = station.ledger.outlook(time ? std::max(time, accepted) : time);
    const Streams expected = streams_of(table);
    const std::optional<Steps> steps =
        DevicePlan(current.plant, next.plant, station.ledger.device(), device, change.losses)
            .plan(table, station, replaced.contains(device.uid));
    if (device.removed && std::ranges::count(removals, device.uid, &Removal::receiver) == 0) continue;
    const Streams taken = station.streams(now);
    meanwhile.claim(position, taken);
    if (device.removed) continue;
    if (station.is_in_doubt()) unheard.push_back(position);
    // What a pending request has removed, or an armed swap is to bring, is not in the outlook.
    Streams after = wanted[position] = streams_of(table);
    std::ranges::set_difference(taken, expected, std::inserter(after, after.end()));
    admission.claim(position, after);
    const Plant::Device& before = station.ledger.device();
    if (!steps && (before.removed || sounds_the_same(current.settings_of(before.node), next.settings_of(device.node))))
      continue;

    Operation& operation = change.operations[old->second] = {.deed = steps.value_or(Steps{}), .admitted = true};
    for (const Step& step : std::get<Steps>(operation.deed).list) {
      if (media::is_foreign(step.feed.stream)) operation.foreign.push_back(next.plant.stream(step.feed.stream).source);
    }
  }
  change.room = admission.check().and_then([&] { return meanwhile.admit(wanted); });
  for (const std::size_t device : unheard) wanted.erase(device);
  change.room_beside_unheard = meanwhile.admit_beside(unheard, wanted);
  return change;
}

std::vector<Loss> not_allowed(std::vector<Loss> losses, const std::vector<std::string>& may_remove) {
  const std::set<std::string_view> names(may_remove.begin(), may_remove.end());
  std::erase_if(losses, [&](const Loss& loss) {
    return names.contains(ApplyShow::kEverything) || names.contains(loss.stream) || names.contains(loss.receiver);
  });
  return losses;
}

std::string digest_of(const std::vector<Loss>& losses) {
  std::set<std::string> lines;
  for (const Loss& it : losses)
    lines.insert(
        fmt::format("{} {} {} {} {} {}\n", it.receiver, it.output, it.channels, it.stream, it.armed, it.scene));
  std::string text;
  for (const std::string& line : lines) text += line;
  return fmt::format("{:016x}", key_of(text));
}

std::string describe(const std::vector<Loss>& losses) {
  constexpr std::size_t kMostTold = 3;
  std::string text = "it would remove ";
  for (std::size_t i = 0; i < std::min(losses.size(), kMostTold); ++i) {
    const Loss& loss = losses[i];
    const std::string where = loss.armed ? " in an armed change" : loss.scene.empty() ? "" : " in scene " + loss.scene;
    text += fmt::format("{}{} on {} output {}{} ({})", i > 0 ? "; " : "", loss.stream, loss.receiver, loss.output + 1,
                        where, loss.why);
  }
  return losses.size() > kMostTold ? fmt::format("{}; and {} more", text, losses.size() - kMostTold) : text;
}

}  // namespace corvane::control
