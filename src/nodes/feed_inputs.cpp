#include "nodes/feed_inputs.hpp"

#include <algorithm>

namespace corvane::nodes {
namespace {

constexpr Duration kBetweenLooks = 100ms;

constexpr Duration kUsualBuffer = 10ms;
constexpr Duration kLongestChosenBuffer = 320ms;

/// Beside the skew window: a packet, the resampler's filter and some jitter.
constexpr Duration kBesideSkew = 4ms;

media::FeedBufferRange range_of(const FeedConfig& config) {
  if (config.feed.buffer) return {*config.feed.buffer, *config.feed.buffer};
  const Duration least = std::clamp(config.skew_window + kBesideSkew, kUsualBuffer, kLongestChosenBuffer);
  return {least, kLongestChosenBuffer};
}

template <class Feeds, class Visit>
void for_each_flow(const Feeds& feeds, const Visit& visit) {
  for (const auto& [stream, feed] : feeds) {
    for (const Leg leg : kLegs) {
      if (const media::Flow& flow = feed.input->source().stream.flows[leg]; flow.exists()) visit(leg, flow);
    }
  }
}

}  // namespace

void FeedInputs::follow(const FeedConfigs& configs) {
  if (configs.empty() && feeds_.empty()) return;
  const auto before = std::exchange(feeds_, {});
  for (const auto& [stream, config] : configs) {
    const media::FeedSource source = config.feed.source();
    const auto old = before.find(stream);
    const media::FeedSettings settings{range_of(config), config.feed.senders, recall(config.key, config.awaits_plant)};
    Feed& feed = feeds_[stream] = {nullptr, config.key, config.awaits_plant, settings};
    if (old != before.end() && old->second.input->source() == source && old->second.key == config.key) {
      if (old->second.settings.recalled) feed.settings.recalled = old->second.settings.recalled;
      feed.input = old->second.input;
      feed.input->configure(feed.settings);
    } else {
      feed.input = std::make_shared<media::FeedInput>(source, feed.settings);
    }
  }
  has_news_ |=
      std::erase_if(senders_, [&](const auto& sender) {
        return std::ranges::none_of(configs, [&](const auto& each) { return each.second.key == sender.first; });
      }) > 0;
  std::vector<std::uint16_t> unicast_ports;
  for_each_flow(feeds_, [&](Leg leg, const media::Flow& flow) {
    flow.group.address.is_multicast() ? network_.join(leg, flow.group, flow.source)
                                      : unicast_ports.push_back(flow.group.port);
  });
  for_each_flow(before, [&](Leg leg, const media::Flow& flow) {
    if (flow.group.address.is_multicast()) network_.leave(leg, flow.group, flow.source);
  });
  if (lanes_ != nullptr) return lanes_->set_unicast_ports(unicast_ports);
  for (const std::uint16_t port : unicast_ports) network_.listen(port);
}

LocalTime FeedInputs::run(LocalTime now) {
  if (now < due_) return due_;
  for (auto& [stream, feed] : feeds_) {
    const auto& report = feed.input->report();
    if (!feed.settings.recalled || report.settings != feed.settings) continue;
    store_.save(feed.key, report.binding);
    note_sender(feed.key, report.binding.addresses);
  }
  if (store_.run(now)) {
    for (auto& [stream, feed] : feeds_) {
      feed.settings.recalled = recall(feed.key, feed.awaits_plant);
      feed.input->configure(feed.settings);
    }
  }
  return due_ = now + kBetweenLooks;
}

std::optional<media::FeedBinding> FeedInputs::recall(const std::string& key, bool awaits_plant) const {
  const std::optional<media::FeedBinding> binding = store_.recall(key);
  return binding && (binding->has_address() || !awaits_plant) ? binding : std::nullopt;
}

void FeedInputs::note_sender(const std::string& key, PerLeg<wire::Ipv4> addresses) {
  has_news_ |= std::exchange(senders_[key], addresses) != addresses;
}

std::shared_ptr<media::FeedInput> FeedInputs::input_of(Uid stream) const {
  const auto found = feeds_.find(stream);
  return found == feeds_.end() ? nullptr : found->second.input;
}

std::vector<media::FeedStatus> FeedInputs::statuses() const {
  std::vector<media::FeedStatus> all;
  for (const auto& [stream, feed] : feeds_) {
    media::FeedStatus& status = all.emplace_back(feed.input->status());
    status.stream = stream;
    if (status.state == media::FeedState::absent) status.state = cause_of_absence(feed.input->source());
  }
  return all;
}

media::FeedState FeedInputs::cause_of_absence(const media::FeedSource& source) const {
  bool may_come = false;
  for (const Leg leg : kLegs) {
    const media::Flow& flow = source.stream.flows[leg];
    if (!flow.exists()) continue;
    may_come |= !source.is_unicast(leg);
    for (const Leg own : kLegs) {
      may_come |= network_.address(own) == wire::Ipv4{};
      if (network_.address(own) != flow.group.address) continue;
      if (lanes_ != nullptr && lanes_->is_port_in_use(own, flow.group.port)) return media::FeedState::port_in_use;
      may_come = true;
    }
  }
  return may_come ? media::FeedState::absent : media::FeedState::other_address;
}

}  // namespace corvane::nodes
