#include "control/table/attachment.hpp"

#include <algorithm>

namespace corvane::control {
namespace {

constexpr Duration kFirstRepeat = 20ms;
constexpr Duration kSlowestFirstRepeat = 200ms;
constexpr Duration kSlowestRepeat = 400ms;
constexpr std::size_t kOneDatagram = 1200;

/// Whether `table` has carried out a request that `other` has not met.
bool has_changes_beyond(const Table& table, const Table& other) {
  return std::ranges::any_of(table.rows(Table::Kind::kReceipt), [&](const proto::Row* row) {
    const proto::Receipt::Result result = row->receipt().result();
    const bool stands = result == proto::Receipt::DONE || result == proto::Receipt::UNPROTECTED || table.cue(row->id());
    return stands && !row->receipt().is_inherited() && !other.receipt(row->id());
  });
}

std::string describe(const Table& table) {
  constexpr std::size_t kLongest = 200;
  std::string text;
  for (const media::Route& route : table.routes(table.outputs())) {
    if (text.size() > kLongest) return text + ", and more";
    text += fmt::format("{}{} on output {}", text.empty() ? "" : ", ", table.source(stream_key(route.stream))->name,
                        route.output + 1);
  }
  return text.empty() ? "no routes" : text;
}

}  // namespace

void Attachment::detach() {
  challenge_ = random_.next() | 1;
  unreported_.clear();
  base_ = table_.stamp();
  snapshot_.reset();
  report_.clear_session();
  report_.clear_delta();
}

std::optional<proto::Hello> Attachment::answer(const proto::Invite& invite) {
  if (session() != 0 && invite.session() == session()) return std::nullopt;
  has_said_hello_ = true;
  proto::Hello hello;
  hello.set_nonce(invite.nonce());
  hello.set_challenge(challenge_);
  *hello.mutable_head() = table_.head();
  return hello;
}

Attachment::Verdict Attachment::consider(const proto::Grant& grant) {
  if (grant.challenge() != challenge_ || grant.stamp().session() == 0) return Verdict::ignored;
  const proto::TableHead& head = grant.mirror().head();
  bool mirror_wins = compare(head.stamp(), table_.stamp()) > 0;
  report_.clear_set_aside();
  if (Table mirror; may_have_forked(head, table_.head()) && mirror.merge(grant.mirror())) {
    const bool has_more = has_changes_beyond(table_, mirror);
    const bool mirror_has_more = has_changes_beyond(mirror, table_);
    // The edits in the mailbox have been read by the mirror's version of the show.
    mirror_wins |= mirror.show().number() > table_.show().number();
    const auto placing = head.stamp().placed() <=> table_.stamp().placed();
    const bool wins_a_fork = std::is_eq(placing) ? grant.wins_a_fork() : std::is_gt(placing);
    if (has_more || mirror_has_more) mirror_wins = mirror_has_more && (!has_more || wins_a_fork);
    if (has_more && mirror_has_more) {
      const Table& loser = mirror_wins ? table_ : mirror;
      set_aside_ = loser.whole();
      report_.set_set_aside(describe(loser));
    }
  }
  if (!mirror_wins) return Verdict::keeps_table;
  return table_.merge(grant.mirror()) ? Verdict::took_mirror : Verdict::ignored;
}

bool Attachment::take_offer(const proto::Grant& offer) {
  Table mirror;
  if (offer.challenge() != challenge_ || session() != 0 || !mirror.merge(offer.mirror())) return false;
  const bool is_better = may_have_forked(mirror.head(), table_.head())
                             ? has_changes_beyond(mirror, table_) && !has_changes_beyond(table_, mirror)
                             : compare(mirror.stamp(), table_.stamp()) > 0;
  if (!is_better || !table_.merge(offer.mirror())) return false;
  unreported_.clear();
  base_ = table_.stamp();
  return true;
}

void Attachment::attach(const proto::Grant& grant) {
  const proto::TableHead& mirror = grant.mirror().head();
  const auto is_of = [&](const proto::TableStamp& own) {
    return own.session() != 0 && mirror.stamp().session() == own.session();
  };
  if (mirror.checksum() == table_.head().checksum()) {
    unreported_.clear();
    base_ = mirror.stamp();
  } else if (base_ && (compare(mirror.stamp(), *base_) < 0 || !(is_of(*base_) || is_of(table_.stamp())))) {
    base_.reset();
  }
  for (auto& [key, seq] : unreported_) seq = 0;

  proto::TableStamp& stamp = *table_.edit_head().mutable_stamp() = grant.stamp();
  stamp.clear_seq();
  stamp.clear_minor();
  auto& lineage = *table_.edit_head().mutable_lineage();
  if (lineage.size() >= kLongestLineage) lineage.erase(lineage.begin() + 1);
  lineage.Add(stamp.session());
  challenge_ = random_.next() | 1;
  snapshot_.reset();
  has_news_ = true;
  report_.set_session(stamp.session());
  report_.clear_delta();
  report_.clear_held();
  is_hurried_ = false;
  is_answered_ = true;
}

std::set<Table::Key> Attachment::stamp_changes() {
  std::set<Table::Key> keys = table_.take_changes();
  if (keys.empty()) return keys;
  proto::TableStamp& stamp = *table_.edit_head().mutable_stamp();
  session() != 0 ? stamp.set_seq(stamp.seq() + 1) : stamp.set_minor(stamp.minor() + 1);
  for (const Table::Key& key : keys) unreported_[key] = stamp.seq();
  has_news_ = true;
  return keys;
}

void Attachment::note_mirrored(std::uint64_t seq) {
  if (seq > table_.stamp().seq() || (base_ && base_->session() == session() && base_->seq() >= seq)) return;
  is_answered_ = true;
  base_ = table_.stamp();
  base_->set_seq(seq);
  std::erase_if(unreported_, [&](const auto& each) { return each.second <= seq; });
  if (report_.delta().head().stamp().seq() <= seq) report_.clear_delta();
}

void Attachment::snapshot() {
  if (session() == 0 || !std::exchange(has_news_, false)) return;
  snapshot_ = base_ ? proto::TableDelta{} : table_.whole();
  if (!base_) return;
  *snapshot_->mutable_head() = table_.head();
  for (const auto& [key, seq] : unreported_) table_.add_to(*snapshot_, key);
}

void Attachment::publish() {
  if (!snapshot_) return;
  *report_.mutable_delta() = *std::exchange(snapshot_, std::nullopt);
  hurry();
}

bool Attachment::is_long() const { return report_.ByteSizeLong() > kOneDatagram; }

void Attachment::hurry() {
  is_hurried_ = true;
  backoff_ = std::clamp(answer_time_, kFirstRepeat, kSlowestFirstRepeat);
}

void Attachment::time_answers(LocalTime now) {
  if (std::exchange(is_answered_, false) && asked_at_) answer_time_ = now - *std::exchange(asked_at_, std::nullopt);
  if (std::exchange(has_said_hello_, false)) asked_at_ = now;
}

LocalTime Attachment::report_due(bool is_wanted) const {
  // Until the mirror is of this session, a report with no rows would make the leader trust an old one.
  const bool is_mirrored = base_ && base_->session() == session();
  if (session() == 0 || (!is_mirrored && !report_.has_delta())) return LocalTime::never();
  return is_hurried_ ? LocalTime{} : is_wanted || report_.has_delta() ? repeat_at_ : LocalTime::never();
}

const proto::TableReport& Attachment::report(LocalTime now) {
  // A long one is sent again as it was, so that its pieces add up.
  if (std::exchange(is_hurried_, false) || !is_long()) report_.set_sequence(report_.sequence() + 1);
  if (report_.has_delta() && !asked_at_) asked_at_ = now;
  repeat_at_ = now + backoff_;
  backoff_ = std::min(2 * backoff_, kSlowestRepeat);
  return report_;
}

}  // namespace corvane::control
