#include "show/narrow.hpp"

#include <fmt/format.h>

#include "media/raster.hpp"
#include "show/backups.hpp"

namespace corvane::show {
namespace {

constexpr std::uint16_t kStripWidth = 16;
constexpr int kTallestPicture = 4320;

/// A picture with more packets than the tallest strip has stays as it is.
void narrow(media::VideoFormat& picture) {
  const int height = media::Raster(picture).packets() * static_cast<int>(wire::RowSegments::kMost);
  if (picture.width <= kStripWidth || height > kTallestPicture) return;
  picture.width = kStripWidth;
  picture.height = static_cast<std::uint16_t>(height);
}

}  // namespace

void narrow(Show& show) {
  show.name += fmt::format(" (narrow: 1 channel, pictures {} wide)", kStripWidth);
  for (Stream& stream : show.streams) {
    if (auto* picture = std::get_if<media::VideoFormat>(&stream.media.format)) {
      narrow(*picture);
    } else if (stream.is_from_converter()) {
      std::get<media::AudioFormat>(stream.media.format).channels = 1;
    }
  }
  for (Route& route : show.routes) {
    const Stream& stream = show.streams[route.media.stream.id];
    if (!stream.is_from_converter()) continue;
    route.media.first_channel = 0;
    route.media.channels = 1;
  }
  describe_routed_streams(show);
  const auto fit_backup = [&](media::Route& route) {
    if (!route.backup || route.backup->stream.dialect || !show.streams[route.backup->stream.id].is_from_converter())
      return;
    route.backup->first_channel = 0;
    route.channels = 1;
  };
  for (Route& route : show.routes) fit_backup(route.media);
  for (ForeignRoute& foreign : show.foreign_routes) fit_backup(foreign.route.media);
}

}  // namespace corvane::show
