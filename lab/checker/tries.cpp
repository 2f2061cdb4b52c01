#include "checker/tries.hpp"

#include <algorithm>

#include "checker/final_outcome_check.hpp"
#include "checker/limits.hpp"
#include "checker/turns.hpp"

namespace corvane::checker {

using evidence::Deed;

Tries::Tries(CheckContext& context, const std::map<NodeId, Rack>& racks, const TrueTime& now)
    : context_(context), racks_(racks), now_(now) {
  for (const Request& request : context.requests.all()) tries_.emplace(request.head.request, &request);
}

/// Once no copy of its effect is left, a retry may be refused. Once none of its refusal is, an old store may run it.
bool Tries::has_lost_its_receipt(const Tenure& tenure, const Request& request) const {
  return request.reply.order > 0 &&
         std::ranges::any_of(racks_.at(tenure.device).expected.double_losses(), [&](TrueTime at) {
           return (now_ < at) != (request.closed < at) && request.accepted < at;
         });
}

const Request* Tries::taken(const Tenure& tenure, evidence::NameKey id, std::optional<std::int64_t> date) const {
  const Lineage& lineage = context_.lineage;
  // A box may hold an operation through a restart of its leader. The operation's date tells which try it is.
  const auto is_after_date = [&](const Request& it) {
    const TrueTime later = now_ + kCueDoubt;  // by when a box that has just started has show time
    const Duration age = later - it.accepted + kCueDoubt / 5;
    return date && context_.show_times.reached(tenure.cables, media::time_of({*date}) + age, later) <= later;
  };
  const auto answered = [&](const Request& it) {
    return it.closed >= now_ && it.settled.contains(tenure.device) ? it.closed : TrueTime::never();
  };
  const auto offset = date ? context_.show_times.offset_from(tenure.cables, now_) : std::nullopt;
  // Two stores may read one request in different ways, and the box takes its leader's.
  const auto is_of_its_leader = [&](const Request& it) {
    return context_.has_separate_stores && tenure.leader && it.accepted <= now_ &&
           lineage.was_taken_by(*tenure.leader, id, it.accepted);
  };
  const auto [first, last] = tries_.equal_range(id);
  const bool has_leaders_try = std::any_of(first, last, [&](const auto& it) { return is_of_its_leader(*it.second); });
  const Request* dated = nullptr;
  const Request* latest = nullptr;
  for (auto each = first; each != last; ++each) {
    const Request& it = *each->second;
    if (it.accepted > now_ || !(may_take_effect(it, tenure.device) || has_lost_its_receipt(tenure, it))) continue;
    const bool has_date = offset && abs(media::time_of({*date}) - *offset - ShowTime{it.accepted.ns}) < kDateDoubt;
    const bool has_a_better = dated && is_of_its_leader(*dated) && !is_of_its_leader(it);
    if (has_date && !has_a_better &&
        !(dated && is_of_its_leader(*dated) == is_of_its_leader(it) && context_.has_separate_stores &&
          answered(*dated) < answered(it)))
      dated = &it;
    if (has_leaders_try && !is_of_its_leader(it)) continue;
    if (latest && is_after_date(it) && !is_after_date(*latest)) continue;
    // The other store's try may have waited at a controller that did not lead. The leader is the first to answer.
    if (latest && context_.has_separate_stores && answered(*latest) != answered(it)) {
      if (answered(it) < answered(*latest)) latest = &it;
      continue;
    }
    const evidence::VersionId read_by = lineage.latest_at(it.accepted);
    const bool is_ahead =
        !lineage.includes(tenure.held->version != 0 ? tenure.held->version : tenure.version, read_by) &&
        contains(lineage.times_with(read_by), it.accepted.ns);
    const bool was_led = intersects(lineage.times_with(0), between(it.accepted, now_ + 1ns));
    if (!latest || (was_led && !is_ahead && !lineage.was_behind(it.accepted, now_))) latest = &it;
  }
  return dated ? dated : latest;
}

bool Tries::was_over(const Request& request, NodeId device) const {
  if (request.head.deed != Deed::recall) return false;
  const auto [first, end] = tries_.equal_range(request.head.request);
  return std::any_of(first, end, [&](const auto& each) {
    const Request& it = *each.second;
    return it.closed < request.accepted && it.is_acknowledged() && !it.settled.contains(device) &&
           !may_be_forgotten(context_, it.head.request, it.closed, now_);
  });
}

}  // namespace corvane::checker
