#include "control/leader/controller.hpp"

#include <algorithm>

#include "control/armed.hpp"
#include "control/stored.hpp"
#include "control/term.hpp"

namespace corvane::control {
namespace {

constexpr Duration kLongestDoubt = 10s;
/// A report that seems to have been on its way for longer is dated in another show time.
constexpr Duration kLongestJourney = 30s;
constexpr char kRetirementMemo[] = "keys";

/// A save goes to every receiver that has not been heard, and so settles its share whatever it had.
bool may_have_other_share(const Station& station, const std::string& scene, bool store_is_old) {
  const Ledger& ledger = station.ledger;
  store_is_old |= ledger.may_be_old();
  if (station.reconciled() || ledger.device().outputs == 0 || (ledger.is_in_service() && !store_is_old)) return false;
  return std::ranges::none_of(ledger.queued(), [&](const Operation& it) {
    const auto* save = std::get_if<SaveShare>(&it.deed);
    const auto* deletion = std::get_if<DeleteScene>(&it.deed);
    return ((save && save->scene == scene) || (deletion && deletion->name == scene)) && !(it.inherited && store_is_old);
  });
}

}  // namespace

Controller::Controller(ControllerSettings settings, std::uint64_t entropy, Outlet& outlet,
                       std::function<LocalTime()> now)
    : uid_(settings.uid),
      show_(std::move(settings.show)),
      compiler_(std::move(settings.compiler)),
      file_{show_.uid, kFirstShowVersion, show_.document},
      file_name_(show_.name),
      stored_(std::make_shared<const StoredShow>(StoredShow{show_.uid, 0, show_.document})),
      random_(entropy),
      outlet_(outlet),
      now_(std::move(now)),
      transport_(uid_, outlet),
      key_server_(outlet.keys(), transport_, now_()),
      duplicates_(Random(entropy).fork(1)),
      duplicates_by_node_(Random(entropy).fork(2)),
      sends_beacons_(settings.sends_beacons),
      has_foreign_switches_(settings.has_foreign_switches),
      greeting_{.life = Random(~entropy).next() | 1},
      greet_at_(now_()),
      challenges_(greeting_.life) {
  if (outlet.keys().ring().is_secret()) greeting_.echo = 0;
  transport_.pace_long_messages();
  index_show();
  key_server_.run(now_());
}

Controller::~Controller() = default;

void Controller::index_show() {
  transport_.set_show(show_.uid);
  positions_.clear();
  for (std::size_t i = 0; i < show_.plant.devices.size(); ++i) positions_[show_.plant.devices[i].uid] = i;
  for (const Plant::Device& device : show_.plant.devices)
    transport_.set_link_rate(device.uid, show_.plant.slowest_link_to(device), show_.plant.byte_time_to(device));

  nodes_.clear();
  boxes_.clear();
  colleagues_.clear();
  KeyServer::Members speakers;
  for (const Member& member : show_.members) {
    const bool controls = member.role == Member::Role::controller;
    if (!member.removed) nodes_[member.uid] = member.node;
    for (const std::string& name : member.names) {
      if (!member.removed) boxes_.try_emplace(holder_of(name), member.uid);
    }
    if (member.uid == uid_ || (controls && member.removed)) continue;
    if (controls) colleagues_.push_back(member.uid);
    KeyServer::Member& speaker = speakers[member.uid];
    speaker.is_optional =
        member.may_never_speak || (has_foreign_switches_ && member.role == Member::Role::network_switch);
    speaker.is_device = member.role == Member::Role::device;
    speaker.is_removed = member.removed && !show_.switch_behind(member);
    for (const std::string& name : member.names) speaker.holders.push_back(controls ? kControllers : holder_of(name));
  }
  key_server_.set_members(speakers);

  std::vector<wire::Endpoint> groups;
  for (const Plant::Stream& own : show_.plant.streams) {
    for (const Leg leg : kLegs) groups.push_back(own.source.stream.flows[leg].group);
  }
  directory_.set_own_groups(std::move(groups));
}

void Controller::follow_term() {
  if (term_->show_server().stored() == stored_) return;
  stored_ = term_->show_server().stored();
  index_show();
}

/// A datagram names its sender by uid, or by the name on its box. Zero if the show has neither.
Uid Controller::node_of(Uid sender) const {
  const auto box = boxes_.find(sender);
  return nodes_.contains(sender) ? sender : box == boxes_.end() ? 0 : box->second;
}

void Controller::note_drop(const ControlTransport::Delivery& delivery, LocalTime now) {
  using enum Trouble::Kind;
  constexpr Trouble::Kind kKinds[] = {other_protocol, other_show, wrong_key, not_understood};
  // While keys are changed, another controller's beacons may use a generation that this one does not have yet.
  if (delivery.dropped == Drop::wrong_key && delivery.is_for_everyone) return;
  troubles_.count(kKinds[static_cast<int>(*delivery.dropped)], node_of(delivery.from), now);
}

/// False for a second box of the same name, whose address must not be taken for the first's.
bool Controller::hear(Leg leg, ControlTransport::Signer signer, ShowReport&& report, LocalTime arrived) {
  const Uid node = node_of(signer.holder);
  DuplicateDetector::Verdict verdict = duplicates_.judge(signer.holder, report, arrived);
  // A node that has been renamed answers to each of its names.
  const std::optional<Uid> place = term_->show_server().place_of(report);
  if (verdict.has_the_place && place) verdict = duplicates_by_node_.judge(*place, report, arrived);
  if (verdict.answer) transport_.send(signer.holder, *verdict.answer, signer, leg);
  if (verdict.is_duplicate) troubles_.count(Trouble::Kind::duplicate, node, arrived);
  if (!verdict.has_the_place) return false;

  if (node == 0 && term_->show_server().is_replaced(report)) {
    troubles_.count(Trouble::Kind::duplicate, report.uid, arrived,
                    fmt::format("It is {}, which was replaced, and is now listed as a spare", report.box));
  }
  if (node != 0) troubles_.note_total(Trouble::Kind::settings_not_understood, node, report.not_understood, arrived);
  if (node != 0 && !report.disk_trouble.empty())
    troubles_.count(Trouble::Kind::disk, node, arrived, report.disk_trouble);
  if (node != 0 && !report.input_trouble.empty())
    troubles_.count(Trouble::Kind::input, node, arrived, report.input_trouble);
  // The network may have been down when this controller started, so the rest of the plant is asked to report too.
  if (sends_beacons_ && !term_->show_server().has_heard_any()) greet_at_ = now_();
  // If spares are all that a leader hears, it must lead for long enough to give them their places.
  if (node == 0 && term_->show_server().awaits_most_nodes(arrived)) heard_ = arrived;
  term_->hear(signer, std::move(report), arrived);
  follow_term();
  return true;
}

void Controller::hear(Leg leg, Uid node, StatusReport&& bulletin, LocalTime arrived) {
  has_proved_source_ = challenges_.accept(node, leg, bulletin);
  StatusCache& board = std::ranges::count(colleagues_, node) > 0 ? staff_board_ : noticeboard_;
  if (term_) term_->hear(node, bulletin, arrived);
  board.pin(node, leg, std::move(bulletin), arrived);
}

void Controller::answer(const Order& challenge) {
  if (challenge.life != greeting_.life || challenge.sequence != greeting_.sequence) return;
  if (std::exchange(greeting_.echo, challenge.id) != challenge.id) greet_at_ = now_();
}

bool Controller::on_datagram(Leg leg, Bytes datagram, LocalTime arrived, wire::Ipv4 source) {
  has_proved_source_ = false;
  ControlTransport::Delivery delivery = transport_.receive(datagram);
  if (delivery.dropped) note_drop(delivery, arrived);
  if (!delivery.authentic) return false;
  if (const auto* beacon = delivery.message ? std::get_if<Beacon>(&*delivery.message) : nullptr) {
    return std::ranges::count(colleagues_, delivery.from) > 0 && !beacon->is_replayed(leg, source.bits);
  }
  // Another controller's Release is for the devices, and proves nothing about its sender's address.
  if (delivery.is_for_everyone) return false;
  // A box reports on its settings under its own name, since it may have no place in the show.
  if (delivery.from == delivery.signer.holder && !nodes_.contains(delivery.from)) {
    auto* report = delivery.message ? std::get_if<ShowReport>(&*delivery.message) : nullptr;
    if (!report || !term_ || holder_of(report->box) != delivery.from) return true;
    return hear(leg, delivery.signer, std::move(*report), arrived);
  }
  std::optional<Order> challenge;
  const auto* doubted = delivery.message ? std::get_if<StatusReport>(&*delivery.message) : nullptr;
  const bool is_stale = doubted && !challenges_.is_fresh(delivery.from, *doubted);
  if (is_stale) challenge = challenges_.challenge(delivery.from, *doubted);
  if (key_server_.hear(leg, delivery, is_stale, arrived) != KeyServer::Standing::member) return false;
  first_heard_ = std::min(first_heard_, arrived);
  if (challenge) key_server_.send(delivery.from, *challenge);
  if (is_stale) return true;
  if (auto* bulletin = delivery.message ? std::get_if<StatusReport>(&*delivery.message) : nullptr) {
    hear(leg, delivery.from, std::move(*bulletin), arrived);
    return true;
  }
  const auto* order = delivery.message ? std::get_if<Order>(&*delivery.message) : nullptr;
  if (order && std::ranges::count(colleagues_, delivery.from) > 0) {
    answer(*order);
    return true;
  }
  if (!term_) return true;
  const auto device = positions_.find(delivery.from);
  if (device == positions_.end()) return false;
  heard_ = std::max(heard_, arrived);
  if (sends_beacons_) term_->expect_addresses_by(first_heard_ + 2 * kStatusReportInterval);
  term_->note_pieces(device->second, delivery.lacks_pieces);
  if (!delivery.message) return true;

  if (auto* status = std::get_if<Status>(&*delivery.message)) {
    troubles_.note_total(Trouble::Kind::directive_not_understood, delivery.from, status->not_understood, arrived);
    troubles_.note_total(Trouble::Kind::forged, delivery.from, status->differing_copies, arrived);
    note_rivals(delivery.from, *status, arrived);
    term_->hear(leg, device->second, std::move(*status), arrived, now_());
  } else if (auto* handover = std::get_if<Handover>(&*delivery.message)) {
    term_->hear(device->second, std::move(*handover), now_());
  }
  return true;
}

/// A sender's own second leg, or its spare, is refused for a moment too.
void Controller::note_rivals(Uid node, const Status& status, LocalTime arrived) {
  constexpr Duration kRivalAfter = 2500ms;
  const auto rivalled = std::ranges::find_if(status.playing, [&](const Playing& it) {
    return it.wrong_stream && (it.arriving.red || it.arriving.blue) && show_.plant.knows(it.feed.stream);
  });
  if (rivalled == status.playing.end()) {
    rivals_since_.erase(node);
  } else if (arrived - rivals_since_.try_emplace(node, arrived).first->second >= kRivalAfter) {
    troubles_.count(Trouble::Kind::rival, node, arrived,
                    "The stream is " + show_.plant.stream(rivalled->feed.stream).source.name);
  }
}

void Controller::on_opened(const Contents& contents) {
  trouble_.clear();
  has_store_ = true;
  for (const auto& [key, value] : contents) {
    Result<> readable = check_format(value);
    if (readable && key.starts_with(Ledger::kPrefix)) readable = check_understood<Ledger::Record>(value);
    if (readable && key == ShowServer::kStoreKey) readable = check_understood<StoredShow>(value);
    if (!readable) return on_failed(readable.error().message);
  }
  const auto record = contents.find(ShowServer::kStoreKey);
  std::optional<StoredShow> in_store =
      record == contents.end() ? std::nullopt : from_stored<StoredShow>(record->second);
  using enum ShowServer::Origin;
  const auto origin = !in_store ? file : contents.contains(ShowServer::kProvisionalKey) ? provisional_in_store : store;
  Result<StoredShow> stored = open_show(std::move(in_store));
  if (!stored) return on_failed(stored.error().message);

  if (stored->document != stored_->document) events_.emplace_back(ShowChanged{stored->version});
  const Term::Context context{show_, compiler_, transport_, key_server_, outlet_, events_, uid_};
  term_ = std::make_unique<Term>(context, std::move(*stored), origin, random_.next() | 1, contents, now_());
  follow_term();
  keep_retirement();
  heard_ = now_();  // a large store takes a while to load, and nothing is heard meanwhile
}

/// The store outranks the file, which counts only when it is applied.
Result<StoredShow> Controller::open_show(std::optional<StoredShow> stored) {
  if (!stored) stored = file_;
  if (stored->document == show_.document) return std::move(*stored);
  Result<CompiledShow> compiled = compiler_.compile(stored->document);
  if (!compiled) return tl::unexpected(compiled.error());
  if (compiled->uid != file_.uid && compiled->name != file_name_) {
    return fail("it holds the show \"{}\", and the controller's file is of \"{}\"; give each show a store of its own",
                compiled->name, file_name_);
  }
  show_ = std::move(*compiled);
  return std::move(*stored);
}

void Controller::on_committed() { term_->on_committed(now_()); }

void Controller::on_failed(std::string why) {
  if (term_) return term_->on_failed(std::move(why), now_());
  trouble_ = std::move(why);
}

void Controller::on_fenced() {
  term_.reset();
  key_server_.set_serving(false);
  has_store_ = false;
  trouble_.clear();
}

/// A standby knows only its file's show, and an old store may still list a box that was stolen. The wait for a later
/// show is bounded, since a box that only claims to have one must not prevent the change of keys that shuts it out.
bool Controller::knows_members() {
  const bool is_vouched_for = term_ && (term_->has_heard_most() || term_->show_server().has_final_members());
  if (!is_vouched_for || !term_->show_server().is_in_doubt() || !may_have_old_show()) {
    doubting_since_.reset();
    return is_vouched_for;
  }
  if (!doubting_since_) doubting_since_ = now_();
  return now_() - *doubting_since_ > kLongestDoubt;
}

/// Keys that were retired stay so, though some node is off when a controller next takes the lead.
void Controller::keep_retirement() {
  const auto& memos = term_->memos().all();
  const std::string stored = memos.contains(kRetirementMemo) ? memos.at(kRetirementMemo) : "";
  key_server_.restore_retirement(stored);
  if (const std::string present = key_server_.retirement(); !present.empty() && present != stored)
    term_->keep_memo(kRetirementMemo, present, now_());
}

LocalTime Controller::run() {
  key_server_.set_serving(knows_members());
  key_server_.run(now_());
  if (key_server_.take_retirement()) {
    events_.emplace_back(KeysRetired{});
    if (term_) keep_retirement();
  }
  const LocalTime next = term_ ? term_->run(now_()) : LocalTime::never();
  if (term_) follow_term();
  if (const Leadership present = leadership(); present != announced_) events_.push_back(announced_ = present);
  for (Event& event : std::exchange(events_, {})) {
    if (auto* reply = std::get_if<Reply>(&event)) reply->id = outer_id(std::move(reply->id));
    for (const auto& listener : listeners_) listener(event);
  }
  return std::min({next, greet(), transport_.run(now_())});
}

/// A standby has nothing else to send, and its link lights stay on if it hangs.
LocalTime Controller::greet() {
  if (colleagues_.empty() && !sends_beacons_) return LocalTime::never();
  if (now_() < greet_at_) return greet_at_;
  ++greeting_.sequence;
  const Keyring& ring = outlet_.keys().ring();
  greeting_.keys = {ring.oldest().number, ring.newest().number, ring.newest().number};
  if (sends_beacons_)
    key_server_.send(ControlTransport::kEveryone,
                     Beacon{greeting_.life, greeting_.sequence, addresses_.red.bits, addresses_.blue.bits,
                            term_ && term_->show_server().hears_earlier_build(now_())});
  for (const Uid colleague : colleagues_) key_server_.send(colleague, greeting_);
  return greet_at_ = now_() + kStatusReportInterval;
}

Reply Controller::submit(const Request& request) {
  if (term_) {
    Request inner = request;
    // An id that is not a name must not pass for an alias.
    inner.id = is_name(request.id) ? term_->inner_id(request.id) : "";
    if (auto* withdraw = std::get_if<Withdraw>(&inner.action)) withdraw->request = term_->inner_id(withdraw->request);
    Reply reply = term_->submit(inner, now_());
    reply.id = request.id;
    follow_term();
    return reply;
  }
  return {request.id,
          Outcome::unavailable,
          {},
          trouble_.empty() ? "this controller does not lead" : "the controller cannot open its store: " + trouble_};
}

std::optional<Reply> Controller::reply(std::string_view id) const {
  std::optional<Reply> reply = term_ ? term_->reply(key_of(term_->inner_id(id)), now_()) : std::nullopt;
  if (reply) reply->id = id;
  return reply;
}

Result<std::vector<Loss>> Controller::losses(const ApplyShow& apply) const {
  if (!term_) return fail("this controller does not lead");
  return term_->losses(apply, now_());
}

bool Controller::may_have_old_show() const { return !term_ || term_->may_lack_names(now_()); }

ControllerApi::Backing Controller::show_backing() const {
  if (term_ && term_->has_heard_most()) return may_have_old_show() ? Backing::partial : Backing::confirmed;
  const bool is_new_or_heard = term_ && (term_->show_server().is_new_store() || term_->show_server().has_heard_any());
  return is_new_or_heard ? Backing::partial : Backing::unheard;
}

std::vector<Stranger> Controller::strangers() const {
  return term_ ? term_->show_server().strangers(now_()) : std::vector<Stranger>{};
}

std::vector<ListedDevice> Controller::devices() const {
  std::vector<ListedDevice> listed;
  if (!term_) return listed;
  const LocalTime now = now_();
  std::optional<ShowTime> time = term_->time_despite_slow_reports(now);
  // That estimate may rest on a slow report for a moment, though quicker ones are at hand.
  for (const Station& station : term_->stations()) {
    const std::optional<Status>& status = station.session.status();
    if (status && status->health.clock.state == timing::LockState::locked && station.session.reachable(now))
      time = std::max(time, station.session.device_time(now));
  }
  for (const Station& station : term_->stations()) {
    if (station.ledger.device().removed) continue;
    ListedDevice& device = listed.emplace_back(station.list(now));
    device.addresses = outlet_.addresses_of(station.ledger.device().uid);
    const std::optional<Status>& status = station.session.status();
    if (!time || !status || !status->time) continue;
    // A report is as old as its own date says, which counts its journey too.
    const Duration journey = *time - *status->time - device.health_age;
    if (journey > 0ns && journey < kLongestJourney) device.health_age += journey;
  }
  return listed;
}

std::vector<ListedScene> Controller::scenes() const {
  if (!term_) return {};
  std::map<std::string, ListedScene> by_name;
  for (const Station& station : term_->stations()) {
    const Table table = station.ledger.outlook({});
    for (const Share& share : table.shares) {
      ListedScene& scene = by_name.try_emplace(share.scene, ListedScene{share.scene}).first->second;
      const std::string& receiver = station.ledger.device().name;
      scene.receivers.push_back(receiver);
      for (const Feed& feed : share.feeds) {
        const auto& [name, stream] = show_.plant.stream(feed.stream).source;
        scene.routes.push_back({Verb::add, receiver, feed.outputs.first, name, feed.first_channel, feed.outputs.count,
                                feed.delay_samples});
        if (stream.dialect) scene.routes.back().foreign = stream;
      }
    }
  }
  const bool is_old = is_store_old(term_->stations());
  std::vector<ListedScene> listed;
  for (auto& each : by_name) {
    ListedScene& scene = listed.emplace_back(std::move(each.second));
    const auto unheard = std::ranges::find_if(
        term_->stations(), [&](const Station& it) { return may_have_other_share(it, scene.name, is_old); });
    if (unheard != term_->stations().end()) scene.unheard = unheard->ledger.device().name;
  }
  return listed;
}

std::vector<ArmedChange> Controller::armed() const {
  if (!term_) return {};
  std::vector<ArmedChange> changes = list_armed(term_->stations(), term_->history(), show_time());
  for (ArmedChange& change : changes) change.id = outer_id(std::move(change.id));
  return changes;
}

std::vector<LogEntry> Controller::log(std::uint64_t after, std::size_t most) const {
  if (!term_) return {};
  std::vector<LogEntry> entries = term_->history().log(after, most);
  for (LogEntry& entry : entries) entry.id = outer_id(std::move(entry.id));
  return entries;
}

const Member* Controller::member_at(NodeId node) const {
  const auto found = std::ranges::lower_bound(show_.members, node, {}, &Member::node);
  return found != show_.members.end() && found->node == node && !found->removed ? &*found : nullptr;
}

/// The boards know nodes by uid, and the desk by position.
std::vector<Notice> Controller::placed(std::vector<Notice> notices) const {
  std::erase_if(notices, [&](const Notice& notice) { return !nodes_.contains(notice.node); });
  for (Notice& notice : notices) notice.node = nodes_.at(notice.node);
  std::ranges::sort(notices, {}, &Notice::node);
  return notices;
}

std::vector<Notice> Controller::notices(std::optional<NodeId> only) const {
  if (!only) return placed(noticeboard_.list(std::nullopt, now_()));
  const Member* member = member_at(*only);
  return member ? placed(noticeboard_.list(member->uid, now_())) : std::vector<Notice>{};
}

KeyProgress Controller::keys() const {
  KeyProgress progress = key_server_.progress();
  std::erase_if(progress.waiting_for, [&](Uid uid) { return !nodes_.contains(uid); });
  for (NodeId& node : progress.waiting_for) node = nodes_.at(node);
  std::ranges::sort(progress.waiting_for);
  return progress;
}

void Controller::glance(NodeId device) {
  const Member* member = member_at(device);
  if (member && member->role == Member::Role::device) key_server_.send(member->uid, Glance{});
}

bool Controller::order(NodeId node, Order order) {
  for (const Notice& notice : notices(node)) {
    if (notice.bulletin.last_order == order.id) return true;
    order.life = notice.bulletin.life;
    order.sequence = notice.bulletin.sequence;
    key_server_.send(member_at(node)->uid, order);
  }
  return false;
}

void Controller::keep_memo(const std::string& name, std::optional<std::string> text) {
  if (term_) term_->keep_memo(name, std::move(text), now_());
}

bool Controller::has_saved_memo(const std::string& name) const { return term_ && term_->memos().is_saved(name); }

std::map<std::string, std::string> Controller::memos() const { return term_ ? term_->memos().all() : Memos().all(); }

Leadership Controller::leadership() const { return term_ ? term_->leadership() : Leadership{.trouble = trouble_}; }

std::optional<ShowTime> Controller::show_time() const { return term_ ? term_->show_time(now_()) : std::nullopt; }

void Controller::subscribe(std::function<void(const Event&)> listener) { listeners_.push_back(std::move(listener)); }

}  // namespace corvane::control
