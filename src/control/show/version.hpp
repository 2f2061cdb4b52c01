// Versions of the show: their names, their ancestry, and the encrypted copies that boxes hold.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "control/keyring.hpp"
#include "control/show/show.pb.h"
#include "control/show/show_messages.hpp"

namespace corvane::control {

inline Bytes bytes_in(const std::string& field) {
  return {reinterpret_cast<const std::uint8_t*>(field.data()), field.size()};
}
inline std::string field_of(Bytes bytes) { return {bytes.begin(), bytes.end()}; }

inline ShowId id_of(const proto::VersionId& id) { return {id.show(), id.number(), id.digest()}; }
inline ShowId id_of(const proto::RegisterValue& value) { return id_of(value.version().id()); }
proto::VersionId to_proto(const ShowId& id);

inline std::pair<std::uint64_t, std::uint64_t> rank_of(const proto::RegisterStamp& stamp) {
  return {stamp.epoch(), stamp.seq()};
}

/// Whether `other` is `version` itself or one of its ancestors.
bool includes(const proto::ShowVersion& version, const ShowId& other);

/// Whether no apply has come between the version of that number and `version`.
bool has_document_of(const proto::ShowVersion& version, ShowVersion number);

/// The version that follows `parent`, with its keepers and keys. `salt` tells it from any other with that document.
proto::ShowVersion child_of(const proto::ShowVersion& parent, ShowVersion number, Bytes document, std::uint64_t salt);

/// Makes `other` a further parent of `version`. Only the id of `other` need be known.
void add_parent(proto::ShowVersion& version, const proto::ShowVersion& other);

/// The receipt that the id stands for, whatever was asked; or else the refusal of that id with these contents.
const proto::ShowReceipt* find_receipt(const proto::RegisterValue& value, RequestKey request, std::uint64_t digest);

/// Replaces the same request's receipt, or appends. The oldest closed receipts are dropped when there are too many.
void put_receipt(proto::RegisterValue& value, const proto::ShowReceipt& receipt);

inline Outcome outcome_of(const proto::ShowReceipt& receipt) { return static_cast<Outcome>(receipt.outcome()); }
inline bool is_open(const proto::ShowReceipt& receipt) { return outcome_of(receipt) == Outcome::pending; }
proto::ShowReceipt closed(proto::ShowReceipt receipt, Outcome outcome);

proto::Copy encrypt_copy(const proto::RegisterValue& value, const Keyring& keys);
/// Empty unless one of these keys opens it. `read_old` converts what stored format 3 had in a copy.
std::optional<proto::RegisterValue> decrypt_copy(Bytes copy, const Keyring& keys,
                                                 const std::function<Blob(Bytes)>& read_old = {});

/// A copy travels in chunks, each sent when the last has been answered. One of this size fills no queue.
inline constexpr std::uint32_t kShortChunk = 8000;
proto::Copy chunk_of(const proto::Copy& copy, std::uint32_t offset, std::uint32_t size = kShortChunk);

/// Sizes the chunks that a leader sends to one box, so that a copy takes one round trip if nothing is lost.
/// A chunk that lacks a piece is lost whole. So a repeat is short, and a chunk that did not arrive halves the next.
class ChunkSizer {
 public:
  std::uint32_t next(const proto::CopyId& copy, std::uint32_t offset);
  /// The digest of the copy that it was last asked about.
  std::uint64_t copy() const { return copy_; }

 private:
  std::uint64_t copy_ = 0;
  std::uint32_t offset_ = 0;  ///< of the last chunk that was not a repeat
  std::uint32_t size_ = 0;
};

/// Adds `chunk` to `incoming`, which starts again if it is of another copy. True if the copy is now whole and sound.
bool assemble(proto::Copy& incoming, const proto::Copy& chunk);

}  // namespace corvane::control
