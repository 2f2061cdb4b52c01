#include "control/model.hpp"
#include "control/stored.hpp"

#include <fmt/core.h>

namespace corvane::control::test {
namespace {

constexpr Duration kTick = 1ms;
constexpr Duration kLease = 300ms;
constexpr Duration kTimeToLock = 100ms;

constexpr Uid kShow = 1;
constexpr char kSettingsPrefix[] = "node/";

NodeSettings settings_of(const Plant& plant, NodeId node) {
  const Plant::Device& device = plant.devices.at(node);
  NodeSettings settings{.show = {kShow}, .uid = device.uid, .name = device.name, .outputs = device.outputs};
  settings.timing.ports.resize(kLegs.size());
  for (const Feed& feed : device.feeds) {
    const Source& source = plant.stream(feed.stream).source;
    settings.file_routes.push_back({source.name, route_of(feed, source.stream)});
  }
  return settings;
}

/// Document 1 is the `first` plant, and the others are the `edited` ones. Boxes keep the names that the first gives
/// them.
ControllerSettings settings_of_controller(const Plant& first, const std::vector<Plant>& edited, Bytes file, NodeId id,
                                          bool sends_beacons) {
  const auto compile = [first, &edited](Bytes document) {
    const Plant plant = document[0] == 1 ? first : edited.at(document[0] - 2);
    CompiledShow show{.uid = kShow, .document = {document[0]}, .plant = plant};
    show.settings_of = [plant](NodeId node) { return settings_of(plant, node); };
    for (const Plant::Device& it : plant.devices) {
      const std::string& box = first.devices.at(it.node).name;
      show.members.push_back({it.uid, it.node, Member::Role::device, it.name, {box}, it.removed, {box}});
      show.members.back().is_keeper = it.node + 3 >= plant.devices.size();
    }
    return Result<CompiledShow>(show);
  };
  ShowCompiler compiler{.compile = compile};
  compiler.revise = [=](Bytes current, Bytes next, const Revision&) { return compile(next.empty() ? current : next); };
  compiler.digest = [](Bytes document) { return digest_of(document); };
  return {uid_of(id), *compile(file), std::move(compiler), sends_beacons, false, id == first.devices.size()};
}

Contents settings_in(const Contents& disk) {
  Contents part;
  for (const auto& [key, value] : disk) {
    if (key.starts_with(kSettingsPrefix)) part[key.substr(std::size(kSettingsPrefix) - 1)] = value;
  }
  return part;
}

}  // namespace

Keyring show_keys(std::initializer_list<std::string_view> secrets) {
  Keyring ring;
  for (const std::string_view secret : secrets) {
    const auto number = static_cast<Generation>(ring.generations.size() + 1);
    ring.generations.push_back(KeyGeneration::of_show(number, derive_key({}, secret)));
  }
  return ring;
}

Plant small_plant(std::size_t racks, std::uint16_t outputs) {
  Plant plant;
  for (NodeId node = 0; node <= racks; ++node) {
    Plant::Device device{node, fmt::format("rack-{}", node), outputs, 0, {{2 * node}, {2 * node + 1}}, {{{0, 2}}}};
    if (node == racks) device = {node, "desk", 0, 0, device.to_root};
    for (const Leg leg : kLegs) plant.links.push_back({fmt::format("{}.{}", device.name, name(leg)), 1e9});
    device.uid = uid_of(node);
    plant.devices.push_back(device);
  }
  for (StreamId id = 0; id < 8; ++id)
    plant.streams.push_back(
        {{fmt::format("mix-{}", id), {.id = id, .uid = 100 + id, .sender = uid_of(static_cast<NodeId>(racks))}},
         racks,
         10e6});
  return plant;
}

Model::Model(Plant plant, std::size_t controllers, std::uint64_t seed, bool has_two_stores)
    : plant_(std::move(plant)), random_(seed) {
  for (NodeId id = 0; id < plant_.devices.size() + controllers; ++id) {
    const bool controls = id >= plant_.devices.size();
    if (controls) controllers_.push_back(uid_of(id));
    Storage& store = has_two_stores && id > plant_.devices.size() ? second_store_ : store_;
    nodes_.push_back(std::make_unique<Node>(*this, id, controls ? &store : nullptr));
  }
  for (const auto& each : nodes_) each->power_on();
}

Model::Model(RealShow real) : real_(std::move(real)), random_(1), controllers_{real_->controller.uid} {
  for (const NodeSettings& box : real_->boxes) plant_.devices.push_back({.name = box.name});
  for (NodeId id = 0; id <= plant_.devices.size(); ++id) {
    nodes_.push_back(std::make_unique<Node>(*this, id, id == plant_.devices.size() ? &store_ : nullptr));
    nodes_.back()->disk.keeps_past = false;
  }
  for (const auto& each : nodes_) each->power_on();
}

Model::~Model() = default;

void Model::run_for(Duration span) {
  for (const Duration end = elapsed_ + span; elapsed_ < end;) {
    elapsed_ += kTick;
    while (!in_flight_.empty() && in_flight_.begin()->first <= elapsed_) {
      const Datagram datagram = std::move(in_flight_.extract(in_flight_.begin()).mapped());
      nodes_[datagram.to]->receive(datagram);
    }
    for (const auto& each : nodes_) each->take_turn();
    if (on_tick) on_tick();
  }
}

Blob Model::edited_file(const std::function<void(Plant&)>& edit) {
  edit(edited_.emplace_back(plant_));
  return {static_cast<std::uint8_t>(edited_.size() + 1)};
}

void Model::carry(Datagram datagram) {
  wiretap.push_back(datagram);
  if (is_lost && is_lost(datagram)) return;
  for (int copies = random_.chance(duplication) ? 2 : 1; copies > 0; --copies) {
    if (random_.chance(loss)) continue;
    in_flight_.emplace(elapsed_ + from_seconds(seconds(jitter) * random_.uniform()), datagram);
  }
}

Model::Node::Node(Model& model, NodeId its_id, Storage* shared)
    : id(its_id),
      disk(shared ? *shared : own_disk),
      key_store(shared ? show_keys() : show_keys().for_box(model.plant_.devices[id].name)),
      model_(model) {}

void Model::Node::power_on() {
  powered_at_ = model_.elapsed_;
  disk_due_ = model_.elapsed_ + 3ms;
  const Plant& plant = model_.plant_;
  const std::optional<RealShow>& real = model_.real_;
  if (id < plant.devices.size()) {
    std::optional<NodeSettings> own_file = real ? real->boxes[id] : settings_of(plant, id);
    if (real && !real->boxes_have_files) own_file.reset();
    box.emplace(ShowClientSettings{key_store.ring().box, false, own_file}, model_.random_.next(), box_outlet_);
    box->set_controllers(model_.controllers_);
    start_agent();
    return;
  }
  ControllerSettings its =
      real ? real->controller : settings_of_controller(plant, model_.edited_, model_.file, id, model_.learns_addresses);
  its.log_capacity = model_.log_capacity;
  desk.emplace(std::move(its), model_.random_.next(), static_cast<Outlet&>(*this), [this] { return now(); });
  desk->subscribe([this](const Event& event) {
    if (const auto* reply = std::get_if<Reply>(&event)) model_.replies_[reply->id] = *reply;
    if (model_.on_event) model_.on_event(event);
  });
}

void Model::Node::start_agent() {
  agent_uid_ = box->settings() ? box->settings()->uid : model_.real().boxes[id].uid;
  agent.emplace(route_settings(), model_.random_.next(), static_cast<Outlet&>(*this), static_cast<Playout&>(*this));
}

RouteClientSettings Model::Node::route_settings() const {
  const NodeSettings& it = box->settings() ? *box->settings() : model_.real().boxes[id];
  return {it.uid, model_.controllers_, it.outputs, it.file_routes, it.show, box->is_saved() ? it.show.version : 0};
}

void Model::Node::power_off() {
  if (writing_ && !disk.full && (agent || model_.holder_ == this) && model_.random_.chance(0.5)) finish_write();
  if (model_.holder_ == this) model_.holder_ = nullptr;
  box.reset();
  box_outlet_.writing.reset();
  agent.reset();
  desk.reset();
  opened_ = frozen = has_played = false;
  writing_.reset();
  inbox_.clear();
  playing_.clear();
  patches_.clear();
  arrived_ = {};
}

void Model::Node::receive(const Datagram& datagram) {
  if (has_power() && !cut[datagram.leg]) inbox_.emplace_back(datagram, now());
}

void Model::Node::take_turn() {
  if (!has_power() || frozen) return;
  for (const auto& [datagram, arrived] : std::exchange(inbox_, {})) {
    if (desk) {
      rejected += !desk->on_datagram(datagram.leg, datagram.bytes, arrived);
    } else if (ControlTransport::recipient_of(datagram.bytes) == box->address()) {
      rejected += !box->on_datagram(datagram.leg, datagram.bytes);
    } else {
      rejected += !agent->on_datagram(datagram.leg, datagram.bytes);
    }
  }
  if (desk) {
    serve_disk(*desk);
    if (const std::optional<Request> held = desk->take_held_mutes()) desk->submit(*held);
    desk->run();
    return;
  }
  for (const Leg leg : kLegs) {
    if (!cut[leg]) arrived_[leg] = now();
  }
  serve_box();
  serve_disk(*agent);
  const bool has_time = now() >= LocalTime{} + kTimeToLock;
  const Duration lead = provisional_lead.value_or(0s);
  if (const Duration by = lead - std::exchange(lead_, lead); by != 0s) {
    agent->renumber(by);
    agent->incident_log().note_clock(
        {.reason = provisional_lead ? timing::Reason::provisional_time : timing::Reason::bound_too_wide});
  }
  agent->note_time(provisional_lead.has_value());
  if (now() >= alarm_) ++alarms;
  alarm_ = agent->run(now(), has_time ? std::optional(Timeline{now(), model_.show_time() + lead}) : std::nullopt);
}

void Model::Node::serve_box() {
  if (!opened_ && model_.elapsed_ >= disk_due_) box->on_opened(settings_in(disk.contents));
  if (const std::optional<Transaction> written = std::exchange(box_outlet_.writing, std::nullopt)) {
    for (const auto& [key, value] : disk.full ? Transaction{} : *written)
      corvane::apply({{kSettingsPrefix + key, value}}, disk.contents);
    box->note_disk_trouble(disk.full ? "the disk is full" : "");
    disk.full ? box->on_failed("the disk is full") : box->on_committed();
  }
  if (box->take_news() && box->settings()) {
    if (box->settings()->uid != agent_uid_) {
      start_agent();
      writing_.reset();
      if (opened_) agent->on_opened(disk.contents);
    }
    agent->reconfigure(route_settings());
  }
  box->run(now());
}

template <class End>
void Model::Node::serve_disk(End& end) {
  if (model_.elapsed_ < disk_due_) return;
  const bool shared = &disk == &model_.store_;
  if (!opened_) {
    if (shared && model_.holder_ && model_.elapsed_ < model_.lease_ends_) return;
    if (shared) model_.holder_ = this;
    opened_ = true;
    if constexpr (std::is_same_v<End, Controller>) {
      end.on_opened(disk.contents, shared && &model_.nodes_.back()->disk == &disk ? 1 : 0);
    } else {
      end.on_opened(disk.contents);
    }
  } else if (shared && model_.holder_ != this) {
    // The worst store: it tells a deposed leader only when that tries to write.
    if (!std::exchange(writing_, std::nullopt)) return;
    opened_ = false;
    return end.on_fenced();
  } else if (writing_ && disk.full) {
    writing_.reset();
    end.on_failed("the disk is full");
  } else if (writing_) {
    finish_write();
    end.on_committed();
  }
  if (shared) model_.lease_ends_ = model_.elapsed_ + kLease;
}

void Model::Node::finish_write() {
  if (disk.keeps_past) disk.past.push_back(disk.contents);
  corvane::apply(*std::exchange(writing_, std::nullopt), disk.contents);
  if (model_.on_synced) model_.on_synced(id);
}

void Model::Node::commit(Transaction transaction) {
  writing_ = std::move(transaction);
  disk_due_ = model_.elapsed_ + kTick * (1 + model_.random_.below(8)) + disk.slowness;
}

bool Model::Node::is_addressed_by(Uid to) const {
  const bool is_box = id < model_.plant_.devices.size();
  if (is_box && (to == ControlTransport::kEveryone || to == holder_of(key_store.ring().box))) return true;
  if (to == ControlTransport::kAllControllers && &model_.nodes_.back()->disk == &model_.second_store_) return !is_box;
  if (!model_.real_) return to == uid_of(id);
  return is_box ? box && box->settings() && to == box->settings()->uid : to == model_.real_->controller.uid;
}

void Model::Node::send(Leg leg, Uid to, Bytes datagram) {
  if (cut[leg]) return;
  for (const auto& node : model_.nodes_) {
    if (node->is_addressed_by(to)) model_.carry({leg, id, node->id, {datagram.begin(), datagram.end()}});
  }
}

void Model::Node::prepare(std::span<const media::Route>) {}

media::SampleTime Model::Node::patch(std::span<const media::Route> routes, media::SampleTime from) {
  const std::int64_t renumbering = media::samples_in(lead_);
  from = from - renumbering;
  const media::SampleTime unplayed = std::min(model_.stamp() + 1, expected_.value_or(model_.stamp() + 1));
  from = std::max({from, unplayed, patches_.empty() ? from : patches_.back().first});
  Feeds feeds;
  for (const media::Route& route : routes) feeds.push_back(feed_of(route));
  if (feeds != (patches_.empty() ? playing_ : patches_.back().second)) last_switch = from;
  patches_.emplace_back(from, std::move(feeds));
  return from + renumbering;
}

LocalTime Model::Node::heard_until() const {
  return expected_ ? now() + (media::time_of(*expected_) - model_.show_time()) - 1ms : LocalTime::never();
}

const Feeds& Model::Node::playing() {
  for (; !patches_.empty() && patches_.front().first <= model_.stamp(); patches_.pop_front()) {
    playing_ = patches_.front().second;
    has_played = true;
  }
  return playing_;
}

bool Model::Node::patched() const { return patches_.empty() || patches_.back().first <= model_.stamp(); }

std::optional<LocalTime> Model::Node::last_arrival(const media::Stream& stream, Leg leg) const {
  return model_.silent_streams.contains(stream.id) ? std::nullopt : arrived_[leg];
}

}  // namespace corvane::control::test
