// The end of the show log in plain words, the latest first. What many devices did in one second is one line.
import { usePoll } from "../api";
import { State } from "../parts/marks";
import { groupBy } from "../plant";
import { Tone, toneOfClock, toneOfOutcome } from "../tones";
import { Entry, Request } from "../types";
import { gapCauses, someOf, timeOfDay } from "../words";

const mostEntries = 1000;
const mostRequests = 100;

interface Line {
  time: string;
  since?: string;
  tone: Tone;
  words: string;
}

function phraseOf(entry: Entry): [Tone, string] | undefined {
  const { kind, title, name, clock, network } = entry;
  if (kind === "alarm") return [entry.severity!, title!];
  if (kind === "cleared") return ["good", `Over: “${title}”`];
  if (kind === "grandmaster") return ["good", `Grandmaster ${name} leads`];
  if (kind === "controller" && entry.leading) return ["good", `${name} took charge of the patch`];
  if (kind === "order") return ["warning", `${name} was given the order ${title}`];
  if (kind === "powered-up") return ["good", "Powered up"];
  if (kind === "gap") return ["failing", `Gaps (${gapCauses[entry.cause!]})`];
  if (kind === "clock") return [toneOfClock(clock), `Clock ${clock!.state === "holdover" ? "in " : ""}${clock!.state}`];
  if (kind === "carrier")
    return [entry.up ? "good" : "warning", `The ${network} link light ${entry.up ? "on" : "off"}`];
  if (kind === "incidents-lost") return ["warning", "More happened than could be kept"];
}

function linesOf(entries: Entry[], requests: Request[]): Line[] {
  const told = entries.filter((entry) => entry.time && phraseOf(entry));
  const alike = groupBy(told, (entry) => `${entry.time!.slice(0, 19)} ${phraseOf(entry)}`);
  const happenings = [...alike.values()].map((group) => {
    const [tone, words] = phraseOf(group[0])!;
    const devices = [...new Set(group.flatMap(({ device }) => device ?? []))].sort();
    return { time: group[0].time!, tone, words: devices.length > 0 ? `${words} at ${someOf(devices)}` : words };
  });
  const changes = requests.map(({ time, who, what, outcome }) => ({
    time: time ?? "",
    tone: toneOfOutcome(outcome),
    words: `${who || "Somebody"}: ${what}: ${outcome}`,
  }));
  return [...happenings, ...changes].sort((one, other) => one.time.localeCompare(other.time));
}

/** A gap that goes on is reported every second, and must not bury all else. */
function withoutRepeats(lines: Line[]): Line[] {
  const kept: Line[] = [];
  const latest = new Map<string, Line>();
  for (const line of lines) {
    const before = latest.get(line.words);
    if (before && line.words.startsWith("Gaps (") && Date.parse(line.time) - Date.parse(before.time) < 2500) {
      Object.assign(before, { since: before.since ?? before.time, time: line.time });
    } else {
      latest.set(line.words, line);
      kept.push(line);
    }
  }
  return kept;
}

export function ShowLog() {
  const entries = usePoll<{ entries: Entry[] }>(`/show-log?last=${mostEntries}`, 2000).value?.entries ?? [];
  const after = Math.max(0, ...entries.map(({ order = 0 }) => order - mostRequests));
  const requests = usePoll<{ entries: Request[] }>(`/log?after=${after}&limit=${2 * mostRequests}`, 2000).value;
  return (
    <section class="card" id="show-log">
      <h2>
        Show log<span class="dim">It outlives the controller. The latest is first.</span>
      </h2>
      <table class="list">
        {withoutRepeats(linesOf(entries, requests?.entries ?? []))
          .reverse()
          .map(({ time, since, tone, words }) => (
            <tr>
              <td class="dim">{since ? `${timeOfDay(since)} to ${timeOfDay(time)}` : timeOfDay(time || null)}</td>
              <td class="wraps">
                <State tone={tone}>{words}</State>
              </td>
            </tr>
          ))}
      </table>
    </section>
  );
}
