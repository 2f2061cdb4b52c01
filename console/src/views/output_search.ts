// What the words in the Outputs page's search can mean, and which outputs each meaning lists and mutes.
import { Live } from "../live";

export type Place = { receiver: string; output?: number; channels?: number };

export interface Meaning {
  kind: "receivers" | "stream" | "zone" | "rows";
  /** On the button that chooses it. */
  name: string;
  /** For GET /outputs. */
  query: string;
  /** Without these two, a mute takes the rows that are listed. */
  places?: Place[];
  these?: string;
}

export const ofReceivers = (receiver: string): Meaning => ({
  kind: "receivers",
  name: "Receivers with that name",
  query: `receiver=${encodeURIComponent(receiver)}`,
  places: [{ receiver }],
  these: `every output of ${receiver === "*" ? "the show" : receiver}`,
});

export const patternFor = (words: string) => (!words ? "*" : /[*?[]/.test(words) ? words : `*${words}*`);

/** The likeliest first. A whole name comes before a part of one, so "drums" is the stream and not box-drums. */
export function meaningsOf(words: string, { plant, routes }: Live, namesReceivers: boolean): Meaning[] {
  const isIt = (name?: string) => name?.toLowerCase() === words.toLowerCase();
  const meanings: Meaning[] = [];
  const stream = [...plant.streams.keys(), ...routes.flatMap((it) => [it.stream, it.backup])].find(isIt);
  if (stream) {
    const playing = routes.filter((it) => it.stream === stream || it.backup === stream);
    meanings.push({
      kind: "stream",
      name: `Outputs that play ${stream}`,
      query: `stream=${encodeURIComponent(stream)}`,
      places: playing.map(({ receiver, output, channels }) => ({ receiver, output, channels })),
      these: `every output that plays ${stream}${playing.some((it) => it.backup === stream) ? ", or has it as its backup" : ""}`,
    });
  }
  const inZone = [...plant.devices.values()].filter(({ zone, outputs, displays }) => isIt(zone) && outputs > displays);
  if (inZone.length > 0) {
    const [{ zone }] = inZone;
    meanings.push({
      kind: "zone",
      name: `The zone ${zone}`,
      query: `zone=${encodeURIComponent(zone)}`,
      places: inZone.filter((it) => it.zone === zone).map(({ name }) => ({ receiver: name })),
      these: `every output in the zone ${zone}`,
    });
  }
  if (namesReceivers) meanings[plant.devices.get(words)?.outputs ? "unshift" : "push"](ofReceivers(patternFor(words)));
  return [...meanings, { kind: "rows", name: "Labels and all else", query: `find=${encodeURIComponent(words)}` }];
}
