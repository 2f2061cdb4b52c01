// A controller opens no file for a client, and must still tell one WAV file from another.
#include <gtest/gtest.h>

#include "show/load.hpp"
#include "show/wav_place.hpp"

namespace corvane::show {
namespace {

std::string with_files(std::string_view click, std::string_view band) {
  return fmt::format(R"(
    switch = [{{ name = "core" }}]
    grandmaster = [{{ name = "gm", switch = "core" }}]
    device = [{{ name = "desk", kind = "console", switch = "core" }}]
    stream = [{{ name = "click", from = "desk", channels = 1, wav = "{}" }},
              {{ name = "band", from = "desk", channels = 1, wav = "{}" }}])",
                     click, band);
}

Show sent_to(const Show& running, const std::string& text) {
  return parse_show(text, "show.toml", {.sent_to = &running}).value();
}

TEST(ASentShow, KeepsTwoFilesOfOneNameApart) {
  const std::string text = with_files("click/song.wav", "band/song.wav");
  Show running = sent_to({}, text);
  for (Stream& stream : running.streams) stream.wav = "/shows" / stream.wav;
  const Show again = sent_to(running, text);
  EXPECT_EQ(again.streams[0].wav, "/shows/click/song.wav");
  EXPECT_EQ(again.streams[1].wav, "/shows/band/song.wav");
}

TEST(ASentShow, TakesAFileOfTheSameNameFromAnotherFolderForAChange) {
  const Show running = sent_to({}, with_files("click.wav", "friday/song.wav"));
  EXPECT_EQ(sent_to(running, with_files("click.wav", "saturday/song.wav")).streams[1].wav, "saturday/song.wav");
}

TEST(DeployedWav, HasANameFromWhichTheShowsOwnFollows) {
  for (const char* name : {"mix.wav", "audio/mix.wav", "../../audio/mix.wav", "/media/mix.wav"})
    EXPECT_EQ(undeployed_name(deployed_name(name)), name);
}

}  // namespace
}  // namespace corvane::show
