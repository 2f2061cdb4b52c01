// Back up, change the show and the tables at random, and restore: the state is the same, on a blank plant too.
#include <fmt/ranges.h>

#include "control/codec.hpp"
#include "media/description.hpp"
#include "patch_files/running_plant.hpp"
#include "show/backups.hpp"
#include "show/card_inputs.hpp"
#include "show/labels.hpp"
#include "show/revise.hpp"
#include "show/stream_edits.hpp"

namespace corvane::patch_files::test {
namespace {

using control::Edit;
using control::Verb;

constexpr std::array kSdps = {
    "v=0\no=- 7 1 IN IP4 10.0.0.1\ns=x\nt=0 0\nm=audio 5004 RTP/AVP 97\nc=IN IP4 239.9.0.1/32\na=rtpmap:97 "
    "L16/48000/2\n",
    "v=0\no=- 8 1 IN IP4 10.0.0.2\ns=x\nt=0 0\nm=audio 5006 RTP/AVP 98\nc=IN IP4 239.9.0.2/32\na=rtpmap:98 "
    "L24/48000/8\n"
    "a=ptime:0.25\na=ts-refclk:ptp=IEEE1588-2008:traceable\na=mediaclk:direct=77\n"};

/// Draws show files and requests.
class Crew {
 public:
  explicit Crew(std::uint64_t seed) : random_(seed) {}

  /// The first file has every box. The keys that restart the clocks stay as they are first drawn.
  std::string file(bool is_first = false) {
    std::string text = "name = 'Gig'\n" + lasting_keys_;
    text += some({"latency = '6ms'", "skew_window = '1ms'", "stamp_noise = '30ns'", "venue = 'Hall'", "surveyed = true",
                  "time_zone_minutes = 60", "rehearsal_latency = '20ms'", "dscp = { audio = 20 }"});
    text += "[[controller]]\nname = 'control'\n" + some({"on = 'desk'", "zone = 'foh'"});
    text += "[[device]]\nname = 'desk'\nkind = 'console'\ngrandmaster = true\n";
    text += some({"priority1 = 7", "priority2 = 9", "keeper = true"});
    text += "[[device]]\nname = 'box'\nkind = 'stage-box'\n";
    text += "[[device]]\nname = 'wall'\nkind = 'led-processor'\noutputs = 4\ndisplays = 2\nfirst_display = 3\n";
    const std::string amp = is_first || random_.chance(0.7) ? "amp" : "array";
    text += receiver(amp, amp == "amp" ? "" : "was = 'amp'\n");
    if (is_first || random_.chance(0.7)) text += receiver("wedge", "");
    text += "[[stream]]\nname = 'vox'\nfrom = 'box'\n" + some({"card_inputs = '12, 11'", "labels = [['Anna', '']]"});
    text +=
        "[[stream]]\nname = 'mix'\nfrom = 'desk'\nchannels = 4\n" + some({"packet_samples = 12", "wav = 'a/mix.wav'"});
    text += "[[route]]\nstream = 'mix'\nchannels = 2\nto = '" + amp + "'\n";
    text += some({"backup = 'vox'\nbackup_first_channel = 1", "first_channel = 2", "delay_samples = 5"});
    text += some({"[[stream]]\nname = 'keys'\nfrom = 'box'\n[[route]]\nstream = 'keys'\nto = 'wall'\noutput = 1",
                  "[[stream]]\nname = 'feed'\nfrom = 'box'\ngroup = '239.1.0.9'",
                  "[[stream]]\nname = 'cam'\nfrom = 'box'\npicture = '64x36'\nrate = '30000/1001'\npacing = 'burst'\n"
                  "[[route]]\nstream = 'cam'\nto = 'wall'\noutput = 3",
                  "[[link]]\nname = 'box.red'\nlength_m = 33.3\nrate = '10G'\nbuffer = '1MiB'\ncalibration = '5ns'"});
    if (random_.chance(0.5))
      text += fmt::format("[[route]]\nstream = 'dj'\nto = '{}'\noutput = 3\nbackup = 'vox'\nsdp = '''{}'''\n", amp,
                          kSdps[0]);
    return text;
  }

  /// Some of these are refused, as any crew's are.
  void work(RunningPlant& plant, std::string& last_file) {
    for (int requests = 0; requests < 30; ++requests) {
      const show::Show show = without_removed(plant.show());
      if (random_.chance(0.08)) {
        const std::string next = file();
        if (plant.apply(parsed(next)).outcome != control::Outcome::refused) last_file = next;
      } else if (random_.chance(0.2)) {
        if (const Result<show::Show> edited = edit_of(show, last_file)) plant.apply(*edited);
      } else {
        plant.ask(action(show));
      }
    }
  }

 private:
  std::string some(std::initializer_list<const char*> lines) {
    std::string text;
    for (const char* line : lines) text += random_.chance(0.5) ? std::string(line) + "\n" : "";
    return text;
  }

  std::string receiver(const std::string& name, const char* more) {
    const int outputs = 4 + below(4);
    return fmt::format("[[device]]\nname = '{}'\nkind = 'amplifier'\noutputs = {}\n{}", name, outputs, more) +
           some({"zone = 'stage'", "latency = '8ms'", "skew_window = '500us'", "delay_samples = 9", "error_ppm = 1.5",
                 "wander_ppb = 2", "mute_when_unlocked = true", "labels = [['L', '', 'Sub']]"});
  }

  std::uint16_t below(std::size_t count) { return static_cast<std::uint16_t>(random_.below(count)); }

  const show::Node& any_receiver(const show::Show& show) {
    while (true) {
      if (const show::Node& node = show.nodes[below(show.nodes.size())]; node.outputs > 0) return node;
    }
  }

  /// Once a stream has been added or removed by hand, the last file is a change again.
  Result<show::Show> edit_of(const show::Show& show, std::string& last_file) {
    const std::string& stream = show.streams[below(show.streams.size())].name;
    if (random_.chance(0.9)) {
      const control::Label label{random_.chance(0.5) ? stream : any_receiver(show).name, below(2),
                                 random_.chance(0.3) ? "" : fmt::format("声 \"{}\"", below(99))};
      return with_labels(show, std::array{label});
    }
    last_file.clear();
    if (random_.chance(0.6) && show.streams.size() > 1) return without_stream(show, stream);
    return with_stream(show, {.name = "guest", .from = "box"});
  }

  Edit edit(const show::Show& show, Verb verb) {
    const show::Node& node = any_receiver(show);
    Edit edit{verb, node.name, below(node.outputs), show.streams[below(show.streams.size())].name, 0, 1 + below(2)};
    if (verb == Verb::delay || random_.chance(0.4)) edit.delay_samples = below(500);
    if (random_.chance(0.75)) return edit;
    edit.stream = random_.chance(0.5) ? "dj" : "g\xe4st";
    edit.foreign = media::foreign_stream(sound(wire::parse_sdp(kSdps[below(kSdps.size())])));
    if (random_.chance(0.3))
      edit.foreign = {{.format = media::AudioFormat{1},
                       .flows = edit.foreign->flows,
                       .dialect = {{media::Dialect::kPresumed, 24}}}};
    return edit;
  }

  control::Action action(const show::Show& show) {
    const std::string scene = std::array{"one", "Sv\xe5r", "Sv\xe4r"}[below(3)];
    const auto setting = static_cast<control::Setting>(below(control::kKeptSettings));
    switch (below(12)) {
      case 0:
        return control::SaveScene{scene};
      case 1:
        return control::SaveScene{scene, {}, {{edit(show, Verb::add)}}};
      case 2:
        return control::DeleteScene{scene};
      case 3:
      case 4:
        return control::Patch{.settings = {{any_receiver(show).name, below(4), 1, setting,
                                            setting == control::Setting::gain ? -below(999) : 1}}};
      default:
        return control::Patch{
            {edit(show, std::array{Verb::add, Verb::add, Verb::remove, Verb::delay, Verb::backup}[below(5)])}};
    }
  }

  Random random_;
  std::string lasting_keys_ = some({"drift_ppb = 400", "delay_filter = 'lucky'", "ptp_domain = 5", "grace = '100ms'",
                                    "servo = 'pi'", "uncalibrated = '20ns'", "voters = 'devices'"});
};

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
