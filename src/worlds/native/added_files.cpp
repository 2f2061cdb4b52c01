#include "worlds/native/added_files.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "media/packetiser.hpp"

namespace corvane::native {

AddedFiles::AddedFiles(platform::Converters& rest, const show::Show& show)
    : rest_(rest), start_(media::sample_at(show.start)) {
  for (const show::Stream& stream : show.streams) at_start_[media::ssrc_of(stream.media)] = stream.wav;
  thread_ = std::jthread([this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(10ms)) read_files();
  });
}

void AddedFiles::read_files() {
  unread_.consume_all([this](const std::shared_ptr<File>& file) {
    Result<physics::WavLoop> loop = physics::WavLoop::load(file->path, file->channels, start_);
    if (!loop) return spdlog::error("{}; its stream is silent", loop.error().message);
    file->loop = std::move(*loop);
    file->is_read = true;
  });
}

void AddedFiles::follow(const routing::NodeSettings& settings) {
  for (const routing::Input& input : settings.inputs) {
    const auto* audio = std::get_if<media::AudioFormat>(&input.source.stream.format);
    const std::uint32_t ssrc = media::ssrc_of(input.source.stream);
    if (!audio || input.wav == at_start_[ssrc]) {
      files_.erase(ssrc);
      continue;
    }
    std::shared_ptr<File>& file = files_[ssrc];
    if (file && file->path == input.wav) continue;
    file = std::make_shared<File>();
    file->path = input.wav;
    file->channels = audio->channels;
    if (!input.wav.empty()) unread_.push(file);
  }
}

bool AddedFiles::capture(const media::Stream& stream, media::PacketNumber packet, MutableBytes content) {
  if (!rest_.capture(stream, packet, content)) return false;
  const auto found = files_.empty() ? files_.end() : files_.find(media::ssrc_of(stream));
  if (found == files_.end()) return true;
  const File& file = *found->second;
  if (!file.is_read) {
    std::ranges::fill(content, 0);
    return true;
  }
  file.loop->render(0, packet, {packet * std::get<media::AudioFormat>(stream.format).samples_per_packet}, content);
  return true;
}

}  // namespace corvane::native
