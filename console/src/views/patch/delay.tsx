// Shows and sets the delay of some outputs, in the unit that this browser last used.
import { useState } from "preact/hooks";
import { Outputs } from "../../types";
import { range, samplesIn } from "../../words";
import { Changes } from "./changes";

type Unit = keyof typeof samplesIn;
const units = Object.keys(samplesIn) as Unit[];
const mostSamples = 6000 * samplesIn.ms;

const inUnit = (samples: number, unit: Unit) => +(samples / samplesIn[unit]).toFixed(2);

interface Props {
  outputs: Outputs;
  isWholeRoute: boolean;
  present: number;
  changes: Changes;
}

export function Delay({ outputs, isWholeRoute, present, changes }: Props) {
  const [unit, setUnit] = useState(units.find((each) => each === localStorage.getItem("delay unit")) ?? "ms");
  const [typed, setTyped] = useState<string | null>(null);
  const samples = typed === null ? present : Math.round(+typed * samplesIn[unit]);
  const { receiver, output, channels } = outputs;
  const chooseUnit = (chosen: Unit) => (localStorage.setItem("delay unit", chosen), setUnit(chosen));
  const set = (event: Event) => {
    event.preventDefault();
    const label = `Delay ${receiver} ${range(output, channels)} by ${inUnit(samples, unit)} ${unit}`;
    if (samples > mostSamples)
      return changes.tell(label, "not sent", `the longest delay is ${inUnit(mostSamples, unit)} ${unit}`);
    const edit = { action: "delay", receiver, output, ...(!isWholeRoute && { channels }), delay_samples: samples };
    changes.send({ label, path: "/routes", body: { edits: [edit] }, touches: [outputs] });
    setTyped(null);
  };
  return (
    <form class="delay" onSubmit={set}>
      <small>Delay of output {range(output, channels)}</small>
      <input
        type="number"
        min={0}
        step="any"
        required
        aria-label="Delay"
        value={typed ?? inUnit(samples, unit)}
        onInput={(event) => setTyped(event.currentTarget.value)}
      />
      <select aria-label="Unit" value={unit} onChange={(event) => chooseUnit(event.currentTarget.value as Unit)}>
        {units.map((each) => (
          <option value={each}>{each}</option>
        ))}
      </select>
      <button disabled={samples === present}>Set delay</button>
      <small>{units.map((each) => each !== unit && ` = ${inUnit(samples, each)} ${each}`)}</small>
    </form>
  );
}
