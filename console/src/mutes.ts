// Which outputs are muted, in the words that every view uses. One whose receiver has not confirmed that may be playing.
import { Live } from "./live";
import { Outputs, Telemetry } from "./types";
import { range } from "./words";

export const mutePending = "mute pending";

type Runs = [first: number, end: number][];

const runsAt = (lists: Telemetry["muted"], { receiver, output, channels }: Outputs): Runs =>
  (lists[receiver] ?? [])
    .map(([first, count]): Runs[0] => [Math.max(first, output), Math.min(first + count, output + channels)])
    .filter(([first, end]) => first < end);

/** Each of `holes` lies within one of `runs`. */
function without(runs: Runs, holes: Runs) {
  const edges = [...runs, ...holes].flat().sort((one, other) => one - other);
  return edges.flatMap((first, index): Runs => (index % 2 === 0 && first < edges[index + 1] ? [[first, edges[index + 1]]] : []));
}

/** "muted" or "mute pending" if that is true of all of `outputs`. Else such as "outputs 3–4 muted", or empty. */
export function muteOf({ telemetry }: Live, outputs: Outputs) {
  const words = (runs: Runs, state: string) => {
    if (runs.length === 0) return [];
    if (runs[0][1] - runs[0][0] === outputs.channels) return [state];
    const noun = runs.length > 1 || runs[0][1] - runs[0][0] > 1 ? "outputs" : "output";
    return [`${noun} ${runs.map(([first, end]) => range(first, end - first)).join(", ")} ${state}`];
  };
  const pending = runsAt(telemetry.pending_mutes, outputs);
  return [...words(without(runsAt(telemetry.muted, outputs), pending), "muted"), ...words(pending, mutePending)].join(", ");
}

/** `pending` counts some of those that are `muted`. */
export function countOfMutes(muted: number, pending: number, count: (outputs: number) => string = String) {
  if (pending === 0) return muted > 0 ? `${count(muted)} muted` : "";
  return `${muted > pending ? `${muted - pending} muted, ` : ""}${pending} ${mutePending}`;
}

export function mutesAt({ telemetry }: Live, receivers: string[], count?: (outputs: number) => string) {
  const sum = (lists: Telemetry["muted"]) => receivers.flatMap((it) => lists[it] ?? []).reduce((all, [, more]) => all + more, 0);
  return countOfMutes(sum(telemetry.muted), sum(telemetry.pending_mutes), count);
}
