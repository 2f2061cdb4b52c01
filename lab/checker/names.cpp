#include "checker/names.hpp"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "checker/passage.hpp"

namespace corvane::checker {
namespace {

using evidence::Edited;
using evidence::Named;
using evidence::NameKey;

/// Whether the store is without `apply` at `at`, and some node has lost a disk on which it may have kept the show.
bool may_be_beyond_recall(const CheckContext& hearing, const Request& apply, TrueTime at) {
  if (!contains(hearing.apply_lost.at(&apply), at.ns)) return false;
  const auto meanwhile = [&](TrueTime loss) { return apply.accepted <= loss && loss <= at; };
  for (NodeId node = 0; node < hearing.node_count(); ++node) {
    const bool keeps_show = hearing.is_device(node) || hearing.is_grandmaster(node);
    if (keeps_show && std::ranges::any_of(hearing.history.node(node).lost_disks, meanwhile)) return true;
  }
  return false;
}

/// The last version that was acknowledged before the request's first try, and all that have followed, latest last.
std::vector<NameKey> versions_for(const CheckContext& hearing, const Request& request, NodeId receiver) {
  std::vector<NameKey> versions{evidence::kFirstShow};
  TrueTime settled;
  for (const Request* apply : hearing.requests.applies()) {
    if (apply->accepted > request.accepted) break;
    if (apply->is_acknowledged() && apply->closed <= request.first_asked &&
        !may_be_beyond_recall(hearing, *apply, request.accepted)) {
      versions.clear();
      settled = apply->accepted;
    }
    versions.push_back(apply->head.scene);
  }
  for (const FirstFile& file : hearing.first_files) {
    const bool may_serve = start_of(file.span) <= request.accepted && end_of(file.span) > settled;
    if (may_serve && !file.holders.contains(receiver)) versions.insert(versions.begin(), file.show);
  }
  return versions;
}

/// What `name` means in the latest of `versions` that has it, unless the controller's `reading` is right in any of
/// them.
template <class Id>
std::optional<Id> meaning_of(NameKey name, Id reading, const std::vector<const ShowVersion*>& versions,
                             std::map<Id, NameKey> ShowVersion::*names) {
  std::optional<Id> meaning;
  for (const ShowVersion* version : versions) {
    for (const auto& [id, its_name] : version->*names) {
      if (its_name == name && meaning != reading) meaning = id;
    }
  }
  return meaning;
}

/// Nothing, if one of its names is in none of the versions. A retry may have each name from a different one.
std::optional<Edited> meaning_of(const CheckContext& hearing, const Request& request, Edited edit, const Named& named) {
  std::vector<const ShowVersion*> versions;
  for (const NameKey key : versions_for(hearing, request, edit.receiver)) versions.push_back(&hearing.versions.at(key));
  const StreamId read = hearing.versions.original_of(edit.stream);
  const auto receiver = meaning_of(named.receiver, edit.receiver, versions, &ShowVersion::node_names);
  const auto stream = named.stream == 0 ? read : meaning_of(named.stream, read, versions, &ShowVersion::names);
  if (!receiver || !stream) return std::nullopt;
  edit.receiver = *receiver;
  if (*stream != read) edit.stream = *stream;
  return edit;
}

}  // namespace

void reread_repeated_applies(CheckContext& hearing) {
  const auto is_kept = [&](TrueTime from, TrueTime until) {
    for (NodeId node = 0; node < hearing.node_count(); ++node) {
      const auto meanwhile = [&](TrueTime loss) { return from <= loss && loss <= until; };
      if (hearing.is_device(node) && std::ranges::any_of(hearing.history.node(node).lost_disks, meanwhile))
        return false;
    }
    return true;
  };
  std::vector<const Request*> earlier;
  for (Request& apply : hearing.requests.all()) {
    if (!apply.is_apply() || apply.was_refused()) continue;
    const auto is_done = [&](const Request* it) { return it->is_acknowledged() && it->closed <= apply.accepted; };
    const auto is_first_try = [&](const Request* it) { return it->head.request == apply.head.request && is_done(it); };
    const auto first = std::ranges::find_if(earlier, is_first_try);
    if (first != earlier.end() && is_done(earlier.back()) && is_kept((*first)->accepted, apply.accepted))
      apply.head.scene = earlier.back()->head.scene;
    earlier.push_back(&apply);
  }
}

void reread_names(CheckContext& hearing) {
  if (hearing.versions.empty()) return;
  for (Request& request : hearing.requests.all()) {
    std::map<NodeId, std::vector<Edited>> meant;
    bool is_misread = false;
    for (const auto& [edit, named] : request.named) {
      const std::optional<Edited> meaning = meaning_of(hearing, request, edit, named);
      if (meaning) meant[meaning->receiver].push_back(*meaning);
      is_misread |= !meaning || meaning->receiver != edit.receiver || meaning->stream != edit.stream;
      if (meaning || !request.is_acknowledged()) continue;
      hearing.report[Promise::ack].add(
          {request.closed, hearing.name(edit.receiver),
           fmt::format("request {} was acknowledged under a name that the show no longer had", request.reply.order)});
    }
    if (is_misread) request.edits = std::move(meant);
  }
}

}  // namespace corvane::checker
