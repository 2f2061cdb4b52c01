// Control's side of the feeds that a device takes in: it makes each one's input, and asks the network for its packets.
#pragma once

#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "control/show/show_messages.hpp"
#include "media/feed_input.hpp"
#include "nodes/feed_binding_store.hpp"
#include "platform/media_thread.hpp"
#include "platform/network.hpp"

namespace corvane::nodes {

struct FeedConfig {
  media::ForeignFeed feed;
  Duration skew_window{};     ///< of the device
  std::string key{};          ///< on the disk
  bool awaits_plant = false;  ///< which may know its sender. Until then it takes only the one that the disk has
};

/// By the uid of the stream that each is sent on as.
using FeedConfigs = std::map<Uid, FeedConfig>;

class FeedInputs {
 public:
  /// `lanes` is null if the engine has no thread of its own, and `disk` if nothing is to be remembered.
  FeedInputs(platform::Network& network, platform::MediaThread* lanes, platform::Disk* disk, LocalTime now)
      : network_(network), lanes_(lanes), store_(disk, now) {}

  /// A feed whose source is as before plays on.
  void follow(const FeedConfigs& configs);

  bool is_empty() const { return feeds_.empty(); }

  /// Saves what the feeds have learnt of their senders. Returns when it should next run.
  LocalTime run(LocalTime now);

  /// Those that its feeds are bound to, once after each change.
  const control::FeedSenders* take_senders() { return std::exchange(has_news_, false) ? &senders_ : nullptr; }

  /// Null unless that stream carries a feed.
  std::shared_ptr<media::FeedInput> input_of(Uid stream) const;

  std::vector<media::FeedStatus> statuses() const;

  template <class Visit>
  void for_each_source(const Visit& visit) const {
    for (const auto& [stream, feed] : feeds_) visit(feed.input->source().stream);
  }

 private:
  struct Feed {
    std::shared_ptr<media::FeedInput> input;
    std::string key;
    bool awaits_plant = false;
    media::FeedSettings settings;
  };

  std::optional<media::FeedBinding> recall(const std::string& key, bool awaits_plant) const;
  void note_sender(const std::string& key, PerLeg<wire::Ipv4> addresses);
  media::FeedState cause_of_absence(const media::FeedSource& source) const;

  platform::Network& network_;
  platform::MediaThread* lanes_;
  FeedBindingStore store_;
  std::map<Uid, Feed> feeds_;
  control::FeedSenders senders_;
  bool has_news_ = false;
  LocalTime due_;
};

}  // namespace corvane::nodes
