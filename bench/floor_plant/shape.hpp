// Who sends what to whom, and the tree of switches between them. Both networks are alike.
#pragma once

#include <istream>
#include <iterator>
#include <sstream>
#include <string>
#include <vector>

namespace floor_plant {

struct Flow {
  int from = 0;
  int bytes = 0;
  int per_second = 0;
  std::vector<int> to;
};

struct Shape {
  std::vector<int> uplinks;  ///< of each switch. The root has -1
  std::vector<int> leaves;   ///< each node's switch
  std::vector<Flow> flows;

  int nodes() const { return static_cast<int>(leaves.size()); }

  /// From the node's own switch to the root.
  std::vector<int> switches_above(int node) const {
    std::vector<int> switches;
    for (int at = leaves[node]; at >= 0; at = uplinks[at]) switches.push_back(at);
    return switches;
  }
};

/// Lines of "switch UPLINK", "node SWITCH" and "flow FROM BYTES PACKETS_A_SECOND TO...".
inline Shape read_shape(std::istream& in) {
  Shape shape;
  for (std::string line, kind; std::getline(in, line);) {
    std::istringstream words(line);
    words >> kind;
    const std::vector<int> numbers(std::istream_iterator<int>{words}, {});
    if (kind == "switch") shape.uplinks.push_back(numbers.at(0));
    if (kind == "node") shape.leaves.push_back(numbers.at(0));
    if (kind == "flow")
      shape.flows.push_back({numbers.at(0), numbers.at(1), numbers.at(2), {numbers.begin() + 3, numbers.end()}});
  }
  return shape;
}

}  // namespace floor_plant
