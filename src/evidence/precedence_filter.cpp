#include "evidence/precedence_filter.hpp"

#include <algorithm>
#include <utility>

namespace corvane::evidence {
namespace {

using Block = PrecedenceFilter::Block;

/// No turn that begins after a block's deadline replaces it. This allows for a stall within a turn.
constexpr Duration kAfterDeadline = 100ms;
constexpr Duration kReleaseInterval = 10ms;
constexpr std::int64_t kLongestPacket = media::samples_in(1ms);

media::SampleTime end_of(const Played& played) { return played.fire + played.samples; }

/// Adds the parts of `block` that fire before and after `cover`.
void add_uncovered(const Block& block, const Played& cover, std::vector<Block>& parts) {
  const Played& whole = block.played;
  const auto add = [&](media::SampleTime from, media::SampleTime until) {
    if (from >= until) return;
    Played& part = parts.emplace_back(block).played;
    part.stamp = whole.stamp + (from - whole.fire);
    part.fire = from;
    part.samples = static_cast<std::uint32_t>(until - from);
  };
  add(whole.fire, std::min(end_of(whole), cover.fire));
  add(std::max(whole.fire, end_of(cover)), end_of(whole));
}

}  // namespace

// Two blocks of one stream never cover each other, so that the checker still sees a packet that was played twice.
bool PrecedenceFilter::add(TrueTime at, const Played& played) {
  const bool is_fallback = played.precedence == media::Precedence::fallback;
  if (played.outcome == Outcome::late) return is_fallback;
  const Duration latency = media::time_of(played.fire - played.delay_samples) - media::time_of(played.stamp);
  std::vector<Block> fresh{{at, played, at - played.ready + latency + kAfterDeadline}};
  std::vector<Block> remains;
  auto& held = held_[played.output];
  for (auto old = held.upper_bound(played.fire - kLongestPacket); old != held.end() && old->first < end_of(played);) {
    const bool competes = old->second.played.stream != played.stream && end_of(old->second.played) > played.fire;
    if (competes && !is_fallback) {
      add_uncovered(old->second, played, remains);
      old = held.erase(old);
      continue;
    }
    if (competes) {
      for (const Block& part : std::exchange(fresh, {})) add_uncovered(part, old->second.played, fresh);
    }
    ++old;
  }
  for (const auto* blocks : {&fresh, &remains}) {
    for (const Block& block : *blocks) held.emplace(block.played.fire, block);
  }
  due_ = std::min(due_, at + kReleaseInterval);
  return true;
}

std::vector<Block> PrecedenceFilter::release(TrueTime now) {
  std::vector<Block> blocks;
  for (auto& [output, held] : held_) {
    for (; !held.empty() && held.begin()->second.final <= now; held.erase(held.begin())) {
      if (!held.begin()->second.is_released) blocks.push_back(held.begin()->second);
    }
  }
  std::erase_if(held_, [](const auto& each) { return each.second.empty(); });
  due_ = held_.empty() ? TrueTime::never() : now + kReleaseInterval;
  return blocks;
}

std::vector<Block> PrecedenceFilter::release_early(media::OutputId output, StreamId stream) {
  auto& held = held_[output];
  const auto is_its = [&](const auto& it) { return it.second.played.stream == stream; };
  const auto end = std::find_if(held.rbegin(), held.rend(), is_its).base();
  std::vector<Block> blocks;
  for (auto each = held.begin(); each != end; ++each) {
    if (!std::exchange(each->second.is_released, true)) blocks.push_back(each->second);
  }
  return blocks;
}

}  // namespace corvane::evidence
