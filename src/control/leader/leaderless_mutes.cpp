#include "control/leader/leaderless_mutes.hpp"

#include <algorithm>

#include "base/pattern.hpp"
#include "control/leader/intake.hpp"
#include "control/table/edit.hpp"
#include "control/table/mute_dates.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

/// After the client's last try. Much later, the crew may have unmuted the output through a leader elsewhere.
constexpr Duration kPatience = 1s;
/// Each goes on both networks, in answer to a status of its own.
constexpr int kCopies = 4;
constexpr int kPollsInABurst = 16;
constexpr Duration kBetweenBursts = 1ms;
/// For each receiver.
constexpr std::size_t kMostEntries = 128;
/// Edits times devices, which bounds the work of one turn.
constexpr std::size_t kMostMatches = 1 << 20;

/// One that was off when it was removed plays on until a leader tells it. The show no longer has its outputs.
std::vector<Span> spans_of(const OutputEdit& edit, const Plant::Device& device) {
  return spans_set_by(edit, device.removed ? kAllOutputs.count : device.outputs, device.displays);
}

using MuteParts = std::map<const Plant::Device*, std::vector<const OutputEdit*>>;

/// The request's edits, by receiver. Empty unless it only mutes and unmutes, and all its edits fit.
MuteParts parts_of_mutes(const Request& request, const Plant& plant, std::optional<ShowVersion> up_to) {
  if (!is_of_mutes(request) || request.at || !is_name(request.id)) return {};
  const std::vector<OutputEdit>& edits = std::get<Patch>(request.action).settings;
  if (edits.size() * plant.devices.size() > kMostMatches) return {};
  MuteParts parts;
  for (const OutputEdit& edit : edits) {
    // An unmute with a leader's ticket may be a late copy.
    if (edit.value == 0 && request.ticket.value_or(0) != 0) return {};
    bool fits = false;
    for (const Plant::Device& device : plant.devices) {
      if (!matches(edit.receiver, device.name) || spans_of(edit, device).empty()) continue;
      if (!device.removed)
        fits = is_pattern(edit.receiver) || edit.output + edit.channels.value_or(1) <= device.outputs;
      // A removed device is in no guest's zone.
      if (!device.removed || !up_to) parts[&device].push_back(&edit);
    }
    if (!fits) return {};
  }
  return parts;
}

/// The last of an entry's outputs stands for all that follow, which the receiver may have gained unknown to us.
google::protobuf::RepeatedPtrField<proto::OutputRange> open_ranges_of(const std::vector<bool>& outputs) {
  auto ranges = ranges_of(outputs);
  if (outputs.back()) ranges.rbegin()->set_count(kAllOutputs.count - ranges.rbegin()->first());
  return ranges;
}

void take_away(std::vector<bool>& outputs, const std::vector<bool>& gone) {
  outputs.resize(std::max(outputs.size(), gone.size()), outputs.back());
  for (std::size_t index = 0; index < outputs.size(); ++index) {
    if (gone[std::min(index, gone.size() - 1)]) outputs[index] = false;
  }
}

}  // namespace

std::size_t LeaderlessMutes::submit(const Request& request, std::optional<ShowVersion> up_to, LocalTime now) {
  const MuteParts parts = parts_of_mutes(request, plant_, up_to);
  if (parts.empty()) return 0;
  is_crowded_.reset();
  const Entry entry{.request = key_of(request.id),
                    .digest = digest_of_request(request),
                    .given = {now - request.age, request.age_is_exact},
                    .up_to = up_to};
  for (const auto& [device, own] : parts) add(*device, entry, own, now);
  return std::ranges::count_if(parts, [](const auto& it) { return !it.first->removed; });
}

/// A retry keeps its place among the entries, and does not go again to a receiver that has had it in this life.
void LeaderlessMutes::add(const Plant::Device& device, Entry entry, const std::vector<const OutputEdit*>& edits,
                          LocalTime now) {
  std::deque<Entry>& entries = entries_[device.uid];
  Delivery& delivery = deliveries_[device.uid];
  delivery.until = entry.until = now + kPatience;
  delivery.answers = 0;
  delivery.poll.restart();
  const auto is_same = [&](const Entry& it) { return it.request == entry.request && it.digest == entry.digest; };
  if (const auto known = std::ranges::find_if(entries, is_same); known != entries.end()) {
    // An unmute must not arrive after a later mute.
    if (&*known == &entries.back() || std::ranges::count(known->unmuted, true) == 0) known->until = entry.until;
    return;
  }
  if (entries.size() == kMostEntries) entries.pop_front();
  std::size_t known_outputs = device.outputs;
  for (const OutputEdit* edit : edits)
    known_outputs = std::max<std::size_t>(known_outputs, edit->output + edit->channels.value_or(0));
  entry.outputs = entry.unmuted = std::vector<bool>(std::min<std::size_t>(known_outputs + 1, kAllOutputs.count));
  for (const OutputEdit* edit : edits) {
    entry.names.insert(edit->receiver);
    const bool is_whole = edit->output == 0 && !edit->channels;
    for (const Span span : is_whole ? std::vector{kAllOutputs} : spans_of(*edit, device)) {
      for (std::size_t index = span.first; index < std::min<std::size_t>(span.end(), entry.outputs.size()); ++index) {
        entry.outputs[index] = edit->value != 0;
        entry.unmuted[index] = edit->value == 0;
      }
    }
  }
  for (Entry& each : entries) {
    if (entry.given.at + kDoubtOfDates < each.given.at) {
      if (each.given.is_exact) take_away(entry.outputs, each.unmuted);
    } else {
      take_away(each.outputs, entry.unmuted);
    }
  }
  entries.push_back(std::move(entry));
}

void LeaderlessMutes::hear(Uid receiver, const Status& status, const StoredShow& show, LocalTime now) {
  if (status.echo.life != asked_.life) return;
  // A receiver checks the names because this controller's may be old. If it has missed a version, its own may be.
  send(receiver, status, status.show.uid == show.uid && status.show.version > 0 && status.show.version < show.version,
       now);
}

bool LeaderlessMutes::send(Uid receiver, const Status& status, bool is_behind, LocalTime now) {
  const auto found = deliveries_.find(receiver);
  if (found == deliveries_.end() || found->second.answers == kCopies || now >= found->second.until) return false;
  ++found->second.answers;
  proto::EarlyMutes early;
  early.set_device(status.device);
  early.set_status(status.sequence);
  if (status.time) early.set_sent(status.time->ns);
  for (Entry& entry : entries_.at(receiver)) {
    if (std::exchange(entry.sent_to, status.device) != status.device) entry.copies = 0;
    if (now >= entry.until || entry.copies == kCopies) continue;
    if (entry.up_to && status.show.version > *entry.up_to) continue;
    ++entry.copies;
    proto::EarlyMutes::Mute& mute = *early.add_mutes();
    mute.set_request(entry.request);
    mute.set_digest(entry.digest);
    *mute.mutable_outputs() = open_ranges_of(entry.outputs);
    *mute.mutable_leaderless_unmuted() = open_ranges_of(entry.unmuted);
    for (const std::string& name : entry.names) mute.add_leaderless_names(is_behind ? "*" : name);
    entry.given.add_to(early, entry.request, now);
  }
  if (!early.mutes().empty()) sender_.send(receiver, early);
  return !early.mutes().empty();
}

LocalTime LeaderlessMutes::run(LocalTime now) {
  LocalTime next = LocalTime::never();
  int polls = 0;
  for (auto& [receiver, delivery] : deliveries_) {
    if (delivery.answers == kCopies || now >= delivery.until) continue;
    if (delivery.poll.due() <= now) {
      if (now < next_burst_ || ++polls > kPollsInABurst) {
        next = now + kBetweenBursts;
        break;
      }
      ++asked_.count;
      if (!is_crowded_) is_crowded_ = plant_.has_crowded_trunk();
      sender_.send(receiver, Poll{.challenge = asked_, .is_crowded = *is_crowded_});
      delivery.poll.note_sent(now);
    }
    next = std::min(next, delivery.poll.due());
  }
  if (polls > 0) next_burst_ = now + kBetweenBursts;
  return next;
}

}  // namespace corvane::control
