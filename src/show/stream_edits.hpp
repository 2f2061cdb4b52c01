// Adds a stream to a running show, or takes one away. Each gives a file to be applied.
#pragma once

#include <string>
#include <vector>

#include "base/result.hpp"
#include "show/show.hpp"

namespace corvane::show {

/// The words are those of a block in a show file.
struct NewStream {
  std::string name;
  std::string from;
  std::optional<int> channels;  ///< if none, two or the feed's
  std::string card_inputs;      ///< if empty, the sender's first that are free
  std::vector<std::string> labels;
  std::optional<media::ForeignFeed> feed;

  /// As a block of a show file.
  std::string text() const;
};

Result<Show> with_stream(const Show& running, const NewStream& stream);
Result<Show> with_feed_from(const Show& running, const std::string& name, PerLeg<wire::Ipv4> senders);
Result<Show> without_stream(const Show& running, const std::string& name);

}  // namespace corvane::show
