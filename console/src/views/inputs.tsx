// The levels of the audio streams that a device sends, whether or not anything plays them.
import { usePoll } from "../api";
import { Live } from "../live";
import { Reading } from "../types";
import { Levels } from "./meters";

type Meters = { inputs: { stream: string; peaks_dbfs: Reading["peaks_dbfs"] }[] };

export const audioSentBy = ({ plant }: Live, device: string) =>
  plant.show.streams.filter(({ sender, kind }) => sender === device && kind === "audio");

export function Inputs({ live, device }: { live: Live; device: string }) {
  const { value, error } = usePoll<Meters>(`/devices/${encodeURIComponent(device)}/meters`, 80);
  const readings = new Map((error ? [] : value?.inputs ?? []).map((reading) => [reading.stream, reading]));
  return (
    <section class="card">
      <h2>Inputs</h2>
      <table class="list wide" id="inputs">
        {audioSentBy(live, device).map(({ name, channels }) => (
          <tr key={name}>
            <td class="strong">{name}</td>
            <td>
              <Levels channels={channels} reading={readings.get(name)} />
            </td>
          </tr>
        ))}
      </table>
    </section>
  );
}
