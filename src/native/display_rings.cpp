#include "native/display_rings.hpp"

#include <xxhash.h>

#include <algorithm>

#include "media/cadence.hpp"

namespace corvane::native {
namespace {

constexpr std::size_t kSpareRings = 14;
constexpr std::size_t kMostLargeRings = 96;
/// So that every display of a wall can change its format or its delay at several recalls in a row.
constexpr std::size_t kSmallRingsForADisplay = 6;

/// A ring stays lent this long after its last picture's time, for a reader that is late.
constexpr std::int64_t kKeptFor = media::samples_in(1s);

/// In quarters of a second. A lease that seems to end later than this has ended long ago.
constexpr std::uint16_t kLongestLease = 60;

std::uint16_t quarter_of(media::SampleTime sample) {
  return static_cast<std::uint16_t>(sample.n / (media::kSampleRate / 4));
}

// A display's streams follow each other by their stamps, so those of one layout never want the same place.
std::uint32_t layout_of(const PictureRing::Picture& picture) {
  const media::VideoFormat& format = picture.format;
  const std::array<std::int64_t, 5> facts{static_cast<std::int64_t>(picture.depth), format.width, format.height,
                                          format.rate_numerator, format.rate_denominator};
  return static_cast<std::uint32_t>(XXH3_64bits(facts.data(), sizeof facts)) | 1U;
}

}  // namespace

void DisplayRings::grow_for(std::size_t outputs) {
  if (outputs == 0) return;
  // The small ones come first, so that they are chosen for what they can hold.
  const std::size_t small = std::min(kSmallRingsForADisplay * outputs, kMostRings - kMostLargeRings);
  while (rings_.all().size() - large_rings_ < small) rings_.add(std::make_unique<Ring>(PictureRing::kSmallBytes));
  for (; large_rings_ < std::min(2 * outputs + kSpareRings, kMostLargeRings); ++large_rings_)
    rings_.add(std::make_unique<Ring>(PictureRing::kLargeBytes));
}

bool DisplayRings::put(const media::Block& block) {
  if (rings_.all().empty()) return true;
  const auto& format = std::get<media::VideoFormat>(block.route.stream.format);
  auto picture = PictureRing::picture_of(format, block.packet, media::sample_at(block.fire_time()));
  if (!picture) return false;
  picture->captured = picture->captured + (picture->shown - block.fire);  // see media::Displacement
  picture->output = block.route.output;
  PictureRing* ring = ring_for(*picture, layout_of(*picture));
  const auto position = static_cast<int>(block.packet % media::Cadence(format).packets_per_frame());
  return ring != nullptr && ring->put(*picture, position, block.content);
}

PictureRing* DisplayRings::ring_for(const PictureRing::Picture& picture, std::uint32_t layout) {
  // A ring takes memory once it is used, and one that another display has left may hold its last pictures.
  enum class Choice : std::uint8_t { same, own_old, unused, any_old };
  const Lease wanted{layout, static_cast<std::uint16_t>(picture.output), quarter_of(picture.shown + kKeptFor)};
  const auto suits = [&](Lease held, Choice choice) {
    if (held.layout == 0) return choice >= Choice::unused;
    const bool is_own = held.output == wanted.output;
    if (is_own && held.layout == wanted.layout) return true;
    const bool has_ended = static_cast<std::uint16_t>(held.ends - quarter_of(picture.captured)) > kLongestLease;
    return has_ended && choice >= (is_own ? Choice::own_old : Choice::any_old);
  };
  for (const Choice choice : {Choice::same, Choice::own_old, Choice::unused, Choice::any_old}) {
    for (const auto& ring : rings_.all()) {
      for (Lease held = ring->lease; suits(held, choice) && ring->pictures.holds(picture);) {
        if (ring->lease.compare_exchange_strong(held, wanted)) return &ring->pictures;
      }
    }
  }
  return nullptr;
}

std::pair<const PictureRing*, std::optional<PictureRing::Picture>> DisplayRings::first_after(
    std::size_t output, media::SampleTime after) const {
  const PictureRing* holder = nullptr;
  std::optional<PictureRing::Picture> first;
  for (const auto& ring : rings_.all()) {
    if (const Lease lease = ring->lease; lease.layout == 0 || lease.output != output) continue;
    const std::optional<PictureRing::Picture> found = ring->pictures.first_after(after, output);
    if (!found || (first && first->shown <= found->shown)) continue;
    holder = &ring->pictures;
    first = found;
  }
  return {holder, first};
}

}  // namespace corvane::native
