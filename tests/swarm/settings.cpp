#include "swarm/settings.hpp"

#include <fstream>

namespace corvane::swarm {
namespace {

std::string event(Duration at, const std::string& keys) {
  return fmt::format("\n[[event]]\nat = {}\n{}\n", quoted(at), keys);
}

std::string desk(std::string_view name, int outputs) {
  return fmt::format("\n[[device]]\nname = '{}'\nkind = 'console'\noutputs = {}\nred = 'red-1'\nblue = 'blue-1'\n",
                     name, outputs);
}

template <int kBytes>
std::string little_endian(std::uint64_t value) {
  std::string bytes;
  for (int each = 0; each < kBytes; ++each) bytes += static_cast<char>(value >> 8 * each);
  return bytes;
}

}  // namespace

std::string more_outputs(Dice dice) {
  const int outputs = dice.one_of<int>({33, 64, 65, 130, 256});
  const int channels = dice.one_of<int>({8, 8, 16, 32});
  std::string text = desk("wide", outputs);
  text += fmt::format("\n[[stream]]\nname = 'band'\nfrom = 'amp-2'\nchannels = {}\n", channels);
  // The editor of shows knows only routes of one channel. The crew patches wider ones.
  for (const int output : {1, outputs / 2, outputs - 1, outputs}) {
    text += fmt::format("\n[[route]]\nstream = 'band'\nto = 'wide'\noutput = {}\nfirst_channel = {}\nchannels = 1\n",
                        output, dice.between(1, channels));
  }
  return text;
}

std::string random_wide_edits(Duration until, Dice dice) {
  std::string text;
  for (Duration at = 1s + dice.span(1ms, 3s); at < until; at += dice.span(200ms, 8s)) {
    if (dice.chance(0.3)) text += event(at, "do = 'add-route'\nnode = 'wide'\nstream = 'band'");
    text += event(at, fmt::format("do = '{}'\nnode = 'wide'\nedits = {}\ntogether = {}",
                                  dice.one_of<std::string>({"add-route", "edit-routes", "edit-routes"}),
                                  static_cast<int>(dice.scale(1, 24)), dice.chance(0.6)));
  }
  return text;
}

std::string random_scenes(Duration until, Dice dice) {
  std::string text;
  int saved = 0;
  for (Duration at = 1s + dice.span(1ms, 2s); at < until; at += dice.span(5ms, 1500ms)) {
    const bool is_new = saved == 0 || dice.chance(0.5);
    const std::string job =
        is_new ? dice.one_of<std::string>({"'save-scene'", "'save-scene'\nchanges = 0.5"})
               : dice.one_of<std::string>({"'recall-scene'", "'recall-scene'", "'recall-scene'", "'delete-scene'"});
    text += event(at, fmt::format("do = {}\nscene = 'cue-{}'", job, is_new ? ++saved : dice.between(1, saved)));
  }
  return text;
}

std::string more_from_a_file(const std::filesystem::path& folder, Dice dice) {
  const int channels = dice.between(1, 3);
  const int sample_bytes = dice.between(2, 3);
  const int frame_bytes = channels * sample_bytes;
  std::string sound(frame_bytes * 2 * static_cast<std::size_t>(dice.scale(50, 50'000)), 0);
  for (char& byte : sound) byte = static_cast<char>(dice.next());
  std::ofstream(folder / "loop.wav", std::ios::binary)
      << "RIFF" << little_endian<4>(36 + sound.size()) << "WAVEfmt " << little_endian<4>(16) << little_endian<2>(1)
      << little_endian<2>(channels) << little_endian<4>(48'000) << little_endian<4>(48'000UL * frame_bytes)
      << little_endian<2>(frame_bytes) << little_endian<2>(8UL * sample_bytes) << "data"
      << little_endian<4>(sound.size()) << sound;
  return desk("player", 4) + desk("foyer-{1..2}", 4) +
         "\n[[stream]]\nname = 'loop'\nfrom = 'player'\nwav = 'loop.wav'\n" +
         "\n[[route]]\nstream = 'loop'\nto = 'foyer-{1..2}'\nchannels = 1\n";
}

std::string more_from_a_card(Dice dice) {
  const int first = dice.between(41, 50);  // above those that other streams take, wherever an edit moves these
  std::string text = desk("stagebox", 4);
  text += fmt::format("\n[[stream]]\nname = 'mics'\nfrom = 'stagebox'\nchannels = 2\ncard_inputs = '{}, {}'\n",
                      first + 2, first);
  text += fmt::format("\n[[stream]]\nname = 'line'\nfrom = 'stagebox'\nchannels = 1\ncard_inputs = '{}'\n", first + 1);
  return text + desk("monitor", 4) + "\n[[route]]\nstream = 'mics'\nto = 'monitor'\nchannels = 1\n";
}

}  // namespace corvane::swarm
