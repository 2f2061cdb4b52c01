// A crew that draws show files and requests at random.
#pragma once

#include "media/description.hpp"
#include "patch_files/running_plant.hpp"
#include "show/labels.hpp"
#include "show/revise.hpp"
#include "show/stream_edits.hpp"

namespace corvane::patch_files::test {

using control::Edit;
using control::Verb;

inline constexpr std::array kSdps = {
    "v=0\no=- 7 1 IN IP4 10.0.0.1\ns=x\nt=0 0\nm=audio 5004 RTP/AVP 97\nc=IN IP4 239.9.0.1/32\na=rtpmap:97 "
    "L16/48000/2\n",
    "v=0\no=- 8 1 IN IP4 10.0.0.2\ns=x\nt=0 0\nm=audio 5006 RTP/AVP 98\nc=IN IP4 239.9.0.2/32\na=rtpmap:98 "
    "L24/48000/8\n"
    "a=ptime:0.25\na=ts-refclk:ptp=IEEE1588-2008:traceable\na=mediaclk:direct=77\n"};

inline constexpr char kFeedSdp[] =
    "v=0\no=- 9 1 IN IP4 10.0.0.3\ns=x\nt=0 0\nm=audio 5004 RTP/AVP 97\nc=IN IP4 239.9.0.3/32\na=rtpmap:97 "
    "L24/48000/2\n";

class Crew {
 public:
  /// With `varies_sources`, its files also have a feed, another WAV file, and a route that names the device's delay;
  /// and its foreign streams have only names that a sheet can hold.
  explicit Crew(std::uint64_t seed, bool varies_sources = false) : random_(seed), varies_sources_(varies_sources) {}

  /// The first file has every box. The keys that restart the clocks stay as they are first drawn.
  std::string file(bool is_first = false) {
    std::string text = "name = 'Gig'\n" + lasting_keys_;
    text += some({"latency = '6ms'", "skew_window = '1ms'", "stamp_noise = '30ns'", "venue = 'Hall'", "surveyed = true",
                  "time_zone_minutes = 60", "rehearsal_latency = '20ms'", "dscp = { audio = 20 }"});
    text += "[[controller]]\nname = 'control'\n" + some({"on = 'desk'", "zone = 'foh'"});
    text += "[[device]]\nname = 'desk'\nkind = 'console'\ngrandmaster = true\n";
    text += some({"priority1 = 7", "priority2 = 9", "keeper = true"});
    text += "[[device]]\nname = 'box'\nkind = 'stage-box'\n";
    text += "[[device]]\nname = 'wall'\nkind = 'led-processor'\noutputs = 4\ndisplays = 2\nfirst_display = 3\n";
    const std::string amp = is_first || random_.chance(0.7) ? "amp" : "array";
    text += receiver(amp, amp == "amp" ? "" : "was = 'amp'\n");
    if (is_first || random_.chance(0.7)) text += receiver("wedge", "");
    text += "[[stream]]\nname = 'vox'\nfrom = 'box'\n" + some({"card_inputs = '12, 11'", "labels = [['Anna', '']]"});
    text +=
        "[[stream]]\nname = 'mix'\nfrom = 'desk'\nchannels = 4\n" + some({"packet_samples = 12", "wav = 'a/mix.wav'"});
    text += "[[route]]\nstream = 'mix'\nchannels = 2\nto = '" + amp + "'\n";
    text += some({"backup = 'vox'\nbackup_first_channel = 1", "first_channel = 2", "delay_samples = 5"});
    text += some({varies_sources_
                      ? "[[stream]]\nname = 'keys'\nfrom = 'box'"
                      : "[[stream]]\nname = 'keys'\nfrom = 'box'\n[[route]]\nstream = 'keys'\nto = 'wall'\noutput = 1",
                  "[[stream]]\nname = 'feed'\nfrom = 'box'\ngroup = '239.1.0.9'",
                  "[[stream]]\nname = 'cam'\nfrom = 'box'\npicture = '64x36'\nrate = '30000/1001'\npacing = 'burst'\n"
                  "[[route]]\nstream = 'cam'\nto = 'wall'\noutput = 3",
                  "[[link]]\nname = 'box.red'\nlength_m = 33.3\nrate = '10G'\nbuffer = '1MiB'\ncalibration = '5ns'"});
    if (random_.chance(0.5))
      text += fmt::format("[[route]]\nstream = 'dj'\nto = '{}'\noutput = 3\nbackup = 'vox'\nsdp = '''{}'''\n", amp,
                          kSdps[0]);
    return varies_sources_ ? text + more_sources() : text;
  }

  /// Some of these are refused, as any crew's are.
  void work(RunningPlant& plant, std::string& last_file) {
    for (int requests = 0; requests < 30; ++requests) {
      const show::Show show = without_removed(plant.show());
      if (random_.chance(0.08)) {
        const std::string next = file();
        if (plant.apply(parsed(next)).outcome != control::Outcome::refused) last_file = next;
      } else if (random_.chance(0.2)) {
        if (const Result<show::Show> edited = edit_of(show, last_file)) plant.apply(*edited);
      } else {
        plant.ask(action(show));
      }
    }
  }

  control::Action action(const show::Show& show) {
    const std::string scene = std::array{"one", "Sv\xe5r", "Sv\xe4r"}[below(3)];
    const auto setting = static_cast<control::Setting>(below(control::kKeptSettings));
    switch (below(12)) {
      case 0:
        return control::SaveScene{scene};
      case 1:
        return control::SaveScene{scene, {}, {{edit(show, Verb::add)}}};
      case 2:
        return control::DeleteScene{scene};
      case 3:
      case 4:
        return control::Patch{.settings = {{any_receiver(show).name, below(4), 1, setting,
                                            setting == control::Setting::gain ? -below(999) : 1}}};
      default:
        return control::Patch{
            {edit(show, std::array{Verb::add, Verb::add, Verb::remove, Verb::delay, Verb::backup}[below(5)])}};
    }
  }

 private:
  std::string more_sources() {
    std::string text = fmt::format("[[stream]]\nname = 'truck'\nfrom = 'desk'\nsdp = '''{}'''\n", kFeedSdp);
    if (random_.chance(0.4)) text += fmt::format("red_sender = '10.1.0.{}'\n", 7 + below(2));
    text += fmt::format("[[stream]]\nname = 'walk-in'\nfrom = 'desk'\nchannels = 2\nwav = '{}.wav'\n", below(2));
    text += "[[route]]\nstream = 'truck'\nchannels = 1\nto = 'wall'\noutput = 2\n";
    return text + some({"delay_samples = 0"});
  }

  std::string some(std::initializer_list<const char*> lines) {
    std::string text;
    for (const char* line : lines) text += random_.chance(0.5) ? std::string(line) + "\n" : "";
    return text;
  }

  std::string receiver(const std::string& name, const char* more) {
    const int outputs = 4 + below(4);
    return fmt::format("[[device]]\nname = '{}'\nkind = 'amplifier'\noutputs = {}\n{}", name, outputs, more) +
           some({"zone = 'stage'", "latency = '8ms'", "skew_window = '500us'", "delay_samples = 9", "error_ppm = 1.5",
                 "wander_ppb = 2", "mute_when_unlocked = true", "labels = [['L', '', 'Sub']]"});
  }

  std::uint16_t below(std::size_t count) { return static_cast<std::uint16_t>(random_.below(count)); }

  const show::Node& any_receiver(const show::Show& show) {
    while (true) {
      if (const show::Node& node = show.nodes[below(show.nodes.size())]; node.outputs > 0) return node;
    }
  }

  /// Once a stream has been added or removed by hand, the last file is a change again.
  Result<show::Show> edit_of(const show::Show& show, std::string& last_file) {
    const std::string& stream = show.streams[below(show.streams.size())].name;
    if (random_.chance(0.9)) {
      const control::Label label{random_.chance(0.5) ? stream : any_receiver(show).name, below(2),
                                 random_.chance(0.3) ? "" : fmt::format("声 \"{}\"", below(99))};
      return with_labels(show, std::array{label});
    }
    last_file.clear();
    if (random_.chance(0.6) && show.streams.size() > 1) return without_stream(show, stream);
    return with_stream(show, {.name = "guest", .from = "box"});
  }

  Edit edit(const show::Show& show, Verb verb) {
    const show::Node& node = any_receiver(show);
    Edit edit{verb, node.name, below(node.outputs), show.streams[below(show.streams.size())].name, 0, 1 + below(2)};
    if (verb == Verb::delay || random_.chance(0.4)) edit.delay_samples = below(500);
    if (random_.chance(0.75)) return edit;
    edit.stream = random_.chance(0.5) ? "dj" : varies_sources_ ? "gäst" : "g\xe4st";
    edit.foreign = media::foreign_stream(sound(wire::parse_sdp(kSdps[below(kSdps.size())])));
    if (random_.chance(0.3))
      edit.foreign = {{.format = media::AudioFormat{1},
                       .flows = edit.foreign->flows,
                       .dialect = {{media::Dialect::kPresumed, 24}}}};
    return edit;
  }

  Random random_;
  bool varies_sources_;
  std::string lasting_keys_ = some({"drift_ppb = 400", "delay_filter = 'lucky'", "ptp_domain = 5", "grace = '100ms'",
                                    "servo = 'pi'", "uncalibrated = '20ns'", "voters = 'devices'"});
};

}  // namespace corvane::patch_files::test
