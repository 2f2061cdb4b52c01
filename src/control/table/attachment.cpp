#include "control/table/attachment.hpp"

#include <algorithm>

namespace corvane::control {
namespace {

constexpr Duration kFirstRepeat = 20ms;
constexpr Duration kSlowestRepeat = 400ms;
constexpr std::size_t kOneDatagram = 1200;

}  // namespace

void Attachment::detach() {
  challenge_ = random_.next() | 1;
  unreported_.clear();
  base_ = table_.stamp();
  snapshot_.reset();
  report_.clear_session();
  report_.clear_delta();
}

std::optional<proto::Hello> Attachment::answer(const proto::Invite& invite) const {
  if (session() != 0 && invite.session() == session()) return std::nullopt;
  proto::Hello hello;
  hello.set_nonce(invite.nonce());
  hello.set_challenge(challenge_);
  *hello.mutable_stamp() = table_.stamp();
  return hello;
}

/// Tables that were converted from format 3 have epoch zero, and the one whose receipts contain the other's is later.
bool Attachment::mirror_wins(const proto::TableDelta& mirror) const {
  const bool is_ahead = compare(mirror.head().stamp(), table_.stamp()) > 0;
  if (mirror.head().stamp().epoch() > 0 || table_.stamp().epoch() > 0) return is_ahead;
  std::size_t shared = 0;
  bool has_more = false;
  for (const proto::Row& row : mirror.rows()) {
    if (!row.has_receipt()) continue;
    const bool is_shared = table_.receipt(row.id()) != nullptr;
    shared += is_shared;
    has_more |= !is_shared;
  }
  return shared >= table_.rows(Table::Kind::kReceipt).size() && (has_more || is_ahead);
}

Attachment::Verdict Attachment::consider(const proto::Grant& grant) {
  if (grant.challenge() != challenge_ || grant.stamp().session() == 0) return Verdict::ignored;
  if (!mirror_wins(grant.mirror())) return Verdict::keeps_table;
  return table_.merge(grant.mirror()) ? Verdict::took_mirror : Verdict::ignored;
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
  challenge_ = random_.next() | 1;
  snapshot_.reset();
  has_news_ = true;
  report_.set_session(stamp.session());
  report_.clear_delta();
  report_.clear_held();
  is_hurried_ = false;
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

void Attachment::hurry() {
  is_hurried_ = true;
  backoff_ = kFirstRepeat;
}

LocalTime Attachment::report_due(bool is_wanted) const {
  // Until the mirror is of this session, a report with no rows would make the leader trust an old one.
  const bool is_mirrored = base_ && base_->session() == session();
  if (session() == 0 || (!is_mirrored && !report_.has_delta())) return LocalTime::never();
  return is_hurried_ ? LocalTime{} : is_wanted || report_.has_delta() ? repeat_at_ : LocalTime::never();
}

const proto::TableReport& Attachment::report(LocalTime now) {
  // A long one is sent again as it was, so that its pieces add up.
  if (std::exchange(is_hurried_, false) || report_.ByteSizeLong() < kOneDatagram)
    report_.set_sequence(report_.sequence() + 1);
  repeat_at_ = now + backoff_;
  backoff_ = std::min(2 * backoff_, kSlowestRepeat);
  return report_;
}

}  // namespace corvane::control
