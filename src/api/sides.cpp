#include "api/sides.hpp"

#include <fmt/format.h>

namespace corvane::api {

std::string digest_of_sides(control::ControllerApi& desk) {
  std::string text = fmt::format("{}", desk.show()->digest);
  for (const control::Fork& fork : desk.forks())
    text += fmt::format(" {} {} {} {} {}", fork.show.digest, fork.show.document.size(), fork.is_preferred,
                        fork.sides.size(), fork.playing.size());
  for (const control::ListedDevice& device : desk.devices())
    text += fmt::format(" {} {}", device.reconciled, device.same_routes_since);
  return fmt::format("{:016x}", control::key_of(text));
}

control::Reply submit(control::ControllerApi& desk, const ShowRequest& asked) {
  const std::optional<control::Reply> earlier = desk.reply(asked.request.id);
  const bool is_taken = earlier && earlier->outcome != control::Outcome::unavailable;
  if (is_taken || !asked.if_sides || *asked.if_sides == digest_of_sides(desk)) return desk.submit(asked.request);
  return {.id = asked.request.id,
          .outcome = control::Outcome::unavailable,
          .reason = kSidesHaveChanged,
          .wait = control::Wait::sides_changed};
}

}  // namespace corvane::api
