// The recalls and patches that wait for their time, each with the means to withdraw it.
import { useState } from "preact/hooks";
import { usePoll } from "../../api";
import { Live } from "../../live";
import { State } from "../../parts/marks";
import { counted } from "../../words";
import { Changes } from "./changes";

interface ArmedChange {
  id: string;
  who: string;
  what: string;
  at: string;
  armed: string[];
  unconfirmed: string[];
  withdrawing: string[];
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

  const withdraw = ({ id, what }: ArmedChange) => {
    setChosen(null);
    changes.send({ label: `Withdraw “${what}”`, path: `/armed/${encodeURIComponent(id)}`, method: "DELETE" });
  };
  const when = ({ at }: ArmedChange) => {
    const seconds = Math.round((Date.parse(at) - Date.parse(listed.time ?? at)) / 1000);
    return at.slice(11, 19) + (seconds > 0 ? `, in ${seconds < 120 ? `${seconds} s` : `${Math.round(seconds / 60)} min`}` : "");
  };
  return (
    <section class="card" id="armed">
      <h2>Armed</h2>
      {listed.unheard && <State tone="unknown">Not known for {someOf(listed.unheard)}</State>}
      <fieldset disabled={!!live.forbidden}>
        {listed.changes.map((change) => (
          <div class="scene" key={change.id}>
            <div>
              <b>{change.what}</b>
              <small>{[when(change), change.who].filter(Boolean).join(" · ")}</small>
              <Standing change={change} />
            </div>
            {chosen === change.id ? (
              <>
                <button onClick={() => setChosen(null)}>Cancel</button>
                <button class="primary" onClick={() => withdraw(change)}>
                  Withdraw now
                </button>
              </>
            ) : (
              change.withdrawing.length === 0 && <button onClick={() => setChosen(change.id)}>Withdraw</button>
            )}
          </div>
        ))}
      </fieldset>
    </section>
  );
}
