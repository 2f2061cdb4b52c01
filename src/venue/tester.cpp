#include "venue/tester.hpp"

#include <random>

#include "native/host_clock.hpp"
#include "venue/listener.hpp"
#include "venue/test_sync.hpp"
#include "wire/classify.hpp"

namespace corvane::venue {
namespace {

using enum Message::Kind;

// Every wait is counted in rounds and not by the clock, so that a stall of this machine cannot pass for silence.
constexpr Duration kRound = 100ms;
constexpr Duration kLeastListening = 5s;  ///< over two of AES67's Announce intervals
constexpr Duration kResponderLost = 10s;
constexpr Duration kJoinTakes = 3s;
constexpr Duration kLeaveTakes = 5s;  ///< IGMP's defaults allow 2 s
constexpr Duration kPtpTakes = 2s;
constexpr int kRepeats = 5;

constexpr Duration kLoadWarning = 3s;
constexpr Duration kLoadLasts = 2s;
constexpr Duration kLoadRound = 1ms;
constexpr int kLoadRoundsForEachProbe = 4;
constexpr std::size_t kLoadPayload = 1200;

class Tester {
 public:
  Tester(PerLeg<ProbePort>& ports, const Settings& settings, const std::function<void(const std::string&)>& tell)
      : ports_(ports), settings_(settings), tell_(tell), session_(std::random_device()()) {}

  Result<PerLeg<Observations>> run() {
    listen();
    for (const Leg leg : kLegs) {
      if (!responders_[leg]) continue;
      if (const Result<> tried = try_multicast(leg); !tried) return tl::unexpected(tried.error());
      try_marks(leg);
      try_ptp(leg);
      if (const Result<> tried = try_paths(leg); !tried) return tl::unexpected(tried.error());
    }
    seen_.red.show_runs = seen_.blue.show_runs = seen_.red.show_runs || seen_.blue.show_runs;
    for (const Leg leg : kLegs) {
      if (settings_.load_mbit > 0 && responders_[leg] && !seen_[leg].show_runs) try_load(leg);
    }
    return seen_;
  }

 private:
  /// What has come back under one tag.
  struct Answers {
    int count = 0;
    std::set<std::uint8_t> marks;
  };

  void listen() {
    const Duration longest = std::max(kLeastListening, settings_.query_interval * 21 / 20 + 1s);
    for (const Leg leg : kLegs) {
      const native::Interface& interface = ports_[leg].interface();
      seen_[leg] = {interface.name(), interface.address(), interface.state().carrier};
    }
    const auto awaits_query = [](const Observations& it) { return it.carrier && !it.querier; };
    Duration listened{};
    for (; listened < kLeastListening || (listened < longest && (awaits_query(seen_.red) || awaits_query(seen_.blue)));
         listened += kRound) {
      if (listened == kLeastListening)
        tell_(fmt::format("Waiting for an IGMP query, for up to {} s in all.", longest / 1s));
      for (const Leg leg : kLegs) send(leg, Station::everybody(), {.kind = hello});
      wait(kRound);
    }
    seen_.red.listened = seen_.blue.listened = listened;
  }

  Result<> try_multicast(Leg leg) {
    // A group of its own for each network, in case the two are joined.
    const auto group = static_cast<std::uint16_t>((session_ & 0xfffc) | port_of(leg) << 1);
    const Message request{.kind = send_probe, .to = {test_group(group), kProbePort}};
    Result<Descriptor> membership = ports_[leg].join(test_group(group));
    if (!membership) return tl::unexpected(membership.error());
    Multicast found;
    for (Duration waited{}; waited < kJoinTakes && !found.joined_arrives; waited += kRound)
      found.joined_arrives = is_answered(leg, responders_[leg], request, 1);
    // A switch floods a group for a moment while it learns of the first member.
    wait(kRepeats * kRound);
    found.others_arrives = is_answered(leg, Station::group(test_group(group)), {.kind = probe}, kRepeats);
    found.unregistered_arrives = is_answered(leg, Station::group(test_group(group | 1)), {.kind = probe}, kRepeats);

    *membership = Descriptor();
    found.arrives_after_leave = found.joined_arrives && !found.others_arrives && !found.unregistered_arrives;
    for (Duration waited{}; waited < kLeaveTakes && found.arrives_after_leave; waited += 2 * kRound)
      found.arrives_after_leave = is_answered(leg, responders_[leg], request, 2);
    if (responders_[leg]) seen_[leg].multicast = found;
    return {};
  }

  Result<> try_paths(Leg leg) {
    std::vector<PlantPath> blocked;
    for (const PlantPath& path : plant_paths(settings_.groups[leg])) {
      if (path.need == PlantPath::Need::without_ptp_switches && passage(leg) != PtpPassage::unchanged) continue;
      // A running controller would list the probe as an announcement that it had refused.
      if (path.need == PlantPath::Need::for_announcements && seen_[leg].show_runs) continue;
      const Result<bool> is_open = passes_both_ways(leg, path.to);
      if (!is_open) return tl::unexpected(is_open.error());
      if (!*is_open) blocked.push_back(path);
    }
    if (responders_[leg]) seen_[leg].blocked_paths = std::move(blocked);
    return {};
  }

  Result<bool> passes_both_ways(Leg leg, wire::Endpoint to) {
    const bool is_group = to.address.is_multicast();
    const Result<Descriptor> membership = is_group ? ports_[leg].join(to.address) : Descriptor();
    if (!membership) return tl::unexpected(membership.error());
    const Message outward{.kind = probe, .tag = take_tags(1)};
    const Message inward{.kind = send_probe, .tag = take_tags(1), .to = to};
    const auto has_passed = [&] { return answers_[outward.tag].count > 0 && answers_[inward.tag].count > 0; };
    for (Duration waited{}; waited < kJoinTakes && responders_[leg] && !has_passed(); waited += kRound) {
      if (is_group) send(leg, *responders_[leg], {.kind = join, .tag = take_tags(1), .to = to});
      send(leg, is_group ? Station::group(to.address) : *responders_[leg], outward, to.port);
      send(leg, *responders_[leg], inward);
      catch_up(leg);
    }
    return has_passed();
  }

  void try_marks(Leg leg) {
    const std::uint32_t first = take_tags(kClasses);
    for (int repeat = 0; repeat < kRepeats && responders_[leg]; ++repeat) {
      for (std::uint32_t each = 0; each < kClasses; ++each)
        send(leg, *responders_[leg], {.kind = probe, .tag = first + each, .dscp = settings_.marks.at(each)});
      catch_up(leg);
    }
    if (!responders_[leg]) return;
    auto& marks = seen_[leg].marks.emplace();
    for (std::uint32_t each = 0; each < kClasses; ++each) marks.at(each) = answers_[first + each].marks;
  }

  /// No clock follows a Sync that has no Announce. Even so, it is sent only in a domain where no master is heard.
  void try_ptp(Leg leg) {
    const std::uint8_t domain = free_domain(seen_[leg], settings_.domain());
    for (int round = 0; round < (passage(leg) == PtpPassage::blocked ? kPtpTakes / kRound : kRepeats); ++round) {
      if (!responders_[leg]) return;
      const std::uint32_t sequence = take_tags(1);
      for (const Message::Kind kind : {send_sync, send_follow_up}) {
        const Message order{kind, session_, sequence, domain, settings_.marks.front()};
        send_test_ptp(ports_[leg], order, kFromTester);
        send(leg, *responders_[leg], order);
      }
      catch_up(leg);
    }
    if (responders_[leg]) seen_[leg].ptp_passage = passage(leg);
  }

  /// A clock needs both of PTP's ports, both ways.
  PtpPassage passage(Leg leg) const {
    if (ptp_ways_[leg].size() < 4) return PtpPassage::blocked;
    return is_ptp_corrected_[leg] ? PtpPassage::corrected : PtpPassage::unchanged;
  }

  void note_ptp(Leg leg, std::uint16_t from, std::uint16_t udp_port, bool is_corrected) {
    ptp_ways_[leg].emplace(from, udp_port == wire::ptp::kEventPort);
    is_ptp_corrected_[leg] |= is_corrected;
  }

  /// Probes are as long as the load's packets and travel in their midst, so that only their marks set them apart.
  void try_load(Leg leg) {
    tell_(fmt::format(
        "LOAD TEST in {} s: {} Mbit/s on {} for {} s. Other traffic on the way may be lost. Ctrl-C stops it.",
        kLoadWarning / 1s, settings_.load_mbit, name(leg), kLoadLasts / 1s));
    wait(kLoadWarning);
    const double frames_each_round = settings_.load_mbit * 1e6 * seconds(kLoadRound) / 8 /
                                     static_cast<double>(wire::line_size(kLoadPayload + wire::kUdpFrameOverhead));
    const std::uint32_t first = take_tags(kClasses);
    std::array<Probes, kClasses> probes;
    std::array<std::uint8_t, kLoadPayload> payload{};
    double owed = 0;
    const auto send_half_a_round = [&] {
      for (owed += frames_each_round / 2; owed >= 1; --owed) ports_[leg].send(*responders_[leg], kLoadPort, 0, payload);
    };
    Message progress{.kind = hello, .dscp = settings_.marks.front()};
    for (int round = 0; round < kLoadLasts / kLoadRound; ++round) {
      // A responder that falls behind would drop probes itself, so the load waits for it.
      if (round % (kRound / kLoadRound) == 0) {
        if (round > 0 && answers_[progress.tag].count == 0) catch_up(leg);
        if (!responders_[leg]) return;
        progress.tag = take_tags(1);
        send(leg, *responders_[leg], progress);
      }
      const TrueTime next_round = native::machine_now() + kLoadRound;
      send_half_a_round();
      if (round % kLoadRoundsForEachProbe == 0) {
        const std::uint32_t each = round / kLoadRoundsForEachProbe % kClasses;
        Message{.kind = probe, .session = session_, .tag = first + each, .sent_on = leg}.write(payload);
        probes.at(each).sent += ports_[leg].send(*responders_[leg], kProbePort, settings_.marks.at(each), payload);
      }
      send_half_a_round();
      wait(std::max(kLoadRound / 2, next_round - native::machine_now()));
    }
    for (int repeat = 0; repeat < kRepeats; ++repeat) catch_up(leg);
    for (std::uint32_t each = 0; each < kClasses; ++each)
      probes.at(each).arrived = std::min(answers_[first + each].count, probes.at(each).sent);
    if (responders_[leg]) seen_[leg].under_load = probes;
  }

  bool is_answered(Leg leg, std::optional<Station> to, Message message, int repeats) {
    message.tag = take_tags(1);
    for (int repeat = 0; repeat < repeats && to && responders_[leg]; ++repeat) {
      send(leg, *to, message);
      catch_up(leg);
    }
    return answers_[message.tag].count > 0;
  }

  /// Waits until the responder has dealt with all that was sent before. Only then does a missing answer mean anything.
  void catch_up(Leg leg) {
    const Message message{.kind = hello, .tag = take_tags(1)};
    for (Duration waited{}; responders_[leg] && answers_[message.tag].count == 0; waited += kRound) {
      send(leg, *responders_[leg], message);
      wait(kRound);
      if (waited < kResponderLost) continue;
      responders_[leg].reset();
      seen_[leg].responder_lost = true;
    }
  }

  std::uint32_t take_tags(std::uint32_t count) { return std::exchange(next_tag_, next_tag_ + count); }

  void send(Leg leg, Station to, Message message, std::uint16_t udp_port = kProbePort) {
    message.session = session_;
    message.sent_on = leg;
    ports_[leg].send(to, udp_port, message.dscp, message.bytes());
  }

  void wait(Duration span) {
    receive_for(ports_, span, [this](Leg leg, Bytes frame) {
      overhear(frame, seen_[leg]);
      const std::optional<wire::Datagram> datagram = wire::peek_udp(frame);
      const auto message = datagram ? Message::parse(datagram->payload) : std::nullopt;
      if (message && message->session == session_)
        take(leg, {source_mac(frame), datagram->source.address}, datagram->dscp, *message);
      const auto ptp = datagram && !message ? wire::ptp::parse(datagram->payload) : std::nullopt;
      if (ptp && ptp->source.clock == (kTestClock | session_) && ptp->source.number == kFromResponder)
        note_ptp(leg, kFromResponder, datagram->destination.port, ptp->correction != 0);
    });
  }

  void take(Leg leg, Station from, std::uint8_t dscp, const Message& message) {
    if (message.kind == hello) seen_[leg].hears_other_leg |= message.sent_on != leg;
    if (message.kind == here && message.tag == 0) {
      seen_[leg].responder_interfaces.insert(message.sent_on);
      if (!responders_[leg] && message.sent_on == leg && !seen_[leg].responder_lost) responders_[leg] = from;
    }
    if (!responders_[leg] || from.mac != responders_[leg]->mac || message.tag >= next_tag_) return;
    if (message.kind == heard_ptp) note_ptp(leg, kFromTester, message.group, message.corrected != 0);
    ++answers_[message.tag].count;
    if (message.kind == heard) answers_[message.tag].marks.insert({message.dscp, dscp});
  }

  PerLeg<ProbePort>& ports_;
  const Settings& settings_;
  const std::function<void(const std::string&)>& tell_;
  std::uint32_t session_;
  PerLeg<Observations> seen_;
  PerLeg<std::optional<Station>> responders_;
  std::uint32_t next_tag_ = 1;
  std::map<std::uint32_t, Answers> answers_;
  PerLeg<std::set<std::pair<std::uint16_t, bool>>> ptp_ways_;  ///< who was heard, and whether on the event port
  PerLeg<bool> is_ptp_corrected_{};
};

}  // namespace

Result<PerLeg<Observations>> test_networks(PerLeg<ProbePort>& ports, const Settings& settings,
                                           const std::function<void(const std::string&)>& tell) {
  return Tester(ports, settings, tell).run();
}

}  // namespace corvane::venue
