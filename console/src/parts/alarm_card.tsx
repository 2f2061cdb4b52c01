// One alarm: the cause, what it does to the show, and what to do.
import { ComponentChildren } from "preact";
import { Alarm } from "../types";
import { counted, lasted, pageOf, timeOfDay } from "../words";
import { Net, State } from "./marks";

const Words = ({ alarm }: { alarm: Alarm }) => (
  <>
    <h3>
      {alarm.network && <Net network={alarm.network} />}
      {alarm.title}
    </h3>
    <p>{alarm.effect}</p>
  </>
);

/** On one line, so that several leave room for the site. */
export const AlarmRow = ({ alarm }: { alarm: Alarm }) => (
  <a class={`alarm row card ${alarm.severity} ${alarm.clearing ? "clearing" : ""}`} href="#alarms">
    <State tone={alarm.severity}>{alarm.severity}</State>
    <div>
      <Words alarm={alarm} />
    </div>
    <b class="when">{alarm.clearing ? "clearing" : `for ${lasted(alarm.lasted_s)}`}</b>
  </a>
);

export function AlarmCard({ alarm, brief, children }: { alarm: Alarm; brief?: boolean; children?: ComponentChildren }) {
  return (
    <article class={`alarm card ${alarm.severity} ${alarm.clearing ? "clearing" : ""}`}>
      <State tone={alarm.severity}>{alarm.severity}</State>
      <div>
        <Words alarm={alarm} />
        {!brief && <p class="dim">{alarm.advice}</p>}
        {!brief && alarm.receivers.length > 0 && (
          <details>
            <summary>{counted(alarm.receivers.length, "receiver")}</summary>
            <div class="chips">
              {alarm.receivers.map((name) => (
                <a class="chip" href={pageOf(name)}>
                  {name}
                </a>
              ))}
            </div>
          </details>
        )}
      </div>
      <div class="when">
        <b>{alarm.clearing ? "clearing" : `for ${lasted(alarm.lasted_s)}`}</b>
        <span class="dim">since {timeOfDay(alarm.raised)}</span>
        {children}
      </div>
    </article>
  );
}
