// Alarms about the control plane: messages that are dropped, boxes that claim another's place, and damaged disks.
#include <fmt/core.h>

#include <map>

#include "alarms/findings.hpp"

namespace corvane::alarms {
namespace {

using Kind = control::Trouble::Kind;

struct Wording {
  const char* key;
  Cause cause;
  const char* title;  ///< takes the nodes' names
  const char* effect;
  const char* advice;
};

/// The troubles of a box's own disk, card and files.
Wording wording_of_hardware(Kind kind) {
  switch (kind) {
    case Kind::recording:
      return {"recording", Cause::disk, "The take has ended early at {}",
              "Its outputs play on, and what was recorded is kept.",
              "Make room in its --record folder, and run `corvane record start`."};
    case Kind::take_loss:
      return {"take", Cause::disk, "A take may lack sound at {}", "Its outputs play on, and it records what it can.",
              "Check that machine and its disk. The next `corvane record start` clears this."};
    case Kind::card:
      return {
          "", Cause::card, "The sound card of {} does not keep time", "What it misses is reported as gaps.",
          "Check its word clock and sample rate. If it is only late, give it a longer period or a quieter machine."};
    case Kind::input:
      return {"", Cause::input, "A stream's source cannot be read by {}", "That stream is not being sent.",
              "Put a missing file beside that machine's show file, or apply a show without it. Check that its sound "
              "card is running, and has the stream's inputs."};
    case Kind::restart:
      return {"", Cause::restart, "The switches must restart to follow the show", "",
              "Restart red's with the present show, and blue's once red is whole again. On a deployed plant, first run "
              "`corvane deploy` and copy the folders."};
    case Kind::keeper:
      return {"keeper", Cause::disk, "No disk was given to {}, which should keep the show",
              "Changes of the show rest on the other keepers alone.",
              "Start it with --disk, or write `keeper = false` for it and apply the show."};
    default:
      break;
  }
  return {"", Cause::disk, "Trouble with the disk of {}",
          "The show plays on, but changes may not be acknowledged or kept there.", "Check the disk."};
}

Wording wording_of(Kind kind) {
  constexpr auto kUnmanaged = "The sender can be neither seen nor patched.";
  constexpr auto kUpgrade = "The two ends run builds that are too far apart. Upgrade the older one.";
  switch (kind) {
    case Kind::other_protocol:
      return {"protocol", Cause::not_understood, "Control messages of another protocol version come from {}",
              kUnmanaged, kUpgrade};
    case Kind::not_understood:
      return {"controller", Cause::not_understood, "The controller cannot understand messages from {}",
              "What those messages report is missing.", kUpgrade};
    case Kind::directive_not_understood:
    case Kind::settings_not_understood:
      return {"node", Cause::not_understood, "Messages from the controller are not understood by {}",
              "What was playing plays on, and changes stay pending.", kUpgrade};
    case Kind::other_show:
      return {"", Cause::other_show, "Control messages of another show come from {}", "They are ignored.",
              "Two shows may share these networks, or a box may have been started with another show's file."};
    case Kind::wrong_key:
      return {"", Cause::wrong_key, "Control messages with the wrong key come from {}", kUnmanaged,
              "Check the key files at both ends. If they are right, somebody is forging messages."};
    case Kind::duplicate:
      return {"", Cause::duplicate, "A second box claims to be {}",
              "The box in service keeps the place. The other has been silenced.",
              "Switch the second box off, or give it a name and a key of its own."};
    case Kind::rival:
      return {"rival", Cause::duplicate, "A second sender is on a stream that is played by {}",
              "The second sender is refused, and one sender plays.",
              "Find what else sends to that stream's group, and switch it off or give it another group."};
    case Kind::forged:
      return {"forged", Cause::duplicate, "Copies of one media packet have differed at {}",
              "One of them was forged, or lacked its sender's tag. In a plant without keys it may have been played.",
              "Find what sends from that stream's addresses, and turn on source guard at the edge ports."};
    case Kind::second_store:
      return {"store", Cause::duplicate, "A second controller is running, with a store of its own",
              "It leads only after `corvane lead`, and then lacks this controller's log and its pending requests.",
              "Stop one of the two, or give both the same etcd."};
    case Kind::wrong_file:
      return {"file", Cause::other_show, "The boxes have another show than the controller's file",
              "They play on, and cannot be patched.",
              "Start the controller with their show's file. To give them this show instead, run `corvane show keep`."};
    case Kind::removed_unheard:
      return {"removed", Cause::node_lost, "A removed receiver may be playing on",
              "It has not heard of its removal, so that stays pending.",
              "Restore contact with it. If it is off, run `corvane show apply FILE --switched-off NAME`."};
    case Kind::fork:
      return {
          "", Cause::fork, "The show has forked: another version is run by {}",
          "Those nodes play on, and cannot be patched.",
          "Switch on every node that is off. If this stays, run `corvane show keep`: it keeps the side that most boxes "
          "run, or with --side NODE that node's, and exports the other."};
    case Kind::recording:
    case Kind::take_loss:
    case Kind::card:
    case Kind::input:
    case Kind::restart:
    case Kind::keeper:
    case Kind::disk:
      break;
  }
  return wording_of_hardware(kind);
}

Alarm alarm_of(const show::Show& show, const std::vector<FailedActivation>& failed) {
  const FailedActivation& first = failed.front();
  const std::string more = failed.size() > 1 ? fmt::format(" and {} more", failed.size() - 1) : "";
  Alarm alarm{"",
              Cause::activation,
              Severity::warning,
              fmt::format("A scheduled NMOS activation has failed at {}:{}{}", show.nodes[first.device].name,
                          first.output + 1, more),
              "Those outputs did not switch.",
              first.reason + ". Patch them, or activate them again."};
  for (const FailedActivation& each : failed) {
    if (std::ranges::count(alarm.nodes, each.device) == 0) alarm.nodes.push_back(each.device);
  }
  return alarm;
}

}  // namespace

void find_control_trouble(const show::Show& show, const Survey& survey, std::vector<Alarm>& alarms) {
  std::map<std::pair<Cause, std::string_view>, std::vector<const control::Trouble*>> grouped;
  for (const control::Trouble& trouble : survey.troubles) {
    const Wording words = wording_of(trouble.kind);
    grouped[{words.cause, words.key}].push_back(&trouble);
  }
  for (const auto& [group, troubles] : grouped) {
    const Wording words = wording_of(troubles.front()->kind);
    Alarm alarm{words.key, words.cause, Severity::warning, "", words.effect};
    std::uint64_t dropped = 0;
    for (const control::Trouble* each : troubles) {
      if (each->node && *each->node < show.nodes.size()) alarm.nodes.push_back(*each->node);
      dropped += each->count;
    }
    alarm.title = fmt::format(fmt::runtime(words.title),
                              alarm.nodes.empty() ? "a node that is not in the show" : some_names(show, alarm.nodes));
    const bool drops = troubles.front()->kind <= Kind::settings_not_understood;
    const std::string detail = drops ? counted(dropped, "message") + " dropped" : troubles.front()->detail;
    alarm.advice = detail.empty() ? words.advice : fmt::format("{}. {}", detail, words.advice);
    if (words.cause == Cause::restart) {
      alarm.effect = detail + ".";
      alarm.advice = words.advice;
    }
    alarms.push_back(std::move(alarm));
  }
  if (!survey.failed_activations.empty()) alarms.push_back(alarm_of(show, survey.failed_activations));
  if (survey.may_lack_activations) {
    alarms.push_back({"store", Cause::activation, Severity::warning,
                      "This controller lacks what NMOS clients staged or scheduled at the last leader",
                      "Those activations will not happen.", "Stage and schedule them again."});
  }
  if (!survey.keys.trouble.empty()) {
    alarms.push_back({"file", Cause::wrong_key, Severity::warning, "The controller cannot use its key file",
                      "It goes on with the keys that it read before, and could not start again.",
                      survey.keys.trouble + ". Put the file back."});
  }
}

}  // namespace corvane::alarms
