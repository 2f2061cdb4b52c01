#include "checker/reused_names.hpp"

#include <algorithm>
#include <set>

#include "checker/limits.hpp"
#include "checker/running_versions.hpp"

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

/// The version whose ids one end goes by. Null for a file that no controller has stored.
const Lineage::Version* version_under(const CheckContext& context, const Run& run) {
  const Lineage::Version* version = context.lineage.find(run.version);
  for (const Lineage::Version* first : context.lineage.all()) {
    if (run.version == 0 && first->ancestors.empty() && first->show == run.show) version = first;
  }
  return version;
}

bool has_other_inputs(const Lineage::Version& one, const Lineage::Version& other, StreamId stream) {
  return one.card_inputs.contains(stream) && other.card_inputs.contains(stream) &&
         one.card_inputs.at(stream) != other.card_inputs.at(stream);
}

}  // namespace

bool surely_has_other_id(const CheckContext& context, StreamId stream, NodeId sender, NodeId receiver, Span time) {
  if (context.versions.empty()) return false;
  const Lineage::Thing thing{true, context.versions.original_of(stream)};
  const Span lately = between(start_of(time) - kCatchingUp, end_of(time));
  bool has_any = false;
  for (const auto& [sending, sent] : spans_of(context.runs.at(sender))) {
    for (const auto& [playing, played] : spans_of(context.runs.at(receiver))) {
      if (!intersects(sending, lately) || !intersects(playing, lately)) continue;
      const Lineage::Version* there = context.lineage.find(sent.version);
      const Lineage::Version* here = context.lineage.find(played.version);
      if (!there || !here) return false;
      if (there->birth_of(thing) == here->birth_of(thing) && !has_other_inputs(*there, *here, stream)) return false;
      has_any = true;
    }
  }
  return has_any;
}

Spans misread_file(const CheckContext& context, StreamId stream, NodeId receiver) {
  if (media::is_foreign(stream) || context.versions.empty()) return {};
  const StreamId original = context.versions.original_of(stream);
  Spans times;
  for (const NodeId end : {context.show.streams[stream].sender, receiver}) {
    for (const auto& [key, running] : context.running.at(end)) {
      const ShowVersion& file = context.versions.at(key);
      if (!file.mistakes.contains(stream)) continue;
      std::vector<const ShowVersion*> versions{&context.versions.at(evidence::kFirstShow)};
      Spans borne_out;
      for (const Request* apply : context.requests.applies()) {
        const ShowVersion& made = *versions.emplace_back(&context.versions.at(apply->head.scene));
        const Span since = between(apply->accepted, TrueTime::never());
        if (made.streams == file.streams && made.names == file.names) borne_out += since;
        if (names_in(versions, original).size() > 1) borne_out -= since;
      }
      if (context.confirmed.contains(end)) borne_out -= context.confirmed.at(end);
      times += running & borne_out & context.uninformed.at(end);
    }
  }
  return times;
}

Spans with_other_ids(const CheckContext& context, StreamId stream, NodeId sender, NodeId receiver) {
  if (media::is_foreign(stream) || context.versions.empty()) return {};
  if (!context.has_table_steps()) return context.uninformed.at(sender) + context.uninformed.at(receiver);
  const StreamId original = context.versions.original_of(stream);
  const auto old = context.old_ids.find({original, receiver});
  Spans times = old == context.old_ids.end() ? Spans{} : old->second;
  for (const auto& [sending, sent] : spans_of(context.runs.at(sender))) {
    for (const auto& [playing, played] : spans_of(context.runs.at(receiver))) {
      // Even if both ends change at once, the packets that are on their way have the old id.
      const Span on_the_way = between(start_of(sending), end_of(sending) + 1ms);
      if (sent == played || !intersects(on_the_way, playing)) continue;
      const Lineage::Version* there = version_under(context, sent);
      const Lineage::Version* here = version_under(context, played);
      if (there && here && has_other_inputs(*there, *here, stream)) times += on_the_way & playing;
      if (there && here && there->birth_of({true, original}) == here->birth_of({true, original})) continue;
      // Within one line of versions, only what the crew asked for gives a stream another id.
      const bool is_unasked = sent.version != 0 && played.version != 0 &&
                              ((context.lineage.includes(sent.version, played.version) &&
                                !is_born_again(context, played.version, sent.version, {true, original})) ||
                               (context.lineage.includes(played.version, sent.version) &&
                                !is_born_again(context, sent.version, played.version, {true, original})));
      if (!is_unasked) times += on_the_way & playing;
    }
  }
  // The receiver has the new id only once its table has taken the version in, and it has joined the stream.
  const Spans apart = context.cut_off.at(receiver) + without_a_version_for(context, receiver);
  return mapped(times,
                [&](Span span) { return between(start_of(span), first_clear(apart, end_of(span), kSwitchOver)); });
}

}  // namespace corvane::checker
