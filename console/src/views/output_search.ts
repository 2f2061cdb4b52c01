// What the words in the Outputs page's search can mean, and which outputs each meaning lists and mutes.
import { Live } from "../live";
import { Route } from "../types";
import { spaced } from "../words";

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

const mostStreams = 4;
const plain = (name: string) => spaced(name).toLowerCase();

function ofStream(stream: string, routes: Route[]): Meaning {
  const playing = routes.filter((it) => it.stream === stream || it.backup === stream);
  return {
    kind: "stream",
    name: `Outputs that play ${stream}`,
    query: `stream=${encodeURIComponent(stream)}`,
    places: playing.map(({ receiver, output, channels }) => ({ receiver, output, channels })),
    these: `every output that plays ${stream}${playing.some((it) => it.backup === stream) ? ", or has it as its backup" : ""}`,
  };
}

/**
 * The likeliest first. A whole name comes before a part of one, so "drums" is the stream and not box-drums. A part of a
 * stream's name comes before a part of a receiver's, unless that begins with it: "vocal" is a stream, and "wedge" is not.
 */
export function meaningsOf(words: string, { plant, routes }: Live, namesReceivers: boolean): Meaning[] {
  const isIt = (name?: string) => !!name && plain(name) === plain(words);
  const streams = [...new Set([...plant.streams.keys(), ...routes.flatMap((it) => [it.stream, it.backup ?? it.stream])])];
  const stream = streams.includes(words) ? words : streams.find(isIt);
  const meanings = stream ? [ofStream(stream, routes)] : [];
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
  const alike = stream ? [] : streams.filter((name) => plain(name).includes(plain(words)));
  const ofAlike = alike.length > mostStreams ? [] : alike.map((name) => ofStream(name, routes));
  const beginsAReceiver = [...plant.devices.values()].some(({ name, outputs }) => outputs > 0 && name.startsWith(words));
  if (!beginsAReceiver) meanings.push(...ofAlike);
  if (namesReceivers) meanings[plant.devices.get(words)?.outputs ? "unshift" : "push"](ofReceivers(patternFor(words)));
  if (beginsAReceiver) meanings.push(...ofAlike);
  return [...meanings, { kind: "rows", name: "Labels and all else", query: `find=${encodeURIComponent(words)}` }];
}
