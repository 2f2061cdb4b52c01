#include "checker/labels.hpp"

namespace corvane::checker {
namespace {

using Version = Lineage::Version;

/// Null if it has several, or if no controller of this run has led under it.
const Version* parent_of(const Lineage& lineage, const Version& version) {
  for (const evidence::VersionId id : version.ancestors) {
    const Version* parent = lineage.find(id);
    if (parent && parent->ancestors.size() + 1 == version.ancestors.size()) return parent;
  }
  return nullptr;
}

}  // namespace

void judge_labels(CheckContext& context) {
  for (const Request* apply : context.requests.applies()) {
    const Version* made = context.lineage.find(apply->version);
    const Version* parent = made && made->led_by ? parent_of(context.lineage, *made) : nullptr;
    // A try that came later was recorded against another show than it was made from.
    if (!parent || apply->accepted > made->led || apply->head.deed == evidence::Deed::keep ||
        apply->head.deed == evidence::Deed::reset || context.lineage.latest_at(apply->accepted) != parent->id)
      continue;
    std::map<Lineage::LabelPlace, evidence::NameKey> owed = parent->labels;
    for (const Request& sent : context.requests.all()) {
      // A later try of a restore's edit only looks it up, and has no file.
      if (&sent != apply && !(apply->restores && sent.head.request == apply->head.request)) continue;
      for (const evidence::Labelled& it : sent.labels) owed[{it.owner, it.is_output, it.index}] = it.text;
    }
    const auto is_there = [&](const auto& it) {
      return it.second == (made->labels.contains(it.first) ? made->labels.at(it.first) : 0);
    };
    if (std::ranges::all_of(owed, is_there)) continue;
    context.report[Promise::keep].add(
        {made->led, context.name(*made->led_by),
         fmt::format("has other labels than request {} should have left", apply->reply.order)});
  }
}

}  // namespace corvane::checker
