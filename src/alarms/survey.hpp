// All that a controller knows of the plant at one moment. Alarms come from this and the show file, and nothing else.
#pragma once

#include <algorithm>
#include <span>

#include "control/controller_api.hpp"

namespace corvane::alarms {

/// A scheduled NMOS activation that did not take effect.
struct FailedActivation {
  NodeId device = 0;
  std::uint32_t output = 0;
  std::string reason;
};

struct Survey {
  control::Leadership leadership;
  std::optional<ShowTime> time;
  std::vector<control::ListedDevice> devices;
  std::vector<control::Notice> notices;
  std::vector<control::Notice> colleagues{};
  std::vector<control::Trouble> troubles{};
  control::KeyProgress keys{};
  std::vector<std::string> unheard_keepers{};
  bool is_on_trunks = false;
  Duration since_swamped = Duration::max();
  std::vector<FailedActivation> failed_activations{};  ///< of() leaves these to the NMOS node
  bool may_lack_activations = false;                   ///< likewise: another store had what clients scheduled

  static Survey of(const control::ControllerApi& desk) {
    return {desk.leadership(),   desk.show_time(),    desk.devices(), desk.notices(std::nullopt),
            desk.colleagues(),   desk.troubles(),     desk.keys(),    desk.unheard_keepers(),
            desk.is_on_trunks(), desk.since_swamped()};
  }

  /// Whether a node may seem silent only because the controller has lost its reports.
  bool may_have_missed_reports() const;
};

/// A survey's status reports by node, and how far each can still be believed.
class Hearsay {
 public:
  /// It has missed a status report. That proves nothing, but what it last said may be out of date.
  static constexpr Duration kQuiet = control::kStatusReportInterval + 150ms;
  /// It has missed three.
  static constexpr Duration kSilent = 3 * control::kStatusReportInterval + 100ms;

  Hearsay(const Survey& survey, std::size_t nodes)
      : notices_(nodes), colleagues_(survey.colleagues), is_on_trunks_(survey.is_on_trunks) {
    for (const control::Notice& notice : survey.notices) {
      if (notice.node < nodes) notices_[notice.node] = &notice;
    }
  }

  bool is_on_trunks() const { return is_on_trunks_; }

  Duration age(NodeId node, Leg leg) const { return notices_[node] ? notices_[node]->age[leg] : Duration::max(); }
  Duration age(NodeId node) const { return std::min(age(node, Leg::red), age(node, Leg::blue)); }
  bool was_ever_heard(NodeId node) const { return age(node) != Duration::max(); }
  bool is_quiet(NodeId node) const { return age(node) > kQuiet; }
  bool is_silent(NodeId node) const { return age(node) > kSilent; }

  bool is_silent_controller(NodeId node) const {
    const auto heard = std::ranges::find(colleagues_, node, &control::Notice::node);
    return heard == colleagues_.end() || std::min(heard->age.red, heard->age.blue) > kSilent;
  }

  /// Null once the node is silent.
  const control::StatusReport* from(NodeId node) const { return is_silent(node) ? nullptr : &notices_[node]->report; }

  const control::PortReport* on(NodeId node, PortId port) const {
    const control::StatusReport* report = from(node);
    return report && port < report->ports.size() ? &report->ports[port] : nullptr;
  }

 private:
  std::vector<const control::Notice*> notices_;
  std::span<const control::Notice> colleagues_;
  bool is_on_trunks_;
};

inline bool Survey::may_have_missed_reports() const { return since_swamped < Hearsay::kSilent; }

}  // namespace corvane::alarms
