// What the cables could carry: when a path certainly could not, and when a device could certainly reach a controller.
#pragma once

#include "checker/check_context.hpp"
#include "show/tree.hpp"

namespace corvane::checker {

/// When nothing of `traffic` can have come out of the far end of `path`.
Spans blocked(const CheckContext& context, const std::vector<show::Hop>& path, wire::Traffic traffic);

/// When no control message from `sender` can have reached `receiver`, on either network.
Spans surely_apart(const CheckContext& context, NodeId sender, NodeId receiver);

/// When any fault might have kept control messages from passing along `path`, either way.
Spans troubled(const CheckContext& context, const std::vector<show::Hop>& path);

/// When any fault might have kept a controller and `device` from talking, on both networks.
Spans out_of_touch(const CheckContext& context, NodeId device);

/// The same, but for outages of the store.
Spans out_of_reach(const CheckContext& context, NodeId device);

std::vector<NodeId> controllers_of(const show::Show& show);

/// Whether a table made this step as it attached to a leader.
inline bool is_attachment(const control::TableChange& step) {
  return step.cause == control::TableCause::other && step.key != 0 && !step.done && !step.accepted;
}
/// The controller that such a step names, unless the manifest lacks its uid.
std::optional<NodeId> leader_in(const show::Show& show, const control::TableChange& attachment);

/// When the store came back old or empty. A store that several controllers share is on none of their disks.
std::vector<TrueTime> store_losses(const CheckContext& context);

}  // namespace corvane::checker
