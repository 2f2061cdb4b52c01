#include "worlds/show_records.hpp"

#include <algorithm>

#include "evidence/line.hpp"
#include "show/card_inputs.hpp"
#include "show/feeds.hpp"
#include "show/latency.hpp"
#include "worlds/label_records.hpp"

namespace corvane::worlds {

evidence::NameKey ShowRecords::digest_of(const show::Show& version) const {
  std::string text;
  for (const evidence::Fact& fact : facts_of(version, 0)) evidence::append_line(text, {{}, fact});
  return key_of(text);
}

evidence::NameKey ShowRecords::write(const show::Show& version, TrueTime now) {
  write_first(now);
  const evidence::NameKey key = digest_of(version);
  write_once(version, key, now);
  return key;
}

void ShowRecords::write_first(TrueTime now) { write_once(first(), evidence::kFirstShow, now); }

void ShowRecords::write_version(const control::StoredShow& stored, const show::Show& contents, evidence::NameKey key,
                                TrueTime now) {
  const std::uint64_t usual = contents.nodes.front().birth;
  evidence_.write({now, evidence::Leads{stored.digest, key, stored.request, usual}});
  std::set<evidence::VersionId> ancestors(stored.ancestors.begin(), stored.ancestors.end());
  if (!ancestors.contains(last_version_)) last_ancestors_.clear();
  for (const evidence::VersionId ancestor : ancestors) {
    if (!last_ancestors_.contains(ancestor)) evidence_.write({now, evidence::Descends{stored.digest, ancestor}});
  }
  last_version_ = stored.digest;
  last_ancestors_ = std::move(ancestors);
  for (const evidence::Labelled& label : labels_in(contents, stored.digest)) evidence_.write({now, label});
  for (const show::Node& node : contents.nodes) {
    const std::optional<NodeId> number = node.removed || node.birth == usual ? std::nullopt : box_of(node, contents);
    if (number) evidence_.write({now, evidence::Born{stored.digest, false, *number, node.birth}});
  }
  const std::vector<show::CardInputs> card_inputs = show::card_inputs_of(contents);
  for (std::size_t each = 0; const show::Stream& stream : contents.streams) {
    if (const std::string source = show::source_text(stream, card_inputs[each++]); !source.empty() && !stream.removed)
      evidence_.write({now, evidence::FedFrom{stored.digest, number_of(stream.media), key_of(source)}});
    if (!stream.removed && stream.media.birth != usual)
      evidence_.write({now, evidence::Born{stored.digest, true, original_of(stream), stream.media.birth}});
  }
}

StreamId ShowRecords::original_of(const show::Stream& stream) const {
  const auto known = originals_.find(stream.media.uid);
  return known == originals_.end() ? stream.media.uid | media::kForeignBit : known->second;
}

void ShowRecords::write_once(const show::Show& version, evidence::NameKey key, TrueTime now) {
  if (!written_.insert(key).second) return;
  for (const evidence::Fact& fact : facts_of(version, key)) evidence_.write({now, fact});
}

/// Applies that come in another order than the scenario's can remove a box and add it again, under an unforeseen uid.
std::optional<NodeId> ShowRecords::box_of(const show::Node& node, const show::Show& version) const {
  if (const std::optional<NodeId> number = number_of(node)) return number;
  for (const show::Inventory::File& file : inventory_.files) {
    const auto namesake = std::ranges::find(file.show.nodes, node.name, &show::Node::name);
    if (namesake == file.show.nodes.end() || namesake->role != node.role) continue;
    const std::optional<NodeId> number = number_of(*namesake);
    if (number && !inventory_.node_in(version, *number, hardware_)) return number;
  }
  return std::nullopt;
}

/// Such applies can also put a node back under a uid that no file gives it. The hardware that was listed for that uid
/// is never installed, and the box with a former name of the node fills the place.
const std::string& ShowRecords::name_of_box(const show::Node& node, NodeId number) const {
  if (!node.box.empty()) return node.box;
  const auto installs_it = [&](const auto& file) { return inventory_.node_in(file.show, number, hardware_); };
  if (node.box_names.empty() || inventory_.files.empty() || std::ranges::any_of(inventory_.files, installs_it))
    return node.name;
  return node.box_names.front();
}

std::vector<evidence::Fact> ShowRecords::facts_of(const show::Show& version, evidence::NameKey key) const {
  std::vector<evidence::Fact> facts;
  if (version.latency != hardware_.latency) facts.emplace_back(evidence::ShowLatency{key, version.latency});
  for (const show::Node& node : version.nodes) {
    const std::optional<NodeId> number = box_of(node, version);
    if (!number || node.removed) continue;
    const evidence::NameKey box = key_of(name_of_box(node, *number));
    facts.emplace_back(evidence::ShowNode{key, *number, box, node.outputs});
    if (node.delay_samples != 0) facts.emplace_back(evidence::ShowDelay{key, *number, node.delay_samples});
    if (const auto own = show::own_latency_of(version, node))
      facts.emplace_back(evidence::ShowNodeLatency{key, *number, *own});
    if (node.restored != show::Restored::no)
      facts.emplace_back(evidence::ShowRestored{key, *number, node.restored == show::Restored::added});
    if (node.is_added_voter) facts.emplace_back(evidence::AddedVoter{key, *number});
    if (box != key_of(node.name)) facts.emplace_back(evidence::ShowNodeName{key, *number, key_of(node.name)});
  }
  for (const show::Stream& stream : version.streams) {
    if (stream.removed) continue;
    const StreamId original = original_of(stream);
    facts.emplace_back(evidence::ShowStream{key, number_of(stream.media), original});
    facts.emplace_back(evidence::ShowStreamName{key, original, key_of(stream.name)});
    if (!media::is_foreign(number_of(stream.media))) continue;
    const auto* audio = std::get_if<media::AudioFormat>(&stream.media.format);
    facts.emplace_back(evidence::ShowForm{number_of(stream.media), audio ? audio->channels : std::uint16_t{0}});
    facts.emplace_back(evidence::Carries{number_of(stream.media), !stream.wav.empty()});
  }
  const auto file = std::ranges::find(inventory_.files, &version, [](const auto& it) { return &it.show; });
  if (file != inventory_.files.end()) {
    for (const show::Meaning& meaning : file->meanings)
      facts.emplace_back(evidence::ShowMistake{key, meaning.numbered});
  }
  for (const auto& [receiver, route, foreign_backup, pins_delay, had_named_delay] : version.all_routes()) {
    const std::optional<NodeId> number = box_of(version.nodes[receiver], version);
    if (!number) continue;
    if (pins_delay) facts.emplace_back(evidence::ShowPinnedDelay{key, *number, route.output});
    if (route.backup)
      facts.emplace_back(evidence::OtherSource{number_of(route.backup->stream), route.backup->first_channel});
    facts.emplace_back(evidence::ShowRoute{key, *number, route.output, route.channels, number_of(route.stream),
                                           route.first_channel, route.delay_samples});
  }
  return facts;
}

}  // namespace corvane::worlds
