// The streams that the matrix offers: the show's own, and those of other gear that are announced or already playing.
import { useMemo } from "preact/hooks";
import { usePoll } from "../../api";
import { Live } from "../../live";
import { Described, Stream } from "../../types";

export function useSources({ plant, routes }: Live): Map<string, Stream> {
  const described = usePoll<{ streams: Described[] }>("/streams", 5000).value?.streams ?? [];
  const widths = new Map<string, number>();
  const note = (name: string, channels: number) =>
    plant.streams.has(name) || widths.set(name, Math.max(widths.get(name) ?? 0, channels));
  for (const { name, channels } of described) note(name, channels);
  for (const route of routes) note(route.stream, route.first_channel + route.channels - 1);
  const foreign = [...widths].map(([name, channels]): Stream => ({ name, channels, sender: "", kind: "foreign" }));
  return useMemo(
    () => new Map([...plant.show.streams, ...foreign].map((stream) => [stream.name, stream])),
    [plant, JSON.stringify(foreign)],
  );
}
