// A receiver's route table: the unit of consistency, kept whole on its disk and in the controller's store.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "control/request.hpp"
#include "control/table/feed.hpp"
#include "control/table/receipt.hpp"

namespace corvane::control {

RequestKey key_of(std::string_view request_id);

/// Switches fall on whole milliseconds where they can, because packets do.
constexpr media::SampleTime whole_millisecond_after(ShowTime time) {
  constexpr std::int64_t kSamples = media::samples_in(1ms);
  return {(media::sample_at(time).n / kSamples + 1) * kSamples};
}

/// The earliest safe sample is never this far ahead, unless show time has since been founded afresh, and earlier.
inline constexpr Duration kLongestLead = 10s;

/// An Edit with its names looked up. No outputs means the whole route that feeds the first.
struct Step {
  Verb verb = Verb::add;
  Feed feed;

  /// An addition or a removal that acts only on those outputs that play `feed` when its turn comes. An apply plans its
  /// steps on the table that it expects, which may prove to be out of date. With kAllOutputs it acts on every route of
  /// the stream.
  bool only_if_playing = false;

  bool cut = false;  ///< in a cue: an apply has since taken away some or all of what the step was to play

  bool names_stream() const { return verb == Verb::add || verb == Verb::swap; }
};

/// A change that waits for its sample.
struct Cue {
  media::SampleTime at;
  bool scheduled = false;  ///< for a time that the crew gave, rather than for the earliest safe one
  RequestKey request = 0;
  Change change;
  std::string id{};     ///< of a scheduled request, so that it can be listed and withdrawn even if the log is lost
  std::string scene{};  ///< that a scheduled request recalls

  /// The request's edits, if they turn on what the outputs play at `at`. `change` is what they come to in this table.
  std::vector<Step> steps{};

  /// Whether it says what any of these outputs is to play, and not just with what delay.
  bool gives_a_source(Span outputs) const;

  bool is_due(media::SampleTime now) const {
    return at <= now || (!scheduled && at > now + media::samples_in(kLongestLead));
  }
};

/// Names a cue that the crew has withdrawn.
struct Withdrawal {
  RequestKey request = 0;
  media::SampleTime at;
};

/// On a device's disk: the armed cues of its table that have switched, until a controller has folded them.
struct FiredCues {
  std::vector<RequestKey> requests;
};

/// This receiver's part of a saved scene. Keeping it here gives scenes their second copy.
struct Share {
  std::string scene;
  Feeds feeds;
};

struct Source {
  std::string name;
  media::Stream stream;

  bool operator==(const Source&) const = default;
};

using SourceOf = std::function<Source(StreamId)>;

/// Tells one table from every other.
struct TableId {
  Version version = 0;
  std::uint64_t hash = 0;

  bool operator==(const TableId&) const = default;
};

struct Table {
  static constexpr std::size_t kMostRecent = 128;  ///< not counting seals

  Uid receiver = 0;
  /// Show time in microseconds when it was issued, or else its parent's plus one. It orders two histories only where
  /// their requests cannot: see Ledger::meet().
  Version version = 0;
  TableId parent;
  Feeds feeds;
  std::vector<Cue> cues;  ///< in order of time
  std::vector<Share> shares;
  std::vector<Source> sources;          ///< every stream that is named above, in order of id
  std::vector<RequestKey> recent;       ///< a Receipt for each of its last requests. The Archive has those before
  std::vector<Withdrawal> withdrawn{};  ///< the latest, so that neither an old store nor a retry arms one again

  TableId id() const;
  bool took(RequestKey request) const;
  const Cue* cue(RequestKey request) const;
  const Withdrawal* withdrawal(RequestKey request) const;

  /// What plays from `stamp` on, with the cues up to then.
  Feeds feeds_at(media::SampleTime stamp) const;

  /// What plays once the cues for the earliest safe sample have passed.
  Feeds feeds_soon() const;

  /// Moves the cues that are due at `stamp` into `feeds`. It leaves scheduled ones that are later than `accepted`,
  /// which is when the next request in the queue was accepted: that request comes first.
  void fold_cues(media::SampleTime stamp, std::optional<ShowTime> accepted = {});

  const Share* share(std::string_view scene) const;
  const Source& source(StreamId stream) const;

  /// Those that play, those that are cued, and those of each share.
  void for_each_list(const std::function<void(Feeds&)>& visit);

  /// Fills in `sources`, with the streams of `outgoing` too: old routes that play on until their successors come.
  void describe_sources(const SourceOf& source_of, const Feeds& outgoing = {});
};

/// The outputs that one of the crew's requests set, whether or not that changed them.
struct Edited {
  Version version = 0;
  RequestKey request = 0;
  std::vector<Span> outputs;
};

/// What has been set in a table under a store that may lack an apply. It is kept beside the table, so that any later
/// store can make that apply on the other outputs.
struct EditsMade {
  TableId table;
  Version since = 0;  ///< the lists have all that later versions set
  std::vector<Edited> edits;
  std::vector<Cue> folded;
};

/// Version zero: what the show file says.
Table first_table(Uid receiver, const Feeds& feeds, const SourceOf& source_of);

}  // namespace corvane::control
