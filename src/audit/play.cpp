#include "audit/play.hpp"

#include "base/overloaded.hpp"

namespace corvane::audit {

PlayJudge::PlayJudge(Hearing& hearing, AlignJudge& align, RejoinJudge& rejoin)
    : hearing_(hearing), align_(align), books_{hearing, rejoin, Excuses(hearing)} {
  for (const show::Route& route : hearing.show.routes) routes_.emplace(route.receiver, &route.media);
}

void PlayJudge::hear(const Testimony& testimony) {
  const auto with_ledger = [&](const auto& fact, auto act) {
    if (Ledger* ledger = ledger_of(testimony, fact.output, fact.stream)) act(*ledger);
  };
  const TrueTime at = testimony.at;
  std::visit(
      Overloaded{
          [&](const evidence::Boot&) {
            for (auto [route, last] = routes_.equal_range(testimony.node); route != last; ++route) {
              ledger_of(testimony, route->second->output, route->second->stream.id)->expect(*route->second);
            }
          },
          [&](const evidence::RouteStarted& started) {
            stop(testimony, started.output, started.from);
            with_ledger(started, [&](Ledger& ledger) { ledger.start(at, started); });
          },
          [&](const evidence::RouteStopped& stopped) { stop(testimony, stopped.output, stopped.from); },
          [&](const evidence::Played& played) {
            with_ledger(played, [&](Ledger& ledger) {
              if (const auto slip = ledger.play(at, played)) align_.hear(testimony.node, played, *slip);
            });
          },
          [&](const evidence::Shown& shown) { with_ledger(shown, [&](Ledger& to) { to.show(at, shown); }); },
          [&](const media::Gap& gap) { with_ledger(gap, [&](Ledger& to) { to.report(at, gap); }); },
          [&](const media::RouteStats& stats) { with_ledger(stats, [&](Ledger& to) { to.count_deliveries(stats); }); },
          [&](const evidence::ReadyTally& tally) { books_.ready.add(tally.ready, tally.packets); },
          [&](const auto&) { books_.excuses.hear(testimony); },
      },
      testimony.fact);
}

Ledger* PlayJudge::ledger_of(const Testimony& testimony, media::OutputId output, StreamId stream) {
  if (stream >= hearing_.show.streams.size() || !hearing_.is_device(testimony.node)) {
    hearing_.report.evidence.add({testimony.at, hearing_.name(testimony.node), "names a route that there cannot be"});
    return nullptr;
  }
  const Key key{testimony.node, testimony.life, output, stream};
  return &ledgers_.try_emplace(key, books_, testimony.node, testimony.life, output, stream).first->second;
}

void PlayJudge::stop(const Testimony& testimony, media::OutputId output, media::SampleTime from) {
  const auto last = ledgers_.upper_bound({testimony.node, testimony.life, output, ~StreamId{}});
  for (auto each = ledgers_.lower_bound({testimony.node, testimony.life, output, 0}); each != last; ++each) {
    each->second.stop(from);
  }
}

void PlayJudge::judge(TrueTime until, TrueTime heard) {
  for (auto entry = ledgers_.begin(); entry != ledgers_.end();) {
    auto& [key, ledger] = *entry;
    ledger.judge(until, heard);
    const bool done = ledger.is_done();
    if (done) close(key, ledger);
    entry = done ? ledgers_.erase(entry) : std::next(entry);
  }
  books_.excuses.forget_before(until - 1s);
}

void PlayJudge::close(const Key& key, Ledger& ledger) {
  ledger.close();
  if (!ledger.is_wanted() || !ledger.first_played()) return;
  const auto [node, life, output, stream] = key;
  first_played_.try_emplace({node, output}, *ledger.first_played());
  const TrueTime powered = start_of(hearing_.history.node(node).lives[life]);
  if (life > 0) note_worst(hearing_.report.power_on_to_playing, *ledger.first_played() - powered);
}

void PlayJudge::finish() {
  for (auto& [key, ledger] : ledgers_) close(key, ledger);
  const evidence::Histogram& ready = books_.ready;
  if (ready.total() == 0) return;
  hearing_.report.media.latency_needed = {ready.at(0.5), ready.at(0.99), ready.at(0.9999), ready.at(1)};
}

std::optional<TrueTime> PlayJudge::all_playing() const {
  if (first_played_.size() < routes_.size()) return std::nullopt;
  TrueTime last;
  for (const auto& [route, at] : first_played_) last = std::max(last, at);
  return last;
}

}  // namespace corvane::audit
