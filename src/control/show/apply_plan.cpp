#include "control/show/apply_plan.hpp"
#include "base/progress.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "control/table/admission.hpp"
#include "control/table/backup_edit.hpp"
#include "control/table/step.hpp"

namespace corvane::control {
namespace {

/// A version's devices are in the order of their nodes, and a node keeps its position in all but a reset or a fork.
const Plant::Device* with_its_uid(const Plant& next, const Plant::Device& device) {
  auto found = std::ranges::lower_bound(next.devices, device.node, {}, &Plant::Device::node);
  if (found == next.devices.end() || found->uid != device.uid)
    found = std::ranges::find(next.devices, device.uid, &Plant::Device::uid);
  return found == next.devices.end() ? nullptr : &*found;
}

int width_of(const media::Stream& stream) {
  const auto* audio = std::get_if<media::AudioFormat>(&stream.format);
  return audio ? audio->channels : 1;
}

/// A stream's position means nothing across versions.
bool is_same(media::Stream one, const media::Stream& other) {
  if (!media::is_foreign(one.id)) one.id = other.id;
  return one == other;
}

bool sounds_the_same(const NodeSettings& one, const NodeSettings& other) {
  const auto is_same_input = [](const Input& earlier, const Input& later) {
    return is_same(earlier.source.stream, later.source.stream) && earlier.wav == later.wav;
  };
  return one.own_latency.value.value_or(one.latency) == other.own_latency.value.value_or(other.latency) &&
         one.mute_when_unlocked == other.mute_when_unlocked &&
         std::ranges::equal(one.inputs, other.inputs, is_same_input);
}

/// A route, with its stream as the table or the file describes it.
struct Use {
  Feed feed;
  const Source* source = nullptr;
  bool names_delay = false;  ///< in a file

  /// Whether the two would play the same on any output that they share.
  bool agrees_with(const Use& other) const {
    return stream_key(source->stream) == stream_key(other.source->stream) &&
           source->stream.birth == other.source->stream.birth &&
           feed.first_channel - feed.outputs.first == other.feed.first_channel - other.feed.outputs.first;
  }
  bool operator==(const Use& other) const {
    return agrees_with(other) && feed.outputs == other.feed.outputs && feed.delay_samples == other.feed.delay_samples &&
           names_delay == other.names_delay;
  }
};
using Uses = std::vector<Use>;

Uses uses_in_file(const Plant& plant, const Plant::Device& device) {
  Uses uses;
  for (const Feed& feed : device.feeds) {
    uses.push_back({feed, &plant.stream(feed.stream).source,
                    (feed.delay_samples != device.delay_samples) != device.pins_delay(feed)});
  }
  return uses;
}

/// The last file's routes. One that keeps its delay in `after`, and only stops naming it, is listed as it is there.
Uses uses_before(const Plant& plant, const Plant::Device& device, const Uses& after) {
  Uses before = uses_in_file(plant, device);
  for (Use& use : before)
    use.names_delay = use.names_delay && std::ranges::count(after, Use{use.feed, use.source}) == 0;
  return before;
}

Uses uses_in(const Table& table, const Outputs& outputs) {
  Uses uses;
  for (const media::Route& route : table.routes(outputs))
    uses.push_back({feed_of(route), table.source(stream_key(route.stream))});
  return uses;
}

/// Takes the outputs of `gone` out of `uses`.
void cut(Uses& uses, const Use& gone, bool only_where_it_plays) {
  for (const Use& use : std::exchange(uses, {})) {
    Feeds left{use.feed};
    if (!only_where_it_plays || use.agrees_with(gone)) control::apply({{gone.feed.outputs}, {}}, left);
    for (const Feed& feed : left) uses.push_back({feed, use.source, use.names_delay});
  }
}

/// A swap that finds no route yet has no width, and counts as one output.
Use use_of(const Table& table, const proto::Route& route) {
  const Span outputs{static_cast<media::OutputId>(route.output()),
                     static_cast<std::uint16_t>(std::max(route.count(), 1u))};
  return {{outputs, 0, static_cast<std::uint16_t>(route.channel())}, table.source(route.stream())};
}

/// What one receiver loses.
class LossFinder {
 public:
  LossFinder(const Plant::Device& old, const Plant& next, std::vector<Loss>& losses)
      : old_(old), next_(next), device_(same_in(next, old)), losses_(losses) {}

  /// Returns the part that still fits.
  std::optional<Use> fit(const Use& use, const Loss& where) {
    if (!use.source) return std::nullopt;
    const Plant::Stream* stream = successor_of(*use.source);
    if (!device_ || !stream) {
      lose(use, use.feed.outputs, where, (device_ ? use.source->name : old_.name) + " is removed");
      return std::nullopt;
    }
    Feed feed = use.feed;
    feed.stream = stream->source.stream.id;
    const std::optional<Feed> part = next_.part_that_fits(feed, use.source->stream.format, *device_);
    if (const std::uint16_t fitting = part ? part->outputs.count : 0; fitting < feed.outputs.count) {
      const Span rest{static_cast<media::OutputId>(feed.outputs.first + fitting),
                      static_cast<std::uint16_t>(feed.outputs.count - fitting)};
      const Result<> fits = check_fit(within({feed}, rest).front(), *device_, next_);
      lose(use, rest, where, fits ? stream->source.name + " changes between sound and pictures" : fits.error().message);
    }
    return part ? std::optional(Use{*part, use.source}) : std::nullopt;
  }

  /// Whether every route of `source` that fits the receiver now will still fit it.
  bool spares(const Source* source) {
    const Plant::Stream* stream = source ? successor_of(*source) : nullptr;
    return stream && stream->source.stream.format == source->stream.format && device_ &&
           device_->outputs >= old_.outputs && device_->displays == old_.displays;
  }

  void displace(const Use& live, const Use& added) {
    if (live.agrees_with(added)) return;
    for (const Feed& lost : within({live.feed}, added.feed.outputs))
      lose(live, lost.outputs, {}, fmt::format("the file puts {} there", added.source->name));
  }

 private:
  /// It is looked up once, since each of a receiver's scenes may have it on every output.
  const Plant::Stream* successor_of(const Source& source) {
    const auto [known, is_new] = successors_.try_emplace(&source);
    if (!is_new) return known->second;
    next_.learn({source});
    return known->second = same_in(next_, source.stream);
  }

  void lose(const Use& use, Span outputs, Loss loss, std::string why) {
    loss.receiver = old_.name;
    loss.output = outputs.first;
    loss.channels = outputs.count;
    loss.stream = use.source->name;
    loss.why = std::move(why);
    losses_.push_back(std::move(loss));
  }

  const Plant::Device& old_;
  const Plant& next_;
  const Plant::Device* device_;
  std::vector<Loss>& losses_;
  std::map<const Source*, const Plant::Stream*> successors_;
};

void fit_cues_and_shares(const Table& table, LossFinder& finder) {
  for (const auto& [cue, change] : armed_changes(table)) {
    for (const proto::Edit& edit : cue->edits()) {
      if (edit.verb() != proto::Edit::ADD && edit.verb() != proto::Edit::SWAP) continue;
      Use use = use_of(table, edit.route());
      const auto made =
          std::ranges::find_if(change.added, [&](const Feed& it) { return it.outputs.overlaps(use.feed.outputs); });
      if (made != change.added.end() && (edit.route().count() == 0 || edit.has_cut_to())) use.feed = *made;
      if (made != change.added.end() || !edit.has_cut_to()) finder.fit(use, {.armed = true});
    }
  }
  for (const proto::Share* share : table.shares()) {
    const Loss where{.scene = share->scene()};
    for (const proto::Route& route : share->routes()) finder.fit(use_of(table, route), where);
  }
}

/// To lose a backup is a loss too, though its route stays.
void fit_backups(const Table& table, const Plant& next, LossFinder& finder) {
  const auto fit = [&](const Outputs& outputs, const Loss& where) {
    for (const media::Route& route : table.routes(outputs)) {
      if (!route.backup || (!route.stream.dialect && !same_in(next, route.stream))) continue;
      const Feed feed{{route.output, route.channels}, 0, route.backup->first_channel};
      finder.fit({feed, table.source(stream_key(route.backup->stream))}, where);
    }
  };
  const Outputs live = table.outputs();
  fit(live, {});
  Outputs outgoing = table.outgoing();
  for (std::size_t index = 0; index < outgoing.size(); ++index) {
    if (same_backup(outgoing[index], live[index])) set_backup(outgoing[index]);
  }
  fit(outgoing, {});
  const auto may_lose_backup = [&](const proto::Route& it) {
    return it.backup() != 0 && !finder.spares(table.source(it.backup()));
  };
  for (const proto::Share* share : table.shares()) {
    if (std::ranges::any_of(share->routes(), may_lose_backup))
      fit(outputs_of(table, *share), {.scene = share->scene()});
  }
  for (const auto& [cue, change] : armed_changes(table)) {
    Outputs then = forecast(table, {cue->at()}).outputs;
    for (std::size_t index = 0; index < then.size(); ++index) {
      if (same_backup(then[index], live[index])) set_backup(then[index]);
    }
    fit(then, {.armed = true});
  }
}

proto::ApplyPart::Route& note(const Use& use, proto::ApplyPart::Route& route) {
  route.set_output(use.feed.outputs.first);
  route.set_count(use.feed.outputs.count);
  route.set_stream(stream_key(use.source->stream));
  route.set_channel(use.feed.first_channel);
  return route;
}

void note_added(const Use& added, proto::ApplyPart& part) { note(added, *part.add_added()); }

/// Records which requests the apply has seen. `outlook` is the table as the apply expects to find it.
void note_earlier(const ApplyFacts& facts, const Mirror& mirror, const Table& outlook, proto::Precedence& precedence) {
  std::set<std::uint32_t> tags;
  const Outputs outputs = mirror.table().pages(Table::Kind::kOutputs);
  for (const std::uint32_t index : precedence.outputs()) {
    if (index < outputs.size()) tags.insert({outputs[index].patched_by(), delay_tag(outputs[index])});
  }
  for (const proto::Cue* cue : mirror.table().cues()) tags.insert(tag_of(cue->request()));
  for (const auto& [number, entry] : mirror.mailbox().entries()) {
    if (entry.op.has_patch() || entry.op.has_recall()) tags.insert(tag_of(entry.op.request()));
  }
  for (const proto::Cue* cue : outlook.cues()) {
    // A receiver with no show time has not fired the cues that are due.
    const bool is_due = facts.time && media::time_of({cue->at()}) <= *facts.time;
    if (cue->fired() == 0 && !is_due) tags.erase(tag_of(cue->request()));
  }
  precedence.mutable_earlier()->Add(tags.begin(), tags.end());
}

/// The parts of one file's routes on outputs to which the other file gives another source, or none.
Uses only_in(Uses one, const Uses& other) {
  for (const Use& use : other) cut(one, use, true);
  return one;
}

/// `dropped` and `gained` are the routes that only the last file has, and only the next.
void note_dropped_and_delayed(const Plant::Device& device, const Uses& dropped, const Uses& gained,
                              proto::ApplyPart& part) {
  for (const Use& old : only_in(dropped, gained)) note(old, *part.add_dropped());
  for (const Use& use : gained) {
    const auto old =
        std::ranges::find_if(dropped, [&](auto& it) { return it.feed.outputs.overlaps(use.feed.outputs); });
    const bool is_first_named = use.names_delay && (old == dropped.end() || !old->names_delay);
    if (is_first_named ||
        use.feed.delay_samples != (old == dropped.end() ? device.delay_samples : old->feed.delay_samples))
      note(use, *part.add_delayed()).set_delay(use.feed.delay_samples);
  }
}

/// Notes the routes that keep their source, and get a new delay or backup.
void note_altered(const Table& table, const Plant& next, const Plant::Device& device, proto::ApplyPart& part) {
  Streams streams;
  for (const auto& [key, source] : table.sources()) streams.insert(key);
  proto::Op version;
  set_show(version, table.show().id() + 1, table.show().number() + 1, next, device, streams);
  Table later = table.draft();
  step(later, version);
  const Outputs before = table.outputs();
  Outputs altered = later.outputs();
  altered.resize(before.size());
  for (std::size_t index = 0; index < before.size(); ++index) {
    OutputState& its = altered[index];
    if (!same_source(its, before[index]) || (its.delay() == before[index].delay() && same_backup(its, before[index])))
      silence(its);
  }
  for (const Use& use : uses_in(later, altered)) note_added(use, part);
}

bool has_same_backup(const Plant& plant, const Feed& feed, const Plant& next, const Feed& later) {
  if (!feed.backup || !later.backup) return !feed.backup && !later.backup;
  return feed.backup->first_channel == later.backup->first_channel &&
         same_in(next, plant.stream(feed.backup->stream).source.stream) == &next.stream(later.backup->stream);
}

/// Whether two files give the receiver the same routes, delays and backups.
bool has_same_patch(const Plant& plant, const Plant::Device& device, const Plant& next, const Plant::Device& later) {
  const auto is_same_route = [&](const Use& one, const Use& other) {
    return one == other && has_same_backup(plant, one.feed, next, other.feed);
  };
  return device.delay_samples == later.delay_samples &&
         std::ranges::equal(uses_in_file(plant, device), uses_in_file(next, later), is_same_route);
}

/// Whether the next file gives one of the receiver's routes another backup. The table's outlook may hide that, by
/// requests that can yet be refused or lost.
bool patches_backups(const Plant& plant, const Plant::Device& device, const Plant& next) {
  return same_in(next, device)->file_patching == FilePatching::changes &&
         !outputs_with_other_backups(plant, device, next).empty();
}

/// Lists the receiver's losses, and the routes that the file adds in `part`. Returns the streams that it will play.
/// Only what differs from the last file is patched, so the crew's own edits stay.
Streams plan_routes(const ApplyFacts& facts, const Mirror& mirror, const Plant& next, bool ends_a_fork,
                    std::vector<Loss>& losses, proto::ApplyPart& part) {
  // A cue that is due by now comes before the apply, though slow reports have not told of it yet.
  Table table = mirror.outlook().draft();
  if (const std::optional<ShowTime> time = mirror.link().device_time(facts.now))
    fire_cues(table, media::sample_at(*std::max(time, facts.time)));
  fire_imminent_cues(table);

  LossFinder finder(mirror.device(), next, losses);
  const std::size_t lost_before = losses.size();
  Uses live;
  for (const Use& use : uses_in(table, table.outputs())) {
    if (const std::optional<Use> kept = finder.fit(use, {})) live.push_back(*kept);
  }
  fit_cues_and_shares(table, finder);
  const Plant::Device* device = same_in(next, mirror.device());
  if (!device) return {};
  fit_backups(table, next, finder);
  const Uses outgoing = uses_in(table, table.outgoing());
  for (const Use& use : outgoing) finder.fit(use, {});

  const Uses after = uses_in_file(next, *device);
  const Uses before =
      device->file_patching == FilePatching::changes ? uses_before(facts.show.plant, mirror.device(), after) : after;
  Uses dropped;
  Uses gained;
  for (const auto& [file, other, own] : {std::tie(before, after, dropped), std::tie(after, before, gained)}) {
    for (const Use& use : file) {
      if (std::ranges::count(other, use) > 0) continue;
      own.push_back(use);
      for (int output = use.feed.outputs.first; output < use.feed.outputs.end(); ++output)
        part.mutable_precedence()->add_outputs(output);
    }
  }
  for (const Use& use : ends_a_fork ? live : Uses{}) {
    for (Uses* changed : {&dropped, &gained}) cut(*changed, use, false);
  }
  note_dropped_and_delayed(mirror.device(), dropped, gained, part);
  const bool patches_whole_routes = mirror.link().status() && !mirror.link().status()->patches_by_output;
  Feeds playing_on;  // the file drops these, but they sound until their successors come
  for (const Use& old : patches_whole_routes ? dropped : only_in(dropped, gained)) {
    cut(live, old, true);
    for (const Use& use : outgoing) {
      if (use.agrees_with(old)) std::ranges::copy(within({use.feed}, old.feed.outputs), std::back_inserter(playing_on));
    }
  }
  Streams streams;
  for (const Use& added : patches_whole_routes ? gained : only_in(gained, dropped)) {
    for (const Use& use : live) finder.displace(use, added);
    note_added(added, part);
    streams.insert(stream_key(added.source->stream));
    cut(live, added, false);
  }
  for (const Use& use : live) {
    streams.insert(stream_key(use.source->stream));
    const auto is_under = [&](const Feed& it) { return it.outputs.overlaps(use.feed.outputs); };
    if (std::ranges::any_of(playing_on, is_under)) note_added(use, part);
  }
  for (const Use& use : after) {
    if (use.feed.backup) streams.insert(stream_key(next.stream(use.feed.backup->stream).source.stream));
  }
  const bool loses = losses.size() > lost_before;  // a route that loses its backup goes back to its first source
  if (!ends_a_fork && (loses || !has_same_patch(facts.show.plant, mirror.device(), next, *device)))
    note_altered(table, next, *device, part);
  // What a pending request has removed, or an armed change is to bring, does not play in the outlook.
  Streams others = mirror.streams();
  for (const OutputState& output : table.outputs()) others.erase(output.stream());
  streams.merge(others);
  if (part.has_precedence()) note_earlier(facts, mirror, table, *part.mutable_precedence());
  if (before != after || !part.added().empty() || loses) part.set_proof(proto::ApplyPart::ALTERED);
  return streams;
}

/// By receiver.
std::map<Uid, Streams> streams_in_file(const Plant& plant) {
  std::map<Uid, Streams> streams;
  for (const Plant::Device& device : plant.devices) {
    for (const Use& use : uses_in_file(plant, device)) {
      streams[device.uid].insert(stream_key(use.source->stream));
      if (use.feed.backup) streams[device.uid].insert(stream_key(plant.stream(use.feed.backup->stream).source.stream));
    }
  }
  return streams;
}

/// The edits name things as `plant` does.
void add_streams_of(const std::vector<Edit>& edits, const Plant& plant, std::map<Uid, Streams>& wanted) {
  if (edits.empty()) return;
  std::map<std::string_view, Uid> devices;
  std::map<std::string_view, StreamKey> streams;
  for (const Plant::Device& it : plant.devices) {
    if (!it.removed) devices[it.name] = it.uid;
  }
  for (const Plant::Stream& it : plant.streams) {
    if (!it.removed) streams[it.source.name] = stream_key(it.source.stream);
  }
  for (const Edit& edit : edits) {
    if (!devices.contains(edit.receiver)) continue;
    Streams& its = wanted[devices.at(edit.receiver)];
    if (edit.foreign) {
      const Source source = foreign_source(edit.stream, *edit.foreign);
      plant.learn({source});
      its.insert(stream_key(source.stream));
    } else if (streams.contains(edit.stream)) {
      its.insert(streams.at(edit.stream));
    }
  }
}

/// The same machines, at the next version's latency.
std::shared_ptr<const MachineMap> machines_under(const CompiledShow& next, const Plant& current) {
  if (!current.machines) return nullptr;
  auto map = std::make_shared<MachineMap>(*current.machines);
  map->shortest_latency = next.switch_settings_of(std::nullopt).forwarding->latency.shortest;
  return map;
}

/// The same routes may cost more in the next version. Trunks that are too full already stop no edit that adds nothing.
Result<> check_trunks(const ApplyFacts& facts, const Admission& afterwards) {
  if (!facts.show.plant.machines) return {};
  Admission present(facts.show.plant);
  if (afterwards.check_trunks_against(present)) return {};
  for (const auto& [uid, mirror] : facts.mirrors) present.claim(uid, mirror.streams());
  return afterwards.check_trunks_against(present);
}

}  // namespace

const Plant::Device* same_in(const Plant& plant, const Plant::Device& device) {
  const Plant::Device* found = with_its_uid(plant, device);
  return found && !found->removed && found->birth == device.birth ? found : nullptr;
}

const Plant::Stream* same_in(const Plant& plant, const media::Stream& stream) {
  const Plant::Stream* found = plant.find(stream_key(stream));
  return found && found->source.stream.birth == stream.birth ? found : nullptr;
}

std::set<std::uint32_t> outputs_with_other_backups(const Plant& plant, const Plant::Device& device, const Plant& next) {
  std::set<std::uint32_t> outputs;
  const Plant::Device* later = same_in(next, device);
  const auto has_backup = [](const Feeds& feeds) {
    return std::ranges::any_of(feeds, [](const Feed& it) { return it.backup.has_value(); });
  };
  if (!later || !(has_backup(device.feeds) || has_backup(later->feeds))) return outputs;
  for (const Feed& feed : later->feeds) {
    for (int output = feed.outputs.first; output < feed.outputs.end(); ++output) {
      const Span one{static_cast<media::OutputId>(output), 1};
      const Feeds old = within(device.feeds, one);
      if (!has_same_backup(plant, old.empty() ? Feed{} : old.front(), next, within({feed}, one).front()))
        outputs.insert(output);
    }
  }
  return outputs;
}

bool shrinks(const Plant::Device& device, const Plant& next) {
  const Plant::Device* later = same_in(next, device);
  return !device.removed && (!later || later->outputs < device.outputs || later->displays != device.displays);
}

bool shrinks(const Plant::Stream& stream, const Plant& next) {
  const media::Stream& old = stream.source.stream;
  const Plant::Stream* later = same_in(next, old);
  return !stream.removed && (!later || later->source.stream.format.index() != old.format.index() ||
                             width_of(later->source.stream) < width_of(old));
}

ApplyPlan plan_apply(const ApplyFacts& facts, const CompiledShow& next, const std::vector<std::string>& switched_off,
                     const Leaving& leaving, bool ends_a_fork, const ApplyShow& asked) {
  const Plant& current = facts.show.plant;
  next.plant.foreign.insert(current.foreign.begin(), current.foreign.end());
  ApplyPlan plan;
  for (const Plant::Stream& old : current.streams) {
    const Plant::Stream* later = old.removed ? nullptr : same_in(next.plant, old.source.stream);
    if (later && !is_same(old.source.stream, later->source.stream))
      plan.receipt.add_altered_streams(stream_key(old.source.stream));
  }

  const std::set<StreamKey> altered(plan.receipt.altered_streams().begin(), plan.receipt.altered_streams().end());

  next.plant.machines = machines_under(next, current);
  Admission afterwards(next.plant);
  Admission meanwhile(next.plant);  // a switch counts the old stream and the new
  std::map<Uid, Streams> wanted = streams_in_file(next.plant);
  std::vector<Uid> unheard;
  for (const Plant::Device& old : current.devices) {
    const auto found = facts.mirrors.find(old.uid);
    if (found == facts.mirrors.end()) continue;
    note_progress();
    const Mirror& mirror = found->second;
    const Streams taken = mirror.streams();
    if (leaving.contains(old.uid) && !covers(switched_off, old.name)) meanwhile.claim(old.uid, leaving.at(old.uid));
    if (old.removed) continue;
    if (const std::optional<Status>& status = mirror.link().status()) {
      for (Admission* each : {&afterwards, &meanwhile}) each->set_sound_system(old.uid, status->health.sound_system);
    }
    const bool is_unheard = old.outputs > 0 && !mirror.has_been_live();

    proto::ApplyPart part;
    Streams streams = plan_routes(facts, mirror, next.plant, ends_a_fork, plan.losses, part);
    const Plant::Device* later = with_its_uid(next.plant, old);
    const bool is_removed = !later || later->removed;
    part.set_receiver(old.uid);
    part.set_name(is_removed ? old.name : later->name);
    const auto is_altered = [&](StreamKey stream) { return altered.contains(stream); };
    if (is_removed) {
      if ((!is_unheard && taken.empty()) || covers(switched_off, old.name)) continue;
      part.set_proof(proto::ApplyPart::SILENT);
      for (const std::string& box : facts.boxes.member(old.uid)->boxes) part.add_boxes(box);
      part.mutable_streams()->Add(taken.begin(), taken.end());
    } else if (later->birth != old.birth) {
      part.set_proof(proto::ApplyPart::REBORN);
      for (const Use& added : uses_in_file(next.plant, *later)) note_added(added, part);
    } else if (later->placed != old.placed) {
      part.set_proof(proto::ApplyPart::ALL);
    } else if ((is_unheard && !altered.empty()) || std::ranges::any_of(taken, is_altered) ||
               patches_backups(current, old, next.plant) ||
               !sounds_the_same(facts.show.settings_of(old.node), next.settings_of(later->node))) {
      part.set_proof(proto::ApplyPart::ALTERED);
    }
    if (!asked.is_patched_first) meanwhile.claim(old.uid, taken);
    if (!is_removed && later->birth == old.birth) wanted[old.uid] = std::move(streams);
    if (is_unheard && !is_removed && mirror.table().stamp().epoch() == 0) unheard.push_back(old.uid);
    // A receiver that missed the version could let an old store read the name as the old thing's.
    const bool must_save = next.reuses_a_name && old.outputs > 0 && !covers(switched_off, old.name);
    if (part.proof() != proto::ApplyPart::SAVED || must_save) *plan.receipt.add_parts() = std::move(part);
  }
  if (asked.is_patched_first) wanted.clear();
  add_streams_of(asked.then_patched, next.plant, wanted);
  for (const auto& [device, streams] : wanted) afterwards.claim(device, streams);
  plan.room = afterwards.check().and_then([&] { return meanwhile.admit(wanted); }).and_then([&] {
    return check_trunks(facts, afterwards);
  });
  for (const Uid device : unheard) wanted.erase(device);
  plan.room_beside_unheard = meanwhile.admit_beside(unheard, wanted);
  return plan;
}

bool removes_later_work(const Plant::Device& device, const Table& table, Version since, const Plant& next) {
  if (table.head().version() <= since || !same_in(next, device)) return false;
  std::vector<Loss> losses;
  LossFinder finder(device, next, losses);
  for (const Use& use : uses_in(table, table.outputs())) finder.fit(use, {});
  fit_cues_and_shares(table, finder);
  fit_backups(table, next, finder);
  for (const proto::Row* row : table.rows(Table::Kind::kReceipt)) {
    const proto::Receipt& receipt = row->receipt();
    if (receipt.version() <= since || receipt.result() >= proto::Receipt::SUPERSEDED) continue;
    const auto may_have_made = [&](const Loss& loss) {
      // A receipt does not name the scene that its request saved.
      if (!loss.scene.empty()) return receipt.outputs().empty() && receipt.settings() == 0 && !receipt.has_at();
      return !loss.armed && std::ranges::any_of(receipt.outputs(), [&](const proto::OutputRange& it) {
        return it.first() < std::uint32_t{loss.output} + loss.channels && loss.output < it.first() + it.count();
      });
    };
    if (std::ranges::any_of(losses, may_have_made)) return true;
  }
  return false;
}

void keep_routes_of(const CompiledShow& side, const CompiledShow& next, proto::ShowReceipt& receipt) {
  auto& parts = *receipt.mutable_parts();
  for (const Plant::Device& device : side.plant.devices) {
    const Plant::Device* later = device.removed ? nullptr : same_in(next.plant, device);
    if (!later || has_same_patch(side.plant, device, next.plant, *later)) continue;
    const auto found = std::ranges::find(parts, device.uid, &proto::ApplyPart::receiver);
    proto::ApplyPart& part = found == parts.end() ? *parts.Add() : *found;
    part.set_receiver(device.uid);
    part.set_name(later->name);
    part.mutable_precedence()->set_keeps_routes(true);
  }
}

std::optional<PossibleLoss> possible_loss(const Plant& plant, const Plant& next,
                                          const std::vector<std::string>& may_remove,
                                          const std::function<bool(const Plant::Device&)>& is_unknown) {
  const auto narrowed = std::ranges::find_if(
      plant.streams, [&](const Plant::Stream& it) { return shrinks(it, next) && !covers(may_remove, it.source.name); });
  for (const Plant::Device& device : plant.devices) {
    if (device.removed || device.outputs == 0 || covers(may_remove, device.name) || !is_unknown(device)) continue;
    if (shrinks(device, next)) return PossibleLoss{device.name, "on the outputs that it loses"};
    if (narrowed != plant.streams.end()) return PossibleLoss{device.name, "from " + narrowed->source.name};
  }
  return std::nullopt;
}

std::optional<PossibleLoss> possible_loss_on_fork(const ApplyFacts& facts, const Plant& side, const ShowId& id,
                                                  const Plant& next, const std::vector<std::string>& may_remove) {
  return possible_loss(side, next, may_remove, [&](const Plant::Device& device) {
    const auto found = facts.mirrors.find(device.uid);
    if (found == facts.mirrors.end()) return true;
    const StatusLink& link = found->second.link();
    return !link.reachable(facts.now) || link.status()->show == id;
  });
}

std::vector<Loss> losses_on_fork(const ApplyFacts& facts, const ShowId& fork, const CompiledShow& theirs,
                                 const CompiledShow& next) {
  std::vector<Loss> losses;
  for (const Plant::Device& device : theirs.plant.devices) {
    const auto mirror = facts.mirrors.find(device.uid);
    if (mirror == facts.mirrors.end()) continue;
    const std::optional<Status>& status = mirror->second.link().status();
    if (!status || status->show != fork) continue;
    LossFinder finder(device, next.plant, losses);
    for (const Playing& each : status->playing) {
      if (theirs.plant.knows(each.feed.stream))
        finder.fit({each.feed, &theirs.plant.stream(each.feed.stream).source}, {});
    }
  }
  return losses;
}

}  // namespace corvane::control
