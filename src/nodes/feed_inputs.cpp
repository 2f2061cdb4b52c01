#include "nodes/feed_inputs.hpp"

#include <algorithm>

namespace corvane::nodes {
namespace {

constexpr Duration kUsualBuffer = 10ms;
constexpr Duration kLongestChosenBuffer = 320ms;

/// Beside the skew window: a packet, the resampler's filter and some jitter.
constexpr Duration kBesideSkew = 4ms;

media::FeedBufferRange range_of(const FeedConfig& config) {
  if (config.feed.buffer) return {*config.feed.buffer, *config.feed.buffer};
  const Duration least = std::clamp(config.skew_window + kBesideSkew, kUsualBuffer, kLongestChosenBuffer);
  return {least, kLongestChosenBuffer};
}

template <class Visit>
void for_each_flow(const std::map<Uid, std::shared_ptr<media::FeedInput>>& inputs, const Visit& visit) {
  for (const auto& [stream, input] : inputs) {
    for (const Leg leg : kLegs) {
      if (const media::Flow& flow = input->source().stream.flows[leg]; flow.exists()) visit(leg, flow);
    }
  }
}

}  // namespace

void FeedInputs::follow(const FeedConfigs& configs) {
  if (configs.empty() && inputs_.empty()) return;
  auto before = std::exchange(inputs_, {});
  for (const auto& [stream, config] : configs) {
    const media::FeedSource source = config.feed.source();
    const auto old = before.find(stream);
    const bool is_same =
        old != before.end() && old->second->source() == source && old->second->range() == range_of(config);
    inputs_[stream] = is_same ? old->second : std::make_shared<media::FeedInput>(source, range_of(config));
  }
  std::vector<std::uint16_t> unicast_ports;
  for_each_flow(inputs_, [&](Leg leg, const media::Flow& flow) {
    flow.group.address.is_multicast() ? network_.join(leg, flow.group, flow.source)
                                      : unicast_ports.push_back(flow.group.port);
  });
  for_each_flow(before, [&](Leg leg, const media::Flow& flow) {
    if (flow.group.address.is_multicast()) network_.leave(leg, flow.group, flow.source);
  });
  if (lanes_ != nullptr) return lanes_->set_unicast_ports(unicast_ports);
  for (const std::uint16_t port : unicast_ports) network_.listen(port);
}

std::shared_ptr<media::FeedInput> FeedInputs::input_of(Uid stream) const {
  const auto found = inputs_.find(stream);
  return found == inputs_.end() ? nullptr : found->second;
}

std::vector<media::FeedStatus> FeedInputs::statuses() const {
  std::vector<media::FeedStatus> all;
  for (const auto& [stream, input] : inputs_) all.emplace_back(input->status()).stream = stream;
  return all;
}

}  // namespace corvane::nodes
