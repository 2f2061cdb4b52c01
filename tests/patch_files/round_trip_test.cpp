// Back up, change the show and the tables at random, and restore: the state is the same, on a blank plant too.
#include <fmt/ranges.h>

#include "control/codec.hpp"
#include "patch_files/random_crew.hpp"
#include "show/backups.hpp"
#include "show/card_inputs.hpp"
#include "show/revise.hpp"

namespace corvane::patch_files::test {
namespace {

using control::Edit;

template <class Values>
std::string bytes_of(const Values& show) {
  return testing::PrintToString(control::encode(show));
}

/// Every stored field of the show, but for positions, ids, histories of names, votes and keepers, which are the
/// plant's.
void add_show(show::Show show, std::map<std::string, std::string>& state) {
  const auto settle = [](show::Labels& labels) { labels.in_file = labels.in_file.value_or(labels.texts); };
  for (show::Node node : show.nodes) {
    const show::Node blank;
    const auto plants_own = [](auto& it) {
      return std::tie(it.ports, it.uid, it.birth, it.was, it.earlier_names, it.box_names, it.has_written_id, it.voter,
                      it.voter_in_file, it.is_added_voter, it.seat, it.replacement, it.keeper, it.restored,
                      it.own_latency.change);
    };
    plants_own(node) = plants_own(blank);
    settle(node.labels);
    state["node " + node.name] = bytes_of(show::Show{.nodes = {node}});
  }
  for (show::Link link : show.links) {
    const std::string above = show.nodes[link.upper.node].name;
    link.upper = link.lower = {};
    state["link " + link.name] = above + bytes_of(show::Show{.links = {link}});
  }
  const std::vector<show::CardInputs> inputs = card_inputs_of(show);
  for (show::Stream stream : show.streams) {
    const std::string sender = show.nodes[std::exchange(stream.sender, 0)].name;
    if (stream.name == "feed") state["chosen group"] = std::to_string(stream.media.flows.red.group.address.bits);
    stream.card_inputs = inputs[stream.media.id];
    stream.media = {.format = stream.media.format};
    stream.has_written_id = false;
    settle(stream.labels);
    state["stream " + stream.name] = sender + bytes_of(show::Show{.streams = {stream}});
  }
  for (const show::Route& route : show.all_routes()) {
    const media::Route& it = route.media;
    state[fmt::format("file's route {}:{}", show.nodes[route.receiver].name, it.output)] =
        fmt::format("{} {} {} {} {}", show.name_of(it.stream.id), it.first_channel, it.channels, it.delay_samples,
                    backup_name(show, route));
  }
  show.nodes = {}, show.links = {}, show.streams = {}, show.routes = {}, show.foreign_routes = {};
  show.latency_change = {};
  state["show"] = bytes_of(show);
}

/// From the stored show and the ordinary lists, so without the code that writes backups.
std::map<std::string, std::string> state_of(RunningPlant& plant) {
  std::map<std::string, std::string> state;
  add_show(without_removed(plant.show()), state);
  // The id of a foreign stream is a digest of all that is known of it.
  const auto foreign_id = [](const media::Stream& it) { return it.dialect ? it.id : 0; };
  for (const control::ListedDevice& device : plant.desk().devices()) {
    for (const control::ListedOutput& output : device.outputs)
      state["outputs " + device.name] +=
          fmt::format("{} {}; ", output.delay_samples, fmt::join(output.settings.values, " "));
    for (const control::ListedRoute& listed : device.routes) {
      const media::Route& it = listed.route;
      const media::Backup backup = it.backup.value_or(media::Backup{});
      state["routes " + device.name] +=
          fmt::format("{}+{} {} {} {} or {} {} {}; ", it.output, it.channels, listed.stream, foreign_id(it.stream),
                      it.first_channel, listed.backup, foreign_id(backup.stream), backup.first_channel);
    }
  }
  for (const control::ListedScene& scene : plant.desk().scenes()) {
    for (const std::string& receiver : scene.receivers) state["scene " + scene.name + " " + receiver];
    for (std::size_t each = 0; const Edit& it : scene.routes) {
      state["scene " + scene.name + " " + it.receiver] += fmt::format(
          "{}+{} {} {} {} {} {}; ", it.output, it.channels.value(), it.stream, it.foreign ? it.foreign->id : 0,
          it.first_channel, it.delay_samples.value_or(-1), std::ranges::count(scene.without_delay, each++));
    }
  }
  return state;
}

void expect_state(RunningPlant& plant, std::map<std::string, std::string> wanted) {
  for (const auto& [part, value] : state_of(plant)) {
    const auto same = wanted.extract(part);
    EXPECT_EQ(value, same ? same.mapped() : "nothing") << part;
  }
  EXPECT_THAT(wanted, testing::IsEmpty());
}

class RoundTrip : public testing::TestWithParam<int> {};

TEST_P(RoundTrip, BringsBackTheSavedStateHereAndOnABlankPlant) {
  Crew crew(GetParam());
  const std::string first_file = crew.file(true);
  std::string crews_file = first_file;
  RunningPlant plant(parsed(first_file));
  crew.work(plant, crews_file);
  const auto wanted = state_of(plant);
  const Backup backup = plant.back_up();
  const auto expect_restored = [&](RunningPlant& where) {
    ASSERT_THAT(where.restore(backup), IsAcknowledged());
    expect_state(where, wanted);
    EXPECT_FALSE(where.steps_to_restore(backup).edit);
    if (crews_file.empty()) return;
    SCOPED_TRACE("after an apply of the crew's own file");
    ASSERT_THAT(where.apply(parsed(crews_file)), IsAcknowledged());
    expect_state(where, wanted);
  };
  for (const char* round : {"first", "second"}) {
    SCOPED_TRACE(round);
    std::string later_file;
    crew.work(plant, later_file);
    EXPECT_NE(state_of(plant), wanted);
    expect_restored(plant);
  }
  SCOPED_TRACE("blank");
  const std::array files{first_file, crews_file.empty() ? first_file : crews_file,
                         sound(extract_show(backup, "/anna")).text};
  RunningPlant blank(parsed(files[GetParam() % files.size()]), parsed(first_file));
  expect_restored(blank);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RoundTrip, testing::Range(0, 30));

}  // namespace
}  // namespace corvane::patch_files::test
