// Numbering, timing and framing of every kind of stream.
#include "media/packetiser.hpp"

#include "media/receiver_bench.hpp"
#include "media/sender.hpp"
#include "wire/rtp.hpp"

namespace corvane::media {
namespace {

class EveryFormat : public testing::TestWithParam<Format> {};

INSTANTIATE_TEST_SUITE_P(, EveryFormat,
                         testing::Values(audio_format(1), audio_format(8), audio_format(9), audio_format(64),
                                         VideoFormat{}, VideoFormat{2, 1, 1, 1}, VideoFormat{226, 127, 24'000, 1001},
                                         VideoFormat{562, 5, 1000, 1}, VideoFormat{1280, 720, 50, 1, Pacing::burst},
                                         VideoFormat{1920, 1080, 60'000, 1001}, VideoFormat{7680, 4320, 120, 1}),
                         [](const auto& test) { return std::to_string(test.index); });

TEST_P(EveryFormat, APacketFitsTheStandardSizeAndSaysItsOwnNumberWithinHoursOfItsTime) {
  const Stream stream = stream_of(7, GetParam());
  const Packetiser packetiser(stream);
  const Cadence& cadence = packetiser.cadence();
  EXPECT_LE(packetiser.largest_packet(), 1452);

  const PacketNumber first = cadence.first_from(sample_at(kNoon));
  for (PacketNumber packet = first; packet < first + 5 * cadence.packets_per_frame(); ++packet) {
    const auto bytes = ReceiverBench::bytes_of(stream, packet);
    ASSERT_LE(bytes.size(), packetiser.largest_packet());
    const auto opened = packetiser.open(bytes);
    ASSERT_TRUE(opened);
    for (const Duration away : {-6h, 0h, 6h}) ASSERT_EQ(cadence.packet_at(opened->place, kNoon + away), packet);
  }
}

TEST_P(EveryFormat, EveryPacketLeavesInOrderWithTimeForTheSkewWindow) {
  const Cadence cadence(GetParam());
  const PacketNumber first = cadence.first_from(sample_at(kNoon));
  for (PacketNumber packet = first; packet < first + 5 * cadence.packets_per_frame(); ++packet) {
    ASSERT_LE(cadence.send_time(packet), cadence.send_time(packet + 1));
    ASSERT_GE(cadence.deadline(packet, kLatency) - cadence.send_time(packet), 2500us);
  }
}

TEST(Cadence, VideoTimestampsAreThoseOfSt2110) {
  const Cadence whole(VideoFormat{});
  EXPECT_EQ(whole.place_of(whole.first_from({1'356'998'400 * kSampleRate})).timestamp, 2'460'938'240);

  const Cadence fractional(VideoFormat{128, 72, 60'000, 1001});
  const auto timestamp = [&](std::int64_t frame) { return fractional.place_of(frame * 24).timestamp; };
  EXPECT_EQ(timestamp(100'000'000'001) - timestamp(100'000'000'000), 1501);
  EXPECT_EQ(timestamp(100'000'000'002) - timestamp(100'000'000'001), 1502);
}

TEST(Cadence, EvenPacingSpreadsAPictureOverItsFrameAndABurstDoesNot) {
  const auto spread = [](Pacing pacing) {
    const Cadence cadence(VideoFormat{.pacing = pacing});
    return cadence.send_time(12) - cadence.send_time(0);
  };
  EXPECT_EQ(spread(Pacing::even), 10ms);
  EXPECT_EQ(spread(Pacing::burst), 0ms);
}

TEST(Raster, CarriesEveryPixelOnceInOrder) {
  for (std::uint16_t width = 2; width <= 7680; width += 2) {
    const Raster raster(VideoFormat{width, 4});
    int pixels = 0;
    for (int position = 0; position < raster.packets(); ++position) {
      for (const wire::RowSegment& segment : raster.segments(position)) {
        ASSERT_EQ(segment.row * width + segment.first_pixel, pixels);
        ASSERT_GT(segment.bytes, 0);
        pixels += segment.bytes / kGroupBytes * kGroupPixels;
      }
    }
    ASSERT_EQ(pixels, width * 4);
  }
}

TEST(Packetiser, MarksOnlyTheLastPacketOfAPicture) {
  const Stream stream = stream_of(0, VideoFormat{});
  for (PacketNumber packet = 0; packet < 48; ++packet) {
    EXPECT_EQ(wire::parse_rtp(ReceiverBench::bytes_of(stream, packet))->header.marker, packet % 24 == 23);
  }
}

TEST(Packetiser, RefusesAPictureOfAnotherSize) {
  const auto bytes = ReceiverBench::bytes_of(stream_of(0, VideoFormat{130, 72}), 0);
  EXPECT_FALSE(Packetiser(stream_of(0, VideoFormat{})).open(bytes));
}

TEST(Sender, AfterAPauseSendsOnlyWhatCanStillBePlayed) {
  Sender sender(stream_of(0), kLatency);
  const auto drain = [&](ShowTime now) {
    std::vector<std::int64_t> sent;
    for (; const auto packet = sender.due(now); sender.sent()) sent.push_back(*packet - sample_at(kNoon).n / 48);
    return sent;
  };
  EXPECT_EQ(drain(kNoon), range(0, 0));
  EXPECT_EQ(drain(kNoon + 2ms - 1ns), range(0, 0));
  EXPECT_EQ(drain(kNoon + 2ms), range(1, 2));
  EXPECT_EQ(drain(kNoon + 5ms), range(2, 5));
  EXPECT_EQ(drain(kNoon + 1000ms), range(997, 1000));
}

TEST(Sender, CatchesUpOnALongStallABurstAtATime) {
  Sender sender(stream_of(0), 100ms);
  const auto burst = [&](ShowTime now) {
    int packets = 0;
    for (; sender.due(now); sender.sent()) ++packets;
    return packets;
  };
  burst(kNoon);
  EXPECT_EQ(burst(kNoon + 21ms), 8);
  EXPECT_GT(sender.next_time(), kNoon + 21ms);
  EXPECT_EQ(burst(kNoon + 22ms), 8);
  EXPECT_EQ(burst(kNoon + 23ms), 6);
}

TEST(Sender, KeepsUpOnAHostThatGivesItATurnOnlyEvery20Ms) {
  Sender sender(stream_of(0), 100ms);
  int packets = 0;
  for (ShowTime now = kNoon; now <= kNoon + 1s; now += 20ms) {
    for (; sender.due(now); sender.sent()) ++packets;
  }
  EXPECT_GE(packets, 980);
}

TEST(Sender, ThatIsTooSlowForItsStreamSpendsItsTimeOnPacketsThatCanBePlayed) {
  for (const Duration each : {1500us, 5000us}) {
    Sender sender(stream_of(0), 100ms);
    int sent = 0;
    int in_time = 0;
    for (ShowTime instant = kNoon; instant < kNoon + 10s; instant = std::max(instant, sender.next_time())) {
      const ShowTime turn = instant;
      while (const auto packet = sender.due(turn)) {
        if (sender.is_behind(turn) && !sender.keeps_up(instant, {})) continue;
        instant += each;
        ++sent;
        in_time += instant + 1ms < sender.packetiser().cadence().deadline(*packet, 100ms);
        sender.sent();
      }
    }
    EXPECT_GT(sent, 0.9 * (10s / each));
    EXPECT_GT(in_time, 0.9 * sent);
  }
}

TEST(Sender, ThatStallsOnceForLessThanItsLatencySkipsNothing) {
  for (const Duration stall : {30ms, 60ms, 97ms}) {
    Sender sender(stream_of(0), 100ms);
    std::vector<PacketNumber> sent;
    for (ShowTime turn = kNoon; turn < kNoon + 1s; turn += turn == kNoon + 500ms ? stall : 1ms) {
      ShowTime instant = turn;
      while (const auto packet = sender.due(turn)) {
        if (sender.is_behind(turn) && !sender.keeps_up(instant, {})) continue;
        instant += 50us;
        sent.push_back(*packet);
        sender.sent();
      }
    }
    EXPECT_EQ(sent.back() - sent.front() + 1, std::ssize(sent));
  }
}

TEST(Cadence, AClockFromBefore1970WaitsForTheFirstPicture) { EXPECT_EQ(Cadence(VideoFormat{}).first_from({-5000}), 0); }

TEST_P(EveryFormat, ARenumberedSenderStampsOnTheGridOfShowTimeAndSendsAtThatTime) {
  const Packetiser sender({.format = GetParam()});
  const Cadence& cadence = sender.cadence();
  const PacketNumber packet = cadence.first_from(sample_at(kNoon));
  for (const Duration total : std::initializer_list<Duration>{7ms, -7ms, 1001ms, -1001ms, 1h + 1ms, -24h * 365 - 3ms}) {
    std::array<std::uint8_t, 1500> buffer{};
    const Place place = sender.open(sender.begin(packet, buffer, {.total = total}).packet).value().place;
    const std::optional<PacketNumber> in_show_time = cadence.packet_at(place, kNoon + total);
    ASSERT_TRUE(in_show_time) << "off the grid by " << total.count();
    const ShowTime sent = cadence.send_time(packet) - cadence.head_start(total) + total;
    EXPECT_LE(abs(sent - cadence.send_time(*in_show_time)), 1ns);
    EXPECT_EQ(cadence.packet_at(place, kNoon, total), packet);
    EXPECT_EQ(cadence.packets_in(cadence.in_whole_frames(total)), *in_show_time - packet);
  }
}

}  // namespace
}  // namespace corvane::media
