#include "checker/lineage.hpp"

#include <algorithm>

namespace corvane::checker {

using evidence::VersionId;

bool Lineage::concerns(const evidence::Record& record) {
  return holds_alternative<evidence::Leads>(record.fact) || holds_alternative<evidence::Descends>(record.fact) ||
         holds_alternative<evidence::Born>(record.fact) || holds_alternative<evidence::FedFrom>(record.fact) ||
         holds_alternative<evidence::Labelled>(record.fact) || holds_alternative<evidence::Confirmed>(record.fact) ||
         holds_alternative<evidence::Requested>(record.fact) || holds_alternative<evidence::StandsBy>(record.fact) ||
         holds_alternative<evidence::Commanded>(record.fact);
}

void Lineage::hear(std::optional<NodeId> controller, const evidence::Record& record, const History& history) {
  if (const auto* it = std::get_if<evidence::Descends>(&record.fact))
    versions_[it->version].ancestors.insert(it->ancestor);
  if (const auto* it = std::get_if<evidence::Born>(&record.fact))
    versions_[it->version].other_births[{it->is_stream, it->number}] = it->birth;
  if (const auto* it = std::get_if<evidence::FedFrom>(&record.fact))
    versions_[it->version].card_inputs[it->stream] = it->inputs;
  if (const auto* it = std::get_if<evidence::Labelled>(&record.fact); it && it->version != 0)
    versions_[it->version].labels[{it->owner, it->is_output, it->index}] = it->text;
  if (const auto* it = std::get_if<evidence::Confirmed>(&record.fact)) confirmations_.emplace(record.at, it->version);
  if (const auto* it = std::get_if<evidence::Requested>(&record.fact); it && controller) {
    taken_by_.emplace(*controller, it->request, record.at);
    if (const auto& terms = terms_[*controller]; !terms.empty() && end_of(terms.back().first) >= record.at)
      taken_under_[{it->request, record.at}].insert(terms.back().second);
  }
  if (holds_alternative<evidence::Commanded>(record.fact) && controller) commands_[*controller].insert(record.at);
  if (const auto* it = std::get_if<evidence::StandsBy>(&record.fact); it && controller) {
    const NodeHistory& node = history.node(*controller);
    standing_by_[*controller] -= between(record.at, TrueTime::never());
    if (const std::optional<std::size_t> life = node.life_at(record.at); life && it->is_on)
      standing_by_[*controller] += between(record.at, end_of(node.lives[*life]));
  }
  const auto* leads = std::get_if<evidence::Leads>(&record.fact);
  if (!leads) return;

  if (controller) {
    auto& terms = terms_[*controller];
    const bool was_leading = !terms.empty() && end_of(terms.back().first) > record.at;
    if (was_leading) terms.back().first = between(start_of(terms.back().first), record.at);
    const NodeHistory& node = history.node(*controller);
    const std::optional<std::size_t> life = node.life_at(record.at);
    if (leads->version == 0 || !life) return;
    if (!was_leading) takeovers_.push_back(record.at);
    terms.emplace_back(between(record.at, end_of(node.lives[*life])), leads->version);
    latest_[record.at] = leads->version;
  }
  Version& version = versions_[leads->version];
  if (record.at >= version.led) return;
  version.id = leads->version;
  version.show = leads->show;
  version.request = leads->request;
  version.birth = leads->birth;
  version.led = record.at;
  version.led_by = controller;
}

void Lineage::finish() {
  std::vector<Version*> led;
  std::erase_if(versions_, [](const auto& it) { return it.second.id == 0; });
  for (auto& [id, version] : versions_) led.push_back(&version);
  std::ranges::sort(led, {}, [](const Version* it) { return std::pair(it->led, it->ancestors.size()); });
  for (Version* version : led) {
    for (const VersionId parent : std::set(version->ancestors)) {
      const Version* known = find(parent);
      if (known && known != version) version->ancestors.insert(known->ancestors.begin(), known->ancestors.end());
    }
  }
  all_.assign(led.begin(), led.end());
}

const Lineage::Version* Lineage::find(VersionId version) const {
  const auto found = versions_.find(version);
  return found == versions_.end() ? nullptr : &found->second;
}

evidence::NameKey Lineage::show_of(VersionId version) const {
  const Version* known = find(version);
  return known ? known->show : evidence::kFirstShow;
}

const Lineage::Version* Lineage::parent_of(const Version& version) const {
  for (const VersionId id : version.ancestors) {
    const Version* parent = find(id);
    if (parent && parent->ancestors.size() + 1 == version.ancestors.size()) return parent;
  }
  return nullptr;
}

bool Lineage::includes(VersionId version, VersionId other) const {
  const Version* known = find(version);
  return other == 0 || other == version || (known && known->ancestors.contains(other));
}

std::set<VersionId> Lineage::taken_under(evidence::NameKey request, TrueTime at) const {
  const auto found = taken_under_.find({request, at});
  return found == taken_under_.end() ? std::set<VersionId>{} : found->second;
}

Spans Lineage::times_with(VersionId version) const {
  Spans times;
  for (const auto& [controller, terms] : terms_) {
    for (const auto& [span, led] : terms) {
      if (includes(led, version)) times += span;
    }
  }
  return times;
}

Spans Lineage::standing_by(NodeId controller) const {
  return standing_by_.contains(controller) ? standing_by_.at(controller) : Spans{};
}

std::set<TrueTime> Lineage::commands(NodeId controller) const {
  return commands_.contains(controller) ? commands_.at(controller) : std::set<TrueTime>{};
}

Spans Lineage::led_by(NodeId controller) const {
  Spans times;
  if (!terms_.contains(controller)) return times;
  for (const auto& [span, led] : terms_.at(controller)) times += span;
  return times;
}

bool Lineage::was_behind(TrueTime at, TrueTime now) const {
  const auto next = latest_.upper_bound(at);
  const Version* version = next == latest_.end() ? nullptr : find(next->second);
  if (version && next->first > now && contains(times_with(0), at.ns)) return false;
  return version && version->led < at && !version->ancestors.empty() && !contains(times_with(version->id), at.ns);
}

VersionId Lineage::first_of(VersionId version, TrueTime at) const {
  VersionId first = 0;
  for (const auto& [from, led] : latest_) {
    if (from <= at && find(led) && find(led)->ancestors.empty() && includes(version, led)) first = led;
  }
  return first;
}

Spans Lineage::times_forked_from(VersionId version) const {
  Spans times;
  for (const auto& [controller, terms] : terms_) {
    for (const auto& [span, led] : terms) {
      if (!includes(led, version) && !includes(version, led)) times += span;
    }
  }
  return times;
}

}  // namespace corvane::checker
