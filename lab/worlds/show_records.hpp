// Writes versions of the show into the evidence, with the manifest's numbers for their nodes and streams.
#pragma once

#include <map>
#include <set>
#include <string_view>

#include "control/show/show_messages.hpp"
#include "evidence/records.hpp"
#include "evidence/stream_numbers.hpp"
#include "scenario/inventory.hpp"

namespace corvane::worlds {

/// How the evidence names a request, a scene or a box.
using control::key_of;

class ShowRecords {
 public:
  /// The references outlive it.
  ShowRecords(const show::Show& hardware, const show::Inventory& inventory, evidence::Sink& evidence)
      : hardware_(hardware), inventory_(inventory), evidence_(evidence), streams_(hardware) {
    for (const show::Stream& stream : hardware.streams) originals_.emplace(stream.media.uid, stream.media.id);
  }

  const show::Show& hardware() const { return hardware_; }

  /// Nothing for a node of `version` that the run has no hardware for.
  std::optional<NodeId> box_of(const show::Node& node, const show::Show& version) const;
  StreamId number_of(const media::Stream& stream) const { return streams_.of(stream); }

  /// Each version is written only once, and the show that the run starts with before any other. Returns its key.
  evidence::NameKey write(const show::Show& version, TrueTime now);
  void write_first(TrueTime now);
  bool is_first(const show::Show& version) const { return digest_of(version) == digest_of(first()); }

  /// That `stored` is led or has been kept, with its ancestors and its births. `key` is that of `contents`.
  void write_version(const control::StoredShow& stored, const show::Show& contents, evidence::NameKey key,
                     TrueTime now);
  void write_kept(const show::Show& version) { write_once(version, evidence::kKeptShow, {}); }

 private:
  const show::Show& first() const { return inventory_.files.empty() ? hardware_ : inventory_.files.front().show; }
  evidence::NameKey digest_of(const show::Show& version) const;
  StreamId original_of(const show::Stream& stream) const;
  std::optional<NodeId> number_of(const show::Node& node) const { return inventory_.node_with(node.uid, hardware_); }
  const std::string& name_of_box(const show::Node& node, NodeId number) const;
  std::vector<evidence::Fact> facts_of(const show::Show& version, evidence::NameKey key) const;
  void write_once(const show::Show& version, evidence::NameKey key, TrueTime now);

  const show::Show& hardware_;
  const show::Inventory& inventory_;
  evidence::Sink& evidence_;
  evidence::StreamNumbers streams_;
  std::set<evidence::NameKey> written_;
  std::map<Uid, StreamId> originals_;
  evidence::VersionId last_version_ = 0;
  std::set<evidence::VersionId> last_ancestors_;
};

}  // namespace corvane::worlds
