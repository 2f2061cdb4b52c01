// Turns the crew's events into requests that fit the show, drawing whatever an event leaves unsaid.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/random.hpp"
#include "control/table/feed.hpp"
#include "scenario/crew_event.hpp"
#include "scenario/inventory.hpp"

namespace corvane::worlds {

/// It supposes that all its requests succeed, so after a refusal or another's edit some of them may be refused.
class Crew {
 public:
  /// The references outlive it.
  Crew(const show::Show& hardware, const show::Inventory& inventory, Random random, std::string call_sign);

  /// `targets` are nodes of the hardware.
  std::vector<control::Request> requests_for(const show::CrewEvent& event, const std::vector<NodeId>& targets);

  /// Whether the crew will not take this outcome of its request for an answer, and will send repeat().
  bool insists(const std::string& id, control::Outcome outcome) {
    return insisted_.erase(id) > 0 && outcome != control::Outcome::acknowledged;
  }

  /// Asks for every spare that the crew has named.
  control::Request repeat();

  /// A new box of this name has been put on the node's cables.
  void note_spare(NodeId node, const std::string& name) {
    for (const NodeId device : in_show({node})) spares_[device] = name;
  }

 private:
  using Patches = std::map<NodeId, control::Feeds>;
  using Actions = std::vector<control::Action>;

  Actions act(show::EditRoutes job, const std::vector<NodeId>& receivers);
  Actions act(const show::SetOutputs& job, const std::vector<NodeId>& receivers);
  Actions act(const show::SaveScene& job, const std::vector<NodeId>& receivers);
  Actions act(const show::RecallScene& job, const std::vector<NodeId>& receivers);
  Actions act(const show::DeleteScene& job, const std::vector<NodeId>& receivers);
  Actions act(const show::Withdraw& job, const std::vector<NodeId>& receivers);
  Actions act(const show::SetLabel& job, const std::vector<NodeId>& receivers);
  Actions act(const show::BackUp& job, const std::vector<NodeId>& receivers);
  Actions act(const show::Restore& job, const std::vector<NodeId>& receivers);
  Actions act(const show::ApplyFile& job, const std::vector<NodeId>& receivers);
  static Actions act(const show::KeepShow& job, const std::vector<NodeId>& receivers);
  Actions act(const show::ReplaceWithSpare& job, const std::vector<NodeId>& devices);

  std::string next_id();
  control::ApplyShow all_spares() const;
  std::vector<NodeId> in_show(const std::vector<NodeId>& targets) const;
  void follow(show::Show next);
  std::optional<control::Edit> edit(const show::EditRoutes& job, NodeId receiver);
  std::optional<control::Edit> backup_edit(const show::EditRoutes& job, NodeId receiver);
  control::Verb draw_verb(NodeId receiver);
  std::optional<control::Feed> new_feed(const show::EditRoutes& job, NodeId receiver);
  std::optional<control::Feed> with_source(control::Feed feed, NodeId receiver, const show::EditRoutes& job = {});
  control::Edit edit_of(control::Verb verb, NodeId receiver, const control::Feed& feed) const;
  int width_of(StreamId stream) const;

  template <class T>
  const T& draw(const std::vector<T>& from) {
    return from[random_.below(from.size())];
  }

  const show::Show& hardware_;
  const show::Inventory& inventory_;
  show::Show show_;  ///< as the crew's applies have left it
  std::map<NodeId, std::string> spares_;
  Random random_;
  std::string call_sign_;
  Patches written_;  ///< in the show's file
  Patches live_;
  std::map<std::string, Patches> scenes_;
  std::optional<std::tuple<show::Show, Patches, Patches, std::map<std::string, Patches>>> backup_;
  std::vector<std::string> armed_;  ///< ids
  std::set<std::string> insisted_;  ///< ids
  std::uint64_t requests_ = 0;
};

}  // namespace corvane::worlds
