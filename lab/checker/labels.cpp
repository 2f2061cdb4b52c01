#include "checker/labels.hpp"

namespace corvane::checker {

void judge_labels(CheckContext& context) {
  for (const Request* apply : context.requests.applies()) {
    const Lineage::Version* made = context.lineage.find(apply->version);
    const Lineage::Version* parent = made && made->led_by ? context.lineage.parent_of(*made) : nullptr;
    // A try that came later was recorded against another show than it was made from.
    if (!parent || apply->accepted > made->led || apply->head.deed == evidence::Deed::keep ||
        apply->head.deed == evidence::Deed::reset || context.lineage.latest_at(apply->accepted) != parent->id)
      continue;
    // Each try of a restore's edit is planned against the show of its time, unless it only looks the edit up.
    const Request* planned = apply;
    for (const Request& sent : context.requests.all()) {
      if (apply->restores && sent.head.request == apply->head.request && sent.accepted <= made->led &&
          !sent.labels.empty())
        planned = &sent;
    }
    std::map<Lineage::LabelPlace, evidence::NameKey> owed = parent->labels;
    for (const evidence::Labelled& it : planned->labels) owed[{it.owner, it.is_output, it.index}] = it.text;
    std::erase_if(owed, [](const auto& it) { return it.second == 0; });
    if (owed == made->labels) continue;
    context.report[Promise::keep].add(
        {made->led, context.name(*made->led_by),
         fmt::format("has other labels than request {} should have left", apply->reply.order)});
  }
}

}  // namespace corvane::checker
