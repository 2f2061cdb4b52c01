// Two plants get the same random work. One goes through a backup, an export or a sheet, and must sound like its twin.
#include "patch_files/live_show.hpp"
#include "patch_files/random_crew.hpp"
#include "show/card_inputs.hpp"
#include "show/export.hpp"
#include "wire/address_text.hpp"

namespace corvane::patch_files::test {
namespace {

/// What each output plays, by its name.
using Sound = std::map<std::string, std::string>;

/// The model has no media, so this adds what a feed's device does: it keeps its sender until the show names another.
class Venue : public RunningPlant {
 public:
  using RunningPlant::RunningPlant;

  /// As the feeds' devices report them.
  FeedSenders senders() {
    const show::Show running = show();
    std::vector<control::Notice> notices;
    for (const show::Stream& stream : running.streams) {
      if (stream.removed || !stream.feed) continue;
      wire::Ipv4& bound = bound_.try_emplace({stream.media.uid, stream.media.birth}, first_heard).first->second;
      if (stream.feed->senders.red != wire::Ipv4{}) bound = stream.feed->senders.red;
      notices.push_back({.node = stream.sender});
      notices.back().report.feeds.push_back({.stream = stream.media.uid, .senders = {bound, {}}});
    }
    return senders_of(running, {notices});
  }

  /// From what the racks' outputs play, and not from the leader's lists.
  Sound sound(bool with_levels) {
    model.run_for(300ms);
    const show::Show running = show();
    const FeedSenders bound = senders();
    const std::vector<show::CardInputs> inputs = card_inputs_of(running);
    const auto content = [&](StreamId id, int channel) {
      if (media::is_foreign(id)) return fmt::format("foreign {} {}", id, channel);
      const show::Stream& it = running.streams[id];
      if (it.feed) return fmt::format("feed from {} {}", dotted(bound.at(it.name).red), channel);
      if (!it.wav.empty()) return fmt::format("{} {}", it.wav.string(), channel);
      return inputs[id].empty() ? it.name
                                : fmt::format("{} input {}", running.nodes[it.sender].name, inputs[id][channel]);
    };
    Sound heard;
    for (NodeId box = 0; box < model.controller().id; ++box) {
      control::test::Model::Node& rack = model.node(box);
      for (const control::Feed& feed : rack.playing()) {
        for (int each = 0; each < feed.outputs.count; ++each) {
          const media::OutputLevel level = rack.settings[feed.outputs.first + each].level();
          std::string& text = heard[fmt::format("box {} output {}", box, feed.outputs.first + each)];
          text = fmt::format("{} after {}", content(feed.stream, feed.first_channel + each), feed.delay_samples);
          if (with_levels) text += fmt::format(" at {} {} {}", level.muted, level.inverted, level.gain);
        }
      }
    }
    return heard;
  }

  /// Returns once it is armed or refused.
  void arm(const control::Action& action, Duration ahead) {
    control::Request request = request_for(action);
    request.at = model.show_time() + ahead;
    desk().submit(request);
    model.run_for(100ms);
  }

  control::Reply apply_text(const std::string& text) {
    const show::Show running = show();
    control::Reply reply = apply(test::sound(show::parse_show(text, "export", {.sent_to = &running})));
    senders();
    return reply;
  }

  std::string exported() { return to_toml_for_crew(live_show(show(), desk().devices(), senders())); }

  control::Reply import(const std::string& sheet) {
    Import made = test::sound(import_of(test::sound(read_sheet(sheet)), show(), tables(), {}, /*replaces=*/true));
    made.patch.purpose = "import";
    FileSteps steps{.request = request_for(std::move(made.patch)),
                    .base = desk().show()->version,
                    .unnamed_delays = std::move(made.unnamed_delays)};
    return run(steps);
  }

  wire::Ipv4 first_heard = wire::Ipv4::of(10, 1, 0, 7);

 private:
  std::map<std::pair<Uid, std::uint32_t>, wire::Ipv4> bound_;
};

class TwinPlants : public testing::TestWithParam<int> {
 protected:
  TwinPlants() {
    for (Venue* each : {&plant, &twin}) each->senders();
    work(25, /*applies=*/true);
  }

  /// Each plant must give the same outcome.
  void work(int requests, bool applies) {
    for (int each = 0; each < requests; ++each) {
      if (applies && each % 8 == 4) {
        const show::Show file = parsed(crew.file());
        EXPECT_EQ(plant.apply(file).outcome, twin.apply(file).outcome);
      } else if (each % 8 == 2) {
        arm_both(150ms);
        for (Venue* it : {&plant, &twin}) it->model.run_for(500ms);
      } else {
        const control::Action action = each % 8 == 7 ? control::RecallScene{"one"} : next_action();
        EXPECT_EQ(plant.ask(action).outcome, twin.ask(action).outcome) << describe(control::Request{.action = action});
      }
      for (Venue* it : {&plant, &twin}) it->senders();
    }
  }

  control::Action next_action() { return crew.action(without_removed(twin.show())); }

  void arm_both(Duration ahead) {
    const control::Action action = next_action();
    for (Venue* each : {&plant, &twin}) each->arm(action, ahead);
  }

  /// A feed that loses its sender meanwhile would take a stranger.
  void apply_other_files(bool keeps_boxes) {
    plant.first_heard = wire::Ipv4::of(10, 1, 0, 66);
    for (int each = 0; each < 2; ++each) {
      plant.apply(parsed(crew.file(keeps_boxes)));
      plant.senders();
    }
  }

  void expect_alike(bool with_levels = true) { EXPECT_EQ(plant.sound(with_levels), twin.sound(with_levels)); }

  /// `round_trip` is to change nothing, not even what an armed change or later work will do.
  void expect_no_trace_of(const std::function<control::Reply()>& round_trip, bool applies) {
    arm_both(4s);
    ASSERT_THAT(round_trip(), IsAcknowledged());
    for (Venue* each : {&plant, &twin}) each->model.run_for(4s);
    expect_alike();
    work(14, applies);
    expect_alike();
  }

  control::Reply restore(const Backup& backup) {
    FileSteps steps = plant.steps_to_restore(backup, plant.senders());
    return plant.run(steps);
  }

  std::string sheet() { return write_sheet(rows_of(plant.show(), plant.tables(), /*every_output=*/true)); }

  Crew crew{static_cast<std::uint64_t>(GetParam()), /*varies_sources=*/true};
  const show::Show first_file = parsed(crew.file(true));
  Venue plant{first_file};
  Venue twin{first_file};
};

TEST_P(TwinPlants, SoundAlikeAfterABackupIsRestoredAndAfterMoreWork) {
  expect_no_trace_of([&] { return restore(plant.back_up(plant.senders())); }, /*applies=*/true);
  const Backup backup = plant.back_up(plant.senders());
  std::string unused;
  crew.work(plant, unused);
  apply_other_files(/*keeps_boxes=*/false);
  ASSERT_THAT(restore(backup), IsAcknowledged());
  expect_alike();
  work(14, /*applies=*/true);
  expect_alike();
}

TEST_P(TwinPlants, SoundAlikeAfterAnExportIsApplied) {
  // The export becomes the last file, so a later apply rightly differs.
  expect_no_trace_of([&] { return plant.apply_text(plant.exported()); }, /*applies=*/false);
  const std::string file = plant.exported();
  // A voter that is removed cannot vote again, and an export that says it does is refused.
  apply_other_files(/*keeps_boxes=*/true);
  ASSERT_THAT(plant.apply_text(file), IsAcknowledged());
  expect_alike(/*with_levels=*/false);
}

TEST_P(TwinPlants, SoundAlikeAfterASheetIsImported) {
  expect_no_trace_of([&] { return plant.import(sheet()); }, /*applies=*/true);
  const std::string file = sheet();
  for (const control::Edit& route : plant.tables().routes) {
    control::Edit edit{route.foreign ? Verb::delay : Verb::add, route.receiver, route.output, "vox", 0, 1, 77};
    plant.ask(control::Patch{{std::move(edit)}});
  }
  const control::Reply reply = plant.import(file);
  ASSERT_THAT(reply, IsAcknowledged());
  expect_alike();
}

INSTANTIATE_TEST_SUITE_P(Seeds, TwinPlants, testing::Range(0, 12));

}  // namespace
}  // namespace corvane::patch_files::test
