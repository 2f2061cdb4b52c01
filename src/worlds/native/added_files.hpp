// Sends the WAV files of streams that an edit of the show has added or changed since the device started.
#pragma once

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <map>
#include <memory>
#include <thread>

#include "physics/wav_loop.hpp"
#include "platform/converters.hpp"
#include "routing/show_messages.hpp"
#include "show/show.hpp"

namespace corvane::native {

/// Files are read on a thread of their own. A stream is silent until its file has been read, or if it cannot be.
class AddedFiles final : public platform::Converters {
 public:
  /// `rest` has the files of `show`.
  AddedFiles(platform::Converters& rest, const show::Show& show);

  void follow(const routing::NodeSettings& settings);

  bool capture(const media::Stream& stream, media::PacketNumber packet, MutableBytes content) override;
  Duration capture_delay(const media::Stream& stream) const override { return rest_.capture_delay(stream); }
  bool play(const media::Block& block) override { return rest_.play(block); }

 private:
  struct File {
    std::string path;
    std::uint16_t channels = 0;
    std::optional<physics::WavLoop> loop;
    std::atomic<bool> is_read = false;
  };

  void read_files();

  platform::Converters& rest_;
  media::SampleTime start_;
  std::map<std::uint32_t, std::string> at_start_;         ///< by SSRC
  std::map<std::uint32_t, std::shared_ptr<File>> files_;  ///< by SSRC
  boost::lockfree::spsc_queue<std::shared_ptr<File>> unread_{1024};
  std::jthread thread_;
};

}  // namespace corvane::native
