// Numbers as the crew would say them.
export const number = (value: number) => value.toLocaleString("en-GB");

export const counted = (count: number, noun: string) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

let timeOfDayOffsetS: number | undefined;
export const setTimeOfDayOffset = (seconds: number) => (timeOfDayOffsetS = seconds);

/** The API gives show time, which is TAI. This is what the crew's watches say at that moment. */
export const timeOfDay = (time: string | null) =>
  time && timeOfDayOffsetS !== undefined
    ? new Date(Date.parse(`${time.slice(0, 19)}Z`) + 1000 * timeOfDayOffsetS).toISOString().slice(11, 19)
    : "–";

export const range = (first: number, count: number) => (count > 1 ? `${first}–${first + count - 1}` : `${first}`);

export function lasted(seconds: number) {
  if (seconds < 90) return `${Math.floor(seconds)} s`;
  const minutes = Math.floor(seconds / 60);
  return minutes < 90 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export function bitRate(bits: number) {
  if (bits < 1e6) return `${(bits / 1e3).toFixed(0)} kb/s`;
  return bits >= 1e9 ? `${(bits / 1e9).toFixed(1)} Gb/s` : `${(bits / 1e6).toFixed(bits < 1e7 ? 1 : 0)} Mb/s`;
}

export function bound(ns: number | null) {
  if (ns === null) return "no bound";
  return ns < 1e3 ? `±${ns} ns` : ns < 1e6 ? `±${(ns / 1e3).toFixed(1)} µs` : `±${(ns / 1e6).toFixed(1)} ms`;
}

export const someOf = (names: string[], most = 3) =>
  names.length > most ? `${names.slice(0, most - 1).join(", ")} and ${names.length - most + 1} more` : names.join(", ");

export const gapCauses: Record<string, string> = {
  lost: "lost on both networks",
  late: "came too late",
  overrun: "the device was late",
  muted: "muted while unlocked",
  "wrong-stream": "another stream came",
  realigned: "the output moved to its place",
  waiting: "the route had yet to begin",
  "no-table": "the device's routes were lost or out of date, and no controller answered",
};

export const spaced = (word: string) => word.replace(/[-_]/g, " ");

export const samplesIn = { ms: 48, samples: 1, metres: 48000 / 343, feet: (0.3048 * 48000) / 343 };

/** Without case or accents. In upper case, ß is SS. */
const folded = (text: string) => text.normalize("NFKD").replace(/\p{M}/gu, "").toUpperCase();

/** Every word of the search must be somewhere in the texts. */
export function matches(search: string, ...texts: string[]) {
  const all = folded(texts.join(" "));
  return folded(search)
    .split(/\s+/)
    .every((word) => all.includes(word));
}

export const pageOf = (device: string) => `#devices/${encodeURIComponent(device)}`;
