#include <gtest/gtest.h>

#include <fstream>

#include "api/nmos/notes.hpp"

namespace corvane::api::nmos {
namespace {

Notes with_every_field() {
  const media::Stream main{.id = 3, .format = media::AudioFormat{8}, .uid = 77, .sender = 5, .birth = 2};
  const media::Stream spare{.id = 4, .format = media::AudioFormat{4}, .uid = 78, .sender = 6};
  const media::Route route{main, 2, 3, 4, 0, media::Backup{spare, 1}};
  Notes notes{.stream = main, .disabled = route, .has_staged_since = true, .channels = 3};
  notes.staged = {{"master_enable", true}, {"activation", {{"mode", nullptr}}}};
  notes.active = {{"master_enable", false}};
  notes.cut = Cut{control::feed_of(route), 6};
  notes.disabled_parts = {{.route = route, .stream = "main", .backup = "spare"}};
  notes.failure = Failure{ShowTime{1234}, "no room"};
  return notes;
}

TEST(NmosNotes, ThoseThatAStoreHoldsAreReadWhole) {
  std::string recorded;
  std::getline(std::ifstream(CORVANE_SOURCE_DIR "/tests/samples/nmos-notes.json"), recorded);
  const Notes notes = read_notes(recorded);
  EXPECT_EQ(stored_text(notes).value_or(""), stored_text(with_every_field()).value());
  EXPECT_EQ(notes.disabled, with_every_field().disabled);
  EXPECT_EQ(notes.stream, with_every_field().stream);
  EXPECT_FALSE(stored_text(read_notes(recorded.substr(0, recorded.size() / 2))));
}

}  // namespace
}  // namespace corvane::api::nmos
