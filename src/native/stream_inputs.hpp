// Gives each stream that a device sends its input: a WAV file, or the sound card. One with neither is not sent.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <filesystem>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <thread>
#include <vector>

#include "base/forecast.hpp"
#include "base/published.hpp"
#include "control/show/show_messages.hpp"
#include "native/file_clock.hpp"
#include "native/file_player.hpp"
#include "native/playback_watch.hpp"
#include "native/sample_map.hpp"
#include "native/saved_place.hpp"
#include "platform/converters.hpp"
#include "show/show.hpp"

namespace corvane::native {

/// Where an input's file may be on this machine, in order: from `folder`, which holds the node's show file if it has
/// one, and then where the show's author had it. A node with no show file then looks where `corvane deploy` puts it.
std::vector<std::filesystem::path> places_of(const control::Input& input, const std::filesystem::path& folder);

/// The first that is a file, or else the first. Empty if there are none.
std::filesystem::path first_found(const std::vector<std::filesystem::path>& places);

/// Files are read on a thread of their own. A stream has no source until its file has been read, and a file that
/// cannot be read is tried again.
class InputFiles {
 public:
  /// What the other converters supply.
  struct Supplied {
    bool card = false;           ///< the sound of every stream that has no file
    bool program = false;        ///< every stream that has no file
    bool known_content = false;  ///< the files of `show`, and the laboratory's test signal for its other streams
  };

  struct File {
    /// False if that is no news. For one thread at a time.
    bool note_trouble(const std::string& text);
    bool has_failed() const { return trouble != nullptr; }

    std::vector<std::filesystem::path> places;  ///< none if the stream has no input
    std::uint16_t channels = 0;
    std::optional<FilePlayer> player;
    std::atomic<bool> is_tried = false;
    std::atomic<bool> is_read = false;
    std::set<std::string> troubles;                     ///< all that it has had, since control may be reading any
    std::atomic<const std::string*> trouble = nullptr;  ///< the latest
    std::atomic<bool> is_behind = false;                ///< its last packet had not been read in time
    std::atomic<SampleMap> read_by{};                   ///< the map by which the file was last read ahead
  };

  struct Files {
    boost::unordered_flat_map<std::uint32_t, std::shared_ptr<File>> by_ssrc;
    FileSchedule schedule;
    FileSchedule if_outdated{};                           ///< see PlaybackWatch
    boost::unordered_flat_set<std::uint32_t> sent{};      ///< the SSRCs of all the device's streams
    boost::unordered_flat_set<std::uint32_t> with_wav{};  ///< those of them that have a file, whoever reads it
    SampleMap map{};                                      ///< by which the files are placed
    media::FilePlace place{};
    std::string_view why_stopped{};  ///< empty unless they are
  };

  /// See SavedPlace for `place_file`.
  InputFiles(const show::Show& show, std::filesystem::path folder, Supplied supplied,
             std::filesystem::path place_file = {});

  void follow(const control::NodeSettings& settings);

  void set_map(SampleMap map);

  /// See platform::Converters::place_files().
  std::optional<media::FileReport> place(media::SampleTime count, bool is_clock_set,
                                         const std::optional<media::FilePlace>& told);

  void set_standing(media::FileStanding standing);

  /// See platform::Converters::source_trouble().
  std::string_view trouble() const;
  bool is_opening() const;

  /// Before the first follow().
  Published<Files>& add_reader() { return readers_.emplace_back(); }

  /// For the lanes, so that long files are read where they are playing.
  void note_time(const Files& files, media::SampleTime count) {
    if (count != media::SampleTime{}) watch_.note_time(files.schedule.transport, files.map.show_time(count));
    count_.store(count, std::memory_order_relaxed);
  }

  const FileSchedule& schedule_of(const Files& files) const {
    return files.place.has_lapsed || watch_.is_outdated(files.schedule.transport) ? files.if_outdated : files.schedule;
  }

 private:
  void publish();
  void publish_if_moved();
  void read_files(const std::stop_token& stop);
  Result<> read(File& file, const Files& files) const;

  std::filesystem::path folder_;
  Supplied supplied_;
  media::SampleTime start_;
  std::map<std::uint32_t, std::filesystem::path> at_start_;  ///< by SSRC
  Files files_;
  std::list<Published<Files>> readers_;
  Published<Files>& to_read_ = add_reader();
  std::atomic<media::SampleTime> count_{};
  SavedPlace saved_;  ///< written by the reading thread
  FileClock clock_{saved_.place()};
  PlaybackWatch watch_;
  std::jthread thread_;  ///< once there is a file to read
};

/// One lane's view of the files.
class StreamInputs final : public platform::Converters {
 public:
  StreamInputs(platform::Converters& rest, InputFiles& files)
      : rest_(rest), owner_(files), files_(files.add_reader()) {}

  /// Takes up what control has published.
  void update();

  void forecast(Forecast& forecast) const {
    forecast.will_use(*this, 1);
    forecast.will_read(&files_.get().by_ssrc, &files_.get().sent);
    forecast.will_read(files_.news());
    forecast.will_read(&files_.get().why_stopped);
  }

  bool capture(const media::Stream& stream, media::PacketNumber packet, MutableBytes content) override;
  bool has_lost_capture() const override { return has_lost_capture_ || rest_.has_lost_capture(); }
  bool has_source(const media::Stream& stream) const override;
  std::uint64_t missing_channels(const media::Stream& stream) const override { return rest_.missing_channels(stream); }
  std::optional<media::SampleTime> written_until(const media::Stream& stream) const override {
    return rest_.written_until(stream);
  }
  std::string_view source_trouble() const override;
  bool is_opening_sources() const override { return owner_.is_opening(); }
  control::SoundSystem sound_system() const override { return rest_.sound_system(); }
  Duration capture_delay(const media::Stream& stream) const override { return rest_.capture_delay(stream); }
  bool play(const media::Block& block) override { return rest_.play(block); }
  bool takes_groups() const override { return rest_.takes_groups(); }
  bool keeps_muted_sound() const override { return rest_.keeps_muted_sound(); }
  media::SampleTime set_muted(bool muted, media::SampleTime from) override { return rest_.set_muted(muted, from); }
  std::optional<ShowTime> read_clock() override { return rest_.read_clock(); }
  std::optional<media::Outage> take_outage(media::SampleTime now) override { return rest_.take_outage(now); }

 private:
  InputFiles::File* file_of(const media::Stream& stream) const;

  platform::Converters& rest_;
  InputFiles& owner_;
  Published<InputFiles::Files>& files_;
  bool has_lost_capture_ = false;
};

}  // namespace corvane::native
