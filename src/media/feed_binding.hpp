// Binds a feed to one sender, so that no other that sends to the same place is ever played for it.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "media/foreign_feed.hpp"
#include "media/source_filter.hpp"

namespace corvane::media {

/// What a device has learnt of a feed's sender. It is kept on the device's disk.
struct FeedBinding {
  PerLeg<wire::Ipv4> addresses{};  ///< zero on a leg that has not brought the feed yet
  PerLeg<std::uint32_t> ssrcs{};   ///< that were last played. A restart of the sender changes them
  boost::container::static_vector<std::uint32_t, 4> rivals{};  ///< SSRCs that sent beside it, from its own address
  bool is_disputed = false;  ///< two addresses were sending before either had played, so the crew must choose

  bool has_address() const { return addresses != PerLeg<wire::Ipv4>{}; }
  bool operator==(const FeedBinding&) const = default;
};

/// The `named` addresses outrank the binding, and the rest of it stays only if it is of that same sender.
FeedBinding overruled(FeedBinding binding, PerLeg<wire::Ipv4> named);

/// A feed is bound to the first sender that is alone for as long as it takes to time it, unless the show names one.
/// For the first lane. Safe in real time.
class FeedBinder {
 public:
  enum class Verdict : std::uint8_t { refused, taken, taken_from_new_sender };

  FeedBinder(const Stream& stream, Duration longest_buffer) : unused_(stream, longest_buffer), sources_(unused_) {}

  /// The `named` addresses outrank the binding. True if the sender that was being taken is no longer the right one.
  bool follow(FeedBinding binding, PerLeg<wire::Ipv4> named);

  Verdict judge(SourceFilter::Packet packet, const SourceFilter::Arrivals& playable);

  /// False for a leg on which the sender's address is not known, while it is known on the other. What comes there is
  /// taken only as a copy of the other leg.
  bool may_lead(Leg leg) const { return binding_.addresses[leg] != wire::Ipv4{} || !binding_.has_address(); }

  /// False while another sender has as good a claim as the one that is being taken.
  bool may_play(LocalTime now) const;

  /// Learns from the feed's `status`, and adds to it what it knows of the senders. `is_kept` says which legs' packets
  /// are in the feed's buffer.
  void review(FeedStatus& status, PerLeg<bool> is_kept, LocalTime now);

  const FeedBinding& binding() const { return binding_; }

 private:
  using Source = SourceFilter::Source;

  /// A source whose packets are being refused.
  struct Other {
    Leg leg = Leg::red;
    Source source;
    LocalTime since;  ///< without a pause
    std::optional<LocalTime> heard;
  };

  bool is_bound(Leg leg, Source source) const { return source == Source{binding_.addresses[leg], binding_.ssrcs[leg]}; }
  bool is_barred(Leg leg, Source source) const;
  bool is_second_sender(const Other& it, LocalTime now) const;
  bool has_a_claim(const Other& it, LocalTime now) const;
  Duration overlap_of(const Other& it) const;
  void note_refusal(const SourceFilter::Packet& packet);
  void bind(PerLeg<bool> is_kept, bool is_whole, LocalTime now);
  void list_others(FeedStatus& status, LocalTime now) const;

  SourceFilter unused_;  ///< to begin afresh from
  SourceFilter sources_;
  FeedBinding binding_;
  PerLeg<std::optional<Source>> taken_;
  PerLeg<std::optional<LocalTime>> taken_heard_;
  PerLeg<std::optional<LocalTime>> bound_heard_;
  std::array<Other, 8> others_;
};

}  // namespace corvane::media
