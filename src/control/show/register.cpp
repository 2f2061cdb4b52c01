#include "control/show/register.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace corvane::control {
namespace {

using enum KeeperView::Standing;

/// No honest promise is near this. One beyond it is followed a step at a time, so that the epochs never wrap.
constexpr std::uint64_t kHighestEpoch = std::uint64_t{1} << 62;
constexpr std::uint64_t kLongestStep = 1 << 20;

/// A request can end without making a version, so a value with a later version may lack its outcome.
void keep_outcomes(const proto::RegisterValue& earlier, proto::RegisterValue& later) {
  if (!includes(later.version(), id_of(earlier))) return;
  proto::RegisterValue all;
  for (const proto::ShowReceipt& receipt : earlier.receipts()) {
    if (is_open(receipt)) continue;
    const proto::ShowReceipt* same = find_receipt(later, receipt.request(), receipt.digest());
    if (!same || is_open(*same)) put_receipt(same ? later : all, receipt);
  }
  if (all.receipts().empty()) return;
  // The earlier ones are the first to be dropped, if there are too many.
  for (const proto::ShowReceipt& receipt : later.receipts()) put_receipt(all, receipt);
  later.mutable_receipts()->Swap(all.mutable_receipts());
}

}  // namespace

Register::Register(proto::RegisterRecord record, Keepers keepers, const KeyStore& keys, Random random)
    : keepers_(std::move(keepers)),
      keys_(keys),
      random_(random),
      record_(std::move(record)),
      running_(record_.running()) {
  if (is_founded()) begin_round(0);
}

void Register::start_from(proto::RegisterValue value) {
  save_edits();
  keep_outcomes(record_.running(), value);
  *record_.mutable_running() = running_ = std::move(value);
  has_unsaved_commit_ = false;
  saving_commit_.reset();
  forked_values_.clear();
  begin_round(0);
}

void Register::forget_writes() {
  is_edited_ = false;
  record_.clear_open();
  record_.clear_stamp();
}

void Register::begin_round(std::uint64_t highest_promise) {
  save_edits();
  record_.set_promise(std::max(record_.promise(), highest_promise) + 1);
  sendable_from_ = ++revision_;
  nonce_ = random_.next() | 1;
  has_chosen_ = has_committed_ = false;
  wanted_.reset();
  const bool has_open = record_.has_open() && includes(record_.open().version(), id_of(record_.running()));
  latest_ = has_open ? record_.open() : record_.running();
  highest_ = has_open || !record_.has_open() ? record_.stamp() : proto::RegisterStamp{};
}

KeeperView Register::view_of(const proto::Keeper& keeper) const {
  KeeperView view = keepers_(keeper);
  if (!view.state || view.standing == excused) return view;
  const ShowId accepted = id_of(view.state->value().version());
  if (forked_values_.contains(accepted.digest) && !includes(latest_.version(), accepted)) view.standing = forked;
  return view;
}

void Register::for_each_keeper(const std::function<void(const KeeperView&)>& visit) const {
  for (const proto::Keeper& keeper : running_.version().keepers()) visit(view_of(keeper));
  if (!is_changing_version()) return;
  for (const proto::Keeper& keeper : latest_.version().keepers()) visit(view_of(keeper));
  for (const proto::Keeper& keeper : latest_.version().parent_keepers()) visit(view_of(keeper));
}

bool Register::has_promised(const KeeperView& keeper) const {
  return keeper.state && keeper.state->promise().nonce() == nonce_;
}

/// A version that is not known to have committed needs most of its parent's keepers too.
std::vector<std::string> Register::short_of_quorum(const proto::ShowVersion& version, const Test& counts) const {
  const bool has_committed = version.id().digest() == record_.running().version().id().digest();
  for (const auto* keepers : {&version.keepers(), has_committed ? &version.keepers() : &version.parent_keepers()}) {
    std::vector<std::string> missing;
    std::size_t counted = 0;
    for (const proto::Keeper& keeper : *keepers) {
      const KeeperView view = view_of(keeper);
      if (view.standing == excused) continue;
      counts(view) ? void(++counted) : missing.push_back(keeper.name());
    }
    if (!missing.empty() && counted <= missing.size()) return missing;
  }
  return {};
}

std::vector<std::string> Register::missing_keepers(const proto::ShowVersion& version, bool is_merge) const {
  return short_of_quorum(
      version, [&](const KeeperView& it) { return it.standing == present || (is_merge && it.standing == forked); });
}

void Register::update() {
  if (!is_founded()) return;
  std::uint64_t rival = 0;
  for_each_keeper([&](const KeeperView& it) {
    if (it.state && !has_promised(it)) rival = std::max(rival, it.state->promise().epoch());
  });
  rival = std::min(rival, std::max(kHighestEpoch, record_.promise()) + kLongestStep);
  if (rival >= record_.promise()) begin_round(rival);
  if (!has_chosen_) choose(false);
  if (!has_chosen_) return;

  const bool is_writing = record_.has_open() && record_.stamp().epoch() == record_.promise();
  const auto has_accepted = [&](const KeeperView& it) {
    return it.standing != forked && has_promised(it) && rank_of(it.state->stamp()) == rank_of(record_.stamp());
  };
  if (is_writing) {
    if (saved_revision_ < sendable_from_ || !short_of_quorum(record_.open().version(), has_accepted).empty()) return;
    record_.set_allocated_running(record_.release_open());
    record_.set_was_committed(true);
    committed_in_ = nonce_;
    has_unsaved_commit_ = true;
    ++revision_;
  }
  save_edits();
}

void Register::save_edits() {
  if (is_edited_) begin_write();
}

void Register::update_for_merge() {
  if (is_founded() && !has_chosen_) choose(true);
}

/// Takes the value with the highest stamp, once that value's quorum and the running version's have promised.
void Register::choose(bool is_merge) {
  wanted_.reset();
  wanted_stamp_ = highest_;
  for_each_keeper([&](const KeeperView& it) {
    if (it.standing != present || !has_promised(it) || rank_of(it.state->stamp()) <= rank_of(wanted_stamp_)) return;
    wanted_ = {it.box, it.state->value()};
    wanted_stamp_ = it.state->stamp();
  });
  const auto counts = [&](const KeeperView& it) {
    return has_promised(it) && (it.standing == present || (is_merge && it.standing == forked));
  };
  if (wanted_ || !short_of_quorum(record_.running().version(), counts).empty() ||
      !short_of_quorum(latest_.version(), counts).empty())
    return;
  merge_receipts();
  has_chosen_ = is_edited_ = true;
}

void Register::take_wanted(std::optional<proto::RegisterValue> value) {
  const proto::RegisterValue& running = record_.running();
  const ShowId theirs = value ? id_of(*value) : id_of(wanted_.value().copy.version());
  wanted_.reset();
  ++choices_;
  if (value && includes(value->version(), id_of(running))) {
    if (theirs != id_of(record_.open())) learnt_ = theirs;
    latest_ = std::move(*value);
  } else if (includes(running.version(), theirs)) {
    latest_ = running;
    if (value) keep_outcomes(*value, latest_);
  } else {
    forked_values_[theirs.digest] = theirs;
    return;
  }
  highest_ = wanted_stamp_;
}

/// The chosen value keeps each outcome that has committed here. An apply of the store's that it lacks has lost.
void Register::merge_receipts() {
  for (const proto::ShowReceipt& receipt : record_.running().receipts()) {
    const proto::ShowReceipt* chosen = find_receipt(latest_, receipt.request(), receipt.digest());
    if (!chosen || (is_open(*chosen) && !is_open(receipt))) put_receipt(latest_, receipt);
  }
  for (const proto::ShowReceipt& receipt : record_.open().receipts()) {
    if (is_open(receipt) && !find_receipt(latest_, receipt.request(), receipt.digest()))
      put_receipt(latest_, closed(receipt, Outcome::superseded));
  }
}

proto::RegisterValue& Register::edit() {
  CORVANE_ASSERT(has_chosen_);
  is_edited_ = true;
  return latest_;
}

bool Register::is_postponing() const {
  const proto::ShowVersion& next = latest_.version();
  return is_changing_version() && has_document_of(next, id_of(running_).version) &&
         next.document() != running_.version().document();
}

void Register::abandon_version() {
  *edit().mutable_version() = record_.running().version();
  for (proto::ShowReceipt& receipt : *latest_.mutable_receipts()) {
    if (is_open(receipt) && receipt.version() > latest_.version().id().number())
      receipt = closed(receipt, Outcome::superseded);
    const proto::ShowReceipt* committed = find_receipt(record_.running(), receipt.request(), receipt.digest());
    if (committed && committed->has_at()) receipt.set_at(committed->at());
  }
  begin_write();
}

void Register::begin_write() {
  proto::RegisterStamp& stamp = *record_.mutable_stamp();
  stamp.set_seq(stamp.epoch() == record_.promise() ? stamp.seq() + 1 : 0);
  stamp.set_epoch(record_.promise());
  *record_.mutable_open() = latest_;
  written_ = encrypt_copy(latest_, keys_.ring());
  is_edited_ = false;
  sendable_from_ = ++revision_;
}

std::vector<ShowId> Register::forked_values() const {
  std::vector<ShowId> forks;
  for_each_keeper([&](const KeeperView& it) {
    if (it.standing != forked || !it.state || !it.state->has_value()) return;
    const ShowId accepted = id_of(it.state->value().version());
    if (!includes(latest_.version(), accepted)) forks.push_back(accepted);
  });
  return forks;
}

bool Register::direct(Holder box, const proto::ShowReport& report, proto::ShowDirective& directive) const {
  if (!is_founded() || is_held_ || saved_revision_ < sendable_from_ || !report.disk_works()) return false;
  KeeperView keeper;
  for_each_keeper([&](const KeeperView& it) {
    if (it.box == box) keeper = it;
  });
  if (keeper.box != box) return false;
  const bool has_write = has_chosen_ && record_.stamp().epoch() == record_.promise() && keeper.standing != forked;
  const bool lacks_write =
      has_write && !(has_promised(keeper) && rank_of(keeper.state->stamp()) == rank_of(record_.stamp()));
  if (has_promised(keeper) && !lacks_write) return false;
  directive.mutable_prepare()->set_epoch(record_.promise());
  directive.mutable_prepare()->set_nonce(nonce_);
  if (!lacks_write) return true;
  *directive.mutable_accept() = record_.stamp();
  *directive.mutable_chunk() = chunk_of(written_, report.receiving() == written_.id().digest() ? report.received() : 0);
  return true;
}

void Register::dispute(const ShowId& version) {
  if (std::ranges::count(record_.disputed(), version.digest) > 0) return;
  record_.add_disputed(version.digest);
  ++revision_;
}

void Register::note_own_switch(Uid uid) {
  if (std::ranges::count(record_.own_switches(), uid) > 0) return;
  record_.add_own_switches(uid);
  ++revision_;
}

void Register::begin_save() {
  saving_revision_ = revision_;
  if (std::exchange(has_unsaved_commit_, false)) saving_commit_ = record_.running();
}

void Register::end_save() {
  saved_revision_ = saving_revision_;
  if (!saving_commit_) return;
  running_ = *std::exchange(saving_commit_, std::nullopt);
  has_committed_ = committed_in_ == nonce_;
}

}  // namespace corvane::control
