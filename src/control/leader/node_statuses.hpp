// The latest status report of each node and of each other controller, listed by their positions in the show.
#pragma once

#include <optional>
#include <vector>

#include "control/leader/controller_show.hpp"
#include "control/leader/status_cache.hpp"

namespace corvane::control {

class NodeStatuses {
 public:
  NodeStatuses(const ControllerShow& show, Outlet& outlet) : show_(show), outlet_(outlet) {}

  void hear(Uid node, Leg leg, StatusReport&& report, LocalTime arrived) {
    (show_.is_colleague(node) ? colleagues_ : nodes_).pin(node, leg, std::move(report), arrived);
  }

  /// Of the nodes that are not controllers.
  std::vector<Notice> nodes(std::optional<Uid> only, LocalTime now) const { return placed(nodes_.list(only, now)); }
  std::vector<Notice> colleagues(LocalTime now) const { return placed(colleagues_.list(std::nullopt, now)); }

 private:
  /// The caches know nodes by uid, and the API by position.
  std::vector<Notice> placed(std::vector<Notice> notices) const {
    std::erase_if(notices, [&](const Notice& notice) { return !show_.nodes().contains(notice.node); });
    for (Notice& notice : notices) {
      for (const Leg leg : kLegs) notice.addresses[leg] = outlet_.address_of(notice.node, leg);
      notice.node = show_.nodes().at(notice.node);
    }
    std::ranges::sort(notices, {}, &Notice::node);
    return notices;
  }

  const ControllerShow& show_;
  Outlet& outlet_;
  StatusCache nodes_;
  StatusCache colleagues_;
};

}  // namespace corvane::control
