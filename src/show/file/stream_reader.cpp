// Reads the streams of a show: who sends each, and in what format.
#include <sndfile.hh>

#include <fcntl.h>
#include <cstdio>

#include "control/table/feed.hpp"
#include "media/packetiser.hpp"
#include "show/addresses.hpp"
#include "show/card_inputs.hpp"
#include "show/file/draft.hpp"
#include "show/file/labels_reader.hpp"
#include "show/file/limits.hpp"
#include "show/file/node_keys.hpp"
#include "show/sound_check.hpp"
#include "show/wav_place.hpp"
#include "wire/address_text.hpp"

namespace corvane::show::file {
namespace {

constexpr std::size_t kMostAudioPayload = 1440;  // ST 2110-10's datagram limit, less the UDP and RTP headers

/// Gives the file's channels.
int check_wav(const Value& value, const std::filesystem::path& path) {
  std::error_code unreadable;
  if (!std::filesystem::is_regular_file(path, unreadable)) {
    value.reject("there is no file {}; give its path from the show file's folder", path.string());
  }
  // By descriptor, as its sender does. Given a name, libsndfile would also guess from the extension.
  const SndfileHandle wav(::open(path.c_str(), O_RDONLY | O_CLOEXEC), true);
  if (wav.error() != 0 || wav.frames() == 0) {
    value.reject("{} holds no audio that can be read; export it again as a WAV", path.string());
  }
  if (wav.samplerate() != media::kSampleRate || wav.channels() > media::kMaxChannels) {
    value.reject("{} has {} channels at {} Hz; convert it to 48000 Hz, with {} channels at most", path.string(),
                 wav.channels(), wav.samplerate(), media::kMaxChannels);
  }
  if (const auto sound = check_sound(path, wav); !sound) value.reject("{}", sound.error().message);
  return wav.channels();
}

/// Whether the running stream plays the file of that name. An export names a file by its whole path.
bool plays(const Stream& running, const std::filesystem::path& name) {
  if (running.wav.empty()) return false;
  if (running.wav == name || running.wav_name == name.string() || running.wav_name == deployed_name(name).string())
    return true;
  // A show that an earlier build stored has only whole paths.
  return running.wav_name.empty() && running.wav.string().ends_with("/" + name.string());
}

/// A controller opens no file for a client, so it knows only those that the running show plays.
void recognise_wav(Table& block, const Value& wav, const Draft& draft, Stream& stream, media::AudioFormat& format) {
  const Show& running = *draft.sent_to;
  const std::filesystem::path name = stream.wav_name;
  const auto is_itself = [&](const Stream& each) { return each.name == stream.name && !each.removed; };
  auto known =
      std::ranges::find_if(running.streams, [&](const Stream& it) { return is_itself(it) && plays(it, name); });
  if (known == running.streams.end()) {
    known = std::ranges::find_if(running.streams, [&](const Stream& it) {
      // A client that has read the file itself can compare it only with those that still play.
      if (it.removed && !draft.folder.empty() && name.is_relative()) return false;
      return plays(it, name) && (!it.wav_name.empty() || it.wav == name || it.name == stream.was);
    });
  }
  stream.wav = (draft.folder / name).lexically_normal();
  if (known != running.streams.end() && std::ranges::count(draft.other_wavs, stream.wav_name) == 0) {
    stream.wav = known->wav;
    if (name.is_absolute()) stream.wav_name = known->wav_name;
  }
  if (block.find("channels")) return;
  if (known == running.streams.end())
    wav.reject("the controller cannot open {}; give the stream its `channels`", wav.text());
  format.channels = std::get<media::AudioFormat>(known->media.format).channels;
}

void read_wav(Table& block, const Draft& draft, Stream& stream, media::AudioFormat& format) {
  const auto wav = block.find("wav");
  if (!wav) return;
  stream.wav_name = std::filesystem::path(wav->text()).lexically_normal();
  if (draft.sent_to) return recognise_wav(block, *wav, draft, stream, format);
  stream.wav = (std::filesystem::absolute(block.file).parent_path() / wav->text()).lexically_normal();
  // A site's file may lie in another folder than the show's.
  if (std::filesystem::path(stream.wav_name).is_relative())
    stream.wav_name = stream.wav.lexically_relative(draft.folder);
  std::error_code unreadable;
  if (draft.wavs_may_be_missing && block.find("channels") && !is_regular_file(stream.wav, unreadable)) return;
  if (draft.plant_has_wav && stream.wav == stream.wav_name && !is_regular_file(stream.wav, unreadable)) {
    if (block.find("channels") && draft.plant_has_wav(stream.wav)) return;
    // The plant's machines have copies of the files that the crew keeps beside the show.
    const std::filesystem::path copy = stream.wav.lexically_relative(kDeployedFolder);
    const std::filesystem::path original = draft.folder / undeployed_name(copy);
    if (!copy.string().starts_with("..") && is_regular_file(original, unreadable)) stream.wav = original;
  }
  const int channels = check_wav(*wav, stream.wav);
  if (!draft.wavs_may_be_missing && end_of_file(stream.wav) == FileEnd::cut)
    wav->reject("{} is shorter than it says, so its end has been cut off; copy or export it again",
                stream.wav.string());
  if (const auto given = block.find("channels"); given && channels != format.channels) {
    given->reject("{} has {} channels, not {}; leave `channels` out", wav->text(), channels, format.channels);
  }
  format.channels = static_cast<std::uint16_t>(channels);
}

void read_feed(Table& block, Stream& stream, media::AudioFormat& format) {
  const auto text = block.find("sdp");
  for (const char* key : {"buffer", "red_sender", "blue_sender"}) {
    if (const auto given = block.find(key); given && !text)
      given->reject("`{}` is for a feed from another clock; give its `sdp`, or leave this out", key);
  }
  if (!text) return;
  for (const char* key : {"wav", "card_inputs"}) {
    if (const auto other = block.find(key)) other->reject("a stream has one source; leave out `{}` or `sdp`", key);
  }
  const Result<std::string> sdp = media::feed_sdp(text->text());
  if (!sdp) text->reject("{}", sdp.error().message);
  stream.feed = {*sdp};
  read_address(block, "red_sender", stream.feed->senders.red);
  read_address(block, "blue_sender", stream.feed->senders.blue);
  if (const auto buffer = block.find("buffer"))
    stream.feed->buffer = buffer->duration(media::kShortestFeedBuffer, media::kLongestFeedBuffer);
  const std::uint16_t channels = stream.feed->source().channels();
  if (const auto given = block.find("channels"); given && channels != format.channels)
    given->reject("the feed has {} channels, not {}; leave `channels` out", channels, format.channels);
  format.channels = channels;
}

void read_packet_size(Table& block, media::AudioFormat& format) {
  format.samples_per_packet = media::audio_format(format.channels).samples_per_packet;
  const auto given = block.find("packet_samples");
  if (!given) return;
  const std::int64_t samples = given->integer(6, 48);
  if (48 % samples != 0) given->expected("one of 6, 8, 12, 16, 24 and 48");
  if (samples * format.channels * media::kSampleBytes > kMostAudioPayload) {
    given->reject("{} samples of {} channels do not fit in a packet; use {}", samples, format.channels,
                  format.samples_per_packet);
  }
  format.samples_per_packet = static_cast<std::uint16_t>(samples);
}

media::AudioFormat read_audio(Table& block, const Draft& draft, Stream& stream) {
  media::AudioFormat format;
  block.read("channels", format.channels, 1, media::kMaxChannels);
  read_feed(block, stream, format);
  read_wav(block, draft, stream, format);
  read_packet_size(block, format);
  if (const auto given = block.find("card_inputs")) {
    const std::optional<CardInputs> inputs = parse_card_inputs(given->text());
    if (!inputs) given->expected("an input for each channel, such as \"1-2, 4\"");
    stream.card_inputs = *inputs;
  }
  return format;
}

/// Two whole numbers of up to six digits, with `between` between them.
std::optional<std::pair<unsigned, unsigned>> parse_pair(const std::string& text, char between) {
  std::pair<unsigned, unsigned> pair;
  char middle = 0;
  char extra = 0;
  const int found = std::sscanf(text.c_str(), "%6u%c%6u%c", &pair.first, &middle, &pair.second, &extra);
  const bool sound = found == 3 && middle == between && text.find('-') == std::string::npos;
  return sound && pair.first > 0 && pair.second > 0 ? std::optional(pair) : std::nullopt;
}

media::VideoFormat read_video(Table& block, const Value& picture) {
  media::VideoFormat format;
  const auto size = parse_pair(picture.text(), 'x');
  if (!size || size->first % 2 != 0 || size->first > 7680 || size->second > 4320) {
    picture.expected("a size such as \"128x72\", with an even width, up to \"7680x4320\"");
  }
  std::tie(format.width, format.height) = *size;
  if (const auto rate = block.find("rate"); rate && rate->is_text()) {
    const auto ratio = parse_pair(rate->text(), '/');
    if (!ratio || ratio->first < ratio->second || ratio->first > 240 * ratio->second) {
      rate->expected("from 1 to 240 frames a second, such as 50 or \"60000/1001\"");
    }
    std::tie(format.rate_numerator, format.rate_denominator) = *ratio;
  } else {
    block.read("rate", format.rate_numerator, 1, 240);
  }
  block.read("pacing", format.pacing, kPacingWords);
  return format;
}

/// The red one, from which the blue one follows. A group that is taken gives way to another, as one from a uid does.
void read_group(Table& block, const Show& show, Stream& stream) {
  const auto given = block.find("group");
  if (!given) return;
  const std::optional<wire::Ipv4> group = wire::parse_ipv4(given->text());
  const std::uint32_t range = show.groups.value_or(kUsualGroups).red.bits;
  if (!group || group->bits - range - 1 >= kGroups)
    given->expected(fmt::format("a group from {} to {}", wire::dotted({range + 1}), wire::dotted({range + kGroups})));
  stream.media.flows.red.group.address = *group;
}

}  // namespace

void read_streams(std::span<Table> blocks, Draft& draft) {
  for (Table& block : blocks) {
    const std::vector<std::string> names = names_defined(block);
    const std::vector<std::string> former = former_names(block, names.size());
    const std::vector<NodeId> senders = draft.devices.select(block.need("from"));
    for (std::size_t member = 0; member < names.size(); ++member) {
      block.speak_for(member);
      Stream stream{.name = names[member], .sender = dealt(senders, member, names.size()), .was = former[member]};
      stream.media.id = static_cast<StreamId>(draft.show.streams.size());
      if (stream.media.id == kMostStreams) block.reject("a show can have {} streams at most; split it", kMostStreams);
      if (const auto picture = block.find("picture")) {
        stream.media.format = read_video(block, *picture);
      } else {
        stream.media.format = read_audio(block, draft, stream);
      }
      stream.has_written_id = read_id(block, draft.stream_uids, stream.media.uid, stream.media.birth);
      block.read("ssrc_offset", stream.ssrc_offset, 0, UINT32_MAX);
      read_labels(block, control::channels_of(stream.media), "channel", stream.labels, names.size() > 1);
      read_group(block, draft.show, stream);
      draft.streams.add(stream.name, stream.media.id, block);
      draft.show.streams.push_back(std::move(stream));
    }
    block.finish();
  }
}

}  // namespace corvane::show::file
