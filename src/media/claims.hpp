// Where two lanes agree on the fate of each packet of one route: the first to say has the last word.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <limits>
#include <memory>
#include <vector>

#include "base/forecast.hpp"
#include "base/shared.hpp"
#include "media/played_spans.hpp"
#include "media/route.hpp"

namespace corvane::media {

/// A lane claims a packet only after it has written the samples, so a lane that stalls holds nothing back. Both may
/// write the same samples to the same place. Safe in real time, once it is made.
///
/// The routes of a RouteGroup also share the claims of their stream. There, `played` is the fate of the packet on all
/// of them, and `missed` leaves it to each route's own claims. A route claims a packet only once it has so left it.
class Claims {
 public:
  enum class Fate : std::uint8_t { open, played, missed };

  /// Remembers about `packets` consecutive packets.
  explicit Claims(std::size_t packets, Claims* of_group = nullptr)
      : words_(std::bit_ceil(packets / kPacketsInWord)),
        group_(of_group != nullptr ? std::make_unique<Membership>(*of_group) : nullptr) {}

  /// The route is in its stream's groups from `packet` on. For the first lane, before a group claims that packet.
  void join_group(PacketNumber packet) { group_->from.set(packet); }

  /// A packet that it has forgotten is taken to have been missed.
  Fate of(PacketNumber packet) const {
    const Fate own = own_fate(packet);
    return own == Fate::open && is_played_by_group(packet) ? Fate::played : own;
  }

  /// False unless the packet was open.
  bool claim(PacketNumber packet, Fate fate) {
    if (group_ && !group_->claims.change(packet, Fate::open, Fate::missed) && is_played_by_group(packet)) return false;
    return change(packet, Fate::open, fate);
  }

  /// Claims as missed the open packets from `first` until `end` or the end of their word, unless one of them has been
  /// played. Returns the end of those that are now known to be missed.
  PacketNumber miss_run(PacketNumber first, PacketNumber end) {
    end = std::min(end, (first / kPacketsInWord + 1) * kPacketsInWord);
    return (!group_ || group_->claims.miss_all(first, end)) && miss_all(first, end) ? end : first;
  }

  /// A packet that was played did not sound after all. False if it had not been played.
  bool take_back(PacketNumber packet) {
    return change(packet, is_played_by_group(packet) ? Fate::open : Fate::played, Fate::missed);
  }

  /// The route's other source has played the packet's samples, whatever became of the packet itself.
  void cover(PacketNumber packet) {
    if (!claim(packet, Fate::played)) change(packet, Fate::missed, Fate::played);
  }

  /// For a standby, before it claims `packet`: keeps what that would forget, since the first lane may have yet to ask.
  void make_room_for(PacketNumber packet) {
    if (group_) group_->claims.keep_forgotten(packet);
    keep_forgotten(packet);
  }

  /// Of the packets that were so kept. See PlayedSpans::first_within().
  std::pair<PacketNumber, PacketNumber> played_long_ago(PacketNumber first, PacketNumber end) const {
    const auto own = forgotten_->first_within(first, end);
    if (!group_) return own;
    return std::min(own, group_->claims.forgotten_->first_within(std::clamp(group_->from.get(), first, end), end));
  }

  void forecast(Forecast& forecast, PacketNumber packet) const {
    forecast.will_use(*this);
    forecast.will_read(&word_of(packet));
  }

  /// No packet before this can be remembered beside `packet`.
  PacketNumber oldest_beside(PacketNumber packet) const { return packet - std::ssize(words_) * kPacketsInWord; }

 private:
  static constexpr PacketNumber kPacketsInWord = 16;

  struct Membership {
    explicit Membership(Claims& of_group) : claims(of_group) {}

    Claims& claims;
    Shared<PacketNumber> from{std::numeric_limits<PacketNumber>::max()};
  };

  Fate own_fate(PacketNumber packet) const { return fate_in(word_of(packet).get(), packet); }
  bool is_played_by_group(PacketNumber packet) const {
    return group_ && group_->claims.own_fate(packet) == Fate::played && packet >= group_->from.get();
  }

  // A word has its number in the high half, and a Fate in two bits for each packet in the low.
  static std::uint32_t number_of(PacketNumber packet) { return static_cast<std::uint32_t>(packet / kPacketsInWord); }
  static int shift_of(PacketNumber packet) { return static_cast<int>(packet & (kPacketsInWord - 1)) * 2; }
  Shared<std::uint64_t>& word_of(PacketNumber packet) const { return words_[number_of(packet) & (words_.size() - 1)]; }

  static bool has_forgotten(std::uint64_t word, PacketNumber packet) {
    return word != 0 && static_cast<std::int32_t>(static_cast<std::uint32_t>(word >> 32) - number_of(packet)) > 0;
  }

  /// The word as it is for `packet`, which it has not forgotten.
  static std::uint64_t renewed(std::uint64_t word, PacketNumber packet) {
    return word >> 32 == number_of(packet) ? word : std::uint64_t{number_of(packet)} << 32;
  }

  static Fate fate_in(std::uint64_t word, PacketNumber packet) {
    return has_forgotten(word, packet) ? Fate::missed
                                       : static_cast<Fate>(renewed(word, packet) >> shift_of(packet) & 3);
  }

  void keep_forgotten(PacketNumber packet) {
    const std::uint64_t word = word_of(packet).get();
    const auto age = static_cast<std::int32_t>(number_of(packet) - static_cast<std::uint32_t>(word >> 32));
    if (word == 0 || age <= 0) return;
    const PacketNumber first = (packet / kPacketsInWord - age) * kPacketsInWord;
    for (PacketNumber old = first; old < first + kPacketsInWord; ++old) {
      if (fate_in(word, old) == Fate::played) forgotten_->add(old);
    }
  }

  bool change(PacketNumber packet, Fate from, Fate to) {
    Shared<std::uint64_t>& word = word_of(packet);
    for (std::uint64_t seen = word.get(); fate_in(seen, packet) == from;) {
      const std::uint64_t others = renewed(seen, packet) & ~(std::uint64_t{3} << shift_of(packet));
      if (word.replace(seen, others | static_cast<std::uint64_t>(to) << shift_of(packet))) return true;
    }
    return false;
  }

  bool miss_all(PacketNumber first, PacketNumber end) {
    const std::uint64_t ones = (0x5555'5555U & ((std::uint64_t{1} << 2 * (end - first)) - 1)) << shift_of(first);
    Shared<std::uint64_t>& word = word_of(first);
    for (std::uint64_t seen = word.get(); !has_forgotten(seen, first);) {
      if ((renewed(seen, first) & ones * static_cast<std::uint64_t>(Fate::played)) != 0) return false;
      const std::uint64_t wanted = renewed(seen, first) | ones * static_cast<std::uint64_t>(Fate::missed);
      if (wanted == seen || word.replace(seen, wanted)) break;
    }
    return true;
  }

  mutable std::vector<Shared<std::uint64_t>> words_;
  std::unique_ptr<Membership> group_;
  std::unique_ptr<PlayedSpans> forgotten_ = std::make_unique<PlayedSpans>();
};

}  // namespace corvane::media
