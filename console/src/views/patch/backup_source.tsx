// A route's backup source: the means to choose one, and the routes that are playing theirs.
import { useState } from "preact/hooks";
import { Live } from "../../live";
import { State } from "../../parts/marks";
import { groupBy } from "../../plant";
import { Route } from "../../types";
import { counted, range } from "../../words";
import { Changes } from "./changes";

const outputsOf = ({ receiver, output, channels }: Route) => ({ receiver, output, channels });
const lacksOtherSource = ({ unselected_arriving: legs }: Route) => !!legs && !legs.red && !legs.blue;

export function BackupSource({ live, route, changes }: { live: Live; route: Route; changes: Changes }) {
  const [chosen, setChosen] = useState<{ stream: string; channel: number } | null>(null);
  const present = { stream: route.backup ?? "", channel: route.backup_first_channel ?? 1 };
  const { stream, channel } = chosen ?? present;
  const others = live.plant.show.streams
    .filter((it) => it.kind === "audio" && it.name !== route.stream && it.channels >= route.channels)
    .map((it) => it.name);
  const lastChannel = (name: string) => (live.plant.streams.get(name)?.channels ?? 64) + 1 - route.channels;
  const choose = (name: string) =>
    setChosen({ stream: name, channel: name && route.first_channel <= lastChannel(name) ? route.first_channel : 1 });
  const set = (event: Event) => {
    event.preventDefault();
    const where = `${route.receiver} ${range(route.output, route.channels)}`;
    const edit = stream ? { action: "backup", stream, first_channel: channel } : { action: "remove-backup" };
    changes.send({
      label: stream ? `Back up ${where} with ${stream}` : `Remove the backup of ${where}`,
      path: "/routes",
      body: { edits: [{ ...edit, ...outputsOf(route) }] },
      touches: [outputsOf(route)],
    });
    setChosen(null);
  };
  return (
    <details class="backup-source">
      <summary>
        Backup of output {range(route.output, route.channels)}: {route.backup ?? "none"}
        {route.on_backup ? " (playing)" : lacksOtherSource(route) && " (not arriving)"}
      </summary>
      <form class="draft" onSubmit={set}>
        <select aria-label="Backup stream" value={stream} onChange={(event) => choose(event.currentTarget.value)}>
          {[...new Set(["", present.stream, ...others])].map((name) => (
            <option value={name}>{name || "none"}</option>
          ))}
        </select>
        {stream && (
          <input
            type="number"
            aria-label="Its first channel"
            min={1}
            max={lastChannel(stream)}
            required
            value={channel || ""}
            onInput={(event) => setChosen({ stream, channel: +event.currentTarget.value })}
          />
        )}
        <button disabled={stream === present.stream && channel === present.channel}>Set backup</button>
      </form>
    </details>
  );
}

export function OnBackup({ live, changes }: { live: Live; changes: Changes }) {
  const failedOver = live.routes.filter((route) => route.on_backup);
  if (failedOver.length === 0) return null;
  const revert = (stream: string, routes: Route[]) =>
    changes.send({
      label: `Revert to ${stream}`,
      path: "/routes",
      body: { edits: routes.map((route) => ({ action: "revert", ...outputsOf(route) })) },
    });
  return (
    <section class="card" id="on-backup">
      <h2>On backup</h2>
      <fieldset disabled={!!live.forbidden}>
        {[...groupBy(failedOver, (route) => route.stream)].map(([stream, routes]) => (
          <div class="scene" key={stream}>
            <div>
              <b>{[...new Set(routes.map((route) => route.backup))].join(", ")}</b>
              <small>
                plays on {counted(routes.length, "route")}, in place of {stream}
              </small>
              {routes.some(lacksOtherSource) && <State tone="warning">{stream} is not arriving</State>}
            </div>
            <button disabled={routes.every(lacksOtherSource)} onClick={() => revert(stream, routes)}>
              Revert
            </button>
          </div>
        ))}
      </fieldset>
    </section>
  );
}
