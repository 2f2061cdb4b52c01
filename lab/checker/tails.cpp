#include "checker/tails.hpp"

#include <algorithm>
#include <set>
#include <tuple>

#include "checker/limits.hpp"
#include "checker/outages.hpp"
#include "checker/turns.hpp"

namespace corvane::checker {
namespace {

/// From a change of a table until the outputs follow it, if its new streams do not come.
constexpr Duration kSlowestSwitch = 250ms;
constexpr Duration kLongestStall = 3s;

/// A stream, its sender, and the shift of its channels.
using Source = std::tuple<StreamId, NodeId, std::int64_t>;
using Sources = std::set<Source>;

Source source_of(const CheckContext& context, StreamId form, std::int64_t shift) {
  const auto& forms = context.report.manifest.show.streams;
  return {context.versions.original_of(form), form < forms.size() ? forms[form].sender : 0, shift};
}

Sources sources_of(const CheckContext& context, const Feed& feed) {
  Sources sources{source_of(context, feed.stream, feed.shift)};
  if (feed.backup) sources.insert(source_of(context, feed.backup->stream, feed.backup->shift));
  return sources;
}

bool is_reverted(const Rack::Spell& spell, const Rack::Spell& next) {
  return spell.on_backup_from != kForever && !next.began_on_backup() && next.feed.backup == spell.feed.backup;
}

TrueTime after_a_switch(const CheckContext& context, const Rack& rack, TrueTime from) {
  return first_clear(context.history.node(rack.node).frozen + rack.without_time, from,
                     can_stall(context.report.manifest) ? kLongestStall : kSlowestSwitch);
}

bool may_change_source(const CheckContext& context, const AllowedRoutes& routes, std::int64_t output) {
  std::set<Sources> each;
  if (contains(routes.silent, output)) each.emplace();
  for (const Feed& feed : routes.feeds) {
    if (feed.feeds(output)) each.insert(sources_of(context, feed));
  }
  return each.size() > 1;
}

/// The longest delay of a route that the output was to play just before `at`, and that was replaced before it began.
Duration unbegun_delay(const CheckContext& context, const Rack& rack, std::int64_t output, TrueTime at) {
  const std::optional<std::size_t> life = context.history.node(rack.node).life_at(at);
  std::int32_t longest = 0;
  for (const Feed& feed : rack.expected.during(at - kSlowestSwitch, at - 1ns).feeds) {
    const auto is_its = [&](const Rack::Spell& it) {
      return it.feed.feeds(output) && it.feed.delay_samples == feed.delay_samples && it.life == life;
    };
    if (feed.feeds(output) && std::ranges::none_of(rack.spells, is_its))
      longest = std::max(longest, feed.delay_samples);
  }
  return Duration{1s} * longest / media::kSampleRate;
}

Duration length_of_tail(const Rack::Spell& spell) {
  return spell.latency + Duration{1s} * spell.feed.delay_samples / media::kSampleRate;
}

/// By when its receiver must know that a route which it stopped at `stopped` has played out.
TrueTime known_over_by(const CheckContext& context, const Rack& rack, const Rack::Spell& spell, TrueTime stopped) {
  // A route whose last packets do not come is given up only at their deadline.
  const TrueTime given_up = after_a_switch(context, rack, stopped + spell.latency);
  return first_clear(context.history.node(rack.node).frozen, given_up + length_of_tail(spell), 1ms);
}

/// Whether `table` feeds the output, and lacks a source that `feed` gives it.
bool replaces(const AllowedRoutes& table, const Feed& feed, std::int64_t output) {
  const auto next = std::ranges::find_if(table.feeds, [&](const Feed& it) { return it.feeds(output); });
  return next != table.feeds.end() &&
         (next->stream != feed.stream || next->shift != feed.shift || (feed.backup && next->backup != feed.backup));
}

/// The wait that a route is in which begins at `started`, though the table has replaced it. `last` played before it.
Wait wait_at_start(const Rack& rack, const Feed& feed, const std::optional<Feed>& last, std::int64_t output,
                   TrueTime started) {
  if (!last || replaces({{*last}}, feed, output)) return {{started}, true};
  for (auto table = std::prev(rack.tables.upper_bound(started)); table != rack.tables.begin(); --table) {
    const AllowedRoutes& earlier = *std::prev(table)->second;
    if (!contains(earlier.silent, output) && !replaces(earlier, feed, output)) return {{table->first + 1ns}};
  }
  return {{started}, true};
}

}  // namespace

std::vector<Wait> waits_of(const CheckContext& context, const Rack& rack, std::int64_t output) {
  std::vector<Wait> waits;
  std::optional<Wait> open;
  std::optional<std::size_t> life;
  std::optional<Feed> last;
  for (const Rack::Spell& spell : rack.spells) {
    if (!spell.feed.feeds(output)) continue;
    const Feed feed = context.versions.original_of(spell.feed);
    const Span its_life = context.history.node(rack.node).lives[spell.life];
    const TrueTime stopped = std::min(spell.stopped, end_of(its_life));
    const auto close = [&](TrueTime at) {
      Tail& tail = waits.emplace_back(*open).tail;
      const TrueTime silent = at == spell.stopped && at != TrueTime::never() ? at + length_of_tail(spell) : at;
      if (spell.until > spell.from) tail.sounding += between(std::max(tail.stopped, spell.started), silent) & its_life;
      tail.sounding -= rack.expected.behind() + rack.before_table;
      tail.known_over = at == TrueTime::never() ? at : known_over_by(context, rack, spell, at);
    };
    auto table = rack.tables.upper_bound(spell.started);
    const bool begins_replaced = table != rack.tables.begin() && replaces(*std::prev(table)->second, feed, output);
    if (std::exchange(life, spell.life) != spell.life && begins_replaced)
      open = wait_at_start(rack, feed, last, output, spell.started);
    if (!open && begins_replaced) open = Wait{{spell.started}, true};
    last = feed;
    if (!begins_replaced) open.reset();
    for (; table != rack.tables.end() && table->first < stopped; ++table) {
      if (replaces(*table->second, feed, output) == open.has_value()) continue;
      if (open) close(table->first);
      open = open ? std::nullopt : std::optional(Wait{{table->first + 1ns}});
    }
    if (open) close(stopped);
  }
  return waits;
}

std::vector<Tail> tails_of(const CheckContext& context, const Rack& rack, std::int64_t output) {
  const auto feeds = [&](const Rack::Spell& it) { return it.feed.feeds(output); };
  std::vector<Tail> tails;
  TrueTime known_over;
  for (auto spell = rack.spells.begin(); spell != rack.spells.end(); ++spell) {
    if (!feeds(*spell) || spell->stopped == TrueTime::never()) continue;
    known_over = std::max(known_over, known_over_by(context, rack, *spell, spell->stopped));
    const auto next = std::find_if(spell + 1, rack.spells.end(), feeds);
    const bool goes_on = next != rack.spells.end() && next->life == spell->life &&
                         next->started < spell->stopped + 1ms && !is_reverted(*spell, *next) &&
                         std::ranges::includes(sources_of(context, next->feed), sources_of(context, spell->feed));
    if (goes_on) continue;
    Spans sounding;
    if (spell->until > spell->from) sounding += between(spell->stopped, spell->stopped + length_of_tail(*spell));
    // A level that was set in the very turn of the patch was set before it.
    tails.push_back({spell->stopped + 1ns, sounding & context.history.node(rack.node).lives[spell->life], known_over});
  }
  return tails;
}

TrueTime latest_rise(const CheckContext& context, const Rack& rack, std::int64_t output, TrueTime raised) {
  const TrueTime switched = after_a_switch(context, rack, raised);
  const bool is_switching = may_change_source(context, rack.expected.during(raised - kSlowestSwitch, switched), output);
  // A switch takes hold only when it has given up every route that it ends, on any output. The next waits for that.
  Duration latency{};
  for (const Rack::Spell& spell : rack.spells) {
    if (spell.started <= switched && spell.stopped >= raised - spell.latency)
      latency = std::max(latency, spell.latency);
  }
  TrueTime latest = is_switching ? switched + 2 * latency : raised;
  // The table's first route is patched before there is show time, and may have been given a packet as that came.
  if (is_switching && intersects(rack.without_time, between(raised - kSlowestSwitch, raised + 1ns)))
    latest += unbegun_delay(context, rack, output, raised);
  for (const Tail& tail : tails_of(context, rack, output)) {
    if (tail.stopped <= switched + latency) latest = std::max(latest, tail.known_over);
  }
  for (const Wait& wait : waits_of(context, rack, output)) {
    if (wait.tail.stopped <= switched) latest = std::max(latest, wait.tail.known_over);
  }
  return latest;
}

}  // namespace corvane::checker
