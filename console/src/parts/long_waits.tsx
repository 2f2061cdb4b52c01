// Beneath every view, where they move no control: the changes that have waited long, and those that then failed.
// The operator can say that the boxes which one waits for are off, or give it up.
import { Live } from "../live";
import { useLongWaits } from "../views/patch/changes";
import { useHeldChanges } from "../views/patch/held_changes";
import { counted, someOf } from "../words";
import { State } from "./marks";

/** Only a box that the controller names, and does not hear, can be called off. One that is being removed may be unlisted. */
function boxesAwaited(live: Live, why: string, receivers: string[]) {
  const words = why.split(/[\s,;:`]+/);
  const listed = live.plant.topology.nodes.map(({ name }) => name).filter((name) => words.includes(name));
  const advised = [...why.matchAll(/--switched-off ([^\s,;`']+)/g)].map(([, name]) => name);
  return [...new Set([...listed, ...advised, ...receivers])].filter((name) => !live.telemetry.clocks[name]);
}

const mostHeld = 3;

function HeldChanges({ showTime }: { showTime: string | null }) {
  const { waiting, failed, dismiss } = useHeldChanges(showTime);
  const more = (count: number, words: string) => count > mostHeld && <p>{counted(count - mostHeld, "more change")} {words}</p>;
  return (
    <>
      {failed.length > 0 && (
        <div class="bar failed-changes" role="alert">
          <div class="stack">
            {failed.slice(-mostHeld).map(({ what, reason }) => (
              <State tone="warning">“{what}” was not carried out in full: {reason}</State>
            ))}
            {more(failed.length, "failed too. See the show log.")}
          </div>
          <button onClick={dismiss}>Dismiss</button>
        </div>
      )}
      {waiting.slice(0, mostHeld).map(({ id, who, what, reason }) => (
        <div key={id} class="bar long-wait" role="alert">
          <State tone="pending">
            “{what}”{who && `, by ${who},`} waits{reason && `: ${reason}`}
          </State>
        </div>
      ))}
      {more(waiting.length, "still pending. See the show log.")}
    </>
  );
}

export function LongWaits({ live, showTime }: { live: Live; showTime: string | null }) {
  const bars = useLongWaits().map(({ label, why, code, receivers, switchedOff, nameAsOff, allowRemoval, giveUp }) => {
    const awaited = nameAsOff ? boxesAwaited(live, why, receivers) : [];
    const boxes = awaited.filter((name) => !switchedOff.includes(name));
    const needsRemoval = awaited.length > 0 && boxes.length === 0 && code === "unheard-routes";
    const are = boxes.length === 1 ? "is" : "are";
    const goOn = () =>
      confirm(`Go on only if ${boxes.join(", ")} ${are} really off. A box that is only cut off plays on as it was.`) &&
      nameAsOff?.(boxes);
    return (
      <div class="bar long-wait" role="alert">
        <State tone={giveUp || boxes.length > 0 ? "warning" : "pending"}>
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
  return (
    <>
      {bars}
      <HeldChanges showTime={showTime} />
    </>
  );
}
