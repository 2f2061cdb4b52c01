#include "control/show/box_directory.hpp"

#include <algorithm>

namespace corvane::control {
namespace {

constexpr std::size_t kMostStrangers = 1024;

}  // namespace

void BoxDirectory::index_members() {
  by_uid_.clear();
  by_box_.clear();
  places_ = 0;
  for (const Member& member : show_.members) {
    if (!member.has_settings()) continue;
    by_uid_[member.uid] = &member;
    places_ += !member.removed;
    for (const std::string& box : member.boxes) by_box_[box] = &member;
  }
  placeless_.clear();
  for (auto& [holder, box] : boxes_) {
    box.member = member_for(box.report);
    if (!box.has_place()) placeless_.insert(holder);
  }
}

const Member* BoxDirectory::member(Uid node) const {
  const auto found = by_uid_.find(node);
  return found == by_uid_.end() ? nullptr : found->second;
}

const Member* BoxDirectory::member_for(const proto::ShowReport& report) const {
  const auto found = by_box_.find(report.box());
  if (found == by_box_.end()) return nullptr;
  return report.is_grandmaster() == (found->second->role == Member::Role::grandmaster) ? found->second : nullptr;
}

const Box* BoxDirectory::hear(ControlTransport::Signer signer, proto::ShowReport&& report, std::uint64_t digest,
                              LocalTime now) {
  const Member* member = member_for(report);
  const bool is_new = !boxes_.contains(signer.holder);
  if (is_new && !member && boxes_.size() >= by_box_.size() + kMostStrangers) return nullptr;
  Box& box = boxes_[signer.holder];
  if (report.life() == box.report.life() && report.sequence() <= box.report.sequence()) return nullptr;
  if (!first_heard_ || now - last_heard_ >= kListening) silence_ended_ = now;
  if (!first_heard_) first_heard_ = now;
  last_heard_ = now;
  box = {
      std::move(report), signer, now, is_new || now - box.heard >= kListening ? now : box.steady_since, member, digest};
  if (!box.has_place()) placeless_.insert(signer.holder);
  return &box;
}

bool BoxDirectory::has_report(Holder box, std::uint64_t digest) const {
  const Box* found = find(box);
  return found && found->digest == digest;
}

const Box* BoxDirectory::find(Holder box) const {
  const auto found = boxes_.find(box);
  return found == boxes_.end() ? nullptr : &found->second;
}

const Box* BoxDirectory::box_of(Uid node) const {
  const Member* place = member(node);
  if (!place) return nullptr;
  const Box* last = nullptr;
  for (const std::string& name : place->boxes) {
    const Box* box = find(holder_of(name));
    if (box && box->member == place && (!last || box->heard > last->heard)) last = box;
  }
  return last;
}

bool BoxDirectory::is_absent(Uid node, Uid witness, LocalTime now) const {
  const Box* heard = box_of(witness);
  const Box* missed = box_of(node);
  return heard && now - heard->heard < kListening && heard->heard - heard->steady_since >= kListening &&
         !(missed && missed->is_in_reach(now));
}

bool BoxDirectory::has_heard_all() const {
  return boxes_.size() >= places_ &&
         std::ranges::all_of(by_uid_, [&](const auto& each) { return each.second->removed || box_of(each.first); });
}

std::vector<std::string> BoxDirectory::unheard_keepers() const {
  std::vector<std::string> names;
  for (const Member& it : show_.members) {
    if (it.is_keeper && !it.removed && !box_of(it.uid)) names.push_back(it.name);
  }
  return names;
}

bool BoxDirectory::has_listened_since_silence(LocalTime now) const {
  const auto has_reported = [&](const auto& each) {
    const Box* box = box_of(each.first);
    return each.second->removed || (box && box->heard >= silence_ended_);
  };
  return first_heard_ && now - last_heard_ < kListening &&
         (now - silence_ended_ >= kListening || std::ranges::all_of(by_uid_, has_reported));
}

bool BoxDirectory::is_replaced(const Box& box) const {
  const Member* former = box.member || box.runs().uid != show_.uid ? nullptr : member(box.report.node());
  return former && !former->removed && std::ranges::count(former->former_names, box.report.box()) > 0;
}

std::vector<Stranger> BoxDirectory::strangers(LocalTime now) const {
  std::vector<Stranger> listed;
  for (const Holder holder : placeless_) {
    const Box& box = boxes_.at(holder);
    if (!box.has_place() && box.is_in_reach(now) && !is_replaced(box))
      listed.push_back({box.report.box(), box.report.is_grandmaster(), now - box.heard});
  }
  std::ranges::sort(listed, {}, &Stranger::name);
  return listed;
}

}  // namespace corvane::control
