#include "control/leader/break_log.hpp"

#include <algorithm>

#include "control/stored.hpp"

namespace corvane::control {
namespace {

using Kind = Observation::Kind;
using State = Observation::State;

constexpr char kHeadKey[] = "breaks/head";
constexpr char kPagePrefix[] = "breaks/page/";
constexpr char kLifePrefix[] = "breaks/life/";

constexpr Duration kBetweenSaves = 500ms;
constexpr std::size_t kPageBytes = 16 << 10;

/// Every node that runs has told of a gap's time by then.
constexpr Duration kAllHaveTold = 1500ms;
/// For a large plant, whose lives are many to write.
constexpr Duration kBetweenCheckpointsForEach = 15ms;
/// While all is well, so that a blackout is dated by when the nodes were last heard.
constexpr Duration kBetweenCheckpoints = 10s;
constexpr int kQuietFactor = 6;
/// A life that is not heard for this long, while a later one of its node is, has ended.
constexpr Duration kRetireAfter = 1min;

/// Less is drift, or a slow report.
constexpr Duration kLeastJump = 100ms;
/// One part in so many: the most by which the log's time is slewed, and by which a node's age may run away from it.
constexpr int kSlew = 10'000;
constexpr int kDrift = 3'000;

/// Around a gap, for the observations that explain it.
constexpr Duration kSlack = 5s;
constexpr std::size_t kMostOpen = 4096;

bool makes_sense(const Observations& message) {
  const auto is_sound = [](Duration time) { return time > -kLongestLife && time < kLongestLife; };
  return message.age > 0ns && is_sound(message.age) && is_sound(message.told_from) && is_sound(message.told_until) &&
         std::ranges::all_of(message.changed, [](const Observation& it) { return has_sound_times(it, kLongestLife); });
}

std::string page_key(std::uint64_t number) { return fmt::format("{}{:012}", kPagePrefix, number); }
std::string life_key(std::uint64_t life) { return fmt::format("{}{:016x}", kLifePrefix, life); }

Duration total_length(const ObservedLife& life) {
  Duration total{};
  for (const Observation& what : life.observations) total += what.length;
  return total;
}

/// These matter only to explain a gap, and a fault that the other network covers can make very many.
bool only_explains(const Observation& what) {
  constexpr Kind kKinds[] = {Kind::silent, Kind::lossy, Kind::stalled, Kind::sent_late, Kind::unsent, Kind::unlocked};
  return std::ranges::count(kKinds, what.kind) > 0;
}

auto around(const Observation& what) {
  return boost::icl::interval<std::int64_t>::closed((what.from - kSlack).count(), (what.until() + kSlack).count());
}

}  // namespace

void BreakLog::load(const Contents& store) {
  if (const auto found = store.find(kHeadKey); found != store.end()) {
    const std::optional<BreakLogHead> head = from_stored<BreakLogHead>(found->second);
    has_origin_ = head.has_value();
    head_ = head.value_or(head_);
  }
  const auto note = [&](const ObservedLife& life) {
    latest_ = std::max(latest_, life.heard);
    for (const Observation& what : life.observations) note_gap(what);
  };
  for_each_numbered(store, kPagePrefix, [&](std::uint64_t number, Bytes stored) {
    const Bytes fields = unwrap_stored(stored).value_or(Bytes{});
    pages_[number] = std::make_shared<const Blob>(fields.begin(), fields.end());
    bytes_ += fields.size();
    if (number < head_.thinned_pages) return;
    std::ranges::for_each(decode<BreakPage>(fields).value_or(BreakPage{}).lives, note);
  });
  for (auto each = store.lower_bound(kLifePrefix); each != store.end() && each->first.starts_with(kLifePrefix);
       ++each) {
    std::optional<CurrentLife> kept = from_stored<CurrentLife>(each->second);
    if (!kept) continue;
    note(kept->life);
    lives_[kept->life.life] = {*kept, kept->life.heard, total_length(kept->life)};
  }
  checkpoint_due_.reset();
  margins_.load(store);
  layout_ = std::make_shared<const std::vector<NodeLayout>>(show_.layout ? show_.layout() : std::vector<NodeLayout>{});
}

void BreakLog::follow_show(LocalTime now) {
  if (!layout_ || !show_.layout) return;
  const auto before = std::exchange(layout_, std::make_shared<const std::vector<NodeLayout>>(show_.layout()));
  if (lives_.empty()) return;
  BreakPage page;
  for (const NodeLayout& node : *before) {
    const auto same = std::ranges::lower_bound(*layout_, node.uid, {}, &NodeLayout::uid);
    if (same == layout_->end() || *same != node)
      page.layouts.emplace_back(node).until = offset_ ? time_at(now) : latest_;
  }
  if (page.layouts.empty()) return;
  append(page);
  margins_.follow_show(*layout_);
}

// ---- Time

/// The log's time goes on from the last leader's. A node that has run through both says best by how much.
bool BreakLog::start_time(const Life* known, Duration age, LocalTime arrived) {
  if (!first_heard_) first_heard_ = arrived;
  const Duration local = arrived - LocalTime{};
  std::optional<Duration> by_show_time;
  if (show_time_ && has_origin_) by_show_time = *show_time_ + (arrived - timed_at_) - head_.origin - local;
  if (known && age >= known->kept.age) {
    const Duration away = age - known->kept.age;
    const Duration by_age = known->kept.life.heard + away - local;
    offset_ = by_show_time && abs(*by_show_time - by_age) < kLeastJump + away / kSlew ? by_show_time : by_age;
    timeline_ = known->kept.timeline;
  } else if (show_time_ && (lives_.empty() || arrived - *first_heard_ > 2 * kStatusReportInterval)) {
    // Nothing may be dated before what the log has, so if show time has gone back, the origin moves.
    offset_ = std::max(by_show_time.value_or(Duration::min()), latest_ + (arrived - *first_heard_) - local);
    if (*offset_ + local > 3 * kLongestLife) offset_ = latest_ + 24h - local;
    for (const auto& [id, life] : lives_) timeline_ = std::max(timeline_, life.kept.timeline + 1);
  }
  if (offset_ && show_time_) keep_time(arrived, *show_time_ + (arrived - timed_at_));
  return offset_.has_value();
}

/// After a blackout, a leader may have begun with only new lives. One that has run through it shows how far out they
/// are.
void BreakLog::join_timelines(const Life& life, Duration age, LocalTime arrived) {
  const Duration away = age - life.kept.age;
  Duration ahead = life.kept.life.heard + away - time_at(arrived);
  if (abs(ahead) < kLeastJump + away / kSlew) ahead = {};
  const std::uint64_t older = std::min(life.kept.timeline, timeline_);
  const std::uint64_t younger = std::max(life.kept.timeline, timeline_);
  const Duration later = younger == timeline_ ? ahead : -ahead;
  if (younger == timeline_) {
    *offset_ += later;
    head_.origin += -later;
    last_checkpoint_ += later;
    checkpoint_due_ = time_at(arrived);
    is_head_dirty_ = true;
  }
  for (auto& [id, each] : lives_) {
    if (each.kept.timeline != younger) continue;
    each.kept.timeline = older;
    each.kept.life.move_by(later);
    each.is_dirty = true;
  }
  timeline_ = older;
}

void BreakLog::keep_time(LocalTime now, ShowTime show_time) {
  const Duration error = has_origin_ ? show_time - (head_.origin + time_at(now)) : Duration::max();
  if (abs(error) > kLeastJump) {
    head_.origin = show_time - time_at(now);
    has_origin_ = is_head_dirty_ = true;
  } else {
    const Duration most = abs(now - timed_at_) / kSlew;
    *offset_ += std::clamp(error, -most, most);
  }
}

/// When the life began, by a bulletin of that `age`. The bulletin that came quickest says best.
Duration BreakLog::date(Life& life, Duration age, Duration arrived) {
  CurrentLife& kept = life.kept;
  const Duration elapsed = age - kept.age;
  const Duration before = kept.life.heard - kept.age;
  const Duration start = kept.age == 0ns ? arrived - age : std::min(arrived - age, before + elapsed / kDrift);
  if (kept.age == 0ns) kept.life.started = kept.life.told_from = kept.life.told_until = start;
  // The first bulletins may have been slow, and all that they told was dated by them.
  if (start < kept.life.started && age < kRetireAfter) kept.life.move_by(start - kept.life.started);
  kept.age = age;
  kept.life.heard = start + age;
  return start;
}

// ---- Taking

std::optional<std::uint64_t> BreakLog::hear(Uid node, std::uint64_t id, Observations&& message, LocalTime arrived) {
  if (!makes_sense(message)) return std::nullopt;
  const auto known = lives_.find(id);
  if (!offset_ && !start_time(known == lives_.end() ? nullptr : &known->second, message.age, arrived))
    return std::nullopt;
  Life& life = known == lives_.end() ? lives_[id] = {{{node, id}, 0, {}, timeline_}, {}, {}, true} : known->second;
  CurrentLife& kept = life.kept;
  if (message.age <= kept.age || kept.life.node != node) return std::nullopt;
  if (kept.age == 0ns && !checkpoint_due_) checkpoint_due_ = time_at(arrived) + kAllHaveTold;
  if (kept.timeline != timeline_) join_timelines(life, message.age, arrived);
  const Duration start = date(life, message.age, time_at(arrived));
  if (message.after > kept.taken) return kept.taken;

  BreakPage page;
  if (message.after == kept.taken && message.told_from > 0ns && start + message.told_from > kept.life.told_until) {
    page.lives.push_back({node, id, kept.life.started, kept.life.told_from, kept.life.told_until, kept.life.heard});
    kept.life.told_from = start + message.told_from;
    life.is_dirty = true;
  }
  if (message.up_to > kept.taken) {
    ObservedLife ended{node, id, kept.life.started, {}, {}, kept.life.heard};
    for (Observation& what : message.changed)
      what.former_life != 0 ? take_former(node, what, page) : take(life, what, start, ended);
    if (!ended.observations.empty()) page.lives.push_back(std::move(ended));
    kept.taken = message.up_to;
    life.is_dirty |= !page.lives.empty() || total_length(kept.life) > 2 * life.saved_length;
  }
  if (!page.lives.empty()) append(page);
  kept.life.told_until = std::max(kept.life.told_until, start + message.told_until);
  return message.after == kept.taken ? std::nullopt : std::optional(kept.taken);
}

void BreakLog::take(Life& life, Observation what, Duration start, ObservedLife& ended) {
  std::vector<Observation>& open = life.kept.life.observations;
  const auto known = std::ranges::find(open, what.number, &Observation::number);
  what.from += start;
  what.lacks_witnesses = known == open.end() ? is_thinned(what) : known->lacks_witnesses;
  note_gap(what);
  if (what.state == State::ended) {
    if (known != open.end()) open.erase(known);
    name_if_foreign(what, ended);
    ended.observations.push_back(what);
  } else if (known != open.end()) {
    life.is_dirty |= std::exchange(*known, what).state != what.state;
  } else if (open.size() < kMostOpen) {
    name_if_foreign(what, life.kept.life);
    open.push_back(what);
    life.is_dirty = true;
  }
}

void BreakLog::take_former(Uid node, Observation what, BreakPage& page) {
  const auto known = lives_.find(what.former_life);
  if (known == lives_.end() && (!what.former_start || !has_origin_)) return;
  const Duration start = known == lives_.end() ? *what.former_start - head_.origin
                                               : known->second.kept.life.heard - known->second.kept.age;
  if (abs(start) > 2 * kLongestLife) return;
  if (page.lives.empty() || page.lives.back().life != what.former_life)
    page.lives.push_back(
        {node, what.former_life, known == lives_.end() ? start : known->second.kept.life.started, {}, {}, start});
  ObservedLife& life = page.lives.back();
  what.from += start;
  what.former_life = 0;
  what.former_start.reset();
  life.heard = std::max(life.heard, what.until());
  if (what.kind == Kind::former_life) {
    life.told_from = what.from;
    life.told_until = what.until();
    return;
  }
  what.lacks_witnesses = is_thinned(what);
  note_gap(what);
  name_if_foreign(what, life);
  life.observations.push_back(what);
}

void BreakLog::name_if_foreign(const Observation& what, ObservedLife& life) const {
  if (!what.stream || !media::is_foreign(what.stream->uid) || what.stream->sender != 0) return;
  const auto stream = show_.plant.foreign.find(what.stream->uid);
  if (stream != show_.plant.foreign.end() &&
      std::ranges::count(life.foreign_names, stream->first, &StreamName::uid) == 0)
    life.foreign_names.push_back({stream->first, stream->second.source.name});
}

bool BreakLog::is_thinned(const Observation& what) const {
  return what.is_gap() && head_.thinned_until && what.from < *head_.thinned_until + kSlack;
}

void BreakLog::note_gap(const Observation& what) {
  if (!what.is_gap()) return;
  gaps_ += around(what);
  if (!checkpoint_due_) checkpoint_due_ = what.until() + kAllHaveTold;
}

void BreakLog::add(BreakArchive lacking) {
  if (!has_origin_) head_.origin = lacking.head.origin;
  has_origin_ = is_head_dirty_ = true;
  const Duration later = lacking.head.origin - head_.origin;
  if (abs(later) > 2 * kLongestLife) return;
  for (ObservedLife& life : lacking.all.lives) {
    life.move_by(later);
    for (const Observation& what : life.observations) note_gap(what);
    append({{std::move(life)}});
  }
  for (NodeLayout& node : lacking.all.layouts) {
    node.until += later;
    append({{}, {std::move(node)}});
  }
  for (ReceiverMargins& each : lacking.margins) margins_.add(std::move(each));
  is_due_ = true;
}

// ---- Keeping

void BreakLog::keep_up(LocalTime now, std::optional<ShowTime> show_time) {
  next_run_ = now + (offset_ ? kBetweenSaves : 0ms);
  if (show_time && offset_) keep_time(now, *show_time);
  show_time_ = show_time;
  timed_at_ = now;
  if (!offset_) return;
  review_lives(time_at(now));
  is_due_ |= is_head_dirty_ || !unpaged_.empty() || margins_.is_due(now);
}

void BreakLog::review_lives(Duration now) {
  const auto count = static_cast<std::int64_t>(lives_.size());
  const Duration usual =
      last_checkpoint_ + std::max(kBetweenCheckpoints, kQuietFactor * kBetweenCheckpointsForEach * count);
  const bool is_checkpoint = now >= std::max(std::min(checkpoint_due_.value_or(usual), usual),
                                             last_checkpoint_ + kBetweenCheckpointsForEach * count);
  if (is_checkpoint) {
    last_checkpoint_ = now;
    // The gaps that have come since it fell due need another.
    const Duration last_gap = gaps_.empty() ? -1h : Duration(last(gaps_)) - kSlack;
    const bool needs_another = last_gap + kAllHaveTold > now && last_gap < now + kSlack;
    checkpoint_due_ = needs_another ? std::optional(now + kAllHaveTold) : std::nullopt;
  }
  std::vector<std::uint64_t> silent;
  for (auto& [id, life] : lives_) {
    const Duration unheard_for = now - life.kept.life.heard;
    life.is_dirty |= life.saved_heard != life.kept.life.heard && (is_checkpoint || unheard_for > kAllHaveTold);
    is_due_ |= life.is_dirty;
    if (unheard_for > kRetireAfter) silent.push_back(id);
  }
  if (silent.empty()) return;
  boost::unordered_flat_map<Uid, Duration> last_heard;
  for (const auto& [id, life] : lives_) {
    Duration& heard = last_heard.try_emplace(life.kept.life.node, life.kept.life.heard).first->second;
    heard = std::max(heard, life.kept.life.heard);
  }
  std::ranges::sort(silent);
  for (const std::uint64_t id : silent) {
    const ObservedLife& life = lives_.at(id).kept.life;
    const bool is_in_show = std::ranges::binary_search(*layout_, life.node, {}, &NodeLayout::uid);
    if (is_in_show && last_heard[life.node] == life.heard) continue;
    append({{life}});
    lives_.erase(id);
    retired_.push_back(id);
  }
}

void BreakLog::append(const BreakPage& page) {
  encode(page, unpaged_);
  if (unpaged_.size() >= kPageBytes) make_room();
}

/// Moves what has been appended into the pages, and keeps those within their limit.
void BreakLog::make_room() {
  if (unpaged_.empty()) return;
  const bool is_full = pages_.empty() || pages_.rbegin()->second->size() + unpaged_.size() > kPageBytes;
  const std::uint64_t number = pages_.empty() ? head_.thinned_pages : pages_.rbegin()->first + (is_full ? 1 : 0);
  Blob page = is_full ? Blob{} : *pages_.at(number);
  page.insert(page.end(), unpaged_.begin(), unpaged_.end());
  bytes_ += unpaged_.size();
  unpaged_.clear();
  pages_[number] = std::make_shared<const Blob>(std::move(page));
  dirty_pages_.insert(number);
  is_due_ = true;
  // The newest quarter stays whole, for the gaps of receivers that have yet to be heard.
  while (bytes_ > most_bytes_ && pages_.size() > 1) {
    const auto whole = pages_.lower_bound(head_.thinned_pages);
    if (static_cast<std::size_t>(std::distance(whole, pages_.end())) > most_bytes_ / kPageBytes / 4 + 1) {
      thin(whole);
      continue;
    }
    const auto oldest = pages_.extract(pages_.begin());
    for (const ObservedLife& life : decode<BreakPage>(*oldest.mapped()).value_or(BreakPage{}).lives) {
      for (const Observation& what : life.observations)
        head_.kept_from = std::max(head_.kept_from.value_or(what.until()), what.until());
    }
    if (head_.kept_from) gaps_ -= boost::icl::interval<std::int64_t>::closed(INT64_MIN / 2, head_.kept_from->count());
    bytes_ -= oldest.mapped()->size();
    dirty_pages_.insert(oldest.key());
    is_head_dirty_ = true;
  }
}

void BreakLog::thin(Pages::iterator page) {
  for (const auto& [id, life] : lives_) {
    for (Observation what : life.kept.life.observations) {
      if (what.state == State::ongoing) what.length = life.kept.life.heard - what.from;
      if (what.is_gap()) gaps_ += around(what);
    }
  }
  BreakPage content = decode<BreakPage>(*page->second).value_or(BreakPage{});
  for (ObservedLife& life : content.lives) {
    std::erase_if(life.observations, [&](const Observation& what) {
      if (!only_explains(what) || intersects(gaps_, around(what))) return false;
      head_.thinned_until = std::max(head_.thinned_until.value_or(what.until()), what.until());
      return true;
    });
  }
  std::erase_if(content.lives,
                [](const ObservedLife& it) { return it.observations.empty() && it.told_from == it.told_until; });
  bytes_ -= page->second->size();
  page->second = std::make_shared<const Blob>(encode(content));
  bytes_ += page->second->size();
  head_.thinned_pages = page->first + 1;
  dirty_pages_.insert(page->first);
  is_head_dirty_ = true;
  if (page->second->empty()) pages_.erase(page);
}

void BreakLog::begin_save(Transaction& transaction) {
  if (is_due_) {
    make_room();
    for (const std::uint64_t id : std::exchange(retired_, {})) saving_[life_key(id)] = std::nullopt;
    for (auto& [id, life] : lives_) {
      if (!std::exchange(life.is_dirty, false)) continue;
      life.saved_heard = life.kept.life.heard;
      life.saved_length = total_length(life.kept.life);
      saving_[life_key(id)] = to_stored(life.kept);
    }
    for (const std::uint64_t number : std::exchange(dirty_pages_, {})) {
      const auto page = pages_.find(number);
      saving_[page_key(number)] = page == pages_.end() ? std::nullopt : std::optional(wrap_stored(*page->second));
    }
    if (std::exchange(is_head_dirty_, false)) saving_[kHeadKey] = to_stored(head_);
    margins_.begin_save(saving_);
    is_due_ = false;
  }
  transaction.insert(saving_.begin(), saving_.end());
}

BreakSnapshot BreakLog::snapshot(LocalTime now) const {
  BreakSnapshot snapshot{head_};
  if (offset_ && has_origin_) snapshot.now = time_at(now);
  if (offset_) snapshot.listened = now - *first_heard_;
  for (const auto& [number, page] : pages_) snapshot.pages.push_back(page);
  snapshot.pages.push_back(std::make_shared<const Blob>(unpaged_));
  for (const auto& [id, life] : lives_) snapshot.current.push_back(life.kept.life);
  snapshot.layout = layout_;
  snapshot.margins = margins_.all();
  return snapshot;
}

}  // namespace corvane::control
