#include "control/show/distributor.hpp"

#include <algorithm>

#include "control/codec.hpp"
#include "control/show/feed_senders.hpp"

namespace corvane::control {
namespace {

constexpr Duration kFirstRepeat = 20ms;
constexpr Duration kSlowestRepeat = 400ms;
constexpr Duration kLongestBurst = 250us;
/// A busy leader's turns are long. Nothing plays before the first version, so it may make up for that much of each.
constexpr Duration kLongestFirstBurst = 3ms;
constexpr Duration kSlowestSource = 100ms;

/// So many boxes are given a copy, and so many must have it before the others are given their settings.
constexpr std::size_t kCopies = 16;
constexpr std::size_t kCopiesNeeded = 3;

}  // namespace

bool may_follow(const Box& box, const proto::ShowVersion& version) {
  return box.runs().version == 0 || box.runs().uid != version.id().show() || includes(version, box.runs());
}

void Distributor::publish(LocalTime now) {
  copy_ = encrypt_copy(register_.running(), keys_.ring());
  is_copied_ = has_enough_copies();
  byte_time_ = Plant::kLeastByteTime;
  for (const Plant::Device& device : show_.plant.devices) {
    if (!device.removed) byte_time_ = std::max(byte_time_, show_.plant.byte_time_to(device));
  }
  schedule_all(now);
}

void Distributor::hear(const Box& box, bool has_progressed, LocalTime now) {
  // A report that shows no progress must not restart the back-off, or a box and the leader would never rest.
  Timer& timer = timers_[box.signer.holder];
  if (has_progressed) timer.backoff = {};
  if (timer.copy_sent && box.report.keeper().value().digest() == timer.chunks.copy()) {
    round_trip_ = now - *timer.copy_sent;
    timer.copy_sent.reset();
  }
  if (timer.backoff == 0ns || timer.due == LocalTime::never()) schedule(box.signer.holder, now);
  if (has_progressed && handover_.hear(box)) schedule_all(now);

  const auto can_hold = [&](const Box& it) {
    const bool is_forked = register_.is_founded() && !may_follow(it, register_.running().version());
    return it.has_place() && it.is_in_reach(now) && !is_forked;
  };
  // A box with no disk holds a copy only while no box with a disk is heard.
  const bool has_disk = box.report.disk_works() && can_hold(box);
  std::erase_if(copy_holders_, [&](Holder holder) {
    const Box& it = *boxes_.find(holder);
    return !can_hold(it) || (has_disk && !it.report.disk_works());
  });
  if (can_hold(box) && (has_disk ? copy_holders_.size() < kCopies : copy_holders_.empty()))
    copy_holders_.insert(box.signer.holder);
  if (!is_copied_ && has_enough_copies()) {
    is_copied_ = true;
    schedule_all(now);
  }
}

bool Distributor::has_enough_copies() const {
  const auto has_copy = [&](Holder it) { return id_of(boxes_.find(it)->report.copy().version()) == published(); };
  return std::cmp_greater_equal(std::ranges::count_if(copy_holders_, has_copy),
                                std::min(kCopiesNeeded, copy_holders_.size()));
}

bool Distributor::is_on_a_disk() const {
  return std::ranges::any_of(boxes_.all(), [&](const auto& each) {
    const proto::ShowReport& report = each.second.report;
    return report.disk_works() && id_of(report.copy().version()) == id_of(register_.running());
  });
}

void Distributor::hold_back(bool is_held, LocalTime now) {
  if (std::exchange(is_held_, is_held) && !is_held) schedule_all(now);
}

void Distributor::hold_settings(bool are_held, LocalTime now) {
  are_settings_held_ = are_held;
  if (!are_held && std::exchange(has_withheld_settings_, false)) schedule_all(now);
}

void Distributor::fetch(const std::optional<Register::Fetch>& wanted, LocalTime now) {
  if (wanted && (!fetch_ || fetch_->box != wanted->box || fetch_->copy.digest() != wanted->copy.digest())) {
    fetched_at_ = now;
    timers_[wanted->box].backoff = {};
    schedule(wanted->box, now);
  }
  fetch_ = wanted;
}

std::optional<proto::Copy> Distributor::take(Holder box, const proto::Copy& chunk, LocalTime now) {
  if (!fetch_ || fetch_->box != box || fetch_->copy.digest() != chunk.id().digest()) return std::nullopt;
  fetched_at_ = now;
  if (!assemble(fetched_, chunk)) return std::nullopt;
  fetch_.reset();
  return std::exchange(fetched_, {});
}

std::optional<Holder> Distributor::source(LocalTime now) const {
  return fetch_ && now - fetched_at_ < kSlowestSource ? std::optional(fetch_->box) : std::nullopt;
}

std::string Distributor::waits_for(LocalTime now) const {
  if (!boxes_.has_listened(now)) return "the controller has not heard from the nodes yet";
  if (const std::string voter = handover_.waits_for(); !voter.empty())
    return "the new voters wait for old ones, such as " + voter + "; name what is off with --switched-off";
  for (const auto& [holder, box] : boxes_.all()) {
    if (!box.member || !box.is_in_reach(now) || !may_follow(box, register_.running().version())) continue;
    if (box.runs() != id_of(register_.running()) || box.report.withholds_vote())
      return box.member->name + " has not received it yet";
    if (box.owes_save() && box.report.disk_works()) return box.member->name + " has not saved it yet";
  }
  const auto is_in_reach = [&](Holder it) { return boxes_.find(it)->is_in_reach(now); };
  return is_copied_ || std::ranges::none_of(copy_holders_, is_in_reach) ? "" : "nodes are saving copies of it";
}

const Box* Distributor::cannot_save(LocalTime now) const {
  for (const auto& [holder, box] : boxes_.all()) {
    const bool has_it = box.member && box.is_in_reach(now) && box.runs() == id_of(register_.running());
    if (has_it && box.owes_save() && !box.report.disk_works()) return &box;
  }
  return nullptr;
}

/// False if the box lacks nothing of the published version.
bool Distributor::add_version(const Box& box, proto::ShowDirective& directive) const {
  const proto::ShowReport& report = box.report;
  directive.set_replaces(box.runs().digest);
  if (!box.member) {
    directive.set_release((box.runs().uid == show_.uid && box.runs().version > 0) || boxes_.is_replaced(box));
    return directive.release();
  }
  // Copies go first: a version of which no copy survived would leave an old store waiting for the crew.
  const bool lacks_copy = copy_holders_.contains(box.signer.holder) && report.copy().digest() != copy_.id().digest();
  if (lacks_copy && !directive.has_chunk())
    *directive.mutable_chunk() = chunk_of(copy_, report.receiving() == copy_.id().digest() ? report.received() : 0);
  const bool lacks_settings = box.runs() != published() || report.node() != box.member->uid;
  const bool is_due = lacks_settings && (is_copied_ || id_of(report.copy().version()) == published());
  has_withheld_settings_ |= is_due && are_settings_held_;
  if (is_due && !are_settings_held_) {
    NodeSettings settings = show_.settings_of(box.member->node);
    settings.show = published();
    settings.timing.withholds_vote = settings.timing.voter && !handover_.waits_for().empty();
    name_senders(register_.running().version(), show_, settings);
    directive.set_settings(field_of(encode(settings)));
    return true;
  }
  directive.set_may_vote(!lacks_settings && report.withholds_vote() && handover_.waits_for().empty());
  // A blank box would only report again, and the copies would wait behind a whole plant of those.
  const bool awaits_answer = !report.answered() && box.runs().uid != 0;
  return lacks_copy || awaits_answer || report.stands_by() || directive.may_vote();
}

std::optional<proto::ShowDirective> Distributor::directive_for(const Box& box) const {
  proto::ShowDirective directive;
  directive.set_life(box.report.life());
  directive.set_sequence(box.report.sequence());
  *directive.mutable_version() = to_proto({show_.uid, published().version, published().digest});
  if (fetch_ && fetch_->box == box.signer.holder) {
    *directive.mutable_fetch()->mutable_id() = fetch_->copy;
    if (fetched_.id().digest() == fetch_->copy.digest())
      directive.mutable_fetch()->set_offset(static_cast<std::uint32_t>(fetched_.bytes().size()));
    return directive;
  }
  if (is_held_) return std::nullopt;
  bool has_news = register_.direct(box.signer.holder, box.report, directive);
  if (register_.is_founded() && published() == id_of(register_.running()) &&
      may_follow(box, register_.running().version()))
    has_news |= add_version(box, directive);
  return has_news ? std::optional(std::move(directive)) : std::nullopt;
}

/// The transport paces a long message, to suit the box's link.
void Distributor::lengthen_chunk(const Box& box, proto::ShowDirective& directive, LocalTime now) {
  const proto::Copy& copy = directive.has_accept() ? register_.written() : copy_;
  const std::uint32_t offset = directive.chunk().offset();
  Timer& timer = timers_[box.signer.holder];
  // Only a write is timed. A published copy leaves amid long work, in turns whose time is stale.
  if (timer.chunks.copy() != copy.id().digest())
    timer.copy_sent = directive.has_accept() ? std::optional(now) : std::nullopt;
  const std::uint32_t size = timer.chunks.next(copy.id(), offset);
  if (size <= directive.chunk().bytes().size()) return;
  *directive.mutable_chunk() = chunk_of(copy, offset, size);
  const Plant& plant = show_.plant;
  const auto device = std::ranges::find(plant.devices, box.report.node(), &Plant::Device::uid);
  if (device != plant.devices.end())
    transport_.set_link_rate(box.signer.holder, plant.slowest_link_to(*device), plant.byte_time_to(*device));
}

LocalTime Distributor::send(LocalTime now) {
  const bool is_first = published().version == kFirstShowVersion;
  line_free_ = std::max(line_free_, now - std::min(lag_, is_first ? kLongestFirstBurst : 0ns));
  while (!agenda_.empty() && agenda_.begin()->first <= now && line_free_ < now + kLongestBurst) {
    const Holder holder = agenda_.begin()->second;
    // Another directive would take the place of one that is still leaving.
    if (const LocalTime taken_in = transport_.taken_in_by(holder, now); taken_in > now) {
      schedule(holder, taken_in);
      continue;
    }
    const Box& box = *boxes_.find(holder);
    std::optional<proto::ShowDirective> directive = box.is_in_reach(now) ? directive_for(box) : std::nullopt;
    Duration& backoff = timers_[holder].backoff;
    backoff = directive ? std::clamp<Duration>(2 * backoff, kFirstRepeat, kSlowestRepeat) : 0ns;
    schedule(holder, directive ? now + lag_ + backoff : LocalTime::never());
    if (!directive) continue;
    if (directive->has_chunk()) lengthen_chunk(box, *directive, now);
    if (!directive->settings().empty()) settings_sent_of_ = published();
    line_free_ += byte_time_ * static_cast<std::int64_t>(transport_.send(holder, std::move(*directive), box.signer));
  }
  return agenda_.empty() ? LocalTime::never() : std::max(agenda_.begin()->first, line_free_);
}

void Distributor::schedule_all(LocalTime now) {
  for (auto& [holder, timer] : timers_) {
    timer.backoff = {};
    schedule(holder, now);
  }
}

void Distributor::schedule(Holder box, LocalTime when) {
  agenda_.erase({std::exchange(timers_[box].due, when), box});
  if (when != LocalTime::never()) agenda_.insert({when, box});
}

}  // namespace corvane::control
