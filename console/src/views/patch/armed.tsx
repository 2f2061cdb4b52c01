// The recalls and patches that wait for their time, each with the means to withdraw it.
import { Fragment } from "preact";
import { useState } from "preact/hooks";
import { usePoll } from "../../api";
import { forOperators, Live } from "../../live";
import { State } from "../../parts/marks";
import { counted, timeOfDay } from "../../words";
import { Changes } from "./changes";
import { Confirmation } from "./confirmation";

interface ArmedChange {
  id: string;
  who: string;
  what: string;
  at: string;
  armed: string[];
  unconfirmed: string[];
  withdrawing: string[];
  obstacles: string[];
}

const someOf = (names: string[]) => (names.length > 3 ? counted(names.length, "receiver") : names.join(", "));

function Standing({ change: { armed, unconfirmed, withdrawing } }: { change: ArmedChange }) {
  if (withdrawing.length > 0) return <State tone="warning">Withdrawal not confirmed by {someOf(withdrawing)}</State>;
  if (unconfirmed.length > 0) return <State tone="warning">Not confirmed by {someOf(unconfirmed)}</State>;
  return <small>Armed at {someOf(armed)}</small>;
}

export function Armed({ live, changes }: { live: Live; changes: Changes }) {
  const listed = usePoll<{ time: string | null; changes: ArmedChange[]; unheard?: string[] }>("/armed?unconfirmed=true", 1000, changes.news).value;
  const [chosen, setChosen] = useState<string | null>(null);
  if (!listed || (!listed.changes.length && !listed.unheard)) return null;

  const withdraw = ({ id, what }: ArmedChange) =>
    changes.send({ label: `Withdraw “${what}”`, path: `/armed/${encodeURIComponent(id)}`, method: "DELETE" });
  const when = ({ at }: ArmedChange) => {
    const seconds = Math.round((Date.parse(at) - Date.parse(listed.time ?? at)) / 1000);
    return timeOfDay(at) + (seconds > 0 ? `, in ${seconds < 120 ? `${seconds} s` : `${Math.round(seconds / 60)} min`}` : "");
  };
  return (
    <section class="card" id="armed">
      <h2>Armed</h2>
      {listed.unheard && <State tone="unknown">Not known for {someOf(listed.unheard)}</State>}
      <fieldset disabled={!!forOperators(live).forbidden}>
        {listed.changes.map((change) => (
          <Fragment key={change.id}>
            <div class="scene">
              <div>
                <b>{change.what}</b>
                <small>{[when(change), change.who].filter(Boolean).join(" · ")}</small>
                <Standing change={change} />
                {change.obstacles.length > 0 && (
                  <State tone="warning">
                    It will not switch in full: {change.obstacles[0]}
                    {change.obstacles.length > 1 && `. Likewise at ${counted(change.obstacles.length - 1, "more receiver")}`}
                  </State>
                )}
              </div>
              {change.withdrawing.length === 0 && (
                <button onClick={() => (changes.clearNews(), setChosen(change.id))}>Withdraw</button>
              )}
            </div>
            {chosen === change.id && (
              <Confirmation
                question={`Withdraw “${change.what}”? This cannot be undone.`}
                verb="Withdraw"
                onConfirm={() => withdraw(change)}
                onClose={() => setChosen(null)}
              />
            )}
          </Fragment>
        ))}
      </fieldset>
    </section>
  );
}
