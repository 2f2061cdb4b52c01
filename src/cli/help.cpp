#include "cli/help.hpp"

#include <filesystem>

#include "base/text.hpp"
#include "show/names.hpp"

namespace corvane::cli {
namespace {

constexpr std::string_view kFirstSteps = R"(
  corvane up shows/club.toml               run a show, and print its console's address
  corvane status --watch                   in another terminal: is it safe?
  corvane route add talkback wedge-1:2     patch it
  corvane fault cut link=field-red.up      break it
  corvane route add --help                 every command has examples)";

constexpr std::string_view kFirstStepsOnARack = R"(
  corvane plan gig.toml                    check a show file
  corvane run desk gig.toml eth0 eth1      run one of its boxes: red is eth0, and blue is eth1
  corvane status --watch                   in another terminal: is it safe?
  corvane route add talkback wedge-1:2     patch it
  corvane route add --help                 every command has examples)";

/// A command shows the lines that begin with its own words. The names are those of shows/club.toml.
constexpr std::string_view kExamples = R"(
corvane rehearse shows/club.toml scenarios/bad-night.toml --out out/night
corvane rehearse shows/club.toml scenarios/bad-night.toml --lockstep --out out/night   at 4 ms, on any machine
corvane rehearse shows/club.toml scenarios/changeover.toml --installed --out out/night   the installed nodes
corvane rehearse shows/club.toml scenarios/changeover.toml --sim --latency-ms 3.5 --seed 7 --out out/sim
corvane rehearse shows/club.toml scenarios/quiet.toml --sim --listen stage-array --listen field-array --out out/heard
corvane check out/night
corvane check night/* --faults faults.toml   a folder from each machine, and what was done to them
corvane plan shows/club.toml
corvane plan shows/stenholt.toml scenarios/bad-night.toml --latency-ms 3.5
corvane plan shows/club.toml --measure       what latency can this machine hold?
corvane deploy shows/club.toml --machines machines.toml --out plant   a folder for each machine
corvane deploy shows/club.toml --machines machines.toml --out trial --test-signal   to rehearse on them
corvane crew trial scenarios/changeover.toml
corvane network-test --red eth0 --blue eth1 --respond   on one machine, at the far end of the venue
corvane network-test --red eth0 --blue eth1             on another
corvane network-test --red eth0 --blue eth1 --show shows/venue.toml --load 300   priority too; never in a show
corvane run desk gig.toml eth0 eth1 --card hw:0   red is eth0, and blue is eth1
corvane switch --network red --show gig.toml --sockets jacks --key keys   all of red, for nodes on this machine
corvane switch stage-red --show shows/club.toml --sockets jacks --key stage-red.key --interface stage-array.red=eth1
corvane up shows/club.toml
corvane up shows/club.toml --disks club --out out/friday        keep the patch, and get a report at the end
corvane up shows/club.toml --api 0.0.0.0:8480 --tokens tokens --tls-cert machine.crt --tls-key machine.key
corvane status --watch
corvane status 'wedge-*'
corvane status --controller 127.0.0.1:8480   the verdict and the alarms alone, of real gear too
corvane alarm list
corvane alarm shelve 'cable-cut field-red.up' --for 30min
corvane alarm unshelve '*'
corvane what-if cut link=field-red.up        may I unplug this?
corvane what-if power-off zone=stage
corvane what-if power-off node=core-red power-off role=grandmaster   both at once
corvane route add talkback wedge-1:2         a whole stream, from output 2 on
corvane route add drums:3-4 bar-amp:3        two of its channels
corvane route add dj bar-amp --sdp dj.sdp    somebody else's stream, under a name of your choosing
corvane route swap crowd bar-amp:1           another source, with no gap and no overlap
corvane route delay field-delay:1 262ms      or in samples, or as 90m or 295ft of air
corvane route remove wedge-1:2
corvane route backup spare-mix 'array-*'     plays whenever their first source does not come
corvane route revert 'array-*'               back to the first source, on one sample
corvane route list 'wedge-*'
corvane route list --stream main
corvane route export tonight.toml
corvane output mute '*'                      everything that can be reached, at once
corvane output unmute '*'
corvane output gain 'wedge-*:1' -3.5
corvane output polarity bar-amp:2 inverted
corvane output lock stage-array
corvane output unlock stage-array
corvane output tone bar-amp:1 --level -30 --for 5s
corvane output watch stage-array --silence 30s
corvane output unwatch stage-array
corvane output list 'wedge-*'
corvane meters bar-amp
corvane route export patch.csv
corvane route import patch.csv --preview
corvane backup tonight.backup
corvane restore tonight.backup --preview
corvane restore tonight.backup --extract-show show.toml   start a blank controller from that, and then restore
corvane stream list
corvane stream sdp drums > drums.sdp
corvane stream sdp drums --leg red
corvane stream add dj --from box-keys --label 'DJ left' --label 'DJ right'
corvane stream add truck --from box-keys --sdp truck.sdp
corvane stream bind truck --red 10.1.0.99 --blue 10.2.0.99
corvane stream remove dj --remove-routes
corvane label drums:1 'Kick in'              a stream's channel
corvane label wedge-1:1 'Åsa, centre'        a receiver's output
corvane label --find kick
corvane scene save 'act one'
corvane scene recall 'act one'               at the earliest safe sample
corvane scene recall 'act one' --at +5s
corvane scene recall 'act one' --keep-delays
corvane scene list
corvane scene delete 'act one'
corvane armed list
corvane armed withdraw 5f0c2a9d41e7b386      by the id in the list
corvane playback play 90s                    from there in every file
corvane playback stop
corvane playback seek 0s
corvane playback loop
corvane playback status
corvane record start soundcheck              at every device that has --record
corvane record stop
corvane record status
corvane order declare-off                    the missing voters have no power: lock without them
corvane order take-over gm-backup
corvane order set-clock                      set every far-off clock again; no output moves
corvane lead --controller http://laptop:8480
corvane show diff tonight.toml
corvane show apply tonight.toml                   add, rename and change things while the show plays
corvane show apply tonight.toml --remove-routes   also where routes or scenes use what the file has lost
corvane show reset tomorrow.toml                  between shows, with every box on
corvane show keep --side amp-1                    after a fork, the side that amp-1 runs
corvane log --last 10
corvane box list
corvane box inventory
corvane box adopt guest-desk --kind console --switch foh
corvane box replace wedge-1 spare-1          the spare is on the dead box's cables
corvane key new show.key
corvane key box show.key bar-amp gm-main     bar-amp.key and gm-main.key
corvane key box show.key bar-amp --red eth0 --blue eth1 --card hw:0   bar-amp.toml, for its service
corvane key tls desk 192.168.1.20            machine.crt and machine.key, for the API beyond loopback
corvane key change show.key                  in mid-show, if the controllers were started with this file
corvane key retire show.key
corvane key status
corvane fault cut link=field-red.up for=5s
corvane fault loss role=uplink network=blue share=0.01 for=5s
corvane fault power-off role=grandmaster for=20s
corvane fault edit-routes edits=20
corvane device bar-amp --show shows/club.toml --red eth0 --blue eth1 --key bar-amp.key --disk routes --jack
corvane device --config /etc/corvane/device.toml
corvane grandmaster gm-main --show shows/club.toml --red eth0 --blue eth1 --key gm-main.key
corvane controller controller --show shows/club.toml --red eth0 --blue eth1 --key show.key --store routes.db)";

constexpr std::string_view kStandIn = "Only the rig runs this stand-in. Example:\n  corvane up shows/club.toml";
constexpr std::string_view kVerdicts = "Exit codes: 0 no promise broke, 1 one did, 2 bad input.";
constexpr std::string_view kOutcomes =
    "Exit codes: 0 acknowledged, 1 pending or unreachable, 2 refused, 3 unprotected.";

constexpr std::pair<std::string_view, std::string_view> kNotes[] = {
    {"corvane rehearse ", kVerdicts},
    {"corvane check ", kVerdicts},
    {"corvane route ", "Outputs and channels count from 1."},
    {"corvane route ", kOutcomes},
    {"corvane scene ", kOutcomes},
    {"corvane armed ", kOutcomes},
    {"corvane box ", kOutcomes},
    {"corvane order ",
     "Give declare-off only when you know that the missing voters have no power. If one is running beyond a cut, both "
     "sides may say locked."},
    {"corvane lead ",
     "Make sure that the last leader is off. Its log, its pending requests, and what NMOS clients staged or scheduled "
     "there do not come along. Controllers that share etcd need no command."},
    {"corvane show ", "To rename a node or a stream, write was = \"old-name\" in its block."},
    {"corvane show apply ", kOutcomes},
    {"corvane what-if ", "Exit codes: 0 answered, whatever the answer; 1 no controller can say; 2 bad input."},
    {"corvane fault ", "docs/lab/scenarios.md lists every event and every way to choose its targets."}};

std::string words_of(const CLI::App& command) {
  return (command.get_parent() ? words_of(*command.get_parent()) : "") + command.get_name() + " ";
}

std::string footer_of(const std::string& words, bool has_laboratory) {
  std::string footer;
  for (const std::string_view line : split(kExamples, '\n')) {
    const bool needs_laboratory = line.find("scenarios/") != line.npos || line.find("--measure") != line.npos;
    if (needs_laboratory && !has_laboratory) continue;
    if (fmt::format("{} ", line).starts_with(words)) footer += fmt::format("\n  {}", line);
  }
  if (footer.empty()) return std::string(kStandIn);
  for (const auto& [under, note] : kNotes) {
    if (words.starts_with(under)) footer += fmt::format("\n{}", note);
  }
  return "Examples:" + footer;
}

void add_footers(CLI::App& parent, bool has_laboratory) {
  for (CLI::App* command : parent.get_subcommands({})) {
    const bool is_absent = command->get_group().empty();
    command->footer(is_absent ? "Install the package corvane-lab for this command."
                              : footer_of(words_of(*command), has_laboratory));
    add_footers(*command, has_laboratory);
  }
}

std::string where_to_read_on(bool has_laboratory) {
  const std::string_view page = has_laboratory ? "docs/lab/guide.md" : "docs/manual/first-sound.md";
  std::error_code unknown;
  const auto share = std::filesystem::read_symlink("/proc/self/exe", unknown).parent_path().parent_path() / "share";
  if (!exists(share / "corvane", unknown)) return fmt::format("Begin with {}.", page);
  return fmt::format("Example files are in {0}/corvane. Begin with {0}/doc/corvane/{1}.", share.string(), page);
}

}  // namespace

void add_examples(CLI::App& program, bool has_laboratory) {
  add_footers(program, has_laboratory);
  program.footer(fmt::format("Examples:{}\n{}", has_laboratory ? kFirstSteps : kFirstStepsOnARack,
                             where_to_read_on(has_laboratory)));
}

Exit explain(const CLI::App& program, const CLI::ParseError& error) {
  if (error.get_exit_code() == 0) return program.exit(error), Exit::ok;
  const CLI::App* command = &program;
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  std::vector<std::string_view> choices;
  for (const CLI::App* each : command->get_subcommands({})) {
    if (!each->get_group().empty()) choices.push_back(each->get_name());
  }

  if (choices.empty()) {
    fmt::print(stderr, "corvane: {}\n`{}--help` has examples.\n", error.what(), words_of(*command));
  } else if (const std::vector<std::string> rest = command->remaining(); !rest.empty()) {
    fmt::print(stderr, "corvane: there is no `{}{}`; {}\n", words_of(*command), rest[0],
               show::suggestion(rest[0], choices));
  } else {
    fmt::print(stderr, "{}", program.help());
  }
  return Exit::bad_input;
}

}  // namespace corvane::cli
