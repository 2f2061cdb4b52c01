// Faults on a frame of which the chassis has only the headers.
#include "physics/one_cable.hpp"

namespace corvane::physics {
namespace {

class SentByRef : public OneCable, fabric::FrameRefResolver {
 protected:
  void SetUp() override {
    power_up();
    chassis_->seat(std::make_unique<Repeater>(chassis_->ports()));
  }

  void pass_on() {
    chassis_->receive(0, pool_.copy_outline(whole_.bytes().first(fabric::kOutlineBytes), {0, 1}, *this), now_);
  }

  fabric::Frame whole_ = frame_of(3, wire::Traffic::audio);
  bool expired_ = false;

 private:
  struct Repeater final : platform::Node {
    explicit Repeater(platform::Ports& all) : ports(all) {}
    void on_frame(PortId port, Bytes frame, LocalTime) override { ports.send(port, frame, platform::kNoStamp); }
    void on_departure(PortId, platform::StampTag, LocalTime) override {}
    void on_carrier(PortId, bool) override {}
    LocalTime run() override { return LocalTime::never(); }

    platform::Ports& ports;
  };

  bool redeem(fabric::FrameRef, MutableBytes frame) const override {
    copy_bytes(whole_.bytes().subspan(fabric::kOutlineBytes), &frame[fabric::kOutlineBytes]);
    return !expired_;
  }
};

TEST_F(SentByRef, ALossIsRecordedFromTheHeadersAlone) {
  expired_ = true;
  inflict(show::Cut{});
  pass_on();
  run_for(1ms);
  EXPECT_EQ(harmed(evidence::Harm::dropped), 1);
}

TEST_F(SentByRef, AReplayOutlastsTheFrameRef) {
  inflict(show::Replay{.after = 2s, .share = 1});
  pass_on();
  run_for(1ms);
  expired_ = true;
  run_for(3s);
  ASSERT_EQ(carried_.size(), 2);
  EXPECT_FALSE(carried_[1].frame.ref());
  EXPECT_TRUE(std::ranges::equal(carried_[1].frame.bytes(), whole_.bytes()));
}

TEST_F(SentByRef, ACorruptedFrameGoesOnWholeWithItsDamage) {
  inflict(show::Corrupt{.share = 1});
  pass_on();
  run_for(1ms);
  EXPECT_FALSE(carried_.at(0).frame.ref());
  EXPECT_FALSE(carried_.at(0).frame.is_plain_udp());
  EXPECT_EQ(carried_.at(0).frame.size(), whole_.size());
}

}  // namespace
}  // namespace corvane::physics
