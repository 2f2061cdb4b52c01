// Every alarm that stands, the worst first; those that have cleared; and the show log.
import { Live } from "../live";
import { AlarmCard } from "../parts/alarm_card";
import { lasted, timeOfDay } from "../words";
import { ShowLog } from "./show_log";

const mostOver = 8;

export function Alarms({ live }: { live: Live }) {
  const { cleared } = live.telemetry;
  return (
    <>
      {live.alarms.map((alarm) => (
        <AlarmCard key={alarm.key} alarm={alarm} />
      ))}
      {live.alarms.length === 0 && <p class="card empty">No alarms.</p>}
      {cleared.length > 0 && (
        <section class="card">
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
                <td class="wraps">{alarm.title}</td>
                <td class="wraps">{alarm.effect}</td>
              </tr>
            ))}
          </table>
        </section>
      )}
      <ShowLog />
    </>
  );
}
