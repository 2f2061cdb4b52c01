#include "control/show/show_client.hpp"

#include <algorithm>

#include "control/stored.hpp"

namespace corvane::control {
namespace {

constexpr char kSettingsKey[] = "settings";
constexpr char kCopyKey[] = "show";

constexpr Duration kReportInterval = 1s;
constexpr Duration kReminderInterval = 200ms;  // until a controller has answered
constexpr Duration kSaveRetry = 500ms;

/// A whole plant hears one beacon at once, and must not answer all at once.
constexpr Duration kLongestReaction = 50ms;

template <class T>
std::optional<T> read(const Contents& contents, const std::string& key) {
  const auto found = contents.find(key);
  return found == contents.end() ? std::nullopt : from_stored<T>(found->second);
}

}  // namespace

ShowClient::ShowClient(ShowClientSettings settings, std::uint64_t entropy, Outlet& outlet)
    : random_(Random(entropy).fork(holder_of(settings.box))),
      outlet_(outlet),
      transport_(holder_of(settings.box), outlet),
      message_(ShowReport{.life = random_.next() | 1, .box = settings.box, .is_grandmaster = settings.is_grandmaster}) {
  transport_.set_life(report().life);
  report().sends_tags = true;
  if (!settings.from_file) return;
  report().file_show = settings.from_file->show.uid;
  hold(std::move(*settings.from_file));
}

void ShowClient::hold(NodeSettings settings) {
  if (settings.show.uid != report().show.uid || settings.timing.voter_list != added_seats().voter_list)
    added_seats() = {};
  report().uid = settings.uid;
  report().show = settings.show;
  report().saved = report().outdated = false;
  settings_ = std::move(settings);
  news_ = true;
}

void ShowClient::set_controllers(std::vector<Uid> controllers) { controllers_ = std::move(controllers); }

void ShowClient::prompt(LocalTime now) {
  report_at_ = std::min(report_at_, now + from_seconds(random_.uniform() * seconds(kLongestReaction)));
  stirred_ = true;
}

/// Without a controller nothing could ever replace the disk's settings, so such a file outranks them.
std::optional<NodeSettings> ShowClient::stored_settings(const ShowClientSettings& given, const Contents& disk,
                                                        const std::string& prefix) {
  const std::optional<Record> record = read<Record>(disk, prefix + kSettingsKey);
  if (!record || record->box != given.box) return std::nullopt;
  const NodeSettings& stored = record->settings;
  const std::optional<NodeSettings>& file = given.from_file;
  if (!file) return stored;
  const bool same_show = stored.show.uid == file->show.uid || stored.show_name == file->show_name;
  if (same_show && file->has_controller && stored.show.version > file->show.version) return stored;
  return std::nullopt;
}

std::optional<std::pair<Uid, std::string>> ShowClient::stored_box(const Contents& disk, const std::string& prefix) {
  const std::optional<Record> record = read<Record>(disk, prefix + kSettingsKey);
  return record ? std::optional(std::pair(record->settings.uid, record->box)) : std::nullopt;
}

Blob ShowClient::stored_copy(const Contents& disk, const std::string& prefix) {
  return read<Copy>(disk, prefix + kCopyKey).value_or(Copy{}).bytes;
}

void ShowClient::on_opened(const Contents& contents) {
  if (auto stored = stored_settings({report().box, report().is_grandmaster, settings_}, contents)) {
    hold(std::move(*stored));
    report().saved = true;
    report().outdated = is_outdated(settings_->timing);
  }
  if (auto copy = read<Copy>(contents, kCopyKey); copy && copy->bytes.size() == copy->id.size) {
    copy_ = std::move(*copy);
    report().copy = copy_.id;
  }
  disk_ = Disk::open;
  report().has_disk = stirred_ = owes_report_ = true;
}

void ShowClient::on_committed() {
  const Saving done = *std::exchange(saving_, std::nullopt);
  report().saved = done.settings == report().show;
  report().copy = done.copy;
  report().has_disk = news_ = stirred_ = owes_report_ = true;
}

void ShowClient::on_failed(const std::string& /*why*/) {
  if (disk_ == Disk::opening) disk_ = Disk::broken;
  save_failed_ = std::exchange(saving_, std::nullopt).has_value();
  owes_report_ |= std::exchange(report().has_disk, false);
  stirred_ = true;
}

std::optional<std::pair<Uid, Beacon>> ShowClient::open_beacon(Bytes datagram) {
  const ControlTransport::Delivery delivery = transport_.receive(datagram);
  const Beacon* beacon = delivery.message ? std::get_if<Beacon>(&*delivery.message) : nullptr;
  return beacon ? std::optional(std::pair(delivery.from, *beacon)) : std::nullopt;
}

bool ShowClient::is_release(Bytes datagram) {
  const ControlTransport::Delivery delivery = transport_.receive(datagram);
  return delivery.message && std::holds_alternative<Release>(*delivery.message);
}

bool ShowClient::on_datagram(Bytes datagram) {
  ControlTransport::Delivery delivery = transport_.receive(datagram);
  auto* directive = delivery.message ? std::get_if<ShowDirective>(&*delivery.message) : nullptr;
  if (delivery.dropped == Drop::not_understood) ++report().not_understood;
  if (directive) hear(std::move(*directive));
  return delivery.authentic;
}

void ShowClient::hear(ShowDirective&& directive) {
  if (directive.life != report().life || directive.challenge != 0) {
    // The controller may have taken a second box of this name for a restart of this one.
    if (directive.life == report().life) report().echo = directive.challenge;
    stirred_ = owes_report_ = true;
    return;
  }
  if (directive.sequence < obeys_from_ || !(directive.stand_by || may_take(directive.show))) return;
  if (std::exchange(report().stands_by, directive.stand_by) != directive.stand_by || directive.release) {
    obeys_from_ = report().sequence + 1;
    in_service_since_.reset();
    news_ = stirred_ = owes_report_ = true;
  }
  if (directive.release && directive.show.version >= report().show.version && directive.show != report().show) {
    hold({});
    settings_.reset();
    must_erase_settings_ = true;
  }
  if (!directive.stand_by && !directive.release) obey(std::move(directive));
}

/// A controller that was started with the wrong file must not take over a node that is sure of its show. But a node
/// that such a controller did take over returns to the show of its own file.
bool ShowClient::may_take(const ShowId& offered) const {
  const ShowId& own = report().show;
  if (offered.uid == own.uid || offered.uid == report().file_show || own.version == 0) return true;
  return !report().answered && own.uid != report().file_show;
}

void ShowClient::obey(ShowDirective&& directive) {
  const ShowId own = report().show;
  const bool is_behind = directive.show.uid == own.uid && directive.show.version < own.version;
  if (directive.settings && !is_behind &&
      (directive.show != own || directive.settings->uid != report().uid || report().outdated)) {
    hold(std::move(*directive.settings));
  }
  report().answered |= directive.show.uid == report().show.uid;
  if (directive.show == report().show)
    added_seats().take(directive.added_seats.voter_list, directive.added_seats.seats);
  if (directive.chunk && !is_behind) take(*directive.chunk);
  if (directive.wants_chunk && *directive.wants_chunk < copy_.bytes.size()) {
    const Bytes rest = Bytes(copy_.bytes).subspan(*directive.wants_chunk);
    const Bytes bytes = rest.first(std::min<std::size_t>(rest.size(), CopyChunk::kLargest));
    report().chunk = {copy_.id, *directive.wants_chunk, {bytes.begin(), bytes.end()}};
  }
  stirred_ = owes_report_ = true;
}

void ShowClient::take(const CopyChunk& chunk) {
  if (chunk.copy == copy_.id) return;
  if (std::exchange(report().receiving, chunk.copy) != chunk.copy) incoming_.clear();
  if (chunk.offset == incoming_.size()) incoming_.insert(incoming_.end(), chunk.bytes.begin(), chunk.bytes.end());
  report().received = static_cast<std::uint32_t>(incoming_.size());
  if (incoming_.size() < chunk.copy.size) return;
  Blob whole = std::exchange(incoming_, {});
  if (digest_of(whole) == chunk.copy.digest) {
    copy_ = {chunk.copy, std::move(whole)};
  } else {
    report().received = 0;
  }
}

LocalTime ShowClient::save(LocalTime now) {
  if (std::exchange(save_failed_, false)) save_after_ = now + kSaveRetry;
  const bool lacks_settings = report().show.version > 0 && !report().saved;
  const bool lacks_copy = copy_.id != report().copy;
  const bool has_work = lacks_settings || lacks_copy || must_erase_settings_;
  if (disk_ != Disk::open || saving_ || !has_work) return LocalTime::never();
  if (save_after_ && now < *save_after_) return *save_after_;

  Transaction transaction;
  if (std::exchange(must_erase_settings_, false)) transaction[kSettingsKey] = std::nullopt;
  if (lacks_settings) transaction[kSettingsKey] = to_stored(Record{report().box, *settings_});
  if (lacks_copy) transaction[kCopyKey] = to_stored(copy_);
  saving_ = {report().show, copy_.id};
  outlet_.commit(std::move(transaction));
  return LocalTime::never();
}

LocalTime ShowClient::attend(LocalTime now) {
  stirred_ = false;
  // To report before it has read its disk would be to deny holding what may be the only current copy.
  if (disk_ == Disk::opening) return due_ = LocalTime::never();
  if (std::exchange(owes_report_, false) || now >= report_at_) {
    ++report().sequence;
    if (!in_service_since_ && report().answered && !report().stands_by) in_service_since_ = now - 1ns;
    report().in_service = now - in_service_since_.value_or(now);
    for (const Uid controller : controllers_) transport_.send(controller, message_);
    report().chunk.reset();
    const Duration interval = report().answered || report().stands_by ? kReportInterval : kReminderInterval;
    report_at_ = now + from_seconds(seconds(interval) * (1 - random_.uniform() / 4));
    if (controllers_.empty()) report_at_ = LocalTime::never();
  }
  return due_ = std::min(save(now), report_at_);
}

}  // namespace corvane::control
