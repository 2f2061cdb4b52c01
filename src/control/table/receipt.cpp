#include "control/table/receipt.hpp"

#include <algorithm>
#include <iterator>
#include <tuple>

namespace corvane::control {
namespace {

// From the top, an entry has 3 bits of outcome, 7 of digest and 10 of parts.
constexpr int kOutcomeShift = 61;
constexpr int kDigestShift = 54;
constexpr int kPartsShift = 44;

// The outcomes that no receipt has stand for `acknowledged` with 1, 2 or 3 parts. The 10 bits then hold more of the
// key, inverted so that the entry is never taken for a bare key. An older build reads such an entry as one.
constexpr std::uint32_t kLastOutcome = static_cast<std::uint32_t>(Outcome::refused);
constexpr std::uint32_t kMostShortParts = 7 - kLastOutcome;

// A seal is a refusal whose digest has its top bit set, and that has under 4 parts. In its 44 bits, the last 28 find
// it.
constexpr RequestKey kSealForm = RequestKey{kLastOutcome} << kOutcomeShift | RequestKey{64} << kDigestShift;
constexpr RequestKey kSealPlace = (RequestKey{1} << 28) - 1;
constexpr RequestKey kSealId = RequestKey{1023} << 28;
constexpr RequestKey kSealContents = RequestKey{255} << 38 | RequestKey{63} << kDigestShift;

std::uint32_t more_bits(RequestKey request) { return ~request >> kPartsShift & Receipt::kMostParts; }

RequestKey entry_of(const Receipt& receipt) {
  const bool is_short =
      receipt.outcome == Outcome::acknowledged && receipt.parts > 0 && receipt.parts <= kMostShortParts;
  const RequestKey outcome = is_short ? kLastOutcome + receipt.parts : static_cast<std::uint32_t>(receipt.outcome);
  const RequestKey parts = is_short ? more_bits(receipt.request) : std::min(receipt.parts, Receipt::kMostParts);
  return outcome << kOutcomeShift | RequestKey{receipt.digest & 127} << kDigestShift | parts << kPartsShift |
         request_bits(receipt.request);
}

Receipt receipt_in(RequestKey entry, RequestKey request) {
  if (entry == request) return {request};
  const auto outcome = static_cast<std::uint32_t>(entry >> kOutcomeShift);
  const auto digest = static_cast<std::uint32_t>(entry >> kDigestShift & 127);
  const auto parts = static_cast<std::uint32_t>(entry >> kPartsShift & Receipt::kMostParts);
  if (outcome <= kLastOutcome) return {request, static_cast<Outcome>(outcome), digest, parts};
  return {request, Outcome::acknowledged, parts == more_bits(request) ? digest : Receipt::kOfAnotherId,
          outcome - kLastOutcome};
}

}  // namespace

std::optional<Receipt> find_receipt(std::span<const RequestKey> entries, RequestKey request) {
  const auto worth = [](const Receipt& it) { return std::tuple(it.is_final(), !it.has_failed(), it.parts); };
  std::optional<Receipt> best;
  for (const RequestKey entry : entries) {
    if (!is_same_request(entry, request)) continue;
    const Receipt receipt = receipt_in(entry, request);
    if (!best || worth(receipt) > worth(*best)) best = receipt;
  }
  return best;
}

std::vector<RequestKey> not_failed(std::span<const RequestKey> entries, std::size_t devices) {
  // One more for a retry that was cut short, and a refusal keeps its kind there.
  const std::size_t most_parts = std::max<std::size_t>(devices + 1, static_cast<std::size_t>(Refusal::would_remove));
  std::vector<RequestKey> kept;
  for (const RequestKey entry : entries) {
    const Receipt receipt = receipt_in(entry, ~entry);
    if (!receipt.has_failed() || receipt.parts > most_parts) kept.push_back(entry);
  }
  return kept;
}

void add_refusals(std::span<const RequestKey> entries, Refusal kind, std::vector<RequestKey>& refusals) {
  std::copy_if(entries.rbegin(), entries.rend(), std::back_inserter(refusals), [&](RequestKey entry) {
    return entry == entry_of({entry, Outcome::refused, 0, static_cast<std::uint32_t>(kind)});
  });
}

RequestKey seal_of(RequestKey request, std::uint64_t digest) {
  return kSealForm | (digest & kSealContents) | (request >> kDigestShift << 28) | (~request & kSealPlace);
}

bool is_seal(RequestKey entry) { return (entry & ~(kSealPlace | kSealId | kSealContents)) == kSealForm; }

Likeness likeness_in(std::span<const RequestKey> entries, RequestKey request, std::uint64_t digest) {
  Likeness best = Likeness::unsealed;
  if (!find_receipt(entries, request)) return best;
  const RequestKey seal = seal_of(request, digest);
  for (const RequestKey entry : entries) {
    const RequestKey differs = entry ^ seal;
    if (!is_seal(entry) || (differs & kSealPlace) != 0) continue;
    if (differs == 0) return Likeness::same;
    best = std::max(best, (differs & kSealId) == 0 ? Likeness::other_contents : Likeness::other_id);
  }
  return best;
}

std::vector<RequestKey> take_marks(std::vector<RequestKey>& entries) {
  const auto is_mark = [](RequestKey entry) { return entry == entry_of({entry, Outcome::refused}); };
  std::vector<RequestKey> marks;
  std::ranges::copy_if(entries, std::back_inserter(marks), is_mark);
  std::erase_if(entries, is_mark);
  return marks;
}

std::vector<Receipt> open_receipts(std::span<const RequestKey> entries) {
  std::vector<Receipt> open;
  for (std::size_t i = 1; i < entries.size(); ++i) {
    if (is_same_request(entries[i - 1], entries[i])) open.push_back(receipt_in(entries[i], entries[i - 1]));
  }
  return open;
}

void add_open_receipt(std::vector<RequestKey>& entries, const Receipt& receipt) {
  entries.push_back(receipt.request);
  entries.push_back(entry_of(receipt));
}

void close_receipt(std::vector<RequestKey>& entries, const Receipt& receipt) {
  const auto is_its = [&](RequestKey entry) { return is_same_request(entry, receipt.request); };
  const auto place = std::ranges::find_if(entries, is_its) - entries.begin();
  std::erase_if(entries, is_its);
  entries.insert(entries.begin() + place, entry_of(receipt));
}

}  // namespace corvane::control
