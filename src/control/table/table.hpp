// A receiver's table, as rows. The receiver holds the original and the store a mirror; only changed rows move.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <compare>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/key_value.hpp"
#include "base/result.hpp"
#include "control/request.hpp"
#include "control/table/feed.hpp"
#include "control/table/output_state.hpp"
#include "control/table/streams.hpp"
#include "control/table/table.pb.h"

namespace corvane::control {

std::strong_ordering compare(const proto::TableStamp& one, const proto::TableStamp& other);

/// Whether neither of two copies is known to descend from the other, so that their stamps cannot order them. That takes
/// a store and a box that both lack the latest copy, or a conversion from format 3.
bool may_have_forked(const proto::TableHead& one, const proto::TableHead& other);
inline constexpr int kLongestLineage = 8;

/// False if it could do harm, or has a field that only a later build knows.
bool is_valid(const proto::Row& row);
bool is_valid(const proto::Op& op);

/// A closed receipt never changes. In a mirror, it is on the receiver's disk too.
inline bool is_closed(const proto::Receipt& receipt) {
  return receipt.result() != proto::Receipt::PENDING && !receipt.revocable() && !receipt.unsaved();
}

/// A version of the show leaves a receipt of the outputs that it patched, so that no late retry undoes that.
inline bool is_of_a_version(const proto::Receipt& receipt) {
  return receipt.result() == proto::Receipt::NO_PART && !receipt.outputs().empty();
}

/// Whether a receipt for a request's id is for these contents too. Format 3 kept only a short digest, or none.
inline bool is_for(const proto::Receipt& receipt, std::uint64_t digest) {
  return receipt.digest() == 0 || receipt.digest() == digest ||
         (receipt.has_legacy_parts() && receipt.digest() == 1 + digest % 127);
}

class Table {
 public:
  using Kind = proto::Row::KindCase;
  using Key = std::pair<Kind, std::uint64_t>;

  static constexpr std::size_t kMostShares = 256;
  /// A receipt from format 3 has only these of its request's key.
  static constexpr RequestKey kLegacyBits = (RequestKey{1} << 44) - 1;
  static constexpr std::size_t kMostReceipts = 4224;

  // ---- Reading. A pointer lasts until its row changes.

  const proto::TableHead& head() const { return head_; }
  const proto::TableStamp& stamp() const { return head_.stamp(); }

  /// The version of the show that it last took in. Its id is zero if there is none.
  const proto::ShowPart& show() const;

  /// What the outputs are to play now.
  Outputs outputs() const { return outputs_before(~std::uint64_t{}); }
  /// The same, with only the fired cues of a lower rank.
  Outputs outputs_before(std::uint64_t rank) const;
  /// The old routes that play on until the streams of their successors come.
  Outputs outgoing() const { return pages(Kind::kOutgoing); }
  std::vector<media::Route> routes(const Outputs& outputs) const;
  Feeds feeds(const Outputs& outputs) const;

  /// Those that have fired, in that order, and then the armed ones in order of time.
  std::vector<const proto::Cue*> cues() const;
  const proto::Cue* cue(RequestKey request) const;
  std::vector<const proto::Share*> shares() const;
  std::size_t share_count() const { return share_count_; }
  const proto::Share* share(std::string_view scene) const;

  /// The refusal of this id with these contents, or else the receipt that the id stands for, whatever its contents.
  const proto::Receipt* receipt(RequestKey request, std::uint64_t digest = 0) const;
  /// Whether so many requests have ended since that version that a receipt from then would be gone.
  bool may_have_dropped_receipt(Version version) const;
  /// Empty if they are not known. See unpack_receivers().
  const proto::ReceiverList& receivers(const proto::Receipt& receipt) const;
  const std::set<std::uint64_t>& open_receipts() const { return open_; }  ///< by their rows' ids

  /// Every stream that any row names.
  using Sources = boost::container::flat_map<StreamKey, const Source*>;
  const Sources& sources() const { return sources_; }
  const Source* source(StreamKey stream) const;
  /// Those that the receiver takes from the network, or will by a cue. A withdrawal would bring back what a fired cue
  /// has replaced, so that counts until the cue is closed.
  Streams joined_streams() const;

  const proto::Row* find(Kind kind, std::uint64_t id) const;
  std::vector<const proto::Row*> rows(Kind kind) const;
  bool has_rows(Kind kind) const;

  /// Of the rows that decide what the outputs play, now and later.
  std::uint64_t digest_of_sound() const;

  /// A copy to try operations on. It is cheap, because it lacks the closed receipts.
  Table draft() const;

  // ---- Writing: for step(), the receiver's own events and the migration.

  proto::TableHead& edit_head();
  void put(proto::Row row);
  void put(const proto::Receipt& receipt);
  void put(const proto::Cue& cue);
  void put(const Source& source);
  void erase(Kind kind, std::uint64_t id);
  Outputs pages(Kind kind) const;
  void put_pages(Kind kind, const Outputs& outputs);

  /// Drops the oldest closed receipts if there are too many, and the sources and lists that no row names.
  void collect_garbage();

  // ---- Mirroring

  /// The rows that were put or erased since the last call. merge() and load() do not count.
  std::set<Key> take_changes() { return std::exchange(changed_, {}); }
  proto::TableDelta whole() const;
  void add_to(proto::TableDelta& delta, Key key) const;

  /// Becomes the table that `delta` describes. False, with no change, if that does not follow from this one or is not
  /// valid. It does not compare stamps.
  bool merge(const proto::TableDelta& delta);

  // ---- Saving

  /// Reads the keys that begin with `prefix`. Gives false if any row is damaged or missing: the stamp is then zero, so
  /// that any other copy wins. It is an error if a later build wrote them.
  Result<bool> load(const Contents& disk, const std::string& prefix);

  bool is_saved() const { return unsaved_.empty() && saving_.empty(); }
  /// Adds what has changed since the last end_save().
  void begin_save(Transaction& transaction, const std::string& prefix);
  void end_save() { saving_.clear(); }

 private:
  /// A valid row, with what is dear to work out from it. Drafts share it.
  struct Stored {
    explicit Stored(proto::Row given);

    proto::Row row;
    std::uint64_t digest = 0;
    Outputs page;
    std::unique_ptr<const Source> source;
  };

  bool set(Key key, std::shared_ptr<const Stored> stored);
  void count_references(const Stored& stored, int step);
  void index(const Stored& stored, int step);

  proto::TableHead head_;
  std::map<Key, std::shared_ptr<const Stored>> rows_;
  Sources sources_;
  boost::container::flat_map<StreamKey, int> joins_;  ///< the references to sources, but for those of shares
  boost::container::flat_map<Key, int> references_;   ///< to sources and lists of receivers
  std::set<Key> maybe_unused_;
  std::set<std::uint64_t> open_;
  /// By version and id. Those of requests in which it had no part are counted apart, so that they push no others out.
  std::array<std::set<std::pair<std::uint64_t, std::uint64_t>>, 2> receipts_by_age_;
  std::size_t share_count_ = 0;
  std::set<Key> changed_;
  std::set<Key> unsaved_;
  std::set<Key> saving_;
};

}  // namespace corvane::control
