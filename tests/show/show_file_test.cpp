// What a sound show file means. tests/blackbox/test_bad_input.py has the unsound ones.
#include <gmock/gmock.h>

#include <set>

#include "base/random.hpp"
#include "base/text.hpp"
#include "show/example.hpp"
#include "show/export.hpp"
#include "show/names.hpp"
#include "show/traffic.hpp"
#include "show/units.hpp"

namespace corvane::show {
namespace {

using testing::ElementsAre;

std::string above(const Show& show, std::string_view name) { return show.nodes[link(show, name).upper.node].name; }

TEST(Names, BracesExpandAsInTheShell) {
  EXPECT_THAT(*expand_braces("{l,r}-{09..10}", 9), ElementsAre("l-09", "l-10", "r-09", "r-10"));
  for (const char* bad : {"a{", "a{}", "{3..1}", "{1..x}", "{1..10}", "{1..3}{1..4}"})
    EXPECT_FALSE(expand_braces(bad, 9)) << bad;
}

TEST(Units, TimesAreReadAndWrittenExactly) {
  EXPECT_EQ(parse_duration("1h30m"), 90min);
  EXPECT_EQ(parse_duration("-2.5 ms"), -2500us);
  EXPECT_EQ(parse_duration("8000h0.000000001s"), 8000h + 1ns);
  for (const char* bad : {"", "5", "ms", "5 days", "1e9h", "infs", "--1s", "9999999999h"})
    EXPECT_FALSE(parse_duration(bad)) << bad;
  for (const Duration span : std::initializer_list<Duration>{0s, 1ns, -3500us, 90s, 72h + 1ns, 1001ms}) {
    EXPECT_EQ(parse_duration(format_duration(span)), span);
  }
}

TEST(ShowFile, ABlockIsDealtEvenlyOverItsSwitchesAndTakesTheirZones) {
  const Show show = example();
  EXPECT_EQ(above(show, "amp-2.red"), "stage-red");
  EXPECT_EQ(above(show, "amp-3.blue"), "field-blue");
  EXPECT_EQ(node(show, "amp-4").zone, "field");
}

TEST(ShowFile, AHostsPortsAreRedThenBlueAndASwitchsUplinkComesFirst) {
  const Show show = example("[[switch]]\nname = 'early'\nuplink = 'late'\n[[switch]]\nname = 'late'\nuplink = 'core'");
  EXPECT_EQ(link(show, "desk.red").lower.port, port_of(Leg::red));
  EXPECT_EQ(link(show, "desk.blue").lower.port, port_of(Leg::blue));
  EXPECT_EQ(link(show, "late-red.up").lower.port, 0);
  for (LinkId id = 0; id < show.links.size(); ++id) {
    for (const LinkEnd end : {show.links[id].upper, show.links[id].lower})
      EXPECT_EQ(show.nodes[end.node].ports[end.port], id);
  }
}

const std::string kUnevenTrees = R"(
[[switch]]
name = "spur"
network = "blue"
uplink = "field"
[[device]]
name = "far"
kind = "amplifier"
red = "core"
blue = "spur"
)";

TEST(ShowFile, APtpProfileGivesDefaultsThatOtherKeysOverruleAndAllAreListed) {
  const auto loaded = [](const std::string& keys) {
    const Show show = parse_show(keys + "\ngrandmaster = [{ name = 'gm' }]", "show.toml", {}).value();
    for (const std::string& listed : {to_toml(show), to_toml_for_crew(show)})
      EXPECT_EQ(to_toml(parse_show(listed, "listed.toml", {}).value()), to_toml(show));
    const timing::Profile& it = show.timing;
    return std::tuple(int{it.domain}, it.announce_interval(), it.election, int{show.marks().audio});
  };
  using enum timing::ElectionKind;
  EXPECT_EQ(loaded("dscp.audio = 46"), std::tuple(0, 125ms, show, 46));
  EXPECT_EQ(loaded("ptp_profile = 'aes67'"), std::tuple(0, 2s, stock, 34));
  EXPECT_EQ(loaded("ptp_profile = 'st2059-2'"), std::tuple(127, 250ms, stock, 34));
  EXPECT_EQ(loaded("ptp_profile = 'st2059-2'\nptp_domain = 0\nlog_announce_interval = 0\nelection = 'show'"),
            std::tuple(0, 1s, show, 34));
  EXPECT_FALSE(
      parse_show("ptp_profile = 'aes67'\nlog_announce_interval = -3\ngrandmaster = [{ name = 'gm' }]", "", {}));
}

TEST(ShowFile, TheTwoTreesMayDiffer) {
  const Show show = example(kUnevenTrees);
  const auto path = [&](Leg leg) {
    std::vector<std::string> hops;
    for (const Hop hop : path_between(show, *find_node(show, "desk"), *find_node(show, "far"), leg)) {
      hops.push_back((hop.direction == Direction::up ? "^" : "v") + show.links[hop.link].name);
    }
    return hops;
  };
  EXPECT_THAT(path(Leg::red), ElementsAre("^desk.red", "^stage-red.up", "vfar.red"));
  EXPECT_THAT(path(Leg::blue), ElementsAre("^desk.blue", "^stage-blue.up", "vfield-blue.up", "vspur.up", "vfar.blue"));
}

TEST(ShowFile, NarrowerSettingsOverruleWiderOnes) {
  const Show show = example(R"(
[defaults]
all = { wander_ppb = 2, link = { length_m = 5 } }
device = { wander_ppb = 3 }
amplifier = { wander_ppb = 4 }
[[device]]
name = "odd-{1..3}"
kind = "amplifier"
switch = "core"
wander_ppb = [5, 6]
[[link]]
name = "odd-*.blue"
length_m = 7
)");
  std::vector<double> wanders;
  for (const char* name : {"gm-1", "desk", "amp-1", "odd-1", "odd-2", "odd-3"})
    wanders.push_back(node(show, name).oscillator.wander_ppb);
  EXPECT_THAT(wanders, ElementsAre(2, 3, 4, 5, 6, 5));
  EXPECT_EQ(link(show, "odd-2.red").length_m, 5);
  EXPECT_EQ(link(show, "odd-2.blue").length_m, 7);
}

TEST(ShowFile, RoutesTakeTheNextFreeOutputsAndTheirReceiversDelay) {
  const Show show = example(R"(
[[device]]
name = "tower"
kind = "amplifier"
switch = "field"
delay = "10ms"
[[route]]
stream = "mix"
to = "tower"
[[route]]
stream = "mix"
to = "tower"
first_channel = 2
delay_samples = 7
)");
  const media::Stream& mix = show.streams[0].media;
  EXPECT_EQ(show.routes[0].media, (media::Route{mix, 0, 2, 0, 480}));
  EXPECT_EQ(show.routes[1].media, (media::Route{mix, 1, 1, 2, 7}));
  EXPECT_EQ(node(show, "tower").outputs, 3);
}

TEST(Traffic, AStreamCrossesALinkOnceHoweverManyWantIt) {
  const Show show = example("[[route]]\nstream = 'mix'\nto = 'amp-*'");
  const auto loads = link_loads(show, show.routes);
  const LinkLoad& uplink = loads[*find_link(show, "field-blue.up")];
  // 288 bytes of samples, 40 of RTP, UDP and IP, and 38 of Ethernet with its preamble and gap.
  EXPECT_EQ(uplink.down.bits_per_second, 366 * 8 * 1000);
  EXPECT_EQ(uplink.up.streams, 0);
}

const std::string kEverySetting = R"(
name = 'A "quoted" naïve\name'
start = 2031-02-03T04:05:06.000000007+01:00
latency = "7.25ms"
skew_window = "150us"
stamp_noise = "3ns"
)" + kExample + kUnevenTrees + R"(
error_ppm = -19.123456789
wander_ppb = 0
outputs = 70
first_display = 65
displays = 1
delay_samples = 9
mute_when_unlocked = true
link = { length_m = 0.1, rate = "2.5G", buffer = 70001, asymmetry = "-40ns", calibration = "-30ns" }
[[grandmaster]]
name = "atomic"
switch = "field"
priority1 = 1
priority2 = 2
[[stream]]
name = "wide"
from = "desk"
channels = 64
[[stream]]
name = "view"
from = "desk"
picture = "130x71"
rate = "60000/1001"
pacing = "burst"
[[route]]
stream = ["wide", "view"]
to = "far"
)";

TEST(Export, ForTheCrewHasEverySettingThatIsNoDefault) {
  const Show show = sound(parse_show(kEverySetting));
  Show exported = sound(parse_show(to_toml_for_crew(show)));
  for (std::size_t each = 0; each < show.routes.size(); ++each)
    exported.routes[each].pins_delay = show.routes[each].pins_delay;
  for (ForeignRoute& each : exported.foreign_routes) each.route.pins_delay = false;
  EXPECT_EQ(to_toml(exported), to_toml(show));
}

TEST(Export, ForTheCrewHasOnlyTheDefaultsThatAnApplyWouldNotSet) {
  const std::string text = to_toml_for_crew(sound(parse_show(R"(
device = [{ name = "desk", kind = "console", grandmaster = true }, { name = "amp", kind = "amplifier" }]
stream = [{ name = "main", from = "desk", channels = 2 }]
route = [{ stream = "main", to = "amp" }])")));
  std::set<std::string> keys;
  for (const std::string_view line : split(text, '\n')) keys.emplace(line.substr(0, line.find(" = ")));
  keys.erase("");
  EXPECT_THAT(keys, testing::UnorderedElementsAre("name", "latency", "[[device]]", "id", "kind", "grandmaster",
                                                  "outputs", "[[stream]]", "from", "channels", "[[route]]", "stream",
                                                  "to", "output", "card_inputs", "delay_samples"));
}

TEST(Export, EverySettingSurvivesARoundTrip) {
  const Show show = sound(parse_show(to_toml(sound(parse_show(kEverySetting)))));
  EXPECT_EQ(show.name, R"(A "quoted" naïve\name)");
  EXPECT_EQ(show.start.ns, 1'927'854'306'000'000'007);
  EXPECT_EQ(std::tuple(show.latency, show.skew_window, show.stamp_noise), std::tuple(7250us, 150us, 3ns));
  const Node& far = node(show, "far");
  EXPECT_EQ(std::tie(far.oscillator.error_ppm, far.oscillator.wander_ppb, far.outputs, far.delay_samples,
                     far.mute_when_unlocked),
            std::tuple(-19.123456789, 0, 70, 9, true));
  EXPECT_EQ(std::tie(node(show, "atomic").priority1, node(show, "atomic").priority2), std::tuple(1, 2));
  const Link& cable = link(show, "far.blue");
  EXPECT_EQ(std::tie(cable.length_m, cable.bits_per_second, cable.buffer_bytes, cable.asymmetry, cable.calibration),
            std::tuple(0.1, 2'500'000'000U, 70'001U, -40ns, -30ns));
  EXPECT_EQ(show.routes[0].media.stream.format, media::Format(media::AudioFormat{64, 6}));
  EXPECT_EQ(show.routes[1].media.stream.format,
            media::Format(media::VideoFormat{130, 71, 60000, 1001, media::Pacing::burst}));
  EXPECT_EQ(show.routes[1].media.output, 64);
}

TEST(ShowFile, ASwitchWhoseNameCouldNotBeListedWithItsColourIsRefused) {
  const auto show = parse_show(fmt::format("switch = [{{ name = '{}' }}]", std::string(58, 'x')));
  EXPECT_THAT(show.error().message, testing::HasSubstr("x-red\" is too long"));
}

TEST(ShowFile, AMangledFileLoadsOrNamesItsLine) {
  const std::string alphabet = "0123456789-.,{}[]*'\"= \nxms";
  Random random(1);
  for (int round = 0; round < 3000; ++round) {
    std::string text = kEverySetting;
    text.replace(random.below(text.size()), random.below(4), random.below(3), alphabet[random.below(alphabet.size())]);
    const auto show = parse_show(text);
    ASSERT_TRUE(show || testing::Value(show.error().message, testing::ContainsRegex("^show.toml:[0-9]+: "))) << text;
  }
}

std::string complaint_about(const std::string& text) {
  const Result<Show> show = parse_show(text);
  return show ? "" : show.error().message;
}

TEST(ShowFile, AKeyOfManyPartsIsRefusedBeforeItIsParsed) {
  for (const char* part : {"a.", "\"=\".", "',#'.", "\"\\\"\"."}) {
    std::string key;
    for (int n = 0; n < 1000; ++n) key += part;
    for (const char* before : {"", "[", "x = { y = \"\"\"\"z\"\"\"\", ", "# it's\n"})
      EXPECT_THAT(complaint_about(before + key + "a = 1"), testing::HasSubstr("dots outside quotes")) << before << part;
  }
  EXPECT_EQ(complaint_about(kExample + ("# " + std::string(100, '.'))), "");
}

TEST(ShowFile, TablesThatWouldTakeLongToParseAreRefusedFirst) {
  for (const char* pattern :
       {"[[t{}]]\n", " [t{}.a]\n", "t{}.a = 1\n", "[[a]]\n[[a.b]] # {}\n", "x{} = {{ a.b = 1 }}\n"}) {
    std::string text;
    for (int n = 0; n < 40'000; ++n) text += fmt::format(fmt::runtime(pattern), n);
    EXPECT_THAT(complaint_about(text), testing::HasSubstr("too many")) << pattern;
  }
  std::string routes;
  for (int n = 0; n < 40'000; ++n) routes += "[[route]]\nshare = 0.5\nto = [\n  [1.5],\n]\n";
  EXPECT_THAT(complaint_about(routes), testing::Not(testing::HasSubstr("too many")));
}

TEST(Names, BracesAreNotExpandedIntoLongTexts) {
  const std::string tail(1000, 'x');
  for (const std::string& bad :
       {"{1..3}" + tail, tail + "{1..3}", "{1..3}{" + tail + "}", "{" + std::string(1000, '0') + "..3}"})
    EXPECT_FALSE(expand_braces(bad, 9));
}

TEST(ShowFile, AChainOfSwitchesThatPtpCannotCrossIsRefused) {
  std::string text = kExample;
  for (int n = 0; n < 300; ++n)
    text += fmt::format("[[switch]]\nname = 's{}'\nuplink = '{}'\n", n, n == 0 ? "core" : fmt::format("s{}", n - 1));
  EXPECT_THAT(complaint_about(text), testing::HasSubstr("a chain of 255 switches"));
}

}  // namespace
}  // namespace corvane::show
