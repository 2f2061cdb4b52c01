// A model of three racks that has settled, and short ways to ask things of its controller.
#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "control/model.hpp"

namespace corvane::control {

inline void PrintTo(Outcome outcome, std::ostream* out) { *out << name(outcome); }
inline void PrintTo(Standing standing, std::ostream* out) { *out << name(standing); }
inline void PrintTo(const Feed& feed, std::ostream* out) {
  *out << fmt::format("{}+{}: mix-{}.{} delayed {}", feed.outputs.first, feed.outputs.count, feed.stream,
                      feed.first_channel, feed.delay_samples);
}

namespace test {

using testing::HasSubstr;

inline std::string rack(int which) { return fmt::format("rack-{}", which); }
inline Edit add(int to, media::OutputId output, int mix) {
  return {Verb::add, rack(to), output, fmt::format("mix-{}", mix)};
}
inline Edit swap(int to, media::OutputId output, int mix) {
  return {Verb::swap, rack(to), output, fmt::format("mix-{}", mix)};
}
inline Edit remove(int to, media::OutputId output) { return {Verb::remove, rack(to), output}; }
inline Feed stereo(media::OutputId output, StreamId mix) { return {{output, 2}, mix}; }

class AtTheDesk : public testing::Test {
 protected:
  explicit AtTheDesk(Plant plant = small_plant(3), std::size_t controllers = 1) : model(std::move(plant), controllers) {
    model.run_for(2s);
  }

  ControllerApi& desk() { return *model.controller(leader).desk; }
  Request request(Action action) { return {fmt::format("request-{}", ++requests_), "crew", std::move(action)}; }
  Request request(Edit edit) { return request(Patch{{std::move(edit)}}); }

  /// The first try of an id has the present ticket, as from our clients. Any later try has only the one it is given.
  Reply submit(Request asked) {
    if (tried_.insert(asked.id).second && !asked.ticket) asked.ticket = desk().ticket();
    return desk().submit(asked);
  }

  /// How it stands after `wait`.
  Reply ask(const Request& asked, Duration wait = 500ms) {
    const Reply first = submit(asked);
    if (first.outcome != Outcome::pending) return first;
    model.run_for(wait);
    return *desk().reply(asked.id);
  }
  Reply ask(Action action, Duration wait = 500ms) { return ask(request(std::move(action)), wait); }
  Reply ask(Edit edit, Duration wait = 500ms) { return ask(request(std::move(edit)), wait); }

  /// As a client does.
  Reply ask_until_available(const Request& asked, Duration wait = 500ms) {
    for (int tries = 0; tries < 10 && submit(asked).outcome == Outcome::unavailable; ++tries) model.run_for(10ms);
    return ask(asked, wait);
  }

  Outcome outcome_after(Duration wait, const Reply& reply) {
    model.run_for(wait);
    return desk().reply(reply.id).value().outcome;
  }

  const Feeds& playing(NodeId node) { return model.node(node).playing(); }
  Standing standing(NodeId node, std::size_t route) { return desk().devices().at(node).routes.at(route).standing; }

  static void reboot_with(Model::Node& node, Contents contents) {
    node.power_off();
    node.disk.contents = std::move(contents);
    node.power_on();
  }

  Model model;
  std::size_t leader = 0;

 private:
  int requests_ = 0;
  std::set<std::string> tried_;
};

}  // namespace test
}  // namespace corvane::control
