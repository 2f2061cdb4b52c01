#include "control/leader/controller.hpp"

#include <algorithm>

#include "base/pattern.hpp"
#include "control/leader/listings.hpp"
#include "control/leader/term.hpp"
#include "control/show/file_places.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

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
  if (term()) term()->receivers().timer().note_long_work();
  term() ? bypass_.run(show_.plant(), term()->receivers().mirrors(), term()->outcomes(), work) : work();
}

template <class Work>
auto Controller::as_long_work(const Work& work) const {
  std::optional<decltype(work())> result;
  run_long_work([&] { result.emplace(work()); });
  return std::move(result).value();
}

ControllerSettings Controller::with_long_compiles(ControllerSettings settings) const {
  settings.compiler.compile = [this, compile = settings.compiler.compile](Bytes document) {
    return as_long_work([&] { return compile(document); });
  };
  return settings;
}

Controller::Controller(ControllerSettings settings, std::uint64_t entropy, Outlet& outlet,
                       std::function<LocalTime()> now)
    : outlet_(outlet),
      now_(std::move(now)),
      life_(Random(~entropy).next() | 1),
      is_first_(settings.is_first),
      sends_beacons_(settings.sends_beacons),
      log_capacity_(settings.log_capacity),
      transport_(settings.uid, outlet),
      key_server_(outlet.keys(), transport_, now_(), settings.machine_switches),
      show_(with_long_compiles(std::move(settings)), transport_, key_server_, directory_),
      role_(parts(), events_, entropy, std::bind_front(&Controller::run_long_work, this), log_capacity_) {
  transport_.pace_long_messages();
  transport_.pass_over([this](Uid from, std::uint64_t digest) {
    return term() && (term()->receivers().has_status(from, digest) || term()->show().boxes().has_report(from, digest));
  });
  key_server_.run(now_());
}

void Controller::on_opened(const Contents& contents, std::uint64_t cluster) {
  role_.on_opened(contents, {cluster, is_first_, show_.colleagues().empty() && !sends_beacons_});
}

void Controller::on_followed(const Contents& contents) {
  if (!role_.has_store()) show_.follow_store(contents);
}

LocalTime Controller::run() {
  key_server_.run(now_());
  const LocalTime next = role_.run(router_.lag());
  if (key_server_.take_retirement()) events_.emplace_back(KeysRetired{});
  if (const Leadership present = leadership(); present != announced_) events_.push_back(announced_ = present);
  for (Event& event : std::exchange(events_, {})) {
    if (auto* reply = std::get_if<Reply>(&event)) reply->ticket = ticket();
    for (const auto& listener : listeners_) listener(event);
  }
  return std::min({next, beacons_.run(), leaderless_mutes_.run(now_()), transport_.run(now_())});
}

Reply Controller::submit(const Request& request) {
  if (!term()) return {request.id, Outcome::unavailable, {}, role_.why_unavailable()};
  return bypass_.submit(request, [&](bool was_sent) {
    const auto work = [&] { return term()->submit(request, was_sent, now_()); };
    return is_large(request) ? as_long_work(work) : work();
  });
}

std::size_t Controller::mute_ahead(const Request& request, std::optional<ShowVersion> up_to) {
  if (term()) return bypass_.send(request, up_to);
  // The nodes answer only the namesake that leads, so nothing from here could reach them.
  if (leadership().standby == Leadership::Standby::another_store_leads && beacons_.leaves_nodes_to_namesake()) return 0;
  return leaderless_mutes_.submit(request, up_to, now_());
}

bool Controller::has_deadline() const { return term() && term()->has_deadline(now_()); }

bool Controller::has_muted_ahead(const Request& request) const {
  if (!term()) return false;
  const RequestKey key = key_of(request.id);
  const std::uint64_t digest = digest_of_request(request);
  const std::optional<Reply> logged = term()->outcomes().reply(key, digest, now_());
  if (logged && logged->outcome != Outcome::unavailable) return logged->outcome != Outcome::refused;
  return bypass_.has_sent(key, digest) || term()->held_mutes().has_acted(key, digest);
}

std::optional<Request> Controller::take_held_mutes() {
  return term() ? term()->held_mutes().take_request() : std::nullopt;
}

std::optional<Reply> Controller::reply(std::string_view id) const {
  return term() ? term()->reply(id, now_()) : std::nullopt;
}

bool Controller::has_stored(std::string_view id) const { return term() && term()->log().has_stored(key_of(id)); }

Ticket Controller::ticket() const { return term() ? term()->ticket() : 0; }

Result<std::vector<Loss>> Controller::losses(const ApplyShow& apply) const {
  if (!term()) return fail("this controller does not lead");
  return as_long_work([&] { return std::as_const(term()->show()).applies().losses(apply, now_()); });
}

Result<std::vector<Loss>> Controller::check(const ApplyShow& apply) const {
  if (!term()) return fail("this controller does not lead");
  return as_long_work([&] { return std::as_const(term()->show()).applies().check(apply, now_()); });
}

bool Controller::may_have_old_show() const {
  if (!term() || !term()->show().why_no_requests(now_()).empty()) return true;
  // A live device is not ahead of the store.
  const auto is_heard = [](const auto& each) { return each.second.is_live() || each.second.device().removed; };
  const ShowLeader& show = term()->show();
  return (show.may_be_old(now_()) || show.boxes().has_just_opened(now_())) &&
         !std::ranges::all_of(term()->receivers().mirrors(), is_heard);
}

std::vector<std::string> Controller::unheard_keepers() const {
  return term() ? term()->unheard_keepers() : std::vector<std::string>{};
}

ControllerApi::Backing Controller::show_backing() const {
  if (!term()) return Backing::unheard;
  return std::min(term()->show().backing(now_()),
                  term()->receivers().freshness().is_cut_off() ? Backing::partial : Backing::confirmed);
}

std::vector<Stranger> Controller::strangers() const {
  return term() ? term()->show().boxes().strangers(now_()) : std::vector<Stranger>{};
}

std::vector<Progress> Controller::pending_removals() const {
  return term() ? std::as_const(term()->show()).applies().pending_removals(now_()) : std::vector<Progress>{};
}

std::vector<Fork> Controller::forks() const { return term() ? term()->show().forks(now_()) : std::vector<Fork>{}; }

std::vector<Trouble> Controller::troubles() const {
  std::vector<Trouble> troubles = troubles_.list(show_.nodes(), now_());
  if (term()) std::ranges::copy(term()->show().troubles(now_()), std::back_inserter(troubles));
  if (term() && role_.rivals()->has_rival(now_())) {
    troubles.push_back({Trouble::Kind::second_store, {}, 1});
  } else if (term() && term()->show().has_unheard_rival(now_())) {
    troubles.push_back({Trouble::Kind::second_store, {}, 1, "The two cannot hear each other, so both are leading"});
  }
  return troubles;
}

std::vector<ListedDevice> Controller::devices() const {
  if (!term()) return {};
  return as_long_work([&] { return list_devices(term()->receivers(), unheard_keepers(), outlet_, now_()); });
}

SceneSnapshot Controller::scene_snapshot() const {
  return term() ? as_long_work([&] { return snapshot_scenes(term()->receivers()); }) : SceneSnapshot{};
}

std::vector<ArmedChange> Controller::armed() const {
  return term() ? list_armed(term()->receivers(), term()->log(), now_()) : std::vector<ArmedChange>{};
}

std::vector<LogEntry> Controller::log(std::uint64_t after, std::size_t most) const {
  if (!term()) return {};
  std::vector<LogEntry> lines = term()->log().list(after, most);
  for (LogEntry& line : lines) {
    // The log has only what an apply waited for at first.
    if (line.outcome != Outcome::pending || line.reason.empty()) continue;
    if (const std::optional<Reply> reply = term()->reply(line.id, now_())) line.reason = reply->reason;
  }
  return lines;
}

std::vector<Notice> Controller::notices(std::optional<NodeId> only) const {
  if (!only) return statuses_.nodes(std::nullopt, read_until());
  const Member* member = show_.member_at(*only);
  if (member && member->uid == show_.own_uid()) return {beacons_.own_notice(*only)};
  return member ? statuses_.nodes(member->uid, now_()) : std::vector<Notice>{};
}

KeyProgress Controller::keys() const {
  KeyProgress progress = key_server_.progress();
  std::erase_if(progress.waiting_for, [&](Uid uid) { return !show_.nodes().contains(uid); });
  for (NodeId& node : progress.waiting_for) node = show_.nodes().at(node);
  std::ranges::sort(progress.waiting_for);
  return progress;
}

void Controller::glance(NodeId device) {
  const Member* member = show_.member_at(device);
  if (member && member->role == Member::Role::device) key_server_.send(member->uid, Glance{});
}

bool Controller::order(NodeId node, Order order) {
  for (const Notice& notice : notices(node)) {
    if (notice.report.last_order == order.id) return true;
    order.life = notice.report.life;
    order.sequence = notice.report.sequence;
    key_server_.send(show_.member_at(node)->uid, order);
  }
  return false;
}

void Controller::keep_memo(const std::string& name, std::optional<std::string> text) {
  if (term()) term()->memos().keep(name, std::move(text));
}

bool Controller::has_saved_memo(const std::string& name) const { return term() && term()->memos().is_saved(name); }

std::map<std::string, std::string> Controller::memos() const { return term() ? term()->memos().all() : Memos().all(); }

std::optional<ShowTime> Controller::show_time() const {
  return term() ? term()->receivers().time().show_time(now_()) : std::nullopt;
}

std::optional<media::FilePlace> Controller::file_place(media::SampleTime command) const {
  const Box* best = term() ? best_placed(term()->show().boxes(), command, now_()) : nullptr;
  if (!best) return std::nullopt;
  return place_by(best->report.files(), term()->receivers().time().show_time(best->heard));
}

void Controller::subscribe(std::function<void(const Event&)> listener) { listeners_.push_back(std::move(listener)); }

}  // namespace corvane::control
