#include "control/show/show_client.hpp"

#include <algorithm>

#include "control/show/feed_senders.hpp"
#include "control/show/file_places.hpp"
#include "control/stored.hpp"

namespace corvane::control {
namespace {

constexpr Duration kReportInterval = 1s;
/// Until a controller has answered. A blank box has no answer until the show's copies are saved, so it stops sooner.
constexpr Duration kReminderInterval = 200ms;
constexpr int kMostReminders = 5;
/// A leader answers each contested report, so on a network that copies datagrams the answers would multiply.
constexpr Duration kBetweenAnswers = 5ms;
constexpr Duration kSaveRetry = 500ms;

/// A whole plant hears one beacon at once, and must not answer all at once.
constexpr Duration kLongestReaction = 50ms;

template <class T>
std::optional<T> read(const Contents& contents, const std::string& key) {
  const auto found = contents.find(key);
  return found == contents.end() ? std::nullopt : from_stored<T>(found->second);
}

bool are_of_one_show(const NodeSettings& one, const NodeSettings& other) {
  return one.show.uid == other.show.uid || one.show_name == other.show_name;
}

}  // namespace

ShowClient::ShowClient(ShowClientSettings settings, std::uint64_t entropy, Outlet& outlet)
    : random_(Random(entropy).fork(holder_of(settings.box))),
      outlet_(outlet),
      transport_(holder_of(settings.box), outlet),
      message_(proto::ShowReport{}) {
  report().set_life(random_.next() | 1);
  report().set_box(settings.box);
  report().set_is_grandmaster(settings.is_grandmaster);
  transport_.set_life(report().life());
  if (!settings.from_file) return;
  report().set_file_show(settings.from_file->show.uid);
  hold(std::move(*settings.from_file));
}

void ShowClient::hold(NodeSettings settings) {
  report().set_node(settings.uid);
  *report().mutable_runs() = to_proto(settings.show);
  report().set_saved(false);
  settings_ = std::move(settings);
  news_ = true;
}

void ShowClient::set_controllers(std::vector<Uid> controllers) { controllers_ = std::move(controllers); }

void ShowClient::prompt(LocalTime now) {
  report_at_ = std::min(report_at_, now + from_seconds(random_.uniform() * seconds(kLongestReaction)));
  reminders_ = 0;
  stirred_ = true;
}

/// Without a controller nothing could ever replace the disk's settings, so such a file outranks them.
std::optional<NodeSettings> ShowClient::stored_settings(const ShowClientSettings& given, const Contents& disk,
                                                        const std::string& prefix) {
  const std::optional<SettingsRecord> record = stored_record(disk, prefix);
  if (!record || record->box != given.box) return std::nullopt;
  const NodeSettings& stored = record->settings;
  const std::optional<NodeSettings>& file = given.from_file;
  if (!file) return stored;
  if (are_of_one_show(stored, *file) && file->has_controller && stored.show.version > file->show.version) return stored;
  return std::nullopt;
}

std::optional<SettingsRecord> ShowClient::stored_record(const Contents& disk, const std::string& prefix) {
  return read<SettingsRecord>(disk, prefix + kSettingsKey);
}

Blob ShowClient::stored_copy(const Contents& disk, const std::string& prefix) {
  const proto::Copy copy = read<proto::Copy>(disk, prefix + kCopyKey).value_or(proto::Copy{});
  return {copy.bytes().begin(), copy.bytes().end()};
}

void ShowClient::on_opened(const Contents& contents) {
  if (auto stored = stored_settings({report().box(), report().is_grandmaster(), settings_}, contents)) {
    hold(std::move(*stored));
    report().set_saved(true);
    disk_withholds_vote_ = withholds_vote();
  } else if (std::optional<SettingsRecord> record = stored_record(contents, "");
             record && record->box == report().box()) {
    passed_over_ = std::move(record->settings);
  }
  if (settings_ && !settings_->has_controller) {
    const std::optional<SettingsRecord> record = stored_record(contents, "");
    had_other_voters_ = record && are_of_one_show(record->settings, *settings_) &&
                        record->settings.timing.voter_list != settings_->timing.voter_list;
    news_ = true;
  }
  copy_ = read<proto::Copy>(contents, kCopyKey).value_or(proto::Copy{});
  *report().mutable_copy() = copy_.id();
  saved_copy_ = copy_.id().digest();
  // Another box's disk, or a damaged one, counts as empty.
  const auto keeper = read<proto::KeeperState>(contents, kKeeperKey);
  accepted_ = read<proto::Copy>(contents, kAcceptedKey).value_or(proto::Copy{});
  if (keeper && keeper->box() == address() && keeper->value().digest() == accepted_.id().digest())
    *report().mutable_keeper() = keeper_ = *keeper;
  disk_ = Disk::open;
  report().set_disk_works(true);
  stirred_ = owes_report_ = true;
}

void ShowClient::on_committed() {
  const Saving done = *std::exchange(saving_, std::nullopt);
  report().set_saved(done.settings == runs());
  disk_withholds_vote_ = done.withholds_vote;
  *report().mutable_copy() = done.copy;
  saved_copy_ = done.copy.digest();
  if (done.keeper.has_promise()) *report().mutable_keeper() = done.keeper;
  report().set_disk_works(true);
  news_ = stirred_ = owes_report_ = true;
}

void ShowClient::note_feed_senders(const FeedSenders& senders) {
  *report().mutable_feed_senders() = list_of(senders);
  stirred_ = owes_report_ = true;
}

void ShowClient::note_files(const std::optional<media::FileReport>& files) {
  files ? fill_in(*report().mutable_files(), *files) : report().clear_files();
}

void ShowClient::on_failed(const std::string& /*why*/) {
  news_ |= disk_ == Disk::opening && settings_ && !settings_->has_controller;
  if (disk_ == Disk::opening) disk_ = Disk::broken;
  save_failed_ = std::exchange(saving_, std::nullopt).has_value();
  owes_report_ |= report().disk_works();
  report().set_disk_works(false);
  stirred_ = true;
}

std::optional<std::pair<Uid, Beacon>> ShowClient::open_beacon(Bytes datagram) {
  const ControlTransport::Delivery delivery = transport_.receive(datagram);
  const Beacon* beacon = delivery.message ? std::get_if<Beacon>(&*delivery.message) : nullptr;
  return beacon ? std::optional(std::pair(delivery.from, *beacon)) : std::nullopt;
}

bool ShowClient::is_release(Bytes datagram) {
  const ControlTransport::Delivery delivery = transport_.receive(datagram);
  return delivery.message && std::holds_alternative<proto::Release>(*delivery.message);
}

bool ShowClient::on_datagram(Leg leg, Bytes datagram) {
  const ControlTransport::Delivery delivery = transport_.receive_once(leg, datagram);
  const auto* directive = delivery.message ? std::get_if<proto::ShowDirective>(&*delivery.message) : nullptr;
  if (delivery.dropped == Drop::not_understood) report().set_not_understood(report().not_understood() + 1);
  if (directive) hear(*directive);
  return delivery.authentic;
}

void ShowClient::hear(const proto::ShowDirective& directive) {
  if (directive.life() != report().life() || directive.challenge() != 0) {
    // The controller may have taken a second box of this name for a restart of this one.
    if (directive.life() == report().life()) report().set_echo(directive.challenge());
    report_at_ = std::min(report_at_, reported_at_ + kBetweenAnswers);
    stirred_ = true;
    return;
  }
  if (directive.has_file_place()) {
    if (directive.sequence() == report().sequence()) file_place_ = place_of(directive.file_place());
    return;
  }
  if (directive.has_latest()) return void(latest_ = directive);
  if (directive.sequence() < obeys_from_ || !(directive.stand_by() || may_take(id_of(directive.version())))) return;
  stirred_ = owes_report_ = true;
  if (directive.has_fetch()) {
    if (const proto::Copy* copy = held(directive.fetch().id()))
      *report().mutable_chunk() = chunk_of(*copy, directive.fetch().offset());
    return;
  }
  if (report().stands_by() != directive.stand_by() || directive.release()) {
    report().set_stands_by(directive.stand_by());
    obeys_from_ = report().sequence() + 1;
    in_service_since_.reset();
    news_ = true;
  }
  if (!directive.stand_by()) obey(directive);
}

/// A controller that was started with the wrong file must not take over a node that is sure of its show. But a node
/// that such a controller did take over returns to the show of its own file.
bool ShowClient::may_take(const ShowId& offered) const {
  if (offered.uid == runs().uid || offered.uid == report().file_show() || runs().version == 0) return true;
  return !report().answered() && runs().uid != report().file_show();
}

void ShowClient::obey(const proto::ShowDirective& directive) {
  const bool has_promised = directive.has_prepare() && promise(directive);
  if (const proto::Copy* whole = directive.has_chunk() ? take(directive.chunk()) : nullptr) {
    if (!directive.has_accept()) {
      copy_ = *whole;
    } else if (has_promised && rank_of(directive.accept()) >= rank_of(keeper_.stamp())) {
      accepted_ = *whole;
      *keeper_.mutable_stamp() = directive.accept();
      *keeper_.mutable_value() = accepted_.id();
    }
    incoming_.Clear();
  }
  report().set_receiving(incoming_.id().digest());
  report().set_received(static_cast<std::uint32_t>(incoming_.bytes().size()));

  // The leader vouches that its version descends from the one that it names.
  if (!directive.has_replaces() || directive.replaces() != runs().digest) return;
  if (directive.release()) {
    hold({});
    settings_.reset();
    must_erase_settings_ = true;
    return;
  }
  if (!directive.settings().empty()) {
    std::optional<NodeSettings> settings = decode<NodeSettings>(bytes_in(directive.settings()));
    // The disk's table goes with the disk's settings, so the leader must vouch for those first.
    const std::optional<NodeSettings> own = std::exchange(passed_over_, std::nullopt);
    if (settings && own && own->show.uid == settings->show.uid && own->uid == settings->uid) settings = own;
    settings ? hold(std::move(*settings)) : report().set_not_understood(report().not_understood() + 1);
  }
  if (directive.may_vote() && settings_) news_ |= std::exchange(settings_->timing.withholds_vote, false);
  if (directive.version().show() == runs().uid) report().set_answered(true);
}

/// True if the keeper's promise is now to this round.
bool ShowClient::promise(const proto::ShowDirective& directive) {
  if (keeper_.show() != directive.version().show()) {
    keeper_.Clear();
    accepted_.Clear();
    keeper_.set_show(directive.version().show());
    keeper_.set_box(address());
  }
  if (directive.prepare().epoch() > keeper_.promise().epoch()) *keeper_.mutable_promise() = directive.prepare();
  return keeper_.promise().nonce() == directive.prepare().nonce();
}

const proto::Copy* ShowClient::held(const proto::CopyId& id) const {
  return id.digest() == copy_.id().digest() ? &copy_ : id.digest() == accepted_.id().digest() ? &accepted_ : nullptr;
}

/// The whole copy, once the box has it.
const proto::Copy* ShowClient::take(const proto::Copy& chunk) {
  if (const proto::Copy* copy = held(chunk.id())) return copy;
  return assemble(incoming_, chunk) ? &incoming_ : nullptr;
}

LocalTime ShowClient::save(LocalTime now) {
  if (std::exchange(save_failed_, false)) save_after_ = now + kSaveRetry;
  const proto::KeeperState& kept = std::as_const(*this).report().keeper();
  const bool lacks_settings = runs().version > 0 && (!report().saved() || disk_withholds_vote_ != withholds_vote());
  const bool lacks_copy = copy_.id().digest() != saved_copy_;
  const bool lacks_state =
      keeper_.promise().nonce() != kept.promise().nonce() || rank_of(keeper_.stamp()) != rank_of(kept.stamp());
  const bool has_work = lacks_settings || lacks_copy || lacks_state || must_erase_settings_;
  if (disk_ != Disk::open || saving_ || !has_work) return LocalTime::never();
  if (save_after_ && now < *save_after_) return *save_after_;

  Transaction transaction;
  if (std::exchange(must_erase_settings_, false)) transaction[kSettingsKey] = std::nullopt;
  if (lacks_settings) transaction[kSettingsKey] = to_stored(SettingsRecord{report().box(), *settings_});
  if (lacks_copy) transaction[kCopyKey] = to_stored(copy_);
  if (lacks_state) transaction[kKeeperKey] = to_stored(keeper_);
  if (lacks_state && (!kept.has_value() || keeper_.value().digest() != kept.value().digest()))
    transaction[kAcceptedKey] = to_stored(accepted_);
  saving_ = {runs(), copy_.id(), keeper_, withholds_vote()};
  outlet_.commit(std::move(transaction));
  return LocalTime::never();
}

LocalTime ShowClient::attend(LocalTime now) {
  stirred_ = false;
  // To report before it has read its disk would be to deny holding what may be the only current copy.
  if (disk_ == Disk::opening) return due_ = LocalTime::never();
  if (std::exchange(owes_report_, false) || now >= report_at_) {
    report().set_sequence(report().sequence() + 1);
    if (!in_service_since_ && report().answered() && !report().stands_by()) in_service_since_ = now - 1ns;
    report().set_in_service((now - in_service_since_.value_or(now)).count());
    report().set_withholds_vote(withholds_vote() || (disk_withholds_vote_ && report().disk_works()));
    // A copy in memory is better than none.
    if (!report().disk_works() && report().copy().digest() != copy_.id().digest())
      *report().mutable_copy() = copy_.id();
    for (const Uid controller : controllers_) transport_.send(controller, message_);
    report().clear_chunk();
    reported_at_ = now;
    const bool reminds = !report().answered() && !report().stands_by() && (settings_ || reminders_ < kMostReminders);
    reminders_ += reminds && !settings_ && !controllers_.empty() ? 1 : 0;
    const Duration interval = reminds ? kReminderInterval : kReportInterval;
    report_at_ = now + from_seconds(seconds(interval) * (1 - random_.uniform() / 4));
    if (controllers_.empty()) report_at_ = LocalTime::never();
  }
  return due_ = std::min(save(now), report_at_);
}

}  // namespace corvane::control
