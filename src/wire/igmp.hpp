// IGMPv3 queries and reports (RFC 3376), with a challenge in an extension that other people's gear ignores (RFC 9279).
#pragma once

#include <array>
#include <optional>

#include "wire/datagram.hpp"

namespace corvane::wire {

inline constexpr Ipv4 kAllHosts = Ipv4::of(224, 0, 0, 1);
inline constexpr Ipv4 kAllIgmpRouters = Ipv4::of(224, 0, 0, 22);

/// What can be joined: a group from one source, or from any when the source is zero.
struct Membership {
  Ipv4 group;
  Ipv4 source;

  constexpr bool any_source() const { return source.bits == 0; }
  constexpr std::uint64_t key() const { return std::uint64_t{group.bits} << 32 | source.bits; }
  auto operator<=>(const Membership&) const = default;
};

/// A number in a query that the answer repeats, which proves the answer newer than the question.
using Challenge = std::uint32_t;
inline constexpr Challenge kNoChallenge = 0;

/// A view of a message whose lengths have all been checked.
class IgmpMessage {
 public:
  enum class Kind : std::uint8_t { general_query, specific_query, report, other };

  struct Listener {
    virtual ~Listener() = default;
    virtual void on_mention(Membership membership, bool wanted) = 0;
  };

  /// Nothing when it is malformed. Versions 1 and 2 are understood too. The checksum is parse_frame()'s business.
  static std::optional<IgmpMessage> parse(Bytes bytes);

  Kind kind() const { return kind_; }

  bool is_report_of_version_1() const;

  /// Empty unless the sender is one of ours.
  std::optional<Challenge> challenge() const { return challenge_; }

  /// Calls `visit(membership, wanted)` for all that a report joins or leaves, or that a specific query asks about.
  template <class Visit>
  void for_each(Visit visit) const {
    struct Adapter final : Listener {
      explicit Adapter(Visit& to) : target(to) {}
      void on_mention(Membership membership, bool wanted) override { target(membership, wanted); }
      Visit& target;
    } adapter(visit);
    walk(adapter);
  }

 private:
  IgmpMessage(Bytes bytes, Kind kind, std::optional<Challenge> challenge)
      : bytes_(bytes), kind_(kind), challenge_(challenge) {}

  void walk(Listener& listener) const;

  Bytes bytes_;
  Kind kind_;
  std::optional<Challenge> challenge_;
};

using QueryBuffer = std::array<std::uint8_t, 24>;

/// A zero group asks about everything.
Bytes build_query(QueryBuffer& buffer, Membership about, Challenge challenge);

class ReportBuilder {
 public:
  enum class Says : std::uint8_t { still_wanted, joined, left };

  bool empty() const { return records_ == 0; }
  bool full() const;
  void add(Membership membership, Says says);

  /// Valid until the next add(), which begins a new report.
  Bytes finish(Challenge answering);

 private:
  static constexpr std::size_t kHeaderSize = 8;

  std::array<std::uint8_t, 1476> buffer_;
  std::size_t size_ = kHeaderSize;
  std::uint16_t records_ = 0;
};

}  // namespace corvane::wire
