#include "api/zone_limit.hpp"

#include <set>

#include "control/limits.hpp"
#include "show/names.hpp"

namespace corvane::api {
namespace {

/// By a comparison, so that whatever else a patch may come to carry is refused too.
bool has_only_edits(const control::Patch& patch) {
  const control::Patch plain{.edits = patch.edits, .together = patch.together, .settings = patch.settings};
  return digest_of_request(control::Request{.action = patch}) == digest_of_request(control::Request{.action = plain});
}

/// Whether a name or a pattern matches some device, and none outside `zones`.
bool is_within(std::span<const std::string> zones, const std::string& receiver, const show::Show& show) {
  const bool is_pattern = show::is_pattern(receiver);
  bool has_match = false;
  for (const show::Node& node : show.nodes) {
    if (node.removed || !(is_pattern ? node.outputs > 0 && show::matches(receiver, node.name) : node.name == receiver))
      continue;
    if (node.zone.empty() || !show::matches_any(zones, node.zone)) return false;
    has_match = true;
  }
  return has_match;
}

}  // namespace

bool is_quick_to_check(const control::Request& request) {
  constexpr std::size_t kFewEdits = 256;
  constexpr std::size_t kFewNames = 8;
  const auto* patch = std::get_if<control::Patch>(&request.action);
  return !patch ||
         (patch->edits.size() + patch->settings.size() <= kFewEdits && receiver_names(request).size() <= kFewNames);
}

Result<> check_zones(const Caller& caller, const control::Request& request, const show::Show& show) {
  const auto* patch = std::get_if<control::Patch>(&request.action);
  if (!patch || !has_only_edits(*patch)) return fail("{}, and this needs an operator's", describe_token(caller));
  // The plant would take it for the Undo of an operator's recall. See RecallHistory.
  if (request.id.find("-undoes-") != std::string::npos)
    return fail("{}, which cannot undo a recall; give the request another id", describe_token(caller));
  // By its time the device may be in another zone.
  if (request.at) return fail("{}, which cannot arm a change for later", describe_token(caller));

  std::set<std::string> receivers;
  for (const control::Edit& edit : patch->edits) receivers.insert(edit.receiver);
  for (const control::OutputEdit& edit : patch->settings) {
    using enum control::Setting;
    if (edit.setting != mute && edit.setting != gain && edit.setting != polarity && edit.setting != tone)
      return fail("{}, and locks and alarms need an operator's", describe_token(caller));
    receivers.insert(edit.receiver);
  }
  if (std::cmp_greater(std::ranges::count_if(receivers, show::is_pattern), control::kMostPatterns))
    return fail("a request holds at most {} patterns", control::kMostPatterns);
  for (const std::string& receiver : receivers) {
    if (receiver.size() > control::kLongestName || !is_within(caller.zones, receiver, show))
      return fail("{}, and {:.64} is not within that", describe_token(caller), receiver);
  }
  return {};
}

}  // namespace corvane::api
