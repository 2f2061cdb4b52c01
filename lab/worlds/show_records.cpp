#include "worlds/show_records.hpp"

#include <xxhash.h>

#include <algorithm>
#include <map>

#include "evidence/line.hpp"

namespace corvane::worlds {

evidence::NameKey key_of(std::string_view name) { return XXH64(name.data(), name.size(), 0); }

evidence::NameKey ShowRecords::write(const show::Show& version, TrueTime now) {
  write_first(now);
  std::string text;
  for (const evidence::Fact& fact : facts_of(version, 0)) evidence::append_line(text, {{}, fact});
  write_once(version, key_of(text), now);
  return key_of(text);
}

void ShowRecords::write_first(TrueTime now) {
  write_once(inventory_.files.empty() ? hardware_ : inventory_.files.front().show, evidence::kFirstShow, now);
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

std::vector<evidence::Fact> ShowRecords::facts_of(const show::Show& version, evidence::NameKey key) const {
  std::vector<evidence::Fact> facts;
  if (version.latency != hardware_.latency) facts.emplace_back(evidence::ShowLatency{key, version.latency});
  for (const show::Node& node : version.nodes) {
    const std::optional<NodeId> number = box_of(node, version);
    const evidence::NameKey box = key_of(node.box.empty() ? node.name : node.box);
    if (!number || node.removed) continue;
    facts.emplace_back(evidence::ShowNode{key, *number, box, node.outputs});
    if (node.is_added_voter) facts.emplace_back(evidence::AddedVoter{key, *number});
    if (box != key_of(node.name)) facts.emplace_back(evidence::ShowNodeName{key, *number, key_of(node.name)});
  }
  std::map<Uid, StreamId> originals;
  for (const show::Stream& stream : hardware_.streams) originals.emplace(stream.media.uid, stream.media.id);
  for (const show::Stream& stream : version.streams) {
    if (stream.removed) continue;
    const StreamId original = originals.emplace(stream.media.uid, stream.media.uid | media::kForeignBit).first->second;
    facts.emplace_back(evidence::ShowStream{key, number_of(stream.media), original});
    facts.emplace_back(evidence::ShowStreamName{key, original, key_of(stream.name)});
    if (!media::is_foreign(number_of(stream.media))) continue;
    const auto* audio = std::get_if<media::AudioFormat>(&stream.media.format);
    facts.emplace_back(evidence::ShowForm{number_of(stream.media), audio ? audio->channels : std::uint16_t{0}});
  }
  const auto file = std::ranges::find(inventory_.files, &version, [](const auto& it) { return &it.show; });
  if (file != inventory_.files.end()) {
    for (const show::Meaning& meaning : file->meanings)
      facts.emplace_back(evidence::ShowMistake{key, meaning.numbered});
  }
  for (const auto& [receiver, route] : version.all_routes()) {
    const std::optional<NodeId> number = box_of(version.nodes[receiver], version);
    if (!number) continue;
    facts.emplace_back(evidence::ShowRoute{key, *number, route.output, route.channels, number_of(route.stream),
                                           route.first_channel, route.delay_samples});
  }
  return facts;
}

}  // namespace corvane::worlds
