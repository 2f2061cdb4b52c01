#include "swarm/feeds.hpp"

namespace corvane::swarm {
namespace {

std::string sdp(Dice& dice) {
  const std::string format = fmt::format("a=rtpmap:96 L{}/48000/{}\na=ptime:{}\n", dice.one_of<int>({24, 24, 16}),
                                         dice.between(1, 3), dice.one_of<double>({1, 1, 1, 0.25}));
  const bool has_sources = dice.chance(0.5);
  const auto section = [&](int network, std::string_view mid) {
    const std::string filter = fmt::format("a=source-filter: incl IN IP4 239.6{0}.0.1 10.{0}.200.1\n", network);
    return fmt::format("m=audio 5004 RTP/AVP 96\nc=IN IP4 239.6{}.0.1/32\n{}{}a=mid:{}\n", network,
                       has_sources ? filter : "", format, mid);
  };
  const std::string head = "v=0\no=- 1 0 IN IP4 10.1.200.1\ns=truck\nt=0 0\n";
  if (dice.chance(0.15)) return head + section(1, "red-only");
  return head + "a=group:DUP red blue\n" + section(1, "red") + section(2, "blue");
}

/// With two senders and neither named, the feed would rightly be silent, or be bound to whichever came first.
std::string naming_of_sender(const std::string& sdp) {
  if (sdp.find("source-filter") != std::string::npos) return "";
  const bool has_blue = sdp.find("mid:blue") != std::string::npos;
  return std::string("red_sender = '10.1.255.254'\n") + (has_blue ? "blue_sender = '10.2.255.254'\n" : "");
}

std::string fault(Duration longest, Dice& dice) {
  const auto end = dice.one_of<std::string>({"truck", "truck", "converter"});
  const std::string cables = fmt::format("link = '{}.{}'\ntraffic = 'audio'\n", end,
                                         dice.one_of<std::string>({"red", "red", "blue", "blue", "*"}));
  return fmt::format("for = {}\n", quoted(dice.span(2ms, longest))) +
         dice.one_of<std::string>({
             cables + "do = 'cut'",
             cables + "do = 'cut'",
             cables + fmt::format("do = 'loss'\nshare = {:.2f}", dice.uniform(0.05, 0.6)),
             cables + fmt::format("do = 'delay'\nby = {}", quoted(dice.span(100us, dice.chance(0.2) ? 400ms : 2ms))),
             cables + fmt::format("do = 'jitter'\nby = {}", quoted(dice.span(100us, dice.chance(0.2) ? 30ms : 2ms))),
             cables + "do = 'duplicate'\nshare = 0.5",
             cables + fmt::format("do = 'replay'\nshare = 0.3\nafter = {}", quoted(dice.span(1ms, 4s))),
             fmt::format("node = '{}'\ndo = 'freeze'", end),
             fmt::format("node = '{}'\ndo = 'power-off'", end),
         });
}

}  // namespace

std::string more_to_take_in(Dice dice, bool has_second_sender) {
  const std::string feed = sdp(dice);
  return fmt::format(
      "\n[[wall]]\nname = 'truck'\nred = 'red-1'\nblue = 'blue-1'\nrefuse_clock = true\n"
      "\n[[device]]\nname = 'converter'\nkind = 'console'\noutputs = 4\nred = 'red-1'\nblue = 'blue-1'\n"
      "\n[[stream]]\nname = 'truck-mix'\nfrom = 'converter'\nsdp = '''\n{}'''\n{}"
      "\n[[route]]\nstream = 'truck-mix'\nto = 'amp-{{1..2}}'\noutput = 2\nchannels = 1\n{}",
      feed, has_second_sender ? naming_of_sender(feed) : "",
      has_second_sender ? "\n[[wall]]\nname = 'van'\nred = 'red-1'\nblue = 'blue-1'\nrefuse_clock = true\n" : "");
}

std::string random_feed_faults(Duration until, Dice dice) {
  std::string text;
  for (Duration at = 2s + dice.span(1ms, 3s); at + 10ms < until; at += dice.span(200ms, 6s))
    text += fmt::format("\n[[event]]\nat = {}\n{}\n", quoted(at), fault(std::min<Duration>(until - at, 5s), dice));
  return text;
}

}  // namespace corvane::swarm
