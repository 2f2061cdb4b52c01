#include "native/box_serial.hpp"

#include <fstream>

#include "base/random.hpp"

namespace corvane::native {

std::uint64_t box_serial(std::uint64_t name, PerLeg<std::uint64_t> cards,
                         const std::optional<std::filesystem::path>& file) {
  std::uint64_t serial = Random(name).fork(cards.red).fork(cards.blue).next();
  if (!file) return serial;

  std::uint64_t kept_serial = 0;
  PerLeg<std::uint64_t> kept{};
  const auto is_kept = [&](std::uint64_t card) { return card != 0 && (card == kept.red || card == kept.blue); };
  if (std::ifstream(*file) >> std::hex >> kept_serial >> kept.red >> kept.blue &&
      (is_kept(cards.red) || is_kept(cards.blue))) {
    serial = kept_serial;
    for (const Leg leg : kLegs) cards[leg] = cards[leg] != 0 ? cards[leg] : kept[leg];
    if (cards.red == kept.red && cards.blue == kept.blue) return serial;
  }
  // A file that cannot be written, or is torn, costs only what it would have saved.
  std::ofstream(*file) << std::hex << serial << ' ' << cards.red << ' ' << cards.blue << '\n';
  return serial;
}

}  // namespace corvane::native
