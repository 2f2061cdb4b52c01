#include "control/leader/op_size.hpp"

#include <algorithm>

#include "media/packetiser.hpp"

namespace corvane::control {

std::size_t outputs_covered(const proto::Op& op, std::size_t outputs) {
  std::size_t covered = 0;
  const auto add = [&](const proto::Route& route) {
    covered += std::min<std::size_t>(route.count() == 0 ? media::kMaxChannels : route.count(), outputs);
  };
  std::ranges::for_each(op.patch().edits(), add, &proto::Edit::route);
  std::ranges::for_each(op.save().routes().routes(), add);
  return covered;
}

std::size_t weight_of(const proto::Op& op, std::size_t outputs) {
  constexpr std::size_t kBytesOfAMessage = 150;
  std::size_t messages =
      4 + op.patch().edits_size() + op.save().routes().routes_size() + op.show().routes_size() + 4 * op.sources_size();
  for (const proto::Op::Save& scene : op.patch().scenes()) messages += 1 + scene.routes().routes_size();
  return messages * kBytesOfAMessage + 2 * op.ByteSizeLong() + 4 * outputs_covered(op, outputs);
}

}  // namespace corvane::control
