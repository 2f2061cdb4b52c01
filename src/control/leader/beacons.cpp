#include "control/leader/beacons.hpp"

#include "control/leader/term.hpp"

namespace corvane::control {
namespace {

/// A plant's boxes start with its controller or soon after, and none can report before it has heard a beacon.
constexpr Duration kPlantStarting = 3s;
constexpr Duration kBeaconsAtStart = 100ms;

}  // namespace

Beacons::Beacons(const ControllerParts& parts, LeaderRole& role, Life life, bool calls_nodes)
    : show_(parts.show),
      key_server_(parts.key_server),
      outlet_(parts.outlet),
      now_(parts.now),
      role_(role),
      calls_nodes_(calls_nodes),
      greeting_{.life = life},
      greet_at_(now_()) {
  if (outlet_.keys().ring().is_secret()) greeting_.echo = 0;
}

void Beacons::hear(Uid controller, const Beacon& beacon) {
  Rivals* rivals = role_.rivals();
  std::optional<proto::Claim> claim;
  for (const KeyGeneration& generation : outlet_.keys().ring().generations) {
    if (const auto fields = decrypt(beacon.claim, derive_key(generation.secret, "claim")))
      claim = decode<proto::Claim>(*fields);
  }
  if (controller == show_.own_uid() && beacon.life != greeting_.life && !beacon.claim.empty() &&
      !(claim && claim->waits()))
    namesake_heard_ = now_();
  if (claim && rivals) rivals->hear(*claim, now_());
}

void Beacons::answer(const Order& challenge) {
  if (challenge.life != greeting_.life || challenge.sequence != greeting_.sequence) return;
  if (std::exchange(greeting_.echo, challenge.id) != challenge.id) hurry();
}

/// A node keeps one address for each controller of the show, for as long as beacons come from there. So of two machines
/// that run as one controller, the one that stands by must send the nodes none.
bool Beacons::leaves_nodes_to_namesake() const {
  const Rivals* rivals = role_.rivals();
  const bool stands_by = !rivals || rivals->needs_command();
  return stands_by && namesake_heard_ && now_() - *namesake_heard_ < 3 * kStatusReportInterval;
}

/// A standby has nothing else to send, and its link lights stay on if it hangs.
LocalTime Beacons::run() {
  Rivals* rivals = role_.rivals();
  if (show_.colleagues().empty() && !calls_nodes_) return LocalTime::never();
  if (now_() < greet_at_ && !(rivals && rivals->is_urgent())) return greet_at_;
  ++greeting_.sequence;
  const Keyring& ring = outlet_.keys().ring();
  greeting_.keys = {ring.oldest().number, ring.newest().number, ring.newest().number};
  Beacon beacon{greeting_.life, greeting_.sequence, addresses_.red.bits, addresses_.blue.bits};
  if (calls_nodes_ && !leaves_nodes_to_namesake()) key_server_.send(ControlTransport::kEveryone, beacon);
  // The oldest generation is the likeliest to be in another controller's key file.
  if (rivals) beacon.claim = encrypt(encode(rivals->claim(now_())), derive_key(ring.oldest().secret, "claim"));
  if (calls_nodes_ && rivals) key_server_.send(ControlTransport::kAllControllers, beacon);
  for (const Uid colleague : show_.colleagues()) {
    key_server_.send(colleague, greeting_);
    if (rivals && !calls_nodes_) key_server_.send(colleague, beacon);
  }
  const BoxDirectory* boxes = calls_nodes_ && role_.term() ? &role_.term()->show().boxes() : nullptr;
  const bool calls_boxes = boxes && boxes->open_for(now_()) < kPlantStarting && !boxes->has_heard_all();
  return greet_at_ = now_() + (calls_boxes ? kBeaconsAtStart : kStatusReportInterval);
}

}  // namespace corvane::control
