#include "api/nmos/early_cues.hpp"

#include "api/request_reader.hpp"

namespace corvane::api::nmos {
namespace {

using control::Outcome;

constexpr Duration kPatience = 5s;
constexpr Duration kGlance = 20ms;

std::string prefix_of(std::uint32_t output) { return fmt::format("nmos-early-{}-", output + 1); }

}  // namespace

std::vector<std::string> EarlyCues::of(const control::ListedDevice& device, std::uint32_t output) {
  std::vector<std::string> cues;
  for (const control::ListedCue& cue : device.cues) {
    if (cue.request.starts_with(prefix_of(output))) cues.push_back(cue.request);
  }
  return cues;
}

std::string EarlyCues::keep(const control::ListedDevice& device, std::uint32_t output, const Diary::Entry& activation,
                            const std::optional<control::Edit>& edit) {
  std::vector<std::string> others = of(device, output);
  if (!edit) {
    withdraw(others, activation.who);
    return {};
  }
  control::Request request{activation.request, activation.who, control::Patch{{*edit}}, activation.at};
  request.id = fmt::format("{}{:016x}", prefix_of(output), digest_of_request(request));
  const bool is_armed = std::erase(others, request.id) > 0;
  withdraw(others, activation.who);
  const std::vector<control::Trouble>& troubles = service_.lookout.survey().troubles;
  if (is_armed || std::ranges::count(troubles, control::Trouble::Kind::second_store, &control::Trouble::kind) == 0)
    return {};
  service_.hatch.ask(
      [request, version = service_.version](control::ControllerApi& desk) mutable {
        request.ticket = desk.ticket();
        return desk.show()->version == version ? desk.submit(request) : control::Reply{};
      },
      [](const control::Reply&) {});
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
