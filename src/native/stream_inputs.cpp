#include "native/stream_inputs.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "media/packetiser.hpp"

namespace corvane::native {
namespace {

constexpr int kRoundsBetweenTries = 100;

}  // namespace

std::vector<std::filesystem::path> places_of(const control::Input& input, const std::filesystem::path& folder) {
  if (input.wav.empty()) return {};
  if (folder.empty() || input.wav_name.empty()) return {input.wav};
  return {(folder / input.wav_name).lexically_normal(), input.wav};
}

std::filesystem::path first_found(const std::vector<std::filesystem::path>& places) {
  for (const std::filesystem::path& place : places) {
    if (std::error_code unreadable; std::filesystem::is_regular_file(place, unreadable)) return place;
  }
  return places.empty() ? std::filesystem::path() : places.front();
}

InputFiles::InputFiles(const show::Show& show, std::filesystem::path folder, Supplied supplied)
    : folder_(std::move(folder)), supplied_(supplied), start_(media::sample_at(show.start)) {
  for (const show::Stream& stream : show.streams) at_start_[media::ssrc_of(stream.media)] = stream.wav;
}

void InputFiles::read_files(const std::stop_token& stop) {
  std::vector<std::shared_ptr<File>> failed;
  for (std::uint64_t round = 0; !stop.stop_requested(); ++round, std::this_thread::sleep_for(10ms)) {
    if (round % kRoundsBetweenTries == 0)
      std::erase_if(failed, [](const auto& file) { return file.use_count() == 1 || read(*file); });
    unread_.consume_all([&](const std::shared_ptr<File>& file) {
      if (!read(*file)) failed.push_back(file);
    });
  }
}

bool InputFiles::read(File& file) {
  Result<recording::WavLoop> loop = recording::WavLoop::load(first_found(file.places), file.channels, file.start);
  if (loop) {
    file.loop = std::move(*loop);
    file.is_read = true;
  } else if (!file.has_failed) {
    spdlog::error("{}; its stream is not sent", loop.error().message);
    file.trouble = loop.error().message;
    file.has_failed = true;
  }
  return loop.has_value();
}

void InputFiles::follow(const control::NodeSettings& settings) {
  const media::SampleTime start = settings.start == ShowTime{} ? start_ : media::sample_at(settings.start);
  Files before = std::exchange(files_, {});
  for (const control::Input& input : settings.inputs) {
    const auto* audio = std::get_if<media::AudioFormat>(&input.source.stream.format);
    const std::uint32_t ssrc = media::ssrc_of(input.source.stream);
    std::vector<std::filesystem::path> places = places_of(input, folder_);
    const bool is_as_at_start =
        places.empty() ? at_start_[ssrc].empty() : start == start_ && std::ranges::count(places, at_start_[ssrc]) > 0;
    if ((supplied_.card && audio && places.empty()) || (supplied_.known_content && is_as_at_start)) continue;
    std::shared_ptr<File>& file = files_[ssrc] = before[ssrc];
    if (file && !places.empty() && file->places == places && file->start == start) continue;
    file = std::make_shared<File>();
    file->places = std::move(places);
    if (file->places.empty()) {
      file->trouble = fmt::format("\"{}\" has no input{}", input.source.name,
                                  audio ? "; give the device --card or --jack, or the stream a `wav`" : "");
      file->has_failed = true;
      continue;
    }
    file->channels = audio->channels;
    file->start = start;
    unread_.push(file);
    if (!thread_.joinable()) thread_ = std::jthread(std::bind_front(&InputFiles::read_files, this));
  }
  for (Published<Files>& reader : readers_) reader.publish(files_);
}

std::string_view InputFiles::trouble() const {
  for (const auto& [ssrc, file] : files_) {
    if (file->has_failed && !file->is_read) return file->trouble;
  }
  return {};
}

const InputFiles::File* StreamInputs::file_of(const media::Stream& stream) const {
  const InputFiles::Files& files = files_.get();
  const auto found = files.empty() ? files.end() : files.find(media::ssrc_of(stream));
  return found == files.end() ? nullptr : found->second.get();
}

bool StreamInputs::has_source(const media::Stream& stream) const {
  const InputFiles::File* file = file_of(stream);
  return file ? file->is_read.load() : rest_.has_source(stream);
}

std::string_view StreamInputs::source_trouble() const {
  const std::string_view trouble = owner_.trouble();
  return trouble.empty() ? rest_.source_trouble() : trouble;
}

bool StreamInputs::capture(const media::Stream& stream, media::PacketNumber packet, MutableBytes content) {
  if (!rest_.capture(stream, packet, content)) return false;
  const InputFiles::File* file = file_of(stream);
  if (!file) return true;
  if (!file->is_read) {
    std::ranges::fill(content, 0);
    return true;
  }
  file->loop->render(0, packet, {packet * std::get<media::AudioFormat>(stream.format).samples_per_packet}, content);
  return true;
}

}  // namespace corvane::native
