#include "control/intake.hpp"

#include <algorithm>

#include "base/overloaded.hpp"
#include "control/codec.hpp"
#include "control/pencil.hpp"
#include "control/transport.hpp"
#include "media/description.hpp"

namespace corvane::control {
namespace {

constexpr Duration kFurthestAhead = 96h;

template <class... Args>
tl::unexpected<Rejection> reject(Refusal refusal, fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Rejection{refusal, fmt::format(format, std::forward<Args>(args)...)});
}

/// What must be added to a scene's lead for the tables of these receivers. A long table is paced, and may have to wait
/// for the one before it.
Duration lead_for_tables(const Plant& plant, const std::vector<Station>& stations, const Operations& operations) {
  constexpr std::size_t kMostFeedsInOneBurst = 500;
  constexpr Duration kWithinUsualLead = 50ms;
  Duration slowest{};
  Duration all{};
  for (const auto& each : operations) {
    const Table& table = stations[each.first].ledger.table();
    std::size_t feeds = table.feeds.size();
    for (const Share& share : table.shares) feeds += share.feeds.size();
    for (const Cue& cue : table.cues) feeds += cue.change.added.size() + cue.steps.size();
    const Duration byte_time = plant.byte_time_to(plant.devices[each.first]);
    const bool has_slow_trunk = byte_time > Plant::kLeastByteTime;
    if (feeds <= kMostFeedsInOneBurst && !has_slow_trunk) continue;
    const std::size_t bytes = encode(table).size();
    slowest =
        std::max(slowest, ControlTransport::time_on_link(bytes, plant.slowest_link_to(plant.devices[each.first])));
    all += has_slow_trunk ? byte_time * static_cast<std::int64_t>(bytes) : ControlTransport::time_at_sender(bytes);
  }
  return Pencil::kLeadForEachReceiver * std::ssize(operations) +
         std::clamp<Duration>(2 * std::max(slowest, all) - kWithinUsualLead, 0ns, kLongestLead / 3);
}

bool needs_a_route(const Operation& operation) {
  const auto* steps = std::get_if<Steps>(&operation.deed);
  return steps && std::ranges::any_of(steps->list,
                                      [](const Step& it) { return it.verb == Verb::swap || it.verb == Verb::delay; });
}

/// Another moment might grant it.
Rejection for_now(Rejection rejection) {
  rejection.for_ever = false;
  return rejection;
}

std::string describe_source(const Edit& edit) {
  const int first = edit.first_channel + 1;
  if (!edit.channels) return first == 1 ? edit.stream : fmt::format("{} from channel {}", edit.stream, first);
  if (*edit.channels == 1) return fmt::format("{} channel {}", edit.stream, first);
  return fmt::format("{} channels {}-{}", edit.stream, first, first + *edit.channels - 1);
}

std::string describe(const Edit& edit) {
  const std::string output = fmt::format("{} output {}", edit.receiver, edit.output + 1);
  const std::string source = describe_source(edit);
  switch (edit.verb) {
    case Verb::add:
      return fmt::format("add {} to {}", source, output);
    case Verb::remove:
      return "remove the route on " + output;
    case Verb::swap:
      return fmt::format("swap {} to {}", output, source);
    case Verb::delay:
      break;
  }
  return fmt::format("set the delay of {} to {} samples", output, edit.delay_samples.value_or(0));
}

std::string describe(const std::vector<Edit>& edits) {
  constexpr std::size_t kMostTold = 8;
  std::string text;
  for (std::size_t i = 0; i < std::min(edits.size(), kMostTold); ++i) text += (i > 0 ? "; " : "") + describe(edits[i]);
  return edits.size() > kMostTold ? fmt::format("{}; and {} more", text, edits.size() - kMostTold) : text;
}

}  // namespace

tl::expected<void, Rejection> check_names(const Request& request) {
  if (is_name(outer_id(request.id)) && (request.who.empty() || is_name(request.who))) return {};
  return reject(Refusal::invalid, "a request's id and its author have 1 to {} plain characters", kLongestName);
}

std::string describe(const Request& request) {
  const auto action =
      std::visit(Overloaded{
                     [](const Patch& patch) { return describe(patch.edits); },
                     [](const SaveScene& save) { return "save scene " + save.name; },
                     [](const RecallScene& recall) { return "recall scene " + recall.name; },
                     [](const DeleteScene& deletion) { return "delete scene " + deletion.name; },
                     [](const Withdraw& withdraw) { return fmt::format("withdraw request {:.64}", withdraw.request); },
                     [](const ApplyShow& apply) { return apply.purpose.empty() ? "apply a show file" : apply.purpose; },
                 },
                 request.action);
  return request.emergency ? "emergency: " + action : action;
}

Intake::Intake(const Plant& plant, const std::vector<Station>& stations, const Admission& admission)
    : plant_(plant), stations_(stations), admission_(admission) {
  index_names();
}

void Intake::index_names() {
  devices_.clear();
  streams_.clear();
  for (std::size_t i = 0; i < plant_.devices.size(); ++i) {
    if (!plant_.devices[i].removed) devices_[plant_.devices[i].name] = i;
  }
  for (const Plant::Stream& stream : plant_.streams) {
    if (!stream.removed) streams_[stream.source.name] = stream.source.stream.id;
  }
}

std::optional<std::size_t> Intake::device_named(std::string_view name) const {
  const auto found = devices_.find(name);
  return found == devices_.end() ? std::nullopt : std::optional(found->second);
}

Request Intake::with_present_names(Request request) const {
  const auto rename_device = [&](std::string& name) {
    const auto had_it = [&](const Plant::Device& it) { return it.was == name || it.name == name; };
    if (std::ranges::count_if(plant_.devices, had_it) == 1) name = std::ranges::find_if(plant_.devices, had_it)->name;
  };
  const auto rename_in = [&](std::vector<Edit>& edits) {
    for (Edit& edit : edits) {
      rename_device(edit.receiver);
      if (edit.foreign || edit.stream.empty() || streams_.contains(edit.stream)) continue;
      // A name that two streams have had may mean either, even if one of them has been removed.
      const auto had_it = [&](const Plant::Stream& it) {
        return it.was == edit.stream || it.source.name == edit.stream;
      };
      if (std::ranges::count_if(plant_.streams, had_it) == 1)
        edit.stream = std::ranges::find_if(plant_.streams, had_it)->source.name;
    }
  };
  if (auto* patch = std::get_if<Patch>(&request.action)) rename_in(patch->edits);
  if (auto* save = std::get_if<SaveScene>(&request.action)) {
    std::ranges::for_each(save->receivers, rename_device);
    if (save->routes) rename_in(*save->routes);
  }
  return request;
}

Operations Intake::receivers_of(const Request& request) const {
  Operations operations;
  const auto add = [&](const std::string& name) {
    if (const auto device = receiver_named(name)) operations[*device];
  };
  const Request renamed = with_present_names(request);
  if (const auto* patch = std::get_if<Patch>(&renamed.action)) {
    for (const Edit& edit : patch->edits) add(edit.receiver);
  } else if (const auto* save = std::get_if<SaveScene>(&renamed.action)) {
    for (const Edit& edit : save->routes.value_or(std::vector<Edit>{})) add(edit.receiver);
    std::ranges::for_each(save->receivers, add);
  } else if (const auto* recall = std::get_if<RecallScene>(&renamed.action)) {
    return holders_of(recall->name, {*recall});
  }
  return operations;
}

bool Intake::may_gain_receivers(const Request& request) const {
  const Request renamed = with_present_names(request);
  const auto* patch = std::get_if<Patch>(&renamed.action);
  if (!patch) return std::holds_alternative<Withdraw>(request.action);
  return std::ranges::any_of(patch->edits, [&](const Edit& edit) { return !receiver_named(edit.receiver); });
}

Intake::Checked<std::size_t> Intake::receiver_named(const std::string& name) const {
  const auto device = device_named(name);
  if (!device) return reject(Refusal::unknown_name, "the show has no device named \"{:.64}\"", name);
  if (plant_.devices[*device].outputs == 0) return reject(Refusal::invalid, "{} has no outputs", name);
  return *device;
}

Intake::Checked<StreamId> Intake::stream_of(const Edit& edit) const {
  const auto named = streams_.find(edit.stream);
  if (edit.announced && named != streams_.end()) {
    return reject(Refusal::invalid, "{} is the show's own; route a foreign stream of that name by its SDP file",
                  edit.stream);
  }
  if (edit.announced && !edit.foreign)
    return reject(Refusal::unknown_name, "no one stream is announced as \"{:.64}\"", edit.stream);
  if (!edit.foreign) {
    if (named != streams_.end()) return named->second;
    return reject(Refusal::unknown_name, "the show has no stream named \"{:.64}\"", edit.stream);
  }
  if (const auto sound = media::check_foreign(*edit.foreign); !sound) {
    return reject(Refusal::invalid, "{}", sound.error().message);
  }
  for (const Plant::Stream& own : plant_.streams) {
    const auto& [name, stream] = own.source;
    if (own.removed || !shares_a_group(*edit.foreign, stream)) continue;
    if (tells_of(*edit.foreign, stream)) return stream.id;
    return reject(Refusal::invalid, "that group carries the show's own {}, which is not as described; send to another",
                  name);
  }
  if (named != streams_.end() || !is_name(edit.stream)) {
    return reject(Refusal::invalid,
                  "give a foreign stream a name of 1 to {} plain characters that the show does not use", kLongestName);
  }
  const Source source = foreign_source(edit.stream, *edit.foreign);
  plant_.learn({source});
  if (plant_.stream(source.stream.id).source == source) return source.stream.id;
  return reject(Refusal::invalid, "by rare chance {} has another stream's digest; give it another name", edit.stream);
}

Intake::Checked<Step> Intake::step_of(const Edit& edit, const Plant::Device& device) const {
  Step step{edit.verb, {{edit.output, edit.channels.value_or(0)}, 0, edit.first_channel}};
  step.feed.delay_samples = edit.delay_samples.value_or(device.delay_samples);
  if (edit.channels == 0) return reject(Refusal::invalid, "an edit needs at least one channel");
  if (const int last = edit.output + edit.channels.value_or(1); last > device.outputs) {
    return reject(Refusal::invalid, "{} has no output {}: it has {}", device.name, last, device.outputs);
  }
  if (edit.verb == Verb::delay && !edit.delay_samples) return reject(Refusal::invalid, "give the new delay");
  if (edit.verb == Verb::remove || edit.verb == Verb::delay) return step;

  const auto stream = stream_of(edit);
  if (!stream) return tl::unexpected(stream.error());
  step.feed.stream = *stream;
  if (edit.verb == Verb::swap) return step;

  const auto* audio = std::get_if<media::AudioFormat>(&plant_.stream(*stream).source.stream.format);
  const int rest = std::max((audio ? audio->channels : 1) - edit.first_channel, 1);
  step.feed.outputs.count = edit.channels.value_or(rest);
  if (const auto fits = check_fit(step.feed, device, plant_); !fits) {
    return reject(Refusal::invalid, "{}", fits.error().message);
  }
  return step;
}

Intake::Checked<Operations> Intake::split(const std::vector<Edit>& edits) const {
  if (edits.size() > kMostEdits) return reject(Refusal::invalid, "a request holds at most {} edits", kMostEdits);
  Operations operations;
  for (const Edit& edit : edits) {
    const auto device = receiver_named(edit.receiver);
    const auto step = device.and_then([&](std::size_t index) { return step_of(edit, plant_.devices[index]); });
    if (!step) return tl::unexpected(step.error());
    std::get<Steps>(operations[*device].deed).list.push_back(*step);
    if (media::is_foreign(step->feed.stream))
      operations[*device].foreign.push_back(plant_.stream(step->feed.stream).source);
  }
  return operations;
}

Intake::Checked<Operations> Intake::split(const SaveScene& save) const {
  if (!is_name(save.name)) return reject(Refusal::invalid, "a scene's name has 1 to {} plain characters", kLongestName);
  auto operations = split(save.routes.value_or(std::vector<Edit>{}));
  if (!operations) return operations;
  for (const std::string& name : save.receivers) {
    const auto device = receiver_named(name);
    if (!device) return tl::unexpected(device.error());
    operations->try_emplace(*device);
  }
  for (std::size_t i = 0; i < plant_.devices.size() && !save.routes && save.receivers.empty(); ++i) {
    if (plant_.devices[i].outputs > 0) operations->try_emplace(i);
  }
  if (operations->empty()) return operations;

  for (auto& [device, operation] : *operations) {
    const Result<Change> patch = resolve(operation, {}, plant_.devices[device], plant_);
    if (!patch) return reject(Refusal::invalid, "{}", patch.error().message);
    operation.deed = SaveShare{save.name, save.routes ? std::optional(patch->added) : std::nullopt};
  }
  // The scene that it replaces may have had other receivers.
  operations->merge(holders_of(save.name, {DeleteScene{save.name}}));
  return operations;
}

/// A receiver that is not reconciled may hold a share that the store has lost, so it counts too.
Operations Intake::holders_of(const std::string& scene, const Operation& operation) const {
  Operations operations;
  for (std::size_t i = 0; i < stations_.size(); ++i) {
    if (plant_.devices[i].outputs == 0) continue;
    const Ledger& ledger = stations_[i].ledger;
    // A deletion that is still queued exists only in the store, so a later one cannot rest on it.
    const bool still_held = std::holds_alternative<DeleteScene>(operation.deed) && ledger.saved_table().share(scene);
    if (!stations_[i].reconciled() || still_held || ledger.outlook({}).share(scene)) operations[i] = operation;
  }
  return operations;
}

Intake::Checked<Operations> Intake::split(const std::string& scene, const Operation& operation,
                                          RequestKey request) const {
  Operations operations = holders_of(scene, operation);
  bool known = false;
  for (std::size_t i = 0; i < stations_.size(); ++i) {
    const bool retried = stations_[i].ledger.took(request);
    if (retried) operations[i] = operation;
    known = known || retried || (operations.contains(i) && stations_[i].ledger.outlook({}).share(scene));
  }
  if (known) return operations;
  if (operations.empty()) return reject(Refusal::unknown_name, "there is no scene named \"{:.64}\"", scene);
  return reject(Refusal::none, "there is no scene named \"{:.64}\", unless {} has it, which has not been heard yet",
                scene, plant_.devices[operations.begin()->first].name);
}

/// A withdrawal needs as long as a scene to reach every receiver. Any later, some would switch and others would not.
Intake::Checked<Operations> Intake::split(const Withdraw& withdraw, RequestKey request, std::optional<ShowTime> time,
                                          Duration lead) const {
  if (!time) return reject(Refusal::none, "the controller has not heard enough from the devices to know the time yet");
  const RequestKey armed = key_of(withdraw.request);
  const bool in_store = std::ranges::any_of(stations_, [&](const Station& it) { return it.ledger.is_open(armed); });
  std::optional<media::SampleTime> at;
  Operations operations;
  for (std::size_t i = 0; i < stations_.size(); ++i) {
    if (plant_.devices[i].outputs == 0) continue;
    const Ledger& ledger = stations_[i].ledger;
    const Table table = ledger.outlook({});
    const Cue* cue = table.cue(armed);
    const Withdrawal* retried = ledger.took(request) ? table.withdrawal(armed) : nullptr;
    if (cue || retried) at = cue ? cue->at : retried->at;
    const bool may_be_armed = !stations_[i].reconciled() && (!in_store || ledger.is_open(armed));
    // It may have switched before show time went back, while others are still armed.
    if (cue || retried || may_be_armed || ledger.has_fired(armed)) operations[i];
  }
  const auto refuse = [&](Refusal refusal, std::string reason) {
    return tl::unexpected(unless_taken({refusal, std::move(reason)}, operations));
  };
  if (!at) return refuse(Refusal::unknown_name, fmt::format("request {:.64} is not armed", withdraw.request));
  const ShowTime reached = *time + lead + lead_for_tables(plant_, stations_, operations);
  if (media::time_of(*at) < reached && !is_retry(request, operations))
    return refuse(Refusal::invalid, fmt::format("it is too late to withdraw {} from every receiver", withdraw.request));
  // A retry after its time must also answer for the receivers that its first try never reached.
  for (std::size_t i = 0; i < stations_.size() && media::time_of(*at) < reached; ++i) {
    if (!plant_.devices[i].removed && stations_[i].ledger.took(armed)) operations[i];
  }
  for (auto& [device, operation] : operations) operation.deed = Withdrawal{armed, *at};
  return operations;
}

Intake::Checked<std::optional<media::SampleTime>> Intake::sample_for(const Request& request,
                                                                     const Operations& operations,
                                                                     std::optional<ShowTime> time,
                                                                     Duration lead) const {
  const auto* patch = std::get_if<Patch>(&request.action);
  if (!patch && !std::holds_alternative<RecallScene>(request.action)) {
    if (request.at) return reject(Refusal::invalid, "only a patch or a recall can be given a time");
    return std::nullopt;
  }
  if (patch && !patch->together && !request.at) return std::nullopt;
  if (!time)
    return reject(Refusal::none, "the controller has not heard enough from the devices to choose a sample yet");

  if (request.at) {
    if (*request.at < *time && !is_retry(key_of(request.id), operations))
      return reject(Refusal::invalid, "that time has passed");
    if (*request.at > *time + kFurthestAhead) return reject(Refusal::invalid, "that time is more than four days ahead");
    return media::sample_at(std::max(*request.at, ShowTime{}));
  }
  // After the scene before it, so that each is heard and proved.
  ShowTime start = *time;
  ShowTime latest;
  for (const auto& each : operations) {
    const ShowTime last = media::time_of(stations_[each.first].ledger.last_cue());
    if (last >= *time + kLongestLead) continue;
    start = std::max(start, std::min(last, *time + kLongestLead / 2));
    latest = std::max(latest, last);
  }
  // A scene that was armed before show time went back may be further ahead than any other, and is still not overtaken.
  return whole_millisecond_after(std::max(latest, start + lead + lead_for_tables(plant_, stations_, operations)));
}

bool Intake::is_retry(RequestKey request, const Operations& operations) const {
  return std::ranges::any_of(operations, [&](const auto& each) { return stations_[each.first].ledger.took(request); });
}

/// A refusal says that nothing changed, and only its receivers know whether the store has lost an earlier try.
Rejection Intake::unless_taken(Rejection rejection, const Operations& operations) const {
  const auto unheard =
      std::ranges::find_if(operations, [&](const auto& each) { return !stations_[each.first].reconciled(); });
  if (unheard == operations.end() || rejection.refusal == Refusal::none) return for_now(std::move(rejection));
  return {Refusal::none, fmt::format("{}, unless {} took an earlier try, and it has not been heard yet",
                                     rejection.reason, plant_.devices[unheard->first].name)};
}

/// Those for a receiver that is not reconciled are vetted when they leave its queue. By then the other receivers have
/// carried out theirs, so if there are any, the store's table must be current, and allow it too. A retry is too late to
/// refuse.
Intake::Checked<void> Intake::vet(Operations& operations, std::optional<ShowTime> time) const {
  std::map<std::size_t, Streams> streams;
  const bool retried = is_retry(operations.begin()->second.ticket.request, operations);
  const bool is_old = is_store_old(stations_);
  for (auto& [device, operation] : operations) {
    const Ledger& ledger = stations_[device].ledger;
    if (ledger.queued().size() + ledger.awaited().size() >= kMostWaiting) {
      return reject(Refusal::none, "{} has {} requests pending already", ledger.device().name, kMostWaiting);
    }
    operation.admitted = stations_[device].reconciled() && !retried;
    if (retried || (!operation.admitted && operations.size() == 1)) continue;
    if (!operation.admitted && needs_a_route(operation) && (is_old || !ledger.is_in_service()))
      return reject(Refusal::none, "{} has not been heard, and may no longer have that route", ledger.device().name);
    Table outlook = ledger.outlook(time);
    Result<Change> change = resolve(operation, outlook, ledger.device(), plant_);
    if (const Ticket& ticket = operation.ticket; change && ticket.at && !ticket.scheduled) {
      // An armed change may switch before its sample.
      outlook.feeds = outlook.feeds_at(*ticket.at);
      if (const auto then = resolve(operation, outlook, ledger.device(), plant_); !then) change = then;
    }
    if (!change) return reject(Refusal::invalid, "{}", change.error().message);
    for (const Feed& feed : change->added) streams[device].insert(feed.stream);
  }
  if (const auto room = admission_.admit(streams); !room) return reject(Refusal::overload, "{}", room.error().message);
  if (operations.begin()->second.ticket.emergency) return {};
  std::erase_if(streams, [&](const auto& each) { return !operations.at(each.first).admitted; });
  if (const auto room = admission_.admit_beside(receivers_in_doubt(stations_), streams); !room)
    return reject(Refusal::none, "{}", room.error().message);
  return {};
}

tl::expected<Operations, Rejection> Intake::check(const Request& request, std::optional<ShowTime> time,
                                                  Duration lead) const {
  if (const auto named = check_names(request); !named) return tl::unexpected(named.error());
  const RequestKey key = key_of(request.id);
  auto operations =
      std::visit(Overloaded{
                     [&](const Patch& patch) { return split(patch.edits); },
                     [&](const SaveScene& save) { return split(save); },
                     [](const ApplyShow&) -> Checked<Operations> {
                       return reject(Refusal::invalid, "this is not a change of route");
                     },
                     [&](const Withdraw& withdraw) { return split(withdraw, key, time, lead); },
                     [&](const auto& of_scene) { return split(of_scene.name, {of_scene}, key).map_error(for_now); },
                 },
                 request.action);
  if (!operations) return tl::unexpected(unless_taken(operations.error(), receivers_of(request)));
  if (operations->empty()) return reject(Refusal::invalid, "the request names no receiver");

  const auto at = sample_for(request, *operations, time, lead);
  if (!at) return tl::unexpected(unless_taken(at.error(), *operations));
  const bool withdrawn = request.at && std::ranges::any_of(*operations, [&](const auto& each) {
                           return stations_[each.first].ledger.outlook({}).withdrawal(key) != nullptr;
                         });
  std::uint32_t part = 0;
  for (auto& [device, operation] : *operations) {
    operation.ticket = {key, part++, *at, request.at.has_value(), request.emergency};
    if (request.at) operation.id = request.id;
    // A retry of what has been withdrawn must not arm a receiver that its first try never reached.
    if (withdrawn) operation.deed = Lost{};
  }
  if (const auto sound = vet(*operations, time); !sound)
    return tl::unexpected(unless_taken(sound.error(), *operations));
  return operations;
}

}  // namespace corvane::control
