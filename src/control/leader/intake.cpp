#include "control/leader/intake.hpp"

#include <algorithm>

#include "base/overloaded.hpp"
#include "base/pattern.hpp"
#include "base/progress.hpp"
#include "control/table/backup_fit.hpp"
#include "control/table/edit.hpp"
#include "control/table/settings.hpp"
#include "control/table/step.hpp"
#include "control/unknown_name.hpp"
#include "media/description.hpp"

namespace corvane::control {
namespace {

constexpr Duration kFurthestAhead = 96h;

template <class... Args>
tl::unexpected<Rejection> reject(Refusal refusal, fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Rejection{refusal, fmt::format(format, std::forward<Args>(args)...)});
}

bool needs_a_route(const proto::Op& op) {
  return !op.patch().restores() && std::ranges::any_of(op.patch().edits(), [](const proto::Edit& it) {
    return it.verb() == proto::Edit::SWAP || it.verb() == proto::Edit::DELAY || it.verb() == proto::Edit::BACKUP;
  });
}

proto::Edit::Verb table_verb(Verb verb) {
  using E = proto::Edit;
  return std::array{
      E::ADD, E::REMOVE, E::SWAP, E::DELAY, E::BACKUP, E::REMOVE_BACKUP, E::REVERT}[static_cast<int>(verb)];
}

/// Of a scene: each route is an addition, which a backup of the same outputs may follow.
bool are_routes(const std::vector<Edit>& edits) {
  for (const Edit* last = nullptr; const Edit& edit : edits) {
    const bool backs_up_last =
        edit.verb == Verb::backup && last && last->verb == Verb::add && edit.first_channel != kSameChannels &&
        std::tie(edit.receiver, edit.output, edit.channels) == std::tie(last->receiver, last->output, last->channels);
    if (edit.verb != Verb::add && !backs_up_last) return false;
    last = &edit;
  }
  return true;
}

/// Zero unless the last edit adds a route at that output. Outputs that differ in delay would cut that route short.
std::uint32_t width_just_added(const proto::Op& op, media::OutputId output) {
  if (op.patch().edits().empty()) return 0;
  const proto::Edit& last = *op.patch().edits().rbegin();
  return last.verb() == proto::Edit::ADD && last.route().output() == output ? last.route().count() : 0;
}

bool has_queued_share(const Mirror& mirror, const std::string& scene) {
  return std::ranges::any_of(mirror.mailbox().entries(), [&](const auto& each) {
    const proto::Op& op = each.second.op;
    return op.save().scene() == scene || std::ranges::count(op.patch().scenes(), scene, &proto::Op::Save::scene) > 0;
  });
}

/// A copy that, if `op` is a restore, has only the scenes for which it could be refused. Their routes have been
/// checked.
proto::Op with_doubtful_scenes(const Table& table, const proto::Op& op) {
  if (!op.patch().restores() || std::cmp_greater(op.patch().scenes_size(), Table::kMostShares)) return op;
  proto::Op copy = without_scenes(op);
  const std::vector<const proto::Cue*> cues = table.cues();
  for (const proto::Op::Save& scene : op.patch().scenes()) {
    if (std::ranges::count(cues, scene.scene(), &proto::Cue::scene) > 0) *copy.mutable_patch()->add_scenes() = scene;
  }
  return copy;
}

/// Gives a scene's `route` the backup source that `asked` names. The plant has both streams.
Checked<> give_backup(proto::Route& route, const proto::Route& asked, const Plant& plant) {
  const Feed feed{{static_cast<media::OutputId>(route.output()), static_cast<std::uint16_t>(route.count())}};
  const auto channel =
      fit_backup(feed, plant.find(route.stream())->source, plant.find(asked.stream())->source, asked.channel());
  if (!channel) return reject(Refusal::invalid, "{}", channel.error().message);
  route.set_backup(asked.stream());
  route.set_backup_channel(asked.channel());
  return {};
}

/// It stops once there are too many.
std::size_t count_foreign_streams(const std::vector<Edit>& edits) {
  std::set<StreamId> streams;
  for (const Edit& edit : edits) {
    if (edit.foreign) streams.insert(foreign_source(edit.stream, *edit.foreign).stream.id);
    if (streams.size() > kMostForeignStreams) break;
  }
  return streams.size();
}

std::size_t armed_bytes(const Table& table) {
  std::size_t bytes = 0;
  for (const proto::Cue* cue : table.cues()) bytes += cue->fired() == 0 ? cue->ByteSizeLong() : 0;
  return bytes;
}

proto::Op erasure_of(const std::string& scene) {
  proto::Op op;
  op.set_erase(scene);
  return op;
}

proto::Op recall_of(const RecallScene& recall) {
  proto::Op op;
  op.set_recall(recall.name);
  op.set_keeps_delays(recall.keeps_delays);
  return op;
}

}  // namespace

std::vector<Uid> receivers_in(const Parts& parts) {
  std::vector<Uid> receivers;
  receivers.reserve(parts.size());
  for (const auto& [receiver, op] : parts) receivers.push_back(receiver);
  return receivers;
}

void Intake::index_names() {
  devices_.clear();
  streams_.clear();
  readings_.clear();
  for (const Plant::Device& device : show_.plant.devices) {
    if (!device.removed) devices_[device.name] = device.uid;
  }
  for (const Plant::Stream& stream : show_.plant.streams) {
    if (!stream.removed) streams_[stream.source.name] = stream.source.stream.id;
  }
}

void Intake::end_request(bool was_taken) {
  for (const StreamId stream : std::exchange(learnt_, {})) {
    if (!was_taken) show_.plant.foreign.erase(stream);
  }
}

std::vector<Uid> Intake::named_in(const Request& request) const {
  const std::set<std::string_view> names = receiver_names(request);
  std::vector<std::string> patterns;
  for (const std::string_view name : names) {
    if (is_name(name) && is_pattern(name) && patterns.size() < kMostPatterns) patterns.emplace_back(name);
  }
  const auto is_meant = [&](const std::string& name) {
    return names.contains(name) || std::ranges::any_of(patterns, [&](const auto& it) { return matches(it, name); });
  };
  std::vector<Uid> named;
  for (const Member& member : show_.members) {
    const bool is_named = is_meant(member.name) || std::ranges::any_of(member.former_names, is_meant);
    if (!is_named || member.role != Member::Role::device) continue;
    if (member.removed || receivers_.at(member.uid).device().outputs > 0) named.push_back(member.uid);
  }
  return named;
}

bool Intake::has_unknown_receiver(const Request& request) const {
  Budget budget;
  return std::ranges::any_of(receiver_names(request),
                             [&](std::string_view name) { return !receivers_matching(std::string(name), budget); });
}

Checked<const Plant::Device*> Intake::receiver_named(const std::string& name) const {
  const auto found = devices_.find(name);
  if (found == devices_.end())
    return reject(Refusal::unknown_name, "{}", UnknownName{UnknownName::Kind::device, name}.reason());
  const Plant::Device& device = receivers_.at(found->second).device();
  if (device.outputs == 0) return reject(Refusal::invalid, "{} has no outputs", name);
  return &device;
}

Checked<const Source*> Intake::stream_of(const Edit& edit, bool restores) const {
  const Plant& plant = show_.plant;
  const auto named = streams_.find(edit.stream);
  if (edit.announced && named != streams_.end()) {
    return reject(Refusal::invalid, "{} is the show's own; route a foreign stream of that name by its SDP file",
                  edit.stream);
  }
  if (edit.announced && !edit.foreign)
    return reject(Refusal::unknown_name, "no one stream is announced as \"{:.64}\"", edit.stream);
  if (!edit.foreign) {
    if (named != streams_.end()) return &plant.stream(named->second).source;
    return reject(Refusal::unknown_name, "{}", UnknownName{UnknownName::Kind::stream, edit.stream}.reason());
  }
  if (const auto sound = media::check_foreign(*edit.foreign); !sound) {
    return reject(Refusal::invalid, "{}", sound.error().message);
  }
  if (const auto open = media::check_ports(*edit.foreign); !open && !restores)
    return reject(Refusal::invalid, "{}", open.error().message);
  for (const Plant::Stream& own : plant.streams) {
    const auto& [name, stream] = own.source;
    if (own.removed || !shares_a_group(*edit.foreign, stream)) continue;
    if (tells_of(*edit.foreign, stream, receivers_.plant_id())) return &own.source;
    return reject(Refusal::invalid, "{}", describe_clash(*edit.foreign, stream, name, receivers_.plant_id()));
  }
  if (const Result<> same = media::check_same_plant(*edit.foreign, receivers_.plant_id()); !same && plant.has_own_time)
    return reject(Refusal::invalid, "{}", same.error().message);
  // A backup brings back what the plant had, even two streams of one name.
  if ((named != streams_.end() && !restores) || !is_name(edit.stream)) {
    return reject(Refusal::invalid,
                  "give a foreign stream a name of 1 to {} plain characters that the show does not use", kLongestName);
  }
  const Source source = foreign_source(edit.stream, *edit.foreign);
  if (!restores && !plant.knows(source.stream.id)) learnt_.push_back(source.stream.id);
  plant.learn({source});
  if (const Source& known = plant.stream(source.stream.id).source; known == source) return &known;
  return reject(Refusal::invalid, "by rare chance {} has another stream's digest; give it another name", edit.stream);
}

Checked<> Intake::add_edit(const Edit& edit, const Plant::Device& device, bool restores, proto::Op& op) const {
  if (edit.channels == 0) return reject(Refusal::invalid, "an edit needs at least one channel");
  const bool means_all = edit.verb >= Verb::backup && edit.output == 0 && edit.channels == kAllOutputs.count;
  if (const int last = edit.output + edit.channels.value_or(1); last > device.outputs && !means_all) {
    return reject(Refusal::invalid, "{} has no output {}: it has {}", device.name, last, device.outputs);
  }
  if (edit.verb == Verb::delay && !edit.delay_samples) return reject(Refusal::invalid, "give the new delay");
  proto::Route route = make_route({edit.output, edit.channels.value_or(0)});
  if (edit.delay_samples && (edit.verb == Verb::add || edit.verb == Verb::remove || edit.verb == Verb::delay)) {
    if (*edit.delay_samples < 0 || *edit.delay_samples > media::kMaxDelaySamples) {
      return reject(Refusal::invalid, "a delay of {} samples is out of range: give 0 to {}", *edit.delay_samples,
                    media::kMaxDelaySamples);
    }
    route.set_delay(*edit.delay_samples);
  }
  if (edit.verb == Verb::add || edit.verb == Verb::swap) {
    const Checked<const Source*> source = stream_of(edit, restores);
    if (!source) return tl::unexpected(source.error());
    route.set_stream(name_source(op, **source));
    route.set_channel(edit.first_channel);
    const media::Stream& stream = (*source)->stream;
    const int rest = std::max(static_cast<int>(channels_of(stream)) - edit.first_channel, 1);
    const Feed feed{
        {edit.output, edit.channels.value_or(edit.verb == Verb::add ? rest : 1)}, stream.id, edit.first_channel};
    if (const auto fits = check_fit(feed, device, show_.plant); !fits)
      return reject(Refusal::invalid, "{}", fits.error().message);
    if (edit.verb == Verb::add) route.set_count(feed.outputs.count);
  }
  if (edit.verb == Verb::backup) {
    const Checked<const Source*> source = stream_of(edit, restores);
    if (!source) return tl::unexpected(source.error());
    route.set_stream(name_source(op, **source));
    route.set_channel(edit.first_channel);
    if (!edit.channels) route.set_count(width_just_added(op, edit.output));
    // The rest depends on the route, which only the receiver's table has.
    const Feed least{{edit.output, means_all ? std::uint16_t{1} : edit.channels.value_or(1)}};
    if (const auto fits = fit_backup(least, {}, **source, edit.first_channel); !fits)
      return reject(Refusal::invalid, "{}", fits.error().message);
  }
  if (edit.if_version)
    op.set_if_version(std::min(*edit.if_version, op.has_if_version() ? op.if_version() : ~Version{}));
  *op.mutable_patch()->add_edits() = make_edit(table_verb(edit.verb), route);
  return {};
}

Checked<Parts> Intake::split(const std::vector<Edit>& edits, bool restores) const {
  const std::size_t most_edits = restores ? kMostEditsOfARestore : kMostEdits;
  if (edits.size() > most_edits) return reject(Refusal::invalid, "a request holds at most {} edits", most_edits);
  if (!restores && count_foreign_streams(edits) > kMostForeignStreams)
    return reject(Refusal::invalid, "a request names at most {} foreign streams", kMostForeignStreams);
  Parts parts;
  Budget budget{most_edits};
  for (const Edit& edit : edits) {
    note_progress();
    const Checked<Devices> devices = receivers_matching(edit.receiver, budget);
    if (!devices) return tl::unexpected(devices.error());
    for (const Plant::Device* device : *devices) {
      if (const Checked<> added = add_edit(edit, *device, restores, parts[device->uid]); !added)
        return tl::unexpected(added.error());
    }
  }
  return parts;
}

Checked<Parts> Intake::split(const Patch& patch) const {
  Checked<Parts> parts = split(patch.edits, patch.restores);
  if (!parts) return parts;
  if (const Checked<> added = add_settings(patch, *parts); !added) return tl::unexpected(added.error());
  return parts;
}

Checked<Parts> Intake::shares_of(const SaveScene& save, bool restores) const {
  if (!is_name(save.name)) return reject(Refusal::invalid, "a scene's name has 1 to {} plain characters", kLongestName);
  const std::vector<Edit>& routes = save.routes.value_or(std::vector<Edit>{});
  if (!are_routes(routes)) return reject(Refusal::invalid, "a scene's routes can only be additions");
  Checked<Parts> parts = split(routes, restores);
  if (!parts) return parts;
  for (const std::string& name : save.receivers) {
    const auto device = receiver_named(name);
    if (!device) return tl::unexpected(device.error());
    parts->try_emplace((*device)->uid);
  }
  for (const auto& [uid, mirror] : receivers_.mirrors()) {
    if (!save.routes && save.receivers.empty() && mirror.device().outputs > 0) parts->try_emplace(uid);
  }
  for (auto& [uid, op] : *parts) {
    proto::Op::Save share;
    share.set_scene(save.name);
    if (save.routes) share.mutable_routes();
    for (proto::Route* last = nullptr; const proto::Edit& edit : op.patch().edits()) {
      if (edit.verb() == proto::Edit::BACKUP && last) {
        if (const Checked<> given = give_backup(*last, edit.route(), show_.plant); !given)
          return tl::unexpected(given.error());
      } else {
        *(last = share.mutable_routes()->add_routes()) = edit.route();
      }
    }
    *op.mutable_save() = std::move(share);
  }
  return parts;
}

Checked<Parts> Intake::split(const SaveScene& save) const {
  Checked<Parts> parts = shares_of(save, /*restores=*/false);
  // The scene that it replaces may have had other receivers.
  if (parts && !parts->empty()) parts->merge(holders_of(save.name, erasure_of(save.name)));
  return parts;
}

/// A receiver that has not been live may hold a share that the store has lost, so it counts too.
Parts Intake::holders_of(const std::string& scene, const proto::Op& op) const {
  Parts parts;
  for (const auto& [uid, mirror] : receivers_.mirrors()) {
    if (mirror.device().outputs == 0) continue;
    // A deletion that is still queued exists only in the store, so a later one cannot rest on it.
    const bool is_still_held = op.has_erase() && (mirror.table().share(scene) || has_queued_share(mirror, scene));
    if (!mirror.has_been_live() || is_still_held || mirror.outlook().share(scene)) parts[uid] = op;
  }
  return parts;
}

Checked<Parts> Intake::split(const std::string& scene, const proto::Op& op) const {
  Parts parts = holders_of(scene, op);
  const auto holds_it = [&](const auto& each) { return receivers_.at(each.first).outlook().share(scene) != nullptr; };
  if (std::ranges::any_of(parts, holds_it)) return parts;
  return reject(Refusal::unknown_name, "there is no scene named \"{:.64}\"", scene);
}

/// A withdrawal needs as long as a scene to reach every receiver. Any later, some would switch and others would not.
Checked<Parts> Intake::split(const Withdraw& withdraw, LocalTime now) const {
  const std::optional<ShowTime> time = receivers_.time().show_time(now);
  if (!time) return reject(Refusal::none, "the controller has not heard enough from the devices to know the time yet");
  proto::Op op;
  const RequestKey target = key_of(withdraw.request);
  op.mutable_withdraw()->set_request(target);
  std::set<Uid> listed;
  std::set<std::uint64_t> packed_lists;
  for (const auto& [uid, mirror] : receivers_.mirrors()) {
    const proto::Cue* cue = mirror.outlook().cue(target);
    if (!cue || !cue->scheduled()) continue;
    op.mutable_withdraw()->set_at(cue->at());
    if (!listed.insert(uid).second) continue;
    const Table& table = mirror.table().receipt(target) ? mirror.table() : mirror.outlook();
    const proto::Receipt* receipt = table.receipt(target);
    if (receipt && !table.receivers(*receipt).runs().empty() && !packed_lists.insert(receipt->receivers()).second)
      continue;
    const std::vector<Uid> list = receipt ? receivers_.listed_by(table, *receipt) : std::vector<Uid>();
    listed.insert(list.begin(), list.end());
    // Without a list, any receiver that has not been heard may be armed too.
    for (auto each = receivers_.mirrors().begin(); list.empty() && each != receivers_.mirrors().end(); ++each) {
      if (!each->second.has_been_live()) listed.insert(each->first);
    }
  }
  if (listed.empty()) return reject(Refusal::unknown_name, "request {:.64} is not armed", withdraw.request);
  Parts parts;
  for (const Uid uid : listed) {
    if (receivers_.mirrors().contains(uid) && receivers_.at(uid).device().outputs > 0) parts[uid] = op;
  }
  const Duration lead = receivers_.timer().lead(receivers_.dispatcher().sending_time(receivers_in(parts)));
  if (media::time_of({op.withdraw().at()}) < *time + lead)
    return reject(Refusal::invalid, "it is too late to withdraw {:.64} from every receiver", withdraw.request);
  return parts;
}

Checked<Parts> Intake::split(const Request& request, LocalTime now) const {
  Checked<Parts> parts =
      std::visit(Overloaded{
                     [&](const Patch& patch) { return split(patch); },
                     [&](const SaveScene& save) { return split(save); },
                     [&](const RecallScene& recall) { return split(recall.name, recall_of(recall)); },
                     [&](const DeleteScene& deletion) { return split(deletion.name, erasure_of(deletion.name)); },
                     [&](const Withdraw& withdraw) { return split(withdraw, now); },
                     [](const ApplyShow&) { return Checked<Parts>(); },
                 },
                 request.action);
  if (const auto* patch = std::get_if<Patch>(&request.action); parts && patch && patch->restores)
    parts = with_scenes(*patch, std::move(*parts));
  if (parts && parts->empty()) return reject(Refusal::invalid, "the request names no receiver");
  if (const Checked<> fits = parts ? check_size(*parts) : Checked<>(); !fits) return tl::unexpected(fits.error());
  return parts;
}

/// The scene may by now be known only to receivers that have not been heard.
Parts Intake::split_retry(const Request& request, LocalTime now) const {
  if (const auto* it = std::get_if<RecallScene>(&request.action)) return holders_of(it->name, recall_of(*it));
  if (const auto* it = std::get_if<DeleteScene>(&request.action)) return holders_of(it->name, erasure_of(it->name));
  return split(request, now).value_or(Parts{});
}

Checked<> Intake::set_time(const Request& request, bool is_retry, Parts& parts, LocalTime now) const {
  const auto* patch = std::get_if<Patch>(&request.action);
  if (!patch && !std::holds_alternative<RecallScene>(request.action)) {
    if (request.at) return reject(Refusal::invalid, "only a patch or a recall can be given a time");
    return {};
  }
  // The receivers of an armed edit could not agree, at its time, on whether the condition still held.
  if (request.at && !is_retry && std::ranges::any_of(parts, [](const auto& it) { return it.second.has_if_version(); }))
    return reject(Refusal::invalid, "an edit with a time cannot have `if_version`; leave one of them out");
  const auto sounds = [](const OutputEdit& it) { return it.tone.length > 0s; };
  if (patch && std::ranges::any_of(patch->settings, sounds) && !receivers_.time().time_despite_slow_reports(now))
    return reject(Refusal::none, "the controller has not heard enough from the devices to time a tone yet");
  if (patch && !patch->together && !request.at) return {};
  const std::optional<ShowTime> time = receivers_.time().show_time(now);
  if (!time)
    return reject(Refusal::none, "the controller has not heard enough from the devices to choose a sample yet");
  if (request.at && *request.at < *time && !is_retry) return reject(Refusal::invalid, "that time has passed");
  if (request.at > *time + kFurthestAhead) return reject(Refusal::invalid, "that time is more than four days ahead");

  const std::vector<Uid> receivers = receivers_in(parts);
  const SceneTimer& timer = receivers_.timer();
  const media::SampleTime at =
      request.at ? media::sample_at(std::max(*request.at, ShowTime{}))
                 : timer.next_sample(receivers, *time, timer.lead(receivers_.dispatcher().sending_time(receivers)));
  for (auto& [uid, op] : parts) {
    op.set_at(at.n);
    op.set_scheduled(request.at.has_value());
    if (request.at) op.set_id(request.id);
  }
  return {};
}

/// A receiver that has not been live judges its own part later. By then the others have carried out theirs, so if there
/// are any, its mirror must be likely to be current, and must allow the part too.
Checked<> Intake::vet(const Parts& parts, LocalTime now) const {
  const std::optional<ShowTime> time = receivers_.time().time_despite_slow_reports(now);
  std::map<Uid, Streams> wanted;
  std::size_t without_backups = 0;
  for (const auto& [uid, part] : parts) {
    const Mirror& mirror = receivers_.at(uid);
    // A later leader could not tell whether it had come before that change or after.
    if (!time && !is_of_mutes(part) && has_armed_change(mirror.outlook()))
      return reject(Refusal::none,
                    "{} has an armed change, and the controller has not heard the time from the devices yet",
                    mirror.device().name);
    if (!mirror.has_been_live()) {
      if (parts.size() == 1) continue;
      if (needs_a_route(part) && (mirror.is_in_doubt() || !mirror.has_served()))
        return reject(Refusal::none, "{} has not been heard, and may no longer have that route", mirror.device().name);
    }
    if (part.scheduled() && part.ByteSizeLong() + armed_bytes(mirror.outlook()) > kMostArmedBytes) {
      return reject(Refusal::invalid, "{}'s armed changes would take over {} MiB; withdraw some, or arm fewer edits",
                    mirror.device().name, kMostArmedBytes >> 20);
    }
    // A draft costs as much as there are scenes, and the routes of a save have been checked already.
    const Table& outlook = part.has_patch() && !part.patch().restores() ? mirror.outlook_of_routes() : mirror.outlook();
    if (part.has_save() && !outlook.has_rows(Table::Kind::kCue) &&
        (outlook.share_count() < Table::kMostShares || outlook.share(part.save().scene())))
      continue;
    proto::Op op = with_doubtful_scenes(outlook, part);
    if (time) op.set_accepted(media::sample_at(*time).n);
    Table draft = outlook.draft();
    foresee(draft, op);
    const proto::Receipt* receipt = draft.receipt(op.request(), op.digest());
    if (!receipt) return reject(Refusal::invalid, "no receiver could carry that out");
    // A receiver that has switched already must not keep the others armed.
    if (receipt->result() == proto::Receipt::REFUSED && !op.has_withdraw())
      return reject(static_cast<Refusal>(receipt->refusal()), "{}", receipt->reason());
    if (const Result<> stay = op.patch().restores() ? check_armed_scenes_stay(outlook, draft) : Result<>(); !stay)
      return reject(Refusal::invalid, "{}", stay.error().message);
    const auto& edits = op.patch().edits();
    without_backups += receipt->outputs().empty() && !edits.empty() && !op.scheduled() &&
                       std::ranges::count(edits, proto::Edit::REVERT, &proto::Edit::verb) == edits.size();
    if (Streams streams = mirror.streams_of(op); !streams.empty()) wanted[uid] = std::move(streams);
  }
  if (without_backups > 0 && without_backups == parts.size())
    return reject(Refusal::invalid, "none of those outputs has a backup source");
  if (wanted.empty()) return {};
  const LinkRoom::Room room = receivers_.links().room_for(wanted);
  if (!room.known) return reject(Refusal::overload, "{}", room.known.error().message);
  const bool has_unheard =
      std::erase_if(wanted, [&](const auto& it) { return !receivers_.at(it.first).has_been_live(); }) > 0;
  if (const Result<> beside = has_unheard ? receivers_.links().room_for(wanted).unheard : room.unheard; !beside)
    return reject(Refusal::none, "{}", beside.error().message);
  return {};
}

}  // namespace corvane::control
