#include "checker/reused_names.hpp"

#include <algorithm>
#include <set>

#include "checker/absences.hpp"

namespace corvane::checker {
namespace {

using Names = std::set<evidence::NameKey>;

Names names_in(const std::vector<const ShowVersion*>& versions, StreamId original) {
  Names names;
  for (const ShowVersion* version : versions) {
    if (version->names.contains(original)) names.insert(version->names.at(original));
  }
  return names;
}

/// Whether a file that has the stream gives another stream a name that this one has elsewhere.
bool is_contested(const std::vector<const ShowVersion*>& versions, StreamId original) {
  const Names names = names_in(versions, original);
  const auto is_rival = [&](const auto& entry) { return entry.first != original && names.contains(entry.second); };
  return std::ranges::any_of(versions, [&](const ShowVersion* version) {
    return version->names.contains(original) && std::ranges::any_of(version->names, is_rival);
  });
}

std::set<StreamId> originals_sent_by(const CheckContext& hearing, const ShowVersion& version, NodeId sender) {
  std::set<StreamId> originals;
  for (const auto& [original, form] : version.streams) {
    if (!media::is_foreign(form) && hearing.show.streams[form].sender == sender) originals.insert(original);
  }
  return originals;
}

/// Every end knows the fingerprints of the first file, and an end that a controller told needs none from another such.
bool is_another_file(const CheckContext& hearing, evidence::NameKey version) {
  for (NodeId node = 0; node < hearing.node_count(); ++node) {
    for (const auto& [at, boot] : hearing.versions.boots_of(node)) {
      if (boot.kind == evidence::BootKind::file && boot.key == version) return true;
    }
  }
  return false;
}

}  // namespace

Spans misread_file(const CheckContext& hearing, StreamId stream, NodeId receiver) {
  if (media::is_foreign(stream) || hearing.versions.empty()) return {};
  const StreamId original = hearing.versions.original_of(stream);
  Spans times;
  for (const NodeId end : {hearing.show.streams[stream].sender, receiver}) {
    for (const auto& [key, running] : hearing.running.at(end)) {
      const ShowVersion& file = hearing.versions.at(key);
      if (!file.mistakes.contains(stream)) continue;
      std::vector<const ShowVersion*> versions{&hearing.versions.at(evidence::kFirstShow)};
      Spans borne_out;
      for (const Request* apply : hearing.requests.applies()) {
        const ShowVersion& made = *versions.emplace_back(&hearing.versions.at(apply->head.scene));
        const Span since = between(apply->accepted, TrueTime::never());
        if (made.streams == file.streams && made.names == file.names) borne_out += since;
        if (names_in(versions, original).size() > 1) borne_out -= since;
      }
      if (hearing.confirmed.contains(end)) borne_out -= hearing.confirmed.at(end);
      times += running & borne_out & hearing.uninformed.at(end);
    }
  }
  return times;
}

Spans doubtful_name(const CheckContext& hearing, StreamId stream, NodeId receiver) {
  const StreamId original = hearing.versions.original_of(stream);
  if (media::is_foreign(stream) || hearing.versions.empty()) return {};
  const bool contested = is_contested(hearing.versions.all(), original);
  const NodeId sender = hearing.show.streams[stream].sender;
  Spans differing;
  for (const auto& [sent_under, sending] : hearing.running.at(sender)) {
    for (const auto& [played_under, playing] : hearing.running.at(receiver)) {
      const ShowVersion& sent = hearing.versions.at(sent_under);
      const ShowVersion& played = hearing.versions.at(played_under);
      // A stream that only one end knows of may be the one that had this name before.
      const bool lists_differ =
          originals_sent_by(hearing, sent, sender) != originals_sent_by(hearing, played, sender) &&
          (is_another_file(hearing, sent_under) || is_another_file(hearing, played_under));
      if (lists_differ || (contested && names_in({&sent, &played}, original).size() > 1))
        differing += sending & playing;
    }
  }
  return differing & (hearing.uninformed.at(sender) + hearing.uninformed.at(receiver));
}

}  // namespace corvane::checker
