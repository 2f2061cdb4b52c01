// Above every view: a change that waits for boxes that are not heard. The operator can say that they are off, or give up.
import { Live } from "../live";
import { useLongWaits } from "../views/patch/changes";
import { someOf } from "../words";
import { State } from "./marks";

/** Only a box that the controller names, and does not hear, can be called off. One that is being removed may be unlisted. */
function boxesAwaited(live: Live, why: string, receivers: string[]) {
  const words = why.split(/[\s,;:`]+/);
  const listed = live.plant.topology.nodes.map(({ name }) => name).filter((name) => words.includes(name));
  const advised = [...why.matchAll(/--switched-off ([^\s,;`']+)/g)].map(([, name]) => name);
  return [...new Set([...listed, ...advised, ...receivers])].filter((name) => !live.telemetry.clocks[name]);
}

export function LongWaits({ live }: { live: Live }) {
  const bars = useLongWaits().map(({ label, why, code, receivers, switchedOff, nameAsOff, allowRemoval, giveUp }) => {
    const awaited = nameAsOff ? boxesAwaited(live, why, receivers) : [];
    const boxes = awaited.filter((name) => !switchedOff.includes(name));
    const needsRemoval = awaited.length > 0 && boxes.length === 0 && code === "unheard-routes";
    if (boxes.length === 0 && !giveUp) return null;
    const are = boxes.length === 1 ? "is" : "are";
    const goOn = () =>
      confirm(`Go on only if ${boxes.join(", ")} ${are} really off. A box that is only cut off plays on as it was.`) &&
      nameAsOff?.(boxes);
    return (
      <div class="bar long-wait" role="alert">
        <State tone="warning">
          “{label}” waits{why && `: ${why}`}
        </State>
        <div class="bar">
          {boxes.length > 0 && (
            <button class="primary" onClick={goOn}>
              {someOf(boxes)} {are} switched off
            </button>
          )}
          {needsRemoval && <button onClick={() => allowRemoval(awaited)}>Remove those routes unseen</button>}
          {giveUp && <button onClick={giveUp}>Give up</button>}
        </div>
      </div>
    );
  });
  return <>{bars}</>;
}
