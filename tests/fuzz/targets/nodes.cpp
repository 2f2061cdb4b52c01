// Whole running nodes, fed frames among their real traffic by someone who has the show's key; and woken on forged
// disks.
#include "control/stored.hpp"
#include "fuzz/forgery.hpp"
#include "fuzz/front_desk.hpp"
#include "platform/disk_log.hpp"
#include "wire/classify.hpp"

namespace corvane::fuzz {
namespace {

/// A piece is: turns of the tape to play first (1), port (1), manner (1), frame.
enum Manner : std::uint8_t { kMended, kRaw = 1, kCarrierDown = 2, kCarrierUp = 3 };
/// As an input's first byte: its pieces come from power-up on, and not in mid-show.
constexpr std::uint8_t kFromCold = 0xff;

void give_pieces(Stand& stand, Bytes input) {
  const bool cold = !input.empty() && input[0] == kFromCold;
  if (!cold) stand.warm_up();
  for (const Blob& piece : pieces_of(input.subspan(cold))) {
    if (piece.size() < 3) continue;
    stand.play(piece[0]);
    const auto port = static_cast<PortId>(piece[1] % stand.count());
    const Bytes frame = Bytes(piece).subspan(3);
    if (piece[2] == kCarrierDown || piece[2] == kCarrierUp) {
      stand.give({port, Tape::Carrier{piece[2] == kCarrierUp}});
    } else {
      stand.give({port, Tape::Arrival{piece[2] == kRaw ? blob_of(frame) : mended(frame), stand.now()}});
    }
  }
}

/// Each seed is a few of the tape's own frames, just ahead of themselves, so that their numbers and stamps are news.
Inputs forestalling(std::span<const Tape::Turn> turns, const Blob& head) {
  Inputs seeds;
  for (std::size_t turn = 0; turn < turns.size(); ++turn) {
    Inputs pieces;
    for (const Tape::Event& event : turns[turn].events) {
      const auto* arrival = std::get_if<Tape::Arrival>(&event.what);
      const auto wait = static_cast<std::uint8_t>(pieces.empty() ? turn : 0);
      if (arrival) pieces.push_back(after({wait, static_cast<std::uint8_t>(event.port), kMended}, arrival->frame));
    }
    if (!pieces.empty()) seeds.push_back(after(head, joined(pieces)));
  }
  return seeds;
}

Inputs forestalling(std::string_view node) {
  const std::span turns(recording().tapes[recording().node(node)].turns);
  const std::size_t open = std::min(Stand::kOpenTurns, turns.size());
  Inputs seeds = forestalling(turns.last(open), {});
  std::ranges::copy(forestalling(turns.first(open), {kFromCold}), std::back_inserter(seeds));
  return seeds;
}

Target whole(const char* node) {
  return {[node](Bytes input) {
            Stand stand(node);
            give_pieces(stand, input);
            stand.play_out();
          },
          [node] {
            // A tape that had lost step with its node would leave most of the node unreached.
            Stand stand(node);
            stand.warm_up().play(Stand::kOpenTurns);
            CORVANE_ASSERT(stand.clock_status().state == timing::LockState::locked);
            CORVANE_ASSERT((stand.blocks_played() > 0) == (node == std::string_view("amp")));
            return forestalling(node);
          }};
}

/// What the controller was told ends up before the crew, so every page is read too.
void read_all_about(Stand& controller, FrontDesk& desk) {
  static const std::vector<std::string> pages = desk.pages(false);
  desk.tick();
  for (const std::string& page : pages) desk.ask({"GET", page});
  controller.play_out();
  desk.tick();
}

void feed_controller(Bytes input) {
  Stand stand("controller");
  stand.run();
  stand.desk().submit({"1", "", control::Patch{{{control::Verb::remove, "box"}}}});
  give_pieces(stand, input);
  FrontDesk desk(stand);
  read_all_about(stand, desk);
}

/// A piece is a key, a space, and the fields of its value. The checksum is made right.
void feed_disks(Bytes input) {
  const platform::Replayed replayed = platform::replay_log(input);
  CORVANE_ASSERT(replayed.ends.back() <= input.size());
  CORVANE_ASSERT(platform::replay_log(platform::compacted(input)).contents == replayed.contents);

  Contents disk;
  for (const Blob& piece : pieces_of(input)) {
    const std::size_t space = text_of(piece).find(' ');
    if (space == std::string_view::npos) continue;
    Blob value = after({control::kStoredFormat}, Bytes(piece).subspan(space + 1));
    Blob checksum(8);
    store_be(checksum.data(), control::digest_of(value));
    disk[std::string(text_of(piece).substr(0, space))] = after(std::move(value), checksum);
  }
  if (disk.contains("table")) return Stand("amp", disk).play_out();
  Stand stand("controller", disk);
  FrontDesk desk(stand.warm_up());
  read_all_about(stand, desk);
}

Inputs real_disks() {
  Inputs seeds;
  for (const char* node : {"amp", "controller"}) {
    const Contents& disk = recording().tapes[recording().node(node)].disk;
    Inputs pieces;
    for (const auto& [key, value] : disk) {
      pieces.push_back(after(blob_of(key + ' '), Bytes(value).subspan(1, value.size() - 9)));
    }
    seeds.push_back(joined(pieces));
    seeds.push_back(platform::log_record({disk.begin(), disk.end()}));
  }
  return seeds;
}

const Enlist device("device", whole("amp"));
const Enlist network_switch("switch", whole("edge-red"));
const Enlist grandmaster("grandmaster", whole("gm"));
const Enlist controller("controller", {feed_controller, [] { return forestalling("controller"); }});
const Enlist stored("stored", {feed_disks, real_disks});

}  // namespace
}  // namespace corvane::fuzz
