// Every alarm that stands, the worst first; those that are shelved or have cleared; and the show log.
import { useState } from "preact/hooks";
import { ask, Refusal } from "../api";
import { Live } from "../live";
import { AlarmCard } from "../parts/alarm_card";
import { Alarm, Reply } from "../types";
import { lasted, timeOfDay } from "../words";
import { ShowLog } from "./show_log";

const mostOver = 8;

const shelfLives = { "10min": "10 minutes", "1h": "an hour", "12h": "12 hours" };

function Shelving({ live, alarm }: { live: Live; alarm: Alarm }) {
  const [trouble, setTrouble] = useState("");
  const send = (method: string, body: object) =>
    ask<Reply>(`/shelf/${encodeURIComponent(alarm.key)}`, { method, body: { who: "console", ...body } }).then(
      ({ outcome }) => setTrouble(outcome === "pending" ? "Not saved yet" : ""),
      (error) => setTrouble(error instanceof Refusal ? error.message : "No answer; try again"),
    );
  const [life, setLife] = useState("1h");
  return (
    <fieldset disabled={!!live.forbidden}>
      {alarm.shelved ? (
        <button onClick={() => send("DELETE", {})}>Unshelve</button>
      ) : (
        <div class="bar">
          <select aria-label={`How long to shelve ${alarm.key}`} value={life} onChange={(event) => setLife(event.currentTarget.value)}>
            {Object.entries(shelfLives).map(([value, words]) => (
              <option value={value}>for {words}</option>
            ))}
          </select>
          <button aria-label={`Shelve ${alarm.key}`} onClick={() => send("PUT", { for: life })}>
            Shelve
          </button>
        </div>
      )}
      {trouble && <small>{trouble}</small>}
    </fieldset>
  );
}

export function Alarms({ live }: { live: Live }) {
  const { cleared } = live.telemetry;
  const card = (alarm: Alarm) => (
    <AlarmCard key={alarm.key} alarm={alarm} brief={!!alarm.shelved}>
      {alarm.shelved && <span class="dim">{`shelved by ${alarm.shelved.who}, ${lasted(alarm.shelved.left_s)} left`}</span>}
      <Shelving live={live} alarm={alarm} />
    </AlarmCard>
  );
  const shelved = live.alarms.filter((alarm) => alarm.shelved);
  return (
    <>
      {live.alarms.filter((alarm) => !alarm.shelved).map(card)}
      {shelved.length > 0 && (
        <section id="shelved" class="stack">
          <h2>Shelved</h2>
          {shelved.map(card)}
        </section>
      )}
      {live.alarms.length === 0 && <p class="card empty">No alarms.</p>}
      {cleared.length > 0 && (
        <section class="card" id="lately-over">
          <h2>Lately over</h2>
          <table class="list wide dim">
            <tr>
              <th>Began</th>
              <th>Lasted</th>
              <th>Was</th>
              <th>Cause</th>
              <th>Effect</th>
            </tr>
            {cleared.slice(0, mostOver).map((alarm) => (
              <tr>
                <td>{timeOfDay(alarm.raised)}</td>
                <td data-heading="for">{lasted(alarm.lasted_s)}</td>
                <td>{alarm.severity}</td>
                <td class="wraps">
                  {alarm.title}
                  {alarm.earlier_titles && <small>Earlier: {alarm.earlier_titles.join("; ")}</small>}
                </td>
                <td class="wraps">{alarm.effect}</td>
              </tr>
            ))}
          </table>
          {cleared.length > mostOver && <small>These are the latest {mostOver}. The show log has the others.</small>}
        </section>
      )}
      <ShowLog />
    </>
  );
}
