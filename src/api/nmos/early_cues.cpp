#include "api/nmos/early_cues.hpp"

#include "api/request_reader.hpp"
#include "control/early_cues.hpp"

namespace corvane::api::nmos {
namespace {

using control::Outcome;

constexpr Duration kPatience = 5s;
constexpr Duration kGlance = 20ms;
constexpr Duration kPauseForOthers = 2s;

/// Half of the cues that a receiver can have waiting. The crew's recalls need the others.
constexpr std::size_t kMostAtADevice = 128;
/// A cue takes its stream's room on the links. So that of a picture, or of more channels, is armed only this early.
constexpr int kMostLightChannels = 8;
constexpr Duration kHeavyLead = 60s;

std::string prefix_of(std::uint32_t output) { return fmt::format("{}{}-", control::kEarlyCue, output + 1); }

/// Tells the activation and its edit. The rest of an id lets an edit that was withdrawn be armed again.
std::string stem_of(const std::string& cue) { return cue.substr(0, cue.rfind('-')); }

}  // namespace

std::vector<std::string> EarlyCues::of(const control::ListedDevice& device, std::uint32_t output) {
  std::vector<std::string> cues;
  for (const control::ListedCue& cue : device.cues) {
    if (cue.request.starts_with(prefix_of(output))) cues.push_back(cue.request);
  }
  return cues;
}

bool EarlyCues::is_light(const control::Edit& edit) const {
  const auto is_narrow = [](const auto& format) {
    const auto* audio = std::get_if<media::AudioFormat>(&format);
    return audio && audio->channels <= kMostLightChannels;
  };
  if (edit.foreign) return is_narrow(edit.foreign->format);
  const auto own = std::ranges::find(service_.listed.streams, edit.stream, &show::Stream::name);
  return own == service_.listed.streams.end() || is_narrow(own->media.format);
}

bool EarlyCues::take_place(NodeId node, const control::Request& cue) {
  std::map<std::string, Place>& places = places_[node];
  std::erase_if(places, [&](const auto& it) { return it.second.at < service_.lookout.survey().time; });
  if (places.size() < kMostAtADevice) places.emplace(stem_of(cue.id), Place{cue.at.value_or(ShowTime{})});
  return places.contains(stem_of(cue.id));
}

std::string EarlyCues::keep(const control::ListedDevice& device, std::uint32_t output, const Diary::Entry& activation,
                            const control::Patch& patch) {
  std::vector<std::string> others = of(device, output);
  if (patch.edits.empty()) {
    withdraw(others, activation.who);
    return {};
  }
  control::Request request{activation.request, activation.who, patch, activation.at};
  request.id = fmt::format("{}{:016x}-{:x}", prefix_of(output), digest_of_request(request), device.same_routes_since);
  const bool is_armed =
      std::erase_if(others, [&](const std::string& it) { return stem_of(it) == stem_of(request.id); }) > 0;
  withdraw(others, activation.who);
  const std::vector<control::Trouble>& troubles = service_.lookout.survey().troubles;
  if (is_armed || std::ranges::count(troubles, control::Trouble::Kind::second_store, &control::Trouble::kind) == 0)
    return {};
  const bool is_soon = activation.at - kHeavyLead < service_.lookout.survey().time;
  if (!(is_soon || is_light(patch.edits.front())) || !take_place(device.node, request)) return {};
  const std::string stem = stem_of(request.id);
  const Place& place = places_[device.node][stem];
  if (StatusPoller::now() < place.resumes) return {};
  request.id += fmt::format(".{}", place.withdrawals);
  service_.hatch.ask(
      [request, version = service_.version](control::ControllerApi& desk) mutable {
        request.ticket = desk.ticket();
        return desk.show()->version == version ? desk.submit(request) : control::Reply{};
      },
      [this, node = device.node, stem](const control::Reply& reply) {
        // The leader has withdrawn it to make room for a request, which is to have that room first.
        const auto lost = places_[node].find(stem);
        if (reply.outcome != Outcome::superseded || lost == places_[node].end()) return;
        ++lost->second.withdrawals;
        lost->second.resumes = StatusPoller::now() + kPauseForOthers;
      });
  return request.id;
}

void EarlyCues::await(const std::string& cue, Duration deadline, const std::function<void()>& then) {
  if (cue.empty() || StatusPoller::now() >= deadline) return then();
  service_.hatch.ask(
      [cue](control::ControllerApi& desk) { return desk.reply(cue); },
      [=, this](const std::optional<control::Reply>& reply) {
        if (!reply || reply->outcome != Outcome::pending || reply->receivers.empty() || reply->receivers[0].version > 0)
          return then();
        service_.server->after(kGlance, [=, this] { await(cue, deadline, then); });
      });
}

void EarlyCues::withdraw(const std::vector<std::string>& cues, const std::string& who,
                         const std::function<void(bool)>& then) {
  std::vector<control::Request> withdrawals;
  withdrawals.reserve(cues.size());
  for (const std::string& cue : cues)
    withdrawals.push_back({"nmos-" + fresh_request_id(), who, control::Withdraw{cue}});
  for (auto& [node, places] : places_) {
    for (const std::string& cue : cues) places.erase(stem_of(cue));
  }
  if (!withdrawals.empty()) return submit(withdrawals, StatusPoller::now() + kPatience, then);
  if (then) then(true);
}

void EarlyCues::submit(const std::vector<control::Request>& withdrawals, Duration deadline,
                       const std::function<void(bool)>& then) {
  service_.hatch.ask(
      [withdrawals](control::ControllerApi& desk) {
        bool are_saved = true;
        for (const control::Request& each : withdrawals) {
          const Outcome outcome = desk.submit(each).outcome;
          are_saved &= outcome == Outcome::acknowledged || outcome == Outcome::unprotected;
        }
        return are_saved;
      },
      [=, this](bool are_saved) {
        if (!then) return;
        if (are_saved || StatusPoller::now() >= deadline) return then(are_saved);
        service_.server->after(kGlance, [=, this] { submit(withdrawals, deadline, then); });
      });
}

}  // namespace corvane::api::nmos
