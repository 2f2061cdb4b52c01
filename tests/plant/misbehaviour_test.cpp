// Plants faults below the evidence: one device misbehaves on the real stand-ins, and the checker must name it.
#include <gmock/gmock.h>

#include "plant/rehearsal.hpp"
#include "show/tree.hpp"
#include "worlds/modelled_node.hpp"

namespace corvane::test {
namespace {

using checker::Promise;
using testing::ContainsRegex;
using testing::HasSubstr;

/// Stands between a device and its converters, and passes on all but one packet.
class Saboteur final : public platform::Converters {
 public:
  struct Deeds {
    std::function<void(platform::Converters&, media::Block)> on_block;
    Duration hold{};  ///< the block waits for about this long first
    bool skip_capture = false;
    std::optional<media::Stream> captures_instead;  ///< from then on
  };

  Saboteur(platform::Converters& real, Deeds deeds, ShowTime strike)
      : real_(real), deeds_(std::move(deeds)), strike_(media::sample_at(strike)) {}

  bool capture(const media::Stream& stream, media::PacketNumber packet, MutableBytes content) override {
    const std::optional<media::Stream>& other = deeds_.captures_instead;
    if (other && other->format == stream.format && packet >= strike_.n / 48)
      return real_.capture(*other, packet, content);
    return !(deeds_.skip_capture && packet == strike_.n / 48) && real_.capture(stream, packet, content);
  }

  bool play(const media::Block& block) override {
    if (!deeds_.on_block || block.stamp < strike_) return real_.play(block);
    const std::int64_t since_victim = struck_++;
    if (since_victim == 0) {
      content_.assign(block.content.begin(), block.content.end());
      held_.emplace(block).content = content_;
    }
    if (since_victim == deeds_.hold / 1ms) deeds_.on_block(real_, *held_);
    return since_victim == 0 || real_.play(block);
  }

 private:
  platform::Converters& real_;
  Deeds deeds_;
  media::SampleTime strike_;
  std::int64_t struck_ = 0;  ///< blocks since then
  std::vector<std::uint8_t> content_;
  std::optional<media::Block> held_;
};

checker::Report rehearse_with(const std::string& device, const Saboteur::Deeds& deeds) {
  std::optional<Saboteur> saboteur;
  std::optional<platform::Platform> tampered;
  worlds::RunOptions options;
  options.assemble = [&](const show::Show& show, NodeId node, const platform::Platform& real, platform::Ports& ports,
                         control::ControllerApi** desk) {
    if (show.nodes[node].name != device) return worlds::assemble_node(show, node, real, ports, desk);
    tampered.emplace(platform::Platform{real.clock, saboteur.emplace(real.converters, deeds, show.start + 6s),
                                        real.reporter, real.disk, real.keys, real.entropy});
    return worlds::assemble_node(show, node, *tampered, ports);
  };
  return Rehearsal(load_show("shows/club.toml"), "duration = '8s'", options).report();
}

std::string first_complaint(const checker::Report& report, Promise promise) {
  const auto& first = report[promise].first;
  return first.empty() ? "none" : first.front().who + ": " + first.front().what;
}

TEST(Misbehaviour, AFaithfulGoBetweenBreaksNothing) {
  EXPECT_FALSE(rehearse_with("bar-amp", {[](auto& converters, auto block) { converters.play(block); }}).any_broken());
}

TEST(Misbehaviour, OneFlippedBitIsWrongContent) {
  const auto report = rehearse_with("bar-amp", {[](platform::Converters& converters, media::Block block) {
                                      std::vector<std::uint8_t> content(block.content.begin(), block.content.end());
                                      content.back() ^= 1;
                                      block.content = content;
                                      converters.play(block);
                                    }});
  EXPECT_EQ(first_complaint(report, Promise::play), "bar-amp output 1 (bar): 1 packet played with the wrong content");
}

media::Stream club_stream(std::string_view name) {
  const show::Show club = load_show("shows/club.toml");
  return club.streams[show::find_stream(club, name).value()].media;
}

TEST(Misbehaviour, ASenderThatSendsOneStreamUnderAnothersNameBreaksPlay) {
  const auto report = rehearse_with("foh-desk", {.captures_instead = club_stream("fills")});
  EXPECT_THAT(first_complaint(report, Promise::play), ContainsRegex(R"(bar-amp output 1 \(bar\): .* wrong content)"));
}

TEST(Misbehaviour, OnePacketOfAnotherStreamBreaksPlayThoughItIsIntactAndSaysWhatItIs) {
  const auto report =
      rehearse_with("bar-amp", {[fills = club_stream("fills")](auto& converters, const media::Block& block) {
                      converters.play(block);
                      media::Route route = block.route;
                      route.stream = fills;
                      std::vector<std::uint8_t> content(block.content.size());
                      converters.capture(fills, block.packet, content);
                      converters.play({route, block.packet, block.stamp, block.fire, content});
                    }});
  EXPECT_EQ(first_complaint(report, Promise::play), "bar-amp output 1 (fills): 1 packet played outside any route");
}

TEST(Misbehaviour, ALateHandOverIsAnAvoidableGapThoughTheDeviceThinksItPlayed) {
  const auto report = rehearse_with("bar-amp", {[](auto& converters, auto block) { converters.play(block); }, 5ms});
  EXPECT_THAT(first_complaint(report, Promise::play), HasSubstr("1 packet owed, but handed to the converter too late"));
  EXPECT_THAT(first_complaint(report, Promise::gaps), HasSubstr("never reported"));
  EXPECT_EQ(report.media.avoidable_gaps, 1);
  EXPECT_GT(report.media.latency_needed->max, 5ms);
}

TEST(Misbehaviour, ABlockHandedOverTwiceIsPlayedTwice) {
  const auto report = rehearse_with("bar-amp", {[](auto& converters, auto block) {
                                      converters.play(block);
                                      converters.play(block);
                                    }});
  EXPECT_THAT(first_complaint(report, Promise::play), HasSubstr("1 packet played twice"));
}

TEST(Misbehaviour, ABlockThreeSamplesOutBreaksAlignment) {
  const auto report = rehearse_with("bar-amp", {[](auto& converters, auto block) {
                                      block.fire = block.fire + 3;
                                      converters.play(block);
                                    }});
  EXPECT_THAT(first_complaint(report, Promise::play), HasSubstr("played 3 samples late"));
  EXPECT_THAT(first_complaint(report, Promise::align), HasSubstr("before bar-amp"));
}

TEST(Misbehaviour, APictureWithAPacketMissingIsNoticed) {
  const auto report = rehearse_with("field-screen", {.on_block = [](auto&, auto) {}});
  EXPECT_THAT(first_complaint(report, Promise::play), HasSubstr("(stage-view): 1 packet owed, but not played"));
}

TEST(Misbehaviour, ASenderThatSkipsAPacketIsNoExcuse) {
  const auto report = rehearse_with("system-drive", {.skip_capture = true});
  EXPECT_THAT(first_complaint(report, Promise::play), HasSubstr("owed, but never captured"));
  EXPECT_EQ(report.verdict(Promise::gaps), checker::Verdict::held);
}

}  // namespace
}  // namespace corvane::test
