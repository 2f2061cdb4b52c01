#include "api/zone_limit.hpp"

#include <set>

#include "show/names.hpp"

namespace corvane::api {
namespace {

/// By a comparison, so that whatever else a patch may come to carry is refused too.
bool has_only_edits(const control::Patch& patch) {
  const control::Patch plain{.edits = patch.edits, .together = patch.together};
  return digest_of_request(control::Request{.action = patch}) == digest_of_request(control::Request{.action = plain});
}

}  // namespace

Result<> check_zones(const Caller& caller, const control::Request& request, const show::Show& show) {
  const auto* patch = std::get_if<control::Patch>(&request.action);
  if (!patch || !has_only_edits(*patch)) return fail("{}, and this needs an operator's", describe_token(caller));
  // By its time the device may be in another zone.
  if (request.at) return fail("{}, which cannot arm a change for later", describe_token(caller));

  std::set<std::string_view> allowed;
  for (const show::Node& node : show.nodes) {
    if (!node.removed && !node.zone.empty() && show::matches_any(caller.zones, node.zone)) allowed.insert(node.name);
  }
  for (const control::Edit& edit : patch->edits) {
    if (!allowed.contains(edit.receiver))
      return fail("{}, and {:.64} is no device there", describe_token(caller), edit.receiver);
  }
  return {};
}

}  // namespace corvane::api
