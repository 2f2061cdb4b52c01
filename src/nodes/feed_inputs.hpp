// Control's side of the feeds that a device takes in: it makes each one's input, and asks the network for its packets.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "media/feed_input.hpp"
#include "platform/media_thread.hpp"
#include "platform/network.hpp"

namespace corvane::nodes {

struct FeedConfig {
  media::ForeignFeed feed;
  Duration skew_window{};  ///< of the device
};

/// By the uid of the stream that each is sent on as.
using FeedConfigs = std::map<Uid, FeedConfig>;

class FeedInputs {
 public:
  /// `lanes` is null if the engine has no thread of its own.
  FeedInputs(platform::Network& network, platform::MediaThread* lanes) : network_(network), lanes_(lanes) {}

  /// A feed whose source and buffer are as before plays on.
  void follow(const FeedConfigs& configs);

  /// Null unless that stream carries a feed.
  std::shared_ptr<media::FeedInput> input_of(Uid stream) const;

  std::vector<media::FeedStatus> statuses() const;

  template <class Visit>
  void for_each_source(const Visit& visit) const {
    for (const auto& [stream, input] : inputs_) visit(input->source().stream);
  }

 private:
  platform::Network& network_;
  platform::MediaThread* lanes_;
  std::map<Uid, std::shared_ptr<media::FeedInput>> inputs_;
};

}  // namespace corvane::nodes
