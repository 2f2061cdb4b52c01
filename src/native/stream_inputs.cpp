#include "native/stream_inputs.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "media/packetiser.hpp"
#include "show/wav_place.hpp"

namespace corvane::native {
namespace {

constexpr int kRoundsBetweenTries = 100;
constexpr std::size_t kMostTroubles = 8;

Error with_missing_folder(Error error, const std::filesystem::path& file) {
  std::filesystem::path folder;
  for (const std::filesystem::path& part : file.parent_path()) {
    folder /= part;
    if (std::error_code unreadable; std::filesystem::is_directory(folder, unreadable)) continue;
    error.message += show::no_such_folder(folder);
    break;
  }
  return error;
}

}  // namespace

std::vector<std::filesystem::path> places_of(const control::Input& input, const std::filesystem::path& folder) {
  if (input.wav.empty()) return {};
  if (input.wav_name.empty()) return {input.wav};
  if (folder.empty()) return {input.wav, show::kDeployedFolder / show::deployed_name(input.wav_name)};
  return {(folder / input.wav_name).lexically_normal(), input.wav};
}

std::filesystem::path first_found(const std::vector<std::filesystem::path>& places) {
  for (const std::filesystem::path& place : places) {
    if (std::error_code unreadable; std::filesystem::is_regular_file(place, unreadable)) return place;
  }
  return places.empty() ? std::filesystem::path() : places.front();
}

InputFiles::InputFiles(const show::Show& show, std::filesystem::path folder, Supplied supplied,
                       std::filesystem::path place_file)
    : folder_(std::move(folder)),
      supplied_(supplied),
      start_(media::sample_at(show.start)),
      saved_(std::move(place_file)) {
  for (const show::Stream& stream : show.streams) at_start_[media::ssrc_of(stream.media)] = stream.wav;
}

bool InputFiles::File::note_trouble(const std::string& text) {
  if (troubles.size() == kMostTroubles && !troubles.contains(text)) return false;
  const auto [kept, is_new] = troubles.insert(text);
  trouble = &*kept;
  return is_new;
}

void InputFiles::read_files(const std::stop_token& stop) {
  for (std::uint64_t round = 0; !stop.stop_requested(); ++round, std::this_thread::sleep_for(10ms)) {
    to_read_.update();
    for (const auto& [ssrc, file] : to_read_.get().by_ssrc) {
      if (file->places.empty() || (file->has_failed() && !file->is_read && round % kRoundsBetweenTries != 0)) continue;
      const Result<> done = read(*file, to_read_.get());
      if (!done && file->note_trouble(done.error().message))
        spdlog::error("{}; its stream is not sent", done.error().message);
      file->is_tried = true;
    }
    if (to_read_.get().schedule.transport.last_command().mode == media::Playback::Mode::play)
      saved_.save(to_read_.get().place);
  }
}

Result<> InputFiles::read(File& file, const Files& files) const {
  if (!file.player || (file.has_failed() && !file.is_read)) {
    const std::filesystem::path place = first_found(file.places);
    Result<FilePlayer> player = FilePlayer::open(place, file.channels);
    if (!player) return tl::unexpected(with_missing_folder(player.error(), place));
    file.player = std::move(*player);
  }
  const media::SampleTime count = count_;
  if (file.player->is_streamed() && count == media::SampleTime{}) return {};
  const Result<> done =
      file.player->is_streamed() ? file.player->read_ahead(schedule_of(files), files.map.show_time(count)) : Result<>();
  file.read_by = files.map;
  return done.map([&] { file.is_read = true; });
}

void InputFiles::follow(const control::NodeSettings& settings) {
  const media::SampleTime start = settings.start == ShowTime{} ? start_ : media::sample_at(settings.start);
  Files before = std::exchange(files_, {{}, {start, settings.transport.value_or(media::Transport{})}});
  files_.why_stopped = before.why_stopped;
  const media::Playback command = files_.schedule.transport.last_command();
  if (command != before.schedule.transport.last_command() || (before.by_ssrc.empty() && command.is_in_loop()))
    clock_.take_command(command, count_);
  files_.if_outdated = {start, PlaybackWatch::instead_of(files_.schedule.transport)};
  const bool loops_as_at_start = start == start_ && files_.schedule.transport.playback.empty();
  for (const control::Input& input : settings.inputs) {
    const auto* audio = std::get_if<media::AudioFormat>(&input.source.stream.format);
    const std::uint32_t ssrc = media::ssrc_of(input.source.stream);
    files_.sent.insert(ssrc);
    if (input.feed) continue;
    if (!input.wav.empty()) files_.with_wav.insert(ssrc);
    std::vector<std::filesystem::path> places = places_of(input, folder_);
    const bool is_as_at_start =
        places.empty() ? at_start_[ssrc].empty() : loops_as_at_start && std::ranges::count(places, at_start_[ssrc]) > 0;
    if ((((supplied_.card && audio) || supplied_.program) && places.empty()) ||
        (supplied_.known_content && is_as_at_start))
      continue;
    std::shared_ptr<File>& file = files_.by_ssrc[ssrc] = before.by_ssrc[ssrc];
    if (file && !places.empty() && file->places == places && file->channels == audio->channels) continue;
    file = std::make_shared<File>();
    file->places = std::move(places);
    if (file->places.empty()) {
      file->note_trouble(fmt::format("\"{}\" has no input{}", input.source.name,
                                     audio ? "; give the device --card or --jack, or the stream a `wav`" : ""));
      continue;
    }
    file->channels = audio->channels;
    if (!thread_.joinable()) thread_ = std::jthread(std::bind_front(&InputFiles::read_files, this));
  }
  publish();
}

void InputFiles::publish() {
  files_.map = clock_.map();
  files_.place = clock_.place();
  for (Published<Files>& reader : readers_) reader.publish(files_);
}

void InputFiles::publish_if_moved() {
  if (files_.map != clock_.map() || files_.place != clock_.place()) publish();
}

void InputFiles::set_map(SampleMap map) {
  clock_.set_map(map, count_);
  publish_if_moved();
}

std::optional<media::FileReport> InputFiles::place(media::SampleTime count, bool is_clock_set,
                                                   const std::optional<media::FilePlace>& told) {
  // The lanes note the time only while there are files.
  if (files_.by_ssrc.empty()) count_ = count;
  if (told) clock_.adopt(*told, count);
  clock_.note_clock(is_clock_set, count);
  publish_if_moved();
  const auto is_a_file = [](const auto& it) { return !it.second->places.empty(); };
  return std::ranges::any_of(files_.by_ssrc, is_a_file) ? clock_.report(count) : std::nullopt;
}

void InputFiles::set_standing(media::FileStanding standing) {
  using enum media::FileStanding;
  files_.why_stopped = standing == missed_a_jump
                           ? "its WAV files are stopped, because it missed a jump of show time; give `playback` again"
                       : standing == missed_a_command
                           ? "its WAV files are stopped, because it missed a `playback` command; start a controller"
                           : "";
  if (!files_.why_stopped.empty()) spdlog::error("{}", files_.why_stopped);
  if (standing == unconfirmed) spdlog::warn("the place of its WAV files is unconfirmed, as no controller has answered");
  publish();
}

std::string_view InputFiles::trouble() const {
  if (!files_.why_stopped.empty() && !files_.with_wav.empty()) return files_.why_stopped;
  for (const auto& [ssrc, file] : files_.by_ssrc) {
    if (file->has_failed() && (!file->is_read || file->is_behind)) return *file->trouble.load();
    if (file->is_behind) return "the disk is too slow for its WAV files";
  }
  return {};
}

bool InputFiles::is_opening() const {
  return std::ranges::any_of(files_.by_ssrc,
                             [](const auto& it) { return !it.second->places.empty() && !it.second->is_tried; });
}

void StreamInputs::update() {
  files_.update();
  if (files_.get().by_ssrc.empty()) return;
  owner_.note_time(files_.get(), media::sample_at(rest_.read_clock().value_or(ShowTime{})));
}

InputFiles::File* StreamInputs::file_of(const media::Stream& stream) const {
  const auto& files = files_.get().by_ssrc;
  const auto found = files.empty() ? files.end() : files.find(media::ssrc_of(stream));
  return found == files.end() ? nullptr : found->second.get();
}

bool StreamInputs::has_source(const media::Stream& stream) const {
  if (!files_.get().why_stopped.empty() && files_.get().with_wav.contains(media::ssrc_of(stream))) return false;
  const InputFiles::File* file = file_of(stream);
  if (file) return file->is_read;
  // A lane hears of an apply's files and of its senders at different moments.
  return files_.get().sent.contains(media::ssrc_of(stream)) && rest_.has_source(stream);
}

std::string_view StreamInputs::source_trouble() const {
  const std::string_view trouble = owner_.trouble();
  return trouble.empty() ? rest_.source_trouble() : trouble;
}

// The rest record the capture and clear the content, so they are given none.
bool StreamInputs::capture(const media::Stream& stream, media::PacketNumber packet, MutableBytes content) {
  has_lost_capture_ = false;
  InputFiles::File* file = file_of(stream);
  if (!file) return rest_.capture(stream, packet, content);
  if (file->is_read) {
    const media::SampleTime stamp{packet * std::get<media::AudioFormat>(stream.format).samples_per_packet};
    const bool is_read_by_this_map = file->read_by.load() == files_.get().map;
    const bool is_rendered =
        file->player->render(owner_.schedule_of(files_.get()), files_.get().map.show_time(stamp), content);
    // Show time has just jumped, and the file is about to be read at its new place.
    if (!is_rendered && !is_read_by_this_map) return false;
    has_lost_capture_ = !is_rendered;
    file->is_behind.store(has_lost_capture_, std::memory_order_relaxed);
  } else {
    std::ranges::fill(content, 0);
  }
  return !has_lost_capture_ && rest_.capture(stream, packet, {});
}

}  // namespace corvane::native
