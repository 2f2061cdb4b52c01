// Which outputs are muted, in the words that every view uses.
import { Live } from "./live";
import { Outputs } from "./types";
import { range } from "./words";

/** "muted" if all of `outputs` are, "3–4 muted" if only those are, and empty if none is. */
export function muteOf({ telemetry }: Live, { receiver, output, channels }: Outputs) {
  const parts = (telemetry.muted[receiver] ?? [])
    .map(([first, count]) => [Math.max(first, output), Math.min(first + count, output + channels)])
    .filter(([first, end]) => first < end);
  if (parts.length === 0) return "";
  if (parts[0][1] - parts[0][0] === channels) return "muted";
  return `${parts.map(([first, end]) => range(first, end - first)).join(", ")} muted`;
}

export const mutedAt = ({ telemetry }: Live, receiver: string) =>
  (telemetry.muted[receiver] ?? []).reduce((sum, [, count]) => sum + count, 0);
