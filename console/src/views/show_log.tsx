// The end of the show log in plain words, the latest first. What many devices did in one second is one line.
import { usePoll } from "../api";
import { State } from "../parts/marks";
import { groupBy } from "../plant";
import { Tone, toneOfClock, toneOfOutcome } from "../tones";
import { Entry, Request } from "../types";
import { gapCauses, someOf, timeOfDay } from "../words";

const mostEntries = 1000;
const mostFromDevices = 800;
const mostRequests = 100;

interface Line {
  run: number;
  time: string;
  since?: string;
  tone: Tone;
  words: string;
  isGap?: boolean;
}

function phraseOf(entry: Entry): [Tone, string] | undefined {
  const { kind, title, name, clock, network } = entry;
  if (kind === "alarm") return [entry.severity!, title!];
  if (kind === "cleared") return ["good", `Over: “${title}”`];
  if (kind === "hidden") return ["warning", `No longer in view: “${title}”`];
  if (kind === "shelved" || kind === "unshelved") return ["warning", `${entry.who || "Somebody"} ${kind} “${entry.key}”`];
  if (kind === "grandmaster") return ["good", `Grandmaster ${name} leads`];
  if (kind === "controller" && entry.leading) return ["good", `${name} took charge of the patch`];
  if (kind === "order") return ["warning", `${name} was given the order ${title}`];
  if (kind === "powered-up") return ["good", "Powered up"];
  if (kind === "gap") return ["failing", `Gaps (${gapCauses[entry.cause!]})`];
  if (kind === "gap-end-unknown") return ["failing", "Contact lost during a gap: end unknown"];
  if (kind === "clock") return [toneOfClock(clock), `Clock ${clock!.state === "holdover" ? "in " : ""}${clock!.state}`];
  if (kind === "carrier")
    return [entry.up ? "good" : "warning", `The ${network} link light ${entry.up ? "on" : "off"}`];
  if (kind === "incidents-lost") return ["warning", "More happened than could be kept"];
}

/**
 * Splits the log wherever a controller starts or its own time goes back, as it does when a rig starts again. Times
 * can be compared only within such a run. A device's entry bears the device's time, which may be well before.
 */
function runsOf(entries: Entry[]): Entry[][] {
  const runs: Entry[][] = [[]];
  let latest = 0;
  for (const entry of entries) {
    const time = entry.time && !entry.device ? Date.parse(entry.time) : null;
    if (entry.kind === "controller" || (time ?? latest) < latest - 2000) runs.push([]), (latest = 0);
    latest = time ?? latest;
    runs[runs.length - 1].push(entry);
  }
  return runs;
}

function happeningsOf(entries: Entry[], run: number): Line[] {
  const told = entries.filter((entry) => entry.time && phraseOf(entry));
  const alike = groupBy(told, (entry) => `${entry.time!.slice(0, 19)} ${phraseOf(entry)}`);
  return [...alike.values()].map((group) => {
    const [tone, words] = phraseOf(group[0])!;
    const devices = [...new Set(group.flatMap(({ device }) => device ?? []))].sort();
    const isGap = group[0].kind === "gap";
    return { run, time: group[0].time!, tone, isGap, words: devices.length > 0 ? `${words} at ${someOf(devices)}` : words };
  });
}

function linesOf(runs: Entry[][], requests: Request[]): Line[] {
  const firstRuns = new Map(runs.flatMap((entries, run) => entries.map(({ id }) => [id, run] as const)).reverse());
  let run = 0;
  const changes = requests.map(({ id, time, who, what, outcome, reason }) => {
    // The entries lack a request that is older than they are, or that another controller took.
    const reaches = (entries: Entry[], i: number) => i >= run && entries.some((it) => (it.time ?? "") >= (time ?? ""));
    const found = firstRuns.get(id) ?? runs.findIndex(reaches);
    run = found < 0 ? runs.length - 1 : found;
    const words = `${who || "Somebody"}: ${what}: ${outcome}${reason && `, ${reason}`}`;
    return { run, time: time ?? "", tone: toneOfOutcome(outcome), words };
  });
  const lines = [...runs.flatMap(happeningsOf), ...changes];
  return lines.sort((one, other) => one.run - other.run || one.time.localeCompare(other.time));
}

/** A store that was lost counts afresh, so an earlier run's numbers may be higher. */
function latestOrder(runs: Entry[][]) {
  const highest = runs.map((entries) => Math.max(0, ...entries.map(({ order = 0 }) => order)));
  return highest.filter((order) => order > 0).pop() ?? 0;
}

/** A gap that goes on is reported every second, and must not bury all else. */
function withoutRepeats(lines: Line[]): Line[] {
  const kept: Line[] = [];
  const latest = new Map<string, Line>();
  for (const line of lines) {
    const before = latest.get(line.words);
    if (before?.run === line.run && line.isGap && Date.parse(line.time) - Date.parse(before.time) < 2500) {
      Object.assign(before, { since: before.since ?? before.time, time: line.time });
    } else {
      latest.set(line.words, line);
      kept.push(line);
    }
  }
  return kept;
}

export function ShowLog() {
  const log = usePoll<{ entries: Entry[] }>(`/show-log?last=${mostEntries}&from_devices=${mostFromDevices}`, 2000);
  const runs = runsOf(log.value?.entries ?? []);
  const after = Math.max(0, latestOrder(runs) - mostRequests);
  const path = `/log?after=${after}&limit=${2 * mostRequests}`;
  const requests = usePoll<{ entries: Request[] }>(path, null, log.heardAt).value;
  return (
    <section class="card" id="show-log">
      <h2>
        Show log<span class="dim">Only its end, the latest first. It outlives the controller.</span>
      </h2>
      <table class="list">
        {withoutRepeats(linesOf(runs, requests?.entries ?? []))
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
