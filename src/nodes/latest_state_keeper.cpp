#include "nodes/latest_state_keeper.hpp"

#include <fmt/format.h>

#include "control/show/latest_states.hpp"
#include "control/stored.hpp"

namespace corvane::nodes {
namespace {

namespace proto = control::proto;

constexpr char kHeadKey[] = "head";
/// About 3 Mb/s, which a link of 100 Mb/s has room for from every keeper at once.
constexpr Duration kBetweenPages = 3ms;

std::string key_of(Uid node) { return fmt::format("{:08x}", node); }

}  // namespace

void LatestStateKeeper::take(const proto::LatestStates& part, std::uint64_t sequence) {
  if (part.list() != list_) {
    // A recording of an earlier list must not begin it again.
    if (part.after() != 0 || (list_ != 0 && sequence <= list_sequence_)) return;
    list_ = part.list();
    revision_ = 0;
    while (part.show() != head_.show() && !states_.empty()) erase(states_.begin()->first);
    for (const auto& [node, state] : states_) unnamed_.insert(node);
  } else if (part.after() > revision_ || part.until() <= revision_) {
    return;
  }
  revision_ = part.until();
  list_sequence_ = std::max(list_sequence_, sequence);
  for (const proto::LatestState& state : part.states()) merge(state);
  if (part.is_last()) {
    for (const Uid node : std::exchange(unnamed_, {})) erase(node);
  }
  if (part.show() != head_.show() || part.playback().command() != head_.playback().command() ||
      part.playback().version() < head_.playback().version()) {
    if (head_.file_place().command() != part.playback().command()) head_.clear_file_place();
    head_.set_show(part.show());
    *head_.mutable_playback() = part.playback();
    unsaved_[kHeadKey] = control::to_stored(head_);
  }
  due_ = {};
}

/// A device that is attached to the leader has the last word, even with a lower stamp. So a record from another history
/// lasts only until then. A mirror that is only in the store may be old.
void LatestStateKeeper::merge(proto::LatestState state) {
  unnamed_.erase(state.node());
  proto::LatestState& kept = states_[state.node()];
  const bool is_older = state.origin() == kept.origin() && std::is_lt(control::compare(state.stamp(), kept.stamp()));
  if (state.origin() == 0 || (is_older && !state.is_live())) {
    state.set_origin(kept.origin());
    state.set_sound(kept.sound());
    *state.mutable_stamp() = kept.stamp();
  }
  state.clear_is_live();
  if (control::encode(state) == control::encode(kept)) return;
  kept = std::move(state);
  unsaved_[key_of(kept.node())] = control::to_stored(kept);
}

void LatestStateKeeper::erase(Uid node) {
  if (states_.erase(node) > 0) unsaved_[key_of(node)] = std::nullopt;
}

proto::LatestReceipt LatestStateKeeper::receipt() const {
  proto::LatestReceipt receipt;
  receipt.set_list(list_);
  receipt.set_revision(revision_);
  receipt.set_holds_any(!states_.empty());
  return receipt;
}

void LatestStateKeeper::keep(const proto::FilePlace& place) {
  if (place.command() != head_.playback().command()) return;
  if (place.jumps() == file_place().jumps() && place.jump_count() == file_place().jump_count()) return;
  *head_.mutable_file_place() = place;
  unsaved_[kHeadKey] = control::to_stored(head_);
  due_ = {};
}

void LatestStateKeeper::hear_question() {
  if (states_.empty()) return;
  is_asked_ = true;
  due_ = {};
}

std::optional<proto::LatestStates> LatestStateKeeper::next_page(Uid show, LocalTime now) {
  if (now < page_due_) return std::nullopt;
  if (!keeps(show)) {
    is_asked_ = false;
    next_node_.reset();
  }
  if (!next_node_) {
    if (!std::exchange(is_asked_, false)) return std::nullopt;
    next_node_ = 0;
    answer_began_ = now;
  }
  proto::LatestStates page;
  *page.mutable_playback() = head_.playback();
  auto next = states_.lower_bound(*next_node_);
  for (; next != states_.end() && !control::is_full(page); ++next) *page.add_states() = next->second;
  next_node_ = next == states_.end() ? std::nullopt : std::optional(next->first);
  page_due_ = std::max(now + kBetweenPages, next_node_ ? now : answer_began_ + kBetweenAnswers);
  return page;
}

/// A record that is damaged is as good as absent, and then the device plays.
void LatestStateKeeper::load(const Contents& contents) {
  if (list_ != 0) {
    // The disk has opened late, and a leader has said more. Only what that leader names may stay.
    for (const auto& [key, value] : contents) unsaved_.try_emplace(key, std::nullopt);
    return;
  }
  for (const auto& [key, value] : contents) {
    if (key == kHeadKey) {
      head_ = control::from_stored<proto::LatestHead>(value).value_or(head_);
    } else if (const auto state = control::from_stored<proto::LatestState>(value);
               state && key_of(state->node()) == key) {
      states_[state->node()] = *state;
    } else {
      unsaved_[key] = std::nullopt;
    }
  }
  is_asked_ = true;  // by any device that started first
}

LocalTime LatestStateKeeper::run_disk(LocalTime now) {
  while (const std::optional<platform::DiskEvent> event = disk_.poll(now)) {
    has_read_disk_ = true;
    if (const auto* opened = std::get_if<platform::DiskOpened>(&*event)) {
      load(opened->contents);
    } else if (state_ == Disk::opening) {
      continue;
    } else if (!std::holds_alternative<platform::DiskCommitted>(*event)) {
      unsaved_.merge(saving_);
    }
    saving_.clear();
    state_ = Disk::idle;
  }
  if (state_ != Disk::idle || unsaved_.empty()) return LocalTime::never();
  if (now < save_after_) return save_after_;
  save_after_ = now + kBetweenSaves;
  state_ = Disk::writing;
  saving_ = std::exchange(unsaved_, {});
  disk_.commit(saving_, now);
  return LocalTime::never();
}

}  // namespace corvane::nodes
