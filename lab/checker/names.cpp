#include "checker/names.hpp"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "checker/passage.hpp"
#include "checker/running_versions.hpp"

namespace corvane::checker {
namespace {

using evidence::Edited;
using evidence::Named;
using evidence::NameKey;

/// The last version that was acknowledged before the request's first try, and all that have followed, latest last. A
/// receiver that an apply did not wait for goes by the old names while the store lacks that apply.
std::vector<NameKey> versions_for(const CheckContext& context, const Request& request, NodeId receiver,
                                  bool is_reused) {
  const Lineage::Version* settled = nullptr;
  for (const Request* apply : context.requests.applies()) {
    if (!apply->is_acknowledged() || apply->closed > request.first_asked) continue;
    const bool may_have_missed_it = !apply->settled.contains(receiver) && (apply->says_is_off(receiver) || !is_reused);
    if (may_have_missed_it && contains(context.apply_lost.at(apply), request.accepted.ns)) continue;
    const Lineage::Version* version = context.lineage.find(apply->version);
    if (!may_be_beyond_recall(context, *apply, request.accepted) && (!settled || version->led > settled->led))
      settled = version;
  }
  std::vector<NameKey> versions{settled ? settled->show : evidence::kFirstShow};
  const auto& led = context.lineage.latest();
  const auto next = led.upper_bound(request.accepted);
  for (const Lineage::Version* version : context.lineage.all()) {
    // A store with no show reads names by its file, which it then founds.
    // Another store may lead in between.
    const bool is_next = context.has_separate_stores && version->led < request.closed;
    const bool is_its_file =
        version->ancestors.empty() && (is_next || (next != led.end() && next->second == version->id));
    if ((version->led <= request.accepted || is_its_file) && (!settled || version->led > settled->led))
      versions.push_back(version->show);
  }
  // The two sides of a fork have no order, so a leader goes by its own side's names. An ancestor's are still wrong.
  for (const evidence::VersionId own : context.lineage.taken_under(request.head.request, request.accepted)) {
    if (settled && !context.lineage.includes(settled->id, own) && !context.lineage.includes(own, settled->id))
      versions.push_back(context.lineage.show_of(own));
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
std::optional<Edited> meaning_of(const CheckContext& context, const Request& request, Edited edit, const Named& named) {
  const auto resolve = [&](NameKey name, auto reading, auto names) {
    std::optional<decltype(reading)> meaning;
    // A name that nothing has any more can only mean what it used to.
    for (const bool is_reused : {true, false}) {
      std::vector<const ShowVersion*> versions;
      for (const NameKey key : versions_for(context, request, edit.receiver, is_reused))
        versions.push_back(&context.versions.at(key));
      if (!meaning) meaning = meaning_of(name, reading, versions, names);
    }
    return meaning;
  };
  const StreamId read = context.versions.original_of(edit.stream);
  const auto receiver = resolve(named.receiver, edit.receiver, &ShowVersion::node_names);
  const auto stream = named.stream == 0 ? read : resolve(named.stream, read, &ShowVersion::names);
  if (!receiver || !stream) return std::nullopt;
  edit.receiver = *receiver;
  if (*stream != read) edit.stream = *stream;
  return edit;
}

}  // namespace

void reread_names(CheckContext& context) {
  if (context.versions.empty() || !context.has_table_steps()) return;
  for (Request& request : context.requests.all()) {
    std::map<NodeId, std::vector<Edited>> meant;
    bool is_misread = false;
    for (const auto& [edit, named] : request.named) {
      const std::optional<Edited> meaning = meaning_of(context, request, edit, named);
      if (meaning) meant[meaning->receiver].push_back(*meaning);
      is_misread |= !meaning || meaning->receiver != edit.receiver || meaning->stream != edit.stream;
      // An old store may repeat the outcome that another try has had.
      if (meaning || !request.is_acknowledged() || context.requests.was_carried_out_before(request, request.closed))
        continue;
      context.report[Promise::ack].add(
          {request.closed, context.name(edit.receiver),
           fmt::format("request {} was acknowledged under a name that the show no longer had", request.reply.order)});
    }
    if (is_misread) request.edits = std::move(meant);
  }
}

}  // namespace corvane::checker
