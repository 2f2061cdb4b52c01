#include "control/table/op_inbox.hpp"

#include <algorithm>

#include "control/keyring.hpp"
#include "control/table/step.hpp"

namespace corvane::control {

bool OpInbox::hear(proto::Ops&& ops) {
  said_.heard_on_both = std::max(said_.heard_on_both, ops.heard_on_both());
  if (ops.sequence() < said_.sequence) return true;
  said_.sequence = ops.sequence();
  said_.released = std::max(said_.released, ops.released());
  if (ops.lock() != 0 && ops.released() == said_.released) {
    said_.lock = {ops.released() + 1, ops.lock()};
    unlock();
  }
  said_.is_new = true;
  said_.has_more = ops.has_more();
  said_.ops.clear();
  for (proto::Op& op : *ops.mutable_ops()) {
    if (!is_valid(op)) return false;
    if (op.batch() > 0) attachment_.set_held(op.batch());
    said_.ops.push_back(std::move(op));
  }
  return true;
}

void OpInbox::hear(const proto::Release& release) {
  if (release.leader() != said_.leader) return;
  said_.offered = lock_of(release.secret());
  unlock();
}

// A Release may overtake the operations that it is for.
void OpInbox::unlock() {
  if (said_.offered == said_.lock.digest) said_.released = std::max(said_.released, said_.lock.batch);
}

void OpInbox::date_tones(LocalTime now) {
  for (const proto::Op& op : said_.ops) {
    if (!op.patch().edits().empty() && op.patch().edits(0).has_tone()) said_.tones_heard.try_emplace(op.request(), now);
  }
}

Duration OpInbox::take_wait_of_tone(RequestKey request, LocalTime now) {
  const auto heard = said_.tones_heard.extract(request);
  return heard ? now - heard.mapped() : 0ns;
}

void OpInbox::end_turn(LocalTime now) {
  // The leader answers each report, so the same held operations are not reported again within this.
  constexpr Duration kHeldRepeat = 10ms;
  if (std::exchange(said_.is_new, false) && now >= held_told_at_ + kHeldRepeat &&
      std::ranges::any_of(said_.ops, [this](const proto::Op& op) { return is_held(op); })) {
    held_told_at_ = now;
    attachment_.hurry();
  }
}

}  // namespace corvane::control
