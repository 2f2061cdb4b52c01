#include "control/table/route_client.hpp"

#include <algorithm>

#include "base/overloaded.hpp"
#include "control/table/step.hpp"

namespace corvane::control {

RouteClient::RouteClient(const RouteClientSettings& settings, std::uint64_t entropy, Outlet& outlet, Playout& playout,
                         TableObserver* observer)
    : random_(entropy),
      transport_(settings.node, outlet, settings.show.uid),
      attachment_(table_, random_.next()),
      switcher_(playout),
      wait_(playout),
      driver_(playout),
      prover_(switcher_, driver_),
      health_(settings.node, settings.outputs, random_.uniform(), transport_, switcher_),
      inbox_(attachment_),
      changes_(table_, attachment_, driver_, observer),
      saver_(settings.node, table_, attachment_, changes_, health_, outlet),
      start_up_(table_, inbox_, health_),
      player_(parts(), playout),
      runner_(parts(), player_, wait_) {
  status().patches_by_output = true;
  transport_.pace_long_messages();
  transport_.set_life(status().device = random_.next() | 1);
  reconfigure(settings);
}

std::optional<Table> RouteClient::stored_table(const Contents& disk, const std::string& prefix) {
  Table table;
  if (!table.load(disk, prefix + kTablePrefix) || is_blank(table)) return std::nullopt;
  return table;
}

void RouteClient::reconfigure(const RouteClientSettings& settings) {
  health_.controllers = settings.controllers;
  name_ = settings.name;
  player_.configure(settings.outputs, settings.file_routes);
  status().show = settings.show;
  status().saved_show = settings.saved_show;
  health_.hurry();
  stirred_ = true;
}

// ---- Messages

bool RouteClient::on_datagram(Leg leg, Bytes datagram) {
  ControlTransport::Delivery delivery = transport_.receive_once(leg, datagram);
  const Uid from = delivery.from;
  if (!delivery.authentic || std::ranges::count(health_.controllers, from) == 0) return false;
  if (delivery.dropped == Drop::not_understood) ++status().not_understood;
  // To answer before it has read its disk would be to deny holding what may be the only current copy.
  if (!delivery.message || !has_read_disk()) return true;
  stirred_ = true;
  std::visit(Overloaded{
                 [&](Glance&) { glanced_ = true; },
                 [&](Order& order) { order_ = order; },
                 [&](Poll& poll) { health_.hear(from, poll); },
                 [&](proto::Invite& invite) { hear(from, invite); },
                 [&](proto::Grant& grant) { hear(from, grant); },
                 [&](proto::Ops& ops) { hear(std::move(ops)); },
                 [&](proto::EarlyMutes& early) { driver_.unsaved_mutes().hear(std::move(early), status()); },
                 [&](proto::Release& release) { inbox_.hear(release); },
                 [](auto&) {},
             },
             *delivery.message);
  return true;
}

void RouteClient::hear(Uid controller, const proto::Invite& invite) {
  const std::optional<proto::Hello> hello = attachment_.answer(invite);
  if (!hello) return;
  transport_.send(controller, *hello);
  driver_.unsaved_mutes().note_invitation();
}

void RouteClient::hear(Uid controller, const proto::Grant& grant) {
  if (!grant.has_stamp() && attachment_.take_offer(grant)) note_new_table(TableCause::restored);
  const Attachment::Verdict verdict = attachment_.consider(grant);
  if (verdict == Attachment::Verdict::ignored) return;
  if (verdict == Attachment::Verdict::took_mirror) note_new_table(TableCause::restored);
  attachment_.attach(grant);
  driver_.unsaved_mutes().note_grant(status());
  changes_.tell({.cause = TableCause::other, .key = controller});
  // Not before the two copies have been compared, where these would count as changes. The first report has them.
  inherited_.add_to(table_);
  changes_.note();
  if (player_.lacks_table()) start_up_.wait_again();  // the mailbox follows
  inbox_.begin_session(grant.leader());
  health_.leader = controller;
  status().session = attachment_.session();
  health_.hurry();
}

void RouteClient::hear(proto::Ops&& ops) {
  if (ops.session() == 0 || ops.session() != attachment_.session()) return;
  attachment_.note_mirrored(ops.mirrored());
  if (ops.heard_on_both() > inbox_.heard_on_both() && prover_.wants_report()) player_.prove_soon();
  if (!inbox_.hear(std::move(ops))) ++status().not_understood;
}

// ---- Changing the table

void RouteClient::note_new_table(TableCause cause) {
  changes_.note_new_table(cause);
  if (cause == TableCause::restored) driver_.unsaved_mutes().forget_loaded();
  prover_.reset();
  wait_.note_new_table();
  player_.follow_soon();
  if (player_.lacks_table()) start_up_.wait_again();  // a grant may follow
}

/// A cue that is now past fires late, and one that the outputs have been given stays so.
void RouteClient::renumber(Duration by) {
  if (by < 0ns && switcher_.last().cues_until != media::SampleTime{} && table_.has_rows(Table::Kind::kCue)) {
    runner_.fire_cues_until(switcher_.last().cues_until);
    player_.follow_soon();
  }
  switcher_.renumber(media::samples_in(by));
  health_.hurry();
  stirred_ = true;
}

void RouteClient::note_failovers(const std::vector<media::Route>& routes) {
  player_.follow_soon();
  stirred_ = true;
  if (is_blank(table_)) return;
  fail_over(table_, routes);
  changes_.note();
}

// ---- Turns

LocalTime RouteClient::run(LocalTime now, const std::optional<Timeline>& clock) {
  next_run_ = std::min(next_run_, health_.watch_gaps(now));
  if (!stirred_ && now < next_run_ && clock.has_value() == had_time_) return next_run_;
  stirred_ = false;
  had_time_ = clock.has_value();
  if (clock) wait_.note_time(now);
  if (!has_read_disk()) return next_run_ = LocalTime::never();

  const auto sample = clock ? std::optional(media::sample_at(clock->show_time(now))) : std::nullopt;
  attachment_.time_answers(now);
  if (clock) switcher_.catch_up(now, *clock);
  driver_.unsaved_mutes().begin_turn(table_, now, clock ? std::optional(clock->show_time(now)) : std::nullopt);
  next_run_ = runner_.run(now, sample);
  next_run_ = std::min(next_run_, follow_table(now, sample));
  next_run_ = std::min(next_run_, player_.drive_outputs(now));
  next_run_ = std::min(next_run_, switcher_.run(now, clock));
  wait_.run(switcher_, clock);
  // An operation may have waited for a proof.
  if (player_.note_switches(now, sample)) stirred_ |= !inbox_.ops().empty();
  next_run_ = std::min(next_run_, saver_.run(now));
  if (!changes_.are_held(now)) {
    if (switcher_.take_leave()) health_.hurry();
    if (switcher_.take_change()) health_.note_switch(now);
    if (inbox_.is_new() && has_unproved_change(table_)) health_.refresh(now);
  }
  next_run_ = std::min(next_run_, health_.run(now, clock));
  next_run_ = std::min(next_run_, report(now));
  if (stirred_) next_run_ = std::min(next_run_, now + 100us);
  return next_run_ = std::min(next_run_, transport_.run(now));
}

LocalTime RouteClient::follow_table(LocalTime now, std::optional<media::SampleTime> sample) {
  start_up_.review(now, sample.has_value(), player_.has_outputs());
  // The operations ahead of the version that would confirm the table may wait for a cue that is past.
  if (sample && !is_confirmed() && !inbox_.ops().empty() && !inbox_.is_held(inbox_.ops().front()))
    runner_.fire_cues_until(*sample);
  if (const std::optional<LocalTime> until = start_up_.wait(now, sample.has_value())) return *until;
  if (sample) runner_.fire_cues_until(*sample, now);
  player_.follow_table();
  return LocalTime::never();
}

LocalTime RouteClient::report(LocalTime now) {
  // A leader that has yet to found the show has no use for a report.
  if (status().show.version == 0) return LocalTime::never();
  inbox_.end_turn(now);
  const LocalTime due = attachment_.report_due(prover_.wants_report());
  // Once a second a short one goes ahead of audio even on a crowded trunk, so that no flood hides it.
  const bool is_regular = due != LocalTime::never() && health_.was_regular(now);
  if (now >= due || is_regular) {
    using enum ControlTransport::Place;
    transport_.send(health_.leader, attachment_.report(now),
                    attachment_.is_long() ? behind
                    : is_regular          ? ahead
                                          : health_.place());
  }
  return attachment_.report_due(prover_.wants_report());
}

// ---- The disk

void RouteClient::on_opened(const Contents& contents) {
  Table stored;
  if (const Result<bool> loaded = stored.load(contents, kTablePrefix); !loaded)
    return on_failed("its disk: " + loaded.error().message);
  // A disk that opens late may be behind what the leader has given meanwhile.
  const bool is_behind = compare(stored.stamp(), table_.stamp()) < 0 && stored.merge(table_.whole());
  table_ = std::move(stored);
  if (!is_behind) {
    attachment_.detach();
    inbox_.clear();
    status().session = 0;
    start_up_.unconfirm();
    note_new_table(TableCause::loaded);
  }
  inherited_.load(contents, kTablePrefix, name_);
  saver_.on_opened(contents);
  if (!is_behind) driver_.unsaved_mutes().load(saver_.kept_mutes());
  stirred_ = true;
}

void RouteClient::on_committed() {
  saver_.on_committed();
  stirred_ = true;
}

void RouteClient::on_failed(std::string why) {
  saver_.on_failed(std::move(why));
  stirred_ = true;
}

}  // namespace corvane::control
