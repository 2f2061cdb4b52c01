#include "swarm/backups.hpp"

namespace corvane::swarm {
namespace {

std::string fault(Duration longest, Dice& dice) {
  const auto desk = dice.one_of<std::string>({"desk-a", "desk-a", "desk-b"});
  const std::string cables = fmt::format("link = '{}.*'\ntraffic = 'audio'\n", desk);
  return fmt::format("for = {}\n", quoted(dice.span(2ms, longest))) +
         dice.one_of<std::string>({
             cables + "do = 'cut'",
             cables + "do = 'cut'",
             cables +
                 fmt::format("do = 'loss'\nshare = {:.2f}\nburst = {}", dice.uniform(0.05, 0.6), dice.between(2, 30)),
             cables + fmt::format("do = 'delay'\nby = {}", quoted(dice.span(500us, 8ms))),
             cables + fmt::format("do = 'jitter'\nby = {}", quoted(dice.span(500us, 5ms))),
             fmt::format("node = '{}'\ndo = 'freeze'", desk),
             fmt::format("node = '{}'\ndo = 'power-off'", desk),
         });
}

std::string job(Dice& dice) {
  return dice.one_of<std::string>({
      "do = 'revert-route'",
      "do = 'revert-route'",
      "do = 'revert-route'\nedits = 1\noutput = 4",
      "do = 'backup-route'\nedits = 3",
      "do = 'backup-route'\nedits = 2\ntogether = true",
      "do = 'backup-route'\nedits = 1\nstream = 'mix-b'",
      fmt::format("do = 'backup-route'\nedits = 1\nstream = 'mix-b'\noutput = {}", dice.between(1, 4)),
      "do = 'remove-backup'\nedits = 1",
  });
}

}  // namespace

std::string more_to_back_up(Dice dice) {
  std::string text;
  for (const char desk : {'a', 'b'}) {
    text += fmt::format(
        "\n[[device]]\nname = 'desk-{0}'\nkind = 'console'\noutputs = 4\nred = 'red-1'\nblue = 'blue-1'\n"
        "\n[[stream]]\nname = 'mix-{0}'\nfrom = 'desk-{0}'\nchannels = {1}\n",
        desk, dice.between(1, 4));
    text += fmt::format("packet_samples = {}\n", dice.one_of<int>({48, 48, 48, 24, 12}));
  }
  return text + fmt::format(
                    "\n[[route]]\nstream = 'mix-a'\nbackup = 'mix-b'\nto = 'amp-{{1..2}}'\noutput = 4\n"
                    "channels = 1\ndelay_samples = {}\n",
                    dice.one_of<int>({0, 0, 100, 48'000}));
}

std::string random_backup_events(Duration until, bool has_crew, Dice dice) {
  std::string text;
  for (Duration at = 2s + dice.span(1ms, 3s); at + 10ms < until; at += dice.span(20ms, 4s)) {
    const bool is_job = has_crew && dice.chance(0.5);
    text += fmt::format("\n[[event]]\nat = {}\n{}\n", quoted(at),
                        is_job ? job(dice) : fault(std::min<Duration>(until - at, 2s), dice));
    if (is_job && dice.chance(0.15) && at + 2s < until) text += fmt::format("in = {}\n", quoted(dice.span(300ms, 2s)));
  }
  return text;
}

}  // namespace corvane::swarm
