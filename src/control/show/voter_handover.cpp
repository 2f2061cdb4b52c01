#include "control/show/voter_handover.hpp"

#include <algorithm>

#include "control/show/losses.hpp"

namespace corvane::control {
namespace {

std::uint32_t voter_list_of(const CompiledShow& show) {
  const auto is_host = [](const Member& it) { return !it.removed && it.has_settings(); };
  const auto host = std::ranges::find_if(show.members, is_host);
  return host == show.members.end() ? 0 : show.settings_of(host->node).timing.voter_list;
}

bool is_voter(const CompiledShow& show, const Member& member) {
  return !member.removed && member.has_settings() && show.settings_of(member.node).timing.voter;
}

}  // namespace

void note_old_voters(const CompiledShow& show, const CompiledShow& next, const BoxDirectory& boxes,
                     proto::ShowReceipt& reset) {
  if (voter_list_of(show) == voter_list_of(next)) return;
  reset.set_old_voter_list(voter_list_of(show));
  for (const Member& member : show.members) {
    if (!is_voter(show, member)) continue;
    const Box* box = boxes.box_of(member.uid);
    proto::OldVoter& voter = *reset.add_old_voters();
    voter.set_name(member.name);
    voter.set_box(box ? box->signer.holder : holder_of(member.boxes.empty() ? member.name : member.boxes.front()));
  }
}

bool VoterHandover::has_reset(const Box& box, const proto::ShowReceipt& reset) const {
  return box.runs().version >= reset.version() && includes(register_.running().version(), box.runs());
}

bool VoterHandover::has_left(const proto::OldVoter& voter, const proto::ShowReceipt& reset) const {
  if (covers(reset.switched_off(), voter.name())) return true;
  const Box* box = boxes_.find(voter.box());
  if (box == nullptr) return false;
  if (box->member == nullptr) return box->runs().version == 0;
  return has_reset(*box, reset) && !(box->owes_save() && box->report.disk_works());
}

bool VoterHandover::have_enough_left(const proto::ShowReceipt& reset) const {
  const auto left = std::ranges::count_if(reset.old_voters(), [&](const auto& it) { return has_left(it, reset); });
  return 2 * left >= reset.old_voters_size();
}

bool VoterHandover::hear(const Box& box) {
  bool has_ended = false;
  for (const proto::ShowReceipt& reset : register_.running().receipts()) {
    if (reset.old_voters().empty() || ended_.contains(reset.request())) continue;
    // An earlier leader has seen it end, though the old voters may be off by now.
    const bool votes = box.member && box.runs() == id_of(register_.running()) && !box.report.withholds_vote() &&
                       is_voter(show_, *box.member);
    if (votes || have_enough_left(reset)) has_ended |= ended_.insert(reset.request()).second;
  }
  return has_ended;
}

std::string VoterHandover::waits_for() const {
  for (const proto::ShowReceipt& reset : register_.running().receipts()) {
    if (ended_.contains(reset.request()) || have_enough_left(reset)) continue;
    // A later reset may have gone back to the old voters.
    if (voter_list_of(show_) == reset.old_voter_list()) continue;
    return std::ranges::find_if_not(reset.old_voters(), [&](const auto& it) { return has_left(it, reset); })->name();
  }
  return {};
}

}  // namespace corvane::control
