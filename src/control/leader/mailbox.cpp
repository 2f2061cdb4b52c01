#include "control/leader/mailbox.hpp"

#include <algorithm>
#include "base/progress.hpp"
#include "control/leader/op_size.hpp"

#include "control/stored.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {

void Given::add_to(proto::EarlyMutes& early, RequestKey request, LocalTime now) const {
  proto::EarlyMutes::Age& age = *early.add_ages();
  age.set_request(request);
  age.set_ms(static_cast<std::uint32_t>(std::clamp<Duration>(now - at, 0ns, 1000h) / 1ms));
  age.set_is_exact(is_exact);
}

Result<std::size_t> Mailbox::load(const Contents& store, std::size_t outputs, LocalTime now) {
  bool is_understood = true;
  for_each_numbered(store, prefix_, [&](std::uint64_t number, Bytes value) {
    saved_end_ = end_ = number + 1;
    const auto stored = from_stored<proto::MailEntry>(value);
    if (!stored) return void(unsaved_.insert(number));
    is_understood &= is_valid(stored->op());
    const proto::Op& op = stored->op();
    insert(number,
           {op, stored->admitted(), is_timed(op), true, op.has_accepted() ? std::nullopt : std::optional(now),
            stored->first_tried()},
           outputs);
    note_progress();
  });
  if (!is_understood) return fail("{}", kOnlyALaterBuild);
  return unsaved_.size();
}

const Mailbox::Entry* Mailbox::find(RequestKey request, std::uint64_t digest) const {
  const std::optional<std::uint64_t> number = number_of(request, digest);
  return number ? &entries_.at(*number) : nullptr;
}

void Mailbox::insert(std::uint64_t number, Entry entry, std::size_t outputs) {
  numbers_[identity(entry.op)] = number;
  if (entry.op.has_patch() || entry.op.has_recall()) changes_.insert(number);
  requests_ += entry.op.request() != 0 ? 1 : 0;
  weight_ += entry.weight = weight_of(entry.op, outputs);
  entries_[number] = std::move(entry);
}

void Mailbox::push(Entry entry, std::size_t outputs) {
  // Any leader can tell from the mirror that a cue is to be closed.
  if (!entry.op.has_close()) unsaved_.insert(end_);
  insert(end_++, std::move(entry), outputs);
}

std::vector<Mailbox::Entry> Mailbox::entries_for_any_show(std::span<const OutputState> saved) const {
  const auto is_setting = [](const proto::Edit& it) { return it.verb() == proto::Edit::SET; };
  const auto mutes = [](const proto::Edit& it) { return it.value() != 0; };
  std::vector<Entry> kept;
  // Such an unmute has been heard already, as it ended an early mute.
  const auto ends_a_kept_mute = [&](const proto::Edit& edit) {
    std::set<std::size_t> open;
    const proto::Route& span = edit.route();
    for (std::size_t output = span.output(); output < std::min<std::size_t>(span.output() + span.count(), saved.size());
         ++output)
      open.insert(output);
    for (const Entry& earlier : kept) {
      if (mutes(edit) || !is_of_mutes(earlier.op)) continue;
      for (const proto::Edit& it : earlier.op.patch().edits()) {
        if (mutes(it))
          open.erase(open.lower_bound(it.route().output()), open.lower_bound(it.route().output() + it.route().count()));
      }
    }
    return mutes(edit) || (open.empty() && span.output() < saved.size());
  };
  const auto lifts_a_saved_mute = [&](const proto::Edit& edit) {
    const std::size_t end = std::min<std::size_t>(edit.route().output() + edit.route().count(), saved.size());
    for (std::size_t output = edit.route().output(); output < end && !mutes(edit); ++output) {
      if (settings_of(saved[output])[Setting::mute] != 0) return true;
    }
    return false;
  };
  bool follows_a_lost_request = false;
  for (const auto& [number, entry] : entries_) {
    const proto::Op& op = entry.op;
    const auto& edits = op.patch().edits();
    const bool is_of_settings = op.has_patch() && !op.patch().restores() && std::ranges::all_of(edits, is_setting);
    const bool was_heard = is_of_mutes(op) && std::ranges::all_of(edits, ends_a_kept_mute) &&
                           std::ranges::none_of(edits, lifts_a_saved_mute);
    // An unmute or a gain may be meant for the routes that an earlier request was to bring.
    if (op.has_withdraw() || op.has_end() || (is_of_settings && !follows_a_lost_request) ||
        (is_of_mutes(op) && (std::ranges::all_of(edits, mutes) || was_heard))) {
      kept.push_back(entry);
    } else {
      follows_a_lost_request |= op.has_patch() || op.has_recall();
    }
  }
  return kept;
}

std::optional<std::uint64_t> Mailbox::number_of(RequestKey request, std::uint64_t digest) const {
  const auto number = numbers_.find({request, digest});
  return number == numbers_.end() ? std::nullopt : std::optional(number->second);
}

Mailbox::Entries::iterator Mailbox::erase(Entries::iterator entry) {
  numbers_.erase(identity(entry->second.op));
  if (!entry->second.op.has_close()) unsaved_.insert(entry->first);
  changes_.erase(entry->first);
  requests_ -= entry->second.op.request() != 0 ? 1 : 0;
  weight_ -= entry->second.weight;
  return entries_.erase(entry);
}

void Mailbox::begin_save(Transaction& transaction) {
  saving_.merge(unsaved_);
  unsaved_.clear();
  saving_end_ = end_;
  for (const std::uint64_t number : saving_) {
    std::optional<Blob>& value = transaction[fmt::format("{}{:012}", prefix_, number)];
    const auto entry = entries_.find(number);
    if (entry == entries_.end()) continue;
    proto::MailEntry stored;
    *stored.mutable_op() = entry->second.op;
    stored.mutable_op()->clear_batch();
    stored.set_admitted(entry->second.admitted);
    stored.set_first_tried(entry->second.first_tried);
    value = to_stored(stored);
  }
}

void Mailbox::end_save() {
  saving_.clear();
  saved_end_ = saving_end_;
}

}  // namespace corvane::control
