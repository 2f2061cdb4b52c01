#include "control/show/voter_handover.hpp"

#include <algorithm>

#include "control/show/losses.hpp"

namespace corvane::control {

void VoterHandover::begin(ShowVersion version) {
  if (is_under_way()) return;
  version_ = version;
  old_voters_.clear();
  for (const Member& member : show_.members) {
    if (member.removed || !member.has_settings()) continue;
    const timing::Settings timing = show_.settings_of(member.node).timing;
    if (!timing.voter) continue;
    old_list_ = timing.voter_list;
    const Box* box = boxes_.box_of(member.uid);
    old_voters_.push_back({member.name, box ? std::optional(box->signer.holder) : std::nullopt});
  }
}

bool VoterHandover::has_left(const Voter& voter) const {
  const auto says_it_is_off = [&](const proto::ShowReceipt& receipt) {
    return receipt.version() >= version_ && covers(receipt.switched_off(), voter.name);
  };
  if (std::ranges::any_of(register_.running().receipts(), says_it_is_off)) return true;
  const Box* box = voter.box ? boxes_.find(*voter.box) : nullptr;
  if (box == nullptr) return false;
  if (box->member == nullptr) return box->runs().version == 0;
  return box->runs().version >= version_ && !(box->owes_save() && box->report.disk_works());
}

bool VoterHandover::is_under_way() const {
  if (old_voters_.empty() || id_of(register_.running()).version < version_) return false;
  const auto left = std::ranges::count_if(old_voters_, [this](const Voter& it) { return has_left(it); });
  return 2 * left < std::ssize(old_voters_);
}

bool VoterHandover::hear(const Box& box) {
  if (old_voters_.empty() || id_of(register_.running()).version < version_) return false;
  if (is_under_way()) return std::ranges::count(old_voters_, std::optional(box.signer.holder), &Voter::box) > 0;
  old_voters_.clear();
  return true;
}

bool VoterHandover::holds_back(const Box& box, const NodeSettings& settings) const {
  if (!settings.timing.voter || settings.timing.voter_list == old_list_ || !is_under_way()) return false;
  if (std::ranges::count(old_voters_, std::optional(box.signer.holder), &Voter::box) == 0) return true;
  // A quorum of those that stay on as voters has left the old list too.
  const auto has_left_for_good = [this](const Voter& voter) {
    const Box* its = voter.box ? boxes_.find(*voter.box) : nullptr;
    return has_left(voter) && !(its && its->has_place() && show_.settings_of(its->member->node).timing.voter);
  };
  const int quorum = settings.timing.voters / 2 + 1;
  return 2 * (quorum + std::ranges::count_if(old_voters_, has_left_for_good)) < std::ssize(old_voters_);
}

std::string VoterHandover::waits_for() const {
  if (!is_under_way()) return {};
  return std::ranges::find_if_not(old_voters_, [this](const Voter& it) { return has_left(it); })->name;
}

}  // namespace corvane::control
