// What each receiver played, against what it reported and against what the sender says that it sent.
#include <fmt/core.h>

#include "checker/field/judges.hpp"
#include "checker/words.hpp"

namespace corvane::checker::field {
namespace {

Spans shifted(const Spans& packets, std::int64_t by) {
  return mapped(packets, [by](Span span) { return Span{span.lower() + by, span.upper() + by}; });
}

class MediaJudge {
 public:
  explicit MediaJudge(const Inquiry& inquiry) : inquiry_(inquiry), report_(inquiry.report) {
    for (const Account& account : inquiry.accounts) {
      for (const auto& [stream, packets] : account.captured) captured_[stream] += packets;
      for (const auto& [stream, packets] : account.sending) sending_[stream] += packets;
      for (const evidence::ReadyTally& tally : account.ready.buckets()) ready_.add(tally.ready, tally.packets);
    }
  }

  void judge(const Account& receiver, const RouteAccount& route) {
    const auto accuse = [&](Promise promise, const Spans& packets, std::string_view what) {
      for (const Span span : packets) {
        report_[promise].add({route.time_of(span.lower()), receiver.name(),
                              fmt::format("{} of {} on output {} {}", counted(count(Spans(span)), "packet"),
                                          inquiry_.name_of(route.stream), route.output + 1, what)});
      }
    };
    const Spans covered = mapped(route.covered, [&](Span samples) {
      return Span{route.cadence.first_from({samples.lower()}), route.cadence.first_heard({samples.upper()})};
    });
    const Spans sounded = route.played + covered - route.overrun;
    const Spans missed = route.running - sounded;
    accuse(Promise::gaps, missed - route.reported, "did not play, and no gap was reported");
    accuse(Promise::gaps, route.reported & sounded & route.running, "played, and a gap was reported");
    accuse(Promise::gaps, route.reported_twice & route.running, "came in two reports of a gap");
    accuse(Promise::play, route.played_twice, "played twice");
    accuse(Promise::play, route.wrong, "played, and differed from the test signal");
    for (const auto& [shift, played] : route.played_by_shift)
      accuse(Promise::play, played & shifted(skipped(route.stream), shift), "played, and the sender never sent them");

    report_[Promise::gaps].exercised |= !route.running.empty();
    report_.media.packets_played += count(sounded & route.played);
    report_.field->packets_compared += count(sounded & route.compared);
    report_.media.gaps_true += count(missed);
    report_.media.gaps_reported += count(route.reported & route.running);
    note_gaps(receiver, route, missed);
    if (inquiry_.allowances != nullptr) judge_owed(receiver, route, missed);
  }

  void sum_up() const {
    MediaFigures& media = report_.media;
    if (ready_.total() > 0) media.latency_needed = {ready_.at(0.5), ready_.at(0.99), ready_.at(0.9999), ready_.at(1)};
    const FieldAccount& field = *report_.field;
    std::string& judged = inquiry_.coverage(Promise::play).judged;
    judged = counted(media.packets_played, "packet") + " played";
    if (field.packets_compared > 0)
      judged += fmt::format(", and {} compared with the test signal", field.packets_compared);
    if (media.gaps_true > 0) {
      judged += fmt::format("; of {} missed, senders sent {} and skipped {}", counted(media.gaps_true, "packet"),
                            field.gaps_sent, field.gaps_not_sent);
      if (const std::uint64_t rest = media.gaps_true - field.gaps_sent - field.gaps_not_sent; rest > 0)
        judged += fmt::format(", and for {} no sender has evidence", rest);
    }
    if (field.packets_owed)
      judged += fmt::format("; {} of {} owed", counted(media.avoidable_gaps, "avoidable gap"), *field.packets_owed);
    std::string& unjudged = inquiry_.coverage(Promise::play).unjudged;
    unjudged = field.packets_owed ? "whether every route began when it should have"
                                  : "whether a missed packet was owed, since faults are not recorded";
    if (field.packets_compared == 0) {
      unjudged += "; nor the sound itself, since no node has its source";
    } else if (field.packets_compared < media.packets_played) {
      unjudged += "; nor the sound of the packets that were not compared";
    }
    inquiry_.coverage(Promise::gaps).judged = fmt::format("{} missed, {} reported", counted(media.gaps_true, "packet"),
                                                          counted(media.gaps_reported, "packet"));
    if (!report_[Promise::gaps].exercised)
      inquiry_.coverage(Promise::gaps).unjudged = "any route, since none ran for long enough";
  }

 private:
  Spans skipped(StreamId stream) { return sending_[stream] - captured_[stream]; }

  void judge_owed(const Account& receiver, const RouteAccount& route, const Spans& missed) {
    const Spans owed = route.running - inquiry_.allowances->excused(receiver, route);
    report_.field->packets_owed = report_.field->packets_owed.value_or(0) + count(owed);
    for (const Span span : missed& owed) {
      const std::uint64_t packets = count(Spans(span));
      report_.media.avoidable_gaps += packets;
      report_.media.note_missed(between(route.time_of(span.lower()), route.time_of(span.upper())));
      report_[Promise::play].add({route.time_of(span.lower()), receiver.name(),
                                  fmt::format("{} of {} on output {} did not play", counted(packets, "owed packet"),
                                              inquiry_.name_of(route.stream), route.output + 1),
                                  true});
    }
  }

  void note_gaps(const Account& receiver, const RouteAccount& route, const Spans& missed) {
    if (missed.empty()) return;
    // With several shifts, nothing says which of them a packet that never came would have had.
    if (route.played_by_shift.size() <= 1) {
      const Spans as_sent = shifted(missed, route.played_by_shift.empty() ? 0 : -route.played_by_shift.begin()->first);
      report_.field->gaps_sent += count(as_sent & captured_[route.stream]);
      report_.field->gaps_not_sent += count(as_sent & skipped(route.stream));
    }
    Dropouts& dropouts = report_.chronicle.dropouts[receiver.name()];
    dropouts.packets += count(missed);
    dropouts.streams.insert(inquiry_.name_of(route.stream));
    for (const Span span : missed) {
      const TrueTime from = route.time_of(span.lower());
      dropouts.first = std::min(dropouts.first, from);
      dropouts.last = std::max(dropouts.last, from);
      dropouts.longest = std::max(dropouts.longest, route.time_of(span.upper()) - from);
    }
  }

  const Inquiry& inquiry_;
  Report& report_;
  std::map<StreamId, Spans> captured_;
  std::map<StreamId, Spans> sending_;
  evidence::Histogram ready_;
};

}  // namespace

void judge_media(const Inquiry& inquiry) {
  MediaJudge judge(inquiry);
  for (const Account& account : inquiry.accounts) {
    for (const RouteAccount& route : account.routes) judge.judge(account, route);
  }
  judge.sum_up();
}

}  // namespace corvane::checker::field
