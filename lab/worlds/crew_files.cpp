// The crew's labels, backups and restores.
#include <fmt/format.h>

#include "worlds/crew.hpp"
#include "worlds/intercom.hpp"

namespace corvane::worlds {

Crew::Actions Crew::act(const show::SetLabel&, const std::vector<NodeId>& receivers) {
  const NodeId receiver = draw(receivers);
  const show::Node& node = show_.nodes[receiver];
  control::Label label{node.name, static_cast<std::uint16_t>(random_.below(node.outputs)),
                       random_.chance(0.2) ? "" : fmt::format("声 {}", requests_), control::Label::Of::output};
  if (!live_[receiver].empty() && random_.chance(0.5)) {
    const control::Feed& feed = draw(live_[receiver]);
    label = {show_.streams[feed.stream].name, feed.first_channel, label.text, control::Label::Of::channel};
  }
  return {control::ApplyShow{.purpose = "label", .labels = {label}}};
}

Crew::Actions Crew::act(const show::BackUp&, const std::vector<NodeId>&) {
  backup_ = {show_, written_, live_, scenes_};
  return {control::Patch{.purpose = kBackUp}};
}

Crew::Actions Crew::act(const show::Restore&, const std::vector<NodeId>&) {
  if (!backup_) return {};
  // Spares keep their places.
  for (show::Node& saved : std::get<show::Show>(*backup_).nodes) {
    const auto now = std::ranges::find(show_.nodes, saved.uid, &show::Node::uid);
    if (now != show_.nodes.end()) saved.box = now->box;
  }
  std::tie(show_, written_, live_, scenes_) = *backup_;
  return {control::Patch{.restores = true, .purpose = "restore"}};
}

}  // namespace corvane::worlds
