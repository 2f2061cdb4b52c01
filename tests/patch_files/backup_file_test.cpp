// A backup file gives back what was put in it, or is refused.
#include "patch_files/backup_file.hpp"

#include <gmock/gmock.h>

#include "control/plant.hpp"
#include "media/description.hpp"

namespace corvane::patch_files {
namespace {

using control::Verb;

Backup example() {
  const media::Stream foreign = media::foreign_stream(
      wire::parse_sdp("v=0\no=- 7 1 IN IP4 10.0.0.1\ns=dj\nt=0 0\nm=audio 5004 RTP/AVP 97\nc=IN IP4 239.69.0.1/32\n"
                      "a=rtpmap:97 L16/48000/2\n")
          .value());
  Backup backup{"today", "name = \"声\"\n"};
  backup.tables.outputs["amp"] = {{{{1, -650}}, 7}, {}};
  backup.tables.routes = {{Verb::add, "amp", 0, "main", 1, 2, 7},
                          {Verb::backup, "amp", 0, "dj", 0, 2, {}, control::foreign_source("dj", foreign).stream}};
  backup.tables.scenes = {{"one", {"amp"}, {{{Verb::add, "amp", 1, "main", 0, 1}}}}};
  return backup;
}

TEST(BackupFile, GivesBackWhatItWasGiven) {
  const Backup given = example();
  const Backup read = read_backup(write_backup(given)).value();
  EXPECT_EQ(read.show, given.show);
  EXPECT_EQ(read.tables.scenes.at(0).routes, given.tables.scenes[0].routes);
  EXPECT_TRUE(differences(given.tables, read.tables).empty());
  EXPECT_EQ(control::foreign_source("dj", read.tables.routes.at(1).foreign.value()).stream,
            given.tables.routes[1].foreign)
      << "under another id, a restore would interrupt it";
}

TEST(BackupFile, IsRefusedIfItIsCutOrHasAnyByteChanged) {
  const std::string file = write_backup(example());
  for (std::size_t at = 0; at + 1 < file.size(); ++at) {
    std::string damaged = file;
    damaged[at] ^= 1;
    EXPECT_FALSE(read_backup(damaged)) << at;
    EXPECT_FALSE(read_backup(file.substr(0, at))) << at;
  }
}

TEST(BackupFile, SurvivesWindows) {
  std::string file = "\xef\xbb\xbf";
  for (const char letter : write_backup(example())) file += letter == '\n' ? "\r\n" : std::string(1, letter);
  EXPECT_TRUE(read_backup(file));
}

TEST(BackupFile, OfALaterFormatSaysSo) {
  std::string file = write_backup(example());
  file[file.find('1')] = '2';
  EXPECT_THAT(read_backup(file).error().message, testing::HasSubstr("format 2"));
}

}  // namespace
}  // namespace corvane::patch_files
