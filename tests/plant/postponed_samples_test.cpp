// However long a version takes to commit, every box is told its sample in time. A slow store stands for a large plant.
#include "patch_files/running_plant.hpp"

namespace corvane::patch_files::test {
namespace {

using media::SampleTime;
using Mode = media::Playback::Mode;

constexpr NodeId kBoxes = 5;

show::Show file() {
  return parsed(R"(
    name = "Tour"
    latency = "10ms"
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "control", switch = "core" }]
    device = [{ name = ["pa", "pb"], kind = "amplifier", switch = "core", outputs = 2 },
              { name = ["a", "b", "c"], kind = "stage-box", switch = "core", keeper = true, outputs = 2 }])");
}

struct Edit {
  const char* name;
  void (*make)(show::Show& show, SampleTime at);
  SampleTime (*sample_in)(const control::NodeSettings& settings);
};

const Edit kLatency{"latency", [](show::Show& show, SampleTime) { show.latency = 20ms; },
                    [](const control::NodeSettings& it) { return media::sample_at(it.latency_change.from); }};
const Edit kEdits[] = {
    kLatency,
    {"a device's latency",
     [](show::Show& show, SampleTime) {
       for (show::Node& node : show.nodes) {
         if (node.role == show::Role::device) node.own_latency.value = 20ms;
       }
     },
     [](const control::NodeSettings& it) { return media::sample_at(it.own_latency.change.from); }},
    {"playback",
     [](show::Show& show, SampleTime at) {
       show.transport = {1, {{at, Mode::play, 48}}, {}};
     },
     [](const control::NodeSettings& it) { return it.transport.value_or(media::Transport{}).last_command().from; }},
};

/// The store takes `slowness` for each commit until the version runs. Notes every sample that a box is told.
class SlowEdit {
 public:
  SlowEdit(const Edit& edit, Duration slowness) : edit_(edit), first_(plant.desk().show()->version) {
    plant.model.store().slowness = slowness;
    plant.model.on_tick = [this] { note(); };
  }

  control::Reply run(const std::vector<std::string>& switched_off = {}) {
    show::Show next = file();
    edit_.make(next, plant.model.stamp() + media::samples_in(700ms));
    const control::Request request =
        plant.request_for(control::ApplyShow{.file = to_document(next), .switched_off = switched_off});
    return plant.until_final([&] {
      control::Reply reply = plant.desk().submit(request);
      if (reply.at) named = {*reply.at};
      return reply;
    });
  }

  control::ShowVersion versions() { return plant.desk().show()->version - first_; }

  RunningPlant plant{file()};
  std::set<SampleTime> told;
  std::set<SampleTime> named;  ///< by the last reply
  std::map<NodeId, Duration> notice;

 private:
  void note() {
    if (versions() > 0) plant.model.store().slowness = {};
    for (NodeId id = 0; id < kBoxes; ++id) {
      const std::optional<control::ShowClient>& box = plant.model.node(id).box;
      const SampleTime sample = box && box->settings() ? edit_.sample_in(box->settings().value()) : SampleTime{};
      if (sample == SampleTime{}) continue;
      told.insert(sample);
      notice.try_emplace(id, media::time_of(sample) - plant.model.show_time());
    }
  }

  const Edit& edit_;
  control::ShowVersion first_;
};

TEST(AVersionsSample, IsAheadWhenEachBoxIsToldItHoweverLongTheVersionTook) {
  for (const Edit& edit : kEdits) {
    for (const Duration slowness : {0ms, 150ms, 250ms, 400ms, 1500ms}) {
      SCOPED_TRACE(fmt::format("{}, {} ms", edit.name, slowness / 1ms));
      SlowEdit slow(edit, slowness);
      EXPECT_THAT(slow.run(), IsAcknowledged());
      EXPECT_EQ(slow.told.size(), 1);
      EXPECT_TRUE(slow.named.empty() || slow.named == slow.told);
      EXPECT_EQ(slow.notice.size(), kBoxes);
      for (const auto& [box, notice] : slow.notice) EXPECT_GE(notice, 150ms) << box;
      EXPECT_LE(slow.versions(), slowness == 0ms ? 1 : 2);
    }
  }
}

TEST(AVersionsSample, IsPostponedWithoutKeepersThatTheCrewSaysAreOff) {
  SlowEdit slow(kLatency, 1s);
  for (NodeId keeper = 2; keeper < kBoxes; ++keeper) slow.plant.model.node(keeper).power_off();
  slow.plant.model.run_for(5s);
  slow.run({"*"});
  EXPECT_EQ(slow.told.size(), 1);
  EXPECT_EQ(slow.named, slow.told);
  EXPECT_GE(slow.notice.at(0), 150ms);
}

TEST(AVersionsSample, IsTheSameAtEveryBoxAndInTheReplyWheneverTheControllerRestarts) {
  for (Duration after = 0ms; after < 30ms; after += 2ms) {
    SlowEdit slow(kLatency, 500ms);
    control::test::Model& model = slow.plant.model;
    std::optional<ShowTime> committed;
    bool has_restarted = false;
    model.on_tick = [&, note = model.on_tick] {
      if (!has_restarted) note();
      if (!committed && slow.versions() > 0) committed = model.show_time();
      if (committed && model.show_time() >= *committed + after && !std::exchange(has_restarted, true))
        model.controller().reboot();
    };
    const control::Reply reply = slow.run();
    ASSERT_THAT(reply, IsAcknowledged());
    for (NodeId id = 0; id < kBoxes; ++id)
      EXPECT_EQ(kLatency.sample_in(model.node(id).box.value().settings().value()), reply.at) << after / 1ms;
  }
}

TEST(AVersionsSample, ComesLateRatherThanNeverFromAStoreThatStaysSlow) {
  RunningPlant plant(file());
  plant.model.store().slowness = 400ms;
  show::Show next = file();
  next.latency = 20ms;
  EXPECT_THAT(plant.apply(next), IsAcknowledged());
}

TEST(APostponedCommand, IsWhatItWouldHaveBeenOnTheLaterSample) {
  using Command = void (*)(media::Transport&, SampleTime);
  const Command commands[] = {
      [](media::Transport& it, SampleTime at) { it.playback.push_back(it.last_command().stopped_at(at)); },
      [](media::Transport& it, SampleTime at) { it.playback.push_back(it.last_command().resumed_at(at)); },
      [](media::Transport& it, SampleTime at) {
        it.playback.push_back({at, Mode::play, 480});
      },
      [](media::Transport& it, SampleTime at) {
        it.playback.push_back({at, Mode::stop, 960});
      },
      [](media::Transport& it, SampleTime at) {
        if (!it.takes.empty() && it.takes.back().until == SampleTime{}) it.takes.back().until = at;
        it.takes.push_back({static_cast<std::uint32_t>(it.takes.size() + 1), "", at, {}});
      },
      [](media::Transport& it, SampleTime at) {
        if (it.takes.empty() || it.takes.back().until != SampleTime{}) return it.takes.push_back({99, "", at, {}});
        it.takes.back().until = at;
      }};
  for (const Command first : commands) {
    for (const Command second : commands) {
      media::Transport before;
      first(before, {100'000});
      media::Transport postponed = before;
      media::Transport later = before;
      second(postponed, {200'000});
      EXPECT_EQ(postponed.sample_since(before), SampleTime{200'000});
      postponed.postpone(before, {200'000}, {300'000});
      second(later, {300'000});
      EXPECT_EQ(postponed, later);
    }
  }
}

}  // namespace
}  // namespace corvane::patch_files::test
