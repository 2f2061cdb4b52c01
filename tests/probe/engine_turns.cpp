// Puts a wide desk's media engine through all that control can ask of it. Under callgrind, it dumps the count of each
// turn under the name of what control had done. blackbox/test_turn_work.py reads the counts.
#include <valgrind/callgrind.h>

#include "base/assert.hpp"
#include "nodes/wide_desk.hpp"

namespace corvane::nodes {
namespace {

std::vector<MediaEngine::Sending> senders(std::uint8_t generations_of_keys) {
  std::vector<MediaEngine::Sending> all;
  for (StreamId id = 1000; id < 1064; ++id)
    all.emplace_back(MediaEngine::Sending{{eight_channels(id), 4ms}})
        .sender.set_tags({.generations = generations_of_keys});
  return all;
}

void count_turns() {
  WideDesk desk;
  media::Receiver& receiver = desk.receiver();
  const auto count = [&](const char* name, Duration span) {
    desk.before_turn = [] { CALLGRIND_ZERO_STATS; };
    desk.after_turn = [name] { CALLGRIND_DUMP_STATS_AT(name); };
    desk.run_for(span);
    CORVANE_ASSERT(receiver.patched() && desk.gaps == 0);
  };
  const auto others = WideDesk::scene(0, WideDesk::kStreams);
  desk.engine.set_senders(senders(1));
  receiver.prepare(others);
  receiver.patch(WideDesk::scene(0));
  desk.run_for(30ms);
  count("nothing", 20ms);

  auto routes = WideDesk::scene(9);
  receiver.patch(routes, desk.in(10ms));
  for (const media::Route& route : routes) receiver.begin_regardless(route);
  count("recall", 20ms);

  routes.back().delay_samples = 100;
  receiver.patch(routes);
  count("edit", 20ms);

  desk.engine.set_senders(senders(2));
  desk.engine.set_source_keys({{{}, {}}});
  count("keys", 20ms);

  desk.engine.meter_outputs(true);
  count("meters", 20ms);
  desk.engine.meter_outputs(false);

  receiver.set_latency(300ms, {2, media::time_of(desk.in(10ms)), 4ms}, 2);
  count("latency", 20ms);

  receiver.patch(others);
  count("apply", 20ms);
}

}  // namespace
}  // namespace corvane::nodes

int main() { corvane::nodes::count_turns(); }
