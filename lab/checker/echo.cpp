#include "checker/echo.hpp"

#include "checker/exemptions.hpp"
#include "checker/limits.hpp"
#include "checker/words.hpp"

namespace corvane::checker {
namespace {

/// Whether a stream's outputs are ever apart is found exactly. When they are, is found to this.
constexpr Duration kStep = 5ms;

}  // namespace

void EchoJudge::judge(const SoundLog& log, TrueTime until) {
  if (until <= judged_until_) return;
  const Span time = between(std::exchange(judged_until_, until), until);

  // A sender that restarts begins a new count.
  std::map<std::pair<StreamId, std::optional<std::size_t>>, std::vector<Entry>> sources;
  for (const auto& [output, sounds] : log) {
    for (const auto& [began, sound] : sounds) {
      if (began >= until) break;
      if (!intersects(sound.time, time)) continue;
      std::optional<std::size_t> life;
      if (!media::is_foreign(sound.stream))
        life = context_.history.node(context_.sender_at(sound.stream, began)).life_at(began - context_.show.latency);
      sources[{sound.stream, life}].push_back({output, &sound});
    }
  }
  Spans echo;
  for (auto& [source, entries] : sources) {
    if (is_ever_apart(entries, time)) judge(source.first, entries, time, echo);
  }
  context_.report.clocks.echo += Duration(count(echo));
}

/// Nobody knows a foreign sender's count, so its stream is taken to be on show time.
Duration EchoJudge::behind(const Entry& entry, TrueTime at) const {
  const Sound& sound = *entry.sound;
  if (!media::is_foreign(sound.stream)) return sound.behind();
  return sound.lag + sound.slip - context_.sample_clocks[entry.output.first].renumbering_at(at);
}

bool EchoJudge::is_ever_apart(const std::vector<Entry>& entries, Span time) {
  if (entries.front().output == entries.back().output) return false;
  spread_.clear();
  for (const Entry& entry : entries) {
    const Span span = entry.sound->time & time;
    spread_.add(entry.output.first, context_.sample_clocks[entry.output.first].count, start_of(span), end_of(span),
                behind(entry, start_of(span)));
  }
  return spread_.widest(kMostMisalignment).has_value();
}

void EchoJudge::judge(StreamId stream, std::vector<Entry>& entries, Span time, Spans& echo) {
  std::ranges::sort(entries, {}, [](const Entry& entry) { return entry.sound->time.lower(); });
  auto next = entries.begin();
  std::vector<Position> positions;
  for (TrueTime at = start_of(time); at < end_of(time); at += kStep) {
    for (; next != entries.end() && start_of(next->sound->time) <= at; ++next) positions.push_back({*next});
    std::erase_if(positions, [&](Position& position) {
      const auto offset = context_.sample_clocks[position.output.first].count.offset_at(at);
      if (offset) position.ahead = *offset - behind(position, at);
      return !offset || end_of(position.sound->time) <= at;
    });
    std::ranges::sort(positions, {}, &Position::ahead);
    if (positions.empty() || positions.back().ahead - positions.front().ahead <= kMostMisalignment) {
      apart_[stream](false);
      continue;
    }
    echo += between(at, at + kStep) & time;
    note_worst(context_.report.clocks.widest_echo, positions.back().ahead - positions.front().ahead);
    if (has_coarse_stamps(context_.report.manifest)) {
      excuse(context_.report, "coarse-stamps", kStep);
    } else {
      judge_pairs(positions, at, apart_[stream]);
    }
  }
}

/// `positions` are in order.
void EchoJudge::judge_pairs(const std::vector<Position>& positions, TrueTime at, Onset& apart) {
  // Only the hindmost of each part needs comparing with the rest of that part.
  std::vector<const Position*> hindmost;
  for (const Position& position : positions) {
    const NodeId node = position.output.first;
    if (may_yet_move(position, at)) {
      excuse(context_.report, "moving-output", kStep);
      continue;
    }
    const auto other = std::ranges::find_if(
        hindmost, [&](const Position* each) { return context_.meetings.agreed(node, each->output.first, at); });
    if (other == hindmost.end()) {
      hindmost.push_back(&position);
    } else if (const Duration distance = position.ahead - (*other)->ahead; distance > kMostMisalignment) {
      note_worst(context_.report.clocks.alignment, distance);
      context_.report[Promise::align].exercised = true;
      if (!apart(true)) return;
      return context_.report[Promise::align].add(
          {at, context_.name(node),
           fmt::format("fired {} {} before {}, over 2 s after a sound timing path had joined them",
                       context_.show.name_of(position.sound->stream), in_words(distance),
                       context_.name((*other)->output.first)),
           false, position.sound->marked || (*other)->sound->marked});
    }
  }
  apart(false);
}

/// A marked output that a renumbering has displaced has 2 s to move, if it sounded on both sides of the fault or plays
/// a foreign stream.
bool EchoJudge::may_yet_move(const Position& position, TrueTime at) const {
  const Sound& sound = *position.sound;
  const NodeId node = position.output.first;
  const bool foreign = media::is_foreign(sound.stream);
  const NodeId sender = foreign ? node : context_.sender_at(sound.stream, at);
  const Duration distance = foreign ? behind(position, at) : sound.shift - context_.right_shift(sound.stream, node, at);
  const TrueTime displaced =
      std::max(context_.sample_clocks[sender].last_renumbered(at), context_.sample_clocks[node].last_renumbered(at));
  if (!sound.marked || distance == 0ns || (!foreign && displaced - sound.unbroken_since < kSoundedBefore)) return false;
  return at < displaced + kMeeting;
}

}  // namespace corvane::checker
