// Writes versions of the show into the evidence, with the manifest's numbers for their nodes and streams.
#pragma once

#include <set>
#include <string_view>

#include "evidence/records.hpp"
#include "evidence/stream_numbers.hpp"
#include "scenario/inventory.hpp"

namespace corvane::worlds {

/// How the evidence names a request, a scene or a box.
evidence::NameKey key_of(std::string_view name);

class ShowRecords {
 public:
  /// The references outlive it.
  ShowRecords(const show::Show& hardware, const show::Inventory& inventory, evidence::Sink& evidence)
      : hardware_(hardware), inventory_(inventory), evidence_(evidence), streams_(hardware) {}

  const show::Show& hardware() const { return hardware_; }

  /// Nothing for a node of `version` that the run has no hardware for.
  std::optional<NodeId> box_of(const show::Node& node, const show::Show& version) const;
  StreamId number_of(const media::Stream& stream) const { return streams_.of(stream); }

  /// Each version is written only once, and the show that the run starts with before any other. Returns its key.
  evidence::NameKey write(const show::Show& version, TrueTime now);
  void write_first(TrueTime now);
  void write_kept(const show::Show& version) { write_once(version, evidence::kKeptShow, {}); }

 private:
  std::optional<NodeId> number_of(const show::Node& node) const { return inventory_.node_with(node.uid, hardware_); }
  std::vector<evidence::Fact> facts_of(const show::Show& version, evidence::NameKey key) const;
  void write_once(const show::Show& version, evidence::NameKey key, TrueTime now);

  const show::Show& hardware_;
  const show::Inventory& inventory_;
  evidence::Sink& evidence_;
  evidence::StreamNumbers streams_;
  std::set<evidence::NameKey> written_;
};

}  // namespace corvane::worlds
