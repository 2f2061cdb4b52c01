// Highway compiles this file once for each kind of processor. The algorithm is from Aumasson and Bernstein, "SipHash: a
// fast short-input PRF", section 2.
#include "media/siphash_batch.hpp"

#include <sodium.h>

#include <algorithm>
#include <array>
#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "media/siphash_batch.cpp"
#include "base/vector_targets.hpp"
// Next, as it includes this file again.
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corvane::media::HWY_NAMESPACE {

// Two lanes are slower than libsodium.
#if HWY_ARCH_X86 && HWY_MAX_BYTES >= 32

namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::ScalableTag<std::uint64_t>;
using Words = hn::Vec<Tag>;
constexpr Tag kTag;
constexpr std::size_t kLanes = hn::MaxLanes(kTag);
using Numbers = std::array<std::uint64_t, kLanes>;

/// Fewer messages are quicker one by one.
constexpr std::size_t kFewest = 3;

/// Two words, which one load takes from a message.
constexpr std::size_t kPairBytes = 16;

template <int kBits>
HWY_INLINE Words rotate_left(Words words) {
  if constexpr (kBits == 32) {
    return hn::BitCast(kTag, hn::Shuffle2301(hn::BitCast(hn::Repartition<std::uint32_t, Tag>(), words)));
  } else if constexpr (kBits == 16 && HWY_TARGET == HWY_AVX2) {
    alignas(16) static constexpr std::array<std::uint8_t, 16> kFrom{6,  7,  0, 1, 2,  3,  4,  5,
                                                                    14, 15, 8, 9, 10, 11, 12, 13};
    const hn::Repartition<std::uint8_t, Tag> bytes;
    return hn::BitCast(kTag, hn::TableLookupBytes(hn::BitCast(bytes, words), hn::LoadDup128(bytes, kFrom.data())));
  } else {
    return hn::RotateRight<64 - kBits>(words);
  }
}

struct State {
  HWY_INLINE void round() {
    a += b;
    c += d;
    b = rotate_left<13>(b) ^ a;
    d = rotate_left<16>(d) ^ c;
    a = rotate_left<32>(a) + d;
    c += b;
    b = rotate_left<17>(b) ^ c;
    d = rotate_left<21>(d) ^ a;
    c = rotate_left<32>(c);
  }

  HWY_INLINE void absorb(Words words) {
    d ^= words;
    round();
    round();
    a ^= words;
  }

  HWY_INLINE void take(hn::Mask<Tag> lanes, const State& other) {
    a = hn::IfThenElse(lanes, other.a, a);
    b = hn::IfThenElse(lanes, other.b, b);
    c = hn::IfThenElse(lanes, other.c, c);
    d = hn::IfThenElse(lanes, other.d, d);
  }

  Words a, b, c, d;
};

/// A pair of words from every second one of `starts`.
template <class Part>
HWY_INLINE hn::Vec<Part> load_pairs(Part part, const std::uint8_t* const* starts, std::size_t at) {
  if constexpr (hn::MaxLanes(Part()) == 2) {
    return hn::BitCast(part, hn::LoadU(hn::Repartition<std::uint8_t, Part>(), *starts + at));
  } else {
    const hn::Half<Part> half;
    return hn::Combine(part, load_pairs(half, starts + hn::MaxLanes(Part()) / 2, at), load_pairs(half, starts, at));
  }
}

std::uint64_t word_at(const std::uint8_t* bytes) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

/// The bytes after the last whole word, with the length above them.
std::uint64_t last_word(Bytes message) {
  const std::size_t left = message.size() % 8;
  std::uint64_t word = 0;
  if (message.size() < 8) {
    for (std::size_t at = 0; at < left; ++at) word |= std::uint64_t{message[at]} << 8 * at;
  } else if (left > 0) {
    word = word_at(&message[message.size() - 8]) >> 8 * (8 - left);
  }
  return word | std::uint64_t{message.size()} << 56;
}

/// Absorbs each message's whole pairs of words. A lane that has finished reads on in the longest, and is ignored.
HWY_INLINE State absorb_pairs(State state, const std::array<Bytes, kLanes>& messages) {
  const Bytes longest = *std::ranges::max_element(messages, {}, &Bytes::size);
  Numbers ends;
  for (std::size_t lane = 0; lane < kLanes; ++lane) ends[lane] = messages[lane].size() / kPairBytes * kPairBytes;
  State finished = state;
  for (std::size_t at = 0; at + kPairBytes <= longest.size();) {
    std::array<const std::uint8_t*, kLanes> starts;
    std::size_t end = longest.size();
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      starts[lane] = (ends[lane] > at ? messages[lane] : longest).data();
      if (ends[lane] > at) end = std::min(end, ends[lane]);
    }
    for (; at < end; at += kPairBytes) {
      const Words even = load_pairs(kTag, starts.data(), at);
      const Words odd = load_pairs(kTag, starts.data() + 1, at);
      state.absorb(hn::InterleaveLower(kTag, even, odd));
      state.absorb(hn::InterleaveUpper(kTag, even, odd));
    }
    finished.take(hn::Eq(hn::LoadU(kTag, ends.data()), hn::Set(kTag, at)), state);
  }
  return finished;
}

void hash_lanes(const std::uint8_t* key, std::span<const Bytes> some, std::uint64_t* digests) {
  std::array<Bytes, kLanes> messages;
  Numbers has_odd_word;
  Numbers odd_words;
  Numbers last_words;
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    const Bytes message = messages[lane] = some[std::min(lane, some.size() - 1)];
    has_odd_word[lane] = message.size() / 8 % 2;
    odd_words[lane] = has_odd_word[lane] != 0 ? word_at(&message[message.size() / 8 * 8 - 8]) : 0;
    last_words[lane] = last_word(message);
  }
  const std::uint64_t low = word_at(key);
  const std::uint64_t high = word_at(key + 8);
  State state = absorb_pairs({hn::Set(kTag, low ^ 0x736f'6d65'7073'6575), hn::Set(kTag, high ^ 0x646f'7261'6e64'6f6d),
                              hn::Set(kTag, low ^ 0x6c79'6765'6e65'7261), hn::Set(kTag, high ^ 0x7465'6462'7974'6573)},
                             messages);
  State longer = state;
  longer.absorb(hn::LoadU(kTag, odd_words.data()));
  state.take(hn::Ne(hn::LoadU(kTag, has_odd_word.data()), hn::Zero(kTag)), longer);
  state.absorb(hn::LoadU(kTag, last_words.data()));
  state.c ^= hn::Set(kTag, 0xff);
  for (int round = 0; round < 4; ++round) state.round();
  Numbers found;
  hn::StoreU(state.a ^ state.b ^ state.c ^ state.d, kTag, found.data());
  for (std::size_t lane = 0; lane < some.size(); ++lane) digests[lane] = __builtin_bswap64(found[lane]);
}

/// A vector takes as long as its longest message, so those that are longer than most go first, and together.
void hash_by_length(const std::uint8_t* key, std::span<const Bytes> messages, std::uint64_t* digests) {
  std::size_t total = 0;
  for (const Bytes message : messages) total += message.size();
  std::array<std::size_t, 2 * kLanes> places;
  std::array<Bytes, 2 * kLanes> sorted;
  for (std::size_t each = 0, front = 0, back = messages.size(); each < messages.size(); ++each) {
    places[each] = messages[each].size() * messages.size() > total ? front++ : --back;
    sorted[places[each]] = messages[each];
  }
  std::array<std::uint64_t, 2 * kLanes> found;
  hash_lanes(key, std::span(sorted).first(kLanes), found.data());
  const std::span<const Bytes> rest = std::span(sorted).subspan(kLanes, messages.size() - kLanes);
  if (rest.size() >= kFewest) {
    hash_lanes(key, rest, &found[kLanes]);
  } else {
    for (std::size_t each = 0; each < rest.size(); ++each) found[kLanes + each] = siphash(key, rest[each]);
  }
  for (std::size_t each = 0; each < messages.size(); ++each) digests[each] = found[places[each]];
}

/// Returns how many of the first messages it has done.
std::size_t hash_in_vectors(const std::uint8_t* key, std::span<const Bytes> messages, std::uint64_t* digests) {
  std::size_t done = 0;
  while (messages.size() - done >= kFewest) {
    const std::span<const Bytes> some = messages.subspan(done, std::min(messages.size() - done, 2 * kLanes));
    some.size() > kLanes ? hash_by_length(key, some, digests + done) : hash_lanes(key, some, digests + done);
    done += some.size();
  }
  return done;
}

#else

std::size_t hash_in_vectors(const std::uint8_t* /*key*/, std::span<const Bytes> /*messages*/,
                            std::uint64_t* /*digests*/) {
  return 0;
}

#endif

}  // namespace corvane::media::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corvane::media {

HWY_EXPORT(hash_in_vectors);

std::uint64_t siphash(const std::uint8_t* key, Bytes message) {
  std::array<std::uint8_t, crypto_shorthash_siphash24_BYTES> digest{};
  crypto_shorthash_siphash24(digest.data(), message.data(), message.size(), key);
  return load_be<std::uint64_t>(digest.data());
}

void siphash_batch(const std::uint8_t* key, std::span<const Bytes> messages, std::uint64_t* digests) {
  for (std::size_t done = HWY_DYNAMIC_DISPATCH(hash_in_vectors)(key, messages, digests); done < messages.size(); ++done)
    digests[done] = siphash(key, messages[done]);
}

}  // namespace corvane::media
#endif
