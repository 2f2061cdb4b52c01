// What the machines must agree on as a run goes: whom each event takes for the grandmaster, and the faults that the
// crew call. Any machine may add to them, and two that have heard the same lines agree, whatever the order.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "evidence/true_time.hpp"
#include "scenario/machines.hpp"

namespace corvane::fleet {

class AgreedEvents {
 public:
  /// A fault as typed after `corvane fault`, and when every machine is to do it.
  using Call = std::pair<TrueTime, std::vector<std::string>>;

  // Each returns a line for the other machines.
  std::string propose(TrueTime event, show::MachineId author, NodeId grandmaster);
  std::string call(const Call& call);

  /// Takes one line or several from another machine.
  void merge(const std::string& lines);

  /// The proposal of the first machine in the list that made one.
  std::optional<NodeId> grandmaster_at(TrueTime event) const;

  const std::set<Call>& calls() const { return calls_; }

  /// The same on two machines when they agree.
  std::uint64_t digest() const { return digest_; }

  /// All of them, a few lines to a page.
  std::vector<std::string> pages() const;

 private:
  using Ruling = std::pair<show::MachineId, NodeId>;

  static std::string line_of(TrueTime event, Ruling ruling);
  static std::string line_of(const Call& call);

  std::map<TrueTime, Ruling> rulings_;
  std::set<Call> calls_;
  std::uint64_t digest_ = 0;
};

}  // namespace corvane::fleet
