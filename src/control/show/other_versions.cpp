#include "control/show/other_versions.hpp"

#include <algorithm>

namespace corvane::control {
namespace {

/// A version's number has 52 bits in a media packet. No honest one comes near that.
constexpr ShowVersion kHighestNumber = ShowVersion{3} << 50;

}  // namespace

void OtherVersions::survey(Generation oldest_accepted, std::optional<Holder> source, LocalTime now) {
  std::map<std::uint64_t, OtherVersion> before = std::exchange(versions_, {});
  const auto note = [&](const ShowId& id) -> OtherVersion* {
    if (id.uid != show_.uid || id.version == 0 || id.version > kHighestNumber) return nullptr;
    if (register_.is_founded() && includes(register_.running().version(), id)) return nullptr;
    const auto [found, is_new] = versions_.try_emplace(id.digest, OtherVersion{id, now});
    if (const auto known = before.find(id.digest); is_new && known != before.end())
      found->second = {id, known->second.since, std::move(known->second.value)};
    return &found->second;
  };
  for (const auto& [holder, box] : boxes_.all()) {
    if (!box.is_in_reach(now) || (box.signer.generation < oldest_accepted && !box.has_place())) continue;
    if (OtherVersion* runs = note(box.runs())) runs->boxes.push_back(&box);
    const auto tried = unreadable_.find(holder);
    if (tried != unreadable_.end() && tried->second == box.report.copy().digest()) continue;
    OtherVersion* copied = note(id_of(box.report.copy().version()));
    if (!copied || copied->value || (copied->source && copied->source->signer.holder == source)) continue;
    if (!copied->source || holder == source || box.heard > copied->source->heard) copied->source = &box;
  }
  std::ranges::for_each(register_.forked_values(), note);
}

void OtherVersions::take(const proto::CopyId& copy, const std::optional<proto::RegisterValue>& value) {
  for (auto& [digest, version] : versions_) {
    if (value && id_of(*value) == version.id) {
      version.value = value;
    } else if (version.source && version.source->report.copy().digest() == copy.digest()) {
      unreadable_[version.source->signer.holder] = copy.digest();
    }
  }
}

std::size_t OtherVersions::followers(const proto::ShowVersion& version, const proto::ShowVersion& unless,
                                     LocalTime now) const {
  return std::ranges::count_if(boxes_.all(), [&](const auto& each) {
    const Box& box = each.second;
    return box.is_in_reach(now) && box.runs().version > 0 && includes(version, box.runs()) &&
           !includes(unless, box.runs());
  });
}

const OtherVersion* OtherVersions::preferred(LocalTime now) const {
  const OtherVersion* best = nullptr;
  for (const auto& [digest, other] : versions_) {
    if (!other.value) continue;
    const proto::ShowVersion& rival = (best ? *best->value : register_.running()).version();
    const proto::ShowVersion& version = other.value->version();
    if (best && includes(rival, other.id)) continue;
    if (!rival.has_id() || (best && includes(version, best->id)) ||
        followers(version, rival, now) > followers(rival, version, now))
      best = &other;
  }
  return best;
}

}  // namespace corvane::control
