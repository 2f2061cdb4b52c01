#include "show/diff.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "show/backups.hpp"
#include "show/card_inputs.hpp"
#include "show/export.hpp"
#include "show/feeds.hpp"
#include "show/labels.hpp"
#include "show/voters.hpp"
#include "show/words.hpp"

namespace corvane::show {
namespace {

using Keys = std::map<std::string, std::string>;

/// A show's keys as export writes them, so that a key which is added to the file format is compared too.
class Listed {
 public:
  explicit Listed(const Show& show) {
    const toml::table top = toml::parse(to_toml(show));
    blocks_[{"show", show.name}] = keys_of(top);
    for (const auto& [kind, blocks] : top) {
      if (!blocks.is_array_of_tables() || kind == "route") continue;
      for (const toml::node& block : *blocks.as_array()) {
        blocks_[{std::string(kind), block.at_path("name").value_or("")}] = keys_of(*block.as_table());
      }
    }
  }

  Keys& of(std::string_view kind, const std::string& name) { return blocks_[{std::string(kind), name}]; }

 private:
  static Keys keys_of(const toml::table& table) {
    Keys keys;
    for (const auto& [key, value] : table) {
      if (value.is_array_of_tables() || key == "name" || key == "was" || key == "id" || key == "key") continue;
      if (key == "earlier_names" || key == "box_names") continue;  // they follow from the renames
      if (key == "card_inputs") continue;                          // see compare_card_inputs()
      if (key == "labels") continue;                               // each is told by itself
      std::ostringstream text;
      value.is_string() ? text << *value.value<std::string>() : text << toml::node_view(value);
      keys[std::string(key)] = key == "sdp" ? feed_in_words({text.str()}) : text.str();
    }
    return keys;
  }

  std::map<std::pair<std::string, std::string>, Keys> blocks_;
};

std::string changes_in(Keys before, Keys after) {
  for (const auto& [key, value] : before) after.try_emplace(key, "none");
  std::vector<std::string> changes;
  for (const auto& [key, value] : after) {
    const std::string& old = before.try_emplace(key, "none").first->second;
    if (old != value) changes.push_back(fmt::format("{} from {} to {}", key, old, value));
  }
  return fmt::format("{}", fmt::join(changes, ", "));
}

/// So that a rename shows once, and not again in everything that refers to the name.
Show with_names_of(const Show& next, Show current) {
  const auto rename = [](auto& things, const auto& later) {
    for (std::size_t each = 0; each < things.size(); ++each) {
      things[each].name = later[each].removed ? things[each].name + " (removed)" : later[each].name;
    }
  };
  current.name = next.name;
  rename(current.nodes, next.nodes);
  rename(current.links, next.links);
  rename(current.streams, next.streams);
  return current;
}

std::string span_in_words(std::string_view noun, int first, int count) {
  return count == 1 ? fmt::format("{} {}", noun, first + 1) : fmt::format("{}s {}-{}", noun, first + 1, first + count);
}

std::string_view kind_of(const Node& node) { return word_for(node.role, kRoleWords); }
std::string_view kind_of(const Stream&) { return "stream"; }

std::string in_words(const Show& show, const Node& node) {
  if (node.role == Role::network_switch) return fmt::format("on {}", name(node.network));
  const auto above = [&](Leg leg) { return show.nodes[show.links[node.ports[port_of(leg)]].upper.node].name; };
  const std::string place = fmt::format("on {} and {}", above(Leg::red), above(Leg::blue));
  return node.role == Role::device ? fmt::format("{} {}", word_for(node.kind, kKindWords), place) : place;
}

std::string in_words(const Show& show, const Stream& stream) {
  const auto* audio = std::get_if<media::AudioFormat>(&stream.media.format);
  const std::string what =
      audio ? fmt::format("{} channel{}", audio->channels, audio->channels == 1 ? "" : "s") : "video";
  return fmt::format("{} from {}{}", what, show.nodes[stream.sender].name,
                     stream.feed ? ", which resamples " + feed_in_words(*stream.feed) : "");
}

class Comparison {
 public:
  Comparison(const Show& current, const Show& next) : current_(current), next_(next) {}

  std::vector<Difference> run() && {
    compare_survivor("show", current_.name, next_.name);
    compare(current_.nodes, next_.nodes);
    for (LinkId link = 0; link < current_.links.size(); ++link) {
      if (!current_.links[link].removed && !next_.links[link].removed)
        compare_survivor("link", next_.links[link].name, next_.links[link].name);
    }
    compare(current_.streams, next_.streams);
    compare_card_inputs();
    list_routes(Change::remove, current_, next_);
    list_routes(Change::add, next_, current_);
    std::ranges::stable_sort(found_, {}, &Difference::change);
    return std::move(found_);
  }

 private:
  template <class Thing>
  void compare(const std::vector<Thing>& before, const std::vector<Thing>& after) {
    for (std::size_t each = 0; each < after.size(); ++each) {
      const Thing& thing = after[each];
      if (each >= before.size() || (before[each].removed && !thing.removed)) {
        found_.push_back({Change::add, kind_of(thing), thing.name, in_words(next_, thing)});
      } else if (!thing.removed) {
        compare_survivor(kind_of(thing), before[each].name, thing.name, warning(before[each], thing));
        compare_labels(thing.name, before[each].labels, thing.labels);
        if constexpr (std::is_same_v<Thing, Stream>) compare_feeds(before[each], thing);
      } else if (!before[each].removed) {
        found_.push_back(
            {Change::remove, kind_of(thing), thing.name, in_words(current_, before[each]) + warning(before[each])});
      }
    }
  }

  void compare_labels(const std::string& name, const Labels& before, const Labels& after) {
    for (std::size_t index = 0; index < std::max(before.texts.size(), after.texts.size()); ++index) {
      const std::string& old = label_at(before, index);
      const std::string& text = label_at(after, index);
      if (old != text) found_.push_back(change_of_label(name, index, old, text));
    }
  }

  /// feed_in_words() leaves out some of what an SDP says.
  void compare_feeds(const Stream& before, const Stream& after) {
    if (!before.feed || !after.feed || before.feed->source() == after.feed->source() ||
        feed_in_words(*before.feed) != feed_in_words(*after.feed))
      return;
    found_.push_back({Change::change, "stream", after.name, "sdp, in the network or the format of a leg"});
  }

  static std::string warning(const Stream&) { return {}; }
  static std::string warning(const Stream&, const Stream&) { return {}; }

  static std::string warning(const Node& before, const Node& after) {
    if (!gives_vote_to_spare(before, after)) return {};
    return "; WARNING: it votes, so switch the old box off, and then run `corvane order declare-off`";
  }

  std::string warning(const Node& removed) const {
    if (!removed.voter) return {};
    const auto left = std::ranges::count_if(next_.nodes, [](const Node& node) { return node.voter && !node.removed; });
    return fmt::format("; WARNING: it votes in the clocks' election, and {} voter{} left", left,
                       left == 1 ? " is" : "s are");
  }

  void compare_survivor(std::string_view kind, const std::string& old_name, const std::string& name,
                        const std::string& caution = {}) {
    if (old_name != name) found_.push_back({Change::rename, kind, name, "was " + old_name});
    const std::string changes = changes_in(before_.of(kind, name), after_.of(kind, name));
    if (!changes.empty()) found_.push_back({Change::change, kind, name, changes + caution});
  }

  /// Tells of each channel that moves, and of each new one that is not where the order of the streams would put it.
  /// A new stream that simply takes a removed one's inputs is no news.
  void compare_card_inputs() {
    std::vector<CardInputs> before = card_inputs_of(current_);
    const std::vector<CardInputs> after = card_inputs_of(next_);
    const std::vector<CardInputs> unusual = unusual_card_inputs(next_);
    before.resize(after.size());
    for (std::size_t each = 0; each < after.size(); ++each) {
      if (each < current_.streams.size() && current_.streams[each].sender != next_.streams[each].sender)
        before[each].clear();
      const auto [old, differing] = std::ranges::mismatch(before[each], after[each]);
      if (differing == after[each].end() || (old == before[each].end() && unusual[each].empty())) continue;
      const auto takes_place_of = [&](const Stream& it) {
        return it.sender == next_.streams[each].sender && before[it.media.id] == after[each];
      };
      if (each >= current_.streams.size() && std::ranges::any_of(current_.streams, takes_place_of)) continue;
      found_.push_back(
          {Change::change, "stream", next_.streams[each].name,
           fmt::format("card_inputs from {} to {}", before[each].empty() ? "none" : format_card_inputs(before[each]),
                       format_card_inputs(after[each]))});
    }
  }

  /// The routes that `show`'s file has and `other`'s lacks.
  void list_routes(Change change, const Show& show, const Show& other) {
    const auto key_of = [](const Route& route) {
      const media::Route& it = route.media;
      const auto backup =
          it.backup ? std::optional(std::pair(it.backup->stream.id, it.backup->first_channel)) : std::nullopt;
      return std::tuple(route.receiver, it.output, it.channels, it.stream.id, it.first_channel, it.delay_samples,
                        backup);
    };
    std::set<decltype(key_of({}))> others;
    for (const Route& route : other.all_routes()) others.insert(key_of(route));
    for (const Route& route : show.all_routes()) {
      if (others.contains(key_of(route))) continue;
      const media::Route& it = route.media;
      const auto foreign = std::ranges::find(show.foreign_routes, it.stream.id,
                                             [](const ForeignRoute& each) { return each.route.media.stream.id; });
      std::string detail = fmt::format(
          "{} {} on {}", foreign == show.foreign_routes.end() ? show.name_of(it.stream.id) : foreign->name,
          span_in_words("channel", it.first_channel, it.channels), span_in_words("output", it.output, it.channels));
      if (it.delay_samples != 0) detail += fmt::format(", delayed by {} samples", it.delay_samples);
      if (it.backup) {
        detail += fmt::format(", backed up by {} {}", backup_name(show, route),
                              span_in_words("channel", it.backup->first_channel, it.channels));
      }
      found_.push_back({change, "route", show.nodes[route.receiver].name, detail});
    }
  }

  const Show& current_;
  const Show& next_;
  Listed before_{with_names_of(next_, current_)};
  Listed after_{next_};
  std::vector<Difference> found_;
};

}  // namespace

Difference change_of_label(const std::string& name, std::size_t index, const std::string& old,
                           const std::string& text) {
  const Change change = old.empty() ? Change::add : text.empty() ? Change::remove : Change::change;
  return {change, "label", fmt::format("{}:{}", name, index + 1),
          change == Change::change ? fmt::format("from {} to {}", old, text) : old + text};
}

std::vector<Difference> differences(const Show& current, const Show& next) { return Comparison(current, next).run(); }

}  // namespace corvane::show
