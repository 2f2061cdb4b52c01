#include "patch_files/restored_show.hpp"

#include "show/box_names.hpp"
#include "show/card_inputs.hpp"
#include "show/feeds.hpp"
#include "show/identity.hpp"
#include "show/labels.hpp"
#include "show/revise.hpp"
#include "wire/address_text.hpp"

namespace corvane::patch_files {
namespace {

using show::Node;
using show::Show;
using show::Stream;

Uid uid_of(const Node& node) { return node.uid; }
Uid uid_of(const Stream& stream) { return stream.media.uid; }

/// For each saved thing, the same thing in the running show, or null. A blank plant has given out ids of its own.
template <class Thing>
std::vector<const Thing*> counterparts(const std::vector<Thing>& saved, const std::vector<Thing>& running) {
  std::vector<const Thing*> same(saved.size());
  std::set<const Thing*> taken;
  const auto match_by = [&](auto key_of_saved, auto key_of_running) {
    std::map<decltype(key_of_running(running.front())), const Thing*> free;
    for (const Thing& thing : running) {
      if (!thing.removed && !taken.contains(&thing)) free[key_of_running(thing)] = &thing;
    }
    for (std::size_t each = 0; each < saved.size(); ++each) {
      const auto found = free.find(key_of_saved(saved[each]));
      if (!same[each] && found != free.end() && can_become(*found->second, saved[each]) &&
          taken.insert(found->second).second)
        same[each] = found->second;
    }
  };
  const auto uid = [](const Thing& it) { return uid_of(it); };
  const auto name = [](const Thing& it) { return std::string_view(it.name); };
  const auto was = [](const Thing& it) { return std::string_view(it.was); };
  match_by(uid, uid);
  match_by(name, name);
  match_by(was, name);
  return same;
}

/// An earlier backup does not say which labels its file had. All count as the crew's, so that no file takes one away.
void presume_file_labels(show::Labels& saved, const show::Labels& running) {
  if (saved.in_file) return;
  std::vector<std::string>& in_file = saved.in_file.emplace(running.in_file.value_or(running.texts));
  for (std::size_t index = 0; index < in_file.size(); ++index) {
    if (in_file[index] == label_at(saved, index)) in_file[index].clear();
  }
  show::trim(in_file, in_file.size());
}

/// `next` has the positions of `running`.
template <class Thing>
bool have_other_file_labels(const std::vector<Thing>& running, const std::vector<Thing>& next) {
  const auto in_file = [](const Thing& it) {
    return std::pair(it.labels.in_file.value_or(it.labels.texts), it.labels.set_by_crew);
  };
  return std::ranges::mismatch(running, next, {}, in_file, in_file).in1 != running.end();
}

/// A leg on which no sender is `wanted` keeps the one that it has.
bool is_another_sender(PerLeg<wire::Ipv4> wanted, PerLeg<wire::Ipv4> bound) {
  return std::ranges::any_of(kLegs, [&](Leg leg) { return wanted[leg] != wire::Ipv4{} && wanted[leg] != bound[leg]; });
}

/// The streams that get another file, input or sender, by their names in `next`, which has the positions of `running`.
/// A stream that only gains or loses channels sounds the same on the others.
std::set<std::string> streams_with_other_sound(const Show& running, const Show& next, const FeedSenders& present) {
  const std::vector<show::CardInputs> before = card_inputs_of(running);
  const std::vector<show::CardInputs> after = card_inputs_of(next);
  std::set<std::string> changed;
  for (std::size_t each = 0; each < running.streams.size(); ++each) {
    Stream now = running.streams[each];
    const Stream& saved = next.streams[each];
    if (now.removed || saved.removed || !std::holds_alternative<media::AudioFormat>(now.media.format)) continue;
    name_sender(now, present);
    const auto [old, other] = std::ranges::mismatch(before[each], after[each]);
    if (now.sender != saved.sender || now.wav != saved.wav || source_text(now, {}) != source_text(saved, {}) ||
        (now.feed && saved.feed && is_another_sender(saved.feed->senders, now.feed->senders)) ||
        (old != before[each].end() && other != after[each].end()))
      changed.insert(saved.name);
  }
  return changed;
}

/// The receivers whose routes differ in which delays they name, by their names in `next`. differences() omits that.
std::set<std::string> receivers_with_other_pins(const Show& running, const Show& next) {
  std::map<std::pair<NodeId, media::OutputId>, int> pins;
  for (const Show* each : {&running, &next}) {
    for (const show::Route& route : each->all_routes()) pins[{route.receiver, route.media.output}] += route.pins_delay;
  }
  std::set<std::string> names;
  for (const auto& [route, count] : pins) {
    if (count == 1 && !next.nodes[route.first].removed) names.insert(next.nodes[route.first].name);
  }
  return names;
}

class ShowRestorer {
 public:
  ShowRestorer(const Show& running, Show saved) : running_(running), saved_(std::move(saved)) {}

  Result<RestoredShow> run(const FeedSenders& senders, const HeardBoxes& heard) && {
    keep_identities();
    bind_feeds(senders, heard.senders);
    place_boxes(heard);
    keep_votes();
    Result<Show> next = revise(running_, saved_);
    if (!next) return tl::unexpected(next.error());
    std::vector<show::Difference> changes = differences(running_, *next);
    // Each rack then refuses the old sound on the saved routes, and the saved sound on today's, whoever is off.
    const std::set<std::string> changed = streams_with_other_sound(running_, *next, heard.senders);
    for (Stream& stream : saved_.streams) stream.is_born_again = changed.contains(stream.name);
    mark_file_routes(*next, changes);
    if (!changed.empty())
      notes_.emplace_back("The outputs of a stream that gets another file, input or sender are silent for a moment.");
    const bool is_a_change = !changes.empty() || have_other_file_labels(running_.nodes, next->nodes) ||
                             have_other_file_labels(running_.streams, next->streams);
    return RestoredShow{std::move(saved_), std::move(*next), is_a_change, std::move(changes), std::move(notes_)};
  }

 private:
  NodeId position_of(const Node* running) const { return static_cast<NodeId>(running - running_.nodes.data()); }

  void keep_identities() {
    for (std::size_t each = 0; each < nodes_.size(); ++each) {
      Node& node = saved_.nodes[each];
      const Node* now = nodes_[each];
      presume_file_labels(node.labels, now ? now->labels : show::Labels{});
      if (!now) continue;
      std::tie(node.uid, node.birth, node.restored) = std::tie(now->uid, now->birth, now->restored);
    }
    for (std::size_t each = 0; each < streams_.size(); ++each) {
      Stream& stream = saved_.streams[each];
      const Stream* now = streams_[each];
      presume_file_labels(stream.labels, now ? now->labels : show::Labels{});
      if (!now) continue;
      media::Stream& own = stream.media;
      if (const wire::Ipv4 group = now->media.flows.red.group.address;
          group != own.flows.red.group.address && !has_natural_group(stream))
        notes_.push_back(fmt::format("{} keeps its group, {}.", stream.name, wire::dotted(group)));
      std::tie(own.uid, own.birth, own.flows) = std::tie(now->media.uid, now->media.birth, now->media.flows);
    }
  }

  /// A feed keeps its sender unless the show names another, so the show must name the saved one wherever that differs.
  void bind_feeds(const FeedSenders& saved, const FeedSenders& present) {
    for (std::size_t each = 0; each < streams_.size(); ++each) {
      Stream& stream = saved_.streams[each];
      const Stream* now = streams_[each];
      if (!stream.feed) continue;
      const bool is_same_feed =
          now && now->sender == position_of_sender(stream) && source_text(*now, {}) == source_text(stream, {});
      const auto bound = is_same_feed ? present.find(now->name) : present.end();
      if (bound == present.end() ||
          (saved.contains(stream.name) && is_another_sender(saved.at(stream.name), bound->second))) {
        name_sender(stream, saved);
      } else if (!saved.contains(stream.name) && stream.feed->senders == PerLeg<wire::Ipv4>{}) {
        notes_.push_back(fmt::format("{} keeps its sender, {}, since the backup has none.", stream.name,
                                     media::addresses_text(bound->second, " and ")));
      }
    }
  }

  /// In the running show. Empty if the restore adds that device.
  std::optional<NodeId> position_of_sender(const Stream& saved) const {
    return nodes_[saved.sender] ? std::optional(position_of(nodes_[saved.sender])) : std::nullopt;
  }

  /// A plant keeps its voters for life.
  void keep_votes() {
    for (std::size_t each = 0; each < nodes_.size(); ++each) {
      Node& node = saved_.nodes[each];
      const Node* now = nodes_[each];
      node.voter = now && now->voter;
      node.voter_in_file = now ? now->voter_in_file : std::nullopt;
    }
  }

  /// The removed node that last stood for `saved` on a named box, if this plant has given that place to a spare.
  const Node* removed_on_a_spare(const Node& saved) const {
    const Node* last = nullptr;
    bool was_replaced = false;
    for (const Node& old : running_.nodes) {
      if (!old.removed || !can_become(old, saved)) continue;
      if (old.uid != saved.uid && (old.name != saved.name || std::ranges::count(saved_.nodes, old.uid, &Node::uid) > 0))
        continue;
      was_replaced |= old.placed != 0;
      if (!old.box.empty()) last = &old;
    }
    return was_replaced ? last : nullptr;
  }

  /// A node that returns with no `box` gets its last one from revise(). One with a saved `box` needs it here.
  void return_to_last_spares() {
    for (std::size_t each = 0; each < nodes_.size(); ++each) {
      Node& node = saved_.nodes[each];
      const Node* last = nodes_[each] || node.box.empty() ? nullptr : removed_on_a_spare(node);
      if (last && !is_wanted(last->box)) std::tie(node.box, node.addresses) = std::tie(last->box, last->addresses);
    }
  }

  /// Empty if that node keeps the box that it has.
  const std::string& box_wanted_by(std::size_t each) const {
    const Node& node = saved_.nodes[each];
    return node.box.empty() && !nodes_[each] ? node.name : node.box;
  }

  bool is_wanted(const std::string& box) const {
    for (std::size_t each = 0; each < nodes_.size(); ++each) {
      if (box_wanted_by(each) == box) return true;
    }
    return false;
  }

  /// A node with no `box` keeps the one that it has.
  void place_boxes(const HeardBoxes& heard) {
    const auto present = box_names_of(running_);
    const auto wanted = box_names_of(saved_);
    std::set<std::string> in_reach = heard.free;
    for (const NodeId node : heard.placed) {
      if (node < present.size()) in_reach.insert(present[node].begin(), present[node].end());
    }
    for (std::size_t each = 0; each < nodes_.size(); ++each) {
      const Node* now = nodes_[each];
      if (!now) continue;
      Node& node = saved_.nodes[each];
      const std::string saved_box = std::exchange(node.box, {});
      const std::vector<std::string>& names = wanted[each];
      const Node* earlier = removed_on_a_spare(node);
      const bool has_later_spare = now->placed != 0 || (saved_box.empty() && !now->box.empty()) ||
                                   (earlier && std::ranges::count(present[position_of(now)], earlier->box) > 0);
      if (std::ranges::find_first_of(names, present[position_of(now)]) != names.end()) continue;
      if (has_later_spare) {
        node.addresses = now->addresses;  // The saved ones are another box's.
        continue;
      }
      const auto found = std::ranges::find_if(names, [&](const std::string& it) { return in_reach.contains(it); });
      if (found != names.end()) {
        node.box = *found;
      } else if (!heard.placed.contains(position_of(now))) {
        node.box = saved_box;
      } else if (!saved_box.empty()) {
        notes_.push_back(fmt::format("{} keeps its box, since {} cannot be heard.", node.name, saved_box));
      }
    }
    return_to_last_spares();
    while (yield_to_kept_boxes(present)) {
    }
  }

  /// True if a node has given up a box that another node keeps.
  bool yield_to_kept_boxes(const std::vector<std::vector<std::string>>& present) {
    std::map<std::string, std::string> kept;
    for (std::size_t each = 0; each < nodes_.size(); ++each) {
      const Node* now = nodes_[each];
      if (now && saved_.nodes[each].box.empty() && !present[position_of(now)].empty())
        kept[present[position_of(now)].front()] = saved_.nodes[each].name;
    }
    for (std::size_t each = 0; each < nodes_.size(); ++each) {
      Node& node = saved_.nodes[each];
      const auto holder = kept.find(box_wanted_by(each));
      if (holder == kept.end()) continue;
      notes_.push_back(fmt::format("The box {} stays {}, so check the box of {}: see `corvane box replace`.",
                                   holder->first, holder->second, node.name));
      node.box = nodes_[each] ? "" : "not-" + holder->first;
      return true;
    }
    return false;
  }

  /// The file's routes come back, so that the crew's own file is no change afterwards. None of them is patched.
  void mark_file_routes(const Show& next, std::vector<show::Difference>& changes) {
    std::set<std::string> gaining = receivers_with_other_pins(running_, next);
    const auto is_new = [&](const media::Stream& it) { return !it.dialect && saved_.streams[it.id].is_born_again; };
    for (const show::Route& route : saved_.all_routes()) {
      if (is_new(route.media.stream) || (route.media.backup && is_new(route.media.backup->stream)))
        gaining.insert(saved_.nodes[route.receiver].name);
    }
    std::set<std::string> losing;
    std::erase_if(changes, [&](const show::Difference& it) {
      if (it.kind == "route") (it.change == show::Change::remove ? losing : gaining).insert(it.name);
      return it.kind == "route";
    });
    for (std::size_t each = 0; each < nodes_.size(); ++each) {
      Node& node = saved_.nodes[each];
      if (gaining.contains(node.name) || (nodes_[each] && losing.contains(nodes_[each]->name)))
        node.restored = nodes_[each] ? show::Restored::kept : show::Restored::added;
    }
    if (changes.empty() && !(gaining.empty() && losing.empty()))
      changes.push_back({show::Change::change, "show", saved_.name, "the routes that its file lists"});
  }

  const Show& running_;
  Show saved_;
  std::vector<const Node*> nodes_ = counterparts(saved_.nodes, running_.nodes);
  std::vector<const Stream*> streams_ = counterparts(saved_.streams, running_.streams);
  std::vector<std::string> notes_;
};

}  // namespace

HeardBoxes boxes_heard_by(const control::ControllerApi& desk) {
  constexpr Duration kLongestSilence = 2s;
  HeardBoxes heard;
  for (const control::Notice& notice : desk.notices(std::nullopt)) {
    if (std::min(notice.age.red, notice.age.blue) < kLongestSilence) heard.placed.insert(notice.node);
  }
  for (const control::Stranger& box : desk.strangers()) heard.free.insert(box.name);
  return heard;
}

Result<RestoredShow> restored_show(const Show& running, Show saved, const FeedSenders& senders,
                                   const HeardBoxes& heard) {
  return ShowRestorer(running, std::move(saved)).run(senders, heard);
}

}  // namespace corvane::patch_files
