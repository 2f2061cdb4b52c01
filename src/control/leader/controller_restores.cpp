// The part of the controller that answers what a restore asks before it acts.
#include "control/leader/controller.hpp"
#include "control/leader/term.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

/// The request may still be in the receiver's mailbox.
void add_mutes(const Mirror& mirror, RequestKey request, std::uint64_t digest, std::vector<ReceiverOutputs>& found) {
  const auto add = [&](std::uint32_t first, std::uint32_t count) {
    found.push_back({mirror.device().uid, {static_cast<media::OutputId>(first), static_cast<std::uint16_t>(count)}});
  };
  if (const proto::Receipt* receipt = mirror.receipt(request, digest)) {
    for (const proto::OutputRange& range : receipt->adjusted()) {
      if (has_set(*receipt, Setting::mute, range)) add(range.first(), range.count());
    }
  } else if (const Mailbox::Entry* entry = mirror.mailbox().find(request, digest)) {
    for (const proto::Edit& edit : entry->op.patch().edits()) {
      if (sets(edit, Setting::mute)) add(edit.route().output(), edit.route().count());
    }
  }
}

}  // namespace

std::uint64_t Controller::last_order() const { return term() ? term()->log().last_number() : 0; }

std::vector<ReceiverOutputs> Controller::mutes_set_after(std::uint64_t after) const {
  std::vector<ReceiverOutputs> found;
  if (!term()) return found;
  for (const LogEntry& line : term()->log().list(after, SIZE_MAX)) {
    const RequestKey request = key_of(line.id);
    const RequestLog::Entry* entry = term()->log().find(request);
    // Another restore's mutes are saved ones, which this one's replace.
    if (!entry || entry->recalls == kNoScene) continue;
    for (const Uid uid : term()->receivers().may_know(request, entry->digest))
      add_mutes(term()->receivers().at(uid), request, entry->digest, found);
  }
  return found;
}

}  // namespace corvane::control
