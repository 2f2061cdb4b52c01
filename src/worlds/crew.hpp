// Turns the crew's events into requests that fit the show, drawing whatever an event leaves unsaid.
#pragma once

#include <map>
#include <vector>

#include "base/random.hpp"
#include "routing/feed.hpp"
#include "show/crew_event.hpp"

namespace corvane::worlds {

/// It supposes that all its requests succeed, so after a refusal or another's edit some of them may be refused.
class Crew {
 public:
  Crew(const show::Show& show, Random random, std::string call_sign);

  std::vector<routing::Request> requests_for(const show::CrewEvent& event, std::vector<NodeId> receivers);

 private:
  using Patches = std::map<NodeId, routing::Feeds>;
  using Actions = std::vector<routing::Action>;

  Actions act(const show::EditRoutes& job, const std::vector<NodeId>& receivers);
  Actions act(const show::SaveScene& job, const std::vector<NodeId>& receivers);
  Actions act(const show::RecallScene& job, const std::vector<NodeId>& receivers);

  std::optional<routing::Edit> edit(const show::EditRoutes& job, NodeId receiver);
  routing::Verb draw_verb(NodeId receiver);
  std::optional<routing::Feed> new_feed(const show::EditRoutes& job, NodeId receiver);
  std::optional<routing::Feed> with_source(routing::Feed feed, NodeId receiver, const show::EditRoutes& job = {});
  routing::Edit edit_of(routing::Verb verb, NodeId receiver, const routing::Feed& feed) const;
  int width_of(StreamId stream) const;

  template <class T>
  const T& draw(const std::vector<T>& from) {
    return from[random_.below(from.size())];
  }

  const show::Show& show_;
  Random random_;
  std::string call_sign_;
  Patches written_;  ///< in the show's file
  Patches live_;
  std::map<std::string, Patches> scenes_;
  std::uint64_t requests_ = 0;
};

}  // namespace corvane::worlds
