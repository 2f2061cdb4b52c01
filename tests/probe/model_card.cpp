// An ALSA plug-in that models a stereo sound card at 48 kHz, on the machine's crystal.
//
//   pcm.NAME { type model_card; cable FILE; format S24_3LE; interleaved 0; fifo 37; only playback; late 48 }
//
// The file is a cable: what one card plays at an instant, any card with that file captures at that instant. `fifo` is
// the frames between the buffer and the socket, which the card reports. The card is unplugged while its file is away.
// Playback begins `late` frames after it is started. Capture is busy while there is a FILE.busy.
#include <alsa/asoundlib.h>
#include <alsa/pcm_external.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <map>
#include <memory>
#include <string>
#include <thread>

namespace {

constexpr unsigned kRate = 48'000;
constexpr unsigned kChannels = 2;

struct Frame {
  std::int64_t number;
  std::array<std::int32_t, kChannels> levels;
};
using Cable = std::array<Frame, 1 << 16>;
using Settings = std::map<std::string, std::string>;

std::int64_t now_ns() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

std::int64_t frame_now() { return now_ns() * 3 / 62'500; }

struct Card {
  static Card& of(snd_pcm_ioplug_t* io) { return *static_cast<Card*>(io->private_data); }

  ~Card() {
    interrupts = {};
    munmap(cable, sizeof(Cable));
    close(io.poll_fd);
  }

  bool is_plugged_in() const { return access(file.c_str(), F_OK) == 0; }

  int start() {
    started = frame_now() + (io.stream == SND_PCM_STREAM_PLAYBACK ? late : 0);
    interrupts = std::jthread([this](const std::stop_token& stop) {
      for (std::int64_t due = started; !stop.stop_requested(); eventfd_write(io.poll_fd, 1)) {
        due += static_cast<std::int64_t>(io.period_size);
        std::this_thread::sleep_for(std::chrono::nanoseconds(due * 62'500 / 3 + 1 - now_ns()));
      }
    });
    return 0;
  }

  int stop() {
    interrupts = {};
    return 0;
  }

  snd_pcm_sframes_t pointer() const {
    if (!interrupts.joinable()) return 0;
    const std::int64_t passed = std::max<std::int64_t>(frame_now() - started, 0);
    const std::size_t most = io.appl_ptr + (io.stream == SND_PCM_STREAM_CAPTURE ? io.buffer_size : 0);
    return is_plugged_in() && passed < static_cast<std::int64_t>(most) ? passed : -EPIPE;
  }

  int spare_bits() const { return 32 - snd_pcm_format_width(io.format); }
  std::size_t bytes() const { return std::min(4, snd_pcm_format_physical_width(io.format) / 8); }

  void store(std::int32_t level, char* sample) const {
    if (io.format == SND_PCM_FORMAT_FLOAT_LE) level = std::bit_cast<std::int32_t>(static_cast<float>(level) * 0x1p-31F);
    level >>= spare_bits();
    std::memcpy(sample, &level, bytes());
    if (io.format == SND_PCM_FORMAT_S24_3BE) std::swap(sample[0], sample[2]);
  }

  std::int32_t load(const char* sample) const {
    std::array<char, 4> own{};
    std::memcpy(own.data(), sample, bytes());
    if (io.format == SND_PCM_FORMAT_S24_3BE) std::swap(own[0], own[2]);
    if (io.format != SND_PCM_FORMAT_FLOAT_LE) return std::bit_cast<std::int32_t>(own) << spare_bits();
    return static_cast<std::int32_t>(std::min(std::bit_cast<float>(own) * 0x1p31, 0x1p31 - 1));
  }

  snd_pcm_sframes_t transfer(const snd_pcm_channel_area_t* areas, std::size_t offset, std::size_t frames) const {
    const bool is_capture = io.stream == SND_PCM_STREAM_CAPTURE;
    for (std::size_t each = 0; each < frames; ++each) {
      const std::int64_t number = started + static_cast<std::int64_t>(io.appl_ptr + each) + (is_capture ? -fifo : fifo);
      Frame& frame = (*cable)[number % cable->size()];
      for (std::size_t channel = 0; channel < kChannels; ++channel) {
        const snd_pcm_channel_area_t& area = areas[channel];
        char* sample = static_cast<char*>(area.addr) + (area.first + (offset + each) * area.step) / 8;
        if (is_capture) store(frame.number == number ? frame.levels[channel] : 0, sample);
        if (!is_capture) frame.levels[channel] = load(sample);
      }
      if (!is_capture) frame.number = number;
    }
    return static_cast<snd_pcm_sframes_t>(frames);
  }

  int delay(snd_pcm_sframes_t* frames) const {
    const auto captured = static_cast<snd_pcm_sframes_t>(io.hw_ptr - io.appl_ptr);
    *frames = (io.stream == SND_PCM_STREAM_CAPTURE ? captured : -captured) + fifo;
    return 0;
  }

  int take_interrupt(unsigned short* events) const {
    eventfd_t count = 0;
    *events = eventfd_read(io.poll_fd, &count) != 0 ? 0 : io.stream == SND_PCM_STREAM_CAPTURE ? POLLIN : POLLOUT;
    return 0;
  }

  snd_pcm_ioplug_t io{};
  std::string file;
  Cable* cable = nullptr;
  std::int64_t fifo = 0;
  std::int64_t late = 0;
  std::int64_t started = 0;
  std::jthread interrupts;
};

using Io = snd_pcm_ioplug_t*;

const snd_pcm_ioplug_callback_t kCallbacks{
    .start = [](Io io) { return Card::of(io).start(); },
    .stop = [](Io io) { return Card::of(io).stop(); },
    .pointer = [](Io io) { return Card::of(io).pointer(); },
    .transfer = [](Io io, auto* areas, auto offset,
                   auto frames) { return Card::of(io).transfer(areas, offset, frames); },
    .close =
        [](Io io) {
          delete &Card::of(io);
          return 0;
        },
    .prepare = [](Io io) { return Card::of(io).is_plugged_in() ? 0 : -ENODEV; },
    .poll_revents = [](Io io, pollfd*, unsigned,
                       unsigned short* events) { return Card::of(io).take_interrupt(events); },
    .delay = [](Io io, snd_pcm_sframes_t* frames) { return Card::of(io).delay(frames); },
};

Settings settings_in(snd_config_t* config) {
  Settings settings{{"format", "S32_LE"}, {"interleaved", "1"}, {"fifo", "0"}, {"late", "0"}};
  for (auto at = snd_config_iterator_first(config); at != snd_config_iterator_end(config);
       at = snd_config_iterator_next(at)) {
    const char* name = nullptr;
    char* value = nullptr;
    snd_config_get_id(snd_config_iterator_entry(at), &name);
    if (snd_config_get_ascii(snd_config_iterator_entry(at), &value) == 0) settings[name] = value;
    free(value);
  }
  return settings;
}

}  // namespace

extern "C" {

// NOLINTNEXTLINE(bugprone-reserved-identifier): ALSA looks for this name
int _snd_pcm_model_card_open(snd_pcm_t** pcm, const char* name, snd_config_t* /*root*/, snd_config_t* config,
                             snd_pcm_stream_t stream, int mode) {
  Settings settings = settings_in(config);
  if (settings["only"] == (stream == SND_PCM_STREAM_CAPTURE ? "playback" : "capture")) return -ENOENT;
  if (stream == SND_PCM_STREAM_CAPTURE && access((settings["cable"] + ".busy").c_str(), F_OK) == 0) return -EBUSY;
  const int file = open(settings["cable"].c_str(), O_RDWR | O_CLOEXEC);
  if (file < 0 || ftruncate(file, sizeof(Cable)) != 0) return -ENODEV;
  auto card = std::make_unique<Card>();
  card->cable = static_cast<Cable*>(mmap(nullptr, sizeof(Cable), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  close(file);
  card->file = settings["cable"];
  card->fifo = std::stoi(settings["fifo"]);
  card->late = std::stoi(settings["late"]);
  card->io = {.version = SND_PCM_IOPLUG_VERSION,
              .name = "model card",
              .flags = SND_PCM_IOPLUG_FLAG_BOUNDARY_WA,
              .poll_fd = eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC),
              .poll_events = POLLIN,
              .callback = &kCallbacks,
              .private_data = card.get()};
  if (const int error = snd_pcm_ioplug_create(&card->io, name, stream, mode); error < 0) return error;
  Io io = &card.release()->io;
  const unsigned layout =
      settings["interleaved"] == "1" ? SND_PCM_ACCESS_RW_INTERLEAVED : SND_PCM_ACCESS_RW_NONINTERLEAVED;
  const unsigned format = snd_pcm_format_value(settings["format"].c_str());
  snd_pcm_ioplug_set_param_list(io, SND_PCM_IOPLUG_HW_ACCESS, 1, &layout);
  snd_pcm_ioplug_set_param_list(io, SND_PCM_IOPLUG_HW_FORMAT, 1, &format);
  snd_pcm_ioplug_set_param_minmax(io, SND_PCM_IOPLUG_HW_CHANNELS, kChannels, kChannels);
  snd_pcm_ioplug_set_param_minmax(io, SND_PCM_IOPLUG_HW_RATE, kRate, kRate);
  snd_pcm_ioplug_set_param_minmax(io, SND_PCM_IOPLUG_HW_PERIOD_BYTES, 64, 1 << 16);
  snd_pcm_ioplug_set_param_minmax(io, SND_PCM_IOPLUG_HW_PERIODS, 2, 8);
  *pcm = io->pcm;
  return 0;
}

SND_PCM_PLUGIN_SYMBOL(model_card)
}
