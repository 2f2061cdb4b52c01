#include "control/leader/mute_bypass.hpp"

#include <algorithm>

#include "control/leader/leaderless_mutes.hpp"
#include "control/leader/outcomes.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

/// As many as can wait for the controller.
constexpr std::size_t kMostSent = 4096;

}  // namespace

void MuteBypass::run(const Plant& plant, const Mirrors& mirrors, const Outcomes& outcomes,
                     const std::function<void()>& work) {
  if (!runner_ || plant_ != nullptr) return work();
  heard_.clear();
  for (const Plant::Device& device : plant.devices) {
    const auto mirror = device.removed ? mirrors.end() : mirrors.find(device.uid);
    if (mirror == mirrors.end()) continue;
    if (const std::optional<Status>& status = mirror->second.link().status())
      heard_.push_back({&device, &*status, &mirror->second.table()});
  }
  ticket_ = outcomes.ticket();
  known_ = {outcomes.log().sorted_keys(), outcomes.refusals().sorted_keys(), outcomes.sorted_keys_in_register()};
  plant_ = &plant;
  runner_(work);
  plant_ = nullptr;
}

bool MuteBypass::is_known(RequestKey request, std::uint64_t digest) const {
  return request == in_hand_ ||
         std::ranges::any_of(sent_, [&](const auto& it) { return it.first == request && it.second != digest; }) ||
         std::ranges::any_of(known_, [&](const auto& keys) { return std::ranges::binary_search(keys, request); }) ||
         std::ranges::any_of(heard_, [&](const Heard& it) { return it.table->receipt(request, digest) != nullptr; });
}

std::size_t MuteBypass::send(const Request& request, std::optional<ShowVersion> up_to) {
  const bool is_stale = request.ticket.value_or(0) != 0 && request.ticket != ticket_;
  if (plant_ == nullptr || is_stale || !(request.who.empty() || is_name(request.who)) || !is_of_mutes(request) ||
      !std::ranges::all_of(std::get<Patch>(request.action).settings, &OutputEdit::value))
    return 0;
  const RequestKey key = key_of(request.id);
  const std::uint64_t digest = digest_of_request(request);
  if (is_known(key, digest)) return 0;
  LeaderlessMutes mutes(*plant_, sender_, 0);
  mutes.submit(request, up_to, {});
  const std::size_t sent =
      std::ranges::count_if(heard_, [&](const Heard& it) { return mutes.send(it.device->uid, *it.status, false, {}); });
  if (sent > 0) sent_.emplace_back(key, digest);
  if (sent_.size() > kMostSent) sent_.pop_front();
  return sent;
}

bool MuteBypass::has_sent(RequestKey request, std::uint64_t digest) const {
  return std::ranges::count(sent_, std::pair(request, digest)) > 0;
}

Reply MuteBypass::submit(const Request& request, const std::function<Reply(bool was_sent)>& to_leader) {
  const RequestKey key = key_of(request.id);
  const auto is_it = [key](const auto& it) { return it.first == key; };
  const auto sent = std::ranges::find_if(sent_, is_it);
  if (sent == sent_.end()) {
    in_hand_ = key;
    Reply reply = to_leader(false);
    in_hand_ = 0;
    return reply;
  }
  if (sent->second != digest_of_request(request))
    return {request.id, Outcome::unavailable, Refusal::id_reused, "a mute has its id; give each request its own"};
  Reply reply = to_leader(true);
  if (reply.outcome != Outcome::unavailable) std::erase_if(sent_, is_it);
  return reply;
}

}  // namespace corvane::control
