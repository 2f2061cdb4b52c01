// The marks for states and for networks. Each has a shape and a word of its own, so colour only ever repeats them.
import { ComponentChildren } from "preact";
import { mutePending } from "../mutes";
import { Tone } from "../tones";
import { Network } from "../types";

/** On a grid of 24. The matrix paints the same paths on its canvas. */
export const shapes: Record<Tone, string> = {
  good: "M4.5 12.5l5 5 10-11",
  pending: "M6 3h12M6 21h12M7.5 3c0 8 9 10 9 18M16.5 3c0 8-9 10-9 18",
  unknown: "M8 8.5a4 4 0 1 1 6 3.5c-1.3.8-2 1.5-2 3M12 19.5v.1",
  warning: "M12 1.5l10.5 10.5-10.5 10.5-10.5-10.5zM12 7.5v5M12 16.3v.1",
  unprotected: "M12 2.5l10.5 18.5h-21zM12 10v4M12 17.5v.1",
  failing: "M8 2h8l6 6v8l-6 6h-8l-6-6v-8zM8.5 8.5l7 7M15.5 8.5l-7 7",
};

export const Icon = ({ tone }: { tone: Tone }) => (
  <svg class={`icon ${tone}`} viewBox="0 0 24 24" role="img" aria-label={tone}>
    <path d={shapes[tone]} />
  </svg>
);

export const State = ({ tone, children }: { tone: Tone; children: ComponentChildren }) => (
  <span class={`state ${tone}`}>
    <Icon tone={tone} />
    {children}
  </span>
);

/** Red is a square R and blue a round B. */
export const Net = ({ network }: { network: Network }) => (
  <span class={`net ${network}`} role="img" aria-label={network}>
    {network[0].toUpperCase()}
  </span>
);

export const Muted = ({ words }: { words: string }) =>
  words ? <span class={`mute-mark ${words.endsWith(mutePending) ? "pending" : ""}`}>{words}</span> : null;
