// The streams that the matrix offers: the show's own, and those of other gear that are announced or already playing.
import { useMemo } from "preact/hooks";
import { usePoll } from "../../api";
import { Live } from "../../live";
import { kindOfOutput } from "../../plant";
import { Described, Stream } from "../../types";

export function useSources({ plant, routes }: Live): Map<string, Stream> {
  const described = usePoll<{ streams: Described[] }>("/streams", 5000).value?.streams ?? [];
  const found = new Map<string, Stream>();
  const note = ({ name, kind, channels }: Described) =>
    plant.streams.has(name) ||
    found.set(name, { name, kind, sender: "", channels: Math.max(found.get(name)?.channels ?? 0, channels) });
  described.forEach(note);
  for (const { stream, receiver, output, first_channel, channels } of routes) {
    const device = plant.devices.get(receiver);
    if (device) note({ name: stream, kind: kindOfOutput(device, output), channels: first_channel + channels - 1 });
  }
  const foreign = [...found.values()];
  return useMemo(
    () => new Map([...plant.show.streams, ...foreign].map((stream) => [stream.name, stream])),
    [plant, JSON.stringify(foreign)],
  );
}
