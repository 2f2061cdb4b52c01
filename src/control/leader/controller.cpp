#include "control/leader/controller.hpp"

#include <algorithm>

#include "base/pattern.hpp"
#include "control/leader/listings.hpp"
#include "control/leader/term.hpp"
#include "control/show/file_places.hpp"
#include "control/stored.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

/// A plant's boxes start with its controller or soon after, and none can report before it has heard a beacon.
constexpr Duration kPlantStarting = 3s;
constexpr Duration kBeaconsAtStart = 100ms;

constexpr char kRecordKey[] = "store";
constexpr char kStandsBy[] = "another controller leads this plant from another store; stop one of the two";
constexpr char kAwaitsCommand[] =
    "no controller is known to lead, and this one takes over only on command: run `corvane lead` at it";

/// Whether to read and check it takes a time that depends on the plant. Mutes and unmutes wait for no other thread.
bool is_large(const Request& request) {
  constexpr std::size_t kFewEdits = 16;
  const auto* patch = std::get_if<Patch>(&request.action);
  const auto is_for_many = [](const auto& edit) { return is_pattern(edit.receiver); };
  return !patch ||
         (!is_of_mutes(request) &&
          (patch->restores || patch->edits.size() + patch->settings.size() > kFewEdits ||
           std::ranges::any_of(patch->edits, is_for_many) || std::ranges::any_of(patch->settings, is_for_many)));
}

}  // namespace

void Controller::run_long_work(const std::function<void()>& work) const {
  term_ ? bypass_.run(show_.plant, term_->receivers().mirrors(), term_->outcomes(), work) : work();
}

template <class Work>
auto Controller::as_long_work(const Work& work) const {
  std::optional<decltype(work())> result;
  run_long_work([&] { result.emplace(work()); });
  return std::move(result).value();
}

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
      key_server_(outlet.keys(), transport_, now_(), settings.machine_switches),
      sends_beacons_(settings.sends_beacons),
      has_foreign_switches_(settings.has_foreign_switches),
      is_first_(settings.is_first),
      greeting_{.life = Random(~entropy).next() | 1},
      greet_at_(now_()),
      challenges_(greeting_.life) {
  if (outlet.keys().ring().is_secret()) greeting_.echo = 0;
  compiler_.compile = [this, compile = compiler_.compile](Bytes document) {
    return as_long_work([&] { return compile(document); });
  };
  transport_.pace_long_messages();
  transport_.pass_over(
      [this](Uid from, std::uint64_t digest) { return term_ && term_->receivers().has_status(from, digest); });
  index_show();
  key_server_.set_members(show_, uid_, has_foreign_switches_);
  key_server_.run(now_());
}

Controller::~Controller() = default;

void Controller::index_show() {
  transport_.set_show(show_.uid);
  for (const Plant::Device& device : show_.plant.devices)
    transport_.set_link_rate(device.uid, show_.plant.slowest_link_to(device), show_.plant.byte_time_to(device));

  nodes_.clear();
  boxes_.clear();
  colleagues_.clear();
  for (const Member& member : show_.members) {
    if (member.removed) continue;
    nodes_[member.uid] = member.node;
    for (const std::string& name : member.boxes) boxes_.try_emplace(holder_of(name), member.uid);
    if (member.role == Member::Role::controller && member.uid != uid_) colleagues_.push_back(member.uid);
  }

  std::vector<wire::Endpoint> groups;
  for (const Plant::Stream& own : show_.plant.streams) {
    for (const Leg leg : kLegs) groups.push_back(own.source.stream.flows[leg].group);
  }
  directory_.set_own_groups(std::move(groups));
}

void Controller::follow_term() {
  if (term_->show().stored() == stored_) return;
  stored_ = term_->show().stored();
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
bool Controller::hear(Leg leg, ControlTransport::Signer signer, proto::ShowReport&& report, LocalTime arrived) {
  // The network may have been down when this controller started, so the rest of the plant is asked to report too.
  if (sends_beacons_ && term_->show().boxes().all().empty()) greet_at_ = now_();
  // If spares are all that a leader hears, it must lead for long enough to give them their places.
  note_node(arrived);
  return term_->show().hear(leg, signer, std::move(report), arrived);
}

void Controller::note_node(LocalTime arrived) {
  heard_ = std::max(heard_, arrived);
  if (rivals_) rivals_->note_node(now_());
}

void Controller::hear(Uid controller, const Beacon& beacon) {
  std::optional<proto::Claim> claim;
  for (const KeyGeneration& generation : outlet_.keys().ring().generations) {
    if (const auto fields = decrypt(beacon.claim, derive_key(generation.secret, "claim")))
      claim = decode<proto::Claim>(*fields);
  }
  if (controller == uid_ && beacon.life != greeting_.life && !beacon.claim.empty() && !(claim && claim->waits()))
    namesake_heard_ = now_();
  if (claim && rivals_) rivals_->hear(*claim, now_());
}

void Controller::hear(Leg leg, Uid node, StatusReport&& bulletin, LocalTime arrived) {
  has_proved_source_ = challenges_.accept(node, leg, bulletin);
  StatusCache& board = std::ranges::count(colleagues_, node) > 0 ? staff_board_ : noticeboard_;
  if (term_) term_->show().hear(node, bulletin, arrived);
  board.pin(node, leg, std::move(bulletin), arrived);
}

void Controller::answer(const Order& challenge) {
  if (challenge.life != greeting_.life || challenge.sequence != greeting_.sequence) return;
  if (std::exchange(greeting_.echo, challenge.id) != challenge.id) greet_at_ = now_();
}

bool Controller::on_datagram(Leg leg, Bytes datagram, LocalTime arrived, wire::Ipv4 source) {
  has_proved_source_ = false;
  lag_.note(arrived, now_());
  ControlTransport::Delivery delivery = transport_.receive(datagram);
  if (delivery.dropped) note_drop(delivery, arrived);
  if (!delivery.authentic) return false;
  if (const auto* beacon = delivery.message ? std::get_if<Beacon>(&*delivery.message) : nullptr) {
    hear(delivery.from, *beacon);
    return std::ranges::count(colleagues_, delivery.from) > 0 && !beacon->is_replayed(leg, source.bits);
  }
  // Another controller's Release is for the devices, and proves nothing about its sender's address.
  if (delivery.is_for_everyone) return false;
  // A box reports on its settings under its own name, since it may have no place in the show.
  if (delivery.from == delivery.signer.holder && !nodes_.contains(delivery.from)) {
    auto* report = delivery.message ? std::get_if<proto::ShowReport>(&*delivery.message) : nullptr;
    if (!report || !term_ || holder_of(report->box()) != delivery.from) return true;
    return hear(leg, delivery.signer, std::move(*report), arrived);
  }
  std::optional<Order> challenge;
  const auto* doubted = delivery.message ? std::get_if<StatusReport>(&*delivery.message) : nullptr;
  const bool is_stale = doubted && !challenges_.is_fresh(delivery.from, *doubted);
  if (is_stale) challenge = challenges_.challenge(delivery.from, *doubted);
  if (key_server_.hear(leg, delivery, is_stale, arrived) != KeyServer::Standing::member) return false;
  const bool is_machine_switch = key_server_.is_machine_switch(delivery.from);
  if (!is_machine_switch) first_heard_ = std::min(first_heard_, arrived);
  if (challenge) key_server_.send(delivery.from, *challenge);
  if (is_stale) return true;
  if (is_machine_switch) {
    has_proved_source_ = doubted != nullptr && challenges_.accept(delivery.from, leg, *doubted);
    return true;
  }
  // A new leader must learn the show from the boxes, which would else report only within a second.
  // Each leg's copy brings a question, since a box may take either for the twin of an earlier one.
  if (term_ && (delivery.message || delivery.is_known) && !term_->show().boxes().find(delivery.signer.holder)) {
    const Member* member = nodes_.contains(delivery.from) ? member_at(nodes_.at(delivery.from)) : nullptr;
    if (member && member->has_settings() && (member->is_keeper || !term_->show().is_founded()))
      transport_.send(delivery.signer.holder, proto::ShowDirective{}, delivery.signer, leg);
  }
  if (auto* bulletin = delivery.message ? std::get_if<StatusReport>(&*delivery.message) : nullptr) {
    hear(leg, delivery.from, std::move(*bulletin), arrived);
    return true;
  }
  const auto* order = delivery.message ? std::get_if<Order>(&*delivery.message) : nullptr;
  if (order && std::ranges::count(colleagues_, delivery.from) > 0) {
    answer(*order);
    return true;
  }
  if (!term_) {
    if (const auto* status = delivery.message ? std::get_if<Status>(&*delivery.message) : nullptr)
      leaderless_mutes_.hear(delivery.from, *status, *stored_, now_());
    return true;
  }
  if (!term_->receivers().mirrors().contains(delivery.from)) return false;
  note_node(arrived);
  if (sends_beacons_) term_->receivers().timer().expect_addresses_by(first_heard_ + 2 * kStatusReportInterval);
  if (delivery.lacks_pieces) term_->receivers().note_missing_pieces(delivery.from);
  if (delivery.is_known) term_->receivers().hear_status_again(leg, delivery.from, arrived);
  if (!delivery.message) return true;

  if (const auto* status = std::get_if<Status>(&*delivery.message)) {
    troubles_.note_total(Trouble::Kind::directive_not_understood, delivery.from, status->not_understood, arrived);
    troubles_.note_total(Trouble::Kind::forged, delivery.from, status->differing_copies, arrived);
    note_second_sender(delivery.from, *status, arrived);
  }
  if (std::holds_alternative<proto::TableReport>(*delivery.message)) term_->show().note_table(delivery.from);
  term_->receivers().hear(leg, delivery.from, std::move(*delivery.message), delivery.digest, arrived, now_());
  return true;
}

/// A sender's own second leg, or its spare, is refused for a moment too.
void Controller::note_second_sender(Uid node, const Status& status, LocalTime arrived) {
  constexpr Duration kRivalAfter = 2500ms;
  const auto rivalled = std::ranges::find_if(status.playing, [&](const Playing& it) {
    return it.wrong_stream && (it.arriving.red || it.arriving.blue) && show_.plant.knows(it.feed.selected());
  });
  if (rivalled == status.playing.end()) {
    second_sender_since_.erase(node);
  } else if (arrived - second_sender_since_.try_emplace(node, arrived).first->second >= kRivalAfter) {
    troubles_.count(Trouble::Kind::rival, node, arrived,
                    "The stream is " + show_.plant.stream(rivalled->feed.selected()).source.name);
  }
}

void Controller::on_opened(const Contents& contents, std::uint64_t cluster) {
  has_store_ = true;
  store_ = contents;
  for (const auto& [key, value] : contents) {
    if (const Result<> readable = check_format(value); !readable) return on_failed(readable.error().message);
  }
  if (const Result<> begun = begin_term(); !begun) return on_failed(begun.error().message);
  record_ = from_stored<proto::StoreRecord>(store_[kRecordKey]).value_or(proto::StoreRecord{});
  has_unsaved_record_ = record_.id() == 0;
  if (record_.id() == 0) record_.set_id(random_.next() | 1);
  const bool is_trusted = record_.lead() == proto::StoreRecord::UNDECIDED
                              ? cluster != 0 || is_first_
                              : record_.lead() == proto::StoreRecord::BY_ITSELF;
  rivals_.emplace(random_.next() | 1, record_.id() ^ cluster, colleagues_.empty() && !sends_beacons_, !is_trusted);
  if (!is_trusted) term_.reset();
}

void Controller::remember(proto::StoreRecord::Lead lead) {
  has_unsaved_record_ |= record_.lead() != lead;
  record_.set_lead(lead);
}

/// The store outranks the file, which counts only when it is applied.
Result<> Controller::begin_term() {
  Result<CompiledShow> stored = ShowLeader::open(store_, compiler_, file_, file_name_);
  if (!stored) return tl::unexpected(stored.error());
  leaderless_mutes_.clear();
  show_ = std::move(*stored);
  const ShowLeader::Context context{show_,      compiler_,   file_,   uid_,     has_foreign_switches_,
                                    transport_, key_server_, outlet_, troubles_};
  auto term = std::make_unique<Term>(context, events_, store_, Random(random_.next()), now_(),
                                     std::bind_front(&Controller::run_long_work, this));
  if (Result<> loaded = term->load(store_, now_()); !loaded) return loaded;
  term_ = std::move(term);
  trouble_.clear();
  if (term_->show().is_founded()) events_.emplace_back(ShowChanged{term_->show().id().version});
  follow_term();
  heard_ = now_();  // a large store takes a while to load, and nothing is heard meanwhile
  return {};
}

void Controller::on_committed() {
  rivals_->end_commit();
  term_->on_committed(now_());
  follow_term();
}

void Controller::on_failed(std::string why) {
  has_unsaved_record_ = true;
  if (term_) return term_->on_failed(std::move(why), now_());
  trouble_ = std::move(why);
  rivals_.reset();
}

void Controller::on_fenced() {
  term_.reset();
  rivals_.reset();
  store_.clear();
  has_store_ = false;
  trouble_.clear();
}

LocalTime Controller::take_turn() {
  if (term_) rivals_->note_promise(term_->show().promise());
  LocalTime next = rivals_->run(now_());
  const bool stands_by = rivals_->needs_command();
  remember(stands_by ? proto::StoreRecord::ON_COMMAND : proto::StoreRecord::BY_ITSELF);
  if (stands_by && term_ && term_->is_settled() && !has_unsaved_record_) {
    term_.reset();
  } else if (!stands_by && !term_) {
    // It leads again as a new life, on what may be an old store.
    if (const Result<> begun = begin_term(); !begun) on_failed(begun.error().message);
  }
  if (!term_) return next;

  term_->receivers().set_lag(lag_.at(now_()));
  term_->show().set_lag(lag_.at(now_()));
  term_->receivers().note_rival(rivals_->has_rival(now_()) || rivals_->has_just_lost_rival(now_()));
  if (rivals_->has_just_lost_rival(now_())) term_->receivers().note_lost_rival(now_());
  next = std::min(next, term_->run(rivals_->state() == Rivals::State::working, !rivals_->is_alone(), now_()));
  follow_term();
  if (std::optional<Transaction> transaction =
          term_->begin_commit(has_unsaved_record_ || rivals_->wants_commit(), now_())) {
    if (std::exchange(has_unsaved_record_, false)) (*transaction)[kRecordKey] = to_stored(record_);
    rivals_->begin_commit();
    corvane::apply(*transaction, store_);
    outlet_.commit(std::move(*transaction));
  }
  return next;
}

LocalTime Controller::run() {
  key_server_.run(now_());
  const LocalTime next = rivals_ ? take_turn() : LocalTime::never();
  if (key_server_.take_retirement()) events_.emplace_back(KeysRetired{});
  if (const Leadership present = leadership(); present != announced_) events_.push_back(announced_ = present);
  for (Event& event : std::exchange(events_, {})) {
    if (auto* reply = std::get_if<Reply>(&event)) reply->ticket = ticket();
    for (const auto& listener : listeners_) listener(event);
  }
  return std::min({next, greet(), leaderless_mutes_.run(now_()), transport_.run(now_())});
}

/// A node keeps one address for each controller of the show, for as long as beacons come from there. So of two machines
/// that run as one controller, the one that stands by must send the nodes none.
bool Controller::leaves_nodes_to_namesake() const {
  const bool stands_by = !rivals_ || rivals_->needs_command();
  return stands_by && namesake_heard_ && now_() - *namesake_heard_ < 3 * kStatusReportInterval;
}

/// A standby has nothing else to send, and its link lights stay on if it hangs.
LocalTime Controller::greet() {
  if (colleagues_.empty() && !sends_beacons_) return LocalTime::never();
  if (now_() < greet_at_ && !(rivals_ && rivals_->is_urgent())) return greet_at_;
  ++greeting_.sequence;
  const Keyring& ring = outlet_.keys().ring();
  greeting_.keys = {ring.oldest().number, ring.newest().number, ring.newest().number};
  Beacon beacon{greeting_.life, greeting_.sequence, addresses_.red.bits, addresses_.blue.bits};
  if (sends_beacons_ && !leaves_nodes_to_namesake()) key_server_.send(ControlTransport::kEveryone, beacon);
  // The oldest generation is the likeliest to be in another controller's key file.
  if (rivals_) beacon.claim = encrypt(encode(rivals_->claim(now_())), derive_key(ring.oldest().secret, "claim"));
  if (sends_beacons_ && rivals_) key_server_.send(ControlTransport::kAllControllers, beacon);
  for (const Uid colleague : colleagues_) {
    key_server_.send(colleague, greeting_);
    if (rivals_ && !sends_beacons_) key_server_.send(colleague, beacon);
  }
  const BoxDirectory* boxes = sends_beacons_ && term_ ? &term_->show().boxes() : nullptr;
  const bool calls_boxes = boxes && boxes->open_for(now_()) < kPlantStarting && !boxes->has_heard_all();
  return greet_at_ = now_() + (calls_boxes ? kBeaconsAtStart : kStatusReportInterval);
}

Reply Controller::submit(const Request& request) {
  const auto submit_to_term = [&] { return term_->submit(request, now_()); };
  if (term_) return is_large(request) ? as_long_work(submit_to_term) : submit_to_term();
  if (rivals_) return {request.id, Outcome::unavailable, {}, leadership().trouble};
  return {request.id,
          Outcome::unavailable,
          {},
          trouble_.empty() ? "this controller does not lead" : "the controller cannot open its store: " + trouble_};
}

bool Controller::lead() {
  if (rivals_) rivals_->lead();
  return term_ && rivals_->state() == Rivals::State::working;
}

std::size_t Controller::mute_without_leader(const Request& request, std::optional<ShowVersion> up_to) {
  // The nodes answer only the namesake that leads, so nothing from here could reach them.
  if (term_ || (leadership().standby == Leadership::Standby::another_store_leads && leaves_nodes_to_namesake()))
    return 0;
  return leaderless_mutes_.submit(request, up_to, now_());
}

std::optional<Reply> Controller::reply(std::string_view id) const {
  return term_ ? term_->reply(id, now_()) : std::nullopt;
}

bool Controller::has_stored(std::string_view id) const { return term_ && term_->log().has_stored(key_of(id)); }

Ticket Controller::ticket() const { return term_ ? term_->ticket() : 0; }

Result<std::vector<Loss>> Controller::losses(const ApplyShow& apply) const {
  if (!term_) return fail("this controller does not lead");
  return as_long_work([&] { return std::as_const(term_->show()).applies().losses(apply, now_()); });
}

bool Controller::may_have_old_show() const {
  if (!term_ || !term_->show().why_no_requests(now_()).empty()) return true;
  // A live device is not ahead of the store.
  const auto is_heard = [](const auto& each) { return each.second.is_live() || each.second.device().removed; };
  const ShowLeader& show = term_->show();
  return (show.may_be_old(now_()) || show.boxes().has_just_opened(now_())) &&
         !std::ranges::all_of(term_->receivers().mirrors(), is_heard);
}

std::vector<std::string> Controller::unheard_keepers() const {
  return term_ ? term_->unheard_keepers() : std::vector<std::string>{};
}

ControllerApi::Backing Controller::show_backing() const {
  if (!term_) return Backing::unheard;
  return std::min(term_->show().backing(now_()),
                  term_->receivers().is_cut_off() ? Backing::partial : Backing::confirmed);
}

std::vector<Stranger> Controller::strangers() const {
  return term_ ? term_->show().boxes().strangers(now_()) : std::vector<Stranger>{};
}

std::vector<Progress> Controller::pending_removals() const {
  return term_ ? std::as_const(term_->show()).applies().pending_removals(now_()) : std::vector<Progress>{};
}

std::vector<Fork> Controller::forks() const { return term_ ? term_->show().forks(now_()) : std::vector<Fork>{}; }

std::vector<Trouble> Controller::troubles() const {
  std::vector<Trouble> troubles = troubles_.list(nodes_, now_());
  if (term_) std::ranges::copy(term_->show().troubles(now_()), std::back_inserter(troubles));
  if (term_ && rivals_->has_rival(now_())) {
    troubles.push_back({Trouble::Kind::second_store, {}, 1});
  } else if (term_ && term_->show().has_unheard_rival(now_())) {
    troubles.push_back({Trouble::Kind::second_store, {}, 1, "The two cannot hear each other, so both are leading"});
  }
  return troubles;
}

std::vector<ListedDevice> Controller::devices() const {
  if (!term_) return {};
  return as_long_work([&] { return list_devices(term_->receivers(), unheard_keepers(), outlet_, now_()); });
}

SceneSnapshot Controller::scene_snapshot() const {
  return term_ ? as_long_work([&] { return snapshot_scenes(term_->receivers()); }) : SceneSnapshot{};
}

std::vector<ArmedChange> Controller::armed() const {
  return term_ ? list_armed(term_->receivers(), term_->log(), now_()) : std::vector<ArmedChange>{};
}

std::vector<LogEntry> Controller::log(std::uint64_t after, std::size_t most) const {
  if (!term_) return {};
  std::vector<LogEntry> lines = term_->log().list(after, most);
  for (LogEntry& line : lines) {
    // The log has only what an apply waited for at first.
    if (line.outcome != Outcome::pending || line.reason.empty()) continue;
    if (const std::optional<Reply> reply = term_->reply(line.id, now_())) line.reason = reply->reason;
  }
  return lines;
}

const Member* Controller::member_at(NodeId node) const {
  const auto found = std::ranges::lower_bound(show_.members, node, {}, &Member::node);
  return found != show_.members.end() && found->node == node && !found->removed ? &*found : nullptr;
}

/// The boards know nodes by uid, and the desk by position.
std::vector<Notice> Controller::placed(std::vector<Notice> notices) const {
  std::erase_if(notices, [&](const Notice& notice) { return !nodes_.contains(notice.node); });
  for (Notice& notice : notices) {
    for (const Leg leg : kLegs) notice.addresses[leg] = outlet_.address_of(notice.node, leg);
    notice.node = nodes_.at(notice.node);
  }
  std::ranges::sort(notices, {}, &Notice::node);
  return notices;
}

std::vector<Notice> Controller::notices(std::optional<NodeId> only) const {
  if (!only) return placed(noticeboard_.list(std::nullopt, now_()));
  const Member* member = member_at(*only);
  if (member && member->uid == uid_) return {{*only, {0s, 0s}, greeting_, addresses_}};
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
  if (term_) term_->memos().keep(name, std::move(text));
}

bool Controller::has_saved_memo(const std::string& name) const { return term_ && term_->memos().is_saved(name); }

std::map<std::string, std::string> Controller::memos() const { return term_ ? term_->memos().all() : Memos().all(); }

Leadership Controller::leadership() const {
  if (term_) return term_->leadership();
  if (!rivals_ || !rivals_->needs_command()) return {.trouble = trouble_};
  if (rivals_->state() == Rivals::State::waiting)
    return {.trouble = kAwaitsCommand, .standby = Leadership::Standby::awaits_command};
  return {.trouble = kStandsBy, .standby = Leadership::Standby::another_store_leads};
}

std::optional<ShowTime> Controller::show_time() const {
  return term_ ? term_->receivers().time().show_time(now_()) : std::nullopt;
}

std::optional<media::FilePlace> Controller::file_place(media::SampleTime command) const {
  const Box* best = term_ ? best_placed(term_->show().boxes(), command, now_()) : nullptr;
  if (!best) return std::nullopt;
  return place_by(best->report.files(), term_->receivers().time().show_time(best->heard));
}

void Controller::subscribe(std::function<void(const Event&)> listener) { listeners_.push_back(std::move(listener)); }

}  // namespace corvane::control
