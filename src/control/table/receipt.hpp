// What a receiver remembers of a request that it has met, so that a retry gets the same word when the store is lost.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "control/request.hpp"

namespace corvane::control {

/// The digest of a request's id.
using RequestKey = std::uint64_t;

/// A receipt is one entry of Table::recent, or of a Page: the other members, and then the low 44 bits of the key. So a
/// device of an older build keeps it too. A bare key is a receipt that says only that the request was taken in.
///
/// A receipt is *open* while its bare key stands just before it. The request then has no outcome yet, and nothing in
/// that table has overwritten any of it.
struct Receipt {
  static constexpr std::uint32_t kMostParts = 1023;

  /// As `digest`, in a receipt that has proved to be of another id. It matches no request's.
  static constexpr std::uint32_t kOfAnotherId = 128;

  RequestKey request = 0;
  Outcome outcome = Outcome::pending;  ///< at this receiver
  std::uint32_t digest = 0;            ///< from short_digest(). Zero if it is not known
  std::uint32_t parts = 0;             ///< how many receivers the request went to. Zero if that is not known

  bool is_final() const { return outcome != Outcome::pending; }
  bool has_failed() const { return outcome == Outcome::superseded || outcome == Outcome::refused; }
};

constexpr std::uint32_t short_digest(std::uint64_t digest) { return 1 + digest % 127; }

/// A refused request leaves its id free for other contents, so its receipt is kept under both together.
constexpr RequestKey refusal_key(RequestKey request, std::uint64_t digest) { return request ^ digest; }

/// What all the entries of one request have in common with its key.
constexpr RequestKey request_bits(RequestKey entry) { return entry & ((RequestKey{1} << 44) - 1); }
constexpr bool is_same_request(RequestKey one, RequestKey other) { return request_bits(one) == request_bits(other); }

/// The one that says most.
std::optional<Receipt> find_receipt(std::span<const RequestKey> entries, RequestKey request);

/// Leaves out the entries of requests that were refused or superseded. An older build's bare key may look like one, but
/// seldom like one with no more parts than the plant has `devices`.
std::vector<RequestKey> not_failed(std::span<const RequestKey> entries, std::size_t devices);

/// Appends the entries that say that a request was refused for that reason, the latest first.
void add_refusals(std::span<const RequestKey> entries, Refusal kind, std::vector<RequestKey>& refusals);

/// A *seal* is an entry that stands just before a request's own, and moves to a page with them. It has 10 more bits of
/// the key and 14 more of the digest. To an older build it is the refusal of some other request.
RequestKey seal_of(RequestKey request, std::uint64_t digest);
bool is_seal(RequestKey entry);

/// What the seals say of the request that has a receipt under this key, from the least alike to the most.
enum class Likeness : std::uint8_t { unsealed, other_id, other_contents, same };
Likeness likeness_in(std::span<const RequestKey> entries, RequestKey request, std::uint64_t digest);

/// Says only that a request was accepted. It has a key of its own and a refusal's outcome, so that its keeper is not
/// taken for one of the receivers, and so that it has no weight when two histories of a table meet.
constexpr Receipt mark_of(RequestKey request) { return {request ^ 0x9e3779b97f4a7c15, Outcome::refused}; }

/// Removes the entries that mark_of() gave, and returns them.
std::vector<RequestKey> take_marks(std::vector<RequestKey>& entries);

std::vector<Receipt> open_receipts(std::span<const RequestKey> entries);
void add_open_receipt(std::vector<RequestKey>& entries, const Receipt& receipt);

/// Puts `receipt`, which is not open, in place of the request's entries, or else at the end.
void close_receipt(std::vector<RequestKey>& entries, const Receipt& receipt);

}  // namespace corvane::control
