#include "show/stream_edits.hpp"

#include <fmt/ranges.h>

#include "show/added_block.hpp"
#include "show/names.hpp"
#include "show/revise.hpp"
#include "show/tree.hpp"
#include "show/units.hpp"

namespace corvane::show {
namespace {

Result<StreamId> stream_called(const Show& show, const std::string& name) {
  if (const std::optional<StreamId> id = find_stream(show, name)) return *id;
  return fail("the show has no stream called \"{}\"; {}", name, suggestion(name, names_of(show.streams)));
}

}  // namespace

std::string NewStream::text() const {
  std::vector<std::string> texts;
  texts.reserve(labels.size());
  for (const std::string& label : labels) texts.push_back(in_quotes(label));
  std::string source = card_inputs.empty() ? "" : "card_inputs = " + in_quotes(card_inputs);
  if (feed) source += "\nsdp = " + in_quotes(feed->sdp);
  if (feed && feed->buffer) source += "\nbuffer = " + in_quotes(format_duration(*feed->buffer));
  return fmt::format("\n[[stream]]\nname = {}\nfrom = {}\nchannels = {}\nlabels = [[{}]]\n{}\n", in_quotes(name),
                     in_quotes(from), channels.value_or(feed ? feed->source().channels() : 2), fmt::join(texts, ", "),
                     source);
}

Result<Show> with_stream(const Show& running, const NewStream& stream) {
  if (is_pattern(stream.from) || (stream.name + stream.from).find('{') != std::string::npos)
    return fail("give a stream one name and one sender, and not a pattern");
  if (find_stream(running, stream.name)) return fail("the show has a stream called \"{}\" already", stream.name);
  return with_block(running, stream.text()).map([&](Show file) {
    // No file gave these labels, so no file takes them away.
    const std::optional<StreamId> added = find_stream(file, stream.name);
    if (added && !stream.labels.empty()) file.streams[*added].labels.in_file.emplace();
    return file;
  });
}

Result<Show> with_feed_from(const Show& running, const std::string& name, PerLeg<wire::Ipv4> senders) {
  Show file = without_removed(running);
  const Result<StreamId> id = stream_called(file, name);
  if (!id) return tl::unexpected(id.error());
  if (!file.streams[*id].feed) return fail("\"{}\" is no feed from another clock", name);
  file.streams[*id].feed->senders = senders;
  return file;
}

Result<Show> without_stream(const Show& running, const std::string& name) {
  Show file = without_removed(running);
  const Result<StreamId> id = stream_called(file, name);
  if (!id) return tl::unexpected(id.error());
  file.streams[*id].removed = true;
  std::erase_if(file.routes, [&](const Route& route) { return route.media.stream.id == *id; });
  const auto drop_backup = [&](Route& route) {
    if (route.media.backup && route.media.backup->stream.id == *id) route.media.backup.reset();
  };
  std::ranges::for_each(file.routes, drop_backup);
  std::ranges::for_each(file.foreign_routes, drop_backup, &ForeignRoute::route);
  return without_removed(file);
}

}  // namespace corvane::show
