#include "control/show/feed_senders.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "media/feed_binding.hpp"

namespace corvane::control {
namespace {

using Addresses = PerLeg<wire::Ipv4>;

Addresses find(const ListedSenders& listed, const std::string& feed) {
  const auto found = std::ranges::find(listed, feed, &proto::FeedSender::feed);
  return found == listed.end() ? Addresses{} : Addresses{{found->red()}, {found->blue()}};
}

Addresses overruled(Addresses learnt, Addresses named) { return media::overruled({learnt}, named).addresses; }

}  // namespace

std::string feed_key(const media::Stream& stream) {
  return fmt::format("{:08x}-{:08x}-{:08x}", stream.uid, stream.birth, stream.ssrc_salt);
}

FeedSenders senders_in(const ListedSenders& listed) {
  FeedSenders senders;
  for (const proto::FeedSender& each : listed) senders[each.feed()] = {{each.red()}, {each.blue()}};
  return senders;
}

ListedSenders list_of(const FeedSenders& senders) {
  ListedSenders listed;
  for (const auto& [feed, addresses] : senders) {
    proto::FeedSender& sender = *listed.Add();
    sender.set_feed(feed);
    sender.set_red(addresses.red.bits);
    sender.set_blue(addresses.blue.bits);
  }
  return listed;
}

FeedSenders known_senders(const proto::ShowVersion& version, const CompiledShow& show) {
  FeedSenders known;
  for (const ResampledFeed& feed : show.feeds) {
    const Addresses addresses = overruled(find(version.feed_senders(), feed.key), feed.named);
    if (addresses != Addresses{}) known[feed.key] = addresses;
  }
  return known;
}

FeedSenders senders_after_reset(const proto::ShowVersion& version, const CompiledShow& show, const CompiledShow& next) {
  const FeedSenders known = known_senders(version, show);
  FeedSenders kept;
  for (const ResampledFeed& feed : next.feeds) {
    const auto same = std::ranges::find_if(show.feeds, [&](const ResampledFeed& it) {
      return it.source == feed.source && it.device == feed.device && known.contains(it.key);
    });
    if (same != show.feeds.end()) kept[feed.key] = known.at(same->key);
  }
  return kept;
}

std::optional<FeedSenders> newly_learnt_senders(const proto::ShowVersion& version, const CompiledShow& show,
                                                const BoxDirectory& boxes) {
  std::optional<FeedSenders> learnt;
  for (const ResampledFeed& feed : show.feeds) {
    const Box* box = boxes.box_of(feed.device);
    if (box == nullptr || box->runs() != id_of(version.id())) continue;
    const Addresses known = overruled(find(version.feed_senders(), feed.key), feed.named);
    const Addresses both = overruled(find(box->report.feed_senders(), feed.key), known);
    if (both == known) continue;
    if (!learnt) learnt = known_senders(version, show);
    (*learnt)[feed.key] = both;
  }
  return learnt;
}

void name_senders(const proto::ShowVersion& version, const CompiledShow& show, NodeSettings& settings) {
  for (Input& input : settings.inputs) {
    if (!input.feed) continue;
    const auto feed = std::ranges::find(show.feeds, feed_key(input.source.stream), &ResampledFeed::key);
    if (feed != show.feeds.end()) input.feed->senders = overruled(find(version.feed_senders(), feed->key), feed->named);
  }
}

}  // namespace corvane::control
